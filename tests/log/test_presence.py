"""What a replica tells of the others."""

import re

import pytest

from rollcall.model.protocol.log import Presence, Propose
from tests.log.fakes import FakeFolder
from tests.log.test_scenarios import recovers, restart, started


@pytest.mark.parametrize(("size", "spare"), [(3, 1), (5, 2)])
@pytest.mark.parametrize("fault", ["killed", "cut off"])
def test_every_survivor_names_a_lost_replica_until_it_is_back(size, spare, fault):
    cluster, (*others, lost) = started(size)
    assert {machine.store.status.presence for machine in others} == {Presence(size, (), (), spare)}
    if fault == "killed":
        lost.kill()
    else:
        cluster.network.isolate(lost.number, range(size))
    cluster.clock.run(3)
    assert {machine.store.status.presence for machine in others} == {Presence(size, (lost.number,), (), spare - 1)}
    cluster.network.heal()
    restart(lost)
    assert recovers(cluster)
    cluster.clock.run(0.5)
    assert {machine.store.status.presence for machine in others} == {Presence(size, (), (), spare)}


def test_a_replica_that_has_not_rejoined_is_no_spare():
    cluster, (a, b, c) = started(3)
    a.kill()
    restart(b, FakeFolder())
    cluster.clock.run(3)
    assert c.store.status.presence == Presence(3, (a.number,), (b.number,), 0)


def test_a_restarted_replica_is_unready_until_its_store_has_caught_up_also_under_load():
    cluster, (a, b, c) = started(3)
    restart(c)
    backlog, receive = [], c.store.receive
    c.store.receive = backlog.append
    for turn in range(8):
        a.from_store(Propose(b"%d" % turn))
        cluster.clock.run(0.25)
    assert a.store.status.presence == b.store.status.presence == Presence(3, (), (c.number,), 1)
    for turn in range(8):  # It stays a little behind.
        due, backlog[:] = list(backlog), []
        a.from_store(Propose(b"later %d" % turn))
        cluster.clock.run(0.25)
        for message in due:
            receive(message)
    assert a.store.status.presence == b.store.status.presence == Presence(3, (), (), 1)


def test_the_last_working_store_is_no_spare():
    cluster, (a, *hung) = started(3)
    for machine in hung:
        machine.store.receive = lambda _: None
    a.from_store(Propose(b"entry"))
    cluster.clock.run(5)
    assert a.store.status.presence == Presence(3, (), tuple(sorted(machine.number for machine in hung)), 0)


def test_a_cold_start_says_why_a_replica_that_is_up_is_kept_out_and_offers_no_loss():
    cluster, (a, b, c) = started(3)
    cluster.network.isolate(c.number, range(3))
    for machine in (a, b, c):
        restart(machine)
    cluster.clock.run(3)
    assert "cannot be heard" in a.store.status.waiting_for and "override" in a.store.status.waiting_for
    a.node.member.refusals[c.number] = "its certificate has expired"
    cluster.clock.run(1)
    said = a.store.status.waiting_for
    assert "its certificate has expired" in said and not re.search("cannot be heard|override|empty", said)
    cluster.network.heal()
    assert recovers(cluster)
    cluster.clock.run(1)
    assert not a.store.status.presence.troubles
