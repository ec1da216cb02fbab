"""Calls into kernel.c, which installing compiles. Callers answer for the size and type of each array they pass."""

import ctypes
from array import array
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

ROWS_PER_GRAIN = 8192  # A thread takes some 30 microseconds to start, so less than two grains of work gets none.

_library = np.ctypeslib.load_library("libkernel", __file__)
_spread = _library.spread
_spread.argtypes, _spread.restype = [ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_size_t], None
hash_bytes = _library.hash_bytes
hash_bytes.argtypes, hash_bytes.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint64


@cache
def _kernel(name: str) -> int | None:
    return ctypes.cast(_library[name], ctypes.c_void_p).value


def run(kernel: str, count: int, *fields: int | NDArray[Any], grain: int = ROWS_PER_GRAIN) -> None:
    """Do `count` items of the job with these fields. An array stands for its address."""
    if count:
        job = array("Q", [field if isinstance(field, int) else field.ctypes.data for field in fields])
        _spread(_kernel(kernel), job.buffer_info()[0], count, max(grain, 1))


def address(buffer: memoryview) -> int:
    return np.frombuffer(buffer, np.uint8).ctypes.data
