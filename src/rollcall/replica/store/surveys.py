"""Reads that may go through many rows. Each runs in a child, and the store only passes on what that has encoded."""

import asyncio
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import aclosing
from typing import BinaryIO, TypeVar, cast

import msgspec

from rollcall.model.errors import BadInput, Refused, RollcallError, Unavailable
from rollcall.model.requests import Filter
from rollcall.model.views import Listing, Problem
from rollcall.replica.decide.operator.standby import need_standby
from rollcall.replica.formats import snapshot
from rollcall.replica.queries import lists
from rollcall.replica.queries.forecast import rehearse
from rollcall.replica.rules.verdicts import foreign
from rollcall.replica.rules.world import World
from rollcall.replica.store import child

T = TypeVar("T")

MAX_CHILDREN = 3
MAX_CURSORS = 4
LONGEST_S = 300.0  # Its caller has left by then, and others wait for its place.
CURSOR_S = (
    600.0  # Unused for this long, a cursor ends. Its child keeps the old copy of each page that the store changes.
)
START = "start"
_ANSWER, _ERRORS = 255, (BadInput, Refused)


def _encoded(query: Callable[[], object]) -> bytes:
    """The first byte says whether it is an answer."""
    try:
        return bytes([_ANSWER]) + msgspec.json.encode(query())
    except _ERRORS as error:
        return bytes([isinstance(error, Refused)]) + msgspec.json.encode(Problem.of(error))


def _answer(encoded: bytes | bytearray | memoryview) -> msgspec.Raw:
    if encoded[0] != _ANSWER:
        raise _ERRORS[encoded[0]](**msgspec.structs.asdict(msgspec.json.decode(encoded[1:], type=Problem)))
    return msgspec.Raw(memoryview(encoded)[1:])


class _Cursor:
    """A list, held by a child at the log position of its first page."""

    def __init__(self, name: str, world: World, wanted: Filter, ended: Callable[[], object]) -> None:
        self.wanted, self.followed, self._ended = _terms(wanted), False, ended
        self.finished = False  # Its last page has been given, and it stays only for a retry.
        self._timer: asyncio.TimerHandle | None = None

        def prepare() -> Callable[[bytes], tuple[bytes, bool]]:
            selection = lists.Selection(world, wanted)

            def answer(question: bytes) -> tuple[bytes, bool]:
                offset, limit = map(int, question.split())
                after = f"{name}.{offset + limit}" if offset + limit < selection.total else ""
                encoded = _encoded(lambda: msgspec.structs.replace(selection.page(offset, limit), next=after))
                return bytes([not after]) + encoded, bool(offset or after)

            return answer

        self._child = child.Pinned(prepare)

    async def page(self, offset: int, limit: int) -> Listing:
        if self._timer:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(CURSOR_S, self.end)
        try:
            said = memoryview(await self._child.ask(b"%d %d" % (offset, limit)))
            self.finished = bool(said[0])
            return cast(Listing, _answer(said[1:]))
        finally:
            if self._child.ended:
                self.end()

    @property
    def busy(self) -> bool:
        return self._child.busy

    def end(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._child.end()
        self._ended()


def _terms(wanted: Filter) -> Filter:
    return msgspec.structs.replace(wanted, cursor="", limit=1)


def _expired() -> RollcallError:
    message = "This cursor has ended: it went unused for too long, newer ones displaced it, or its replica restarted."
    return Refused(message, code="cursor-expired", next_step="List again from the start.")


class Surveys:
    def __init__(self, world: Callable[[], Awaitable[World]], replica: Callable[[], int]) -> None:
        """`world` waits for a linearizable read."""
        self._confirmed, self._replica, self._turn = world, replica, asyncio.Lock()
        self._children = asyncio.Semaphore(MAX_CHILDREN)
        self._cursors: dict[str, _Cursor] = {}  # The least recently used first.

    async def _world(self) -> World:
        """Each waits for the log by itself, so that reads pass between two forks."""
        async with self._turn:
            return await self._confirmed()

    async def ask(self, query: Callable[[World], T]) -> T:
        """The answer stays JSON."""
        async with self._children:
            world = await self._world()

            def work(out: BinaryIO) -> None:
                out.write(_encoded(lambda: query(world)))

            try:
                async with asyncio.timeout(LONGEST_S):
                    return cast(T, _answer(await child.collect(work)))
            except TimeoutError:
                raise Unavailable(f"This replica gave up on the answer after {LONGEST_S:.0f} s.") from None

    async def listing(self, wanted: Filter) -> Listing:
        lists.check(wanted)
        if not wanted.cursor:
            return await self.ask(lambda world: lists.listing(world, wanted))
        if wanted.cursor == START:
            async with self._children:
                return await self._start(await self._world(), wanted).page(0, wanted.limit)
        name, _, offset = wanted.cursor.rpartition(".")
        if (replica := name.partition(".")[0]) != str(self._replica()):
            raise Unavailable(f"Only replica {replica} has this cursor.", code="other-replica")
        if not (cursor := self._cursors.get(name)):
            raise _expired()
        if cursor.wanted != _terms(wanted):
            raise BadInput("A cursor needs the same kind and filters as its first page.")
        cursor.followed, self._cursors[name] = True, self._cursors.pop(name)
        return await cursor.page(int(offset), wanted.limit)

    def _start(self, world: World, wanted: Filter) -> _Cursor:
        """A finished one makes room first. Then one that nobody has followed, so a page that keeps reloading
        displaces no script."""
        if len(self._cursors) >= MAX_CURSORS:
            min(
                self._cursors.values(), key=lambda each: (each.busy or not each.finished, each.followed, each.busy)
            ).end()
        name = f"{self._replica()}.{secrets.token_hex(8)}"
        cursor = self._cursors[name] = _Cursor(name, world, wanted, lambda: self._cursors.pop(name, None))
        return cursor

    async def snapshot(self) -> AsyncIterator[bytes]:
        async with self._children:
            world = await self._world()
            async with aclosing(child.stream(lambda out: snapshot.write(world, out))) as chunks:
                async for chunk in chunks:
                    yield chunk

    async def export(self, *, forecast: bool = False) -> AsyncIterator[bytes]:
        async with self._children:
            world = await self._world()
            if forecast:
                need_standby(world)
            if not (world.state.epoch.ordered and world.state.backup.is_in):
                message = "There is nothing whole to export until a rebuild is ordered and its backup is in."
                raise Refused(message, code="not-rebuilt", next_step="Run `rollcall rebuild`.")
            if evidence := foreign.once_reported(world):  # Mixed with the reports, it would pass for this cloud's.
                message = "Nothing is exported while the backup seems to be of another cloud."
                raise Refused(message, code="foreign-backup", evidence=evidence, next_step="See `rollcall queue`.")

            def work(out: BinaryIO) -> None:
                from rollcall.replica.store import archive  # Only this child needs Arrow.

                if forecast:
                    rehearse(world)
                archive.write(world, out, forecast=forecast)

            async with aclosing(child.stream(work)) as chunks:
                async for chunk in chunks:
                    yield chunk
