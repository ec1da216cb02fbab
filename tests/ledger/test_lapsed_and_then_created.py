"""Two restores to one copy, from before a request whose VM has since been deleted."""

import pytest

from rollcall.model import requests
from rollcall.model.protocol import agent, gateway
from rollcall.replica.queries import provisions
from tests.ledger.desk import Desk, host_row, rows

SUBNET = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}])


def copy():
    desk = Desk(rows(hosts=[host_row("a")]))
    desk.join("a", SUBNET)
    desk.settle()
    return desk


def answer_after_a_restore(request, deleted, is_trimmed):
    (desk := copy())._append("cold", b"another era")
    del desk.state.fleet.expired["g"]
    desk.commit(gateway.Renew("g", 1, agent.Position()))
    desk.connect("a")
    desk.report("a", passed=deleted, why="deleted")
    desk.decide(requests.Roster())
    desk.roll_call()
    desk.roll_call()
    if is_trimmed:
        desk.forget(desk.state.index)
    return provisions.answer(desk.world, request).outcome


@pytest.mark.parametrize("history", ["kept", "trimmed"])
def test_a_request_gets_the_same_answer_after_each_restore(history):
    request = (lost := copy()).ask("web")
    lost.run(1, obey=False)
    made = lost.source("a").tasks[0].order.rows
    assert [answer_after_a_restore(request, made, each) for each in (history == "trimmed", False)] == ["created"] * 2
