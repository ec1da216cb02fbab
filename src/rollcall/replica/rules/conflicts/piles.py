"""Keys that are due, as hashes. Spelling millions of them would cost more than judging them."""

import numpy as np

from rollcall.model.tables import Key
from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.columns.shelves import INDEXED
from rollcall.replica.facts.rows.chains import distinct
from rollcall.replica.facts.rows.reported import Reported

_SIZE = 8  # Of a hash.


class Pile:
    """A key may be in it several times. Addresses lie by subnet, which brings those times together."""

    def __init__(self, claims: Reported, table: str) -> None:
        self._claims, self._table, self._count = claims, table, 0
        self._groups: dict[int, bytearray] = {}
        self._read: dict[int, int] = {}  # By subnet: how many bytes `news` has given.

    def __len__(self) -> int:
        return self._count

    def add(self, rows: Numbers) -> None:
        if not len(rows):
            return
        groups, firsts = [0], [0]
        if self._table == "ips":
            pairs = np.sort(view(self._claims.subnet)[rows].astype(np.int64) << 32 | rows)
            rows, starts = pairs & 0xFFFFFFFF, np.flatnonzero(np.diff(pairs >> 32, prepend=-1))
            groups, firsts = (pairs[starts] >> 32).tolist(), (starts * _SIZE).tolist()
        hashes = view(self._claims.columns.keys[self._table])[rows].tobytes()
        for group, first, end in zip(groups, firsts, [*firsts[1:], len(hashes)], strict=True):
            self._groups.setdefault(group, bytearray()).extend(hashes[first:end])
        self._count += len(rows)

    def take(self, most: int) -> Hashes:
        """Removes up to so many keys, and returns each of them once."""
        taken = bytearray()
        while self._groups and (room := most * _SIZE - len(taken)):
            group, hashes = self._groups.popitem()
            taken += hashes[-room:]
            del hashes[-room:]
            read = self._read.pop(group, 0)
            if hashes:
                self._groups[group], self._read[group] = hashes, min(read, len(hashes))
        self._count -= len(taken) // _SIZE
        return distinct(np.frombuffer(taken, np.uint64))

    def news(self, subnet: int) -> Hashes:
        """Returns the subnet's addresses that have come since the last call. They stay due."""
        hashes, first = self._groups.get(subnet, b""), self._read.get(subnet, 0)
        self._read[subnet] = len(hashes)
        return np.frombuffer(hashes[first:], np.uint64)

    def spell(self, keys: Hashes) -> list[Key]:
        """Returns the keys that have these hashes.

        One whose rows history has all dropped is left out. That made it due by name.
        """
        rows = self._claims.columns.index[self._table].newest(keys)
        return self._claims.columns.rows(self._table, rows[rows >= 0], len(INDEXED[self._table]))
