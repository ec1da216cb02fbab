"""A standby's leader takes its readiness every few minutes and logs the figures, for the metrics and the history."""

import asyncio
import time
from contextlib import suppress
from math import inf

import msgspec

from rollcall.model.errors import RollcallError
from rollcall.replica.decide.planner import is_settled
from rollcall.replica.facts import entries
from rollcall.replica.facts.state import State
from rollcall.replica.queries import readiness
from rollcall.replica.store.driver import Driver
from rollcall.replica.store.surveys import Surveys

LOOK_EVERY_S = 1.0
EVERY_S = 300.0
SETTLING_S = 120.0  # Agents that are only coming back, as after a restart, should not count as silent.
REST_FACTOR = 10  # So that sampling takes no more than a tenth of a core.


def _has_news(state: State) -> bool:
    """A backup or a decision has come since the last sample."""
    standby = state.standby
    latest = [each.index for each in standby.arrivals[-1:]] + [each.index for each in state.audit.decisions[-1:]]
    return not standby.samples or standby.samples[-1].index < max(standby.since, *latest, 0)


async def keep_sampling(driver: Driver, surveys: Surveys, key: str) -> None:
    node, sampled_at, due_since = driver.node, -inf, inf
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        now, state = time.monotonic(), node.world.state
        if not (node.status.role == "leader" and state.stands_by and (now > sampled_at + EVERY_S or _has_news(state))):
            due_since = inf
            continue
        due_since = min(due_since, now)
        if (state.awaits_vouching or not is_settled(node.world)) and now < due_since + SETTLING_S:
            continue
        with suppress(RollcallError, OSError):  # The age of the last sample shows a failure that lasts.
            encoded = await surveys.ask(lambda world: readiness.sample(world, time.time(), key))
            node.propose(msgspec.json.decode(msgspec.json.encode(encoded), type=entries.Sampled), time.time())
            sampled_at, due_since = now, inf
        await asyncio.sleep(min(REST_FACTOR * (time.monotonic() - now), EVERY_S))
