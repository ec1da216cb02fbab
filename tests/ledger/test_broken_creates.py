"""A create has only defined its VM. Whatever is then lost or done, its request does not read `created`."""

import pytest

from rollcall.agent.core.pending import for_report
from rollcall.model import requests
from rollcall.model.machine import NO_TRACE, UNCERTAIN
from rollcall.model.pending import of_order
from rollcall.model.protocol.agent import Outcome
from tests.ledger.desk import host_row, rows
from tests.ledger.test_grants import begin, cloud, come_back, moved, new_term, restart
from tests.ledger.test_unseen_outcomes import powered, told


def starting_last():
    desk = cloud()
    for host in "ab":
        desk.report(host, rows(hosts=[host_row(host) | {"starts": "last"}]), rows(hosts=[host_row(host)]))
    return desk


def after_a_cold_start(power, is_lost, reason=""):
    """Its definition is on `b` by now, and `a` has yet to come back."""
    request = (desk := starting_last()).ask("web", host="a")
    order = begin(desk, "a")
    desk.report("a", outcomes=[Outcome(order.id, False, reason)] * bool(reason))
    new_term(desk := starting_last() if is_lost else desk, "cold")
    come_back(desk, "b", "sw", "st")
    desk.decide(requests.Roster())
    desk.report("b", moved(powered(order, power)))
    desk.run(1, obey=False)
    return desk, request, order


@pytest.mark.parametrize("is_lost", [False, True], ids=["its job is open", "its job is lost"])
@pytest.mark.parametrize("power", ["stopped", "running"])
@pytest.mark.parametrize("then", ["silent", "pending", "abandoned", "deleted", "over", "finished"])
def test_it_is_created_only_if_its_host_has_no_word_against_that(then, power, is_lost):
    desk, request, order = after_a_cold_start(power, is_lost)
    if then != "silent":
        notes = {"over": [of_order(order)[0].as_broken(1)], "finished": []}.get(then, of_order(order))
        desk.connect("a")
        desk.report("a", pending=for_report(notes))
    if then == "abandoned":
        desk.decide(requests.Abandon(vm=request.vm))
    if then == "deleted":
        desk.report("b", removed=moved(powered(order, power)), why="deleted")
        desk.report("a")
    desk.restart()
    desk.run(2, obey=False)
    assert (told(desk, request).outcome == "created") == (then == "finished")


@pytest.mark.parametrize("power", ["stopped", "running"])
@pytest.mark.parametrize("reason", ["", f"{UNCERTAIN}slow", f"{NO_TRACE}exit 1"])
@pytest.mark.parametrize("is_retired", [False, True], ids=["its agent's disk is lost", "its host is retired"])
def test_the_store_remembers_for_a_host_that_cannot(is_retired, reason, power):
    desk, request, _ = after_a_cold_start(power, False, reason)
    if is_retired:
        desk.decide(requests.Retire(hosts=["a"]))
    else:
        desk.connect("a")
        restart(desk, "a")
    desk.run(2, obey=False)
    assert told(desk, request).outcome == "uncertain"


@pytest.mark.parametrize("reason", ["", f"{UNCERTAIN}it ended well, but the machine does not show its result"])
@pytest.mark.parametrize("is_lost", [False, True], ids=["its job is open", "its job is lost"])
def test_a_vm_that_may_have_left_before_any_scan_is_not_absent(reason, is_lost):
    request = (desk := cloud()).ask("web", host="a")
    order = begin(desk, "a")
    desk = cloud() if is_lost else desk
    outcomes = [Outcome(order.id, False, reason)] * bool(reason and not is_lost)
    desk.report("a", outcomes=outcomes, pending=for_report(of_order(order)))
    desk.roll_call()
    refs = ("vm", request.vm), ("port", order.rows["ports"][0][0])
    assert [desk.read(*ref) for ref in refs] == ["unknown unconfirmed"] * 2
    desk.report("b", moved(powered(order, "running")))
    assert desk.read("vm", request.vm) == "live"


def test_it_is_once_the_operator_gives_it_up():
    request = (desk := cloud()).ask("web", host="a")
    order = begin(desk, "a")
    desk.report("a", outcomes=[Outcome(order.id, False, UNCERTAIN)], pending=for_report(of_order(order)))
    desk.decide(requests.Abandon(vm=request.vm))
    desk.roll_call()
    assert desk.read("vm", request.vm) == "absent"
