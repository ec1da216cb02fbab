"""A snapshot after its first line: zstd frames, each after its length in 8 little-endian bytes, and then a checksum
(XXH3-64) of the frames' own checksums."""

from collections.abc import Iterable, Iterator

import zstandard
from xxhash import xxh3_64

_CHECK_BYTES = 4  # At the end of a frame.


def pack(plain: bytes | memoryview) -> bytes:
    return zstandard.ZstdCompressor(level=-1, write_checksum=True).compress(plain)


def unpack(frame: memoryview) -> bytes:
    """A little at a time, so that a damaged size costs no memory."""
    stream = zstandard.ZstdDecompressor().decompressobj()
    plain = stream.decompress(frame)
    if not stream.eof or stream.unused_data:
        raise ValueError("the snapshot ends early")
    return plain


def join(frames: Iterable[bytes | memoryview]) -> Iterator[bytes | memoryview]:
    checksum = xxh3_64()
    for frame in frames:
        checksum.update(frame[-_CHECK_BYTES:])
        yield len(frame).to_bytes(8, "little")
        yield frame
    yield checksum.digest()


def split(data: memoryview) -> list[memoryview]:
    frames, at, checksum = [], 0, xxh3_64()
    while len(data) - at > 8:
        start = at + 8
        if (at := start + int.from_bytes(data[at:start], "little")) > len(data) or at < start + _CHECK_BYTES:
            raise ValueError("the snapshot ends early")
        frames.append(data[start:at])
        checksum.update(data[at - _CHECK_BYTES : at])
    if data[at:] != checksum.digest():
        raise ValueError("the snapshot fails its checksum")
    return frames
