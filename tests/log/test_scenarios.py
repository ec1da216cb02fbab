"""Scripted incidents, on the production state machine and storage."""

from collections import Counter
from dataclasses import replace

import pytest

from rollcall.model.protocol.log import OVERRIDDEN, Propose
from rollcall.replica.log import storage
from rollcall.replica.log.core.messages import Standing
from rollcall.replica.log.core.overrides import NoOverride
from rollcall.replica.log.core.waiting import OVERRIDE
from tests.log.fakes import FakeFolder
from tests.log.simulation import TUNING, Cluster


def started(size, **options):
    """A serving cluster, and its machines with the leader first."""
    cluster = Cluster(size, **options)
    assert cluster.clock.run(5, cluster.serving)
    assert cluster.commit(cluster.leader())
    cluster.clock.run(0.5)
    return cluster, sorted(cluster.machines, key=lambda machine: machine is not cluster.leader())


def restart(machine, folder=None):
    if machine.node:
        machine.kill()
    machine.folder = folder or machine.folder
    machine.start()


def recovers(cluster, seconds=10):
    """Every store has checked its entries against all that were ever acknowledged."""
    cluster.clock.run(0.05)
    return (
        cluster.clock.run(seconds, cluster.serving)
        and cluster.commit(cluster.up()[0], 5)
        and cluster.clock.run(5, lambda: all(m.store.index == len(cluster.entries) for m in cluster.up()))
    )


def write_on_two_then_lose_both(disk):
    cluster, (a, b, c) = started(3)
    spoiled = b.folder.copy() if disk == "old" else FakeFolder()
    before = len(cluster.entries)
    cluster.network.isolate(c.number, range(3))
    written = cluster.commit(a)
    assert written
    a.kill()
    restart(b, spoiled)
    cluster.network.heal()
    assert not cluster.clock.run(30, lambda: cluster.leader() is not None)
    return cluster, (a, b, c), before


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_and_b_acknowledge_b_returns_with_a_bad_disk_and_a_is_down(disk):
    cluster, (a, b, c), _ = write_on_two_then_lose_both(disk)
    for machine in (b, c):
        status = machine.store.status
        assert not status.serving
        assert status.waiting_for.startswith(f"replica {a.number}.")
        assert OVERRIDE in status.waiting_for
    a.start()
    assert recovers(cluster)
    assert Counter(entry.kind for entry in cluster.entries)["cold"] == 2


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("asked", [1, 2])
def test_an_override_goes_on_without_the_dead_replica_which_later_conforms(disk, asked):
    cluster, machines, before = write_on_two_then_lose_both(disk)
    cluster.forget_after(before)
    machines[asked].node.override()
    assert recovers(cluster)
    assert cluster.entries[before].kind == "cold"
    assert [entry for entry in cluster.entries if bytes(entry.data).startswith(OVERRIDDEN)] == [cluster.entries[before]]
    machines[0].start()
    assert recovers(cluster)


def test_a_replica_that_committed_what_an_override_gave_up_sets_its_log_aside():
    cluster, (a, b, c) = started(3)
    old, before = b.folder.copy(), len(cluster.entries)
    cluster.network.isolate(c.number, range(3))
    assert cluster.commit(a)
    cluster.network.heal()
    cluster.network.isolate(a.number, range(3))
    restart(b, old)
    cluster.clock.run(5)
    cluster.forget_after(before)
    c.node.override()
    assert cluster.clock.run(5, lambda: b.store.status.serving)
    cluster.network.heal()
    assert recovers(cluster)
    assert a.folder.times_set_aside == 1


def one_long_log_one_empty_and_one_short():
    """All have restarted, so they wait for an operator. Also gives a `Hello` that the long one sent while short."""
    cluster, (long, empty, short) = started(3)
    long.node.member.send(short.number, long.node.member.hello())
    stale = long.node.member.outbox.pop()
    cluster.network.isolate(short.number, range(3))
    assert cluster.commit(long)
    for machine, folder in ((long, None), (empty, FakeFolder()), (short, None)):
        restart(machine, folder)
    cluster.network.heal()
    assert not recovers(cluster, 5)
    return cluster, (long, empty, short), stale


@pytest.mark.parametrize("asked", [1, 2])
@pytest.mark.parametrize("heard", ["no hello", "its former process", "a stale hello", "nothing"])
def test_an_override_keeps_the_longest_log_whatever_is_heard_of_it(heard, asked):
    cluster, machines, stale = one_long_log_one_empty_and_one_short()
    long, empty, short = machines
    assert "Replicas 0, 1, 2 go on" in machines[asked].node.override()
    cluster.network.cut = {(long.number, empty.number), (long.number, short.number)}
    if heard == "its former process":
        short.from_peer(stale)
    elif heard == "nothing":
        short.peer_lost(long.number)
    else:
        short.node.member.peers[long.number].hello = stale.body if heard == "a stale hello" else None
    assert not cluster.clock.run(10, cluster.leader)
    assert short.store.status.waiting_for.startswith(f"replica {long.number}, named by the override")
    cluster.network.heal()
    assert recovers(cluster)


def test_a_second_override_gives_up_a_replica_that_died_after_the_first():
    cluster, (long, _, short), stale = one_long_log_one_empty_and_one_short()
    short.node.override()
    long.kill()
    assert not cluster.clock.run(10, cluster.leader)
    cluster.forget_after(stale.body.last[1])
    short.node.override()
    assert recovers(cluster)


@pytest.mark.parametrize("full", [1, 2])
@pytest.mark.parametrize("asked", [0, 1, 2])
def test_a_full_disk_does_not_block_an_override(full, asked):
    cluster, machines, _ = one_long_log_one_empty_and_one_short()
    machines[full].folder.full = True
    machines[asked].node.override()
    assert cluster.clock.run(2, lambda: machines[0].store.status.serving)
    assert cluster.commit(machines[0], 2)


def test_an_override_waits_for_room_on_the_only_disk_with_the_longest_log():
    cluster, (long, _, short), _ = one_long_log_one_empty_and_one_short()
    long.folder.full = True
    short.node.override()
    assert not cluster.clock.run(10, cluster.leader)
    assert short.store.status.waiting_for.startswith(f"room on the disk of replica {long.number}")
    long.folder.full = False
    assert recovers(cluster)


def test_an_override_is_refused_with_a_quorum_and_without_a_majority():
    cluster, (a, b, c) = started(3)
    with pytest.raises(NoOverride, match="has a quorum"):
        b.node.override()
    a.kill()
    c.kill()
    cluster.clock.run(5)
    with pytest.raises(NoOverride, match="only 1 of 3"):
        b.node.override()


@pytest.mark.parametrize("survivor", [0, 1])
def test_one_stayed_up_one_restarted_and_one_is_empty(survivor):
    cluster, machines = started(3)
    machines.pop(survivor)
    restart(machines[0])
    restart(machines[1], FakeFolder())
    assert recovers(cluster)


def test_a_survivor_that_catches_two_bad_disks_of_three_waits_for_an_operator():
    cluster, (a, b, c) = started(3)
    old = b.folder.copy()
    assert cluster.commit(a)
    cluster.clock.run(0.5)
    restart(b, old)
    restart(c, FakeFolder())
    assert not recovers(cluster)
    assert f"replica {b.number} came back with an old disk" in a.store.status.waiting_for
    c.node.override()
    assert recovers(cluster)


@pytest.mark.parametrize("delay", [0.002, 0.006, 0.01, 0.015, 0.02, 0.03, 0.05])
@pytest.mark.parametrize("disk", [FakeFolder, lambda: None])
def test_the_leader_is_killed_while_a_follower_rejoins(delay, disk):
    cluster, (a, b, _) = started(3)
    restart(b, disk())
    cluster.clock.run(delay)
    a.kill()
    cluster.clock.run(3)
    a.start()
    assert recovers(cluster)


@pytest.mark.parametrize(("size", "needed"), [(1, 1), (3, 3), (5, 5)])
def test_a_cold_start_needs_every_replica(size, needed):
    cluster, machines = started(size)
    for machine in machines:
        machine.kill(power_loss=True)
    for machine in machines[: needed - 1]:
        machine.start()
    assert not cluster.clock.run(10, lambda: cluster.leader() is not None)
    machines[needed - 1].start()
    assert recovers(cluster, 1)


def test_two_of_five_rejoin_with_old_disks_while_three_stay_up():
    cluster, machines = started(5)
    copies = [(machine, machine.folder.copy()) for machine in machines[:2]]
    assert cluster.commit(machines[0])
    for machine, copy in copies:
        restart(machine, copy)
    assert recovers(cluster)
    assert Counter(entry.kind for entry in cluster.entries)["cold"] == 1


def test_empty_disks_never_make_a_cluster():
    cluster, machines = started(3)
    for machine in machines:
        machine.kill()
    for machine in machines:
        restart(machine, FakeFolder())
    cluster.clock.run(2)
    with pytest.raises(NoOverride, match="only `rollcall init`"):
        machines[0].node.override()
    assert not cluster.clock.run(30, lambda: cluster.leader() is not None)


def test_half_a_copy_of_the_log_stays_an_empty_disk_across_a_restart():
    cluster, (_, b, c) = started(3)
    c.kill()
    restart(b, FakeFolder())
    cluster.clock.run(1)
    assert b.node.member.log.synced >= len(cluster.entries)
    restart(b)
    assert b.node.member.standing is Standing.EMPTY


def test_another_clusters_replica_is_refused():
    cluster, (a, b, _) = started(3)
    foreign = FakeFolder()
    storage.create(foreign, b.number, 3, "other")
    restart(b, foreign)
    cluster.clock.run(5)
    assert cluster.commit(a)
    assert b.node.member.log.last == 0
    assert "belongs to cluster simulated, not other" in b.store.status.waiting_for


def test_full_disks_stop_acknowledgements_until_there_is_room():
    cluster, (a, b, c) = started(3)
    b.folder.full = c.folder.full = True
    assert not cluster.commit(a, 5)
    assert "No space left" in b.store.status.waiting_for
    assert "room on the disk of replicas" in a.store.status.waiting_for
    b.folder.full = c.folder.full = False
    assert recovers(cluster)


def test_a_leader_with_a_full_disk_hands_over():
    cluster, (a, b, _) = started(3)
    a.folder.full = True
    cluster.propose(a)
    assert cluster.clock.run(3, lambda: cluster.leader() not in (a, None))
    cluster.clock.run(0.1)
    assert cluster.commit(b)


def test_a_leader_whose_snapshot_has_rotted_sets_its_log_aside():
    cluster, (a, b, *_) = started(5, compact_every=10)
    for _ in range(50):
        assert cluster.commit(a)
    cluster.clock.run(1)
    a.folder.write(a.storage.snapshots.path_of(a.node.member.log.snapshot), 500, [b"rot"])
    restart(b, FakeFolder())
    assert cluster.clock.run(5, lambda: a.folder.times_set_aside)
    assert recovers(cluster)


def test_a_cut_off_leader_answers_no_read_and_says_so():
    cluster, (a, b, _) = started(3)
    cluster.network.isolate(a.number, range(3))
    a.store.read()
    cluster.clock.run(2.5)
    assert not a.store.answered
    assert not a.store.status.serving
    assert cluster.commit(b)


def test_slow_disks_a_returning_follower_and_a_false_hint_cause_no_election():
    cluster, (a, b, c) = started(3)
    term = a.node.member.term
    for machine in cluster.machines:
        machine.disk_seconds = 3
    cluster.network.isolate(c.number, range(3))
    assert cluster.commit(a, 20)
    b.peer_lost(a.number)
    cluster.network.heal()
    assert cluster.commit(a, 20)
    assert {machine.node.member.term for machine in cluster.machines} == {term}


def test_an_election_succeeds_on_very_slow_disks():
    cluster, (a, b, c) = started(3)
    b.disk_seconds = c.disk_seconds = 2
    a.kill()
    assert cluster.clock.run(30, lambda: cluster.leader() is not None)


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("seed", range(5))
def test_a_killed_leader_is_replaced_at_once(size, seed):
    cluster, (a, *_) = started(size, seed=seed)
    a.kill()
    assert cluster.clock.run(0.3, lambda: cluster.leader() is not None)


def test_overload_sheds_all_but_urgent_proposals():
    cluster, (a, *_) = started(3, tuning=replace(TUNING, backlog_bytes=5000))
    for number in range(100):
        a.node.from_store(Propose(b"%1000d" % number))
    a.from_store(Propose(b"urgent", urgent=True))
    cluster.clock.run(2)
    assert b"urgent" in cluster.data
    assert sum(len(data) == 1000 for data in cluster.data) == 5


def test_proposals_of_one_store_commit_in_order():
    cluster, (_, b, _) = started(3)
    sent = [cluster.propose(b) for _ in range(15)]
    cluster.clock.run(1)
    assert [entry.data for entry in cluster.entries[-15:]] == sent


def test_compaction_keeps_disk_and_memory_flat():
    cluster, (a, *_) = started(3, compact_every=10)
    for _ in range(600):
        assert cluster.commit(a)
    cluster.clock.run(1)
    for machine in cluster.machines:
        log = machine.node.member.log
        assert log.last - log.base < 20
        assert sum(map(machine.folder.size, machine.folder.names())) < 12_000


def test_a_leader_whose_disk_hangs_gives_way_before_its_backlog_refuses_every_write():
    cluster, (hung, *others) = started(3, tuning=replace(TUNING, backlog_bytes=20_000))
    hung.disk_seconds = 10**6
    for _ in range(400):
        others[0].from_store(Propose(b"%d" % cluster.random.getrandbits(200)))
        cluster.clock.run(0.05)
    assert cluster.leader() in others
    assert cluster.commit(others[0], 5)


@pytest.mark.parametrize("another_works", [True, False])
def test_a_leader_whose_store_hangs_gives_way_if_another_store_works(another_works):
    cluster, (hung, *others) = started(3)
    for machine in [hung] if another_works else cluster.machines:
        machine.store.receive = lambda _: None
    for turn in range(40):
        others[0].from_store(Propose(b"%d" % turn))
        cluster.clock.run(0.5)
        assert turn > 4 or cluster.leader() is hung
        assert turn < 12 or (cluster.leader() in others) == another_works
    assert cluster.leader() in (others if another_works else [hung])
