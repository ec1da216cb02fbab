"""See journal/bugs/binding-lost-before-the-create.md."""

import pytest

from rollcall.model.protocol import agent, gateway
from rollcall.replica.facts.requests import outcomes
from tests.ledger.desk import Desk, host_row, rows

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
