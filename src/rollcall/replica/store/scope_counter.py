"""Counts scopes by state for `status`. That is its costly part and only shows progress, so few callers wait for it."""

import asyncio
import time
from collections import Counter
from collections.abc import Iterator

from rollcall.replica.decide.planner import is_settled
from rollcall.replica.queries import status
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.moves import tracker
from rollcall.replica.rules.world import World
from rollcall.replica.store.driver import is_gathering

SHARE = 1 / 20  # Of the store's time, at most.
STEP_S = 0.003
KEYS_PER_STEP = 100
FEW = 100  # Racks and subnets. A caller waits for these to be counted.
PUT_OFF_S = 10.0  # Most rebuilds have settled by then, and would only be delayed by a count that is out of date.
HOSTS_PER_PAUSE_S = 20_000  # A large store that has just settled first serves the requests that have waited for that.
FOLLOW_S = 3.0  # If news of traces keeps coming for this long, no more is waited for.


def _are_few(world: World) -> bool:
    return len(world.topology.racks) + len(world.topology.subnet_names()) <= FEW


def _phase(world: World) -> tuple[bool, bool, int]:
    return world.state.reports_count, is_settled(world), world.state.handback.closed


def _work(world: World, counts: Counter[str]) -> Iterator[bool]:
    """After each step: whether some are counted as open only because traces were left to follow."""
    deadline = time.monotonic() + FOLLOW_S
    while world.cover.progress().answered() and time.monotonic() < deadline:
        if world.judge(KEYS_PER_STEP) and not tracker.of(world).step():
            break
        yield False
    for state in (scopes := Scopes(world, hasty=True, brief=True)).states():
        counts[state] += 1
        yield scopes.gave_up
        while not (world.judge(0) or is_gathering(world) or world.judge(KEYS_PER_STEP)):
            yield scopes.gave_up


class ScopeCounter:
    def __init__(self) -> None:
        self._phase: tuple[bool, bool, int] | None = None
        self._counts = status.count_states(())
        self._behind = True
        self._is_first = True  # No count has begun since the store settled.
        self._fresh_until = 0.0
        self._recount: asyncio.Task[None] | None = None

    async def count(self, world: World) -> tuple[dict[str, int], bool]:
        """The last count that was finished, and whether that was in an earlier phase."""
        if (phase := _phase(world)) != self._phase:
            self._phase, self._recount, self._fresh_until, self._behind = phase, None, 0.0, True
        if not self._recount and time.monotonic() > self._fresh_until:
            self._recount = asyncio.create_task(self._count_in_steps(world))
        if self._recount and _are_few(world):
            await asyncio.shield(self._recount)
        return self._counts, self._behind

    async def _count_in_steps(self, world: World) -> None:
        """Entries are applied between the steps, so each scope is counted as it stood at some time during the call."""
        task, spent_s, counts = asyncio.current_task(), 0.0, Counter[str]()
        try:
            if world.state.reports_count and (is_gathering(world) or self._is_first) and not _are_few(world):
                pause_s = PUT_OFF_S if is_gathering(world) else len(world.topology.hosts) / HOSTS_PER_PAUSE_S
                await asyncio.sleep(pause_s)
                if task is not self._recount or world.cover.behind or _phase(world) != self._phase:
                    return
            start = began = time.monotonic()
            self._is_first = is_gathering(world)
            behind = False
            for gave_up in _work(world, counts):
                behind |= gave_up
                if (now := time.monotonic()) > began + STEP_S:
                    spent_s += now - began
                    # Each answer to a roll call spoils what the steps have worked out, and they would delay it.
                    await asyncio.sleep((now - began) / SHARE if is_gathering(world) and not _are_few(world) else 0)
                    while world.cover.behind and task is self._recount:
                        await asyncio.sleep(STEP_S)
                    if task is not self._recount:  # The phase has changed.
                        return
                    began = time.monotonic()
            spent_s += time.monotonic() - began
            if task is self._recount:
                self._counts, self._behind = status.count_states(counts.elements()), behind
                self._fresh_until = start + spent_s / SHARE * (not behind)
        finally:
            if task is self._recount:
                self._recount = None
