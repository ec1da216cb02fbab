"""Bulk goes around the leader, crosses each link once, and holds up nothing. Times are simulated, at the real sizes."""

from dataclasses import replace

import pytest

from rollcall.model.protocol.log import HEAD_BYTES, Propose
from rollcall.replica.log.core.messages import Payload
from rollcall.replica.log.core.tuning import Tuning
from tests.log.simulation import Cluster

SHRUNK = 512  # Every size and rate here is this much smaller than it would be.
SIZES = {name: getattr(Tuning(), name) // SHRUNK for name in Tuning.__slots__ if name.endswith("_bytes")}
TUNING = replace(Tuning(), **SIZES | {"payload_bytes": 100})
PIECE, LINK = (512 << 10) // SHRUNK, 100e6 / SHRUNK


def started(size=5, **changes):
    cluster = Cluster(size, tuning=replace(TUNING, **changes))
    assert cluster.clock.run(5, cluster.serving)
    cluster.network.bytes_per_s = dict.fromkeys(range(size), LINK)
    leader = cluster.leader()
    return cluster, [leader, *(machine for machine in cluster.machines if machine is not leader)]


class Storm:
    """Keeps 40 MiB proposed, as gateways do, and like them proposes again only after an election."""

    def __init__(self, cluster, proposers, count=600):
        self.cluster, self.size = cluster, count * PIECE
        pieces = [cluster.random.randbytes(PIECE) for _ in range(count)]
        self._todo = {machine: pieces[n :: len(proposers)] for n, machine in enumerate(proposers)}
        self._sent = {machine: (None, set()) for machine in proposers}
        self._tails, self._seen = set(), 0

    def run(self, seconds=60):
        clock = self.cluster.clock
        start = clock.now
        while any(self._todo.values()) and clock.now < start + seconds:
            self._tails |= {entry.data[HEAD_BYTES:] for entry in self.cluster.entries[self._seen :]}
            self._seen = len(self.cluster.entries)
            for machine in self._todo:
                self._top_up(machine)
            clock.run(0.01)
        return clock.now - start

    def _top_up(self, machine):
        todo = self._todo[machine] = [piece for piece in self._todo[machine] if piece[HEAD_BYTES:] not in self._tails]
        if (status := machine.store.status).serving:
            if self._sent[machine][0] != status.term:
                self._sent[machine] = status.term, set()
            for piece in todo[: 80 // len(self._todo)]:
                if piece not in (sent := self._sent[machine][1]):
                    sent.add(piece)
                    machine.from_store(Propose(b"%*d" % (HEAD_BYTES, status.term) + piece[HEAD_BYTES:]))


def terms(cluster):
    return len({entry.term for entry in cluster.entries})


@pytest.mark.parametrize("size", [3, 5])
def test_each_replica_sends_only_its_share_and_the_links_stay_full(size):
    cluster, machines = started(size)
    seconds = (storm := Storm(cluster, machines)).run()
    sent = cluster.network.sent_bytes
    assert sum(sent.values()) <= 1.01 * (size - 1) * storm.size
    assert max(sent.values()) < 1.0 * storm.size
    assert seconds < 1.3 * (size - 1) / size * storm.size / LINK
    assert terms(cluster) == 1


@pytest.mark.parametrize("place", [0, 1])
def test_the_others_pass_on_what_one_replica_alone_proposes(place):
    cluster, machines = started()
    seconds = (storm := Storm(cluster, [machines[place]])).run()
    assert max(cluster.network.sent_bytes.values()) < 1.5 * storm.size
    assert seconds < 1.6 * storm.size / LINK
    assert terms(cluster) == 1


def test_a_retry_or_a_change_of_store_costs_no_bytes_again():
    cluster, (_, b, c, *_) = started()
    payload = cluster.random.randbytes(PIECE)
    for number, machine in enumerate([b, b, c]):
        machine.from_store(Propose(data := b"%*d" % (HEAD_BYTES, number) + payload))
        cluster.clock.run(0.5)
        assert data in cluster.data
    assert sum(cluster.network.sent_bytes.values()) < 5 * PIECE


def test_an_election_costs_no_bytes_again():
    cluster, (a, *others) = started()
    (storm := Storm(cluster, others)).run(1)
    a.kill()
    assert storm.run() < storm.size / LINK
    assert terms(cluster) == 2
    assert sum(cluster.network.sent_bytes.values()) < 3.5 * storm.size


def test_a_small_entry_waits_for_large_ones_of_its_own_stream_only():
    cluster, (_, b, *_) = started()
    cluster.network.withheld = {(number, Payload) for number in range(5)}
    for data, stream in (large := bytes(PIECE), "a"), (b"behind", "a"), (b"beside", "b"):
        b.from_store(Propose(data, stream=stream))
    cluster.clock.run(0.05)
    assert b"beside" in cluster.data and b"behind" not in cluster.data
    cluster.network.heal()
    cluster.clock.run(0.5)
    assert [entry.data for entry in cluster.entries if entry.kind == "data"] == [b"beside", large, b"behind"]


def test_an_entry_is_written_only_with_its_payload_and_arrives_whole_once_nobody_holds_that():
    cluster, (a, b, c) = started(3)
    cluster.network.withheld = {(c.number, Payload)}
    b.from_store(Propose(large := bytes(PIECE)))
    assert cluster.clock.run(1, lambda: large in cluster.data)
    cluster.clock.run(1)
    assert c.node.member.log.last < a.node.member.log.last
    assert cluster.clock.run(TUNING.kept_for + 1, lambda: c.store.index == len(cluster.entries))


def test_a_payload_that_died_with_its_proposer_holds_up_nothing():
    cluster, (a, b, c) = started(3)
    cluster.network.withheld = {(a.number, Payload), (c.number, Payload)}
    b.from_store(Propose(large := bytes(PIECE)))
    cluster.clock.run(0.05)
    b.kill(power_loss=True, reset=False)
    cluster.network.heal()
    assert cluster.commit(c, 0.1) and large not in cluster.data
    c.from_store(Propose(large))
    assert cluster.clock.run(TUNING.quiet + 0.3, lambda: large in cluster.data)


@pytest.mark.parametrize("what", ["link", "disk"])
@pytest.mark.parametrize("place", [0, 1])
def test_the_log_runs_at_the_majoritys_pace_and_a_slow_leader_hands_over(what, place):
    cluster, machines = started()
    slow = machines.pop(place)
    if what == "link":
        cluster.network.bytes_per_s[slow.number] = LINK / 10
    else:
        slow.disk_seconds = 4
    seconds = (storm := Storm(cluster, machines, 1200)).run()
    assert seconds < 1.3 * storm.size / LINK + 2 * (place == 0)
    assert slow.store.status.slow and not any(machine.store.status.slow for machine in machines)
    assert cluster.leader() is not slow and terms(cluster) == 1 + (place == 0)
    assert max(cluster.network.sent_bytes.values()) < 1.5 * storm.size


def test_links_that_are_all_slow_cause_no_election():
    cluster, machines = started()
    cluster.network.bytes_per_s = dict.fromkeys(range(5), LINK / 10)
    seconds = (storm := Storm(cluster, machines, 300)).run()
    assert seconds < 1.3 * 0.8 * storm.size / (LINK / 10)
    assert terms(cluster) == 1


def test_a_replica_that_is_only_busier_than_the_rest_is_not_called_slow():
    cluster, (_, b, *_) = started()
    cluster.network.bytes_per_s[b.number] = LINK / 2
    Storm(cluster, cluster.machines, 1400).run()
    assert not any(machine.node.member.was_slow for machine in cluster.machines)


def test_a_long_queue_on_every_path_does_not_shrink_the_credit():
    """The round trip is 0.2 s, though the kernel has seen a far shorter one. Four sources give 8 MiB in each."""
    cluster, machines = started(pace_bytes=1 << 30)  # The stores' pace has a window of its own.
    carry = cluster.network._carry
    cluster.network._carry = lambda *message: cluster.clock.after(0.1, carry, *message)
    assert Storm(cluster, machines, 300).run() < 0.8 * 300 / 16 * 0.2 * 2 + 1


def test_payloads_that_everyone_has_applied_leave_memory_at_once():
    cluster, machines = started()
    Storm(cluster, machines, 150).run()
    cluster.clock.run(0.5)
    for machine in machines:
        held = sum(known.size for known in machine.node.member.pool.known.values() if known.data is not None)
        assert 0 < held <= TUNING.spare_bytes
