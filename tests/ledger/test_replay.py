"""A log means the same whenever it is applied: after an upgrade, and however lazily its rows are merged."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest

from rollcall.core.ledger import entries, jobs
from rollcall.core.ledger.apply import apply
from rollcall.core.ledger.world import World
from rollcall.model import requests
from tests.ledger.desk import Desk, rows
from tests.ledger.test_cables import fleet

UNCABLED, CABLED_AWAY = {"sw1": "a", "sw3": "c"}, {"sw1": "a", "sw2": "b x"}


def replayed(desk):
    world = World()
    for entry in desk.log:
        apply(world, entry)
    world.catch_up()
    return world


@contextmanager
def released_version(desk):
    with patch.object(entries, "RULES", entries.FIRST_RULES), desk.world.cover.following(entries.FIRST_RULES):
        yield


def test_what_version_0_2_granted_stays_granted_although_a_host_is_now_awaited():
    desk = fleet(UNCABLED)
    with released_version(desk):
        request = desk.ask("new", subnet="s2")
        desk.run(1)
        desk.decide(requests.Seal(subnets=["s2"]))
    state = replayed(desk).state
    assert jobs.outcome(state, request).outcome == "created" and "s2" in state.sealed


def test_what_it_refused_stays_refused():
    desk = fleet(CABLED_AWAY)
    with released_version(desk):
        assert desk.decide(requests.Seal(subnets=["s2"])).code == "subnet-blocked"
    assert not replayed(desk).state.sealed


@pytest.mark.parametrize("by_client", [False, True])
def test_later_entries_follow_the_present_rules(by_client):
    desk = fleet(UNCABLED)
    with released_version(desk):
        assert desk.provision("old", subnet="s2").outcome == "created"
    assert desk.provision("new", subnet="s2").problem.code == "subnet-blocked"
    seal = entries.Decide("operator", requests.Decision(id="seal", what=requests.Seal(subnets=["s2"])))
    desk.commit(entries.ByClient("1f", "seal", seal) if by_client else seal)
    assert desk.world.state.decided["seal"][1].code == "subnet-blocked"


def test_a_binding_that_came_and_went_counts_the_same_whether_or_not_its_registrar_was_merged():
    desk = Desk()
    desk.join("sw", rows(subnets=[{"subnet": "s", "cidr": "10.0.0.0/24", "registrar": "sw"}]))
    desk.world.catch_up()
    desk.report("sw", passed=rows(ips=[{"subnet": "s", "ip": "10.0.0.5", "port": "p", "host": "sw"}]))
    assert replayed(desk).state.vanished == desk.world.state.vanished == {}
