"""What a restore of a snapshot refuses, and what it carries over."""

import io
from collections import deque
from random import Random

import pytest

from rollcall.model.errors import BadInput, Refused
from rollcall.model.protocol import log
from rollcall.model.signed import Signed
from rollcall.replica.control.follow import follow
from rollcall.replica.facts import entries
from rollcall.replica.formats import snapshot
from rollcall.replica.log.core.disk import Read, Write
from rollcall.replica.log.core.messages import Record
from rollcall.replica.log.core.tuning import Tuning
from rollcall.replica.log.storage import Storage
from rollcall.replica.rules.world import World
from rollcall.replica.store import going_back
from tests.log.fakes import FakeFolder

NOTHING = entries.Restored("ada")
KNOWN = entries.Restored("ada", revoked=["1f"], revocations=[Signed(b"{}", b"")], highest_generation=9)


def saved(store=b"ours"):
    follow(world := World(), log.Entry(1, 1, "cold", store))
    snapshot.write(world, file := io.BytesIO())
    return file.getvalue()


def restore(folder, file, known=NOTHING, keep=lambda _: None):
    storage = Storage(folder, 0, 3, Tuning())
    return storage, going_back.restore(storage, "c", file, known, 5.0, Random(0), keep)


def test_a_damaged_or_foreign_snapshot_changes_nothing():
    restore(folder := FakeFolder(), whole := saved())
    before = {name: bytes(file.data) for name, file in folder.files.items()}
    middle = len(whole) // 2
    for bad in (whole[:middle], whole[:-1], whole[:middle] + bytes(8) + whole[middle + 8 :], snapshot.MAGIC):
        with pytest.raises(BadInput):
            restore(folder, bad)
    with pytest.raises(Refused, match="another store"):
        restore(folder, saved(b"theirs"))
    assert before == {name: bytes(file.data) for name, file in folder.files.items()}


def test_a_log_that_cannot_be_applied_to_its_end_still_gives_what_came_before():
    storage, _ = restore(folder := FakeFolder(), saved(), KNOWN)
    storage.perform(deque([Write(3, [Record(2 << 32, "data", b"\xff nonsense")])]))
    storage, done = restore(folder, saved())
    [[record]] = storage.perform(deque([Read(2, 2)]))
    follow(world := going_back.load(saved()), log.Entry(2, 2, "data", bytes(record.data)))
    epoch = world.state.epoch
    assert done.unread and (epoch.revoked, epoch.revocations, epoch.highest_generation) == (
        {"1f"},
        KNOWN.revocations,
        9,
    )
    assert [record.who for record in world.state.audit.decisions] == ["ada"]


def test_a_replica_whose_entry_lost_the_cold_start_adds_what_it_knew(tmp_path):
    restore(FakeFolder(), saved(), KNOWN, going_back.Kept(tmp_path).write)
    world, kept = going_back.load(saved()), going_back.Kept(tmp_path)
    follow(world, log.Entry(2, 2, "data", entries.encode(kept.missing_from(world.state.epoch), 6.0)))
    assert (world.state.epoch.revoked, world.state.epoch.highest_generation) == ({"1f"}, 9)
    assert not world.state.audit.decisions
    assert not kept.missing_from(world.state.epoch) and not going_back.Kept(tmp_path).entry
