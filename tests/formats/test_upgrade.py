"""Replicas that would convert an old log differently all start from the leader's result."""

from pathlib import Path

import pytest

from rollcall.model.protocol import log
from rollcall.replica.facts import entries
from rollcall.replica.formats import upgrade
from rollcall.replica.formats.upgrade import PROPOSE_AGAIN_S, Handover, Upgrade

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
