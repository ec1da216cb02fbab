"""The log's connections, to its store and between replicas.

Copying or encrypting the largest entry in one turn of the loop takes long enough, on a busy machine, to lose an
election. So these links speak `Link`'s format, but handle a large entry in slices and never copy it whole.
"""

import asyncio
import mmap
import secrets
from collections import deque
from collections.abc import Iterator
from typing import Any, cast

import msgspec
from msgspec.structs import replace

from rollcall.common.net.link import HEADER, MALFORMED, In, Link, frame
from rollcall.common.net.versions import LOCAL, REPLICAS, Version
from rollcall.model.protocol.log import Committed, Opaque
from rollcall.replica.log.core.messages import Append, Chunk, Envelope, Forward, Lane, Payload
from rollcall.replica.log.rulebook import RULES

_SLICE_BYTES = 256 << 10
_TURN_BYTES = 1 << 20
LARGE_BYTES = 64 << 10
_SIP_BYTES = 16 << 10
_MAPPED_BYTES = 4 << 20
_STAND_IN = secrets.token_bytes(24)
_ENCODED_STAND_IN = msgspec.msgpack.encode(_STAND_IN)
_BIN_32 = b"\xc6"  # MessagePack's mark for bytes with a 4-byte length.


class Ping(msgspec.Struct, frozen=True, array_like=True, tag=True):
    lane: Lane
    unix_time: float = 0  # The sender's.
    refusal: str = ""  # Why the sender is closing the connection.
    rules: str = RULES
    revoked: list[str] = []  # Serials, from a replica that was restored.


def _hollow(message: msgspec.Struct, taken: list[Opaque]) -> msgspec.Struct:
    """The message with a stand-in for each large entry in it, whose bytes go to `taken`."""

    def emptied(carrier: Any) -> Any:
        if len(carrier.data) < LARGE_BYTES:
            return carrier
        taken.append(carrier.data)
        return replace(carrier, data=_STAND_IN)

    match message:
        case Envelope(body=Payload() | Chunk() | Forward() as body):
            return replace(message, body=emptied(body)) if len(body.data) >= LARGE_BYTES else message
        case Envelope(body=Append() as append):
            return replace(message, body=replace(append, records=list(map(emptied, append.records))))
        case Committed(entries):
            return Committed(list(map(emptied, entries)))
    return message


def parts_of(message: msgspec.Struct, version: Version) -> Iterator[Opaque | bytearray]:
    """Together they are `frame(message, version)`."""
    taken: list[Opaque] = []
    hollow = _hollow(message, taken)
    if not taken:
        yield frame(hollow, version)
        return
    *befores, after = msgspec.msgpack.encode(hollow).split(_ENCODED_STAND_IN)
    befores = [before + _BIN_32 + len(large).to_bytes(4) for before, large in zip(befores, taken, strict=True)]
    befores[0] = HEADER.pack(version.number, sum(map(len, [*befores, *taken, after]))) + befores[0]
    for before, large in zip(befores, taken, strict=True):
        yield before
        yield large
    if after:
        yield after


def slices(message: msgspec.Struct, version: Version = LOCAL) -> Iterator[memoryview]:
    for part in parts_of(message, version):
        for start in range(0, len(part), _SLICE_BYTES):
            yield memoryview(part)[start : start + _SLICE_BYTES]


def room_for(size: int) -> memoryview:
    """A mapping's pages are touched only as they fill. For a smaller frame, the heap has some that are warm."""
    return memoryview(mmap.mmap(-1, size, mmap.MAP_PRIVATE) if size > _MAPPED_BYTES else bytearray(size))


class Paced(Link[In]):
    """Each frame that arrives gets memory of its own, since the entries decoded from it are views."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._queue: deque[msgspec.Struct] = deque()
        self._rest: deque[memoryview] = deque()
        self._paused = self._scheduled = False
        self._large: memoryview | None = None  # The frame that is arriving,
        self._filled = 0  # and how much of it has.
        self._decode_in_place = decode = self._decode
        self._decode = lambda body, /: decode(bytes(body))

    def data_received(self, data: bytes) -> None:
        rest = memoryview(data)
        while rest and self.open:
            rest = self._take_small(rest) if self._large is None else self._take_large(self._large, rest)

    def _take_small(self, data: memoryview) -> memoryview:
        """Takes little at a time, so that little of a large frame passes through the buffer."""
        super().data_received(cast(bytes, data[:_SIP_BYTES]))
        buffer = self._buffer
        if self.open and len(buffer) >= HEADER.size and (size := HEADER.unpack_from(buffer)[1]) > LARGE_BYTES:
            self._large = room_for(size)
            self._filled = len(buffer) - HEADER.size
            self._large[: self._filled] = buffer[HEADER.size :]
            buffer.clear()
        return data[_SIP_BYTES:]

    def _take_large(self, large: memoryview, data: memoryview) -> memoryview:
        count = min(len(data), len(large) - self._filled)
        large[self._filled : self._filled + count] = data[:count]
        self._filled += count
        if self._filled == len(large):
            self._large = None
            self._deliver(large)
        return data[count:]

    def _deliver(self, body: memoryview) -> None:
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
                self._rest += slices(self._next_to_send(), self.version)
            piece = self._rest.popleft()
            budget -= len(piece)
            self.transport.write(piece)
        return None


class Wire(Paced[Envelope | Ping]):
    """One connection between replicas."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        options["version"] = REPLICAS
        super().__init__(*arguments, **options)
        self.peer = -1
        self.lane = Lane.CONTROL
        self.missed = 0  # Pings sent since anything arrived.
        self.forwarded_bytes = 0  # Of proposals still queued. Windows bound all other traffic.

    def refuse(self, reason: str) -> None:
        """Unlike `close`, it lets the reason arrive. Nothing more is read."""
        self.send(Ping(self.lane, refusal=reason[:500]))
        self.open = False
        self.transport.close()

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
