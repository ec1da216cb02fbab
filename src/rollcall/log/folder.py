"""The few file operations that the log needs. The simulator supplies a folder that can lose and tear writes."""

import os
import time
from collections import deque
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Protocol

from rollcall import disk
from rollcall.protocol.log import Opaque

_MOST_PARTS = os.sysconf("SC_IOV_MAX")


class Folder(Protocol):
    def names(self) -> list[str]: ...
    def path(self, name: str) -> str: ...
    def size(self, name: str) -> int: ...
    def read(self, name: str, offset: int, size: int) -> bytes: ...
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


class RealFolder:
    def __init__(self, directory: Path) -> None:
        self._directory = directory.absolute()
        self._prefix = f"{self._directory}/"
        self._make()

    def names(self) -> list[str]:
        return sorted(os.listdir(self._directory))

    def path(self, name: str) -> str:
        return self._prefix + name

    def size(self, name: str) -> int:
        return os.stat(self.path(name)).st_size

    def read(self, name: str, offset: int, size: int) -> bytes:
        with open(self.path(name), "rb") as file:
            file.seek(offset)
            return file.read(size)

    def write(self, name: str, offset: int, parts: list[Opaque]) -> None:
        descriptor = os.open(self.path(name), os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            rest = deque(part for part in parts if part)
            while rest:
                written = os.pwritev(descriptor, list(islice(rest, _MOST_PARTS)), offset)
                offset += written
                while rest and len(rest[0]) <= written:
                    written -= len(rest.popleft())
                if written:
                    rest[0] = memoryview(rest[0])[written:]
        finally:
            os.close(descriptor)

    def truncate(self, name: str, size: int) -> None:
        os.truncate(self.path(name), size)

    def sync(self, name: str) -> None:
        disk.sync(self.path(name))

    def sync_names(self) -> None:
        disk.sync(self._directory)

    def take(self, path: str, name: str) -> None:
        os.rename(path, self.path(name))

    def remove(self, name: str) -> None:
        with suppress(FileNotFoundError):
            os.unlink(self.path(name))

    def set_aside(self) -> str:
        aside = self._directory.with_name(f"{self._directory.name}.aside-{time.time_ns()}")
        self._directory.rename(aside)
        self._make()
        return str(aside)

    def _make(self) -> None:
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        disk.sync(self._directory.parent)
        disk.sync(self._directory.parent.parent)
