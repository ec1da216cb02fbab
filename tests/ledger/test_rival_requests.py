"""Open bugs in which two requests name one VM id across a cold start. Each case that passes is a control."""

import pytest

from rollcall.model import requests
from tests.ledger.desk import Desk, host_row, rows
from tests.ledger.test_grants import IP, advance, cloud, come_back, decline, new_term, obey, said, sent
from tests.ledger.test_lost_request import BINDING, LOST, ending
from tests.ledger.test_older_makers import report_the_vm


def open_bug(story, name):
    return pytest.param(story, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/{name}.md"))


@pytest.mark.parametrize(
    "story",
    [open_bug("the registrar is dark", "bugs/vm-made-again-beside-a-registrar"), "it reports", "an agent objects"],
)
def test_a_lost_vm_is_not_made_again_in_another_subnet_that_reaches_its_host(story):
    """The lost history made it on `a`, in `s`, and bound it at `sw1`. Their rack is dark."""
    hosts = [host_row(host, rack) for host, rack in {"a": "r1", "sw1": "r1", "b": "r2", "sw2": "r2"}.items()]
    subnets = [
        {"subnet": "s", "network": "n", "cidr": "10.0.0.0/16", "registrar": "sw1", "racks": "r1"},
        {"subnet": "wide", "network": "w", "cidr": "10.1.0.0/16", "registrar": "sw2"},
    ]
    desk = Desk(rows(hosts=hosts))
    for host in hosts:
        desk.connect(host["host"])
        desk.report(host["host"], rows(hosts=[host], subnets=subnets))
    desk.decide(requests.Roster(hosts=hosts))
    desk.settle()
    new_term(desk, "cold")
    if story == "an agent objects":
        decline(desk, "b", "continuity", 100)
    advance(desk)
    come_back(desk, "b", "sw2")
    if story == "it reports":
        desk.connect("sw1")
        desk.report("sw1", rows(ips=[BINDING | {"host": "sw1"}]))
    desk.run(12)
    assert ending(desk, subnet="wide") == LOST


@pytest.mark.parametrize("story", [open_bug("a volume", "bugs/credited-despite-a-volume"), "another size"])
def test_a_create_that_is_in_the_copy_is_not_credited_with_a_later_requests_vm(story):
    """In the lost history it failed, and another request got its VM id, host and address."""
    desk = cloud("sw")
    request = desk.ask("web", host="a", ip=IP)
    obey(desk, "sw", sent(desk, "sw"))
    sent(desk, "a")
    new_term(desk, "cold")
    decline(desk, "b", "continuity", 100)
    advance(desk)
    report_the_vm(desk, **({"volumes": "v"} if story == "a volume" else {"vcpus": "3"}))
    come_back(desk, "b", "sw", "st")
    desk.run(12)
    assert said(desk, request) == "uncertain made-before"


@pytest.mark.parametrize("story", [open_bug("a rack is dark", "bugs/rival-after-a-power-cut"), "it is back"])
def test_after_a_mere_power_cut_a_rival_is_refused_in_the_end(story):
    """It may be in doubt while `b` is dark, but not once `b` has vouched and it is repeated."""
    desk = cloud("sw")
    first = desk.ask("web", host="a", ip=IP)
    sent(desk, "sw")
    new_term(desk, "cold")
    come_back(desk, "a", "sw", "st", *"b" * (story == "it is back"))
    desk.ask("web", request="rival", vcpus=3)
    come_back(desk, "b")
    desk.run(12)
    if said(desk, first) != f"created {IP}":
        pytest.fail("the first request should have made its VM")
    assert ending(desk, request="rival", vcpus=3) == "refused vm-exists"
