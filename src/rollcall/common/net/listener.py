"""Takes connections a few at a time, so that a storm of handshakes cannot starve heartbeats and renewals.

Those that wait do so in the kernel's queue, where they cost nothing. The event loop's own server would accept without
bound, and hide failed handshakes.
"""

import asyncio
import socket
import ssl
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable
from contextlib import ExitStack
from dataclasses import dataclass

import structlog

from rollcall.common.config import split_address
from rollcall.common.net.tcp import is_established

RETRY_AFTER_S, LEAST_REST_S = 0.2, 0.005

log = structlog.get_logger()


def _log_refusal(source: str, error: ssl.SSLError) -> None:
    log.warning("refused a connection", source=source, reason=str(error))


@dataclass(frozen=True, slots=True)
class Policy:
    backlog: int = 4096
    accepts_per_turn: int = 8
    max_handshakes: int = 2048
    handshake_timeout_s: float = 20.0
    family: int = socket.AF_UNSPEC
    shares_port: bool = True
    has_room: Callable[[], bool] = lambda: True  # If not, new connections are closed at once.
    on_refusal: Callable[[str, ssl.SSLError], None] = _log_refusal
    before_handshake: Callable[[], Awaitable[None]] | None = None  # Only a `Listener` waits for it.


class Acceptor(ABC):
    """The listening socket. What becomes of a connection is for a subclass to say."""

    def __init__(self, address: str, policy: Policy | None) -> None:
        self._policy = policy or Policy()
        found = socket.getaddrinfo(*split_address(address), self._policy.family, socket.SOCK_STREAM)[0]
        self._family, self._address = found[0], found[4]
        self._loop = asyncio.get_running_loop()
        self._socket: socket.socket | None = None
        self._paused = False

    @property
    @abstractmethod
    def _under_way(self) -> int:
        """Handshakes. Call `_make_room` when one ends."""

    @abstractmethod
    def _take(self, plain: socket.socket, source: str) -> None: ...

    @property
    def _uses_tls(self) -> bool:
        return True

    @property
    def _wait_s(self) -> float:
        """Until the next connection may be taken."""
        return 0.0

    def open(self) -> None:
        if self._socket is None:
            self._socket = socket.create_server(
                self._address, family=self._family, backlog=self._policy.backlog, reuse_port=self._policy.shares_port
            )
            self._socket.setblocking(False)
            self._resume()

    def close(self) -> None:
        """Closing the socket makes the kernel hand new peers to the other processes on this port."""
        if self._socket is not None:
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()
            self._socket = None

    def _make_room(self) -> None:
        if self._paused:
            self._resume()

    def _resume(self) -> None:
        self._paused = False
        if self._socket is not None:
            self._loop.add_reader(self._socket.fileno(), self._accept, self._socket)

    def _pause(self, listening: socket.socket) -> None:
        """Until a handshake ends."""
        self._paused = True
        self._loop.remove_reader(listening.fileno())

    def _rest(self, listening: socket.socket, seconds: float) -> None:
        self._loop.remove_reader(listening.fileno())
        self._loop.call_later(seconds, self._resume)

    def _accept(self, listening: socket.socket) -> None:
        for _ in range(self._policy.accepts_per_turn):
            if self._under_way >= self._policy.max_handshakes:
                return self._pause(listening)
            if (wait_s := self._wait_s) > 0:
                return self._rest(listening, max(wait_s, LEAST_REST_S))
            try:
                plain, (source, *_) = listening.accept()
            except (BlockingIOError, ConnectionAbortedError):
                break
            except OSError as error:
                log.error("cannot accept connections", error=str(error))
                return self._rest(listening, RETRY_AFTER_S)
            # Under overload the oldest have given up. Shaking hands with them would leave no time for the others.
            gone = self._uses_tls and not is_established(plain)
            if gone or not self._policy.has_room():
                plain.close()
                continue
            self._take(plain, source)
        return None


class Listener(Acceptor):
    """Gives each connection to the event loop."""

    def __init__(
        self,
        address: str,
        context: ssl.SSLContext | None,
        protocol: Callable[[], asyncio.BaseProtocol],
        policy: Policy | None = None,
    ) -> None:
        super().__init__(address, policy)
        self._context, self._protocol = context, protocol
        self._handshakes: set[asyncio.Task[None]] = set()

    def close(self) -> None:
        super().close()
        for handshake in self._handshakes:
            handshake.cancel()

    @property
    def _under_way(self) -> int:
        return len(self._handshakes)

    @property
    def _uses_tls(self) -> bool:
        return self._context is not None

    def _take(self, plain: socket.socket, source: str) -> None:
        handshake = self._loop.create_task(self._shake_hands(plain, source))
        self._handshakes.add(handshake)
        handshake.add_done_callback(self._ended)

    def _ended(self, handshake: asyncio.Task[None]) -> None:
        self._handshakes.discard(handshake)
        self._make_room()

    async def _shake_hands(self, plain: socket.socket, source: str) -> None:
        timeout_s = self._policy.handshake_timeout_s if self._context else None
        try:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if self._policy.before_handshake:
                with ExitStack() as if_cancelled:
                    if_cancelled.enter_context(plain)
                    await self._policy.before_handshake()
                    if_cancelled.pop_all()
            await self._loop.connect_accepted_socket(
                self._protocol, plain, ssl=self._context, ssl_handshake_timeout=timeout_s
            )
        except OSError as error:
            plain.close()
            if isinstance(error, ssl.SSLError):  # Otherwise the peer gave up, and will dial again.
                self._policy.on_refusal(source, error)
