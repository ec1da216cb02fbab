"""See journal/bugs/binding-lost-before-the-create.md."""

import pytest

from rollcall.model.machine import UNCERTAIN
from rollcall.model.protocol import agent, gateway
from rollcall.replica.facts.requests import outcomes
from tests.ledger.desk import Desk, host_row, rows
from tests.open_bugs import bug

SERVED = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24", "registrar": "sw"}])


def boot(desk, kernel):
    number = desk.connections["sw"] = 1000 + desk.state.index
    desk.send(gateway.Opened(number, agent.Hello("sw", f"boot-{number}", 1, 100, 0, f"{kernel}/7/board"), "serial"))


@pytest.mark.parametrize("loss", ["none", "removed", "rebooted"])
def test_a_create_gets_no_leave_while_its_binding_is_known_to_be_lost(loss):
    desk = Desk(rows(hosts=[host_row("hv"), host_row("sw")]))
    desk.join("hv")
    boot(desk, "first")
    desk.report("sw", SERVED | rows(hosts=[host_row("sw")]))
    desk.settle()
    request = desk.ask("web")
    desk.run(1, obey=False)
    (bind,) = (task.order for task in desk.source("sw").tasks)
    desk.report("sw", bind.rows, outcomes=[agent.Outcome(bind.id, True)])
    (create,) = desk.source("hv").tasks
    if loss == "rebooted":
        desk.cut("sw")
        boot(desk, "second")
    if loss != "none":
        desk.report("sw", removed=bind.rows)
        desk.roll_call()
    desk.report("hv", intent=create.order.id)
    assert desk.state.requests.jobs[request.vm].had_leave == (loss == "none")
    if loss != "none":
        desk.connect("hv")
        desk.report("hv")
    desk.run(3)
    made = outcomes.outcome(desk.state, request)
    assert made.outcome == "created"
    assert [each.row.ip for each in desk.world.claims.bindings_to(made.port) if not each.ending] == [made.ip]


@pytest.mark.parametrize("loss", ["none", bug("removed", "binding-lost-before-the-create")])
def test_nor_does_one_that_is_ordered_again_after_its_agents_death(loss):
    desk = Desk(rows(hosts=[host_row("hv"), host_row("sw")]))
    desk.connect("hv")
    desk.report("hv", rows(hosts=[host_row("hv") | {"migrations": "overlap"}]))
    desk.join("sw", SERVED)
    desk.settle()
    request = desk.ask("web")
    desk.run(1, obey=False)
    (bind,) = (task.order for task in desk.source("sw").tasks)
    desk.report("sw", bind.rows, outcomes=[agent.Outcome(bind.id, True)])
    (create,) = (task.order for task in desk.source("hv").tasks)
    desk.report("hv", intent=create.id)
    desk.cut("hv")
    if loss != "none":
        desk.report("sw", removed=bind.rows)
    desk.connect("hv", boot="second")
    desk.report("hv", outcomes=[agent.Outcome(create.id, False, f"{UNCERTAIN}it was begun")])
    for _ in range(60):
        desk.run(0.05, obey=False)
        for host in ("sw", "hv"):
            obey_with_leave(desk, host)
    made = outcomes.outcome(desk.state, request)
    assert made or loss != "none"
    assert not made or [each for each in desk.world.claims.bindings_to(made.port) if not each.ending]


def obey_with_leave(desk, host):
    for task in list(desk.source(host).tasks):
        if task.order.action == "create":
            desk.report(host, intent=task.order.id)
        if task.session == desk.source(host).session:
            desk.report(host, task.order.rows, outcomes=[agent.Outcome(task.order.id, True)])
