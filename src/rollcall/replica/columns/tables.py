"""Rows as dictionary-coded columns over one growing pool of strings. There is never an object per row."""

from collections.abc import Iterator, Sequence
from functools import lru_cache

import numpy as np
import numpy.ma  # Or `np.unique` would import it in the middle of a storm.
from numpy.typing import NDArray

from rollcall.model import blocks
from rollcall.model.tables import COLUMNS, Key, Row
from rollcall.replica import native
from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.columns.hashing import hash_texts
from rollcall.replica.columns.shelves import INDEXED, Shelves

Rows = Numbers | slice
Values = tuple[list[str], Numbers]  # The distinct texts of a column, and for each row the place of its text.

_WIDTHS = {table: blocks.width(table) for table in COLUMNS}
_FEW_CELLS = 32  # Python spells out this many in the time that it takes to call the kernel.
_MOST_CHARACTERS = blocks.MAX_BLOCK_BYTES // 2
_ALL = slice(None)


@lru_cache(maxsize=64)  # A key is looked up among the claims, and then in the backup.
def hash_key(table: str, key: Key) -> int:
    return hash_texts(key[: len(INDEXED[table])])


def _renumbered(cells: NDArray[np.uint32]) -> tuple[NDArray[np.uint32], NDArray[np.integer]]:
    """The distinct codes, and each cell's place among them. One report's lie together, and need no sorting."""
    if (span := int(cells.max()) + 1 - (least := int(cells.min()))) > 4 * len(cells):
        return np.unique(cells, return_inverse=True)
    used = np.zeros(span, np.bool_)
    used[near := (cells - least).astype(np.intp)] = True
    return (least + np.flatnonzero(used)).astype(np.uint32), (used.cumsum(dtype=np.uint32) - 1).take(near)


class Columns(Shelves):
    def row(self, table: str, number: int) -> Row:
        size = _WIDTHS[table]
        return tuple(self._texts(self.codes[table].cells[number * size : (number + 1) * size]))

    def rows(self, table: str, rows: Rows | list[int], columns: int | None = None) -> list[Row]:
        """Whole, or only so many of their first columns."""
        if isinstance(rows, list) and len(rows) * _WIDTHS[table] < _FEW_CELLS:
            return [self.row(table, number)[:columns] for number in rows]
        cells = self.matrix(table)[rows, :columns]
        return list(zip(*[iter(self._spell(cells.ravel()))] * cells.shape[1], strict=True))

    def packed(self, table: str, rows: Numbers) -> Iterator[tuple[Numbers, bytes]]:
        """As blocks, each with the rows that it has. No row becomes an object."""
        for first in range(0, len(rows), blocks.BLOCK_ROWS):
            some = rows[first : first + blocks.BLOCK_ROWS]
            codes, places = _renumbered(self.matrix(table).take(some, axis=0).ravel())
            if len(pool := self._pooled(codes)) > _MOST_CHARACTERS and len(some) > 1:
                for half in np.array_split(some, 2):
                    yield from self.packed(table, half)
            else:
                yield some, blocks.pack(blocks.Block(pool.tobytes(), {table: places.astype("<u4").tobytes()}))

    def _spell(self, codes: NDArray[np.uint32]) -> list[str]:
        if len(codes) < _FEW_CELLS:
            return self._texts(codes.tolist())
        return str(self._pooled(codes).data, "utf-8").split("\0")[:-1]

    def _pooled(self, codes: NDArray[np.uint32]) -> NDArray[np.uint8]:
        size = np.zeros(1, np.uint64)
        native.run("spell_cells", len(codes), *self._cells(codes), 0, size, grain=len(codes))
        text = np.empty(size[0], np.uint8)
        native.run("spell_cells", len(codes), *self._cells(codes), text, size, grain=len(codes))
        return text

    def text(self, code: int) -> str:
        return self._texts((code,))[0]

    def _texts(self, codes: Sequence[int]) -> list[str]:
        pool, offsets = self.pool.cells, self.offsets.cells
        return b"".join([pool[offsets[code] : offsets[code + 1]] for code in codes]).decode().split("\0")[:-1]

    def matrix(self, table: str) -> NDArray[np.uint32]:
        return view(self.codes[table]).reshape(-1, _WIDTHS[table])

    def find(self, table: str, key: Key) -> list[Row]:
        """Rows that begin with `key`, oldest first."""
        return [found[1] for found in self.look_up(table, key)]

    def values(self, table: str, column: int, rows: Rows = _ALL) -> Values:
        codes = self.matrix(table)[rows, column]
        if len(codes) < _FEW_CELLS // 4:
            texts: dict[str, int] = {}
            numbered = [texts.setdefault(text, len(texts)) for text in self._texts(codes.tolist())]
            return list(texts), np.array(numbered, np.int64)
        count, bits = len(codes), (2 * len(codes) + 1).bit_length()
        slots, found, places = np.zeros(1 << bits, np.uint32), np.empty(count + 1, np.uint32), np.empty(count, np.int64)
        found[0] = 0
        native.run("find_distinct", count, *self._cells(codes), slots, 64 - bits, found, places, grain=count)
        return self._spell(found[1 : found[0] + 1]), places

    def hashes(self, table: str, columns: int | Sequence[int], rows: Rows = _ALL) -> Hashes:
        """Equal where the text of these columns is, also between two `Columns`."""
        cells = [self.matrix(table)[rows, column] for column in ([columns] if isinstance(columns, int) else columns)]
        hashes = np.empty(len(cells[0]), np.uint64)
        self._mix(cells, hashes).perform()
        return hashes

    def _mix(self, cells: list[NDArray[np.uint32]], hashes: Hashes | int) -> native.Errand:
        errand = native.Errand()
        for place, codes in enumerate(cells):
            errand.add("mix_hashes", len(codes), *self._cells(codes), hashes, not place)
        return errand

    def same(
        self, table: str, columns: list[int], rows: Rows, other: "Columns", its: NDArray[np.integer]
    ) -> NDArray[np.bool_]:
        """Whether each of `rows` has the same text in these columns as that row of `other`, where -1 is no row."""
        ours, theirs = self.matrix(table)[rows][:, min(columns)], other.matrix(table)[:, min(columns)]
        if len(ours) != len(its) or its.max(initial=-1) >= len(theirs):
            raise IndexError(f"rows to compare that {table} lacks")
        bits, same = sum(1 << column - min(columns) for column in columns), np.zeros(len(its), np.bool_)
        if len(theirs):
            its = np.ascontiguousarray(its, np.int32)
            native.run("compare_rows", len(its), *self._cells(ours), *other._cells(theirs), bits, its, same)
        return same

    def scan(self, table: str, column: int, text: str) -> Numbers:
        """The rows with this text in a column that has no index."""
        rows = np.flatnonzero(self.hashes(table, column) == np.uint64(hash_texts((text,))))
        values, places = self.values(table, column, rows)
        return rows[np.array([value == text for value in values], np.bool_)[places]]

    def _cells(self, codes: NDArray[np.uint32]) -> tuple[int, int, NDArray[np.uint32], int]:
        return self.pool.address, self.offsets.address, codes, codes.strides[0] // 4
