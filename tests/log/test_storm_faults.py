"""A storm of 500 MiB, whose stores set the pace, beside a replica or a network that is worse than the rest."""

from collections import deque

import pytest

from rollcall.model.protocol.log import Committed
from tests.log.fakes import FakeFolder
from tests.log.test_spread import LINK, PIECE, Storm, started, terms

PIECES = 1000
STORE_RATE = 0.6 * LINK


class TimedStore:
    """Takes as long over an entry as its size says."""

    def __init__(self, machine):
        self._machine, self._store, self._waiting = machine, machine.store, deque()
        self._apply, machine.store.take = machine.store.take, self._receive

    def _receive(self, message):
        if not isinstance(message, Committed):
            return self._apply(message)
        idle = not self._waiting
        self._waiting += message.entries
        return self._begin() if idle else None

    def _begin(self):
        self._machine.clock.after(len(self._waiting[0].data) / STORE_RATE, self._finish)

    def _finish(self):
        if self._machine.node and self._machine.store is self._store:
            entry = self._waiting.popleft()
            if self._waiting:
                self._begin()
            self._machine._step(self._machine.node, self._apply, Committed([entry]))


def timed():
    cluster, machines = started()
    for machine in machines:
        TimedStore(machine)
    return cluster, machines


def lateness(storm, meanwhile=0):
    """Against the stores' own time."""
    return meanwhile + storm.run() - storm.size / STORE_RATE


def test_a_sound_cluster_keeps_its_stores_busy():
    cluster, machines = timed()
    assert lateness(Storm(cluster, machines, PIECES)) < 0.5


@pytest.mark.parametrize("disk", ["empty", "kept"])
def test_a_replica_that_starts_again_in_mid_storm_catches_up_and_holds_up_nobody(disk):
    cluster, (*others, last) = timed()
    before = (storm := Storm(cluster, others, PIECES)).run(5)
    last.kill()
    if disk == "empty":
        last.folder = FakeFolder()
    last.start()
    TimedStore(last)
    assert lateness(storm, before) < 0.5
    assert cluster.clock.run(PIECES * PIECE / STORE_RATE, lambda: last.store.index == len(cluster.entries))
    assert terms(cluster) == 1


@pytest.mark.parametrize("place", [0, 1])
def test_a_replica_with_a_tenth_of_the_bandwidth_does_not_set_the_pace(place):
    cluster, machines = timed()
    cluster.network.bytes_per_s[machines.pop(place).number] = LINK / 10
    assert lateness(Storm(cluster, machines, PIECES)) < 2.5  # It takes two seconds to tell.


def far_apart(cluster, round_trip_s):
    carry, site = cluster.network._carry, (0, 0, 1, 1, 2)
    cluster.network._carry = lambda a, b, *rest: cluster.clock.after(
        round_trip_s / 2 * (site[a] != site[b]), carry, a, b, *rest
    )
    for machine in cluster.machines:
        spread = machine.node.raft.spread
        spread.round_trips = {
            other: round_trip_s * (site[other] != site[machine.number]) for other in spread.round_trips
        }


def test_three_sites_keep_the_stores_busy():
    cluster, machines = timed()
    far_apart(cluster, 0.02)
    assert lateness(Storm(cluster, machines, PIECES)) < 0.5


def test_three_sites_keep_the_links_full_if_the_stores_are_quick():
    cluster, machines = started()
    far_apart(cluster, 0.04)
    assert (storm := Storm(cluster, machines, PIECES)).run() < 1.1 * 0.8 * storm.size / LINK
