"""A replica that is there, but gets nothing done, stops no sound majority. Where the others must wait, they name it."""

import pytest

from rollcall.model.protocol.log import Propose
from rollcall.replica.log.core.messages import Append, Payload, Served
from tests.log.test_scenarios import recovers, restart, started

HUNG = 10**6


def commits(cluster, machine, seconds):
    return any(cluster.commit(machine, 1) for _ in range(seconds))


def hang(machine):
    machine.disk_seconds = HUNG


def fill(machine):
    machine.folder.full = True


@pytest.mark.parametrize("sicken", [hang, fill])
@pytest.mark.parametrize("size", [3, 5])
def test_a_replica_that_cannot_write_still_helps_others_to_rejoin(size, sicken):
    cluster, (leader, sick, *others) = started(size)
    sicken(sick)
    assert cluster.commit(leader)
    for machine in others[: size // 2]:
        restart(machine)
    assert commits(cluster, leader, 5)


@pytest.mark.parametrize("sicken", [hang, fill])
@pytest.mark.parametrize("size", [3, 5])
def test_a_replica_that_cannot_write_still_helps_to_end_a_cold_start(size, sicken):
    cluster, (first, *_, sick) = started(size)
    for machine in cluster.machines:
        restart(machine)
    sicken(sick)
    assert commits(cluster, first, 15)


@pytest.mark.parametrize("compact_every", [10, 10**9])
@pytest.mark.parametrize("size", [3, 5])
def test_the_longest_log_ends_a_cold_start_although_its_disk_is_full(size, compact_every):
    cluster, (longest, behind, *others) = started(size, compact_every=compact_every)
    behind.kill()
    for _ in range(40):
        assert cluster.commit(longest)
    for machine in others:
        machine.kill()
    assert not cluster.commit(longest, 0.5)
    for machine in cluster.machines:
        restart(machine)
    fill(longest)
    assert commits(cluster, behind, 20)


def test_a_leader_whose_hung_disk_keeps_a_follower_from_catching_up_hands_over():
    cluster, (leader, sound, behind) = started(3)
    cluster.network.isolate(behind.number, range(3))
    cluster.clock.run(2)
    for _ in range(30):
        assert cluster.commit(leader)
    cluster.clock.run(0.5)
    hang(leader)
    cluster.propose(leader)
    cluster.clock.run(0.1)
    cluster.network.heal()
    assert commits(cluster, sound, 10)


def test_a_leader_whose_entries_reach_nobody_hands_over():
    cluster, (leader, *others) = started(3)
    for machine in others:

        def without_entries(envelope, deliver=machine.from_peer):
            if not (envelope.sender == leader.number and isinstance(envelope.body, Append) and envelope.body.records):
                deliver(envelope)

        machine.from_peer = without_entries
    assert commits(cluster, others[0], 10)


@pytest.mark.parametrize("fault", ["hears no follower", "loses large packets"])
def test_a_holder_that_delivers_nothing_holds_up_no_entry(fault):
    cluster, (leader, sick, *others) = started(5)
    for machine in others:

        def without_payloads(envelope, deliver=machine.from_peer):
            if not (envelope.sender == sick.number and isinstance(envelope.body, Payload | Served)):
                deliver(envelope)

        if fault == "hears no follower":
            cluster.network.cut.add((machine.number, sick.number))
        else:
            machine.from_peer = without_payloads
    for seconds in (3, 1, 1):  # Only the first is waited for.
        sick.from_store(Propose(data := cluster.random.randbytes(600)))
        assert cluster.clock.run(seconds, lambda data=data: data in cluster.data)
    assert cluster.leader() is leader


def test_an_only_holder_behind_a_slow_link_is_not_asked_twice():
    cluster, (leader, *_) = started(3)
    cluster.network.bytes_per_s[leader.number] = 300
    before = cluster.network.sent_bytes[leader.number]
    leader.from_store(Propose(data := cluster.random.randbytes(600)))
    assert cluster.clock.run(10, lambda: data in cluster.data)
    assert cluster.network.sent_bytes[leader.number] - before == 2 * len(data)


def test_a_follower_that_gets_no_entries_says_so_and_so_does_a_leader_that_needs_it():
    cluster, (leader, starved, other) = started(3)
    cluster.network.withheld = {(starved.number, Append)}
    assert cluster.commit(leader)
    cluster.clock.run(12)
    assert starved.store.status.waiting_for.startswith(f"entries from leader {leader.number}")
    assert not leader.store.status.waiting_for
    other.kill()
    cluster.clock.run(3)
    assert leader.store.status.waiting_for.startswith(f"entries to reach replica {starved.number}")


def test_followers_whose_disks_hang_are_named():
    cluster, (leader, *others) = started(3)
    for machine in others:
        hang(machine)
    assert not commits(cluster, leader, 7)
    first, second = sorted(machine.number for machine in others)
    assert f"a sync to return on the disk of replicas {first}, {second}" in leader.store.status.waiting_for
    assert leader.store.status.presence.unready == (first, second)


def test_a_cold_start_names_the_replica_that_hears_nobody():
    cluster, (deaf, *others) = started(5)
    cluster.network.cut = {(machine.number, deaf.number) for machine in others}
    for machine in cluster.machines:
        restart(machine)
    assert not cluster.clock.run(5, cluster.leader)
    assert others[0].store.status.waiting_for.startswith(f"replica {deaf.number} to hear replicas")
    cluster.network.heal()
    assert recovers(cluster)


@pytest.mark.parametrize("how", ["hangs", "is down"])
@pytest.mark.parametrize("killed", [True, False])
@pytest.mark.parametrize("sound", [0, 1])
def test_a_replica_without_a_working_store_is_not_elected_while_another_has_one(how, killed, sound):
    cluster, (leader, *others) = started(3)
    fit = others.pop(sound)
    others[0].store.receive = lambda _: None
    if how == "is down":
        others[0].node.store_lost()
    assert commits(cluster, fit, 1)
    cluster.clock.run(4)
    leader.kill(reset=killed)
    assert cluster.clock.run(4, cluster.leader)
    assert cluster.leader() is fit


def test_two_hung_stores_do_not_pass_the_lead_between_them():
    cluster, machines = started(5)
    hung = sorted(machines, key=lambda machine: (machine is not machines[0], machine.number))[:2]
    for machine in hung:
        machine.store.receive = lambda _: None
    for turn in range(30):
        machines[-1].from_store(Propose(b"%d" % turn))
        cluster.clock.run(0.5)
        assert turn < 12 or cluster.leader() not in (*hung, None)
