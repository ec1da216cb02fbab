"""Changes of members: the rules of a configuration, the rare moments one by one, and then random faults."""

import errno
import os
from collections import deque
from random import Random

import pytest
from msgspec.structs import replace

from rollcall.replica.log import members_file
from rollcall.replica.log.core.configuration import Configuration, Invalid
from rollcall.replica.log.core.disk import Save, State
from rollcall.replica.log.core.member import Member
from rollcall.replica.log.core.messages import STAMP_BITS, Beat
from rollcall.replica.log.core.overrides import NoOverride
from rollcall.replica.log.storage import Storage
from tests.log import simulation
from tests.log.fakes import FakeFolder
from tests.log.members import Changes, Cluster, change


def asked(configuration, add=(), remove=()):
    return configuration.asked(change(add, remove))


def test_newcomers_get_their_votes_together_and_through_both_sets_of_voters():
    learning = asked(Configuration.first(3), add=[3, 4], remove=[0])
    assert learning.halves == ({0, 1, 2},) and not list(learning.announcements())
    assert learning.following({0, 1, 2, 3}) == learning
    both = learning.following({1, 3, 4})
    assert both.halves == ({1, 2, 3, 4}, {0, 1, 2})
    assert not both.is_majority({0, 1, 2}) and not both.is_majority({2, 3, 4}) and both.is_majority({1, 2, 3})
    done = both.following(())
    assert (done.halves, done.removed, done.is_changing) == (({1, 2, 3, 4},), [0], False)
    assert asked(done, add=[3, 4], remove=[0]) == done


def test_no_step_leaves_the_voters_without_a_quorum_that_works():
    fewer = asked(Configuration.first(5), remove=[0, 1])
    assert fewer.following({0, 1, 2}) == fewer and fewer.awaited({0, 1, 2}) == {3, 4}
    assert fewer.following({2, 3}).outgoing


def test_a_replica_that_is_not_wanted_stays_a_learner_and_can_be_swapped_in():
    with_spare = replace(asked(Configuration.first(3), add=[3]), wanted=frozenset({0, 1, 2}))
    assert not with_spare.is_changing
    swapped = replace(with_spare, wanted=frozenset({0, 1, 3})).following({0, 1, 3}).following(())
    assert (swapped.halves, swapped.numbers, swapped.is_changing) == (({0, 1, 3},), [0, 1, 2, 3], False)


@pytest.mark.parametrize(
    ("add", "remove", "reason"),
    [([2], [], "never used again"), ([], [0], "at least 3"), ([], [8], "no replica 8"), (range(4, 9), [], "at most 7")],
)
def test_a_bad_change_is_refused(add, remove, reason):
    now = asked(Configuration.first(3), add=[3], remove=[2]).following(range(4)).following(())
    with pytest.raises(Invalid, match=reason):
        asked(now, add, remove)


def test_a_replica_loses_its_successor_only_to_another_or_by_name():
    moving = asked(asked(Configuration.first(5), add=[5], remove=[4]), add=[6], remove=[3])
    with pytest.raises(Invalid, match=r"replace 5 --host HOST.*remove 3 4 5`"):
        asked(moving, remove=[5])
    assert asked(moving, add=[7], remove=[5]).wanted == {0, 1, 2, 6, 7}
    assert asked(moving, remove=[4, 5]).wanted == {0, 1, 2, 6}
    assert asked(asked(moving, add=[7]), remove=[7]).wanted == moving.wanted


def test_a_replica_that_is_admitted_and_removed_at_once_never_votes():
    done = asked(Configuration.first(3), add=[3], remove=[3]).following(range(4))
    assert (done.halves, done.removed, done.is_changing) == (({0, 1, 2},), [3], False)


def test_the_log_and_the_members_file_make_up_for_each_other():
    folder, outside = FakeFolder(), FakeFolder()
    changed = replace(asked(Configuration.first(3), add=[3]), stamp=7 << STAMP_BITS, number=1)

    def reopen(data):
        return Storage(data, 0, 3, simulation.TUNING, outside)

    def start(data):
        member = Member(reopen(data).open(), Random(0), simulation.TUNING)
        members_file.perform(outside, deque(member.outside.take()))
        return member

    reopen(folder).perform(deque([Save(State("ours", 0, 3, term=7, changed=changed))]))
    start(folder)
    assert reopen(FakeFolder()).open().state == State("", 0, 3, term=7, empty=True, changed=changed)
    outside.files[members_file.NAME].data[-1] ^= 1
    assert members_file.read(outside) is None
    assert start(folder).state.changed == changed == members_file.read(outside)


def running(size, newcomers=0):
    cluster = Cluster(size, compact_every=5)
    assert cluster.clock.run(5, cluster.serving)
    for _ in range(20):
        assert cluster.commit(cluster.machines[0])
    for _ in range(newcomers):
        cluster.new_machine()
    return cluster


def restart(machine, folder=None):
    machine.kill(power_loss=True)
    machine.folder = folder or machine.folder
    machine.start()


def test_a_cluster_that_never_changes_writes_no_members_file():
    cluster = running(3)
    restart(cluster.leader())
    assert cluster.clock.run(5, cluster.serving)
    assert not any(machine.outside.names() for machine in cluster.machines)


def spoil_credentials(machines, number):
    def fail(*_):
        raise OSError(number, os.strerror(number))

    for machine in machines:
        machine.outside.write = fail


def mend_credentials(machines):
    for machine in machines:
        del machine.outside.write


def leader_last(cluster):
    return sorted(cluster.members(), key=lambda machine: machine is cluster.leader())


@pytest.mark.parametrize(
    ("count", "number"), [(1, errno.EROFS), (2, errno.EACCES), (3, errno.EROFS), (2, errno.ENOSPC)]
)
def test_a_change_that_could_not_be_saved_is_refused_and_stops_no_replica(count, number):
    cluster = running(3, newcomers=1)
    spoil_credentials(spoiled := leader_last(cluster)[:count], number)
    assert not cluster.settle().refusal
    assert f"replica {spoiled[0].number} to be able to write" in cluster.settle(change(add=[3])).refusal
    assert all(cluster.commit(machine) and not machine.node.member.disk_trouble for machine in cluster.members())
    mend_credentials(spoiled)
    assert not cluster.settle(change(add=[3])).refusal and cluster.in_force.voters == {0, 1, 2, 3}


def test_a_change_that_is_under_way_waits_until_it_can_be_saved():
    cluster = running(3, newcomers=1)
    cluster.machines[3].kill()
    assert not cluster.settle(change(add=[3]), seconds=2)
    spoil_credentials(spoiled := leader_last(cluster)[:2], errno.EROFS)
    cluster.machines[3].start()
    assert not cluster.settle(seconds=5) and cluster.commit(spoiled[0])
    id = cluster.ask(cluster.leader(), change())
    assert cluster.clock.run(2, lambda: id in cluster.answers)
    assert "credentials folder (Read-only" in cluster.answers[id].members.waiting_for
    mend_credentials(spoiled)
    assert cluster.settle() and cluster.in_force.voters == {0, 1, 2, 3}


def test_one_that_missed_a_change_and_cannot_save_it_says_so_and_resumes():
    cluster = running(3, newcomers=1)
    away = leader_last(cluster)[0]
    away.kill()
    assert not cluster.settle(change(add=[3])).refusal
    spoil_credentials([away], errno.EROFS)
    away.start()
    cluster.clock.run(3)
    assert "members: Read-only" in away.store.status.waiting_for and not away.store.status.serving
    mend_credentials([away])
    assert cluster.clock.run(5, cluster.serving) and members_file.read(away.outside).voters == {0, 1, 2, 3}


def test_a_learner_has_no_vote_and_holds_nobody_up():
    cluster = running(3, newcomers=2)
    a, b, c, learner, absent = cluster.machines
    absent.kill()
    assert not cluster.settle(change(add=[3, 4]), seconds=3)
    assert "replica 4 to start" in a.store.status.presence.change_waits_for
    assert learner.store.status.serving and learner.store.index > 20
    for machine in (a, b, c):
        restart(machine)
    assert cluster.clock.run(5, cluster.serving) and cluster.commit(a)
    b.kill()
    c.kill()
    assert not cluster.commit(a, 5)
    with pytest.raises(NoOverride, match="no vote"):
        learner.node.override()


def test_a_learner_that_cannot_hear_a_voter_gets_no_vote():
    cluster = running(3, newcomers=1)
    follower = next(machine for machine in cluster.members() if machine is not cluster.leader())
    cluster.network.cut = {(follower.number, 3)}
    assert not cluster.settle(change(add=[3]), seconds=5)
    cluster.network.heal()
    assert cluster.settle() and cluster.in_force.voters == {0, 1, 2, 3}


def test_the_leader_is_replaced_and_says_so():
    cluster = running(3, newcomers=1)
    leader = cluster.leader()
    assert cluster.settle(change(add=[3], remove=[leader.number])).members.removed == [leader.number]
    assert cluster.commit(cluster.machines[3]) and cluster.leader() is not leader
    assert not leader.store.status.serving and "was removed" in leader.store.status.waiting_for


def test_a_removed_replica_follows_no_late_message_of_the_leader():
    cluster = running(5)
    leader = cluster.leader()
    removed, late = next(machine for machine in cluster.machines if machine is not leader), []
    deliver = removed.from_peer
    removed.from_peer = lambda envelope: (late.append(envelope), deliver(envelope))
    assert cluster.settle(change(remove=[removed.number]))
    deliver(next(envelope for envelope in late if isinstance(envelope.body, Beat)))
    assert not cluster.clock.run(1, lambda: removed.node.status().serving)


def test_once_a_dead_machine_is_replaced_a_power_cut_needs_no_operator():
    cluster = running(5, newcomers=1)
    cluster.machines[2].kill()
    assert cluster.settle(change(add=[5], remove=[2]))
    for machine in cluster.up():
        restart(machine)
    assert cluster.clock.run(5, cluster.serving) and cluster.commit(cluster.machines[5])
    cluster.machines[2].start()
    assert cluster.clock.run(5, lambda: "was removed" in getattr(cluster.machines[2].store.status, "waiting_for", ""))


def test_a_replica_that_missed_a_change_hears_of_it_from_newcomers():
    cluster = running(3, newcomers=2)
    cluster.machines[0].kill()
    assert cluster.settle(change(add=[3, 4], remove=[1, 2]))
    for machine in cluster.machines[1:3]:
        machine.kill()
    cluster.machines[0].folder = FakeFolder()
    cluster.machines[0].start()
    assert cluster.clock.run(5, cluster.serving) and cluster.commit(cluster.machines[0])


def test_after_an_override_the_lost_replicas_can_be_removed():
    cluster = running(5)
    for machine in cluster.machines:
        machine.kill()
    for machine in cluster.machines[:3]:
        machine.start()
    cluster.clock.run(1)
    cluster.machines[0].node.override()
    assert cluster.settle(change(remove=[3, 4])) and cluster.in_force.halves == ({0, 1, 2},)


def the_old_five_beside_the_new():
    cluster = running(5, newcomers=3)
    old = cluster.machines[:5]
    copies = [machine.folder.copy() for machine in old]
    for machine in old[3:]:
        machine.kill()
    for added, removed in [(5, 3), (6, 4), (7, 2)]:
        assert cluster.settle(change([added], [removed]))
    assert cluster.commit(cluster.machines[5])
    for number in range(5):
        cluster.network.isolate(number, range(5, 8))
    for machine, folder in zip(old[:3], [*copies[:2], FakeFolder()], strict=True):
        machine.kill()
        machine.folder = folder
    for machine in old:
        machine.start()
    cluster.clock.run(10)
    assert cluster.commit(cluster.machines[5]) and not any(machine.store.status.serving for machine in old)
    cluster.network.heal()
    assert cluster.clock.run(10, cluster.serving)


def test_the_old_five_do_not_start_beside_the_new():
    the_old_five_beside_the_new()


def test_without_the_members_file_they_would(monkeypatch):
    monkeypatch.setattr(members_file, "read", lambda folder: None)
    with pytest.raises(simulation.Violation):
        the_old_five_beside_the_new()


def test_a_cold_start_during_a_change_needs_the_old_voters_and_the_new():
    cluster = running(3, newcomers=3)
    cluster.ask(leader := cluster.leader(), change(add=[3, 4, 5], remove=[0, 1, 2]))
    assert cluster.clock.run(5, lambda: cluster.machines[3].node.member.state.configuration.outgoing)
    cluster.network.cut = {(number, leader.number) for number in range(6)}  # So that the change goes no further.
    cluster.clock.run(0.5)
    for machine in cluster.machines:
        machine.kill()
    cluster.network.heal()
    for part in (cluster.machines[3:], cluster.machines[:3]):
        for machine in part:
            machine.start()
        assert not cluster.clock.run(5, cluster.leader)
        for machine in part:
            machine.kill()
    for machine in cluster.machines:
        machine.start()
    assert cluster.settle() and cluster.in_force.halves == ({3, 4, 5},)


@pytest.mark.parametrize("seed", range(12))
def test_promises_hold_while_members_change_under_faults(seed):
    assert simulation.run(seed, Changes)["data"] > 0
