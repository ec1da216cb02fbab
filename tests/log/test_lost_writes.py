"""A log that lacks something that it had synced must not pass for whole, at a start or while it runs."""

import asyncio
import errno
import shutil

import pytest

from rollcall.replica.log import folder as folders
from rollcall.replica.log import frames, revoked
from rollcall.replica.log.core.disk import Adopt, Trim, Write
from rollcall.replica.log.folder import RealFolder
from rollcall.replica.log.storage import Storage, create
from tests.log import processes, simulation
from tests.log.fakes import FakeFolder
from tests.log.test_scenarios import recovers, restart, started
from tests.log.test_storage import SMALL, fill, perform, records, reopen


def cut_short(folder, name, at):
    folder.truncate(name, at)


def zero_from(folder, name, at):
    folder.write(name, at, [bytes(folder.size(name) - at)])


def contents(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.mark.parametrize("harm", [cut_short, zero_from])
@pytest.mark.parametrize("count", [4, 14])
def test_a_segment_that_lost_its_end_at_any_byte_counts_as_an_empty_disk(harm, count):
    original = FakeFolder()
    fill(original, count)
    for name in original.names():
        for at in range(original.size(name)):
            harm(folder := original.copy(), name, at)
            assert reopen(folder)[1].state.empty, (name, at)


@pytest.mark.parametrize("lost", [1, 2])
def test_a_log_without_its_newest_segments_counts_as_an_empty_disk(lost):
    fill(folder := FakeFolder())
    for name in folder.names()[-lost:]:
        folder.remove(name)
    assert reopen(folder)[1].state.empty


def test_a_log_without_marks_opens_whole_and_gets_them_with_its_next_write():
    fill(folder := FakeFolder())
    for name in folder.names():
        opening = frames.parse(folder.read(name, 0, folder.size(name)), 0)
        folder.write(name, 0, [frames.header(opening._replace(stamp=0, synced=0))])
    storage, stored = reopen(folder)
    assert (len(stored.entries), storage.notes) == (30, [])
    perform(storage, Write(31, records(31, 31)))
    for name in folder.names()[1:]:
        folder.remove(name)
    assert reopen(folder)[1].state.empty


def test_a_segment_that_is_replaced_while_in_use_takes_no_write(tmp_path):
    storage = fill(folder := RealFolder(tmp_path / "log"), 2)
    (name,) = folder.names()
    older = (tmp_path / "log" / name).read_bytes()
    perform(storage, Write(3, records(3, 3)))
    (tmp_path / "log" / name).write_bytes(older)
    with pytest.raises(frames.Damaged):
        perform(storage, Write(4, records(4, 4)))


@pytest.mark.parametrize("which", [0, -2, -1])
def test_a_file_that_is_removed_while_in_use_is_noticed_without_a_write(tmp_path, which):
    storage = fill(folder := RealFolder(tmp_path / "log"))
    (tmp_path / "new").write_bytes(b"state")
    perform(storage, Trim(storage.snapshots.adopt(Adopt(5, 1, str(tmp_path / "new"))), 5, []))
    storage.check()
    folder.remove(sorted(folder.names(), key=lambda name: name.endswith(".snapshot"))[which])
    with pytest.raises(frames.Damaged):
        storage.check()


def test_a_disk_that_appears_over_the_folder_is_neither_written_nor_set_aside(tmp_path):
    fill(RealFolder(tmp_path / "disk" / "log"))
    before = contents(tmp_path / "disk" / "log")
    storage = fill(RealFolder(tmp_path / "data" / "log"), 2)
    (tmp_path / "data").rename(tmp_path / "mount-point")
    (tmp_path / "disk").rename(tmp_path / "data")
    for step in (lambda: perform(storage, Write(3, records(3, 3))), lambda: storage.set_aside("any")):
        with pytest.raises(Exception, match="mounted over"):
            step()
    assert contents(tmp_path / "data" / "log") == before


def test_an_idle_log_on_a_bare_mount_point_ends_when_its_disk_appears(tmp_path):
    async def run():
        async with processes.Cluster(tmp_path, 1) as cluster:
            await cluster.stores[0].write(key := b"saved".ljust(24))
            cluster.kill(0)
            cluster.data(0).rename(tmp_path / "disk")
            await cluster.start(0)
            await processes.until(lambda: cluster.stores[0].status.waiting_for)
            cluster.data(0).rename(tmp_path / "mount-point")
            (tmp_path / "disk").rename(cluster.data(0))
            await processes.until(lambda: cluster.processes[0].poll() is not None)
            cluster.kill(0)
            await cluster.start(0)  # As its supervisor does.
            await processes.until(lambda: key in cluster.stores[0].keys)

    asyncio.run(run())


def test_a_sector_that_cannot_be_read_sets_the_log_aside(tmp_path, monkeypatch):
    def unreadable(*_):
        raise OSError(errno.EIO, "Input/output error")

    create(folder := RealFolder(tmp_path / "log"), 0, 3, "ours")
    monkeypatch.setattr(folders, "open", unreadable, raising=False)
    assert Storage(folder, 0, 3, SMALL).open().state.empty
    assert len(list(tmp_path.glob("log.aside-*"))) == 1


def test_a_snapshot_that_rots_is_not_given_to_the_next_store():
    cluster, (_, b, _) = started(3, compact_every=10)
    for _ in range(30):
        assert cluster.commit(b)
    cluster.clock.run(1)
    b.folder.write(b.storage.snapshots.path_of(b.node.member.log.snapshot), 500, [b"rot"])
    b.store = b.new_store(b)
    assert cluster.clock.run(5, lambda: b.folder.times_set_aside)
    assert recovers(cluster)


def test_a_list_of_revoked_serials_with_a_damaged_header_still_counts_and_is_mended(tmp_path):
    revoked.add(tmp_path, ["ab12"])
    shutil.copy(tmp_path / "revoked", tmp_path / "sound")
    (tmp_path / "revoked").write_bytes(b"x" + (tmp_path / "sound").read_bytes()[1:])
    assert revoked.read(tmp_path) == {"ab12"}
    revoked.add(tmp_path, ["ab12"])
    assert (tmp_path / "revoked").read_bytes() == (tmp_path / "sound").read_bytes()


def test_a_cold_start_waits_for_the_fifth_replica_which_may_have_the_only_copy():
    cluster, (holder, *others) = started(5)
    for machine in others[2:]:
        machine.kill()
    copies = [machine.folder.copy() for machine in others]
    assert cluster.commit(holder)
    for machine in cluster.up():
        machine.kill(power_loss=True)
    for machine, copy in zip(others, copies, strict=True):
        restart(machine, copy)
    assert not cluster.clock.run(10, cluster.leader)
    assert others[0].store.status.waiting_for.startswith(f"replica {holder.number}.")
    holder.start()
    assert recovers(cluster)


def test_a_cold_start_of_five_needs_no_override_once_a_lost_disk_is_replaced():
    cluster, (lost, *others) = started(5)
    lost.kill()
    for machine in others:
        restart(machine)
    assert not cluster.clock.run(3, cluster.leader)
    assert "start it with an empty one" in others[0].store.status.waiting_for
    assert "`rollcall enroll replica " in others[0].store.status.waiting_for
    restart(lost, FakeFolder())
    assert recovers(cluster)


class TwoOldDisks(simulation.Chaos):
    """Any minority of disks may be bad at once, and all of it silently."""

    sizes = (5,)

    def __init__(self, seed):
        super().__init__(seed)
        self.faults += [self.outrun, self.black_out, self.copy_disk, self.fill_disk]

    def restart(self, machine):
        bad = self.cluster.bad
        if not (machine.node or self.calm) and len(bad.keys() - {machine.number}) < 2 and self.random.random() < 0.6:
            bad[machine.number] = "old"
            machine.folder = self.random.choice(self.copies[machine.number]).copy()
            machine.start()
        super().restart(machine)


@pytest.mark.parametrize("seed", range(12))
def test_nothing_is_lost_under_faults_with_two_old_disks_of_five(seed):
    assert simulation.run(seed, TwoOldDisks)["data"] > 0
