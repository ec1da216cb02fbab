"""Millions of keys at once, with no Python for each: the copies of a cloud's VMs, and all that belongs to them.

A key is *steady* if none of its rows has ended, they name one parent, and nothing holds it. The rules then read only
its *shape*: how many rows it has in each role, and whether that parent is in conflict. They judge one key of each
shape. If they find a conflict or nothing, and note nothing else, the others get that verdict with their own root.
"""

from collections.abc import Callable

import numpy as np

from rollcall.model.tables import COLUMNS, KEY_WIDTH
from rollcall.model.travellers import POWER
from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.columns.hashing import BLANK, among, hash_texts, mix
from rollcall.replica.columns.shelves import INDEXED
from rollcall.replica.facts.rows import cards
from rollcall.replica.facts.rows.chains import Flags, distinct
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import BINDING, JUDGED
from rollcall.replica.rules.conflicts.batches import Rows
from rollcall.replica.rules.conflicts.found import Conflicts
from rollcall.replica.rules.conflicts.troubles import PARENT_TABLE, Troubles, hiding_sharing, is_leftover

_MOST_ROWS = 6
REGISTERED, PAIRED = 1, 2  # A subnet whose registrar has reported, and one that has a partner.


class Shapes:
    def __init__(self, claims: Claims, troubles: Troubles, table: str, keys: Hashes) -> None:
        """For VMs, ports, addresses, or attachments by their volume. Their parents must have been judged."""
        self._claims, self._troubles, self._table, self._keys = claims, troubles, table, keys
        self._judged_as = "volumes" if table == "attachments" else table
        self._rows = rows = Rows(claims, table, keys)
        self._holder = np.full(len(keys), -1)  # One of each key's claims.
        self._holder[rows.at[rows.claim]] = rows.rows[rows.claim]
        self._odd = rows.crowded | rows.any(~rows.current | (rows.depth >= _MOST_ROWS)) | (self._holder < 0)
        self._odd[troubles.named_among(self._judged_as, keys)] = True
        self._shape = np.bincount(rows.at[rows.claim], minlength=len(keys)).astype(np.uint64)
        self._subnets = np.zeros(len(keys), np.uint32)
        self._root_tables, self._roots = np.zeros(len(keys), np.uint8), np.zeros(len(keys), np.uint64)

    def judge(self, held: set[int], subnet: Callable[[int], int]) -> tuple[Hashes, Conflicts]:
        """Returns the keys that are left to be judged by name, and those whose verdict has changed."""
        table, keys = self._table, self._keys
        self._odd[among(keys, held) if held else []] = True
        if not self._odd.all():
            if table == "vms":
                self._add_powers()
            else:
                self._add_parents()
            if table == "ips":
                self._add_records(subnet)
            if table == "attachments":
                self._add_volumes()
        for shape in distinct(self._shape[~self._odd]):
            members = ~self._odd & (self._shape == shape)
            if not self._follow_example(members):
                self._odd |= members
        steady = ~self._odd
        steady[self._troubles.named_among(self._judged_as, keys)] = False  # The examples.
        found = Conflicts(keys, self._root_tables, self._roots, self._subnets, self._sources())
        return keys[self._odd], self._troubles.record_all(table, found.only(steady))

    def _add_powers(self) -> None:
        rows, columns = self._rows, self._claims.columns
        texts, places = columns.values("vms", len(COLUMNS["vms"]), rows.rows)
        left_over = np.array(list(map(is_leftover, texts)), np.bool_)[places]
        mix(self._shape, np.count_nonzero(self._sources(), axis=0))
        np.add.at(self._shape, rows.at, mix(columns.hashes("vms", POWER, rows.rows), left_over, left_over))

    def _add_parents(self) -> None:
        """Each key starts out with its parent's root."""
        rows, above, column = self._rows, PARENT_TABLE[self._table], view(self._claims.parent[self._table])
        parents, named = column[self._holder], column[rows.rows]
        self._bare = ~rows.claim & (named == np.uint64(BLANK))
        self._odd |= rows.any((named != parents[rows.at]) & ~self._bare)
        troubles = self._troubles
        self._root_tables, self._roots = troubles.found[above].roots_of(parents)
        for at in troubles.named_among(above, parents).tolist():
            trouble = troubles.found[above].named.get(key := troubles.named[above][int(parents[at])])
            if key in troubles.flying[above] or (trouble and trouble.reason != "conflict"):
                self._odd[at] = True
            elif trouble:
                self._root_tables[at], self._roots[at] = JUDGED.index(trouble.root[0]) + 1, hash_texts(trouble.root[1])
        mix(self._shape, self._root_tables)

    def _add_records(self, subnet: Callable[[int], int]) -> None:
        claims, rows = self._claims, self._rows
        self._subnets = view(claims.subnet)[self._holder] * ~self._odd
        numbers = np.flatnonzero(kinds := np.bincount(self._subnets))
        kinds[numbers] = list(map(subnet, numbers.tolist()))
        kinds, bound = kinds[self._subnets], rows.any(rows.role == BINDING)
        self._odd |= (kinds == PAIRED) | (kinds == REGISTERED) & ~bound
        mix(self._shape, kinds, bound)
        if (met := np.flatnonzero(rows.any(self._bare)[rows.at])).size:
            self._odd |= rows.any(met[hiding_sharing(claims.columns, rows.rows[met])])
            self._odd |= rows.any(self._on_other_cards(np.flatnonzero(self._bare & (rows.role == BINDING))))

    def _on_other_cards(self, bindings: Numbers) -> Numbers:
        """Those that may name a card which none of the holders has."""
        rows = self._rows
        for depth in range(int(rows.depth[-1]) + 1 if len(bindings) else 0):
            holder, here = self._holder.copy(), rows.claim & (rows.depth == depth)
            holder[rows.at[here]] = rows.rows[here]
            bindings = bindings[cards.may_be_strange(self._claims, rows.rows[bindings], holder[rows.at[bindings]])]
        return bindings

    def _add_volumes(self) -> None:
        """With a second attachment, its kind would matter."""
        served = Rows(self._claims, "volumes", self._keys)
        self._odd |= self._rows.any(self._rows.depth > 0) | served.crowded | served.any(served.depth > 0)
        mix(self._shape, served.any(served.current))

    def _sources(self) -> list[np.ndarray]:
        rows = self._rows
        found = np.zeros((int(rows.depth.max(initial=0)) + 1, rows.count), np.uint32)
        found[rows.depth, rows.at] = view(self._claims.source[self._table])[rows.rows]
        for depth in range(1, min(len(found), _MOST_ROWS)):
            found[depth] *= (found[:depth] != found[depth]).all(axis=0)
        return list(found[:_MOST_ROWS])

    def _follow_example(self, members: Flags) -> bool:
        """Returns whether what the rules find for one of them can stand for all."""
        claims, troubles, table, rows = self._claims, self._troubles, self._table, self._rows
        row = claims.columns.row(table, number := int(self._holder[members.argmax()]))
        troubles.judge(self._judged_as, [key := row[: len(INDEXED[table])]])
        trouble = troubles.found[table].named.get(row[: KEY_WIDTH[table]])
        if troubles.otherwise_noted(self._judged_as, {key}) or (trouble and trouble.reason != "conflict"):
            return False
        if not trouble:
            self._root_tables[members] = 0
        elif trouble.root[0] == table:
            self._root_tables[members], self._roots[members] = JUDGED.index(table) + 1, self._keys[members]
        if table == "ips":  # Judging says whether a claim still waits for its registrar.
            view(claims.role)[rows.rows[rows.claim & members[rows.at]]] = claims.role[number]
        return True
