"""A Unix socket to another process of this replica.

Small messages are read and written on the loop, at once. A large one is one blocking call on a thread: the socket
may hold only some 200 KiB, and the loop would move no more than that in a turn.
"""

import asyncio
import select
import socket
import struct
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import msgspec

from rollcall.common.net.link import HEADER
from rollcall.model.protocol.log import FromStore, Opaque, Propose
from rollcall.replica.log.core.messages import Ref
from rollcall.replica.log.core.pool import ref_to
from rollcall.replica.log.peers import MAX_FRAME_BYTES
from rollcall.replica.log.wire import LARGE_BYTES, Paced, parts_of, room_for

_READS_PER_TURN = 8
_BUFFER_BYTES = 4 << 20  # Of what it sends, if `net.core.wmem_max` allows. A busy store then finds a turn's worth.
_PARTS_AT_ONCE = 512  # Under the limit of one call.

Parts = list[Opaque | bytearray]


class Line(Paced[FromStore]):
    def __init__(
        self,
        plain: socket.socket,
        on_message: Callable[["Line", FromStore, Ref | None], None],
        on_close: Callable[["Line"], None],
    ) -> None:
        super().__init__(FromStore, MAX_FRAME_BYTES, lambda _, message: on_message(self, message, None))
        self._socket, self._heard, self._closed = plain, on_message, on_close
        self._loop, self._threads = asyncio.get_running_loop(), ThreadPoolExecutor(2, "line")
        self._unsent: Parts = []
        self._writing = False  # On a thread.
        self.open = True
        plain.setblocking(True)
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
        self._watch = select.epoll()  # The loop would make the socket non-blocking if it watched it itself.
        self._watch.register(plain, select.EPOLLIN)
        self._loop.add_reader(self._watch.fileno(), self._read)

    def send(self, message: msgspec.Struct) -> None:
        self._unsent += parts_of(message, self.version)

    def flush(self) -> None:
        if self._writing or not self._unsent or not self.open:
            return
        parts, self._unsent = self._unsent, []
        if sum(map(len, parts)) < LARGE_BYTES:
            rest = b"".join(parts)
            with suppress(OSError):  # The thread will wait for room, or meet the error again.
                rest = rest[self._socket.send(rest, socket.MSG_DONTWAIT) :]
            parts = [rest] if rest else []
        if parts:
            self._writing = True
            self._loop.run_in_executor(self._threads, self._write, parts).add_done_callback(self._written)

    def close(self, error: str = "") -> None:
        if self.open:
            self.open, self.error = False, error
            self._loop.remove_reader(self._watch.fileno())
            self._watch.close()
            self._socket.shutdown(socket.SHUT_RDWR)  # Wakes the threads.
            self._threads.shutdown()
            self._socket.close()
            self._closed(self)

    def _write(self, parts: Parts) -> None:
        for start in range(0, len(parts), _PARTS_AT_ONCE):
            sent = self._socket.sendmsg(some := parts[start : start + _PARTS_AT_ONCE])
            for part in some:
                if sent < len(part):  # A signal cut the call short.
                    self._socket.sendall(memoryview(part)[max(sent, 0) :])
                sent -= len(part)

    def _written(self, outcome: "asyncio.Future[None]") -> None:
        self._writing = False
        if not self._failed(outcome):
            self.flush()

    def _read(self) -> None:
        for _ in range(_READS_PER_TURN):
            try:
                data = self._socket.recv(LARGE_BYTES, socket.MSG_DONTWAIT)
            except BlockingIOError:
                return None
            except OSError:
                data = b""
            if not data:
                return self.close()
            self.data_received(data)
            if self.open and self._large is not None:
                self._watch.unregister(self._socket)
                reading = self._loop.run_in_executor(self._threads, self._read_large, self._large, self._filled)
                return reading.add_done_callback(self._was_read)
            if len(data) < LARGE_BYTES or not self.open:
                break
        return None

    def _read_large(self, frame: memoryview | None, filled: int) -> None:
        """Goes on while large frames follow, or only one would come in each turn of the loop."""
        while frame is not None:
            while filled < len(frame):
                if not (count := self._socket.recv_into(frame[filled:], 0, socket.MSG_WAITALL)):
                    raise ConnectionResetError
                filled += count
            message = self._decode_in_place(frame)
            ref = ref_to(message.data) if isinstance(message, Propose) else None
            self._loop.call_soon_threadsafe(self._pass_on, message, ref)
            frame, filled = self._next_large(), 0

    def _next_large(self) -> memoryview | None:
        with suppress(BlockingIOError, struct.error):
            version, size = HEADER.unpack(self._socket.recv(HEADER.size, socket.MSG_PEEK | socket.MSG_DONTWAIT))
            if version == self.version.number and LARGE_BYTES < size <= self.max_bytes:
                self._socket.recv(HEADER.size)
                return room_for(size)
        return None

    def _pass_on(self, message: FromStore, ref: Ref | None) -> None:
        if self.open:
            self._heard(self, message, ref)

    def _was_read(self, outcome: "asyncio.Future[None]") -> None:
        self._large = None
        if not self._failed(outcome):
            self._watch.register(self._socket, select.EPOLLIN)
            self._read()

    def _failed(self, outcome: "asyncio.Future[None]") -> bool:
        if error := outcome.exception():
            self.close("" if isinstance(error, ConnectionError) else f"cannot pass a message: {error}")
        return not self.open
