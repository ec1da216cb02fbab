"""Replicas that would convert an old log differently all start from the leader's result."""

import io
from pathlib import Path

import pytest

from rollcall.model.protocol import log
from rollcall.replica.control.follow import follow
from rollcall.replica.facts import entries
from rollcall.replica.formats import snapshot, upgrade
from rollcall.replica.formats.snapshot import MAGIC
from rollcall.replica.formats.upgrade import PROPOSE_AGAIN_S, Handover, Upgrade
from tests.formats import histories

(SNAPSHOT,) = Path(__file__).parent.glob("0.4.0/store-snapshot/log/*.snapshot")
COLD = 97  # The next entry.


class Log:
    def __init__(self):
        self.replicas, self.entries = [Upgrade(), Upgrade()], []
        for replica, difference in zip(self.replicas, (b"one", b"another"), strict=True):
            assert replica.takes_snapshot(SNAPSHOT) and replica.take(log.Entry(COLD, 2, "cold", difference))

    def commit(self, data, kind="data"):
        self.entries.append(entry := log.Entry(COLD + len(self.entries) + 1, 2, kind, data))
        first, second = (replica.take(entry) for replica in self.replicas)
        assert first == second
        return first


@pytest.fixture
def ended(monkeypatch):
    """The old log has ended."""
    monkeypatch.setattr(upgrade, "PART_BYTES", 1000)
    shared = Log()
    assert all(replica.replays and not replica.proposals(0) for replica in shared.replicas)
    shared.commit(entries.encode(entries.Migrated(), 0))
    return shared


def test_the_first_whole_snapshot_wins_and_the_entries_meanwhile_follow_it(ended):
    former, leader = (replica.proposals(0) for replica in ended.replicas)
    assert len(former) > 2 and former != leader
    for part in (*former[:-1], *leader[:0:-1], leader[1]):
        assert ended.commit(part) == Handover()
    ended.commit(b"nonce", "lead")
    handover = ended.commit(leader[0])
    assert handover.snapshot and [entry.index for entry in handover.entries] == [e.index for e in ended.entries]
    assert [entry.kind for entry in handover.entries if entry.data] == ["data", "lead"]

    late = ended.commit(former[-1])
    assert late == Handover(entries=(log.Entry(ended.entries[-1].index, 2, "member", b""),))
    assert ended.commit(entries.encode(entries.Migrated(), 0)) is None


def test_only_a_part_that_was_lost_is_proposed_again(ended):
    lost, *rest = (leader := ended.replicas[0]).proposals(0)
    for part in rest:
        ended.commit(part)
    assert leader.proposals(1) == []
    assert leader.proposals(PROPOSE_AGAIN_S) == [lost]
    assert ended.commit(lost).snapshot


def agreed(replicas, index):
    """The snapshot from which they all start, when the first of them leads."""
    rest = [b"nonce", entries.encode(entries.Migrated(), 0)]
    for index, data in enumerate(rest, index + 1):  # noqa: B020
        entry = log.Entry(index, 99, "cold" if data == b"nonce" else "data", data)
        (handover,) = {(found := each.take(entry)) and found.snapshot for each in replicas}
        rest += replicas[0].proposals(0)
    return handover


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0"])
@pytest.mark.parametrize("leader", [0, -1])
def test_replicas_of_a_recent_release_agree_wherever_their_snapshots_are(tmp_path, release, leader):
    history, replicas = max(histories.load(Path(__file__).parent / release), key=lambda each: len(each.snapshots)), []
    for start in (0, *history.snapshots):
        replicas.append(replica := Upgrade())
        if start:
            (tmp_path / str(start)).write_bytes(history.snapshots[start])
            assert replica.takes_snapshot(tmp_path / str(start))
        for index, term, kind, data in history.entries[start:]:
            replica.take(log.Entry(index, term, kind, memoryview(bytearray(data))))  # As a large one comes.
    assert agreed([replicas.pop(leader), *replicas], len(history.entries)).startswith(MAGIC)


@pytest.mark.parametrize(
    ("entry_format", "prefix", "magic"),
    [(b"\x03", b"converted 1", snapshot.MAGIC_OF_5), (b"\x04", b"converted 2", snapshot.MAGIC_OF_6)],
    ids=["0.5.0", "0.6.0"],
)
def test_a_log_may_still_have_the_upgrade_to_a_recent_release(tmp_path, entry_format, prefix, magic):
    """One replica has a snapshot from after that. A part of it was logged twice.

    A leader that has replayed only so far proposes nothing, or its state would replace all that it did later."""
    first, second, released = Upgrade(), Upgrade(), Upgrade()
    for each, number in ((first, entry_format), (second, entry_format), (released, entries.FORMAT)):
        assert each.takes_snapshot(SNAPSHOT) and each.take(log.Entry(COLD, 2, "cold", b"one"))
        each.take(log.Entry(COLD + 1, 2, "data", number + entries.encode(entries.Migrated(), 0)[1:]))
    assert first.replays and not first.proposals(0)
    (part,) = released.proposals(0)
    whole = second.take(log.Entry(COLD + 2, 2, "data", part))
    world = snapshot.read(io.BytesIO(whole.snapshot))
    for entry in whole.entries:
        follow(world, entry)
    snapshot.write(world, saved := io.BytesIO())

    def as_released(data):
        return data.replace(b"converted 3", prefix).replace(MAGIC, magic)

    (tmp_path / "later").write_bytes(as_released(saved.getvalue()))
    assert second.takes_snapshot(tmp_path / "later")
    assert first.take(log.Entry(COLD + 2, 2, "data", as_released(part))) == Handover()
    for each in (first, second):
        assert each.take(log.Entry(COLD + 3, 2, "data", as_released(part))) == Handover() and each.replays
    assert snapshot.read(io.BytesIO(agreed([first, second], COLD + 3))).state.index == COLD + 4


def test_0_6_0s_entries_wait_for_its_own_conversion_of_0_5_0s_log():
    """They rest on what its leader made of that log, which need not be what this replica would make of it."""
    (start,) = Path(__file__).parent.glob("0.5.0/store-snapshot/log/*.snapshot")
    replica, released = Upgrade(), Upgrade()
    for each, number in ((replica, b"\x04"), (released, entries.FORMAT)):
        assert each.takes_snapshot(start)
        cold = each.index + 1
        each.take(log.Entry(cold, 2, "cold", number))
        each.take(log.Entry(cold + 1, 2, "data", number + entries.encode(entries.Migrated(), 0)[1:]))
    (part,) = released.proposals(0)
    part = part.replace(b"converted 3", b"converted 2").replace(MAGIC, snapshot.MAGIC_OF_6)
    assert replica.take(log.Entry(cold + 2, 2, "data", part)) == Handover() and replica.replays
    state = snapshot.read(io.BytesIO(agreed([replica], cold + 2))).state
    assert (cold, 2, entries.FORMAT) in state.terms and state.index == cold + 3
