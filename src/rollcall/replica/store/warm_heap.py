"""Has another thread take the page faults of the memory that the rules' thread is about to allocate.

On some virtual machines a page's first touch takes 12 µs, and a storm gives that thread 130,000. So whenever it has
had a few, a block that has been touched is freed for `malloc` to hand out, and the next is prepared. If the last such
block was not used, it becomes the next, so the heap does not grow for nothing. See journal/one-record-for-a-host.md.
"""

import ctypes
import resource
from functools import cache

from rollcall.replica import native

BLOCK_BYTES = 16 << 20
_PAGE = 4096  # As the kernel counts them.
_FEW_FAULTS = 100
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3

_libc = ctypes.CDLL(None)
_libc.malloc.argtypes, _libc.malloc.restype = [ctypes.c_size_t], ctypes.c_void_p
_libc.free.argtypes, _libc.free.restype = [ctypes.c_void_p], None


@cache
def _keeps_freed_blocks() -> bool:
    """These are the limits that glibc comes to by itself, once it has seen large blocks freed."""
    mallopt = getattr(_libc, "mallopt", None)
    return bool(mallopt and mallopt(_M_MMAP_THRESHOLD, 2 * BLOCK_BYTES) and mallopt(_M_TRIM_THRESHOLD, 4 * BLOCK_BYTES))


def _faults() -> int:
    return resource.getrusage(resource.RUSAGE_THREAD).ru_minflt


class WarmHeap:
    def __init__(self) -> None:
        self._block: int | None = None
        self._errand, self._faults = native.Errand(), 0

    def keep_up(self) -> None:
        """Call while bulk is coming in."""
        if (self._block and not self._errand.done) or _faults() < self._faults + _FEW_FAULTS:
            return
        if _keeps_freed_blocks() and (block := _libc.malloc(BLOCK_BYTES)):
            self.rest()
            self._block, self._faults, pages = block, _faults(), BLOCK_BYTES // _PAGE
            self._errand = native.Errand().add("touch_pages", pages, block, grain=pages // 4)
            self._errand.start()

    def rest(self) -> None:
        self._errand.wait()
        block, self._block = self._block, None
        _libc.free(block)

    __del__ = rest
