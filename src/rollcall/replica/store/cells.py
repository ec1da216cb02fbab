"""CSV from Arrow arrays. A cell is its text and one more byte, as in the ledger's pool, so a line needs no joining."""

from collections.abc import Iterable, Sequence
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from rollcall.replica.columns.tables import Columns

_TYPE = pa.large_binary()
_NOTHING, _END, _QUOTE, _QUOTE_AND_END = (pa.scalar(text, _TYPE) for text in (b"", b"\0", b'"', b'"\0'))
_NEED_QUOTES = b',"\r\n'


def _parts(cells: pa.Array) -> tuple[NDArray[np.int64], NDArray[np.uint8]]:
    _, offsets, data = cells.buffers()
    ends = np.frombuffer(offsets, np.int64, len(cells) + 1)
    return ends, np.frombuffer(data or bytearray(), np.uint8, ends[-1])


def from_pool(columns: Columns, codes: NDArray[np.uint32]) -> pa.Array:
    buffers = [None, pa.py_buffer(columns.offsets.cells), pa.py_buffer(columns.pool.cells)]
    return pa.Array.from_buffers(_TYPE, len(columns.offsets) - 1, buffers).take(codes)


def fields(cells: pa.Array, width: int) -> pa.Array:
    """Quote the cells that need it, end each with a comma, and take `width` at a time as one. This uses `cells` up."""
    ends, data = _parts(cells)
    are_low = data <= max(_NEED_QUOTES)  # Most often only each cell's last byte is.
    low = data[are_low].tobytes() if np.count_nonzero(are_low) > len(cells) else b""
    if any(character in low for character in _NEED_QUOTES):
        inside = pc.replace_substring(pc.binary_slice(cells, 0, -1), b'"', b'""')
        quoted = pc.binary_join_element_wise(_QUOTE, inside, _QUOTE_AND_END, _NOTHING)
        cells = pc.if_else(pc.match_substring_regex(cells, b"[%s]" % _NEED_QUOTES), quoted, cells)
        ends, data = _parts(cells)
    data[ends[1:] - 1] = ord(",")
    return pa.Array.from_buffers(_TYPE, len(cells) // width, [None, *map(pa.py_buffer, (ends[::width].copy(), data))])


def from_rows(rows: Iterable[Sequence[str]], width: int) -> pa.Array:
    return fields(pa.array([f"{text}\0" for row in rows for text in row], _TYPE), width)


def from_texts(texts: pa.Array) -> pa.Array:
    return fields(side_by_side([texts, _END]), 1)


def size(joined: pa.Array, places: NDArray[np.integer] | slice = slice(None)) -> int:
    """Of `joined.take(places)`, in bytes."""
    return int(np.diff(_parts(joined)[0])[places].sum())


def side_by_side(parts: Sequence[pa.Array]) -> pa.Array:
    return pc.binary_join_element_wise(*parts, _NOTHING)


def among_empty(columns: dict[int, pa.Array], width: int) -> pa.Array:
    """These columns at their places among so many, side by side."""
    places = sorted(columns)
    gaps = (pa.scalar(b"," * (after - before - 1), _TYPE) for before, after in pairwise([-1, *places, width]))
    return side_by_side([next(gaps), *(part for at in places for part in (columns[at], next(gaps)))])


def lines(parts: Sequence[pa.Array]) -> memoryview:
    """The results of `fields` side by side, a line to each row."""
    ends, data = _parts(side_by_side(parts))
    data[ends[1:] - 1] = ord("\n")
    return data.data
