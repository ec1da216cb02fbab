"""The date that a dump gives itself, which copying the file does not change."""

import re
import struct
from contextlib import suppress
from datetime import UTC, datetime
from math import inf
from pathlib import Path

from rollcall.database.unpacking import opened
from rollcall.model.errors import BadInput

_WESTMOST_S = 12 * 3600  # The date is in the local time of some machine.
_CLOSING = re.compile(rb"^-- (?:Dump c|C)ompleted on (\d{4})-(\d\d)-(\d\d) +(\d\d?):(\d\d):(\d\d)", re.MULTILINE)
_TAIL_BYTES = 4096
# pg_dump's archives: seconds, minutes, hours, day, month and year, each a sign and four bytes.
_ARCHIVE_TIME = struct.Struct("<" + "xi" * 6)


def latest_date(dump: Path) -> float:
    """Returns the Unix time by which it was surely written, or infinity if it does not say."""
    with suppress(BadInput, ValueError, struct.error):  # Whatever reads the dump says what is wrong with it.
        if fields := _fields(dump / "toc.dat" if dump.is_dir() else dump):
            year, month, day, hour, minute, second = fields
            return datetime(year, month, day, hour, minute, second, tzinfo=UTC).timestamp() + _WESTMOST_S
    return inf


def _fields(dump: Path) -> list[int]:
    with opened(dump) as stream:
        if (head := stream.read(64)).startswith(b"PGDMP"):
            start = 12 if head[5:7] >= b"\x01\x0f" else 16  # Version 1.15 has shortened the word on compression.
            second, minute, hour, day, month, year = _ARCHIVE_TIME.unpack_from(head, start)
            return [1900 + year, 1 + month, day, hour, minute, second] * (head[8] == 4)
        tail = head
        while part := stream.read(1 << 20):
            tail = tail[-_TAIL_BYTES:] + part
    return [int(each) for found in _CLOSING.findall(tail[-_TAIL_BYTES:])[-1:] for each in found]
