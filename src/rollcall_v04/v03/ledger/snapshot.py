"""The ledger as bytes.

Format 3 is the line `rollcall ledger 3`, then one zstd stream: an 8-byte little-endian length, a MessagePack `Header`,
each column that the header lists, raw and little-endian, and an XXH3-64 checksum of all that. Hashes and indexes are
made again on loading. Format 2 has no lobby. Format 1 also holds columns of hashes, which are skipped.
"""

import struct
from collections.abc import Iterator
from typing import Any, BinaryIO

import msgspec
import numpy as np
import zstandard
from xxhash import xxh3_64

from rollcall_v04.v03 import native
from rollcall_v04.v03.ledger.column import Column
from rollcall_v04.v03.ledger.origins import Origins
from rollcall_v04.v03.ledger.reported import Notes
from rollcall_v04.v03.ledger.state import Provenance, State
from rollcall_v04.v03.ledger.world import World
from rollcall_v04.v03.model.tables import Key

MAGIC = b"rollcall ledger 3\n"
_READABLE = (b"rollcall ledger 1\n", b"rollcall ledger 2\n", MAGIC)
_CHUNK_BYTES = 4 << 20


class Header(msgspec.Struct):
    state: State
    notes: Notes
    troubled: dict[str, list[Key]]
    sizes: dict[str, int]


def _to_origins(_: type, stored: Any) -> Origins:
    return Origins(msgspec.convert(stored, dict[int, Provenance]).items())


_decoder = msgspec.msgpack.Decoder(Header, dec_hook=_to_origins)


def _stored(world: World) -> dict[str, Column]:
    return world.claims.stored() | {f"backup.{name}": column for name, column in world.backup.columns.stored().items()}


def read(file: BinaryIO) -> World:
    if (magic := file.readline(100)) not in _READABLE:
        raise ValueError(f"the snapshot begins with {magic!r}, a format that this version does not read")
    try:
        with zstandard.ZstdDecompressor().stream_reader(file, closefd=False) as stream:
            header, world = _load(stream)
    except (zstandard.ZstdError, msgspec.DecodeError, struct.error, LookupError) as error:
        raise ValueError(f"the snapshot is damaged: {error!r}") from error
    with native.meanwhile(world.backup.columns.reindexing()):
        world.claims.reindex()
    for table, keys in header.troubled.items():
        world.claims.touched[table].update(keys)
    return world


def _load(stream: BinaryIO) -> tuple[Header, World]:
    checksum = xxh3_64()

    def chunks(size: int) -> Iterator[bytes]:
        """A little at a time, so that a damaged size costs no memory."""
        for start in range(0, size, _CHUNK_BYTES):
            if len(chunk := stream.read(wanted := min(_CHUNK_BYTES, size - start))) < wanted:
                raise ValueError("the snapshot ends early")
            checksum.update(chunk)
            yield chunk

    header = _decoder.decode(b"".join(chunks(int.from_bytes(b"".join(chunks(8)), "little"))))
    world = World(header.state, header.notes)
    columns = _stored(world)
    for name, size in header.sizes.items():
        column = Column("Q") if name.endswith((".keys", ".parent")) else columns[name]
        column.replace(np.zeros(0))
        for chunk in chunks(size):
            column.extend(np.frombuffer(chunk, column.dtype))
    if stream.read(8) != checksum.digest():
        raise ValueError("the snapshot fails its checksum")
    return header, world
