"""From a 64-bit hash to row numbers: a hash table whose buckets are chains of rows, newest first.

Adding rows costs the same for each, however many came before. Callers that answer for one resource compare the real
strings as well.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rollcall.replica import native
from rollcall.replica.columns.column import Column, Hashes, Numbers, view

_LIKELY_ROWS, _SPARE_ROWS = 32, 1 << 20  # Of one key, and in all. With more, a search is made twice.
_KEEP_ALL = 1  # No text is known to have this hash.


class Chains(NamedTuple):
    heads: Column
    links: Column
    shift: int  # From a key to its bucket.

    @staticmethod
    def for_keys(count: int) -> "Chains":
        bits = max(count, 2).bit_length()
        return Chains(Column("I", 1 << bits), Column("I"), 64 - bits)


class Index:
    """Its chains may also hold rows beyond the end of `keys`, which threads are adding. No search finds those."""

    def __init__(self, keys: Column) -> None:
        self.keys, self.chains = keys, Chains.for_keys(len(keys))

    @staticmethod
    def of(hashes: Hashes) -> "Index":
        (keys := Column("Q")).extend(hashes)
        index, count = Index(keys), len(hashes)
        index.chains.links.grow(count)
        native.run("clear_heads", len(index.chains.heads), *index._chains(), grain=16 * native.ROWS_PER_GRAIN)
        native.run("link_rows", count, *index._chains(), 0, _KEEP_ALL, grain=count)
        return index

    def extend(self, hashes: Hashes) -> None:
        """For one that `of` has made."""
        if len(self.keys) + len(hashes) > len(self.chains.heads):
            larger = Index.of(np.append(view(self.keys), hashes))
            self.keys, self.chains = larger.keys, larger.chains
        elif count := len(hashes):
            first = self.chains.links.grow(count)
            self.keys.extend(hashes)
            native.run("link_rows", count, *self._chains(), first, _KEEP_ALL, grain=count)

    def find(self, hashed: int) -> list[int]:
        """Oldest first."""
        heads, chained, shift = self.chains
        keys, links, found, seen = self.keys.cells, chained.cells, [], len(self.keys)
        link = heads.cells[hashed >> shift]
        while link > seen:
            link = links[link - 1]
        while link:
            if keys[link - 1] == hashed:
                found.append(link - 1)
            link = links[link - 1]
        found.reverse()
        return found

    def find_all(self, wanted: Hashes) -> Numbers:
        """The rows with any of these keys, in no order, and some perhaps twice."""
        return self.gather(wanted)[1]

    def gather(self, wanted: Hashes) -> tuple[Numbers, Numbers]:
        """Pairs of a place in `wanted` and a row with that key, in no order."""
        wanted, count = np.ascontiguousarray(wanted, np.uint64), len(wanted)
        room = min(_LIKELY_ROWS * count, 2 * count + _SPARE_ROWS)
        while count:
            found = np.empty(2 * room + 1, np.int64)
            native.run("gather_rows", len(wanted), *self._chains(), wanted, 0, room, found, grain=len(wanted))
            if (count := int(found[-1])) <= room:
                return found[:count], found[room : room + count]
            room = count
        return np.zeros(0, np.int64), np.zeros(0, np.int64)

    def newest(self, wanted: Hashes) -> Numbers:
        """For each key its last row, or -1."""
        return self._find(np.ascontiguousarray(wanted, np.uint64), 0)

    def before(self, rows: Numbers | slice) -> Numbers:
        """For each row the one before it with the same key, or -1."""
        return self._find(view(self.keys)[rows], view(self.chains.links)[: len(self.keys)][rows])

    def tally(self, marks: NDArray[np.uint8], plain: int) -> NDArray[np.uint8]:
        """For each row the marks of all with its key, and four bits higher those that two have. A crowd gets 255.
        A row whose mark is `plain` counts for the others, and gets only its own."""
        if marks.shape != (len(self.keys),):
            raise ValueError(f"{marks.shape} marks for {len(self.keys)} rows")
        marks, tallies = np.ascontiguousarray(marks, np.uint8), np.empty(len(marks), np.uint8)
        native.run("tally_marks", len(marks), *self._chains(), self.keys.address, 0, marks, plain, tallies)
        return tallies

    def match(self, wanted: Hashes, marks: NDArray[np.uint8], skip: int) -> tuple[NDArray[np.int32], NDArray[np.bool_]]:
        """As `newest`, and for each row whether it was found. A key whose mark is `skip` finds nothing."""
        if marks.shape != wanted.shape:
            raise ValueError(f"{marks.shape} marks for {wanted.shape} keys")
        wanted, marks = np.ascontiguousarray(wanted, np.uint64), np.ascontiguousarray(marks, np.uint8)
        rows, met = np.empty(len(wanted), np.int32), np.zeros(len(self.keys), np.bool_)
        native.run("match_rows", len(wanted), *self._chains(), wanted, 0, marks, skip, rows, met)
        return rows, met

    def _find(self, wanted: Hashes, starts: NDArray[np.uint32] | int) -> Numbers:
        rows = np.empty(len(wanted), np.int64)
        native.run("find_rows", len(wanted), *self._chains(), wanted, starts, rows)
        return rows

    def _chains(self) -> tuple[int, ...]:
        return self.fields(self.chains)

    def fields(self, chains: Chains) -> tuple[int, ...]:
        """The kernel's `Chains`."""
        return self.keys.address, chains.heads.address, chains.links.address, chains.shift, len(self.keys)
