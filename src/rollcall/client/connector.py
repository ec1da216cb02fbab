"""aiohttp's pool, except that no request is tied to a handshake.

A busy replica answers on the connections that it has long before it accepts new ones. So a request takes the first
connection that comes free, old or new.
"""

import asyncio
import socket
import ssl
from collections import defaultdict, deque
from contextvars import ContextVar
from typing import Any

from aiohttp import (
    AddrInfoType,
    ClientConnectorCertificateError,
    ClientConnectorError,
    ClientRequest,
    ClientTimeout,
    TCPConnector,
)
from aiohttp.connector import Connection

from rollcall.common.net import tls
from rollcall.common.net.revocations import Revocations

# At once, with one replica. Many would slow the connections that work. But a handshake waits as long as a read does, so
# with only two, provisions that wait in a storm would take connections more quickly than they are replaced.
FEW_HANDSHAKES, MOST_HANDSHAKES, BUSY_PER_HANDSHAKE = 2, 16, 4

_idle_only = ContextVar("idle_only", default=False)


def _new_socket(address: AddrInfoType) -> socket.socket:
    """aiohttp has no call that only takes an idle connection. One that gets no socket comes to the same."""
    if _idle_only.get():
        raise OSError("no connection is idle")
    return socket.socket(*address[:3])


class _Queue:
    def __init__(self) -> None:
        self.waiting: deque[asyncio.Future[None]] = deque()
        self.opening: set[asyncio.Task[None]] = set()
        self.busy = 0  # Connections that a request has.
        self.freed = 0  # How often a connection has come free,
        self.empty_at = 0  # and that count when none was last found idle.

    @property
    def may_open(self) -> bool:
        most = min(FEW_HANDSHAKES + self.busy // BUSY_PER_HANDSHAKE, MOST_HANDSHAKES)
        return len(self.opening) < min(len(self.waiting), most)

    def release(self) -> None:
        self.busy -= 1
        self.wake()

    def wake(self) -> None:
        self.freed += 1
        while self.waiting:
            if not (waiter := self.waiting.popleft()).done():
                return waiter.set_result(None)


class Connector(TCPConnector):
    def __init__(self, revocations: Revocations, **options: Any) -> None:
        super().__init__(limit=0, socket_factory=_new_socket, **options)
        self._revocations = revocations
        self._queues: defaultdict[object, _Queue] = defaultdict(_Queue)
        self.ahead = False  # While connections are opened ahead of need, each request makes its own.

    async def connect(self, req: ClientRequest, traces: list[Any], timeout: ClientTimeout) -> Connection:
        queue = self._queues[req.url.raw_authority]
        join = queue.waiting.append
        connection = await super().connect(req, traces, timeout) if self.ahead else None
        while not (connection := connection or await self._take_idle(queue, req, timeout)):
            join(waiter := asyncio.get_running_loop().create_future())
            join = queue.waiting.appendleft  # It keeps its place if it is woken in vain.
            if queue.may_open:
                queue.opening.add(asyncio.create_task(self._open(queue, req, timeout)))
            try:
                await waiter
            except asyncio.CancelledError:
                queue.wake()  # In case its turn had come.
                raise
        queue.busy += 1
        connection.add_callback(queue.release)
        try:
            if self._revocations.serials and connection.transport:
                self._revocations.check(tls.peer(connection.transport))
        except ssl.SSLError as error:
            connection.close()
            raise ClientConnectorCertificateError(req.connection_key, error) from error
        return connection

    async def _take_idle(self, queue: _Queue, req: ClientRequest, timeout: ClientTimeout) -> Connection | None:
        while queue.empty_at != (freed := queue.freed):
            token = _idle_only.set(True)
            try:
                return await super().connect(req, [], timeout)
            except (ClientConnectorError, TimeoutError):
                queue.empty_at = freed
            finally:
                _idle_only.reset(token)
        return None

    async def _open(self, queue: _Queue, req: ClientRequest, timeout: ClientTimeout) -> None:
        """Adds connections while requests wait. If it cannot, they all fail, unsent."""
        try:
            while len(queue.waiting) >= len(queue.opening):
                (await super().connect(req, [], timeout)).release()
                queue.wake()
                await asyncio.sleep(0)
        except Exception as error:
            while queue.waiting:
                if not (waiter := queue.waiting.popleft()).done():
                    waiter.set_exception(error)
        finally:
            queue.opening.discard(asyncio.current_task())

    async def stop_opening(self) -> None:
        opening = [task for queue in self._queues.values() for task in queue.opening]
        for task in opening:
            task.cancel()
        await asyncio.gather(*opening, return_exceptions=True)
