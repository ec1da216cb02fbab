"""Watches the store from outside, through the public API, and times when it has settled."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from rollcall.client.aio import AsyncClient
from rollcall.drill.reach import Reach
from rollcall.drill.waiting import Clock, some
from rollcall.model.errors import RollcallError
from rollcall.model.views import HostView, Status

_POLL_S = 0.025  # Between polls; the replicas take turns.
_UNLIKELY_S, _BEFORE_S = 2, 0.3  # Between one replica's polls: when it cannot be settled yet, and before the order.
_LEADER_S = 0.05
_ANSWERING = ("connected", "reported", "covered")


def _describe(status: Status) -> str:
    hosts = ", ".join(f"{count} {name}" for name, count in status.hosts.items() if name not in ("fenced", "expected"))
    calls = f"roll call {status.round}, of which all have answered {status.answered}"
    parts = f"{len(status.backup_missing)} parts of the backup to come"
    return f"the store, {status.phase} at {status.index}: {hosts}; {parts}; {calls}"


@dataclass
class Watch:
    """The first moment after `since` at which the store is seen to be settled."""

    since: float
    also: Callable[[], bool] = lambda: True
    seen: float | None = None
    said: float | None = None  # When `status` first said so. `seen` also needs every agent covered at once.


@dataclass
class Monitor:
    client: AsyncClient
    clock: Clock
    reach: Reach
    likely: Callable[[], bool]  # Whether the drill knows of nothing that keeps the store from being settled.
    leader: int = 0  # The last one known.
    heard_from: int = 0  # How many agents the store last listed as connected.
    awaited: str = "a status"  # What kept the store from being seen settled, when last asked.
    _term: int = -1
    _serving: set[str] = field(default_factory=set)
    _watches: list[Watch] = field(default_factory=list)
    _confirming: bool = False
    _confirm_anyway_at: float = 1

    async def run(self, *, follow_leader: bool) -> None:
        """Each replica has a poller of its own, so one that is paused or cut off delays nothing."""
        async with contextlib.AsyncExitStack() as clients, asyncio.TaskGroup() as tasks:
            for turn, server in enumerate(self.client.config.servers):
                client = await clients.enter_async_context(self.client.only(server, timeout_s=10))
                tasks.create_task(self._poll(client, turn))
                if follow_leader:
                    tasks.create_task(self._follow_leader(client))

    def watch(self, watch: Watch) -> Watch:
        self._watches.append(watch)
        return watch

    def not_serving(self) -> list[str]:
        return [server for server in self.client.config.servers if server not in self._serving]

    def uncovered(self, hosts: Iterable[HostView]) -> set[str]:
        """Reachable agents that have not reported and answered a roll call. An operator's word takes one out."""
        done = (view.host for view in hosts if view.status in ("covered", "retired", "clone") or view.attested)
        return set(self.reach.at(max(self.clock.in_script(), 0))).difference(done)

    def unsettled(self, status: Status, hosts: list[HostView]) -> str:
        """What still differs between the store's picture of the agents and the drill's."""
        reachable = self.reach.at(self.clock.in_script())
        unnoticed = [view.host for view in hosts if view.status in _ANSWERING and view.host not in reachable]
        return (
            some(self.uncovered(hosts), "reachable agents to be covered")
            or some(unnoticed, "silent agents to be noticed")
            or (
                ""
                if status.settled and not status.returning
                else f"the store to call itself settled (it is {status.phase})"
            )
        )

    async def _follow_leader(self, client: AsyncClient) -> None:
        while True:
            with contextlib.suppress(RollcallError):
                view = await client.replica()
                if view.leader is not None and view.term >= self._term:
                    self.leader, self._term = view.leader, view.term
            await asyncio.sleep(_LEADER_S)

    async def _poll(self, client: AsyncClient, turn: int) -> None:
        """`status` costs the store time for every host, so ask often only when the answer could be "settled"."""
        period, last_asked, rest_until = _POLL_S * len(self.client.config.servers), -math.inf, 0.0
        while True:
            await asyncio.sleep(period - (time.monotonic() - turn * _POLL_S) % period + 0.001)
            now, waiting = time.monotonic(), self._waiting(self.clock.now())
            if now < rest_until or (self.clock.now() >= 0 and not waiting):
                continue
            if now < last_asked + (_UNLIKELY_S if waiting else _BEFORE_S) and not (waiting and self.likely()):
                continue
            last_asked = now
            with contextlib.suppress(RollcallError):
                status = await client.status()
                if not status.stale:
                    rest_until = time.monotonic() + min(2 * (time.monotonic() - now), _UNLIKELY_S / 4)
                    self._serving.add(client.preferred)
                    self.heard_from = sum(status.hosts.get(name, 0) for name in (*_ANSWERING, "clone"))
                    self.awaited = _describe(status)
                    is_rebuilt = status.settled and status.phase not in ("standby", "observing")
                    for watch in waiting if is_rebuilt else ():
                        watch.said = watch.said or self.clock.stamp()
                    if is_rebuilt and not status.returning:
                        await self._confirm(client, status, waiting)

    def _waiting(self, now: float) -> list[Watch]:
        return [watch for watch in self._watches if watch.seen is None and watch.since <= now]

    async def _confirm(self, client: AsyncClient, status: Status, watches: list[Watch]) -> None:
        waiting, asked = [watch for watch in watches if watch.seen is None and watch.also()], self.clock.now()
        # The list of hosts is long, so ask for it only when the counts make it worthwhile, or now and then.
        plausible = status.hosts.get("covered", 0) >= len(self.reach.at(self.clock.in_script()))
        if not waiting or self._confirming or not (plausible or asked >= self._confirm_anyway_at):
            return
        self._confirming, self._confirm_anyway_at = True, asked + 0.5
        release = asyncio.get_running_loop().call_later(0.5, setattr, self, "_confirming", False)
        try:
            hosts = await client.hosts()
        finally:
            release.cancel()
            self._confirming = False
        if lack := some(self.uncovered(hosts), "reachable agents to be covered"):
            self.awaited = lack
        else:
            for watch in waiting:
                watch.seen = watch.seen or self.clock.stamp()
