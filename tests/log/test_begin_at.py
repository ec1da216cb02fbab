"""A snapshot that is restored on only some of the replicas never leaves two histories."""

import pytest

from rollcall.replica.log.begin_at import begin_at
from rollcall.replica.log.core.messages import term_of
from tests.log.fakes import FakeFolder
from tests.log.members import Cluster
from tests.log.test_members import leader_last


def saved_and_gone_on(size, compact_every):
    cluster = Cluster(size, compact_every=compact_every)
    assert cluster.clock.run(5, cluster.serving)
    for _ in range(30):
        assert cluster.commit(cluster.machines[0])
    return cluster, cluster.entries[15]


def restore(cluster, machine, entry):
    storage, saved = machine.open(), cluster.states[entry.index] * 70
    begin_at(storage, storage.open(), "simulated", saved, (entry.term, entry.index), b"restored", cluster.random, 0)


@pytest.mark.parametrize("compact_every", [5, 10**9])
@pytest.mark.parametrize("place", [0, -1])
def test_one_replica_that_is_restored_beside_a_running_quorum_costs_no_entry(place, compact_every):
    cluster, entry = saved_and_gone_on(3, compact_every)
    (machine := leader_last(cluster)[place]).kill()
    restore(cluster, machine, entry)
    machine.start()
    # A restored snapshot has a stamp of its own. Until it has rejoined, the stores alone compare the entries.
    cluster.clock.after_each_step = lambda: None
    assert cluster.clock.run(10, lambda: machine.node.member.current)
    cluster.clock.after_each_step = cluster._check
    assert cluster.clock.run(10, cluster.serving) and cluster.commit(machine)
    assert b"restored" not in cluster.data


@pytest.mark.parametrize("compact_every", [5, 10**9])
@pytest.mark.parametrize(("size", "restored"), [(3, 1), (3, 2), (5, 1), (5, 4)])
def test_voters_that_were_missed_go_back_too_or_the_store_waits_until_they_are_restored(size, restored, compact_every):
    cluster, entry = saved_and_gone_on(size, compact_every)
    later = list(cluster.states)
    for count in (restored, size):
        for machine in cluster.machines:
            machine.kill()
        cluster.forget_after(entry.index)
        for machine in cluster.machines[:count]:
            restore(cluster, machine, entry)
        present, cluster.states = cluster.states, later  # A store loads its own snapshot before there is a quorum.
        for machine in cluster.machines:
            machine.start()
        cluster.clock.run(0.1)
        cluster.states = present
        if cluster.clock.run(10, cluster.serving):
            break
        assert not any(machine.store.status.serving for machine in cluster.machines)
    assert cluster.commit(cluster.machines[-1]) and cluster.entries[entry.index].data == b"restored"
    assert cluster.clock.run(5, lambda: all(m.store.index == len(cluster.entries) for m in cluster.machines))


def test_a_replica_that_had_lost_its_log_ranks_below_those_that_knew_the_present():
    cluster, entry = saved_and_gone_on(3, 5)
    cluster.machines[0].folder = FakeFolder()
    for machine in cluster.machines:
        machine.kill()
        restore(cluster, machine, entry)
    empty, *others = (term_of(machine.open().open().entries[-1][0]) for machine in cluster.machines)
    assert empty < min(others)
