"""The log's connections, to its store and between replicas.

Copying or encrypting the largest entry in one turn of the loop takes long enough, on a busy machine, to lose an
election. So these links speak `Link`'s format, but handle a large entry in slices and never copy it whole.
"""

import asyncio
import mmap
import secrets
from collections import deque
from collections.abc import Iterator
from typing import Any

import msgspec
from msgspec.structs import replace

from rollcall.core.raft.messages import Append, Envelope, Forward
from rollcall.net.link import HEADER, MALFORMED, WIRE_VERSION, In, Link, frame
from rollcall.protocol.log import Committed, Opaque

_SLICE_BYTES = 256 << 10
_TURN_BYTES = 2 << 20
_LARGE_BYTES = 1 << 20  # An entry larger than a batch travels alone.
_STAND_IN = secrets.token_bytes(24)
_BIN_32 = b"\xc6"  # MessagePack's mark for bytes with a 4-byte length.


class Ping(msgspec.Struct, frozen=True, array_like=True, tag=True):
    bulk: bool


def _without_large_entry(message: msgspec.Struct) -> tuple[msgspec.Struct, Opaque]:
    """The message with a stand-in for its large entry, and that entry's bytes, if it has one."""
    match message:
        case Envelope(body=Forward(data) as body) if len(data) > _LARGE_BYTES:
            return replace(message, body=replace(body, data=_STAND_IN)), data
        case Envelope(body=Append(records=[record]) as body) if len(record.data) > _LARGE_BYTES:
            return replace(message, body=replace(body, records=[replace(record, data=_STAND_IN)])), record.data
        case Committed([entry]) if len(entry.data) > _LARGE_BYTES:
            return Committed([replace(entry, data=_STAND_IN)]), entry.data
    return message, b""


def slices(message: msgspec.Struct) -> Iterator[memoryview]:
    """Together they are `frame(message)`."""
    small, large = _without_large_entry(message)
    parts: list[Opaque | bytearray] = [frame(small)]
    if large:
        before, after = msgspec.msgpack.encode(small).split(msgspec.msgpack.encode(_STAND_IN))
        before += _BIN_32 + len(large).to_bytes(4)
        parts = [HEADER.pack(WIRE_VERSION, len(before) + len(large) + len(after)) + before, large, after]
    for part in parts:
        for start in range(0, len(part), _SLICE_BYTES):
            yield memoryview(part)[start : start + _SLICE_BYTES]


class Paced(Link[In]):
    """Each frame that arrives gets memory of its own, since the entries decoded from it are views."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._queue: deque[msgspec.Struct] = deque()
        self._rest: deque[memoryview] = deque()
        self._paused = self._scheduled = False
        self._large: mmap.mmap | None = None  # The frame that is arriving. Its pages are touched as they fill.
        self._decode_in_place = decode = self._decode
        self._decode = lambda body, /: decode(bytes(body))

    def data_received(self, data: bytes) -> None:
        if large := self._large:
            room = len(large) - large.tell()
            large.write(data[:room])
            if len(data) < room:
                return
            self._large, data = None, data[room:]
            self._deliver(large)
        super().data_received(data)
        if self.open and len(self._buffer) > HEADER.size + _LARGE_BYTES:  # The start of a frame within the limit.
            self._large = mmap.mmap(-1, HEADER.unpack_from(self._buffer)[1], mmap.MAP_PRIVATE)
            self._large.write(self._buffer[HEADER.size :])
            self._buffer.clear()

    def _deliver(self, body: mmap.mmap) -> None:
        try:
            message = self._decode_in_place(body)
        except MALFORMED as error:
            self.close(f"malformed message: {error}")
        else:
            if self.open:
                self._on_message(self, message)

    def pause_writing(self) -> None:
        self._paused = True

    def resume_writing(self) -> None:
        self._paused = False
        self._continue_later()

    def send(self, message: msgspec.Struct) -> None:
        self._queue.append(message)
        if not self._scheduled:
            self._pump()

    def _next_to_send(self) -> msgspec.Struct:
        return self._queue.popleft()

    def _continue_later(self) -> None:
        if not self._scheduled:
            self._scheduled = True
            asyncio.get_running_loop().call_soon(self._pump)

    def _pump(self) -> None:
        self._scheduled = False
        budget = _TURN_BYTES
        while (self._rest or self._queue) and self.open and not self._paused and not self.transport.is_closing():
            if budget <= 0:
                return self._continue_later()
            if not self._rest:
                self._rest += slices(self._next_to_send())
            piece = self._rest.popleft()
            budget -= len(piece)
            self.transport.write(piece)
        return None


class Wire(Paced[Envelope | Ping]):
    """One connection between replicas."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.peer = -1
        self.bulk = False
        self.missed = 0  # Pings sent since anything arrived.
        self.forwarded_bytes = 0  # Of proposals still queued. Windows bound all other traffic.

    def data_received(self, data: bytes) -> None:
        self.missed = 0
        super().data_received(data)

    def send(self, message: msgspec.Struct) -> None:
        self.forwarded_bytes += _forwarded(message)
        super().send(message)

    def _next_to_send(self) -> msgspec.Struct:
        message = super()._next_to_send()
        self.forwarded_bytes -= _forwarded(message)
        return message


def _forwarded(message: msgspec.Struct) -> int:
    return len(message.body.data) if isinstance(message, Envelope) and isinstance(message.body, Forward) else 0
