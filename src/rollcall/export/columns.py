"""Reads the tables of an export in CSV by columns, so that Python sees each distinct value of a batch only once."""

from collections.abc import Callable, Iterator
from itertools import chain
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from rollcall.export.tables import Table
from rollcall.model.errors import BadInput

T = TypeVar("T")


def read_table(folder: Path, table: str, convert: Callable[[pa.RecordBatch], list[T]]) -> Iterator[T]:
    """Yields the rows that `convert` makes of each batch of text. A few threads work at once."""
    try:
        with (folder / f"{table}.csv").open("rb") as file:
            if "state" not in (whole := Table(table, file)).names:
                raise BadInput(f"{folder / table}.csv has no state column, so it is not an export")
            yield from chain.from_iterable(whole.convert(convert))
    except OSError as error:
        raise BadInput(f"cannot read {folder / table}.csv: {error}") from error


def values_of(column: pa.StringArray, meaning: Callable[[str], object] = str) -> NDArray[Any]:
    """Returns what each value means. Equal values give the same object, and a tuple gives a row of the array."""
    coded = column.dictionary_encode()
    distinct = coded.dictionary.to_numpy(zero_copy_only=False).tolist()
    return np.array(list(map(meaning, distinct)), object).take(np.asarray(coded.indices), axis=0)
