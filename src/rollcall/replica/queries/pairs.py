"""A rule about two small numbers, applied to millions of rows.

As a numpy expression, each operator would fill an array of its own on one thread. In a forked child those are all new
pages, and their faults cost more than the arithmetic.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rollcall.replica import native

Bytes = NDArray[np.uint8]
_BYTE, _LOW = (values.astype(np.uint8) for values in np.divmod(np.arange(256 * 16), 16))


def update(rule: Callable[[Bytes, Bytes], NDArray[Any]], first: Bytes, second: Bytes) -> Bytes:
    """As `apply`, but in the place of `first`."""
    return apply(rule, first, second, out=first)


def apply(rule: Callable[[Bytes, Bytes], NDArray[Any]], first: Bytes, second: Bytes, out: Bytes | None = None) -> Bytes:
    """`rule(first, second)`, which is worked out once for each pair of values. Those of `second` are under 16."""
    if first.shape != second.shape:
        raise ValueError(f"{first.shape} cells beside {second.shape}")
    values, found = (
        np.ascontiguousarray(rule(_BYTE, _LOW), np.uint8),
        np.empty(len(first), np.uint8) if out is None else out,
    )
    cells = (np.ascontiguousarray(each, np.uint8) for each in (first, second))
    native.run("look_up_pairs", len(first), values, *cells, found, grain=16 * native.ROWS_PER_GRAIN)
    return found
