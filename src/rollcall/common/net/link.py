"""Typed messages over a stream. A frame is a byte of `versions`, a 4-byte big-endian length, and MessagePack."""

import asyncio
import math
import struct
import time
from collections.abc import Callable
from functools import cache
from typing import Any, Generic, TypeVar, cast

import msgspec

from rollcall.common.net import tls
from rollcall.common.net.versions import LOCAL, Version

HEADER = struct.Struct(">BI")
SMALL_BYTES = 4096
MALFORMED = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)  # What decoding a frame can raise.
_encoder = msgspec.msgpack.Encoder()

In = TypeVar("In")


@cache
def _decoder(kinds: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(kinds)


def frame(message: msgspec.Struct, version: Version = LOCAL) -> bytearray:
    data = bytearray(HEADER.size)
    _encoder.encode_into(message, data, HEADER.size)
    HEADER.pack_into(data, 0, version.number, len(data) - HEADER.size)
    return data


class Link(asyncio.Protocol, Generic[In]):
    """`kinds` is the union of messages to accept. A frame that is too large or malformed closes the link.

    So do the first bytes that come after the peer's certificate has expired. Every link with TLS has heartbeats.
    """

    def __init__(
        self,
        kinds: Any,
        max_bytes: int,
        on_message: Callable[["Link[In]", In], None],
        on_open: Callable[["Link[In]"], None] = lambda link: None,
        on_close: Callable[["Link[In]"], None] = lambda link: None,
        version: Version = LOCAL,
    ) -> None:
        self.max_bytes, self.version = max_bytes, version
        self.transport: asyncio.Transport
        self.open = False
        self.error = ""  # Why this side closed it, if it did.
        self.failure = ""  # What the network said, if that ended it.
        self.on_part: Callable[[], None] = lambda: None  # Some of a message has come, but not all.
        self._decode = _decoder(kinds).decode
        self._on_message, self._on_open, self._on_close = on_message, on_open, on_close
        self._buffer = bytearray()
        self.expires_at = math.inf

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.open, self.expires_at = True, tls.expires_at(transport)
        self._on_open(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self.open, self.failure = False, str(exc or "")
        self._on_close(self)

    def data_received(self, data: bytes) -> None:
        if self.expires_at < time.time():
            return self.close(tls.expiry_reason(self.transport))
        buffer = self._buffer
        size = len(data) - HEADER.size
        alone = not buffer and 0 < size <= SMALL_BYTES and HEADER.unpack_from(data) == (self.version.number, size)
        if alone and self.open and size <= self.max_bytes:  # As heartbeats come. It needs no buffer.
            try:
                message = self._decode(data[HEADER.size :])
            except MALFORMED as error:
                return self.close(f"malformed message: {error}")
            return self._on_message(self, message)
        buffer += data
        while self.open and len(buffer) >= HEADER.size:
            version, size = HEADER.unpack_from(buffer)
            if version != self.version.number:
                step = f"Install one version of Rollcall on {self.version.ends}, and restart"
                return self.close(f"the peer speaks wire version {version}, not {self.version.number}. {step}")
            if size > self.max_bytes:
                return self.close(f"a message of {size} bytes is over the limit of {self.max_bytes}")
            end = HEADER.size + size
            if len(buffer) < end:
                break
            try:
                with memoryview(buffer)[HEADER.size : end] as body:
                    message = self._decode(body)
            except MALFORMED as error:
                return self.close(f"malformed message: {error}")
            del buffer[:end]
            self._on_message(self, message)
        return self.on_part() if buffer else None

    def send(self, message: msgspec.Struct) -> None:
        if self.open and not self.transport.is_closing():
            self.transport.write(frame(message, self.version))

    def close(self, error: str = "") -> None:
        if self.open:
            self.open, self.error = False, error
            self.transport.abort()
