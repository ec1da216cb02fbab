"""Calls into kernel.c, which installing compiles. Callers answer for the size and type of each array they pass."""

import ctypes
from array import array
from collections.abc import Sequence
from functools import cache
from importlib.util import find_spec
from typing import Any

from numpy.typing import NDArray

from rollcall.common.compiled import kernel_library
from rollcall.model.errors import RollcallError

ROWS_PER_GRAIN = 8192  # Worth starting a thread for.
Field = int | NDArray[Any]  # An array stands for its address.

_library = ctypes.CDLL(str(kernel_library()))
_perform, _begin, _finish, hash_bytes = _library.perform, _library.begin, _library.finish, _library.hash_bytes
_perform.argtypes, _perform.restype = [ctypes.c_void_p], None
_begin.argtypes, _begin.restype = [ctypes.c_void_p], ctypes.c_ulong
_finish.argtypes, _finish.restype = [ctypes.c_ulong], None
hash_bytes.argtypes, hash_bytes.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint64
free_summaries, bytes_at = _library.free_summaries, ctypes.string_at
free_summaries.argtypes, free_summaries.restype = [ctypes.c_void_p], None
free_labels = _library.free_labels
free_labels.argtypes, free_labels.restype = [ctypes.c_void_p], None
find_key = ctypes.PyDLL(_library._name).find_key  # It is over sooner than the interpreter's lock could be let go.
find_key.argtypes = [*[ctypes.c_void_p] * 3, ctypes.c_char_p, *[ctypes.c_void_p] * 4]  # Pointers convert soonest.
find_key.restype = ctypes.c_size_t
reveal = ctypes.PyDLL(_library._name).reveal
reveal.argtypes, reveal.restype = [ctypes.c_void_p] * 6, ctypes.c_int64


def _zstd() -> "array[int]":
    """This module of `zstandard` exports libzstd's functions, so compiling the kernel needs no library or header."""
    if not (module := find_spec("zstandard._cffi")):
        next_step = "Install its wheel: `pip install --force-reinstall --only-binary zstandard zstandard`."
        raise RollcallError("zstandard was built without its cffi module", code="not-compiled", next_step=next_step)
    library, names = ctypes.CDLL(module.origin), ("ZSTD_createDCtx", "ZSTD_decompressDCtx", "ZSTD_freeDCtx")
    return array("Q", [ctypes.cast(library[name], ctypes.c_void_p).value or 0 for name in names])


ZSTD = _zstd()


@cache
def _kernel(name: str) -> int:
    return ctypes.cast(_library[name], ctypes.c_void_p).value or 0


@cache
def use_huge_arenas() -> None:
    """For all the small objects that this process makes from now on. It keeps up to 48 MiB ready."""
    hooks = (ctypes.c_void_p * 3)(None, _kernel("take_arena"), _kernel("give_arena"))
    ctypes.pythonapi.PyObject_SetArenaAllocator(hooks)


class Errand:
    """Kernels to run in order. Until they have, no column whose address they were given may grow."""

    __slots__ = ("_alive", "_flag", "_steps", "_thread", "items")

    def __init__(self, alive: tuple[object, ...] = ()) -> None:
        """`alive` holds memory that the kernels use."""
        self.items = self._thread = 0
        self._flag = array("B", [0])
        self._steps = array("Q", [0])
        self._alive: list[tuple[object, ...]] = [alive]

    def add(self, kernel: str, count: int, *fields: Field, grain: int = ROWS_PER_GRAIN) -> "Errand":
        """`count` items of the job with these fields."""
        if count:
            job = [field if isinstance(field, int) else field.ctypes.data for field in fields]
            self._steps.pop()
            self._steps.fromlist([_kernel(kernel), count, grain or 1, len(job), *job, 0])
            self._alive.append(fields)
            self.items += count
        return self

    def then(self, later: "Errand") -> "Errand":
        """It goes on with that one's steps."""
        self._steps[-1:] = later._steps
        self._alive += later._alive
        self.items += later.items
        return self

    def hold(self, memory: object) -> None:
        self._alive.append((memory,))

    def perform(self) -> None:
        if self.items:
            _perform(self._steps.buffer_info()[0])

    def start(self) -> None:
        """On threads that never need the interpreter's lock."""
        self.add("raise_flag", 1, address(self._flag))
        self._thread = _begin(self._steps.buffer_info()[0])

    @property
    def done(self) -> bool:
        return bool(self._flag[0])

    def wait(self) -> None:
        thread, self._thread = self._thread, 0
        if thread:
            _finish(thread)

    __del__ = wait


def run(kernel: str, count: int, *fields: Field, grain: int = ROWS_PER_GRAIN) -> None:
    Errand().add(kernel, count, *fields, grain=grain).perform()


def address(numbers: "array[int]") -> int:
    return numbers.buffer_info()[0]


def addresses(texts: Sequence[bytes]) -> "array[int]":
    return array("Q", bytes((ctypes.c_char_p * len(texts))(*texts)))
