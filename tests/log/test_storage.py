import errno
import os
from collections import deque
from contextlib import suppress
from random import Random

import pytest

from rollcall.model.errors import BadInput, UnknownFormat
from rollcall.replica.log import admin, frames
from rollcall.replica.log.core.disk import Adopt, Install, Read, Save, State, Trim, Write, WriteChunk
from rollcall.replica.log.core.messages import Record, Snapshot
from rollcall.replica.log.core.tuning import Tuning
from rollcall.replica.log.folder import RealFolder
from rollcall.replica.log.storage import Storage, create
from tests.log.fakes import FakeFolder, PowerCut

SMALL = Tuning(segment_bytes=500)


def records(first, last, stamp=1):
    return [Record(stamp, "data", b"entry %d" % index) for index in range(first, last + 1)]


def perform(storage, *jobs):
    queue, results = deque(jobs), []
    while queue:
        results += storage.perform(queue)
    return results[-1]


def reopen(folder):
    storage = Storage(folder, 0, 3, SMALL)
    return storage, storage.open()


def fill(folder, count=30):
    create(folder, 0, 3, "ours")
    storage, _ = reopen(folder)
    for index in range(1, count + 1):
        perform(storage, Write(index, records(index, index)))
    return storage


def spoil(folder, name, offset):
    folder.write(name, offset, [bytes([folder.read(name, offset, 1)[0] ^ 1])])


@pytest.fixture
def folder(tmp_path):
    return RealFolder(tmp_path / "log")


def test_entries_votes_and_replacements_survive_a_restart(folder):
    state = State("ours", 0, 3, term=2, vote=1)
    perform(fill(folder), Save(state), Write(12, records(12, 14, stamp=2)))
    storage, stored = reopen(folder)
    assert stored.state == state
    assert len(stored.entries) == 14
    assert perform(storage, Read(1, 14)) == records(1, 11) + records(12, 14, stamp=2)
    assert not storage.notes


@pytest.mark.parametrize("missing", [1, 8, 20, 45])
def test_a_torn_tail_is_dropped_and_reported(folder, missing):
    storage, newest = fill(folder, 29), folder.names()[-1]
    mark = folder.read(newest, 0, frames.HEADER_BYTES)
    perform(storage, Write(30, records(30, 30)))
    folder.write(newest, 0, [mark])  # The power failed before the sync had returned.
    folder.truncate(newest, folder.size(newest) - missing)
    storage, stored = reopen(folder)
    assert (len(stored.entries), stored.state.empty) == (29, False)
    assert "torn" in storage.notes[0]
    perform(storage, Write(30, records(30, 31)))
    assert perform(reopen(folder)[0], Read(1, 31)) == records(1, 31)


def test_a_flipped_bit_anywhere_sets_the_log_aside():
    original = FakeFolder()
    fill(original, 12)
    for name in original.names():
        for offset in range(original.size(name)):
            folder = original.copy()
            spoil(folder, name, offset)
            _, stored = reopen(folder)
            assert (stored.state.empty, stored.entries, folder.times_set_aside) == (True, [], 1), (name, offset)


@pytest.mark.parametrize("which", [0, 1])
def test_a_missing_segment_sets_the_log_aside_and_keeps_its_files(folder, tmp_path, which):
    fill(folder)
    folder.remove(folder.names()[which])
    names = folder.names()
    storage, stored = reopen(folder)
    assert (stored.state.empty, stored.state.cluster) == (True, "ours")
    (aside,) = tmp_path.glob("log.aside-*")
    assert sorted(path.name for path in aside.iterdir()) == names
    assert str(aside) in storage.notes[0]


def test_damage_is_noticed_when_an_entry_is_read(folder):
    storage = fill(folder)
    spoil(folder, folder.names()[1], 300)
    with pytest.raises(frames.Damaged):
        perform(storage, Read(1, 30))


def test_compaction_deletes_segments_and_a_bad_snapshot_is_damage(folder, tmp_path):
    storage = fill(folder)
    segments = len(folder.names())
    (tmp_path / "new").write_bytes(b"state")
    snapshot = storage.snapshots.adopt(Adopt(25, 1, str(tmp_path / "new")))
    perform(storage, Trim(snapshot, 25, []))
    assert len(folder.names()) < segments
    storage, stored = reopen(folder)
    assert (stored.snapshot, perform(storage, Read(26, 30))) == (snapshot, records(26, 30))
    spoil(folder, folder.names()[-1], 0)
    assert reopen(folder)[1].state.empty


def test_a_received_snapshot_replaces_the_log_only_if_it_is_intact(folder):
    storage = fill(folder)
    snapshot = Snapshot(20, 2, 6, frames.checksum(b"abcdef"))
    assert not perform(storage, WriteChunk(0, b"abc"), WriteChunk(3, b"xyz!"), Install(snapshot))
    assert perform(storage, Read(30, 30)) == records(30, 30)
    assert perform(storage, WriteChunk(0, b"abc"), WriteChunk(3, b"def"), Install(snapshot))
    _, stored = reopen(folder)
    assert (stored.snapshot, stored.entries) == (snapshot, [])


def test_a_write_that_found_the_disk_full_can_be_repeated():
    folder = FakeFolder()
    storage, jobs = fill(folder, 3), deque([Write(4, records(4, 20))])
    folder.full = True
    with pytest.raises(OSError, match="No space"):
        storage.perform(jobs)
    folder.full = False
    storage.perform(jobs)
    storage, _ = reopen(folder)
    assert (perform(storage, Read(1, 20)), storage.notes) == (records(1, 20), [])


@pytest.mark.parametrize("fuse", range(40))
def test_power_loss_at_any_point_loses_nothing_reported_and_is_never_damage(fuse):
    snapshot = Snapshot(50, 1, 3, frames.checksum(b"abc"))
    steps = [(Write(n, records(n, n + 4)), n + 4) for n in (4, 9, 14, 19)]
    steps += [(WriteChunk(0, b"abc"), 23), (Install(snapshot), 50), (Write(51, records(51, 60)), 60)]
    for seed in range(20):
        folder, reported = FakeFolder(), 3
        storage = fill(folder, 3)
        folder.fuse = fuse
        with suppress(PowerCut):
            for job, last in steps:
                perform(storage, job)
                reported = last
        folder.lose_power(Random(seed))
        _, stored = reopen(folder)
        assert not stored.state.empty
        assert (stored.snapshot.index if stored.snapshot else 0) + len(stored.entries) >= reported


def test_a_newer_format_and_another_replicas_disk_are_refused_untouched(folder, monkeypatch):
    fill(folder)
    names = folder.names()
    with pytest.raises(BadInput, match="belongs to replica 0 of 3"):
        Storage(folder, 1, 3, SMALL).open()
    monkeypatch.setattr(frames, "VERSION", 0)
    with pytest.raises(UnknownFormat, match="has format 2"):
        reopen(folder)
    assert folder.names() == names


def test_create_never_overwrites(tmp_path):
    admin.create(tmp_path, 0, 3, "ours")
    with pytest.raises(BadInput, match="already holds"):
        admin.create(tmp_path, 0, 3, "ours")
    with pytest.raises(BadInput, match="1, 3 or 5"):
        admin.create(tmp_path / "other", 0, 2, "ours")


@pytest.mark.parametrize("direct", [True, False])
@pytest.mark.parametrize("seed", range(5))
def test_large_writes_and_reads_keep_every_byte_at_any_alignment(tmp_path, monkeypatch, seed, direct):
    def refusing(path, flags, *rest, plain=os.open):
        if flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, "Invalid argument")
        return plain(path, flags, *rest)

    if not direct:
        monkeypatch.setattr(os, "open", refusing)
    random, folder, whole = Random(seed), RealFolder(tmp_path / "log"), b""
    for _ in range(5):
        parts = [random.randbytes(random.choice([0, 1, 42, 4096, 300_000, 5 << 20])) for _ in range(4)]
        folder.write("file", len(whole), parts)
        whole += b"".join(parts)
    assert (tmp_path / "log" / "file").read_bytes() == whole
    for start in 0, 4096, random.randrange(len(whole)), len(whole) - 5:
        for size in 3 << 20, len(whole) - start:
            assert bytes(folder.read("file", start, size)) == whole[start : start + size]
