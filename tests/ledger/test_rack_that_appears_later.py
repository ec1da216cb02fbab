"""A subnet of the rack `A 2` does not reach the rack `A`, whenever that appears."""

import pytest

from tests.ledger.test_added_subnets_racks import add


@pytest.mark.parametrize("rack", ["B", "A", "2"])
def test_it_takes_no_vm_of_that_subnet(rack):
    desk, _ = add("A 2")
    desk.join("new", rack=rack)
    desk.settle()
    assert desk.provision("web", host="new").outcome == "refused"
    assert desk.provision("own", host="h0").outcome == "created"
