"""Rows by key, for a query that asks about many keys, or often about one that has thousands of rows."""

from collections.abc import Callable, Iterable
from functools import cache, partial

from rollcall.model.tables import Key
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.columns.shelves import INDEXED
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.rows.chains import layers
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.state import Provenance
from rollcall.replica.rules.world import World


class Lookups:
    """Valid until the next entry is applied. The lists that it returns must not be changed."""

    def __init__(self, world: World) -> None:
        self.world, self._report = world, cache(world.claims.notes.reports.__getitem__)
        self._found: dict[tuple[str, Key], list[Claim]] = {}
        self._by_source: dict[tuple[str, Key | str], dict[int, list[Claim]]] = {}

    def find(self, table: str, key: Key) -> list[Claim]:
        if (found := self._found.get((table, key))) is None:
            found = self._found[table, key] = self.world.claims.find(table, key)
        return found

    def provenance(self, table: str, claim: Claim) -> Provenance:
        return self._report(self.world.claims.report[table][claim.number])

    def current(self, table: str, key: Key) -> list[Claim]:
        return [claim for claim in self.find(table, key) if not claim.ending]

    def own(self, source: Source, table: str, key: Key) -> list[Claim]:
        """The current ones of this source."""
        return self._of(source, (table, key), lambda: self.find(table, key))

    def own_children(self, source: Source, table: str, parent: str) -> list[Claim]:
        """In every role, as its agent would list them."""
        claims = self.world.claims
        found = partial(claims.columns.look_up, table, (parent,), True)
        return self._of(source, (table, parent), lambda: claims.at(table, (number for number, *_ in found())))

    def _of(self, source: Source, name: tuple[str, Key | str], find: Callable[[], list[Claim]]) -> list[Claim]:
        if (by_source := self._by_source.get(name)) is None:
            by_source = self._by_source[name] = {}
            for claim in find():
                if not claim.ending:
                    by_source.setdefault(claim.source.id, []).append(claim)
        return by_source.get(source.id, [])

    def fetch(self, table: str, keys: Iterable[Key]) -> None:
        """Look these up together, which is several times faster."""
        claims, width = self.world.claims, len(INDEXED[table])
        wanted = [key for key in dict.fromkeys(keys) if len(key) == width and key[0] not in claims.names.groups]
        found, crowded = layers(claims.columns.index[table], hash_keys(wanted))
        rows: dict[Key, list[Claim]] = {key: [] for key in wanted}
        for layer in reversed(found):
            for claim in claims.at(table, layer.rows.tolist()):
                rows.get(claim.row[:width], []).append(claim)
        for place in crowded.tolist():
            del rows[wanted[place]]
        self._found.update(((table, key), own) for key, own in rows.items())
