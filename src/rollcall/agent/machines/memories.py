"""Reads other processes' memory, where nothing else records a fact. It neither stops nor changes them."""

import contextlib
import os
import re
from collections.abc import Iterator
from pathlib import Path

_CHUNK_BYTES = 4 << 20
_OVERLAP_BYTES = 4096  # No match is longer.
_OWN_DATA = re.compile(r"^(\w+)-(\w+) rw-p \w+ \S+ 0 *(\[heap\])?$", re.MULTILINE)


class Memory:
    """Raises OSError if the process has ended, or is not ours to see."""

    def __init__(self, pid: int) -> None:
        regions = _OWN_DATA.findall(Path(f"/proc/{pid}/maps").read_text(errors="replace"))
        self._regions = [(int(start, 16), int(end, 16), bool(is_heap)) for start, end, is_heap in regions]
        self._descriptor = os.open(f"/proc/{pid}/mem", os.O_RDONLY)

    def close(self) -> None:
        os.close(self._descriptor)

    def read(self, address: int, size: int) -> bytes:
        """Returns less if not all of that is mapped."""
        with contextlib.suppress(OSError, OverflowError):
            return os.pread(self._descriptor, size, address)
        return b""

    def find(
        self, pattern: re.Pattern[bytes], max_bytes: int, *, only_heap: bool = False
    ) -> Iterator[tuple[int, bytes]]:
        """Yields the address and text of each match in the first so many bytes of its data."""
        for start, end, is_heap in self._regions:
            for at in range(start, end, _CHUNK_BYTES) if is_heap or not only_heap else ():
                if max_bytes <= 0:
                    return
                chunk = self.read(at, min(end - at, _CHUNK_BYTES + _OVERLAP_BYTES))
                max_bytes -= len(chunk)
                matches = (each for each in pattern.finditer(chunk) if each.start() < _CHUNK_BYTES)
                yield from ((at + each.start(), each[0]) for each in matches)
