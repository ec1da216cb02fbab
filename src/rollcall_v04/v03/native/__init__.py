"""Calls into kernel.c, which installing compiles. Callers answer for the size and type of each array they pass."""

import ctypes
from array import array
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rollcall_v04.compiled import kernel_library

ROWS_PER_GRAIN = 8192  # Worth starting a thread for.
Field = int | NDArray[Any]  # An array stands for its address.

_library = ctypes.CDLL(str(kernel_library("v03/native")))
_perform, _begin, _finish, hash_bytes = _library.perform, _library.begin, _library.finish, _library.hash_bytes
_perform.argtypes, _perform.restype = [ctypes.c_void_p], None
_begin.argtypes, _begin.restype = [ctypes.c_void_p], ctypes.c_ulong
_finish.argtypes, _finish.restype = [ctypes.c_ulong], None
hash_bytes.argtypes, hash_bytes.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint64


@cache
def _kernel(name: str) -> int:
    return ctypes.cast(_library[name], ctypes.c_void_p).value or 0


class Errand:
    """Kernels to run in order. Until they have, no column whose address they were given may grow."""

    __slots__ = ("_alive", "_steps", "items")

    def __init__(self) -> None:
        self.items = 0
        self._steps = array("Q", [0])
        self._alive: list[tuple[Field, ...]] = []

    def add(self, kernel: str, count: int, *fields: Field, grain: int = ROWS_PER_GRAIN) -> "Errand":
        """`count` items of the job with these fields."""
        if count:
            job = [field if isinstance(field, int) else field.ctypes.data for field in fields]
            self._steps.pop()
            self._steps.fromlist([_kernel(kernel), count, grain or 1, len(job), *job, 0])
            self._alive.append(fields)
            self.items += count
        return self

    def perform(self) -> None:
        if self.items:
            _perform(self._steps.buffer_info()[0])

    def begin(self) -> int:
        thread: int = _begin(self._steps.buffer_info()[0])
        return thread


def run(kernel: str, count: int, *fields: Field, grain: int = ROWS_PER_GRAIN) -> None:
    Errand().add(kernel, count, *fields, grain=grain).perform()


@contextmanager
def meanwhile(errands: list[Errand]) -> Iterator[None]:
    """The errands are done by the end of the block, which must use nothing that they write. They run on threads that
    never need the interpreter's lock, so they take no time from the block."""
    threads = []
    try:
        for errand in errands:
            if errand.items < ROWS_PER_GRAIN:
                errand.perform()
            else:
                threads.append(errand.begin())
        yield
    finally:
        for thread in threads:
            _finish(thread)


def address(buffer: memoryview) -> int:
    return np.frombuffer(buffer, np.uint8).ctypes.data
