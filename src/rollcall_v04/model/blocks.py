"""Blocks: rows as compressed, dictionary-coded columns. Reports and backups travel and rest in this form.

Format 1 is one version byte, then a zstd frame holding a MessagePack `Block`. It needs no numpy to write.
"""

from array import array
from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import chain, count, islice

import msgspec
import zstandard

from rollcall_v04.model.errors import BadInput
from rollcall_v04.model.tables import COLUMNS, Row, Tables

FORMAT = b"\x01"
BLOCK_ROWS = 32_768
MAX_BLOCK_BYTES = 64 << 20  # Uncompressed.
MAX_BLOCK_CHARACTERS = 256 << 20


class Block(msgspec.Struct, frozen=True, array_like=True):
    pool: bytes  # UTF-8 strings, each followed by NUL. A string may occur more than once.
    tables: dict[str, bytes]  # Row after row, each field a little-endian uint32: its string's place in the pool.


_decoder = msgspec.msgpack.Decoder(Block)
_decompressors: list[zstandard.ZstdDecompressor] = []  # Not in use. Making one costs more than a small block does.


def width(table: str) -> int:
    return len(COLUMNS[table]) + 1


def _compressed(data: bytes) -> bytes:
    return FORMAT + zstandard.compress(data, 1)


def stated_size(data: bytes) -> int:
    """How large the block is, uncompressed."""
    if data[:1] != FORMAT:
        raise BadInput(f"block format {data[:1].hex() or 'missing'} is not one that this version reads")
    try:
        size = zstandard.frame_content_size(memoryview(data)[1:])
    except zstandard.ZstdError as error:
        raise BadInput(f"damaged block: {error}") from error
    if not 0 <= size <= MAX_BLOCK_BYTES:
        raise BadInput(f"a block must state its size, at most {MAX_BLOCK_BYTES} bytes")
    return size


def unpack(data: bytes) -> Block:
    stated_size(data)
    try:
        decompressor = _decompressors.pop()
    except IndexError:
        decompressor = zstandard.ZstdDecompressor()
    try:
        block = _decoder.decode(decompressor.decompress(memoryview(data)[1:], allow_extra_data=False))
    except (zstandard.ZstdError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(f"damaged block: {error}") from error
    _decompressors.append(decompressor)
    return block


def build(tables: Mapping[str, Collection[Row]]) -> Block:
    fields = {table: list(chain.from_iterable(rows)) for table, rows in tables.items() if rows}
    codes = dict(zip(dict.fromkeys(chain.from_iterable(fields.values())), count()))
    pool = "\0".join(chain(codes, [""])).encode()
    return Block(pool, {table: array("I", map(codes.__getitem__, flat)).tobytes() for table, flat in fields.items()})


def encode(tables: Mapping[str, Iterable[Row]]) -> list[bytes]:
    """Pack rows into as few blocks as the limits allow, in the order of `COLUMNS`. No rows give no blocks."""
    return [block for part in _split(tables, BLOCK_ROWS) for _, block in fitted(part)]


def fitted(part: Tables) -> Iterator[tuple[Tables, bytes]]:
    """One block, or more if the rows are too wide for one. Each comes with its rows."""
    block, rows = build(part), sum(map(len, part.values()))
    data = msgspec.msgpack.encode(block)
    wide = len(block.pool) * sum(map(len, block.tables.values())) // 4 > MAX_BLOCK_CHARACTERS  # Or it cannot be.
    if rows > 1 and (len(data) > MAX_BLOCK_BYTES or (wide and _characters(part) > MAX_BLOCK_CHARACTERS)):
        for half in _split(part, (rows + 1) // 2):
            yield from fitted(half)
    else:
        yield part, _compressed(data)


def _characters(part: Tables) -> int:
    return sum(map(len, chain.from_iterable(chain.from_iterable(part.values()))))


def _split(tables: Mapping[str, Iterable[Row]], most: int) -> Iterator[Tables]:
    part: Tables = {}
    room = most
    for table in COLUMNS:
        rows = iter(tables.get(table, ()))
        while taken := list(islice(rows, room)):
            part[table] = taken
            room -= len(taken)
            if not room:
                yield part
                part, room = {}, most
    if part:
        yield part


def decode(blocks: Iterable[bytes], only: Collection[str] = COLUMNS) -> Tables:
    tables: Tables = {}
    for block in map(unpack, blocks):
        wanted = {table: codes for table, codes in block.tables.items() if table in only or table not in COLUMNS}
        strings = block.pool.decode().split("\0") if wanted else []
        for table, codes in wanted.items():
            fields = map(strings.__getitem__, memoryview(codes).cast("I"))
            tables.setdefault(table, []).extend(zip(*[fields] * width(table), strict=True))
    return tables
