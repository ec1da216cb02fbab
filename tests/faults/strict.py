"""Columns with no slack, for fuzzing.

A real column is a mapping of whole pages, which a small ledger never outgrows. That hides an address or a view that is
kept while the column grows, and hides a write past its end from AddressSanitizer. These move every time they grow.
"""

from unittest.mock import patch

import numpy as np

from rollcall.core.ledger.column import Column


def _point(column, memory):
    column._map, column.cells = memory, memoryview(memory).cast(column.typecode)
    column.address = np.frombuffer(memory, np.uint8).ctypes.data


def _start(column, zeros):
    _point(column, bytearray(zeros * column.dtype.itemsize))


def _grow(column, zeros):
    first, old = len(column), column._map
    column.cells.release()
    _point(column, old + bytes(zeros * column.dtype.itemsize))
    old[:] = b"\xa5" * len(old)
    old.append(0)  # Raises BufferError if anything still views it.
    return first


def strict_columns():
    return patch.multiple(Column, _start=_start, grow=_grow)
