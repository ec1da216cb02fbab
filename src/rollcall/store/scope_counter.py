"""Counts scopes by state for `status`. That is its costly part, and it only shows progress."""

import asyncio
import time

from rollcall.core.ledger.world import World
from rollcall.core.queries import status
from rollcall.core.queries.scopes import Scopes
from rollcall.core.store.planner import is_settled

SHARE = 1 / 20  # Of the store's time, at most.
STEP_S = 0.003


class ScopeCounter:
    def __init__(self) -> None:
        self._phase: tuple[bool, bool] | None = None
        self._counts: dict[str, int] = {}
        self._fresh_until = 0.0
        self._recount: asyncio.Task[None] | None = None

    async def count(self, world: World) -> dict[str, int]:
        """A settled store is serving, so it counts in steps: a console's polling must not show in the reads' p99."""
        phase, start = (world.state.counting, is_settled(world)), time.monotonic()
        if phase == self._phase and start <= self._fresh_until:
            return self._counts
        if phase == self._phase and all(phase):
            self._recount = self._recount or asyncio.create_task(self._count_in_steps(world))
            await asyncio.shield(self._recount)
        else:
            self._phase, self._recount, self._counts = phase, None, status.scope_counts(world)
            self._fresh_until = start + (time.monotonic() - start) / SHARE
        return self._counts

    async def _count_in_steps(self, world: World) -> None:
        """Entries are applied between the steps, so each scope is counted as it stood at some time during the call."""
        task, spent_s, states = asyncio.current_task(), 0.0, list[str]()
        try:
            world.catch_up()
            scopes, start = Scopes(world), time.monotonic()
            names = scopes.names()
            while names and task is self._recount:
                world.catch_up()
                began = time.monotonic()
                while names:
                    states.append(scopes.get(names.pop()).state)
                    if time.monotonic() > began + STEP_S:
                        break
                spent_s += time.monotonic() - began
                await asyncio.sleep(0)
            if task is self._recount:  # Otherwise the phase has changed, and they have been counted since.
                self._counts, self._fresh_until = status.count_states(states), start + spent_s / SHARE
        finally:
            if task is self._recount:
                self._recount = None
