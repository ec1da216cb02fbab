"""Cold starts and overrides get done on slow links and beside sick disks, and keep what was acknowledged."""

import pytest

from rollcall.replica.log.core.messages import Append, Chunk
from tests.log.fakes import FakeFolder
from tests.log.simulation import Violation
from tests.log.test_given_up import NOON, keeps, waits_for_a_choice
from tests.log.test_scenarios import recovers, restart, started
from tests.log.test_sick_replicas import commits, fill, hang


def run_clocks(cluster):
    for machine in cluster.up():
        machine.node.member.unix_time = NOON + cluster.clock.now
    cluster.clock.after(0.02, run_clocks, cluster)


def go_on_by_override(cluster, machines, seconds=5):
    for machine in machines:
        restart(machine)
    cluster.clock.run(3)
    machines[0].node.override()
    assert cluster.clock.run(seconds, lambda: all(m.store.status.serving for m in machines))


def test_an_override_works_on_links_that_are_slower_than_its_retries():
    cluster, (a, b, c) = started(3)
    run_clocks(cluster)
    c.kill()
    for machine in (a, b):
        machine.from_peer = lambda sent, deliver=machine.from_peer: cluster.clock.after(0.35, deliver, sent)
    go_on_by_override(cluster, [a, b], 20)
    assert recovers(cluster)


def test_overrides_in_quick_succession_do_not_outrank_a_later_one():
    cluster, (a, b, c) = started(3)
    run_clocks(cluster)
    c.kill()
    kept = len(cluster.entries)
    for _ in range(3):
        go_on_by_override(cluster, [a, b])
    given_up = a.node.member.term
    for machine in (a, b):
        machine.kill()
    cluster.clock.run(1)
    b.folder = FakeFolder()
    cluster.forget_after(kept)
    go_on_by_override(cluster, [c, b])
    assert c.node.member.term > given_up
    assert cluster.commit(c)
    for machine in (a, b, c):
        restart(machine)
    waits_for_a_choice(cluster)
    keeps(cluster, c)


@pytest.mark.parametrize("fault", ["full", "hung", "full, and stays up", "gets no entries"])
@pytest.mark.parametrize("size", [3, 5])
def test_a_cold_start_does_not_wait_for_a_replica_that_cannot_take_a_snapshot(size, fault):
    cluster, (leader, *others, behind) = started(size, compact_every=10)
    cluster.network.isolate(behind.number, range(size))
    cluster.clock.run(2)
    for _ in range(60):
        assert cluster.commit(leader)
    cluster.clock.run(1)
    assert all(machine.node.member.log.base > behind.node.member.log.last for machine in (leader, *others))
    for machine in [leader, *others] if "stays up" in fault else cluster.machines:
        restart(machine)
    cluster.network.heal()
    if fault == "gets no entries":
        cluster.network.withheld = {(behind.number, Append), (behind.number, Chunk)}
    else:
        (hang if fault == "hung" else fill)(behind)
    assert commits(cluster, leader, 15)


def test_a_former_leader_whose_disk_hangs_lends_its_log_to_those_that_restarted():
    cluster, (leader, *others) = started(3)
    for machine in others:
        machine.kill()
    hang(leader)
    assert not cluster.commit(leader, 8)
    for machine in others:
        restart(machine)
    assert commits(cluster, others[0], 10)
    cluster.clock.run(10)
    assert cluster.leader() in others
    assert commits(cluster, others[0], 1)


def write_through_a_power_cut(cluster, leader):
    for _ in range(3):
        assert cluster.commit(leader)
    for machine in cluster.machines:
        machine.kill()
        machine.folder.files = {name: file for name, file in machine.folder.files.items() if file.synced}
        for file in machine.folder.files.values():
            file.data = bytearray(file.synced)
    for machine in cluster.machines:
        machine.start()
    return recovers(cluster)


def test_what_was_acknowledged_outlasts_the_loss_of_every_unsynced_byte():
    cluster, (leader, *_) = started(3)
    assert write_through_a_power_cut(cluster, leader)


def test_acknowledging_without_a_sync_is_caught_at_once(monkeypatch):
    cluster, (leader, *_) = started(3)
    monkeypatch.setattr(FakeFolder, "sync", lambda self, name: None)
    with pytest.raises(Violation, match="lacks committed"):
        write_through_a_power_cut(cluster, leader)


def test_a_snapshot_that_was_kept_for_a_transfer_is_removed_once_that_has_ended():
    cluster, (leader, wiped, _) = started(3, compact_every=10)

    def snapshots():
        return [name for name in leader.folder.names() if name.endswith(".snapshot")]

    for _ in range(60):
        assert cluster.commit(leader)
    cluster.network.withheld = {(wiped.number, Chunk)}
    restart(wiped, FakeFolder())
    assert cluster.clock.run(5, leader.node.raft.leading.snapshots_in_use)
    for _ in range(12):
        assert cluster.commit(leader)
    leader.store.compact_at = 10**9
    cluster.clock.run(0.5)
    assert len(snapshots()) == 2
    cluster.network.withheld = set()
    assert recovers(cluster) and cluster.clock.run(5, lambda: len(snapshots()) == 1)
