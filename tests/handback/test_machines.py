"""Daemons belong to machines, whichever agent or script holds them, and whatever it has had time to report."""

import pytest

from rollcall.client.plans import PlanFile
from rollcall.model import requests
from rollcall.model.machine import MACHINE, SCRIPT_HOLDS
from rollcall.replica.queries import plans
from rollcall.replica.queries.queue import queue
from tests.handback.incident import DAEMON, Incident
from tests.handback.test_batches import passed
from tests.ledger.desk import KEY


@pytest.fixture(params=["st1", "sw1"])
def other(request):
    return request.param


@pytest.fixture(params=["both hold it", "only the other holds it"])
def desk(request, other):
    """hv01 has a second role."""
    desk = Incident(3, {other: DAEMON})
    if request.param != "both hold it":
        desk.daemons["hv01"] = ""
    for host in desk.daemons:
        desk.about[host] = {MACHINE: "hv01" if host == other else host}
        desk.tell(host)
    return desk


def test_a_machines_hosts_go_in_one_batch(desk, other):
    desk.hand_back()
    assert not desk.finish().left
    assert passed(desk) == [[other, *["hv01"] * bool(desk.daemons["hv01"])], ["hv00"], ["hv02"]]


def test_all_of_the_machine_is_watched(desk, other):
    desk.hand_back()
    desk.work_until(lambda progress: other in progress.batch and progress.watch_left_s)
    desk.restart()
    desk.stop_vm("hv01")
    assert desk.finish().stop.evidence == ["hv01: vm on-hv01: power running -> stopped"]
    assert desk.held == set(desk.daemons)


def test_and_must_answer_at_the_end(desk, other):
    desk.hand_back()
    desk.work_until(lambda progress: other in progress.batch and progress.watch_left_s)
    desk.cut("hv01")
    assert "hv01: it does not answer" in desk.finish().stop.evidence


@pytest.mark.parametrize("why", ["excepted", "silent"])
def test_all_of_it_stays_held_with_any_of_its_hosts(desk, other, why):
    if why == "silent":
        desk.cut("hv01")
    desk.hand_back(kept=["hv01"] * (why == "excepted"))
    assert other in desk.finish().left and desk.held == {"hv01", other}


def test_a_hypervisors_daemon_stays_held_while_its_own_agent_may_never_have_reported(other):
    desk = Incident(1, {other: DAEMON}, dark=["hv01"])
    desk.hand_back()
    assert other in desk.finish().left and desk.held == {other}


@pytest.mark.parametrize(
    ("daemon", "dark", "roles", "waits"),
    [
        ("neutron-dhcp-agent", "sw1", "", True),
        ("neutron-l3-agent", "sw1", "", True),
        ("cinder-volume", "st1", "", True),
        ("neutron-dhcp-agent", "st1", "", False),
        ("neutron-openvswitch-agent", "sw1", "", False),
        ("neutron-l3-agent", "sw1", "hypervisor switch", False),
    ],
)
def test_so_does_another_roles_daemon_on_a_hypervisor(daemon, dark, roles, waits):
    desk = Incident(2, {"hv01": daemon}, dark=[dark], listed={"hv01": {"roles": roles}})
    desk.hand_back()
    assert ("hv01" in desk.finish().left, desk.held) == (waits, {"hv01"} if waits else set())


def unheld(**about):
    desk = Incident(2)
    desk.held = set()
    for host in desk.daemons:
        desk.about[host] = about
        desk.tell(host)
    plan = PlanFile(plan=plans.draft(desk.world, requests.Goal(goal="hold")))
    plan.approve(KEY, 1e12)
    desk.decide(requests.Apply(approvals=plan.approvals))
    return desk


@pytest.mark.parametrize("starts", [True, False])
def test_a_scripts_daemon_must_start_too(starts):
    desk = unheld(**{SCRIPT_HOLDS: "true", "held": ""})
    desk.work(5)
    assert desk.held == set(desk.daemons)
    desk.dead = set() if starts else set(desk.daemons)
    desk.hand_back()
    assert (desk.finish().stage, desk.held) == (("open", set()) if starts else ("stopped", set(desk.daemons)))


def test_a_host_that_fell_silent_with_a_hold_in_hand_is_named():
    desk = unheld()
    desk.deaf = {"hv01"}
    desk.work(5)
    desk.cut("hv01")
    desk.hand_back()
    assert list(desk.finish().left) == ["hv01"]


def test_one_that_tells_of_a_held_daemon_only_in_standby_can_be_released():
    desk = Incident(2)
    desk.hand_back()
    desk.finish()
    desk.held = {"hv01"}
    desk.tell("hv01")
    assert "not-handed-back" in [item.id for item in queue(desk.world)]
    desk.decide(requests.Close(generation=desk.next_generation()))
    desk.work(3)
    desk.release()
    assert not desk.finish().left and not desk.held


def test_after_a_void_signature_a_script_that_reports_no_daemon_counts_as_held():
    desk = unheld(**{SCRIPT_HOLDS: "true", "held": ""})
    desk.work(5)
    desk.hand_back()
    desk.work_until(lambda progress: progress.watch_left_s)
    desk.decide(requests.Epoch(generation=desk.next_generation()))
    assert desk.finish().unheld == ["hv00"]
    desk.held.add("hv00")
    desk.tell("hv00")
    assert not desk.progress.unheld
