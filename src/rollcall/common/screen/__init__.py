"""`blocks.check`, made fast for ordinary blocks. It needs no numpy, and any thread may call it.

kernel.c reads through the rows, and sets aside each distinct value that has a spelling to keep, other than plain
addresses. Those go through `CANONICAL` here. On any doubt `blocks.check` decides, so every refusal is that function's.
"""

import ctypes
import struct
from functools import lru_cache

from rollcall.common.compiled import kernel_library
from rollcall.model import blocks
from rollcall.model.errors import BadInput
from rollcall.model.tables import CANONICAL, COLUMNS, KEY_WIDTH

_FILLED, _OWN, _ADDRESS = 1, 2, 4
_SPELLED = ["", *CANONICAL]
_FINDINGS = struct.Struct("4Q")
_ASIDE_BYTES = 4096  # Or an eighth of the pool, if that is more.
_REMEMBERED_BYTES = 64

_screen = ctypes.CDLL(str(kernel_library("common/screen"))).screen
_text, _size = ctypes.c_char_p, ctypes.c_size_t
_screen.argtypes = [_text, _size, ctypes.c_bool, ctypes.c_void_p, _size, _text, ctypes.c_void_p]
_screen.restype = ctypes.c_bool


class _Table(ctypes.Structure):
    _fields_ = (("codes", _text), ("rows", ctypes.c_uint64), ("columns", _text), ("width", ctypes.c_uint64))


def _columns(table: str) -> bytes:
    """What each needs, and the number of its spelling. The attributes come last, and need nothing."""
    described = bytearray()
    for place, column in enumerate(COLUMNS[table]):
        needs = _FILLED * (place < KEY_WIDTH[table]) | _OWN * (column == "host") | _ADDRESS * (column == "ip")
        described += bytes([needs, _SPELLED.index(column) if column in CANONICAL else 0])
    return bytes(described) + bytes(2)


_DESCRIBED = {table: (_columns(table), blocks.width(table)) for table in COLUMNS}
_Tables = _Table * len(COLUMNS)


def check(block: blocks.Block, host: str | None = None) -> blocks.Extent:
    """The same result as `blocks.check`, or the same `BadInput`."""
    return plain_extent(block, host) or blocks.check(block, host)


def plain_extent(block: blocks.Block, host: str | None) -> blocks.Extent | None:
    """None if the block is bad, or merely unusual."""
    pool, own = block.pool, host or ""
    ascii = pool.isascii()
    if not block.tables.keys() <= _DESCRIBED.keys() or not own.isprintable() or not (ascii or _is_utf8(pool)):
        return None
    tables, rows, fields = [], 0, 0
    for table, codes in block.tables.items():
        columns, width = _DESCRIBED[table]
        count, rest = divmod(len(codes), 4 * width)
        if rest:
            return None
        tables.append(_Table(codes, count, columns, width))
        rows, fields = rows + count, fields + count * width
    room = max(_ASIDE_BYTES, len(pool) // 8)
    found = bytearray(_FINDINGS.size + room)
    _FINDINGS.pack_into(found, 0, 0, 0, room, 0)
    start = ctypes.byref(ctypes.c_char.from_buffer(found))
    if not _screen(pool, len(pool), ascii, _Tables(*tables), len(tables), own.encode(), start):
        return None
    longest, spelled_out, _, used = _FINDINGS.unpack_from(found)
    for value in bytes(found[_FINDINGS.size : _FINDINGS.size + used]).split(b"\0")[:-1]:
        if not (_remembered if len(value) <= _REMEMBERED_BYTES else _is_canonical)(value):
            return None
    characters = spelled_out if longest * fields > blocks.ESTIMATE_UP_TO else longest * fields
    return blocks.Extent(rows, characters) if characters <= blocks.MAX_BLOCK_CHARACTERS else None


def _is_utf8(pool: bytes) -> bool:
    try:
        pool.decode()
    except UnicodeDecodeError:
        return False
    return True


def _is_canonical(set_aside: bytes) -> bool:
    value = set_aside[1:].decode()
    try:
        return CANONICAL[_SPELLED[set_aside[0]]](value) == value
    except BadInput:
        return False


_remembered = lru_cache(maxsize=16_384)(_is_canonical)
