"""`x` has moved from r1 to r2, where no switch lists it."""

import pytest

from tests.ledger.test_cables import fleet
from tests.open_bugs import bug


@pytest.mark.parametrize("at_sw2", ["b x", bug("b", "bundle-keeps-old-rack")])
def test_its_new_rack_is_not_complete_while_it_is_silent(at_sw2):
    assert fleet({"sw1": "a", "sw2": at_sw2, "sw3": "c"}).read("scope", "rack:r2") != "complete"


@pytest.mark.parametrize("at_sw2", ["b x", bug("b", "bundle-keeps-old-rack")])
def test_it_gets_no_vm_of_its_old_rack(at_sw2):
    desk = fleet({"sw1": "a", "sw2": at_sw2, "sw3": "c"}, dark=(), roster={})
    assert desk.provision("new", subnet="s1", host="x").outcome != "created"
