"""An API process's link to its store, and the `Service` on top of it."""

import asyncio
import contextlib
import itertools
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable, Iterable
from functools import partial
from typing import Any

import msgspec
import psutil

from rollcall.common.net.link import Link
from rollcall.common.net.local import keep_open
from rollcall.model.errors import Unavailable
from rollcall.model.protocol.api import MAX_FRAME_BYTES, Answers, Ask, Asks, Failed, Kind
from rollcall.model.requests import Ref
from rollcall.model.views import ReplicaView
from rollcall.replica.api.methods import method

SILENT_S = 0.5  # The store speaks ten times a second.
GATHER_S = 0.004  # A frame of reads costs the store and the log ten times what one more read in it does.
STARTING = "its store to start"


class _Answer:
    """The parts of one answer that have come and are not yet taken."""

    __slots__ = ("parts", "waiter")

    def __init__(self) -> None:
        self.parts = deque[tuple[Kind, bytes]]()
        self.waiter: asyncio.Future[None] | None = None

    def put(self, kind: Kind, data: bytes) -> None:
        self.parts.append((kind, data))
        if self.waiter and not self.waiter.done():
            self.waiter.set_result(None)

    async def take(self) -> tuple[Kind, bytes]:
        if not self.parts:
            self.waiter = asyncio.get_running_loop().create_future()
            await self.waiter
        kind, data = self.parts.popleft()
        if kind == "failed":
            raise msgspec.msgpack.decode(data, type=Failed).error()
        return kind, data


class StoreLink:
    """Remembers what the store last said of the replica and of revocations, also while the store is away."""

    def __init__(self, replica: int, replicas: int, revoked: Iterable[str] = ()) -> None:
        self._away = ReplicaView(
            replica=replica,
            role="rejoining",
            term=0,
            leader=None,
            serving=False,
            waiting_for=STARTING,
            replicas=replicas,
        )
        self.replica, self.revoked, self.pid = self._away, set(revoked), 0
        self.heard_at = time.monotonic()
        self._loop = asyncio.get_running_loop()
        self._link: Link[Answers] | None = None
        self._ids = itertools.count(1)
        self._waiting: dict[int, _Answer] = {}
        self._asks: Asks | None = None
        self._reads: list[tuple[int, Ref]] = []
        self._reading, self._crowded = 0, False

    def open(self, address: str) -> None:
        self._keeper = asyncio.create_task(keep_open(address, Answers, MAX_FRAME_BYTES, self._answered, self._lost))

    def close(self) -> None:
        self._keeper.cancel()

    async def at_work(self) -> bool:
        """Whether the store speaks, or at least computes. One that is paused, or stuck on its disk, does neither."""
        if self._link is None or time.monotonic() < self.heard_at + SILENT_S:
            return self._link is not None
        with contextlib.suppress(psutil.Error):
            store = psutil.Process(self.pid)
            for _ in range(10):
                if store.status() == psutil.STATUS_RUNNING:
                    return True
                await asyncio.sleep(0.01)
        return time.monotonic() < self.heard_at + SILENT_S

    def _answered(self, link: Link[Answers], message: Answers) -> None:
        self._link, self.heard_at, self.pid = link, time.monotonic(), message.pid
        self.replica = message.replica or self.replica
        self.revoked.update(message.revoked)
        for id, kind, data in message.answers:
            if answer := self._waiting.get(id):
                answer.put(kind, data)

    def _lost(self) -> None:
        self._link, self._asks, self._reads, self.pid = None, None, [], 0
        self.replica = msgspec.structs.replace(self._away, term=self.replica.term)
        failed = msgspec.msgpack.encode(Failed.of(self._unavailable("uncertain")))
        for answer in self._waiting.values():
            answer.put("failed", failed)

    def _unavailable(self, code: str = "no-quorum") -> Unavailable:
        return Unavailable(f"Replica {self.replica.replica} is waiting for: {STARTING}", code=code)

    def _next_frame(self) -> Asks:
        if self._asks is None:
            self._asks = Asks([], [], [], [])
            self._loop.call_soon(self._flush)
        return self._asks

    def _flush(self) -> None:
        asks, self._asks = self._asks, None
        if asks and self._link:
            self._link.send(asks)

    def _begin(self) -> tuple[int, _Answer]:
        if self._link is None:
            raise self._unavailable()
        id = next(self._ids)
        self._waiting[id] = answer = _Answer()
        return id, answer

    def tell(self, name: str, arguments: bytes) -> None:
        self._next_frame().others.append(Ask(next(self._ids), name, arguments))

    def _flush_reads(self) -> None:
        reads, self._reads = self._reads, []
        self._crowded = len(reads) > 1
        if reads and self._link:
            self._link.send(Asks(reads, [], [], []))

    async def read(self, ref: Ref) -> bytes:
        """A lone read goes at once. In a crowd it waits for a tick of the clock, which every API process shares."""
        id, answer = self._begin()
        if not self._reads:
            wait_s = -time.monotonic() % GATHER_S if self._reading or self._crowded else 0
            self._loop.call_later(wait_s, self._flush_reads)
        self._reads.append((id, ref))
        self._reading += 1
        try:
            return (await answer.take())[1]
        finally:
            self._reading -= 1
            del self._waiting[id]

    async def stream(self, name: str, arguments: bytes) -> AsyncGenerator[bytes]:
        """Ends without an error only if the store said that the answer is whole."""
        id, answer = self._begin()
        self._next_frame().others.append(Ask(id, name, arguments))
        kind = "piece"
        try:
            while kind == "piece":
                kind, data = await answer.take()
                if data:
                    yield data
                if kind == "piece":
                    self._next_frame().taken.append(id)
        finally:
            del self._waiting[id]
            if kind == "piece":
                self._next_frame().dropped.append(id)

    async def ask(self, name: str, arguments: bytes) -> bytes:
        return b"".join([piece async for piece in self.stream(name, arguments)])


class Proxy:
    """A `Service`. With `undecoded`, its answers are JSON in a `msgspec.Raw`, and good only for passing on."""

    def __init__(self, link: StoreLink, *, undecoded: bool = False) -> None:
        self._link, self._undecoded = link, undecoded

    def replica(self) -> ReplicaView:
        return self._link.replica

    def revoked(self, serial: str) -> bool:
        return serial in self._link.revoked

    def turned_away(self, peer: str, reason: str) -> None:
        self._link.tell("turned_away", method("turned_away").pack(peer, reason))

    async def read(self, ref: Ref) -> Any:
        return self._result("read", await self._link.read(ref))

    def _result(self, name: str, data: bytes) -> Any:
        return msgspec.Raw(data) if self._undecoded else msgspec.json.decode(data, type=method(name).answer)

    async def _ask(self, name: str, /, *in_order: Any, **named: Any) -> Any:
        return self._result(name, await self._link.ask(name, method(name).pack(*in_order, **named)))

    def _stream(self, name: str, /, *in_order: Any, **named: Any) -> AsyncGenerator[bytes]:
        return self._link.stream(name, method(name).pack(*in_order, **named))

    def __getattr__(self, name: str) -> Callable[..., Any]:
        return partial(self._stream if method(name).streams else self._ask, name)
