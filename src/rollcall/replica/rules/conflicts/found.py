"""The troubles that have been found in one table. Conflicts that were judged in bulk are kept in columns, by hash."""

from collections.abc import Iterator, Mapping
from itertools import chain
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from rollcall.model.tables import KEY_WIDTH, Key
from rollcall.replica.columns.column import Column, Hashes, Numbers, view
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.columns.index import Index
from rollcall.replica.columns.tables import hash_key
from rollcall.replica.facts.rows.chains import Flags
from rollcall.replica.facts.rows.reported import FORGOTTEN, JUDGED, Reported

# half-moving: one side of a migration with no other side in sight. It counts as moving while that side could be hidden.
# overtaken: another host has had it since, unless its own host still has it at a later roll call.
Reason = Literal["", "conflict", "moving", "half-moving", "overtaken"]
Name = tuple[str, Key]  # Table and key.
_SPELLED_AT_ONCE = 4096


class Trouble(NamedTuple):
    reason: Reason
    root: Name  # The resource that it stems from.
    sources: frozenset[int]  # Who reports it now.


class Conflicts(NamedTuple):
    """Of one table. An attachment goes by its volume's hash, and is the only one of that volume."""

    keys: Hashes
    root_tables: NDArray[np.uint8]  # One more than the place in `JUDGED`. 0 is no conflict.
    roots: Hashes
    subnets: NDArray[np.uint32]  # Of addresses, by number.
    sources: list[NDArray[np.uint32]]  # Each key has each of its sources in one of these, and 0 in the rest.

    def only(self, at: Flags | Numbers | slice) -> "Conflicts":
        sources = [each[at] for each in self.sources]
        return Conflicts(self.keys[at], self.root_tables[at], self.roots[at], self.subnets[at], sources)


NONE = Conflicts(np.zeros(0, np.uint64), np.zeros(0, np.uint8), np.zeros(0, np.uint64), np.zeros(0, np.uint32), [])


class _Slots:
    """`Conflicts` that can grow. A key keeps its slot when its conflict ends."""

    def __init__(self) -> None:
        self.index, self.root_tables, self.roots = Index.of(NONE.keys), Column("B"), Column("Q")
        self.subnets, self.sources = Column("I"), list[Column]()

    def all(self) -> Conflicts:
        keys, tables, roots, subnets = map(view, (self.index.keys, self.root_tables, self.roots, self.subnets))
        return Conflicts(keys, tables, roots, subnets, list(map(view, self.sources)))

    def write(self, slots: Numbers, new: Conflicts) -> None:
        """-1 stands for a further slot."""
        first, fresh = len(self.roots), np.flatnonzero(slots < 0)
        self.sources += [Column("I", first) for _ in new.sources[len(self.sources) :]]
        self.index.extend(new.keys[fresh])
        for column in (self.root_tables, self.roots, self.subnets, *self.sources):
            column.grow(len(fresh))
        slots[fresh], kept = first + np.arange(len(fresh)), self.all()
        kept.root_tables[slots], kept.roots[slots], kept.subnets[slots] = new.root_tables, new.roots, new.subnets
        for place, sources in enumerate(kept.sources):
            sources[slots] = new.sources[place] if place < len(new.sources) else 0


class Found(Mapping[Key, Trouble]):
    """A key is `named` or in the columns, never both. Rows spell the latter, so only a judged key may be read."""

    def __init__(self, claims: Reported, table: str) -> None:
        self._claims, self._table = claims, table
        self.named: dict[Key, Trouble] = {}
        self._slots: _Slots | None = None
        self._count = 0  # Of conflicts in the slots.

    def __len__(self) -> int:
        return len(self.named) + self._count

    def get(self, key: Key, default: None = None) -> Trouble | None:  # type: ignore[override]
        if (slot := self._slot(key)) < 0:
            return self.named.get(key, default)
        return self._trouble(key, slot) if self._claims.columns.look_up(self._table, key) else default

    def __contains__(self, key: Any) -> bool:
        return self.get(key) is not None

    def __getitem__(self, key: Key) -> Trouble:
        return self.get(key) or self.named[key]

    def __iter__(self) -> Iterator[Key]:
        return chain(self.named, chain.from_iterable(self.spell(some.keys) for some in self._slices()))

    def each(self) -> Iterator[tuple[Key, Trouble]]:
        """Yields each key with its trouble, as `items` does but without a look-up for each."""
        yield from self.named.items()
        for some in self._slices():
            roots: list[Name] = [("", ())] * len(some.keys)
            for number, table in enumerate(JUDGED, 1):
                at = np.flatnonzero(some.root_tables == number)
                for place, root in zip(at.tolist(), self.spell(some.roots[at], table), strict=True):
                    roots[place] = table, root
            sources = (frozenset(filter(None, own)) for own in np.transpose(some.sources).tolist())
            for key, name, own in zip(self.spell(some.keys), roots, sources, strict=True):
                yield key, Trouble("conflict", name, own)

    def _slices(self) -> Iterator[Conflicts]:
        kept = self._slots.all() if self._slots else NONE
        for first in range(0, len(kept.keys), _SPELLED_AT_ONCE):
            some = kept.only(slice(first, first + _SPELLED_AT_ONCE))
            yield some.only(some.root_tables > 0)

    def in_columns(self) -> Conflicts:
        kept = self._slots.all() if self._slots else NONE
        return kept if len(kept.keys) == self._count else kept.only(kept.root_tables > 0)

    def own_roots(self) -> list[Key]:
        """Returns the keys whose trouble stems from nothing else."""
        named = [key for key, trouble in self.named.items() if trouble.root == (self._table, key)]
        kept = self.in_columns()
        return named + self.spell(kept.keys[kept.root_tables == JUDGED.index(self._table) + 1])

    def hashes(self) -> Hashes:
        """Returns the hash of every whole key, the named ones first."""
        keys = self.in_columns().keys
        if self._table == "attachments" and len(keys):
            keys = self._claims.columns.hashes(self._table, (0, 1), self.rows(keys))
        return np.append(hash_keys(list(self.named)), keys)

    def rows(self, keys: Hashes, table: str = "") -> Numbers:
        """Returns the number of each key's newest row that is not forgotten."""
        index, status = self._claims.columns.index[table := table or self._table], view(self._claims.status[table])
        rows, at = index.newest(keys), np.arange(len(keys))
        while len(at := at[status[rows[at]] == FORGOTTEN]):
            rows[at] = index.before(rows[at])
            at = at[rows[at] >= 0]
        return rows

    def spell(self, keys: Hashes, table: str = "") -> list[Key]:
        table = table or self._table
        return self._claims.columns.rows(table, self.rows(keys, table), KEY_WIDTH[table]) if len(keys) else []

    @property
    def has_columns(self) -> bool:
        return self._slots is not None

    def roots_of(self, keys: Hashes) -> tuple[NDArray[np.uint8], Hashes]:
        """Returns each key's root table and root, as `Conflicts` has them.

        They are 0 for a key that is not in the columns.
        """
        if not self._slots:
            return np.zeros(len(keys), np.uint8), np.zeros(len(keys), np.uint64)
        slots = self._slots.index.newest(keys)
        return view(self._slots.root_tables)[slots] * (slots >= 0), view(self._slots.roots)[slots] * (slots >= 0)

    def _slot(self, key: Key) -> int:
        if not (slots := self._slots):
            return -1
        return next((at for at in slots.index.find(hash_key(self._table, key)) if slots.root_tables[at]), -1)

    def _trouble(self, key: Key, slot: int) -> Trouble:
        assert self._slots
        table, hashed, root = JUDGED[self._slots.root_tables[slot] - 1], self._slots.roots[slot], key
        if table != self._table:
            rows = self._claims.columns.index[table].find(hashed)  # If history has dropped them, this key is due.
            root = self._claims.columns.row(table, rows[0])[: KEY_WIDTH[table]] if rows else ()
        return Trouble("conflict", (table, root), frozenset(each[slot] for each in self._slots.sources) - {0})

    def take(self, key: Key) -> Trouble | None:
        """Takes the key's trouble out of the columns and returns it, or None if it is not there."""
        if (slot := self._slot(key)) < 0 or not self._slots:
            return None
        trouble, self._slots.root_tables[slot] = self._trouble(key, slot), 0
        self._count -= 1
        self._slots = self._slots if self._count else None
        return trouble

    def put(self, new: Conflicts) -> tuple[Conflicts, Conflicts]:
        """Stores these verdicts, whose keys must be distinct and not named.

        Returns the conflicts that were replaced, and what has changed.
        """
        store = self._slots or _Slots()
        slots, differs = store.index.newest(new.keys), new.root_tables > 0
        known = np.flatnonzero(slots >= 0)
        old, again = store.all().only(slots[known]), new.only(known)
        changed = (old.roots != again.roots) | (old.subnets != again.subnets)
        for place in range(max(len(old.sources), len(again.sources))):
            before, after = (each[place] if place < len(each) else 0 for each in (old.sources, again.sources))
            changed |= before != after
        differs[known] = (old.root_tables != again.root_tables) | changed & differs[known]
        old, new = old.only(differs[known] & (old.root_tables > 0)), new.only(differs)
        store.write(slots[differs], new)
        self._count += int(np.count_nonzero(new.root_tables)) - len(old.keys)
        self._slots = store if self._count else None
        if self._slots and len(store.roots) > 4 * self._count:
            left, self._slots = self.in_columns(), _Slots()
            self._slots.write(np.full(self._count, -1), left)
        return old, new
