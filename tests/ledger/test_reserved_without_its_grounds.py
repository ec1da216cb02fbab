"""`reserved` says that the addresses are free and bound, and that the host has room."""

import pytest

from rollcall.model import requests
from rollcall.model.request_ids import port_for
from tests.ledger.desk import vm
from tests.ledger.test_grounds import binding
from tests.ledger.test_remedies import leaves
from tests.ledger.test_reservations import FRONT, reserve, told
from tests.ledger.test_several_parts import BACK, cloud


def a_rival_migrates(desk, _):
    leaves(desk, vm("rogue", "b", ip=BACK.ip, subnet="t"))


def its_address_is_bound_to_another(desk, request):
    desk.report("sw", binding("another", FRONT), binding(port_for(request), FRONT))


def its_host_is_retired(desk, _):
    desk.cut("a")
    desk.decide(requests.Retire(hosts=["a"]))


@pytest.mark.parametrize("event", [a_rival_migrates, its_address_is_bound_to_another, its_host_is_retired])
def test_a_repeat_is_not_told_to_build(event):
    desk = cloud()
    request = reserve(desk)
    event(desk, request)
    desk.run(2)
    assert told(desk, request) != "reserved"
