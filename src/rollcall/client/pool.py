"""The asyncio client's connections. Requests are written by hand and answers parsed by httptools."""

import asyncio
import ssl
from collections import OrderedDict, deque
from collections.abc import Callable
from dataclasses import dataclass
from itertools import islice
from typing import Any, cast

import httptools

from rollcall.client.base import CONNECT_TIMEOUT_S, check_replica
from rollcall.client.calls import Call
from rollcall.client.failover import Failure, Reply
from rollcall.config import split_address

FIRST_CONNECTIONS = 4
MOST_REQUESTS = 512  # Sent to one replica and not yet answered.
MOST_HANDSHAKES = 2
CONNECT_EVERY_S = 0.01


@dataclass(slots=True, eq=False)
class Attempt:
    call: Call[Any]
    done: Callable[[Reply | Failure], None]


class _Connection(asyncio.Protocol):
    """Answers come in the order of the requests. `freed` is called after each, and when it has closed."""

    def __init__(self, freed: Callable[["_Connection"], None]) -> None:
        self.transport: asyncio.Transport
        self._freed = freed
        self._parser = httptools.HttpResponseParser(self)
        self.pending = deque[Attempt]()
        self._timer: asyncio.TimerHandle
        self._body: list[bytes] = []
        self._retry_after = ""

    def ask(self, attempt: Attempt, request: bytes) -> None:
        self.pending.append(attempt)
        if len(self.pending) == 1:
            self._time_first()
        self.transport.write(request)

    def _time_first(self) -> None:
        """Those behind it are only queueing. To give up on them would cost an overloaded replica a handshake."""
        self._timer = asyncio.get_running_loop().call_later(self.pending[0].call.attempt_s, self._fail, TimeoutError())

    def _end(self, result: Reply | Failure) -> None:
        self._timer.cancel()
        attempt = self.pending.popleft()
        if self.pending:
            self._time_first()
        attempt.done(result)

    def _fail(self, error: Exception) -> None:
        self.transport.abort()
        while self.pending:
            self._end(Failure(error, sent=True))
        self._freed(self)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._fail(exc or ConnectionError("the replica closed the connection"))

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserError as error:
            self._fail(error)

    def on_message_begin(self) -> None:
        self._body, self._retry_after = [], ""

    def on_header(self, name: bytes, value: bytes) -> None:
        if name.lower() == b"retry-after":
            self._retry_after = value.decode("latin-1")

    def on_body(self, data: bytes) -> None:
        self._body.append(data)

    def on_message_complete(self) -> None:
        if not (self.pending and self._parser.should_keep_alive()):
            self.transport.abort()
        if self.pending:
            self._end(Reply(self._parser.get_status_code(), b"".join(self._body), self._retry_after))
        self._freed(self)


class Pool:
    """Connections to one replica. Requests queue, and each takes the first connection that is free.

    A handshake costs as much as several reads, and a busy replica is slow to grant one. So no request waits for a
    particular handshake, and connections open a few at a time: a short stall must not set off the next one.

    With a `depth`, a request that finds none free is pipelined. That suits only requests that take equally long.
    """

    def __init__(self, server: str, tls: ssl.SSLContext, depth: int = 1) -> None:
        self._server, self._tls, self._depth = server, tls, depth
        self._waiting = OrderedDict[Attempt, None]()
        self._open: set[_Connection] = set()
        self._idle: dict[_Connection, None] = {}
        self._opening: set[asyncio.Task[None]] = set()
        self._timer: asyncio.TimerHandle | None = None

    def submit(self, attempt: Attempt) -> None:
        self._waiting[attempt] = None
        self._serve()

    def withdraw(self, attempt: Attempt) -> None:
        """One that has been sent runs to its end, since breaking it off would cost a handshake."""
        self._waiting.pop(attempt, None)

    async def send(self, call: Call[Any]) -> Reply | Failure:
        ended = asyncio.Queue[Reply | Failure]()
        self.submit(Attempt(call, ended.put_nowait))
        return await ended.get()

    async def fill(self, count: int) -> None:
        """Stops at the first failure."""
        for size in range(len(self._open), count):
            if len(self._open) >= size:
                await self._add_connection()

    async def close(self) -> None:
        self._waiting.clear()
        for task in self._opening:
            task.cancel()
        await asyncio.gather(*self._opening, return_exceptions=True)
        for connection in list(self._open):
            connection.transport.abort()
        await asyncio.sleep(0)  # Their sockets close on the next turn.

    def _freed(self, connection: _Connection) -> None:
        if connection.transport.is_closing():
            self._open.discard(connection)
            self._idle.pop(connection, None)
        elif connection in self._open and not connection.pending:
            self._idle[connection] = None
        self._serve()

    def _serve(self) -> None:
        while self._waiting and (connection := self._with_room()):
            attempt, _ = self._waiting.popitem(last=False)
            connection.ask(attempt, self._request(attempt.call))
        if not self._wants_more():
            return
        if len(self._open) + len(self._opening) < FIRST_CONNECTIONS:
            self._open_one()
        elif not self._timer:
            self._timer = asyncio.get_running_loop().call_later(CONNECT_EVERY_S, self._widen)

    def _with_room(self) -> _Connection | None:
        while self._idle:
            connection, _ = self._idle.popitem()
            if not connection.transport.is_closing():
                return connection
        if self._depth == 1:
            return None
        roomy = (each for each in self._open if len(each.pending) < self._depth and not each.transport.is_closing())
        return min(roomy, key=lambda each: len(each.pending), default=None)

    def _request(self, call: Call[Any]) -> bytes:
        head = f"{call.method} {call.target} HTTP/1.1\r\nHost: {self._server}\r\n"
        if call.body is not None:
            head += f"Content-Type: {call.content_type}\r\nContent-Length: {len(call.body)}\r\n"
        return f"{head}\r\n".encode() + (call.body or b"")

    def _wants_more(self) -> bool:
        room = MOST_REQUESTS // self._depth - len(self._open)
        return len(self._opening) < min(len(self._waiting), MOST_HANDSHAKES, room)

    def _widen(self) -> None:
        self._timer = None
        if self._wants_more():
            self._open_one()
            self._serve()

    def _open_one(self) -> None:
        def ended(task: asyncio.Task[None]) -> None:
            self._opening.remove(task)
            self._serve()

        self._opening.add(task := asyncio.create_task(self._add_connection()))
        task.add_done_callback(ended)

    async def _add_connection(self) -> None:
        try:
            connection = await self._connect()
        except OSError as error:
            # While other connections serve the queue, only the request that has waited longest looks elsewhere.
            for attempt in list(islice(self._waiting, 1 if self._open else None)):
                del self._waiting[attempt]
                attempt.done(Failure(error, sent=False))
        else:
            self._open.add(connection)
            self._freed(connection)

    async def _connect(self) -> _Connection:
        host, port = split_address(self._server)
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            transport, connection = await asyncio.get_running_loop().create_connection(
                lambda: _Connection(self._freed), host, port, ssl=self._tls
            )
        if transport.is_closing():
            raise ConnectionError("the replica closed the connection")
        try:
            check_replica(transport.get_extra_info("ssl_object"))
        except OSError:
            transport.abort()
            raise
        return connection
