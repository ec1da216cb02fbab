"""What is saved after a restore of copies outlasts any minority of disks from the history that it replaced."""

import pytest

from rollcall.model.protocol.log import Applied, Restore
from rollcall.replica.log.core.messages import ColdStart
from rollcall.replica.log.core.waiting import OVERRIDE
from tests.log.fakes import FakeFolder
from tests.log.simulation import Store
from tests.log.test_given_up import waits_for_a_choice
from tests.log.test_scenarios import restart, started


@pytest.fixture(autouse=True)
def stores_load_any_snapshot(monkeypatch):
    """An old disk's is of a history that the rig has forgotten. The next entry's check would show it, if it stayed."""
    take = Store.take

    def load(store, message):
        if not isinstance(message, Restore):
            return take(store, message)
        store.index, store.state = message.index, store.machine.folder.read(message.path, 0, 16)
        return store.machine.from_store(Applied(store.index))

    monkeypatch.setattr(Store, "take", load)


def save(cluster, count=12):
    assert cluster.clock.run(15, lambda: cluster.leader() and cluster.serving())
    for _ in range(count):
        assert cluster.commit(cluster.leader(), 5)
    cluster.clock.run(1)


def power_cut(cluster, disks, kept=None):
    for machine in cluster.up():
        machine.kill(power_loss=True)
    cluster.clock.run(5)  # A message that is still on its way would tell of the old term.
    if kept:
        cluster.forget_after(kept)
    for machine in cluster.machines:
        machine.folder = disks.get(machine.number, machine.folder)
        machine.start()


def copies(cluster):
    return {machine.number: machine.folder.copy() for machine in cluster.machines}


def elections(cluster):
    for _ in range(12):
        restart(cluster.leader())
        save(cluster, 3)


def power_cuts(cluster):
    for _ in range(20):  # More than a log remembers.
        power_cut(cluster, {})
        save(cluster, 1)


def an_override(cluster):
    power_cut(cluster, {})
    cluster.machines[0].kill()
    cluster.clock.run(3)
    cluster.machines[1].node.override()
    save(cluster)
    cluster.machines[0].start()
    save(cluster)


def restored(size, compact_every, go_on):
    """Also gives the disks from just before the restore."""
    cluster, _ = started(size, compact_every=compact_every)
    save(cluster)
    disks, kept = copies(cluster), len(cluster.entries)
    go_on(cluster)
    given_up, reached = copies(cluster), cluster.leader().node.member.log.position
    power_cut(cluster, disks, kept)
    save(cluster)
    assert cluster.leader().node.member.log.position < reached
    return cluster, given_up


def goes_on_whole(cluster):
    """Each store checks what it is told against all that was acknowledged.

    A log whose snapshot is of the other history is set aside. A cold start may then lack disks."""
    cluster.clock.run(0.05)
    if not cluster.clock.run(10, cluster.serving):
        assert sum(machine.node.member.state.empty for machine in cluster.machines) >= cluster.size // 2
        assert all(OVERRIDE in machine.store.status.waiting_for for machine in cluster.machines)
        cluster.machines[0].node.override()
    save(cluster)
    return all(machine.store.state == cluster.states[-1] for machine in cluster.machines)


@pytest.mark.parametrize("compact_every", [5, 10**9])
@pytest.mark.parametrize("go_on", [elections, power_cuts, an_override])
@pytest.mark.parametrize(("size", "old"), [(3, [0]), (5, [4]), (5, [0, 1])])
def test_old_disks_lose_a_cold_start(size, old, go_on, compact_every):
    cluster, given_up = restored(size, compact_every, go_on)
    power_cut(cluster, {number: given_up[number] for number in old})
    if go_on is an_override:  # It may as well have come after the restore, on disks that have since gone back.
        waits_for_a_choice(cluster)
        cluster.machines[2].node.override(keep_own=True)
    assert goes_on_whole(cluster)


@pytest.mark.parametrize("restarted", [[0], [0, 1], [0, 1, 2], [0, 1, 2, 3]])
def test_an_old_disk_loses_however_many_stayed_up(restarted):
    cluster, given_up = restored(5, 5, elections)
    for number in restarted:
        restart(cluster.machines[number], None if number else given_up[0])
    assert goes_on_whole(cluster)


def test_disks_that_were_filled_from_a_snapshot_know_of_the_restore():
    cluster, given_up = restored(3, 5, elections)
    for machine in cluster.machines[1:]:
        restart(machine, FakeFolder())
        save(cluster)
    power_cut(cluster, {0: given_up[0]})
    assert goes_on_whole(cluster)


def test_with_no_majority_for_either_history_an_operator_chooses():
    cluster, given_up = restored(3, 5, elections)
    power_cut(cluster, {0: given_up[0], 1: FakeFolder()})
    waits_for_a_choice(cluster)
    cluster.machines[2].node.override(keep_own=True)
    assert goes_on_whole(cluster)


def test_an_override_keeps_the_majoritys_history():
    cluster, given_up = restored(5, 5, elections)
    power_cut(cluster, {0: given_up[0]})
    cluster.machines[4].kill()
    cluster.clock.run(3)
    cluster.machines[0].node.override()
    save(cluster)
    cluster.machines[4].start()
    assert goes_on_whole(cluster)


def test_a_snapshot_takes_the_cold_starts_of_the_log_that_it_replaces():
    cluster, _ = started(3, compact_every=5)
    save(cluster)
    leader = cluster.leader()
    old = next(machine for machine in cluster.machines if machine is not leader)
    restart(old, FakeFolder())
    cluster.clock.run(1, lambda: old.node)
    old.node.member.note_cold_starts([ColdStart(10**6, 1)])  # As when a longer log has been set aside.
    save(cluster)
    assert old.node.member.lineage == leader.node.member.lineage
