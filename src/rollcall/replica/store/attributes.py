"""The attributes of many rows, unpacked in Arrow. Real rows each have their own, such as a device's name."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rollcall.model.tables import ATTRIBUTE_SEPARATOR, VALUE_SEPARATOR
from rollcall.replica.columns.column import Numbers
from rollcall.replica.columns.tables import Columns
from rollcall.replica.store import cells

MOST_CELLS_A_VALUE = 128


class TooSparse(Exception):
    """With a column for each name, nearly all cells of these rows would be empty. Take fewer at a time."""


class Attributes:
    """`places` has, by name, each row's place among `values`. Place 0 is empty, for a row without that attribute."""

    def __init__(self, columns: Columns, table: str, rows: Numbers) -> None:
        """Row -1 has none."""
        there = np.flatnonzero(rows >= 0)
        packed = pc.binary_slice(cells.from_pool(columns, columns.matrix(table)[rows[there], -1]).spelled(), 0, -1)
        lists = pc.split_pattern(packed, ATTRIBUTE_SEPARATOR)
        pairs = pc.split_pattern(lists.values, VALUE_SEPARATOR, max_splits=1)
        self.values = pa.concat_arrays([pa.array([b""], packed.type), pairs.values, pa.array([b""], packed.type)])

        said, offsets = pc.binary_length(lists.values).to_numpy() > 0, pairs.offsets.to_numpy()
        value = np.where(np.diff(offsets) > 1, offsets[1:], len(self.values) - 1)[said]
        names = pairs.values.take(offsets[:-1][said]).dictionary_encode()
        if len(names.dictionary) * len(rows) > MOST_CELLS_A_VALUE * max(len(value), len(rows)):
            raise TooSparse
        places = np.zeros((len(names.dictionary), len(rows)), np.int64)
        places[names.indices.to_numpy(), there[pc.list_parent_indices(lists).to_numpy()[said]]] = value
        self.places: dict[str, Numbers] = dict(zip(map(bytes.decode, names.dictionary.tolist()), places, strict=True))
        self._none = np.zeros(len(rows), np.int64)

    def numbered(self, name: str) -> Numbers:
        """Equal where the rows' values are."""
        return np.asarray(self.values.take(self.places.get(name, self._none)).dictionary_encode().indices, np.int64)
