"""See journal/bug-usurped-flight-never-ends.md and journal/bug-usurper-ends-volumes.md."""

import pytest

from rollcall.model.protocol import agent, gateway
from tests.ledger.desk import vm
from tests.ledger.test_lookalikes import replaced
from tests.ledger.test_parts_in_flight import IP, VOLUME, cloud


def first_machine_answers():
    desk = replaced(0)
    desk.cut("hv1")
    desk.connect("hv1")
    desk.report("hv1", vm("web", "hv1", ip=IP))
    desk.roll_call()
    return desk


def test_a_vm_that_turns_up_on_its_own_host_is_live():
    assert first_machine_answers().read("vm", "web") == "live"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an arrival on another host ends that flight")
def test_a_vm_that_turned_up_on_its_own_host_and_was_then_deleted_is_absent():
    desk = first_machine_answers()
    desk.report("hv1", removed=vm("web", "hv1", ip=IP), why="deleted")
    desk.roll_call()
    desk.roll_call()
    assert (desk.read("vm", "web"), desk.read("scope", "cloud")) == ("absent", "complete")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only VMs and ports are doubted after a usurpation")
def test_a_copy_of_a_paused_storage_agent_does_not_prove_its_volumes_gone():
    desk = cloud()
    desk.send(gateway.Quiet(desk.connections["st1"], True))
    desk.connections["st1"] = 1000
    desk.send(gateway.Opened(1000, agent.Hello("st1", "another boot", 1, 0, 0, "elsewhere"), "serial"))
    desk.report("st1", removed=VOLUME)
    desk.roll_call()
    assert desk.read("volume", "vol") != "absent"
    assert desk.read("scope", "cloud") != "complete"
