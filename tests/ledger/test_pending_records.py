"""A store that knows of an action only from its agent. See journal/pending-actions.md."""

import pytest

from rollcall.agent.core.pending import for_report
from rollcall.model import requests
from rollcall.model.machine import UNCERTAIN
from rollcall.model.pending import of_order
from rollcall.model.protocol.agent import Order, Outcome
from rollcall.replica.rules.grants import records, starts
from tests.handback.test_compare import findings
from tests.handback.test_compare_any_change import reloaded
from tests.ledger.desk import rows, vm
from tests.ledger.test_grants import IP, cloud, restart, said, sent

BINDING = rows(ips=[{"subnet": "s", "ip": IP, "port": "p", "host": "sw"}])
EXPORT = rows(exports=[{"volume": "v", "host": "st", "client": "a"}])


def tell(desk, action, order="1"):
    host, named = ("sw", BINDING) if "bind" in action else ("st", EXPORT)
    told = for_report(of_order(Order(order, action, "", named)))
    desk.report(host, named if action.startswith("un") else {}, pending=told)
    desk.restart()
    return desk


@pytest.mark.parametrize("reserve", [False, True])
@pytest.mark.parametrize(
    ("action", "terms"), [("bind", {"ip": IP}), ("export", {"host": "b"}), ("unexport", {"host": "a"})]
)
def test_nothing_is_granted_that_it_would_spoil(action, terms, reserve):
    desk = tell(cloud("sw", multiattach=str(action == "unexport")), action)
    assert f"may yet {action}" in desk.provision("web", volume="v", reserve=reserve, **terms).problem.message


@pytest.mark.parametrize(
    ("action", "volume", "host"),
    [
        ("bind", {}, "a"),
        ("export", {}, "a"),
        ("export", {"multiattach": "true"}, "b"),
        ("export", {"exports": "open-only"}, "b"),
        ("unexport", {"multiattach": "true"}, "b"),
    ],
)
def test_all_else_is_granted(action, volume, host):
    assert tell(cloud("sw", **volume), action).provision("web", volume="v", host=host).outcome == "created"


@pytest.mark.parametrize("action", ["bind", "unbind", "unexport"])
def test_no_vm_is_started_on_what_it_may_yet_take(action):
    (desk := cloud("sw")).report("a", stopped := vm("w", "a", "stopped", ip=IP, volume="v"))
    assert not starts.objection(desk.world, stopped)
    assert f"may yet {action}" in starts.objection(tell(desk, action).world, stopped)


def test_the_database_must_hold_an_address_that_may_yet_be_bound(tmp_path):
    database = reloaded(desk := tell(cloud("sw"), "bind"), tmp_path)
    assert (findings(desk, database), findings(desk, database | {"ips": []})) == ({}, {f"ip {IP}": "unknown"})


def test_a_create_holds_its_room():
    order = Order("1", "create", "lost", rows(vms=[{"vm": "lost", "host": "a", "vcpus": "15"}]))
    (desk := cloud()).report("a", pending=for_report(of_order(order)))
    assert desk.provision("web", host="a").problem.code == "no-room"
    desk.decide(requests.Abandon(vm="lost"))
    assert desk.provision("web", host="a").outcome == "created"


def test_to_abandon_an_address_says_nothing_of_another_subnets():
    other = Order("2", "bind", IP, rows(ips=[{"subnet": "t", "ip": IP, "port": "q", "host": "sw"}]))
    (desk := tell(cloud("sw"), "bind")).report("sw", pending=for_report(of_order(other)))
    desk.decide(requests.Abandon(vm=f"t/{IP}"))
    assert f"rollcall abandon s/{IP}" in desk.provision("web", ip=IP).problem.next_step
    assert len(records.uncertain(desk.world)) == 1


def test_to_abandon_one_order_says_nothing_of_the_next():
    (desk := tell(cloud(), "export")).decide(requests.Abandon(vm="v"))
    assert not records.uncertain(tell(desk, "export").world)
    assert records.uncertain(tell(desk, "export", order="2").world) == ["st may yet export volume v to a"]


def test_a_create_is_not_sent_once_its_export_may_yet_be_removed():
    request = (desk := cloud(multiattach="true")).ask("web", volume="v", host="a")
    order = sent(desk, "st")
    tell(desk, "unexport").report("st", outcomes=[Outcome(order.id, True)])
    desk.run(3)
    assert said(desk, request) == "refused volume-taken"


@pytest.mark.parametrize("host", ["sw", "st"])
def test_a_request_ends_the_doubt_of_its_own_order_by_repeating_it(host):
    request = (desk := cloud("sw" * (host == "sw"))).ask("web", volume="v")
    sent(desk, host)
    restart(desk, host)
    assert records.uncertain(desk.world)
    desk.run(5)
    assert said(desk, request).startswith("created") and not records.uncertain(desk.world)


def test_an_address_that_the_store_chose_is_passed_over_after_an_uncertain_bind():
    request = (desk := cloud("sw")).ask("web")
    order = sent(desk, "sw")
    desk.report("sw", outcomes=[Outcome(order.id, False, f"{UNCERTAIN}slow")])
    desk.run(5)
    assert said(desk, request).startswith("created") and desk.read("ip", order.resource, "s") == "reserved"
