"""Work on a large input in another process while this one goes on, and with no garbage collector in either."""

import gc
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import TypeVar

from rollcall.common.forks import Fork, cores

T = TypeVar("T")

LARGE_BYTES = 4 << 20  # Less is read sooner than a process starts.
_DESCRIPTORS = ("/dev/stdin", "/dev/fd/", "/proc/")


@contextmanager
def uncollected() -> Iterator[None]:
    """Rows make no cycles, and each full collection would walk tens of millions of them."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@contextmanager
def aside(work: Callable[[], T], size: int) -> Iterator[Callable[[], T]]:
    """Gives a function, to be called once, that waits for the result or raises its error.

    A fork does the work at once, but a small one is done only by that call. It must give the same at either time."""
    if not is_large(size):
        yield work
        return
    with closing(Fork(work)) as fork:
        yield fork.result


def is_large(size: int) -> bool:
    """Returns whether work on so many bytes is worth another process."""
    return size >= LARGE_BYTES and cores() > 1


def size_of(*paths: Path) -> int:
    """0 if only this process can open one of them, such as a pipe or /dev/stdin."""
    with suppress(OSError):  # Its reader says what is wrong with a file.
        if all(path.is_file() and not str(path).startswith(_DESCRIPTORS) for path in paths):
            return sum(path.stat().st_size for path in paths)
    return 0
