"""The leader commits bulk as fast as the stores apply it, and waits only so long for a slower one."""

from collections import deque
from dataclasses import replace

import pytest

from rollcall.model.protocol.log import Applied, Committed
from tests.log.simulation import TUNING
from tests.log.test_scenarios import started

PACE_BYTES = 1500
ENTRY_S = 0.01
ROOMY = {name: 10**7 for name in dir(TUNING) if name.endswith("_bytes")}


class SlowStore:
    """Takes a fixed time over each entry."""

    def __init__(self, machine, entry_s):
        self.machine, self.entry_s = machine, entry_s
        self.waiting, self.most_waiting = deque(), 0
        self._apply, machine.store.take = machine.store.take, self._receive
        self._work()

    def _receive(self, message):
        if not isinstance(message, Committed):
            return self._apply(message)
        self.waiting += message.entries
        self.most_waiting = max(self.most_waiting, len(self.waiting))

    def _work(self):
        if self.waiting:
            self.machine._step(self.machine.node, self._apply, Committed([self.waiting.popleft()]))
        self.machine.clock.after(self.entry_s, self._work)


class OfferingStore(SlowStore):
    """Says that it is ready for so many more entries, and takes its time from when each one comes."""

    offered = 4

    def __init__(self, machine, entry_s):
        send = machine.from_store

        def offer(message):
            send(Applied(message.index, message.index + self.offered) if isinstance(message, Applied) else message)

        machine.from_store = offer
        machine.from_store(Applied(machine.store.index))
        self._idle = True
        super().__init__(machine, entry_s)

    def _receive(self, message):
        super()._receive(message)
        if self._idle:
            self._work()

    def _work(self):
        self._idle = not self.waiting
        if self.waiting:
            self.machine.clock.after(self.entry_s, self._finish)

    def _finish(self):
        self.machine._step(self.machine.node, self._apply, Committed([self.waiting.popleft()]))
        self._work()


def storm(*slowdowns, entries=600, kind=SlowStore, pace_bytes=PACE_BYTES):
    """The leader's store comes first. Returns once most stores have applied everything."""
    sizes = {"pace_bytes": pace_bytes, "told_bytes": 1, "unasked_bytes": 1}
    cluster, machines = started(3, tuning=replace(TUNING, **ROOMY | sizes))
    stores = [kind(machine, ENTRY_S * times) for machine, times in zip(machines, slowdowns, strict=True)]
    began, goal = cluster.clock.now, len(cluster.entries) + entries
    for _ in range(entries):
        cluster.propose(machines[1])
    assert cluster.clock.run(60, lambda: sum(machine.store.index >= goal for machine in machines) >= 2)
    return cluster, machines, stores, (cluster.clock.now - began) / (entries * ENTRY_S)


@pytest.mark.parametrize("slowdowns", [(1, 1, 1), (1, 1, 1.5), (1.5, 1, 1), (1, 1, 2.2), (2.2, 1, 1), (4, 4, 4)])
def test_no_store_has_a_backlog_and_the_slowest_is_never_idle(slowdowns):
    cluster, machines, stores, taken = storm(*slowdowns)
    assert max(store.most_waiting for store in stores) <= 50  # The bytes of 0.1 s of the largest, in the smallest.
    assert taken < 1.1 * max(slowdowns)
    assert cluster.leader() is machines[0] and not machines[0].node.raft.leading.pace.slow


@pytest.mark.parametrize("slowdowns", [(1, 1, 1), (1, 1, 1.5), (2.2, 1, 1), (4, 4, 4)])
def test_a_store_is_given_little_more_than_it_offers_to_take_and_loses_no_time_by_that(slowdowns):
    cluster, machines, stores, taken = storm(*slowdowns, kind=OfferingStore, pace_bytes=10**7)
    assert max(store.most_waiting for store in stores) <= 3 * OfferingStore.offered  # Patience is earned first.
    assert taken < 1.1 * max(slowdowns)
    assert cluster.leader() is machines[0] and not machines[0].node.raft.leading.pace.slow


def test_what_the_stores_offer_to_take_is_released_whatever_its_size(monkeypatch):
    monkeypatch.setattr(OfferingStore, "offered", 100)
    *_, stores, _ = storm(1, 1, 1, kind=OfferingStore, pace_bytes=1)
    assert all(store.most_waiting >= 90 for store in stores)


def test_small_entries_wait_for_no_offer(monkeypatch):
    monkeypatch.setattr(OfferingStore, "offered", 0)
    cluster, machines = started(3, tuning=replace(TUNING, **ROOMY))
    for machine in machines:
        OfferingStore(machine, ENTRY_S)
    assert cluster.commit(machines[1], 0.5)


@pytest.mark.parametrize("kind", [SlowStore, OfferingStore])
@pytest.mark.parametrize("slowdown", [10, 10**6])
def test_a_much_slower_store_is_named_and_left_behind(slowdown, kind):
    _, machines, _, taken = storm(1, 1, slowdown, kind=kind)
    assert taken < 1.25 and list(machines[0].node.raft.leading.pace.slow) == [machines[2].number]


def test_one_long_step_in_a_storm_makes_no_store_slow():
    cluster, machines = started(3, tuning=replace(TUNING, **ROOMY | {"pace_bytes": PACE_BYTES, "told_bytes": 1}))
    leaders, *_ = [SlowStore(machine, ENTRY_S) for machine in machines]
    for _ in range(600):
        cluster.propose(machines[1])
    cluster.clock.run(2)
    leaders.entry_s = 2.5
    cluster.clock.run(2 * ENTRY_S)
    leaders.entry_s = ENTRY_S
    assert not cluster.clock.run(3.5, lambda: machines[0].node.raft.leading.pace.slow)


def test_small_entries_that_take_long_cause_no_election_though_the_leaders_store_is_the_slowest():
    cluster, machines = started(3, tuning=replace(TUNING, **ROOMY))
    stores = [SlowStore(machine, entry_s) for machine, entry_s in zip(machines, (0.3, 0.2, 0.2), strict=True)]
    for _ in range(600):  # The stores are never short of work, and never have a window of bytes.
        if len(cluster.proposed) < machines[1].store.index + 3:
            cluster.propose(machines[1])
        cluster.clock.run(0.1)
    assert cluster.leader() is machines[0] and cluster.leader().node.member.term == 1
    assert machines[0].store.index > 0.9 * 60 / 0.3 and stores[0].most_waiting < 12


@pytest.mark.parametrize("works", [0, 1])
def test_the_one_store_that_works_is_not_held_up_by_the_rest(works):
    cluster, machines = started(3)
    for machine in machines:
        if machine is not machines[works]:
            SlowStore(machine, 10**6)
    for _ in range(120):
        cluster.propose(machines[works])
        cluster.clock.run(0.1)
    assert cluster.commit(machines[works], 0.5)


def test_a_leader_whose_store_is_much_slower_hands_over():
    cluster, machines = started(3)
    SlowStore(machines[0], 1)
    for _ in range(40):
        cluster.propose(machines[1])
        cluster.clock.run(0.1)
    assert cluster.leader() in machines[1:]
