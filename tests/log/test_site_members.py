"""After a restore the members are the latest that any folder knows, be it from a leader or from the site."""

from itertools import permutations
from random import Random

import pytest
from msgspec.structs import replace

from rollcall.replica.log import members_file, site_members
from rollcall.replica.log.core.disk import State
from rollcall.replica.log.core.tuning import Tuning
from rollcall.replica.log.storage import Storage
from rollcall.replica.store import going_back
from tests.log.fakes import FakeFolder
from tests.log.members import change
from tests.log.test_begin_at import restore, saved_and_gone_on
from tests.server import test_going_back

FIRST, SECOND = change(add=[3], remove=[2], replaces=2), change(add=[4], remove=[1], replaces=1)


def of_the_site(folder, *changes):
    site_members.write(folder, [each for wanted in changes for each in (*wanted.admissions, *wanted.removals)])
    return site_members.read(folder, 3)


@pytest.mark.parametrize("order", list(permutations([0, 3, 4])))
@pytest.mark.parametrize("pause_s", [0, 3])
@pytest.mark.parametrize("behind", ["the survivor", "the site"])
def test_whoever_missed_a_change_gives_way(tmp_path, behind, pause_s, order):
    cluster, entry = saved_and_gone_on(3, 10**9)
    survivor, _, _ = cluster.machines[0], cluster.new_machine(), cluster.new_machine()
    assert cluster.settle(FIRST)
    cluster.clock.run(2)
    older = survivor.folder.copy(), survivor.outside.copy()
    assert cluster.settle(SECOND)
    cluster.clock.run(2)
    for machine in cluster.machines:
        machine.kill()
    cluster.clock.run(5)
    cluster.forget_after(entry.index)
    if behind == "the survivor":
        survivor.folder, survivor.outside = older
    members = of_the_site(tmp_path, *[FIRST, SECOND][: 1 if behind == "the site" else 2])
    machines = [cluster.machines[number] for number in order]
    for machine in machines:
        if machine is not survivor:
            machine.folder, machine.outside = FakeFolder(), FakeFolder()
            members_file.write(machine.outside, members)
        restore(cluster, machine, entry)
    for machine in machines:
        machine.start()
        cluster.clock.run(pause_s)
    for _ in range(2):
        assert cluster.clock.run(15, lambda: all(machine.node.member.has_quorum for machine in machines))
        assert [machine.node.member.configuration.voters for machine in machines] == [{0, 3, 4}] * 3
        for machine in machines:
            machine.kill()
            machine.start()


def test_a_running_quorum_keeps_its_members_whatever_the_site_of_one_restored_replica_knows(tmp_path):
    cluster, entry = saved_and_gone_on(3, 10**9)
    cluster.new_machine()
    cluster.new_machine().kill()
    assert cluster.settle(FIRST)
    (machine := cluster.machines[0]).kill()
    machine.folder, machine.outside = FakeFolder(), FakeFolder()
    members_file.write(machine.outside, of_the_site(tmp_path, FIRST, SECOND))
    restore(cluster, machine, entry)
    cluster.clock.after_each_step = lambda: None
    machine.start()
    assert cluster.clock.run(10, lambda: machine.node.member.current)
    assert [cluster.machines[number].node.member.configuration.voters for number in (0, 1, 3)] == [{0, 1, 3}] * 3


@pytest.mark.parametrize(("logged", "known"), [(1, 2), (2, 1)])
def test_a_copy_of_data_in_a_new_folder_gives_way_if_it_missed_a_change(tmp_path, logged, known):
    members = State("c", 0, 3).configuration
    for wanted in [FIRST, SECOND][:logged]:
        members = members.asked(wanted).following(range(5)).following(())
    members_file.write(outside := FakeFolder(), replace(members, stamp=9 << 32, number=7))
    storage = Storage(folder := FakeFolder(), 0, 3, Tuning(), outside)
    site, saved = of_the_site(tmp_path, *[FIRST, SECOND][:known]), test_going_back.saved()
    going_back.restore(storage, "c", saved, test_going_back.NOTHING, 5.0, Random(0), lambda _: None, None, site)
    assert Storage(folder, 0, 3, Tuning()).open().state.configuration.voters == {0, 3, 4}


def test_the_successors_of_a_spare_are_spares(tmp_path):
    steps = change(spares=[3]), change(add=[4], remove=[3], replaces=3), change(add=[5], remove=[4], replaces=4)
    members = of_the_site(tmp_path, *steps)
    assert (members.voters, members.spares) == ({0, 1, 2}, {5})


def restore_beside_a_survivor(cluster, entry, older, members, order):
    """Replica 0 has its `older` folders, and the others are enrolled again. Returns the members of each."""
    for machine in cluster.machines:
        machine.kill()
    cluster.clock.run(5)
    cluster.forget_after(entry.index)
    machines = [cluster.machines[number] for number in order]
    for machine in machines:
        machine.folder, machine.outside = older if machine is cluster.machines[0] else (FakeFolder(), FakeFolder())
        if machine is not cluster.machines[0]:
            members_file.write(machine.outside, members)
        restore(cluster, machine, entry)
    for machine in machines:
        machine.start()
        cluster.clock.run(1)
    is_served = cluster.clock.run(15, lambda: all(machine.node.member.has_quorum for machine in machines))
    return [machine.node.member.configuration for machine in machines] if is_served else []


@pytest.mark.parametrize("order", list(permutations([0, 1, 3, 4]))[::5])
def test_a_survivor_that_missed_a_change_keeps_the_votes_that_were_swapped(tmp_path, order):
    cluster, entry = saved_and_gone_on(3, 10**9)
    survivor, _, _ = cluster.machines[0], cluster.new_machine(), cluster.new_machine()
    first, second = change(spares=[3]), change(spares=[4])
    assert cluster.settle(first)
    cluster.machines[2].kill()
    assert cluster.clock.run(120, lambda: survivor.node.member.configuration.voting == {0, 1, 3})
    cluster.clock.run(2)
    older = survivor.folder.copy(), survivor.outside.copy()
    assert cluster.settle(second)
    found = restore_beside_a_survivor(cluster, entry, older, of_the_site(tmp_path, first, second), order)
    assert [(each.voters, each.spares) for each in found] == [({0, 1, 3}, {2, 4})] * 4


@pytest.mark.parametrize(
    ("missed", "voters"),
    [
        ([change(spares=[4])], {0, 1, 3}),
        ([change(add=[4])], {0, 1, 3, 4}),
        ([change(add=[4], remove=[2], replaces=2)], {0, 1, 3}),
        ([change(add=[4], remove=[3], replaces=3), change(add=[5], remove=[4], replaces=4)], {0, 1, 5}),
        ([change(remove=[1])], {0, 2, 3}),
    ],
)
def test_a_copy_of_data_keeps_its_zones_and_votes_through_the_changes_that_it_missed(tmp_path, missed, voters):
    own = State("c", 0, 3).configuration.asked(first := change(spares=[3])).swapped({2: 3}, "").following(())
    own = replace(own._with_zones({0: "east"}, own.number), stamp=9 << 32, number=7)
    members_file.write(outside := FakeFolder(), own)
    storage = Storage(folder := FakeFolder(), 0, 3, Tuning(), outside)
    site, saved = of_the_site(tmp_path, first, *missed), test_going_back.saved()
    going_back.restore(storage, "c", saved, test_going_back.NOTHING, 5.0, Random(0), lambda _: None, None, site)
    found = Storage(folder, 0, 3, Tuning()).open().state.configuration.check()
    assert (found.voters, found.zones[0], found.numbers) == (voters, "east", site.numbers)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/restore-prefers-older-members.md")
def test_a_survivor_that_knows_of_a_replacement_but_not_of_its_end_gives_way(tmp_path):
    cluster, entry = saved_and_gone_on(3, 10**9)
    survivor, _, _ = cluster.machines[0], cluster.new_machine(), cluster.new_machine()
    before = survivor.node.member.configuration
    cluster.settle(FIRST)
    cluster.clock.run(2)
    begun = replace(before.asked(FIRST), stamp=survivor.node.member.configuration.stamp, number=1)
    members_file.write(outside := FakeFolder(), begun)
    found = restore_beside_a_survivor(cluster, entry, (FakeFolder(), outside), of_the_site(tmp_path, FIRST), (0, 1, 3))
    assert [each.voters for each in found] == [{0, 1, 3}] * 3
