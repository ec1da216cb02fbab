"""A subnet of the rack `A 2` does not reach the rack `A`, whenever that appears."""

import pytest

from tests.ledger.test_added_subnets_racks import add
from tests.open_bugs import bug


@pytest.mark.parametrize("rack", ["B", bug("A", "added-subnet-reaches-another-rack")])
def test_it_takes_no_vm_of_that_subnet(rack):
    desk, _ = add("A 2")
    desk.join("new", rack=rack)
    desk.settle()
    assert desk.provision("web", host="new").outcome == "refused"
