"""A controller's daemon may lead a migration between two other hosts, which its own agent cannot see."""

import pytest

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.protocol.agent import Outcome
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


def web(power):
    return rows(vms=[{"vm": "web", "host": "a", "power": power, "manager": "none"}])


def just_held(daemon="cloud-manager"):
    """The controller has reported its hold, and no hypervisor has spoken since."""
    desk = Desk(rows(hosts=[host_row("a"), host_row("sw-control")]))
    desk.join("a", web("running"))
    desk.join("sw-control", legacy=[daemon])
    desk.settle()
    start(desk, file := approved(desk, requests.Goal(goal="hold")))
    answer(desk)
    (task,) = desk.source("sw-control").tasks
    free, held = (rows(hosts=[host_row("sw-control") | more]) for more in ({}, {"held": daemon}))
    desk.report("sw-control", held, free, outcomes=[Outcome(task.order.id, True)])
    return desk, file, task.order.approval


def orders(desk):
    source = desk.source("sw-control")
    return [task.order for task in source.tasks if task.session == source.session]


@pytest.mark.parametrize("then", ["nothing", "restart"])
@pytest.mark.parametrize("power", ["migrating-out", "migrating-in"])
def test_a_hold_is_taken_back_if_a_migration_began_on_its_way(power, then):
    desk, file, approval = just_held()
    assert ending(desk, file) == "running"
    if then == "restart":
        desk.restart()
    desk.report("a", web(power), web("running"))
    answer(desk)
    (order,) = orders(desk)
    assert (order.action, order.approval, ending(desk, file)) == ("wake", approval, "running")
    desk.report("sw-control", outcomes=[Outcome(order.id, True)], legacy=["cloud-manager"])
    answer(desk)
    assert "web is migrating" in ending(desk, file) and not orders(desk)


def test_also_if_its_agent_has_restarted_since():
    desk, _, approval = just_held()
    desk.cut("sw-control")
    desk.connect("sw-control", boot="later")
    desk.report("sw-control", rows(hosts=[host_row("sw-control") | {"held": "cloud-manager"}]))
    desk.report("a", web("migrating-out"), web("running"))
    answer(desk)
    assert [(order.action, order.approval) for order in orders(desk)] == [("wake", approval)]


@pytest.mark.parametrize("away_s", [20, 90, 2000])
def test_and_if_it_was_cut_off_meanwhile(away_s):
    desk, _, _ = just_held()
    desk.cut("sw-control")
    desk.report("a", web("migrating-out"), web("running"))
    answer(desk)
    desk.run(away_s)
    desk.connect("sw-control")
    desk.report("sw-control", rows(hosts=[host_row("sw-control") | {"held": "cloud-manager"}]))
    answer(desk)
    assert [order.action for order in orders(desk)] == ["wake"]


def test_the_plan_ends_without_that_agent_once_no_guest_migrates():
    desk, file, _ = just_held()
    desk.cut("sw-control")
    desk.report("a", web("migrating-out"), web("running"))
    answer(desk)
    desk.run(90)
    assert ending(desk, file) == "running"
    desk.report("a", web("running"), web("migrating-out"))
    answer(desk)
    assert "web is migrating" in ending(desk, file)


def test_it_stands_once_every_hypervisor_has_answered_with_none():
    desk, file, _ = just_held()
    answer(desk)
    assert ending(desk, file) == "done" and not orders(desk)


@pytest.mark.parametrize(
    ("calls", "attested", "is_woken"),
    [
        ("10.9.0.2 10.9.0.3", [], True),
        ("10.9.0.2 ssh-77", [], True),
        ("10.9.0.1 10.9.0.2", [], False),
        ("", [], False),
        ("10.9.0.2 10.9.0.3", ["c"], False),
    ],
)
def test_it_is_taken_back_if_the_daemon_is_connected_to_two_silent_hosts(calls, attested, is_woken):
    desk = Desk(rows(hosts=[host_row(host) for host in ("a", "b", "c", "sw-control")]))
    desk.connect("a")
    desk.report("a", rows(hosts=[host_row("a") | {"aliases": "10.9.0.1"}]))
    desk.join("sw-control", legacy=["cloud-manager"])
    desk.settle()
    if attested:
        desk.decide(requests.Attest(hosts=attested))
    start(desk, file := approved(desk, requests.Goal(goal="hold")))
    answer(desk)
    (task,) = desk.source("sw-control").tasks
    free, held = (rows(hosts=[host_row("sw-control") | it]) for it in ({}, {"held": "cloud-manager", "calls": calls}))
    desk.report("sw-control", held, free, outcomes=[Outcome(task.order.id, True)])
    answer(desk)
    assert [order.action for order in orders(desk)] == ["wake"] * is_woken
    assert ending(desk, file) == ("running" if is_woken else "done")


def test_a_hold_of_openstacks_daemons_waits_for_no_call():
    desk, file, _ = just_held("neutron-server")
    assert ending(desk, file) == "done"


def test_no_daemon_is_woken_unless_its_old_orders_are_accepted():
    desk = Desk(rows(hosts=[host_row("a")]))
    desk.connect("a")
    desk.report("a", rows(hosts=[host_row("a") | {"held": "nova-compute"}]))
    desk.settle()
    with pytest.raises(Refused, match="orders that reached it"):
        plans.draft(desk.world, requests.Goal(goal="unhold"))
    assert [step.host for step in plans.draft(desk.world, requests.Goal(goal="unhold", resume=True)).steps] == ["a"]
