"""The scopes that each conflict or move keeps from being complete."""

from collections.abc import Collection
from functools import cache

import numpy as np

from rollcall.replica.columns.column import Hashes, Numbers
from rollcall.replica.columns.hashing import hash_keys, hash_texts
from rollcall.replica.columns.index import Index
from rollcall.replica.facts.rows.chains import distinct
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.queries.scopes import scope_of
from rollcall.replica.rules.conflicts.troubles import Name, Place, places
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World


class Spread:
    def __init__(self, world: World) -> None:
        self._world, self._numbers, self._named = world, dict[str, int](), dict[Name, set[int]]()
        number, halves = cache(self._number), verdicts.halves_count(world)
        for table, found in world.troubles.found.items():
            for key, trouble in found.named.items():
                if halves or trouble.reason != "half-moving":
                    self._named.setdefault(trouble.root, set()).update(map(number, places(table, key, trouble)))
        kept = {table: found.in_columns() for table, found in world.troubles.found.items()}
        roots = {table: each.roots + each.root_tables for table, each in kept.items()}
        self._roots, pairs = Index.of(distinct(np.concatenate([*roots.values()]))), [np.zeros(0, np.uint64)]
        for table, each in kept.items():
            scopes = [self._scopes("rack", sources) for sources in each.sources]
            scopes += [self._scopes("subnet", each.subnets)] if table == "ips" else []
            own = self._roots.newest(roots[table]) << 32
            pairs += [distinct((own | scope)[scope >= 0].view(np.uint64)) for scope in scopes]
        merged = distinct(np.concatenate(pairs)).view(np.int64)
        self._of, self._held, self._names = merged >> 32, merged & 0xFFFFFFFF, list(self._numbers)
        self._firsts = self._of.searchsorted(np.arange(len(self._roots.keys) + 1)).tolist()

    def _number(self, place: Place) -> int:
        return self._numbers.setdefault(scope_of(self._world, place), len(self._numbers))

    def _scopes(self, kind: str, column: np.ndarray) -> Numbers:
        """Of sources or subnets, by their numbers. -1 for no source."""
        found, subnets = np.full(len(used := np.bincount(column)), -1), self._world.claims.subnet_names
        for each in np.flatnonzero(used).tolist():
            if kind == "subnet" or each:
                found[each] = self._number((kind, subnets[each] if kind == "subnet" else each))
        return np.asarray(found[column])

    def of(self, root: Name) -> set[str]:
        found = [*self._named.get(root, ())]
        for at in self._roots.find((hash_texts(root[1]) + JUDGED.index(root[0]) + 1) % 2**64):
            found += self._held[self._firsts[at] : self._firsts[at + 1]].tolist()
        return {"cloud", *map(self._names.__getitem__, found)}

    def of_all(self, roots: Collection[Name]) -> set[str]:
        found = set[int]().union(*filter(None, map(self._named.get, roots)))
        for number, table in enumerate(JUDGED, 1):
            keys: Hashes = hash_keys([key for own, key in roots if own == table]) + np.uint64(number)
            found.update(self._held[np.isin(self._of, self._roots.newest(keys))].tolist())
        return {"cloud", *map(self._names.__getitem__, found)}
