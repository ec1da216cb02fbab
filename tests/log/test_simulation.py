"""The simulation passes, and fails once a rule is taken out."""

import pytest
from msgspec.structs import replace

from rollcall.replica.log.core import quorum
from rollcall.replica.log.core.follower import Follower
from rollcall.replica.log.core.intake import Intake
from rollcall.replica.log.core.leader import Leader
from rollcall.replica.log.core.member import Member
from rollcall.replica.log.core.messages import Standing
from rollcall.replica.log.core.pool import Pool
from tests.log import simulation
from tests.log.fakes import FakeFolder
from tests.log.overrides import Overrides


@pytest.mark.parametrize("seed", range(60))
def test_promises_hold_under_faults(seed):
    assert simulation.run(seed)["data"] > 0


@pytest.mark.parametrize("seed", range(30))
def test_an_override_that_names_every_replica_loses_nothing_under_faults(seed):
    assert simulation.run(seed, Overrides)["overrides under faults"]


def test_an_override_that_waits_for_nobody_is_caught(monkeypatch):
    monkeypatch.setattr(Member, "override_among", lambda self: set())
    with pytest.raises(simulation.Violation, match=LOSS):
        for seed in range(300):
            simulation.run(seed, Overrides)


def test_a_seed_repeats_exactly():
    assert simulation.run(7) == simulation.run(7)


def without_rejoin(patch):
    """As in stock Raft: whatever a replica finds on its disk counts."""
    start = Member.__init__

    def trusting(self, *arguments):
        start(self, *arguments)
        self.standing = Standing.CURRENT

    patch.setattr(Member, "__init__", trusting)


def without_cold_quorum(patch):
    def any_majority_with_disks(size, members, rolled_back):
        return sum(each is not Standing.EMPTY for each in members) - max(0, rolled_back - 1) >= quorum.majority(size)

    patch.setattr(quorum, "cold", any_majority_with_disks)


def without_fsync(patch):
    patch.setattr(FakeFolder, "sync", lambda self, name: None)


def without_directory_fsync(patch):
    sync_names = FakeFolder.sync_names
    patch.setattr(FakeFolder, "sync_names", lambda self: None if self._synced_names else sync_names(self))


def without_forgetting_an_earlier_boot(patch):
    meet = Leader.meet

    def remembering(self, number):
        earlier = self.followers.get(number)
        meet(self, number)
        if earlier:
            self.followers[number].received, self.followers[number].synced = earlier.received, earlier.synced

    patch.setattr(Leader, "meet", remembering)


class EmptiedFollower(simulation.Chaos):
    """Its leader stays, which few seeds of all the faults bring about."""

    sizes = (3, 5)

    def run(self):
        cluster = self.cluster
        assert self.clock.run(10, cluster.serving) and cluster.commit(cluster.leader())
        self.clock.run(1)
        follower = self.random.choice([each for each in cluster.machines if each is not cluster.leader()])
        follower.kill()
        follower.folder = FakeFolder()
        self.recover()


@pytest.mark.parametrize("seed", range(4))
def test_a_leader_that_remembers_an_earlier_boot_is_caught(seed, monkeypatch):
    simulation.run(seed, EmptiedFollower)
    without_forgetting_an_earlier_boot(monkeypatch)
    with pytest.raises(simulation.Violation, match=f"{LOSS}|no recovery"):
        simulation.run(seed, EmptiedFollower)


def without_waiting_for_payloads(patch):
    patch.setattr(Follower, "_whole", lambda self, records: [_filled(self.member.pool, record) for record in records])


def _filled(pool, record):
    return replace(record, data=pool.get(record.ref) or record.data) if record.ref else record


def without_a_retrys_own_head(patch):
    patch.setattr(Pool, "get", lambda self, ref: self.known[ref.digest].data if self.holds(ref) else None)


def without_small_ones_waiting_their_turn(patch):
    add = Intake.add
    patch.setattr(Intake, "add", lambda self, sender, p: add(self, sender, p if p.ref else replace(p, stream="")))


LOSS = "lacks committed|committed another|replaced|a read got|two leaders"


@pytest.mark.parametrize(
    ("remove", "symptom"),
    [
        (without_rejoin, LOSS),
        (without_cold_quorum, LOSS),
        (without_fsync, LOSS),
        (without_directory_fsync, LOSS),
        (without_waiting_for_payloads, "replaced|nobody proposed"),
        (without_a_retrys_own_head, "replaced"),
        (without_small_ones_waiting_their_turn, "came after a later proposal"),
    ],
)
def test_removing_a_rule_is_caught(remove, symptom, monkeypatch):
    remove(monkeypatch)
    for seed in range(300):
        try:
            simulation.run(seed)
        except simulation.Violation as violation:
            if any(words in str(violation) for words in symptom.split("|")):
                print(f"seed {seed}: {violation}")
                return
    pytest.fail("no seed noticed")
