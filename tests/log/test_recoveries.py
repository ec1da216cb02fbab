"""A recovery weighs every disk in touch, and what it then saves outranks all that it replaced."""

from unittest import mock

import pytest

from rollcall.replica.log import members_file
from rollcall.replica.log.begin_at import begin_at
from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.frames import Damaged
from tests.log.fakes import FakeFolder
from tests.log.members import change
from tests.log.test_begin_at import saved_and_gone_on
from tests.log.test_members import restart, running

NOW = 1_800_000_000


@pytest.mark.parametrize("back", [(1, 2), (0, 1), (0, 1, 2)])
@pytest.mark.parametrize("role", ["spare", "learner"])
def test_an_override_keeps_what_only_a_replica_without_a_vote_has(role, back):
    cluster = running(3, newcomers=2)
    *voters, holder, absent = cluster.machines
    absent.kill()
    cluster.settle(change(spares=[3]) if role == "spare" else change(add=[3, 4]), seconds=3)
    voters[2].kill()
    assert cluster.clock.run(5, lambda: cluster.leader() and cluster.serving()) and cluster.commit(voters[0])
    saved = len(before := list(cluster.entries))
    assert cluster.clock.run(1, lambda: holder.store.index >= saved) and not holder.node.member.votes
    for machine in voters[:2]:
        machine.kill()
        machine.folder = FakeFolder()
    for number in back:
        voters[number].start()
    cluster.clock.run(3)
    voters[1].node.override()
    assert cluster.clock.run(10, lambda: cluster.serving() and cluster.leader() in voters)
    assert cluster.commit(voters[1]) and cluster.entries[:saved] == before


def test_what_is_saved_after_a_restore_onto_empty_disks_outranks_a_disk_from_before():
    cluster, entry = saved_and_gone_on(3, 10**9)
    for _ in range(5):
        restart(cluster.leader())
        assert cluster.clock.run(10, lambda: cluster.leader() and cluster.serving())
    saved, old = cluster.states[entry.index] * 70, cluster.machines[2].folder
    for machine in cluster.machines:
        machine.kill()
        machine.folder = FakeFolder()
        storage, at = machine.open(), (entry.term, entry.index)
        begin_at(storage, storage.open(), "simulated", saved, at, b"restored", cluster.random, NOW)
    cluster.clock.run(5)  # A message that is still on its way would tell of the old term.
    cluster.forget_after(entry.index)
    for machine in cluster.machines:
        machine.start()
    assert cluster.clock.run(10, cluster.serving) and cluster.commit(cluster.machines[0])
    stamp, index = cluster.machines[0].node.member.log.position
    for machine in cluster.machines:
        machine.kill()
    cluster.machines[2].folder = old
    for machine in cluster.machines:
        machine.start()
    assert cluster.clock.run(10, cluster.serving)
    assert [machine.node.member.log.stamp_at(index) for machine in cluster.machines] == [stamp] * 3


def test_a_members_file_that_cannot_be_read_counts_as_missing():
    members_file.write(folder := FakeFolder(), Configuration.first(3))
    with mock.patch.object(folder, "read", side_effect=Damaged("members cannot be read")):
        assert members_file.read(folder) is None


def test_a_replacement_rejoins_when_none_of_the_first_replicas_is_left():
    cluster = running(3, newcomers=3)
    assert cluster.settle(change(add=[3, 4, 5], remove=[0, 1, 2]))
    cluster.clock.run(2)
    for machine in cluster.machines[:4]:
        machine.kill()
    cluster.clock.run(3)
    machine.folder, machine.outside = FakeFolder(), FakeFolder()
    machine.start()
    assert cluster.clock.run(10, lambda: machine.node.member.current)


def with_a_spare(size):
    cluster = running(size, newcomers=1)
    cluster.settle(change(spares=[size]))
    cluster.clock.run(2)
    return cluster


@pytest.mark.parametrize("restarts", [True, False])
def test_a_spare_gets_the_vote_of_a_removed_replica(restarts):
    cluster = with_a_spare(5)
    if restarts:
        cluster.machines[5].kill()
        cluster.clock.run(2)
    cluster.settle(change(remove=[0]))
    if restarts:
        cluster.machines[5].start()
    assert cluster.clock.run(20, lambda: 5 in cluster.in_force.voters)


def test_a_spare_gets_the_vote_of_a_replica_whose_store_hangs():
    cluster = with_a_spare(3)
    cluster.machines[0].store.receive = lambda _: None
    cluster.commit(cluster.machines[1])
    assert cluster.clock.run(30, lambda: 3 in cluster.in_force.voters)
