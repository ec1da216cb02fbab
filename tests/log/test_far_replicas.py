"""One replica whose messages are all late, although none is lost. See journal/bugs/far-replica-stalls-reads.md."""

import pytest

from rollcall.replica.control.node import NO_QUORUM_S
from rollcall.replica.log.core.tuning import Tuning
from tests.log.simulation import Cluster


def delay(cluster, far, seconds):
    """Each way, on every link of these replicas."""
    carry = cluster.network._carry

    def late(source, target, *rest):
        cluster.clock.after(seconds * bool({source, target} & far), carry, source, target, *rest)

    cluster.network._carry = late


def serving():
    cluster = Cluster(5, tuning=Tuning())
    assert cluster.clock.run(5, cluster.serving)
    return cluster


def reads_in_time(cluster, machine):
    answered = machine.store.answered
    machine.store.read()
    return cluster.clock.run(NO_QUORUM_S, lambda: machine.store.answered > answered)


@pytest.mark.parametrize("seconds", [0.4, 0.5, 0.7])
def test_a_leader_that_is_far_from_all_others_hands_over(seconds):
    cluster = serving()
    delay(cluster, {(far := cluster.leader()).number}, seconds)
    cluster.clock.run(4)
    assert all(reads_in_time(cluster, machine) for machine in cluster.machines if machine is not far)


@pytest.mark.parametrize("far", ["all", "followers"])
def test_a_leader_stays_if_no_other_would_be_nearer(far):
    cluster = serving()
    term = (leader := cluster.leader()).node.member.term
    others = [machine.number for machine in cluster.machines if machine is not leader]
    delay(cluster, set(range(5)) if far == "all" else set(others[:2]), 0.5)
    cluster.clock.run(20)
    assert (cluster.leader(), leader.node.member.term) == (leader, term)


@pytest.mark.parametrize("far", [0, 3])
@pytest.mark.parametrize("seconds", [0.5, 0.8, 1.2])
def test_a_cold_start_waits_for_a_far_replica_and_needs_one_leader(seconds, far):
    cluster = Cluster(5, tuning=Tuning())
    delay(cluster, {far}, seconds)
    assert cluster.clock.run(2 + 12 * seconds, lambda: bool(cluster.entries))
    assert sum(entry.kind == "cold" for entry in cluster.entries) == 1
