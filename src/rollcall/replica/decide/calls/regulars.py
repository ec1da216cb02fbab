"""Hosts that were covered, were lost for a moment, and are on their way back.

In a large fleet there are always a few. A silent host does not keep the store from being settled, so these must not
either. That decides no verdict: cover and proofs wait for them as for any other. See journal/crowds.md.
"""

import numpy as np

from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.rules.cover.roll import NEVER, OWING
from rollcall.replica.rules.world import World

FEW = 0.01  # Of all hosts.


def only_they_owe(world: World) -> bool:
    roll = world.cover.roll()
    few = roll.owing <= FEW * len(world.topology.hosts)
    return few and all(source.counted for source in _sources(world, roll.marked(OWING)))


def only_they_lag(world: World) -> bool:
    """Whether all the others have answered one call that came after every baseline but these hosts' latest."""
    roll, few = world.cover.roll(), FEW * len(world.topology.hosts)
    if few < 1 or roll.owing + roll.statuses()["reported"] > few:
        return False
    baselines, rounds = np.array(roll.baselines), np.array(roll.rounds)
    called = int(rounds[rounds > baselines].min(initial=NEVER))
    late = np.flatnonzero((baselines >= called) | (rounds <= baselines))
    if called == NEVER or len(late) + roll.owing > few:
        return False
    earliest = int(baselines[baselines > 0].min())  # A window that ends before this may be of an earlier generation.
    return all(
        any(window.baseline < called and window.round > earliest for window in source.windows)
        for source in _sources(world, [*map(roll.names.__getitem__, late.tolist()), *roll.marked(OWING)])
    )


def _sources(world: World, hosts: list[str]) -> list[Source]:
    return [source for host in hosts for source in world.topology.sources[host]]
