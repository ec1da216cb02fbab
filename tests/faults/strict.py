"""Columns with no slack, for fuzzing.

A real column is a mapping of whole pages, which a small ledger never outgrows. That hides an address or a view that is
kept while the column grows, and hides a write past its end from AddressSanitizer. These move every time they grow.
"""

from unittest.mock import patch

import numpy as np

from rollcall.replica.columns.column import Column


def _point(column, memory, length):
    column._map = memory
    column.address = np.frombuffer(memory, np.uint8).ctypes.data
    column._show(length)


def _start(column, zeros):
    _point(column, bytearray(zeros * column.dtype.itemsize), zeros)


def _reserve(column, cells):
    length, old = len(column), column._map
    if (more := cells * column.dtype.itemsize - len(old)) > 0:
        column.cells.release()
        _point(column, old + bytes(more), length)
        old[:] = b"\xa5" * len(old)
        old.append(0)  # Raises BufferError if anything still views it.


def strict_columns():
    return patch.multiple(Column, _start=_start, reserve=_reserve)
