"""Agents that keep their connection, but do not finish a roll call: a scan or a disk hangs, or events are always lost.

Everything that needs a roll call would wait for one for ever. So after a time it is called overdue, and counts as
silent until it has answered. That can only turn answers into `unknown`.
"""

from dataclasses import dataclass

import numpy as np

from rollcall.replica.facts import entries
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.rules.cover.cover import STORM_HOSTS
from rollcall.replica.rules.cover.roll import OWING
from rollcall.replica.rules.world import World

LOOK_EVERY_S = 1.0
OVERDUE_S = 15.0
CALM_S = 5.0  # While most hosts lag, or some keep catching up, it is the store that is slow,
LONGEST_S = 120.0  # but that excuses nobody for longer than this.


@dataclass(slots=True)
class _Lag:
    since: float
    round: int  # The last call that it had answered then.
    has_reported: bool


class Laggards:
    """Lives for one term of leadership."""

    def __init__(self, now: float) -> None:
        self._looked_at = self._caught_up_at = now
        self._round = 0  # The last call of everyone, when it last looked.
        self._lags: dict[int, _Lag] = {}  # By source.
        self._allowed_s: dict[int, float] = {}  # For those that were overdue, and turned out to be only slow.

    def plan(self, world: World, now: float, slowness: float) -> list[entries.Planned]:
        if now < self._looked_at + LOOK_EVERY_S or not world.state.epoch.ordered or world.state.granting:
            return []
        if now > self._looked_at + CALM_S or world.cover.in_storm():
            self._caught_up_at = now
        self._looked_at = now
        self._forget(world, now)
        for source in () if world.cover.in_storm() else _behind(world, self._round):
            self._lags.setdefault(source.id, _Lag(now, source.round, source.reachable))
        self._round = world.state.fleet.round
        sources, statuses = world.state.fleet.sources, world.cover.statuses()
        connected = statuses["connected"] + statuses["reported"] + statuses["covered"]
        lagging = sum(not sources[id].overdue and now > lag.since + CALM_S for id, lag in self._lags.items())
        is_calm = now >= self._caught_up_at + CALM_S and 2 * lagging <= connected
        late = [
            id
            for id, lag in self._lags.items()
            if now > lag.since + (self._allowed_s.get(id, OVERDUE_S) if is_calm else LONGEST_S * slowness)
            and not sources[id].overdue
        ]
        return [entries.Overdue(late)] if late else []

    def _forget(self, world: World, now: float) -> None:
        for id, lag in list(self._lags.items()):
            source, waited = world.state.fleet.sources[id], now - lag.since
            has_answered = source.covered and source.round > lag.round
            if waited > CALM_S and (has_answered or (source.reachable and not lag.has_reported)):
                self._caught_up_at = now
            if has_answered and waited > OVERDUE_S:
                self._allowed_s[id] = min(2 * waited, LONGEST_S)
            if source.reachable and not lag.has_reported:  # Its answer needs another scan, which takes as long.
                lag.since, lag.has_reported = now, True
            if has_answered or not source.gateway or source.quiet or source.lapse:
                del self._lags[id]


def _behind(world: World, earlier: int) -> list[Source]:
    """Those that owe a baseline, or an answer to the last call of everyone.

    Just after a call that is the whole fleet. So of a crowd, only those count that owe one to the `earlier` call."""
    roll = world.cover.roll()
    rounds = np.array(roll.rounds)
    places = np.flatnonzero(rounds < np.maximum(roll.baselines, world.state.fleet.round))
    if len(places) > STORM_HOSTS:
        places = places[rounds[places] < earlier]
    hosts = [*map(roll.names.__getitem__, places.tolist()), *roll.marked(OWING)]
    sources = (source for host in hosts for source in world.topology.sources[host])
    return [source for source in sources if source.session and not source.quiet]
