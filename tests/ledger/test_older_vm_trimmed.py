"""A request knows that a VM with its id came before it, also once history has dropped that VM's first row."""

import pytest

from rollcall.replica.queries.queue import queue
from tests.ledger.desk import new_id, vm
from tests.ledger.test_grants import advance, cloud, come_back, decline, new_term, said


@pytest.mark.parametrize("trimmed", [False, True])
def test_an_older_vm_is_not_taken_for_the_requests_own(trimmed):
    desk = cloud("sw")
    running, stopped = (vm(new_id("web"), "a", power) for power in ("running", "stopped"))
    desk.report("a", running)
    request = desk.ask("web")
    new_term(desk, "cold")
    decline(desk, "b", "continuity", 100)
    advance(desk)
    come_back(desk, "a", "sw", "st")
    desk.report("a", {"vms": stopped["vms"]}, {"vms": running["vms"]})
    desk.roll_call()
    if trimmed:
        desk.forget(desk.world.state.index - 1)
    assert len(desk.world.claims.find("vms", (new_id("web"),))) == (1 if trimmed else 2)
    desk.restart()
    assert not [command for item in queue(desk.world) for command in item.commands if "delete" in command]
    come_back(desk, "b")
    desk.run(10)
    assert said(desk, request) == "lapsed lapsed"
