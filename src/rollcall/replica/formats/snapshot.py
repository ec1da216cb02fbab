"""The ledger as bytes.

Format 7 is the line `rollcall ledger 7`, and then `frames`. The first two hold MessagePack: how many rows there are,
and a `Header`. The rest hold the columns, raw and little-endian, 4 MiB to a frame. Threads load and index those while
the header is read. Formats 5 and 6 only lack some fields. `rollcall.replica.formats` reads earlier ones.
"""

import io
import mmap
from array import array
from collections.abc import Iterator
from typing import Any, BinaryIO

import msgspec
import numpy as np
import zstandard

from rollcall.model.tables import Key
from rollcall.replica import native
from rollcall.replica.columns.column import view
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.fleet import pending
from rollcall.replica.facts.missing import Missing
from rollcall.replica.facts.proofs import Proofs
from rollcall.replica.facts.rows import renaming
from rollcall.replica.facts.rows.origins import Origins
from rollcall.replica.facts.rows.reported import Notes
from rollcall.replica.facts.rows.state import Provenance
from rollcall.replica.facts.state import State
from rollcall.replica.formats import frames
from rollcall.replica.rules.world import World

MAGIC_OF_5, MAGIC_OF_6, MAGIC = (b"rollcall ledger %d\n" % number for number in (5, 6, 7))
READABLE = MAGIC_OF_5, MAGIC_OF_6, MAGIC
_FRAME_BYTES = 4 << 20
_Counts = tuple[list[int], list[int]]  # Of rows and strings: the agents', and the backup's.


class Header(msgspec.Struct):
    state: State
    notes: Notes
    troubled: dict[str, list[Key]]
    parts: dict[int, bytes]  # Of a backup that is not yet whole.
    proofs: Proofs
    missing: Missing = msgspec.field(default_factory=Missing)
    troubled_rows: dict[str, bytes] = {}  # Their numbers, of four bytes each.


def _from_origins(origins: Origins) -> dict[int, Provenance]:
    return dict(origins.items())


def _to_origins(_: type, stored: Any) -> Origins:
    return Origins(msgspec.convert(stored, dict[int, Provenance]).items())


_encoder = msgspec.msgpack.Encoder(enc_hook=_from_origins)
_decoder = msgspec.msgpack.Decoder(Header, dec_hook=_to_origins)


def _pieces(columns: Columns) -> Iterator[np.ndarray]:
    for column in columns.stored().values():
        column.reserve(len(column))
        data = view(column).view(np.uint8)
        yield from (data[start : start + _FRAME_BYTES] for start in range(0, len(data), _FRAME_BYTES))


def write(world: World, file: BinaryIO) -> None:
    sides = world.claims.columns, world.backup.columns
    counts = _encoder.encode([columns.seen.tolist() for columns in sides])
    keys = world.troubles.keys()
    rows = {table: own.astype("<u4").tobytes() for table, own in world.troubles.rows().items()}
    header = _encoder.encode(
        Header(world.state, world.claims.notes, keys, world.backup.parts, world.proofs, world.missing, rows)
    )
    pieces = memoryview(counts), memoryview(header), *(piece.data for side in sides for piece in _pieces(side))
    file.write(MAGIC)
    file.writelines(frames.join(map(frames.pack, pieces)))


def read(file: BinaryIO) -> World:
    if (magic := file.readline(100)) not in READABLE:
        raise ValueError(f"the snapshot begins with {magic!r}, a format that this version does not read")
    try:
        return _load(file)
    except (zstandard.ZstdError, msgspec.DecodeError, LookupError) as error:
        raise ValueError(f"the snapshot is damaged: {error!r}") from error


class _Loading:
    """One side's columns, which threads fill and index."""

    def __init__(self, columns: Columns, counts: list[int], rest: Iterator[memoryview], mapped: bool) -> None:
        self.columns, self._failed = columns, np.zeros(1, np.uint8)
        columns.seen[:] = array("Q", counts)
        indexing, pieces = columns.reindexing(), list(_pieces(columns))
        self._marks = columns.find_places(indexing)
        packed = [np.frombuffer(frame, np.uint8) for _, frame in zip(pieces, rest, strict=False)]
        pairs = zip(packed, pieces, strict=True)
        job = np.array([(a.ctypes.data, len(a), b.ctypes.data, len(b)) for a, b in pairs], np.uint64)
        grain = 1 if sum(map(len, pieces)) > _FRAME_BYTES else len(pieces)
        self._errand = errand = native.Errand(alive=(packed, pieces))
        errand.add("open_frames", len(pieces), native.address(native.ZSTD), job, self._failed, mapped, grain=grain)
        errand.add("stop_if", 1, self._failed).then(indexing).start()

    def finish(self) -> tuple[Columns, np.ndarray]:
        """With the addresses that `find_places` marked."""
        self._errand.wait()
        if self._failed[0]:
            raise ValueError("the snapshot fails its checksum")
        return self.columns, np.flatnonzero(self._marks)


def _load(file: BinaryIO) -> World:
    data = file.getvalue() if isinstance(file, io.BytesIO) else mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    packed = frames.split(memoryview(data)[len(MAGIC) :])
    counts, rest = msgspec.msgpack.decode(frames.unpack(packed[0]), type=_Counts), iter(packed[2:])
    claims, backup = (
        _Loading(columns, rows, rest, mapped=isinstance(data, mmap.mmap))
        for columns, rows in zip((Columns(stamped=True), Columns()), counts, strict=True)
    )
    header = _decoder.decode(frames.unpack(packed[1]))
    world = World(header.state, header.notes)
    world.proofs, world.missing = header.proofs, header.missing
    world.backup.restore(*backup.finish(), header.parts)
    world.claims.restore(*claims.finish())
    world.joins = world.new_joins()
    world.backup_changed()
    for table, keys in header.troubled.items():
        world.claims.touched[table].update(keys)
    for table, numbers in header.troubled_rows.items():
        world.claims.note_rows(table, np.frombuffer(numbers, "<u4"))
    pending.take_from_plans(world)
    if data[: len(MAGIC)] == MAGIC_OF_5:
        renaming.rejoin_old_snapshot(world)
    return world
