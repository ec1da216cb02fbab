"""The store's end of its links to the API processes. It runs on the rules' thread, so it does as little as it can."""

import asyncio
import os
from collections.abc import Callable, Collection, Coroutine, Sequence
from contextlib import aclosing
from functools import partial
from typing import Any, Protocol

import msgspec

from rollcall.common.growth import Mark
from rollcall.common.net.link import Link
from rollcall.model.protocol.api import MAX_FRAME_BYTES, PIECE_BYTES, PIECES_AHEAD, Answers, Ask, Asks, Failed, Kind
from rollcall.model.requests import Ref
from rollcall.model.views import Reading, ReplicaView
from rollcall.replica.api.methods import method, presentable

NEWS_EVERY_S = 0.1
_encode = msgspec.json.Encoder().encode  # As cheap as MessagePack, and nobody has to convert it.


class Served(Protocol):
    """The store. It also has `Service`'s methods, which may return their answer as JSON in a `msgspec.Raw`."""

    def replica(self) -> ReplicaView: ...
    def revocations(self) -> Collection[str]: ...
    async def read_together(self, refs: Sequence[Ref]) -> Sequence[Reading | Exception]: ...


def _failed(id: int, error: Exception, request: str) -> tuple[int, Kind, bytes]:
    return id, "failed", msgspec.msgpack.encode(Failed.of(presentable(error, request)))


class _Caller:
    """One API process."""

    def __init__(self, store: Served, flush_soon: Callable[[], None], gone: Callable[["_Caller"], None]) -> None:
        self.link = Link[Asks](Asks, MAX_FRAME_BYTES, self._asked, lambda _: flush_soon(), lambda _: gone(self))
        self._store, self._flush_soon = store, flush_soon
        self._answers: list[tuple[int, Kind, bytes]] = []
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._room: dict[int, asyncio.Semaphore] = {}
        self._told_replica: ReplicaView | None = None
        self._told_revoked, self._revoked_mark = set[str](), Mark()

    def flush(self, replica: ReplicaView, revoked: Collection[str], anyway: bool) -> None:
        new = [] if self._revoked_mark.fits(revoked) else list(set(revoked) - self._told_revoked)
        changed = replica if replica != self._told_replica else None
        if self.link.open and (anyway or new or changed or self._answers):
            answers, self._answers, self._told_replica = self._answers, [], replica
            self._told_revoked.update(new)
            self._revoked_mark = Mark(revoked)
            self.link.send(Answers(os.getpid(), changed, new, answers))

    def drop_all(self) -> None:
        for task in self._tasks.values():
            task.cancel()

    def _asked(self, _: Link[Asks], asks: Asks) -> None:
        for of_scopes in (False, True):  # Those wait until every key is judged.
            if reads := [read for read in asks.reads if (read[1].kind == "scope") == of_scopes]:
                self._start(-reads[0][0], self._read(reads))  # No one caller can drop them all.
        for ask in asks.others:
            self._start(ask.id, self._serve(ask))
        for id in asks.taken:
            if room := self._room.get(id):
                room.release()
        for id in asks.dropped:
            if task := self._tasks.get(id):
                task.cancel()

    def _start(self, id: int, work: Coroutine[Any, Any, None]) -> None:
        self._tasks[id] = task = asyncio.create_task(work)
        task.add_done_callback(partial(self._ended, id))

    def _ended(self, id: int, _: object) -> None:
        del self._tasks[id]
        self._room.pop(id, None)

    async def _read(self, reads: list[tuple[int, Ref]]) -> None:
        try:
            results = await self._store.read_together([ref for _, ref in reads])
        except Exception as error:
            results = [presentable(error, "read")] * len(reads)
        self._answers += (
            _failed(id, result, "read") if isinstance(result, Exception) else (id, "end", _encode(result))
            for (id, _), result in zip(reads, results, strict=True)
        )
        self._flush_soon()

    async def _serve(self, ask: Ask) -> None:
        try:
            last = await self._run(ask)
            self._answers.append((ask.id, "end", last))
        except Exception as error:
            self._answers.append(_failed(ask.id, error, ask.method))
        self._flush_soon()

    async def _run(self, ask: Ask) -> bytes:
        """Sends what needs pieces, and returns the rest."""
        called = method(ask.method)
        in_order, named = called.unpack(ask.arguments)
        result = getattr(self._store, ask.method)(*in_order, **named)
        if called.streams:
            async with aclosing(result) as chunks:
                async for chunk in chunks:
                    await self._send_pieces(ask.id, chunk)
            return b""
        if isinstance(result, Coroutine):
            result = await result
        encoded = result if isinstance(result, msgspec.Raw) else _encode(result)
        if len(encoded) <= PIECE_BYTES:
            return bytes(encoded)
        await self._send_pieces(ask.id, encoded)
        return b""

    async def _send_pieces(self, id: int, data: bytes | msgspec.Raw) -> None:
        room, view = self._room.setdefault(id, asyncio.Semaphore(PIECES_AHEAD)), memoryview(data)
        for at in range(0, len(view), PIECE_BYTES):
            await room.acquire()
            self._answers.append((id, "piece", bytes(view[at : at + PIECE_BYTES])))
            self._flush_soon()


class Bridge:
    def __init__(self, store: Served) -> None:
        self._store, self._loop = store, asyncio.get_running_loop()
        self._callers: set[_Caller] = set()
        self._due = False

    async def start(self, address: str) -> "Bridge":
        self._server = await self._loop.create_unix_server(self._accept, address)
        self._tick()
        return self

    def close(self) -> None:
        self._server.close()
        self._timer.cancel()
        for caller in list(self._callers):
            caller.link.close()

    def _accept(self) -> Link[Asks]:
        self._callers.add(caller := _Caller(self._store, self._flush_soon, self._gone))
        return caller.link

    def _gone(self, caller: _Caller) -> None:
        self._callers.discard(caller)
        caller.drop_all()

    def _tick(self) -> None:
        self._timer = self._loop.call_later(NEWS_EVERY_S, self._tick)
        self._flush(anyway=True)

    def _flush_soon(self) -> None:
        if not self._due:
            self._due = True
            self._loop.call_soon(self._flush)

    def _flush(self, anyway: bool = False) -> None:
        self._due = False
        replica, revoked = self._store.replica(), self._store.revocations()
        for caller in self._callers:
            caller.flush(replica, revoked, anyway)
