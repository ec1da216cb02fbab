"""What an API process can say of its replica, also when the store is loading, restarting or stuck."""

import asyncio
import time

import msgspec

from rollcall.model.errors import Unavailable
from rollcall.model.views import ReplicaView, Status
from rollcall.replica.api.board import STALLED_S, Board
from rollcall.replica.api.methods import method
from rollcall.replica.api.proxy import StoreLink

PATIENCE_S = 2.0  # With a store that says nothing at all.


def _nothing_known(replica: ReplicaView) -> Status:
    blank = {field.name: field.type for field in msgspec.structs.fields(Status) if field.required}
    known = {"replica": replica, "stale": True, "phase": "empty", "cloud": "blocked"}
    return Status(**{name: known[name] if name in known else kind() for name, kind in blank.items()})  # type: ignore[arg-type]


class Standing:
    def __init__(self, link: StoreLink, board: Board) -> None:
        self._link, self._board = link, board
        self._last_status = b""
        self._beat()

    def close(self) -> None:
        self._timer.cancel()

    def _beat(self) -> None:
        self._board.beat()
        self._timer = asyncio.get_running_loop().call_later(STALLED_S / 5, self._beat)

    @property
    def pid(self) -> int:
        return self._link.pid

    def _silent(self) -> bool:
        return time.monotonic() > self._link.heard_at + PATIENCE_S

    async def _ask(self, name: str) -> bytes | None:
        """None if the store is away, or falls silent."""
        asked = asyncio.ensure_future(self._link.ask(name, method(name).pack()))
        try:
            while not asked.done():
                await asyncio.wait([asked], timeout=PATIENCE_S / 8)
                if not asked.done() and self._silent():
                    return None
            return asked.result()
        except Unavailable:
            if self._link.pid:
                raise
            return None
        finally:
            asked.cancel()

    async def store_answers(self) -> bool:
        """This also brings `replica` up to date."""
        return await self._ask("replica") is not None

    def replica(self) -> ReplicaView:
        if self._link.pid and self._silent():
            waiting_for = f"its store, which has said nothing for {time.monotonic() - self._link.heard_at:.0f} s"
            return msgspec.structs.replace(self._link.replica, serving=False, waiting_for=waiting_for)
        return self._link.replica

    async def working(self) -> bool:
        """Whether a request that is under way here is worth waiting for, whichever API process has it."""
        return self._link.replica.serving and self._board.all_beat() and await self._link.at_work()

    async def status(self) -> Status | msgspec.Raw:
        """The store's own, or else the last that it gave this process, marked stale."""
        if fresh := await self._ask("status"):
            self._last_status = fresh
            return msgspec.Raw(fresh)
        if not self._last_status:
            return _nothing_known(self.replica())
        last = msgspec.json.decode(self._last_status, type=Status)
        return msgspec.structs.replace(last, replica=self.replica(), stale=True)
