"""The roll call before a step of a plan: its respondents must have answered since the step's turn came.

Steps that run side by side share one call, for a few seconds.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field

from rollcall.replica.facts import clock, effects
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.rules.grants.grounds import Respondents
from rollcall.replica.rules.world import World

FRESH_S = 5.0  # From the first step that a call has let pass.
WATCH_S = 1.0  # Between the calls of a kept side, while the step that rests on it is at its agent.
PATIENCE_S = 60.0  # A step that has waited this long lapses.


@dataclass(slots=True)
class LastCall:
    """Only the leader knows of it, so the next one calls again."""

    index: int = 0  # Only answers to calls from here on count. 0: a new one is due.
    used_at: float | None = None
    waits_since: float | None = None  # None: the next step waits only for those before it.
    checked: int = 0  # The steps under way still had their grounds at this index.
    outwaited: bool = False  # The respondents have answered, and the step's own host has not.
    lagged: int = -1  # The place of the step for which they have been called a second time.
    watched_at: float = 0.0
    # After the last step. See `migrations.confirm`.
    leaders: list[int] | None = None  # The places of the holds that may have frozen a migration.
    why_waking: str = ""
    woken: set[tuple[int, int]] = field(default_factory=set)  # Sources and their sessions.


def awaited(world: World, call: LastCall, respondents: Respondents, ruling: Ruling, *, everyone: bool) -> str:
    """Call those who have yet to answer, and name one. With `everyone`, one call serves many steps."""
    state, windows = world.state, respondents.windows
    if silent := windows.missing + windows.attested:
        call.index = 0  # The others' answers will be old by the time that it is back.
        return silent[0]
    if not call.index or (call.used_at is not None and clock.now(state) > call.used_at + FRESH_S):
        call.index, call.used_at = state.index + 1, None
    if windows.answered(call.index - 1):
        call.used_at = clock.now(state) if call.used_at is None else call.used_at
        return ""
    sources = sorted(filter(None, map(world.topology.agent, respondents.hosts or ())), key=lambda source: source.round)
    if state.fleet.round < call.index:
        uncalled = [source.host for source in sources if source.called < call.index]
        if (hosts := None if everyone or respondents.hosts is None else uncalled) != []:
            ruling.effects.append(effects.Called(hosts))
    return sources[0].host if sources else "every host"


def lags(world: World, call: LastCall, source: Source, place: int, ruling: Ruling) -> bool:
    """Whether a step's own host has yet to answer. It is called too, so that no step waits at a host that is busy."""
    if call.lagged == place or not call.index or source.round >= call.index:
        return False
    if max(source.called, world.state.fleet.round) < call.index:
        ruling.effects.append(effects.Called([source.host]))
    return True


def watch(world: World, call: LastCall, hosts: Iterable[str], ruling: Ruling) -> None:
    """Call again those that have answered. Otherwise only their next poll could take a step back."""
    if clock.now(world.state) >= call.watched_at + WATCH_S:
        call.watched_at, sources = clock.now(world.state), filter(None, map(world.topology.agent, sorted(set(hosts))))
        if idle := [source.host for source in sources if source.reachable and source.round >= source.called]:
            ruling.effects.append(effects.Called(idle))


def is_pausing(world: World, host: str) -> bool:
    """It is connected, and is likely to answer again soon."""
    source = world.topology.agent(host)
    return bool(source and source.session and not source.reachable)
