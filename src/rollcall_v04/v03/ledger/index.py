"""From a 64-bit hash to row numbers: a hash table whose buckets are chains of rows, newest first.

Adding rows costs the same for each, however many came before. Callers that answer for one resource compare the real
strings as well.
"""

import numpy as np
from numpy.typing import NDArray

from rollcall_v04.v03 import native
from rollcall_v04.v03.ledger.column import Column, Hashes, Numbers, view

_KEEP_ALL = 1  # No text is known to have this hash.


class Index:
    def __init__(self, keys: Column, skip: int = _KEEP_ALL) -> None:
        """Rows whose key is `skip` are left out."""
        self.keys, self._skip = keys, skip
        self._unlink()

    @staticmethod
    def of(hashes: Hashes) -> "Index":
        index = Index(Column("Q"))
        index.keys.extend(hashes)
        index.update(native.Errand()).perform()
        return index

    def clear(self) -> None:
        self.keys.replace(np.zeros(0))
        self._unlink()

    def _unlink(self) -> None:
        bits = max(2 * len(self.keys), 2).bit_length()
        self._heads, self._links, self._shift = Column("I", 1 << bits), Column("I"), 64 - bits

    def update(self, errand: native.Errand) -> native.Errand:
        """The errand goes on to take in the keys that were appended."""
        if outgrown := len(self.keys) > len(self._heads):
            self._unlink()
        count = len(self.keys) - len(self._links)
        first = self._links.grow(count)
        errand.add("clear_heads", outgrown * len(self._heads), *self._chains(), grain=16 * native.ROWS_PER_GRAIN)
        return errand.add("link_rows", count, *self._chains(), first, self._skip, grain=count)

    def find(self, hashed: int) -> list[int]:
        """Oldest first."""
        keys, links, found = self.keys.cells, self._links.cells, []
        link = self._heads.cells[hashed >> self._shift]
        while link:
            if keys[link - 1] == hashed:
                found.append(link - 1)
            link = links[link - 1]
        found.reverse()
        return found

    def newest(self, wanted: Hashes) -> Numbers:
        """For each key its last row, or -1."""
        return self._find(np.ascontiguousarray(wanted, np.uint64), 0)

    def before(self, rows: Numbers | slice) -> Numbers:
        """For each row the one before it with the same key, or -1."""
        return self._find(view(self.keys)[rows], view(self._links)[rows])

    def _find(self, wanted: Hashes, starts: NDArray[np.uint32] | int) -> Numbers:
        rows = np.empty(len(wanted), np.int64)
        native.run("find_rows", len(wanted), *self._chains(), wanted, starts, rows)
        return rows

    def _chains(self) -> tuple[int, int, int, int]:
        return self.keys.address, self._heads.address, self._links.address, self._shift
