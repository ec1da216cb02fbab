"""Thousands of ports or addresses at once, so that the rules of `Troubles` need see only a few of them.

A key is *plain*, and is not judged, if no rule could find anything in it. Keys whose rows came and ended with the same
reports, under the same parents, are of one *kind*, and the rules judge one for all.
"""

from collections.abc import Collection, Mapping
from itertools import compress
from operator import attrgetter

import numpy as np

from rollcall.model.tables import Key
from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.columns.hashing import BLANK, hash_keys, mix
from rollcall.replica.facts.rows import cards
from rollcall.replica.facts.rows.chains import Flags, layers
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import BINDING, CURRENT, UNBOUND
from rollcall.replica.facts.state import State
from rollcall.replica.rules.conflicts.troubles import hiding_sharing

_SHARED_COLUMN = 4


class Rows:
    """All rows of some keys. `at` has the place of each one's key, and `depth` how many newer rows that has."""

    def __init__(self, claims: Claims, table: str, keys: Hashes) -> None:
        status, self.count = view(claims.status[table]), len(keys)
        found, crowded = layers(claims.columns.index[table], keys, status)
        self.at, self.rows = (np.concatenate([crowded[:0], *(layer[part] for layer in found)]) for part in (0, 1))
        self.depth = np.arange(len(found)).repeat([len(layer.at) for layer in found])
        self.crowded = np.zeros(self.count, np.bool_)  # Keys of which not every row is here.
        self.crowded[crowded] = True
        self.current = status[self.rows] == CURRENT
        self.role = view(claims.role)[self.rows] if table == "ips" else np.zeros(len(self.rows), np.uint8)
        self.claim = self.role < BINDING

    def any(self, chosen: Flags | Numbers) -> Flags:
        """Returns, for each key, whether one of its rows is among these."""
        found = np.zeros(self.count, np.bool_)
        found[self.at[chosen]] = True
        return found

    def unheld(self) -> Flags:
        """Returns which keys have a current claim, and no binding, not even one that has ended."""
        return self.any(self.claim & self.current) & ~self.any(self.role == BINDING)


def unheld(claims: Claims, keys: Hashes) -> Flags:
    """Returns which of these addresses their registrar may never have held."""
    rows = Rows(claims, "ips", keys)
    return np.asarray(rows.unheld() | rows.crowded)


class Batch:
    def __init__(self, state: State, claims: Claims, table: str, keys: list[Key]) -> None:
        """The keys' parents must have been judged. No port may have a hold of its own, nor any address a rival."""
        self._state, self._claims, self._table, self._keys = state, claims, table, keys
        self._rows = rows = Rows(claims, table, hash_keys(keys))
        self._parents = view(claims.parent[table])[rows.rows]

    def sort(self, noted: set[Key], registrars: Mapping[str, Collection[int]]) -> tuple[list[list[Key]], list[Key]]:
        """Returns the kinds of all but the plain keys, and the keys that must be judged alone.

        No `noted` key is plain.
        """
        rows, keys = self._rows, self._keys
        wanted, alone = self._suspect(), rows.crowded
        if noted:
            wanted |= np.fromiter(map(noted.__contains__, keys), np.bool_, len(keys))
        if self._table == "ips":
            alone = alone | self._on_other_cards()
        else:  # A port with no VM migrates by itself.
            alone = alone | rows.any(~rows.current & (self._parents == np.uint64(BLANK)))
        if self._table == "ips" and len(lacking := np.flatnonzero(rows.unheld())):
            registered = np.zeros(len(keys), np.bool_)
            registered[lacking] = [bool(registrars.get(keys[place][0])) for place in lacking.tolist()]
            wanted |= registered
            # Judging gives such a claim another role, and does that only to the rows of the key that it looks at.
            recast = rows.claim & rows.current & ((rows.role == UNBOUND) == registered[rows.at])
            alone = alone | rows.any(recast) & rows.unheld()
        if self._table == "ips":
            met = np.flatnonzero((wanted & rows.any(rows.depth > 0))[rows.at])
            alone = alone | rows.any(met[hiding_sharing(self._claims.columns, rows.rows[met])])
        kinds: dict[int, list[Key]] = {}
        if (wanted := wanted & ~alone).any():
            for kind, key in zip(self._traits(wanted).tolist(), compress(keys, wanted.tolist()), strict=True):
                kinds.setdefault(kind, []).append(key)
        return list(kinds.values()), list(compress(keys, alone.tolist()))

    def _on_other_cards(self) -> Flags:
        """Addresses that may be bound to another card than a holder's."""
        rows = self._rows
        holding = np.flatnonzero(rows.claim & rows.current)
        holders, holder = np.bincount(rows.at[holding], minlength=rows.count), np.zeros(rows.count, np.int64)
        holder[rows.at[holding]] = rows.rows[holding]
        bare = (rows.role == BINDING) & rows.current & (self._parents == np.uint64(BLANK))
        if not len(bound := np.flatnonzero(bare & (holders[rows.at] > 0))):
            return rows.any(bound)
        at = rows.at[bound]
        return rows.any(bound[(holders[at] > 1) | cards.may_be_strange(self._claims, rows.rows[bound], holder[at])])

    def _suspect(self) -> Flags:
        """Keys with two current claims, a binding to another port, a parent in trouble or in flight, or a claim that
        ended elsewhere since the holder last answered."""
        claims, table, rows, parents = self._claims, self._table, self._rows, self._parents
        holding, sources = np.flatnonzero(rows.claim & rows.current), view(claims.source[table])[rows.rows]
        found = np.bincount(rows.at[holding], minlength=rows.count) > 1
        found |= rows.any((rows.role != BINDING) & claims.watched_parents.hold(table, parents))
        holder = np.full(rows.count, -1)
        holder[rows.at[holding]] = holding
        holder = holder[rows.at]  # By row.
        naming = (rows.role == BINDING) & rows.current & (parents != np.uint64(BLANK))
        found |= rows.any(naming & (holder >= 0) & (parents != parents[holder]))
        left = np.flatnonzero(rows.claim & ~rows.current & (holder >= 0) & (sources != sources[holder]))
        endings = map(claims.notes.endings[table].__getitem__, rows.rows[left].tolist())
        holders = map(self._state.fleet.sources.__getitem__, sources[holder[left]].tolist())
        ended = np.fromiter(map(attrgetter("log_index"), endings), np.int64, len(left))
        return found | rows.any(left[ended > np.fromiter(map(attrgetter("round"), holders), np.int64, len(left))])

    def _traits(self, wanted: Flags) -> Hashes:
        """Of these keys: all that the rules read of their rows, in one hash."""
        claims, table, rows = self._claims, self._table, self._rows
        chosen = np.flatnonzero(wanted[rows.at])
        numbers, endings = rows.rows[chosen], claims.notes.endings[table]
        traits = [rows.depth[chosen], view(claims.report[table])[numbers], self._parents[chosen]]
        traits.append(np.fromiter(map(hash, map(endings.get, numbers.tolist())), np.int64, len(numbers)))
        if table == "ips":
            traits += [
                rows.role[chosen],
                view(claims.subnet)[numbers],
                claims.columns.hashes(table, _SHARED_COLUMN, numbers),
            ]
        mixed = np.zeros(rows.count, np.uint64)
        np.add.at(mixed, rows.at[chosen], mix(np.ones(len(chosen), np.uint64), *traits, *[rows.depth[chosen]] * 2))
        if not (known := rows.any(chosen))[wanted].all():  # With no row left, only its key says which subnet it is in.
            mixed[~known] = np.flatnonzero(~known)
        return np.asarray(mixed[wanted])
