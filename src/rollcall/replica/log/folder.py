"""The few file operations that the log needs. The simulator supplies a folder that can lose and tear writes."""

import errno
import mmap
import os
import threading
import time
import weakref
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path
from typing import Protocol

from rollcall.common import disk
from rollcall.model.errors import Unavailable
from rollcall.model.protocol.log import Opaque
from rollcall.replica.log.frames import Damaged

FULL = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
_MOST_PARTS = os.sysconf("SC_IOV_MAX")
_PAGE = mmap.PAGESIZE
# A large write goes around the page cache, whose fresh pages cost more than the disk does: journal/spreading.md.
_DIRECT_FROM_BYTES = 256 << 10
_STAGE_BYTES = 8 << 20
_DIRECT_READ_BYTES = 2 << 20  # Snapshots are read in smaller steps, and stay in the cache for the store.
_WARMING_THREADS = 4
_COPY_BYTES = 1 << 20  # At once. Other threads cannot run meanwhile.
_LOST = (errno.ENOENT, errno.EIO, errno.EBADMSG, errno.EUCLEAN)  # The last two: a file system's own checks failed.


class Replaced(Unavailable):
    """The path leads to another folder now. That one may be whole, so it is opened afresh, and never set aside."""


class Folder(Protocol):
    def check(self) -> None:
        """May raise `Replaced`."""

    def names(self) -> list[str]: ...
    def path(self, name: str) -> str: ...
    def size(self, name: str) -> int: ...
    def read(self, name: str, offset: int, size: int) -> Opaque: ...
    def warm(self, name: str) -> None:
        """A hint that the whole file is about to be read."""

    def write(self, name: str, offset: int, parts: list[Opaque]) -> None:
        """Creates the file if need be."""

    def truncate(self, name: str, size: int) -> None: ...
    def sync(self, name: str) -> None: ...
    def sync_names(self) -> None:
        """Makes creations, renames and removals durable."""

    def take(self, path: str, name: str) -> None:
        """Moves a file to this name."""

    def remove(self, name: str) -> None: ...
    def set_aside(self) -> str:
        """Moves everything out of the way at once, and says where to."""


@contextmanager
def _opened(path: str, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o600)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def _if_direct_works() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno != errno.EINVAL:  # Which says that this file system, or this call, cannot be direct.
            raise


@contextmanager
def _loss_is_damage(name: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in _LOST:
            raise
        raise Damaged(f"{name} cannot be read: {error.strerror}") from error


def _skip(parts: deque[Opaque], count: int) -> None:
    while parts and len(parts[0]) <= count:
        count -= len(parts.popleft())
    if count:
        parts[0] = memoryview(parts[0])[count:]


def _gather(parts: deque[Opaque], into: memoryview) -> None:
    at = 0
    for part in parts:
        for start in range(0, len(part), _COPY_BYTES):
            piece = memoryview(part)[start : start + min(_COPY_BYTES, len(into) - at)]
            into[at : at + len(piece)] = piece
            if (at := at + len(piece)) == len(into):
                return


class RealFolder:
    """Holds its directory open, so that nothing is written to a disk that is mounted over it later."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory.absolute()
        self._prefix = f"{self._directory}/"
        self._stage = memoryview(mmap.mmap(-1, _STAGE_BYTES, mmap.MAP_PRIVATE))  # Aligned. Only one thread writes.
        self._make()

    def check(self) -> None:
        with suppress(FileNotFoundError):
            if os.path.samestat(os.stat(self._prefix), self._identity):
                return
        raise Replaced(f"{self._directory} was removed, replaced or mounted over while it was in use")

    def names(self) -> list[str]:
        return sorted(os.listdir(self._held))

    def path(self, name: str) -> str:
        return self._prefix + name

    def size(self, name: str) -> int:
        with _loss_is_damage(name):
            return os.stat(self._held + name).st_size

    def read(self, name: str, offset: int, size: int) -> Opaque:
        with _loss_is_damage(name):
            return self._read(name, offset, size)

    def _read(self, name: str, offset: int, size: int) -> Opaque:
        if size >= _DIRECT_READ_BYTES:
            with _if_direct_works(), _opened(self._held + name, os.O_RDONLY | os.O_DIRECT) as direct:
                odd = offset % _PAGE
                pages = mmap.mmap(-1, (odd + size + _PAGE - 1) // _PAGE * _PAGE, mmap.MAP_PRIVATE)
                if os.preadv(direct, [pages], offset - odd) >= odd + size:
                    return memoryview(pages)[odd : odd + size]
        with open(self._held + name, "rb") as file:
            file.seek(offset)
            return file.read(size)

    def warm(self, name: str) -> None:
        def read_some(starts: range) -> None:
            scratch = bytearray(_STAGE_BYTES)
            with suppress(OSError), _opened(self._held + name, os.O_RDONLY) as descriptor:
                for start in starts:
                    os.preadv(descriptor, [scratch], start)

        starts = range(_STAGE_BYTES, self.size(name), _STAGE_BYTES)
        for number in range(min(_WARMING_THREADS, len(starts))):
            threading.Thread(target=read_some, args=(starts[number::_WARMING_THREADS],), daemon=True).start()

    def write(self, name: str, offset: int, parts: list[Opaque]) -> None:
        rest = deque(part for part in parts if part)
        with _opened(self._held + name, os.O_WRONLY | os.O_CREAT) as descriptor:
            if (size := sum(map(len, rest))) >= _DIRECT_FROM_BYTES:
                offset = self._write_pages(name, offset, offset + size, rest)
            while rest:
                written = os.pwritev(descriptor, list(islice(rest, _MOST_PARTS)), offset)
                offset += written
                _skip(rest, written)

    def _write_pages(self, name: str, offset: int, end: int, rest: deque[Opaque]) -> int:
        """Writes from the front of `rest` as far as whole pages go, and says how far that was."""
        with _if_direct_works(), _opened(self._held + name, os.O_WRONLY | os.O_DIRECT) as direct:
            while size := min(_STAGE_BYTES, end - offset) // _PAGE * _PAGE:
                odd = -offset % _PAGE
                _gather(rest, piece := self._stage[: odd or size])
                if odd:
                    self.write(name, offset, [piece])
                written = odd or os.pwrite(direct, piece, offset)
                offset += written
                _skip(rest, written)
        return offset

    def truncate(self, name: str, size: int) -> None:
        os.truncate(self._held + name, size)

    def sync(self, name: str) -> None:
        disk.sync(self._held + name)

    def sync_names(self) -> None:
        disk.sync(self._held)

    def take(self, path: str, name: str) -> None:
        self.check()
        os.rename(path, self._held + name)

    def remove(self, name: str) -> None:
        with suppress(FileNotFoundError):
            os.unlink(self._held + name)

    def set_aside(self) -> str:
        self.check()
        aside = self._directory.with_name(f"{self._directory.name}.aside-{time.time_ns()}")
        self._directory.rename(aside)
        self._release()
        self._make()
        return str(aside)

    def _make(self) -> None:
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        disk.sync(self._directory.parent)
        disk.sync(self._directory.parent.parent)
        descriptor = os.open(self._directory, os.O_RDONLY | os.O_DIRECTORY)
        self._release = weakref.finalize(self, os.close, descriptor)
        self._held, self._identity = f"/proc/self/fd/{descriptor}/", os.fstat(descriptor)
