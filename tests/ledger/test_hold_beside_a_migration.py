"""A controller's daemon may lead a migration between two other hosts, which its own agent cannot see."""

import pytest

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.replica.queries import plans
from tests.ledger.desk import Desk, host_row, rows
from tests.ledger.test_grounds import answer, approved, ending, sent, start


def is_held(leader, daemon="cloud-manager", **guest):
    desk = Desk(rows(hosts=[host_row("a"), host_row(leader)]))
    desk.join("a", rows(vms=[{"vm": "web", "host": "a", "power": "migrating-out", "manager": "none"} | guest]))
    desk.join(leader, legacy=[daemon])
    desk.settle()
    start(desk, file := approved(desk, requests.Goal(goal="hold")))
    answer(desk)
    assert sent(desk) == [(leader, "hold")] or "web is migrating" in ending(desk, file)
    return bool(sent(desk))


@pytest.mark.parametrize("leader", ["sw-control", "hv-third"])
def test_it_is_not_held_meanwhile(leader):
    assert not is_held(leader)


@pytest.mark.parametrize("guest", [{"power": "running"}, {"manager": "nova"}, {"leftover": "true"}])
def test_but_no_other_guest_bars_that(guest):
    assert is_held("sw-control", **guest)


@pytest.mark.parametrize("daemon", ["nova-compute", "neutron-openvswitch-agent"])
def test_openstacks_daemons_lead_no_other_hosts_migration(daemon):
    assert is_held("hv-third", daemon)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/hold-freezes-migrating-guest.md")
def test_a_hold_is_taken_back_if_a_migration_begins_on_its_way():
    desk = Desk(rows(hosts=[host_row("a"), host_row("sw-control")]))
    running, leaving = (
        rows(vms=[{"vm": "web", "host": "a", "power": power, "manager": "none"}])
        for power in ("running", "migrating-out")
    )
    desk.join("a", running)
    desk.join("sw-control", legacy=["cloud-manager"])
    desk.settle()
    start(desk, approved(desk, requests.Goal(goal="hold")))
    answer(desk)
    if sent(desk) != [("sw-control", "hold")]:
        pytest.fail("the hold was never sent")
    desk.report("a", leaving, running)
    answer(desk)
    assert not sent(desk)


def test_no_daemon_is_woken_unless_its_old_orders_are_accepted():
    desk = Desk(rows(hosts=[host_row("a")]))
    desk.connect("a")
    desk.report("a", rows(hosts=[host_row("a") | {"held": "nova-compute"}]))
    desk.settle()
    with pytest.raises(Refused, match="orders that reached it"):
        plans.draft(desk.world, requests.Goal(goal="unhold"))
    assert [step.host for step in plans.draft(desk.world, requests.Goal(goal="unhold", resume=True)).steps] == ["a"]
