"""Spares take the votes of dead replicas with no operator, and give them back so that no zone keeps a majority."""

from collections import Counter

import pytest

from rollcall.model.protocol import notes
from rollcall.replica.facts.audit import Audit
from rollcall.replica.log.core.configuration import Configuration, Invalid
from tests.log import simulation
from tests.log.fakes import FakeFolder
from tests.log.members import change
from tests.log.simulation import TUNING
from tests.log.spares import Swaps, spread_out
from tests.log.test_members import leader_last, restart, running

SWAP_S = TUNING.dead_after + 5


def in_zones(size, zones):
    cluster = running(size, newcomers=len(zones) - size)
    spread_out(cluster, zones)
    return cluster


def votes(cluster):
    now = cluster.in_force
    return None if now.outgoing else Counter(now.zones[number] for number in now.voters)


def comes_to(cluster, voters, seconds=SWAP_S):
    return cluster.clock.run(seconds, lambda: cluster.in_force.halves == (voters,))


def audited(cluster):
    audit = Audit()
    for entry in cluster.entries:
        if entry.kind == "member" and (note := notes.decode(entry.data)):
            audit.add_note(entry.index, note)
    return [(record.who, record.what, record.why) for record in audit.members]


@pytest.mark.parametrize("lost", "ab")
def test_after_a_site_is_lost_neither_a_restart_nor_a_power_cut_needs_an_operator(lost):
    cluster = in_zones(5, zones := "aabbcabc")
    site = [machine for machine, zone in zip(cluster.machines, zones, strict=True) if zone == lost]
    for machine in site:
        machine.kill(power_loss=True, reset=False)
    cluster.clock.run(SWAP_S)
    assert votes(cluster) == {"ab".replace(lost, ""): 3, "c": 2}
    assert "would stop the store" in " ".join(cluster.leader().store.status.presence.troubles)
    restart(cluster.leader())
    assert cluster.clock.run(5, cluster.serving) and cluster.commit(cluster.machines[4])
    for machine in cluster.up():
        restart(machine, FakeFolder() if machine.number == 4 else None)
    assert cluster.clock.run(5, cluster.serving) and cluster.commit(cluster.machines[4])

    site[0].folder = FakeFolder()
    for machine in site:
        machine.start()
    cluster.clock.run(TUNING.steady_for - 1)
    assert cluster.serving() and cluster.in_force.spares == {machine.number for machine in site}
    cluster.clock.run(5)
    assert sorted(votes(cluster).values()) == [1, 2, 2] and not cluster.leader().store.status.presence.troubles
    assert {len(voters) for voters in cluster.ever} == {5}


def test_a_short_outage_or_one_of_the_whole_store_moves_no_vote():
    cluster = in_zones(3, "abca")
    for down, seconds in [([1], TUNING.dead_after - 2), ([1, 2], 2 * TUNING.dead_after)]:
        for number in down:
            cluster.machines[number].kill()
        cluster.clock.run(seconds)
        assert bool(cluster.commit(cluster.machines[0])) == (len(down) == 1)
        for number in down:
            cluster.machines[number].start()
        cluster.clock.run(5)
    assert cluster.serving() and cluster.ever == {frozenset({0, 1, 2})}


def test_a_dead_spare_gets_no_vote_and_is_named():
    cluster = in_zones(3, "abca")
    for number in (0, 3):
        cluster.machines[number].kill()
    cluster.clock.run(SWAP_S)
    assert cluster.ever == {frozenset({0, 1, 2})}
    assert "Replica 3 is a spare, but" in cluster.leader().store.status.presence.troubles[0]
    cluster.machines[3].start()
    assert comes_to(cluster, {1, 2, 3}, 3)


def test_a_replica_that_keeps_dying_waits_twice_as_long_each_time_whoever_leads():
    cluster = in_zones(3, "abcb")
    flapping = cluster.machines[0]
    for wait_s in (TUNING.steady_for, 2 * TUNING.steady_for):
        flapping.kill()
        assert comes_to(cluster, {1, 2, 3})
        restart(cluster.leader())
        flapping.start()
        assert not cluster.clock.run(wait_s, lambda: 0 in cluster.in_force.voters)
        assert cluster.clock.run(5, lambda: votes(cluster) == Counter("abc"))


def test_a_spare_stands_in_for_a_dead_replica_until_its_successor_comes():
    cluster = in_zones(3, "abca")
    for machine in (cluster.new_machine(), cluster.machines[0]):
        machine.kill()
    assert not cluster.settle(change(add=[4], remove=[0], replaces=0), seconds=1)
    assert comes_to(cluster, {1, 2, 3})
    cluster.machines[4].start()
    assert cluster.settle() and (cluster.in_force.voters, cluster.in_force.spares) == ({1, 2, 4}, {3})


def test_removing_or_replacing_a_replica_keeps_the_number_of_voters_whichever_role_it_has_by_then():
    before = Configuration.first(5).asked(change(spares=[5]))
    after = before.swapped({0: 5}, "").following(())
    for now in (before, after):
        assert now.asked(change(remove=[0]), ready=[5]).wanted == {1, 2, 3, 4, 5}
    moved = change(add=[6], remove=[0], replaces=0)
    assert (before.asked(moved, [5]).spares, after.asked(moved, [5]).spares) == ({5}, {6})


def test_a_late_copy_of_a_request_puts_no_zone_back():
    first, second = change(zones={0: "a"}), change(zones={0: "b"}, after=2)
    cluster = running(3)
    assert [cluster.settle(each).refusal for each in (first, second, second)] == ["", "", ""]
    assert "have changed since" in cluster.settle(first).refusal and cluster.in_force.zones[0] == "b"
    with pytest.raises(Invalid, match="no replica 3"):
        Configuration.first(3).asked(change(zones={3: "a"}))


@pytest.mark.parametrize("delay_ms", range(0, 60, 6))
def test_each_change_is_audited_once_whenever_its_leader_dies(delay_ms):
    cluster = running(5, newcomers=1)
    request = change(add=[5], remove=[4])
    cluster.ask(leader := cluster.leader(), request)
    assert cluster.clock.run(5, lambda: leader.node.member.configuration.outgoing)
    cluster.clock.run(delay_ms / 1000)
    restart(leader)
    assert cluster.settle(request) and cluster.commit(cluster.machines[5])
    assert audited(cluster) == [
        ("ada", "remove replica 4; add replica 5 at host-5:7400", ""),
        ("the cluster", "change the voters from 0, 1, 2, 3, 4 to 0, 1, 2, 3, 5", "an operator asked"),
    ]


@pytest.mark.parametrize("when", ["before it", "once it is issued", "while both sets vote"])
def test_the_store_serves_while_most_credentials_folders_hang_in_a_change(when):
    cluster = running(3, newcomers=1)
    *followers, leader = leader_last(cluster)
    cluster.ask(leader, request := change(add=[3]))
    member = leader.node.member
    moments = {"once it is issued": lambda now: now.number, "while both sets vote": lambda now: now.outgoing}
    assert when not in moments or cluster.clock.run(5, lambda: moments[when](member.configuration))
    for machine in followers:
        machine.outside_hangs = True
    for _ in range(8):
        cluster.clock.run(1)
        assert all(map(cluster.commit, followers))
    assert all("credentials folder" in machine.store.status.waiting_for for machine in followers)
    assert cluster.in_force.voters == {0, 1, 2}
    for machine in followers:
        machine.outside_hangs = False
    cluster.clock.run(2)
    assert not cluster.settle(request).refusal and cluster.in_force.voters == {0, 1, 2, 3}


@pytest.mark.parametrize("hung", range(3))
def test_a_cold_start_leaves_no_leader_that_cannot_rejoin(hung):
    cluster = running(3)
    cluster.machines[hung].outside_hangs = True
    assert not cluster.settle(change(zones={0: "a"})).refusal
    for machine in cluster.machines:
        restart(machine)
    cluster.clock.run(10)
    assert cluster.leader().store.status.serving and cluster.commit(cluster.leader())


@pytest.mark.parametrize("seed", range(6))
def test_promises_hold_while_spares_are_swapped_under_faults(seed):
    assert simulation.run(seed, Swaps)["data"] > 0
