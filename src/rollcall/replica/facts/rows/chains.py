"""Many keys looked up in an index at once."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rollcall.replica.columns.column import Hashes, Numbers
from rollcall.replica.columns.index import Index
from rollcall.replica.facts.rows.reported import FORGOTTEN

Flags = NDArray[np.bool_]
_MOST_ROWS = 12


class Layer(NamedTuple):
    """The newest row of each resource, or the one before that, and so on."""

    at: Numbers  # The places of the resources that have so many, ascending.
    rows: Numbers


def layers(index: Index, keys: Hashes, status: NDArray[np.uint8] | None = None) -> tuple[list[Layer], Numbers]:
    """Returns the rows of these keys in layers, newest first, and the places of the keys that have too many.

    Forgotten rows are left out.
    """
    found, crowded = list[Layer](), list[Numbers]()
    at, rows = np.arange(len(keys)), index.newest(keys)
    for _ in range(_MOST_ROWS + 1):
        skipped = np.flatnonzero(rows >= 0) if status is not None else rows[:0]
        for _ in range(_MOST_ROWS):
            if status is None or not len(skipped := skipped[status[rows[skipped]] == FORGOTTEN]):
                break
            rows[skipped] = index.before(rows[skipped])
            skipped = skipped[rows[skipped] >= 0]
        crowded.append(at[skipped])
        rows[skipped] = -1
        at, rows = at[rows >= 0], rows[rows >= 0]
        if not len(at) or len(found) == _MOST_ROWS:
            break
        found.append(Layer(at, rows))
        rows = index.before(rows)
    return found, np.concatenate([at, *crowded])


def under(index: Index, keys: Hashes) -> Layer:
    """Returns every row of each key, in no order."""
    return Layer(*index.gather(keys))


def distinct(keys: Hashes) -> Hashes:
    """Returns each of the keys once, ascending. `np.unique` takes twenty times as long, since it hashes them."""
    keys = np.sort(keys)
    return keys[np.append(True, keys[1:] != keys[:-1])] if len(keys) else keys


def within(keys: Hashes, wanted: Hashes) -> Flags:
    """Returns which of `keys` are among `wanted`."""
    return Index.of(wanted).newest(keys) >= 0 if len(wanted) and len(keys) else np.zeros(len(keys), np.bool_)
