"""See journal/bugs/lost-create-is-left-out.md. The store knows of the create only from its agent."""

import pytest

from rollcall.agent.core.pending import for_report
from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.pending import of_create
from rollcall.replica.queries import plans
from rollcall.replica.queries.queue import queue
from rollcall.replica.rules import handing_back
from tests.handback.test_compare import findings
from tests.handback.test_compare_any_change import reloaded
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_readers_agree import agreed
from tests.sim.truth import merged

IP = "10.0.0.9"


def cloud(registrar=""):
    subnet = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24", "registrar": registrar}])
    desk = Desk(merged(subnet, rows(hosts=[host_row(name) for name in ("a", "sw", "st")])))
    ordered = merged(vm("lost", "a", ip=IP), rows(attachments=[{"volume": "data", "vm": "lost", "host": "a"}]))
    bound = rows(ips=[{"subnet": "s", "ip": IP, "port": "lost-port", "host": "sw"}] * bool(registrar))
    served = rows(exports=[{"volume": "data", "host": "st", "client": "a"}] * bool(registrar))
    desk.join("a", pending=for_report(of_create(ordered)))
    desk.join("sw", subnet, bound)
    desk.join("st", rows(volumes=[{"volume": "data", "host": "st"}]), served)
    desk.settle()
    return desk


def test_the_hand_back_names_it_and_needs_its_parts_in_the_database(tmp_path):
    desk = cloud()
    found, database = agreed(desk), reloaded(desk, tmp_path)
    assert (found["ip", IP].state, found["attachment", "lost"].state) == ("reserved", "reserved")
    assert handing_back.unsettled(desk.world) == ["lost"]
    assert (findings(desk, database), findings(desk, database | {"ips": []})) == ({}, {f"ip {IP}": "unknown"})


def test_its_binding_and_export_are_no_leftovers_until_it_is_abandoned():
    desk, goal = cloud("sw"), requests.Goal(goal="leftovers")
    desk.run(15)
    with pytest.raises(Refused):
        plans.draft(desk.world, goal)
    assert any("rollcall abandon lost" in item.commands for item in queue(desk.world))
    desk.decide(requests.Abandon(vm="lost"))
    desk.run(15)
    assert (len(plans.draft(desk.world, goal).steps), handing_back.unsettled(desk.world)) == (2, [])
