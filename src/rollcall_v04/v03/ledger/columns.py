"""Rows as dictionary-coded columns over one growing pool of strings. There is never an object per row."""

from collections.abc import Callable, Sequence
from functools import lru_cache
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rollcall_v04.v03 import native
from rollcall_v04.v03.ledger.column import Column, Hashes, Numbers, view
from rollcall_v04.v03.ledger.hashing import hash_texts
from rollcall_v04.v03.ledger.index import Index
from rollcall_v04.v03.ledger.lots import Opened
from rollcall_v04.v03.model.blocks import width
from rollcall_v04.v03.model.tables import COLUMNS, Key, Row

PARENT_COLUMN = {"ports": 2, "ips": 2, "attachments": 1}
# Addresses are indexed by subnet and address, everything else by its first column.
INDEXED = {table: (0, 1) if table == "ips" else (0,) for table in COLUMNS}
Rows = Numbers | slice
Values = tuple[list[str], Numbers]  # The distinct texts of a column, and for each row the place of its text.

_WIDTHS = {table: width(table) for table in COLUMNS}
_FEW_CELLS = 48  # Python spells out this many in the time that it takes to call the kernel.
_ALL = slice(None)
_FIRST_OFFSET = 8  # As snapshots have it.
_BYTES_PER_GRAIN = 256 << 10
_STRINGS, _FIRST_CODE = 2, 3  # In the kernel's `Piece`: address, size, these two, and where it goes.


class Added(NamedTuple):
    """One table's new rows."""

    table: str
    first: int
    counts: Numbers  # From each block.

    @property
    def rows(self) -> slice:
        return slice(self.first, None)


@lru_cache(maxsize=64)  # A key is looked up among the claims, and then in the backup.
def hash_key(table: str, key: Key) -> int:
    return hash_texts(key[: len(INDEXED[table])])


class Columns:
    def __init__(self) -> None:
        self.pool, self.offsets = Column("B", _FIRST_OFFSET), Column("Q", 1)
        self.offsets[0] = _FIRST_OFFSET
        self.codes = {table: Column("I") for table in COLUMNS}
        self.keys = {table: Column("Q") for table in COLUMNS}
        self.index = {table: Index(self.keys[table]) for table in COLUMNS}

    def stored(self) -> dict[str, Column]:
        """`reindexing` derives the rest."""
        return {"pool": self.pool, "offsets": self.offsets} | {f"{t}.codes": self.codes[t] for t in COLUMNS}

    def row(self, table: str, number: int) -> Row:
        size = _WIDTHS[table]
        return tuple(self._texts(self.codes[table].cells[number * size : (number + 1) * size]))

    def rows(self, table: str, rows: Rows | list[int], columns: int | None = None) -> list[Row]:
        """Whole, or only so many of their first columns."""
        if isinstance(rows, list) and len(rows) * _WIDTHS[table] < _FEW_CELLS:
            return [self.row(table, number)[:columns] for number in rows]
        cells = self.matrix(table)[rows, :columns]
        return list(zip(*[iter(self._spell(cells.ravel()))] * cells.shape[1], strict=True))

    def _spell(self, codes: NDArray[np.uint32]) -> list[str]:
        if len(codes) < _FEW_CELLS:
            return self._texts(codes.tolist())
        size = np.zeros(1, np.uint64)
        native.run("spell_cells", len(codes), *self._cells(codes), 0, size, grain=len(codes))
        text = np.empty(size[0], np.uint8)
        native.run("spell_cells", len(codes), *self._cells(codes), text, size, grain=len(codes))
        return str(text.data, "utf-8").split("\0")[:-1]

    def _texts(self, codes: Sequence[int]) -> list[str]:
        pool, offsets = self.pool.cells, self.offsets.cells
        return b"".join([pool[offsets[code] : offsets[code + 1]] for code in codes]).decode().split("\0")[:-1]

    def matrix(self, table: str) -> NDArray[np.uint32]:
        return view(self.codes[table]).reshape(-1, _WIDTHS[table])

    def find(self, table: str, key: Key) -> list[Row]:
        """Rows that begin with `key`, oldest first."""
        rows = (self.row(table, number) for number in self.index[table].find(hash_key(table, key)))
        return [row for row in rows if row[: len(key)] == key]

    def values(self, table: str, column: int, rows: Rows = _ALL) -> Values:
        errand, result = self.grouping(table, column, rows)
        errand.perform()
        return result()

    def grouping(self, table: str, column: int, rows: Rows) -> tuple[native.Errand, Callable[[], Values]]:
        """`values` as an errand, and what to call once that is done."""
        codes = self.matrix(table)[rows, column]
        if len(codes) < _FEW_CELLS // 4:
            texts: dict[str, int] = {}
            numbered = [texts.setdefault(text, len(texts)) for text in self._texts(codes.tolist())]
            return native.Errand(), lambda: (list(texts), np.array(numbered, np.int64))
        count, bits = len(codes), (2 * len(codes) + 1).bit_length()
        slots, found, places = np.zeros(1 << bits, np.uint32), np.empty(count + 1, np.uint32), np.empty(count, np.int64)
        found[0], errand = 0, native.Errand()
        errand.add("find_distinct", count, *self._cells(codes), slots, 64 - bits, found, places, grain=count)
        return errand, lambda: (self._spell(found[1 : found[0] + 1]), places)

    def hashes(self, table: str, columns: int | Sequence[int], rows: Rows = _ALL) -> Hashes:
        """Equal where the text of these columns is, also between two `Columns`."""
        cells = [self.matrix(table)[rows, column] for column in ([columns] if isinstance(columns, int) else columns)]
        hashes = np.empty(len(cells[0]), np.uint64)
        self._mix(cells, hashes).perform()
        return hashes

    def indexing(self, table: str, columns: Sequence[int] = (), index: Index | None = None) -> native.Errand:
        """What adds the rows that an index lacks, by these columns. The default is the table's own."""
        index = index or self.index[table]
        matrix = self.matrix(table)[len(index.keys) :]
        keys = index.keys.address_of(index.keys.grow(len(matrix)))
        return index.update(self._mix([matrix[:, column] for column in columns or INDEXED[table]], keys))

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

    def _cells(self, codes: NDArray[np.uint32]) -> tuple[int, int, NDArray[np.uint32], int]:
        return self.pool.address, self.offsets.address, codes, codes.strides[0] // 4

    def append(self, lot: list[Opened]) -> list[Added]:
        """Each table then needs `indexing`."""
        sizes = [len(block.pool) for block in lot]
        places = accumulate(sizes[:-1], initial=self.pool.grow(size := sum(sizes)))
        pools = np.array([(native.address(b.pool), len(b.pool), 0, 0, at) for b, at in zip(lot, places, strict=True)])
        grain = len(lot) * _BYTES_PER_GRAIN // (size + 1)
        native.run("count_strings", len(lot), pools, grain=4 * grain)
        strings = pools[:, _STRINGS].tolist()
        pools[:, _FIRST_CODE] = first_codes = [*accumulate(strings[:-1], initial=self.offsets.grow(sum(strings)) - 1)]
        native.run("copy_pools", len(lot), pools, self.pool.address, self.offsets.address, grain=grain)
        return self._append_codes(lot, strings, first_codes)

    def _append_codes(self, lot: list[Opened], strings: list[int], first_codes: list[int]) -> list[Added]:
        holders: dict[str, list[tuple[int, memoryview]]] = {table: [] for table in COLUMNS}
        for number, block in enumerate(lot):
            for table, codes in block.tables.items():
                if codes:
                    holders[table].append((number, codes))
        added, pieces, tables, size = [], [], [], 0
        for table, held in holders.items():
            if not held:
                continue
            counts, row_bytes = [0] * len(lot), 4 * _WIDTHS[table]
            for number, codes in held:
                counts[number], rest = divmod(len(codes), row_bytes)
                if rest:
                    raise ValueError(f"a block holds part of a row of {table}")
            first = self.codes[table].grow(sum(counts) * _WIDTHS[table])
            at = self.codes[table].address_of(first)
            for number, codes in held:
                pieces.append((native.address(codes), len(codes), strings[number], first_codes[number], at))
                at += len(codes)
            size += sum(counts) * row_bytes
            tables += [table] * len(held)
            added.append(Added(table, first // _WIDTHS[table], np.array(counts)))
        if pieces:
            copied = np.array(pieces)
            native.run("copy_codes", len(pieces), copied, grain=len(pieces) * _BYTES_PER_GRAIN // size)
            if not all(left := copied[:, _STRINGS].tolist()):
                raise ValueError(f"a row of {tables[left.index(0)]} refers to a string that its block lacks")
        return added

    def reindexing(self) -> list[native.Errand]:
        for index in self.index.values():
            index.clear()
        return list(map(self.indexing, COLUMNS))
