"""A replica whose process restarts within one boot, while too few others are up to readmit it."""

import asyncio

import pytest

from rollcall.replica.log import marker
from rollcall.replica.log.core.member import Member
from tests.log import processes, resuming, simulation
from tests.log.fakes import FakeFolder


def with_a_site_lost(size):
    """The cluster, and its remaining machines with the leader first."""
    cluster = simulation.Cluster(size)
    for machine in cluster.machines:
        machine.has_marker = True
    assert cluster.clock.run(5, cluster.serving)
    machines = sorted(cluster.machines, key=lambda machine: machine is not cluster.leader())
    for machine in machines[size // 2 + 1 :]:
        machine.kill(power_loss=True)
    assert cluster.commit(machines[0])
    cluster.clock.run(2)
    return cluster, cluster.up()


def goes_on(cluster, seconds):
    cluster.clock.run(0.05)
    return cluster.clock.run(seconds, cluster.serving) and cluster.commit(cluster.up()[0])


def cold_starts(cluster):
    return sum(entry.kind == "cold" for entry in cluster.entries)


@pytest.mark.parametrize("size", [3, 5])
def test_each_of_a_bare_majority_can_restart_in_turn(size):
    cluster, machines = with_a_site_lost(size)
    for machine in machines * 2:
        machine.kill()
        machine.start()
        assert goes_on(cluster, 2)
        cluster.clock.run(0.1)
    assert cold_starts(cluster) == 1


@pytest.mark.parametrize("fault", ["reboot", "old disk", "empty disk", "unsaved entry", "old disk and back"])
def test_a_replica_that_may_have_lost_something_does_not_resume(fault):
    cluster, (leader, follower) = with_a_site_lost(3)
    old = follower.folder.copy()
    assert cluster.commit(leader)
    if fault == "unsaved entry":
        follower.disk_seconds = 100
        cluster.commit(leader)
        follower._jobs.clear()
    follower.kill(power_loss=fault == "reboot")
    own = follower.folder
    follower.folder = {"old disk": old, "old disk and back": old, "empty disk": FakeFolder()}.get(fault, own)
    follower.disk_seconds = 0.003
    follower.start()
    if fault == "old disk and back":
        cluster.clock.run(1)
        follower.kill()
        follower.folder = own
        follower.start()
    assert not goes_on(cluster, 10)


def test_a_machine_whose_replica_has_since_run_elsewhere_does_not_resume():
    cluster = simulation.Cluster(3)
    assert cluster.clock.run(5, cluster.serving)
    leader, moved, lost = sorted(cluster.machines, key=lambda machine: machine is not cluster.leader())
    cluster.clock.run(1)
    moved.kill()
    left_behind, moved.folder = (moved.folder, moved.marker), FakeFolder()
    moved.start()
    assert goes_on(cluster, 5)
    cluster.clock.run(1)
    moved.kill()
    lost.kill()
    moved.has_marker, (moved.folder, moved.marker) = True, left_behind
    moved.start()
    assert moved.node.member.is_intact and not goes_on(cluster, 10) and leader.node.member.current


def test_a_restart_of_every_replica_is_still_a_cold_start():
    cluster, machines = with_a_site_lost(5)
    for machine in machines:
        machine.kill()
    for machine in machines:
        machine.start()
    assert not goes_on(cluster, 10)
    for machine in set(cluster.machines).difference(machines):
        machine.start()
    assert goes_on(cluster, 10) and cold_starts(cluster) == 2


@pytest.mark.parametrize("first", range(0, 24, 6))
def test_promises_hold_under_faults(first):
    assert sum(simulation.run(seed, resuming.any_kind)["resumed"] for seed in range(first, first + 6))


def test_a_marker_that_names_nothing_is_caught(monkeypatch):
    monkeypatch.setattr(Member, "promises", b"anything")
    monkeypatch.setattr(Member, "rolled_back", lambda self, members: [])
    with pytest.raises(simulation.Violation, match=r"lacks committed|committed another|replaced|two leaders"):
        for seed in range(300):
            simulation.run(seed, resuming.Resuming)


def test_a_marker_is_void_once_read_and_in_another_boot(tmp_path, monkeypatch):
    (tmp_path / "ca.pem").write_text("a site")
    monkeypatch.setattr(marker, "PLACE", tmp_path)
    monkeypatch.setattr(marker, "_BOOT_ID", boot_id := tmp_path / "boot_id")
    boot_id.write_text("first")
    marker.Marker(tmp_path, 0).keep(b"term 7")
    assert [marker.Marker(tmp_path, replica).had(b"term 7") for replica in (1, 0, 0)] == [False, True, False]
    marker.Marker(tmp_path, 0).keep(b"term 7")
    boot_id.write_text("second")
    assert not marker.Marker(tmp_path, 0).had(b"term 7")


def test_processes_that_are_stopped_under_load_resume(tmp_path):
    async def story():
        async with processes.Cluster(tmp_path, 3) as cluster:
            cluster.kill(2)
            for turn, (stopped, staying) in enumerate([(0, 1), (1, 0)]):
                await cluster.stores[staying].write(b"before %d" % turn)
                writes = [cluster.stores[staying].write(b"%d %d" % (turn, n)) for n in range(200)]
                writing = asyncio.gather(*writes)
                await asyncio.sleep(0)
                cluster.processes[stopped].terminate()
                await processes.until(lambda stopped=stopped: cluster.processes[stopped].poll() is not None)
                cluster.kill(stopped)
                await cluster.start(stopped)
                await asyncio.wait_for(writing, 60)
            assert cluster.stores[0].kinds.count("cold") == 1  # This store has applied the last writes.

    asyncio.run(story())


@pytest.mark.parametrize("apart_s", [1, 8])
def test_two_go_on_beside_a_leader_whose_disk_hangs_although_one_is_back_first(apart_s):
    cluster = simulation.Cluster(3)
    assert cluster.clock.run(5, cluster.serving)
    sick, *sound = sorted(cluster.machines, key=lambda machine: machine is not cluster.leader())
    cluster.clock.run(1)
    for machine in sound:
        machine.has_marker = True
        machine.kill()
    sick.disk_seconds = 3600
    cluster.commit(sick, 3)
    for machine in sound:
        machine.start()
        cluster.clock.run(apart_s)
    cluster.clock.run(10)
    assert cluster.commit(sound[0], 5)
