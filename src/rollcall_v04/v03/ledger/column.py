"""One column of numbers, in memory of its own.

It grows without being copied or touched, so the threads that fill it also take its page faults. A numpy view must not
outlive the call that made it, because a column that is being viewed cannot grow.
"""

import mmap
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from rollcall_v04.v03 import native

Hashes = NDArray[np.uint64]
Numbers = NDArray[np.int64]
Typecode = Literal["B", "I", "Q"]


class Column:
    __slots__ = ("_map", "address", "cells", "dtype", "typecode")

    def __init__(self, typecode: Typecode, zeros: int = 0) -> None:
        self.typecode, self.dtype = typecode, np.dtype(typecode)
        self._start(zeros)

    def _start(self, zeros: int) -> None:
        size = max(zeros * self.dtype.itemsize, mmap.PAGESIZE)
        self._map = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
        self.address = np.frombuffer(self._map, np.uint8).ctypes.data
        self.cells = memoryview(self._map).cast(self.typecode)[:zeros]

    def __len__(self) -> int:
        return len(self.cells)

    def __getitem__(self, at: int) -> int:
        return self.cells[at]

    def __setitem__(self, at: int, value: int) -> None:
        self.cells[at] = value

    def grow(self, zeros: int) -> int:
        """Returns the place of the first new cell."""
        first = len(self.cells)
        self.cells.release()
        if (size := (first + zeros) * self.dtype.itemsize) > len(self._map):
            self._map.resize(2 * size)
            self.address = np.frombuffer(self._map, np.uint8).ctypes.data
        self.cells = memoryview(self._map).cast(self.typecode)[: first + zeros]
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

    def look_up(self, values: NDArray[np.uint8], cells: slice = slice(None)) -> NDArray[np.uint8]:
        """`values[cell]` for each of these cells. numpy would widen every cell first."""
        places = np.ascontiguousarray(view(self)[cells], np.uint32)
        values, found = np.ascontiguousarray(values, np.uint8), np.empty(len(places), np.uint8)
        native.run("look_up", len(places), values, len(values), places, found, grain=16 * native.ROWS_PER_GRAIN)
        return found


def view(column: Column) -> NDArray[Any]:
    return np.frombuffer(column.cells, column.dtype)
