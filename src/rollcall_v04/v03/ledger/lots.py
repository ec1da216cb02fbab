"""Blocks on their way into the columns. They are taken in lots, which are large enough to share between threads."""

from typing import Generic, TypeVar

import msgspec
import zstandard

from rollcall_v04.v03.model import blocks

LOT_BYTES = 32 << 20  # Uncompressed. It bounds a merge's pause and its scratch space.
_BYTES_PER_THREAD = 1 << 19
_MOST_THREADS = 8

Tag = TypeVar("Tag")


class Opened(msgspec.Struct, array_like=True, gc=False):
    """A `Block` that points into its decompressed bytes."""

    pool: memoryview
    tables: dict[str, memoryview]


_decoder = msgspec.msgpack.Decoder(Opened)


class Intake(Generic[Tag]):
    """Blocks waiting to be merged, in order, each with the caller's tag."""

    def __init__(self) -> None:
        self.waiting_bytes = 0
        self._frames: list[bytes | bytearray | memoryview] = []
        self._tags: list[Tag] = []

    @property
    def full(self) -> bool:
        return self.waiting_bytes >= LOT_BYTES

    def add(self, block: bytes, tag: Tag) -> None:
        self.waiting_bytes += blocks.stated_size(block)
        self._frames.append(memoryview(block)[1:])
        self._tags.append(tag)

    def take(self) -> tuple[list[Opened], list[Tag]]:
        """There must be a block waiting."""
        frames, tags, threads = self._frames, self._tags, min(self.waiting_bytes // _BYTES_PER_THREAD, _MOST_THREADS)
        self._frames, self._tags, self.waiting_bytes = [], [], 0
        plain = zstandard.ZstdDecompressor().multi_decompress_to_buffer(frames, threads=threads)
        return [_decoder.decode(plain[number]) for number in range(len(frames))], tags  # type: ignore[arg-type]
