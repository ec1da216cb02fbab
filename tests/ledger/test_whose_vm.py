"""See journal/bugs/queue-offers-anothers-vm.md."""

import pytest

from rollcall.model import requests
from rollcall.model.machine import UNCERTAIN
from rollcall.model.protocol.agent import Outcome
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import new_id, vm
from tests.ledger.test_grants import IP, advance, cloud, come_back, decline, new_term, obey, said, sent

VM = new_id("web")


def offers_deletion(desk):
    return any(f"rollcall plan delete {VM}" in item.commands for item in queue(desk.world))


@pytest.mark.parametrize("host", ["a", "b"])
@pytest.mark.parametrize("steps", ["", "bind", "bind create"])
@pytest.mark.parametrize("is_early", [True, False], ids=["an early advance", "every agent vouches"])
def test_the_queue_does_not_offer_to_delete_somebody_elses_new_vm(host, steps, is_early):
    desk = cloud("sw")
    request = desk.ask("web", host="a", ip=IP)
    if steps:
        order = sent(desk, "sw")
    if "create" in steps:
        obey(desk, "sw", order)
        sent(desk, "a")
    new_term(desk, "cold")
    if is_early:
        advance(desk)
    desk.connect(host)
    desk.report(host, vm(VM, host, ip="10.0.0.99"))
    come_back(desk, *(other for other in ("a", "b", "sw", "st") if other != host))
    if not is_early:
        advance(desk)
        come_back(desk, "a", "b", "sw", "st")
    assert not offers_deletion(desk)
    desk.decide(requests.Roster())
    desk.run(12, obey=False)
    assert not offers_deletion(desk)
    desk.decide(requests.Abandon(vm=VM))
    assert said(desk, request) == "uncertain abandoned" and desk.read("vm", VM) == "live"


@pytest.mark.parametrize("is_restored", [False, True])
def test_it_offers_what_a_create_has_half_made_unless_a_lost_history_may_have_gone_on(is_restored):
    desk = cloud("sw")
    desk.ask("web", host="a", ip=IP)
    obey(desk, "sw", sent(desk, "sw"))
    order = sent(desk, "a")
    half = {table: order.rows[table] for table in ("vms", "ports")}
    desk.report("a", half, outcomes=[Outcome(order.id, False, f"{UNCERTAIN}it timed out")])
    if is_restored:
        after(desk, "cold objection advance")
    assert offers_deletion(desk) != is_restored


def after(desk, events):
    for event in events.split():
        if event == "cold":
            new_term(desk, "cold")
        elif event == "objection":
            decline(desk, "b", "continuity", 100)
        else:
            advance(desk)
    come_back(desk, "a", "b", "sw", "st")
    desk.run(12)
