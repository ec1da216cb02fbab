"""The format of a segment file: a row of checksummed frames. docs/replicas.md describes it."""

import struct
from collections.abc import Iterator
from typing import NamedTuple

import google_crc32c

from rollcall.model.errors import UnknownFormat
from rollcall.model.protocol.log import Opaque

VERSION = 2  # Format 1 is the same, but its states never hold a configuration.
_MAGIC = b"RCLG"
_FIELDS = struct.Struct(">4sBBIQQQI")  # Magic, version, kind, length, index, stamp, synced, the body's CRC.
_CRC = struct.Struct(">I")
HEADER_BYTES = _FIELDS.size + _CRC.size
STEP_BYTES = 1 << 20  # The most that is copied at once. The event loop cannot run while another thread copies.


class Damaged(Exception):
    """Something that had been synced is missing or wrong."""


class Frame(NamedTuple):
    kind: int
    number: int  # The entry's index.
    stamp: int
    synced: int  # How much of this file was on disk before the frame was written.
    body: Opaque


def checksum(data: Opaque, so_far: int = 0) -> int:
    for start in range(0, len(data), STEP_BYTES):
        so_far = google_crc32c.extend(so_far, bytes(data[start : start + STEP_BYTES]))
    return so_far


def header(frame: Frame) -> bytes:
    kind, index, stamp, synced, body = frame
    fields = _FIELDS.pack(_MAGIC, VERSION, kind, len(body), index, stamp, synced, checksum(body))
    return fields + _CRC.pack(checksum(fields))


def parse(data: Opaque, offset: int) -> Frame | None:
    """None unless a whole, intact frame starts here."""
    start = offset + HEADER_BYTES
    fields = data[offset : offset + _FIELDS.size]
    if start > len(data) or _CRC.unpack_from(data, offset + _FIELDS.size)[0] != checksum(fields):
        return None
    magic, version, kind, length, index, stamp, synced, crc = _FIELDS.unpack(fields)
    if magic != _MAGIC:
        return None
    if not 1 <= version <= VERSION:
        raise UnknownFormat(f"the log on this disk has format {version}, and this release reads up to format {VERSION}")
    body = (memoryview(data) if length > STEP_BYTES else data)[start : start + length]
    return Frame(kind, index, stamp, synced, body) if len(body) == length and checksum(body) == crc else None


def scan(data: Opaque) -> Iterator[tuple[int, Frame]]:
    """Each frame with its offset, up to the first bad one. That is a torn write, unless it was once synced."""
    offset = 0
    while frame := parse(data, offset):
        yield offset, frame
        offset += HEADER_BYTES + len(frame.body)
    tail, later = bytes(data[offset:]), 0
    while (later := tail.find(_MAGIC, later + 1)) >= 0:
        if (frame := parse(tail, later)) and frame.synced > offset:
            raise Damaged(f"byte {offset} starts a bad frame that had been synced")
