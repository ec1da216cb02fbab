"""Hashes whose rows must be judged when they come. The kernel sieves new rows, and these sets have the last word."""

import numpy as np
from numpy.typing import NDArray

from rollcall.replica.columns.column import Column, Hashes, view
from rollcall.replica.columns.hashing import hash_text
from rollcall.replica.columns.index import Index
from rollcall.replica.columns.shelves import NUMBERS

_COARSE, _FINE = 14, 20  # Bits of a hash, as in reveal.c.


class Watch:
    def __init__(self) -> None:
        self.sieve = Column("B", (1 << _COARSE) + (1 << _FINE))  # A bit for each table. It is never cleared.
        self._hashes: dict[str, set[int]] = {table: set() for table in NUMBERS}

    def add(self, table: str, hashed: int) -> None:
        self._hashes[table].add(hashed)
        self.sift((table,), hashed)

    def sift(self, tables: tuple[str, ...], hashed: int) -> None:
        """For a caller that keeps its own set."""
        for table in tables:
            self.sieve.cells[hashed >> 64 - _COARSE] |= 1 << NUMBERS[table]
            self.sieve.cells[(1 << _COARSE) + (hashed >> 64 - _FINE)] |= 1 << NUMBERS[table]

    def switch(self, table: str, name: str, watched: bool) -> None:
        if watched:
            self.add(table, hash_text(name))
        elif self._hashes[table]:
            self._hashes[table].discard(hash_text(name))

    def switch_all(self, table: str, hashes: Hashes, watched: NDArray[np.bool_]) -> None:
        for hashed in hashes[~watched].tolist():
            self._hashes[table].discard(hashed)
        self._hashes[table].update((added := hashes[watched]).tolist())
        for first, bits in ((0, _COARSE), (1 << _COARSE, _FINE)):
            view(self.sieve)[first:][added >> np.uint64(64 - bits)] |= 1 << NUMBERS[table]

    def holds(self, table: str, hashed: int) -> bool:
        return hashed in self._hashes[table]

    def hold(self, table: str, hashes: Hashes) -> NDArray[np.bool_]:
        return np.fromiter(map(self._hashes[table].__contains__, hashes.tolist()), np.bool_, len(hashes))

    def keep(self, table: str, wanted: Index) -> None:
        hashes = np.fromiter(self._hashes[table], np.uint64)
        self._hashes[table] = set(hashes[wanted.newest(hashes) >= 0].tolist())
