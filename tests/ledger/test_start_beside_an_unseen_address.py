"""A running VM may have a stopped one's address although no current row says so."""

import pytest

from tests.ledger.desk import rows, vm
from tests.ledger.test_grounds import approved, sent, start
from tests.ledger.test_remedies import IP, leaves, starting, unsure_host
from tests.ledger.test_second_thoughts import cloud


def leaves_under_another_subnet(desk):
    desk.report("b", rows(subnets=[{"subnet": "t", "network": "n", "cidr": "10.0.0.0/25"}]))
    leaves(desk, vm("w", "b", ip=IP, subnet="t"))


HAZARDS = {
    "a user in the air, under another subnet's id": leaves_under_another_subnet,
    "a user in the air": lambda desk: leaves(desk, vm("w", "b", ip=IP)),
    "a host that may hide addresses": lambda desk: unsure_host(desk, "ips"),
}


@pytest.mark.parametrize("hazard", HAZARDS)
def test_no_start_is_sent_beside(hazard):
    desk = cloud(a=vm("v", "a", "stopped", ip=IP))
    file = approved(desk, starting())
    HAZARDS[hazard](desk)
    start(desk, file)
    desk.run(1, obey=False)
    assert not sent(desk)
