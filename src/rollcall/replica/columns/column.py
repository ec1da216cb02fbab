"""One column of numbers, in memory of its own.

It grows without being copied or touched, so the threads that fill it also take its page faults.
"""

import contextlib
import mmap
from array import array
from typing import Any, ClassVar, Literal

import numpy as np
from numpy.typing import NDArray

from rollcall.replica import native

Hashes = NDArray[np.uint64]
Numbers = NDArray[np.int64]
Typecode = Literal["B", "I", "Q"]
HUGE_PAGE, _PAGE = 2 << 20, 4096  # As in intake.c.


class Column:
    __slots__ = ("_map", "address", "cells", "dtype", "typecode")
    warm_bytes: ClassVar[int] = 0  # Of huge pages that this process is about to free for them. See store/reserve.py.

    def __init__(self, typecode: Typecode, zeros: int = 0) -> None:
        self.typecode, self.dtype = typecode, np.dtype(typecode)
        self._start(zeros)

    def _start(self, zeros: int) -> None:
        self._map = mmap.mmap(-1, _rounded(zeros * self.dtype.itemsize), mmap.MAP_PRIVATE)
        self._point(zeros)

    def _point(self, length: int) -> None:
        self.address = np.frombuffer(self._map, np.uint8).ctypes.data
        self._show(length)

    def _show(self, length: int) -> None:
        self.cells = memoryview(self._map).cast(self.typecode)[:length]

    def reserve(self, cells: int) -> None:
        """Room for this many in all. It may move."""
        if (size := cells * self.dtype.itemsize) <= len(self._map):
            return
        length = len(self)
        try:
            self.cells.release()
            self._map.resize(_rounded(2 * size))
        except BufferError:  # Something still views it, and keeps the old memory.
            old, self._map = self._map, mmap.mmap(-1, _rounded(2 * size), mmap.MAP_PRIVATE)
            self._map[: len(old)] = old
        self._point(length)

    def __len__(self) -> int:
        return len(self.cells)

    def __getitem__(self, at: int) -> int:
        return self.cells[at]

    def __setitem__(self, at: int, value: int) -> None:
        self.cells[at] = value

    def grow(self, zeros: int) -> int:
        """Returns the place of the first new cell."""
        first = len(self.cells)
        self.reserve(first + zeros)
        self._show(first + zeros)
        return first

    def extend(self, values: NDArray[Any]) -> None:
        first = self.grow(values.size)
        view(self)[first:] = values.reshape(-1)

    def replace(self, values: NDArray[Any]) -> None:
        self._start(0)
        self.extend(values)

    def address_of(self, at: int) -> int:
        """Valid until it next grows."""
        return self.address + at * self.dtype.itemsize

    def prefer_huge_pages(self, cells: int) -> None:
        """Asks for them, if so many cells would fill a few."""
        if cells * self.dtype.itemsize >= 2 * HUGE_PAGE:
            with contextlib.suppress(OSError):  # A kernel may lack them.
                self._map.madvise(mmap.MADV_HUGEPAGE)

    def touch_pages(self, errand: native.Errand) -> None:
        """The errand goes on to make its pages."""
        pages = len(self) * self.dtype.itemsize // _PAGE
        errand.add("touch_pages", pages, self.address, grain=HUGE_PAGE // _PAGE)

    def touch_part(self, errand: native.Errand, cells: int, part: int, parts: int) -> None:
        """The same for one of so many parts of its first cells, on three threads."""
        first, end = (cells * self.dtype.itemsize * each // parts // _PAGE for each in (part, part + 1))
        errand.add("touch_pages", end - first, self.address + first * _PAGE, grain=max((end - first) // 6, 8))

    def drop_pages(self, errand: native.Errand) -> None:
        """The errand goes on to give its memory back. Nothing may read it again."""
        errand.add("drop_pages", 1, self.address, len(self._map))

    def stretches(self, filled: int | None = None) -> range:
        """The address of each whole huge page's worth that is filled."""
        end = self.address_of(len(self) if filled is None else filled)
        return range(-(-self.address // HUGE_PAGE) * HUGE_PAGE, end - HUGE_PAGE + 1, HUGE_PAGE)

    def look_up(self, values: NDArray[np.uint8], cells: slice = slice(None)) -> NDArray[np.uint8]:
        """`values[cell]` for each of these cells. numpy would widen every cell first."""
        places = np.ascontiguousarray(view(self)[cells], np.uint32)
        values, found = np.ascontiguousarray(values, np.uint8), np.empty(len(places), np.uint8)
        native.run("look_up", len(places), values, len(values), places, found, grain=16 * native.ROWS_PER_GRAIN)
        return found


class Shelf(Column):
    """A column that threads fill ahead of its readers. Its length follows a count that it shares with its table's
    other columns, and `cells` goes on beyond that."""

    __slots__ = ("_counts", "_more", "_place", "_width")

    def __init__(self, typecode: Typecode, counts: "array[int]", place: int, width: int = 1, more: int = 0) -> None:
        self._counts, self._place, self._width, self._more = counts, place, width, more
        super().__init__(typecode, more)

    def __len__(self) -> int:
        return self._counts[self._place] * self._width + self._more

    def _show(self, length: int) -> None:
        self.cells = memoryview(self._map).cast(self.typecode)

    def length_for(self, counts: list[int]) -> int:
        return counts[self._place] * self._width + self._more

    def make_room(self, counts: list[int]) -> None:
        self.reserve(self.length_for(counts))


def _rounded(size: int) -> int:
    page = HUGE_PAGE if size >= HUGE_PAGE else mmap.PAGESIZE
    return max(-(-size // page), 1) * page


def view(column: Column) -> NDArray[Any]:
    return np.frombuffer(column.cells, column.dtype, len(column))
