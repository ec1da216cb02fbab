"""Serves thousands of TLS connections that mostly carry heartbeats.

The event loop's own TLS passes each message through several layers and buffers, and a task for each handshake. Here
OpenSSL works on the sockets themselves, and one `epoll` says which are ready. See journal/heartbeats.md.
"""

import asyncio
import select
import socket
import ssl
from collections.abc import Callable
from typing import Any

from rollcall.common.net.listener import Acceptor, Policy
from rollcall.common.net.pace import Pace
from rollcall.common.net.tcp import is_held_up, packets_resent

RECORD_BYTES = 16_384  # The most in one TLS record, so a read of this size leaves nothing in OpenSSL's buffer.
RECORDS_PER_TURN = 16  # Of one connection.
CONNECTIONS_PER_TURN = 256
_WOULD_BLOCK = (ssl.SSLWantReadError, ssl.SSLWantWriteError)
_PEER_LEFT = (ssl.SSLEOFError, ssl.SSLSyscallError, ssl.SSLZeroReturnError)


class Hub(Acceptor):
    """A `Listener` for the same protocols. `close` leaves the connections that are made, and `end` does not."""

    def __init__(
        self,
        address: str,
        context: ssl.SSLContext,
        protocol: Callable[[], asyncio.Protocol],
        policy: Policy | None = None,
    ) -> None:
        super().__init__(address, policy)
        self._context, self._protocol = context, protocol
        self._pace = Pace(self._loop.time())
        self._connections: dict[int, _Transport] = {}
        self._handshakes: dict[int, tuple[ssl.SSLSocket, str, asyncio.TimerHandle]] = {}
        # Apart, so that a turn takes only a few handshakes, which cost as much as fifty heartbeats each.
        self._ready, self._shaking = select.epoll(), select.epoll()
        self._loop.add_reader(self._shaking.fileno(), self._shake_hands)
        self._loop.add_reader(self._ready.fileno(), self._serve)

    def close(self) -> None:
        super().close()
        for number in list(self._handshakes):
            self._give_up(number)

    def end(self) -> None:
        if not self._ready.closed:
            self.close()
            for transport in list(self._connections.values()):
                transport.abort()
            for poll in (self._ready, self._shaking):
                self._loop.remove_reader(poll.fileno())
                poll.close()

    def _serve(self) -> None:
        for number, events in self._ready.poll(0, CONNECTIONS_PER_TURN):
            if transport := self._connections.get(number):
                if events & select.EPOLLOUT:
                    transport.flush()
                if events != select.EPOLLOUT:
                    transport.read()

    @property
    def _under_way(self) -> int:
        return len(self._handshakes)

    @property
    def _wait_s(self) -> float:
        return self._pace.wait_s(self._loop.time())

    def _take(self, plain: socket.socket, source: str) -> None:
        self._pace.begin(self._loop.time())
        try:
            plain.setblocking(False)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            secure = self._context.wrap_socket(plain, server_side=True, do_handshake_on_connect=False)
        except OSError:
            return plain.close()
        number = secure.fileno()
        deadline = self._loop.call_later(self._policy.handshake_timeout_s, self._give_up, number)
        self._handshakes[number] = secure, source, deadline
        return self._shaking.register(number, select.EPOLLIN)

    def _shake_hands(self) -> None:
        for number, _ in self._shaking.poll(0, self._policy.accepts_per_turn):
            if number not in self._handshakes:
                continue
            secure, source, _ = self._handshakes[number]
            try:
                secure.do_handshake()
                certificate = secure.getpeercert()
            except _WOULD_BLOCK as wanted:
                writes = isinstance(wanted, ssl.SSLWantWriteError)
                self._shaking.modify(number, select.EPOLLOUT if writes else select.EPOLLIN)
                if is_held_up(secure):
                    self._pace.note(lossy=True)
            except OSError as error:
                self._give_up(number)
                if isinstance(error, ssl.SSLError) and not isinstance(error, _PEER_LEFT):
                    self._policy.on_refusal(source, error)
            else:
                self._pace.note(lossy=packets_resent(secure) > 0)
                _Transport(self, self._end_handshake(number), certificate, self._protocol()).begin()

    def _end_handshake(self, number: int) -> ssl.SSLSocket:
        secure, _, deadline = self._handshakes.pop(number)
        deadline.cancel()
        self._shaking.unregister(number)
        self._make_room()
        return secure

    def _give_up(self, number: int) -> None:
        self._end_handshake(number).close()


class _Transport(asyncio.Transport):
    """As much of one as a `Link` uses."""

    __slots__ = ("_hub", "_open", "_protocol", "_socket", "_unsent")

    def __init__(self, hub: Hub, secure: ssl.SSLSocket, certificate: Any, protocol: asyncio.Protocol) -> None:
        super().__init__({"peercert": certificate, "socket": secure})
        self._hub, self._socket, self._protocol = hub, secure, protocol
        self._open = True
        self._unsent = bytearray()

    def begin(self) -> None:
        self._hub._connections[self._socket.fileno()] = self
        self._hub._ready.register(self._socket, select.EPOLLIN)
        self._protocol.connection_made(self)

    def is_closing(self) -> bool:
        return not self._open

    def get_write_buffer_size(self) -> int:
        return len(self._unsent)

    def abort(self) -> None:
        if self._open:
            self._open = False
            self._unsent = bytearray()
            del self._hub._connections[self._socket.fileno()]
            self._hub._ready.unregister(self._socket)
            self._socket.close()
            self._hub._loop.call_soon(self._protocol.connection_lost, None)

    def read(self) -> None:
        for _ in range(RECORDS_PER_TURN):
            if not self._open:
                return
            try:
                data = self._socket.read(RECORD_BYTES)
            except _WOULD_BLOCK:
                return
            except OSError:
                data = b""
            if not data:
                self.abort()
                return
            self._protocol.data_received(data)
            if len(data) < RECORD_BYTES:
                return  # If there is more, `epoll` will say so again.

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._unsent:
            self._unsent += data
        elif self._open and (sent := self._send(data)) < len(data) and self._open:
            self._unsent += memoryview(data)[sent:]
            self._hub._ready.modify(self._socket, select.EPOLLIN | select.EPOLLOUT)

    def flush(self) -> None:
        for _ in range(RECORDS_PER_TURN):
            if not self._unsent or not (sent := self._send(self._unsent)):
                break
            del self._unsent[:sent]
        if self._open and not self._unsent:
            self._hub._ready.modify(self._socket, select.EPOLLIN)

    def _send(self, data: bytes | bytearray | memoryview) -> int:
        """After a 0, OpenSSL must be offered all of the same bytes again: it may have sent some."""
        try:
            return self._socket.write(data)
        except _WOULD_BLOCK:
            return 0
        except OSError:
            self.abort()
            return 0
