"""A log means the same whenever it is applied: after an upgrade, and however lazily its rows are merged."""

from random import Random
from unittest.mock import patch

import pytest

from rollcall.core.ledger import entries, jobs
from rollcall.core.ledger.apply import apply
from rollcall.core.ledger.state import FIRST_RULES
from rollcall.core.ledger.world import World
from rollcall.core.store.node import Node
from rollcall.model import requests
from rollcall.model.signed import Generation, sign
from rollcall.protocol import agent, log
from tests.ledger import test_moves as moves
from tests.ledger.desk import KEY, Desk, rows
from tests.ledger.test_cables import fleet

UNCABLED, CABLED_AWAY = {"sw1": "a", "sw3": "c"}, {"sw1": "a", "sw2": "b x"}


def replayed(desk):
    world = World()
    for entry in desk.log:
        apply(world, entry)
    world.catch_up()
    return world


def released(make, *arguments):
    """A store whose rebuild an earlier version ordered."""
    with patch.object(entries, "RULES", FIRST_RULES):
        return make(*arguments)


def upgrade(desk, *replicas):
    for replica in replicas:
        desk.commit(entries.Warm(entries.UPGRADED, replica))
    if len(desk.world.state.upgraded) == 3:
        desk.commit(entries.Warm(entries.ALL_UPGRADED))


def test_a_host_without_a_cable_is_awaited_once_every_replica_is_upgraded_and_earlier_grants_stay():
    desk = released(fleet, UNCABLED)
    upgrade(desk, 0, 1, 1)
    # Running the command again upgrades nobody.
    desk.commit(entries.Begin("again", "operator", requests.Rebuild(generation=desk.world.state.signed)))
    request = desk.ask("old", subnet="s2")
    desk.run(1)
    desk.restart()
    upgrade(desk, 2)
    assert desk.provision("new", subnet="s2").problem.code == "subnet-blocked"
    assert desk.decide(requests.Seal(subnets=["s2"])).code == "subnet-blocked"
    assert jobs.outcome(replayed(desk).state, request).outcome == "created"


@pytest.mark.parametrize(("cables", "sealed"), [(UNCABLED, True), (CABLED_AWAY, False)])
def test_a_decision_of_the_earlier_version_stands(cables, sealed):
    desk = released(fleet, cables)
    desk.decide(requests.Seal(subnets=["s2"]))
    upgrade(desk, 0, 1, 2)
    assert ("s2" in replayed(desk).state.sealed) == sealed


@pytest.mark.parametrize("snapshot", [False, True])
def test_a_retirement_that_passed_for_an_arrival_is_judged_again_after_the_upgrade(snapshot):
    desk = released(moves.reported_late)
    moves.retire(desk)
    assert moves.readings(desk) == moves.GONE
    if snapshot:
        desk.restart()
    upgrade(desk, 0, 1, 2)
    assert moves.readings(desk) == moves.MOVING


def test_what_was_granted_when_a_copy_had_ended_the_migration_stays_granted():
    release = requests.Release(subnet="s", ips=["10.0.0.5"])
    new, old = moves.a_copy_deleted_just_after(), released(moves.a_copy_deleted_just_after)
    for desk in (new, old):
        desk.roll_call()
    assert new.decide(release).code == "not-reserved" and old.decide(release).count == 1
    request = old.ask("new", ip="10.0.0.5")
    old.run(1)
    upgrade(old, 0, 1, 2)
    assert old.read("vm", "v") == "unknown moving"
    assert jobs.outcome(replayed(old).state, request).outcome == "created"


def test_what_was_refused_for_a_plain_migration_stays_refused():
    desk = released(moves.trio)
    moves.leave(desk)
    desk.roll_call()
    assert desk.decide(requests.Release(subnet="s", ips=["10.0.0.5"])).code == "not-reserved"


def test_an_upgraded_replica_says_so_and_proposes_no_pace_until_all_have():
    desk, node = released(fleet, {}), Node(2, 3, Random(1))
    desk.decide(requests.Epoch(generation=sign(Generation(101, desk.world.state.store, 0), KEY)))
    desk.connect("x")
    node.world, node.pacing.read_at = desk.world, 0
    node.on_log(log.LogStatus(2, "follower", 1, 1, True, ""))

    def proposed(now):
        node.to_log.clear()
        node.advance(now, 0)
        return [entries.decode(message.data)[1] for message in node.to_log]

    assert proposed(0) == proposed(1) == [entries.Warm(entries.UPGRADED, 2)]
    upgrade(desk, 2, 0)
    assert proposed(2) == [entries.Warm(entries.UPGRADED, 2)]
    desk.commit(entries.Warm(entries.UPGRADED, 1))
    assert proposed(3) == [entries.Warm(entries.ALL_UPGRADED, 2)]
    desk.commit(entries.Warm(entries.ALL_UPGRADED, 2))
    assert proposed(4) == [entries.Pace()]


def test_a_binding_that_came_and_went_counts_the_same_whether_or_not_its_registrar_was_merged():
    desk = Desk()
    desk.join("sw", rows(subnets=[{"subnet": "s", "cidr": "10.0.0.0/24", "registrar": "sw"}]))
    desk.world.catch_up()
    desk.report("sw", passed=rows(ips=[{"subnet": "s", "ip": "10.0.0.5", "port": "p", "host": "sw"}]))
    assert replayed(desk).state.vanished == desk.world.state.vanished == {}


def test_an_order_that_resets_a_blind_agent_can_make_room_for_its_clones():
    """An entry that raises would stop every replica, at every replay."""
    desk = Desk(order=False)
    desk.connect("a")
    desk.say("a", agent.Blinded("no libvirt"))
    for boot in ("second", "third"):
        desk.connect("a", boot, name=boot)
    for boot in ("second", "third"):
        desk.say(boot, agent.Proof(desk.world.state.index))
    desk.order({})
    assert [source.boot for source in desk.world.topology.sources["a"]] == ["second", "third"]
