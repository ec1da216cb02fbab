"""`x` has moved from r1 to r2. The switch of r1 no longer lists it, and that of r2 may not either."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries import queue
from tests.ledger.desk import host_row
from tests.ledger.test_cables import also_after_a_restart, fleet

either_list = pytest.mark.parametrize("at_sw2", ["b x", "b"])


@either_list
def test_its_new_rack_is_not_complete_while_it_is_silent(at_sw2):
    desk = fleet({"sw1": "a", "sw2": at_sw2, "sw3": "c"})
    assert also_after_a_restart(desk, lambda: desk.read("scope", "rack:r2")) != "complete"
    desk.decide(requests.Retire(hosts=["x"]))
    desk.settle()
    assert desk.read("scope", "rack:r2") == "complete"


@either_list
def test_it_gets_no_vm_of_its_old_rack(at_sw2):
    desk = fleet({"sw1": "a", "sw2": at_sw2, "sw3": "c"}, dark=(), roster={})
    assert desk.provision("new", subnet="s1", host="x").problem.code == "host-out-of-reach"
    assert desk.provision("elsewhere", subnet="s1").host == "a"
    causes = also_after_a_restart(desk, lambda: [item.cause for item in queue.queue(desk.world)])
    assert "rack-dispute" in causes


def test_a_roster_row_says_that_it_only_lacks_a_cable():
    desk = fleet({"sw1": "a", "sw2": "b", "sw3": "c"}, dark=(), roster={})
    desk.decide(requests.Roster(hosts=[host_row("x", "r1")]))
    desk.settle()
    assert desk.provision("new", subnet="s1", host="x").outcome == "created"
    assert "rack-dispute" not in [item.cause for item in queue.queue(desk.world)]
