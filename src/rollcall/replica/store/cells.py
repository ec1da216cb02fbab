"""CSV from the ledger's pool and from Arrow arrays. A cell is its text and one more byte, as in that pool."""

from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from rollcall.replica import native
from rollcall.replica.columns.tables import Columns

_TYPE = pa.large_binary()
_NOTHING, _END = (pa.scalar(text, _TYPE) for text in (b"", b"\0"))


class Column(NamedTuple):
    """For each line, the place of its cell among `cells`."""

    cells: pa.Array
    places: NDArray[np.uint32]
    is_ready: bool = False  # Its cells are results of `fields`. Otherwise each is one text, and ends in NUL.

    def spelled(self) -> pa.Array:
        return self.cells.take(self.places)

    def replaced(self, wanted: NDArray[np.bool_], cells: pa.Array | pa.Scalar) -> "Column":
        """Returns it with these cells in the wanted lines."""
        if not wanted.any():
            return self
        return Column(pc.replace_with_mask(self.spelled(), wanted, cells), np.arange(len(wanted), dtype=np.uint32))

    def translated(self, keys: "Column", texts: dict[str, str]) -> "Column":
        """Returns it with these texts, in the lines in which `keys` has their keys."""
        found = pc.index_in(keys.spelled(), _ended(texts))
        return self.replaced(found.is_valid().to_numpy(False), _ended(texts.values()).take(found.drop_null()))


def cell(text: str) -> pa.Scalar:
    return pa.scalar(f"{text}\0", _TYPE)


def _ended(texts: Iterable[str]) -> pa.Array:
    return pa.array([f"{text}\0" for text in texts], _TYPE)


def ready(cells: pa.Array, places: NDArray[np.integer]) -> Column:
    return Column(cells, places.astype(np.uint32), is_ready=True)


def from_pool(columns: Columns, codes: NDArray[np.uint32]) -> Column:
    buffers = [None, pa.py_buffer(columns.offsets.cells), pa.py_buffer(columns.pool.cells)]
    return Column(pa.Array.from_buffers(_TYPE, len(columns.offsets) - 1, buffers), codes)


def _spell(columns: Sequence[Column], last: str, text: NDArray[np.uint8], ends: native.Field = 0) -> int:
    """Fills `text` as far as the lines fit, and returns their size."""
    count, job, spelled = len(columns[0].places), list[int](), np.zeros(1, np.uint64)
    for cells, places, is_ready in columns if count else ():
        if len(places) != count or places.dtype != np.uint32 or cells.type != _TYPE or places.max() >= len(cells):
            raise IndexError("a column lacks some of its cells")
        _, offsets, data = cells.buffers()
        job += data.address, offsets.address + 8 * cells.offset, places.ctypes.data, places.strides[0] // 4, is_ready
    fields = np.array(job, np.uint64), len(columns), ord(last), text, len(text), ends, spelled
    native.run("spell_lines", count, *fields, grain=count)
    return int(spelled[0])


def size(columns: Sequence[Column]) -> int:
    """Returns that of their `lines`, in bytes."""
    return _spell(columns, "\n", np.empty(0, np.uint8))


def lines(columns: Sequence[Column], known_size: int | None = None) -> memoryview:
    """Returns the columns side by side, with quotes around the cells that need them."""
    text = np.empty(size(columns) if known_size is None else known_size, np.uint8)
    if (spelled := _spell(columns, "\n", text)) != len(text):
        raise RuntimeError(f"lines came to {spelled} bytes, and were measured as {len(text)}")
    return text.data


def fields(cells: pa.Array, width: int) -> pa.Array:
    """Quotes the cells that need it, ends each with a comma, and takes `width` at a time as one."""
    places = np.arange(len(cells), dtype=np.uint32).reshape(-1, width)
    columns = [Column(cells, places[:, at]) for at in range(width)]
    text, ends = np.empty(size(columns), np.uint8), np.zeros(len(places) + 1, np.int64)
    _spell(columns, ",", text, ends[1:])
    return pa.Array.from_buffers(_TYPE, len(places), [None, pa.py_buffer(ends), pa.py_buffer(text)])


def from_rows(rows: Iterable[Sequence[str]], width: int) -> pa.Array:
    return fields(_ended(text for row in rows for text in row), width)


def from_texts(texts: pa.Array) -> pa.Array:
    return fields(side_by_side([texts, _END]), 1)


def side_by_side(parts: Sequence[pa.Array]) -> pa.Array:
    return pc.binary_join_element_wise(*parts, _NOTHING)


def among_empty(columns: dict[int, pa.Array], width: int) -> pa.Array:
    """These columns at their places among so many, side by side."""
    places = sorted(columns)
    gaps = (pa.scalar(b"," * (after - before - 1), _TYPE) for before, after in pairwise([-1, *places, width]))
    return side_by_side([next(gaps), *(part for at in places for part in (columns[at], next(gaps)))])
