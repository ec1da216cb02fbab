"""A port without port security was renumbered. nova's metadata still has its old address, and DHCP has the true one."""

import pytest

from rollcall.model import requests
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_addresses import WIDE, refusal

OLD, TRUE, MAC = "10.0.0.5", "10.0.0.6", "02:00:00:00:00:01"


@pytest.fixture(params=["witness", "registrar"])
def desk(request):
    subnet = WIDE | {"registrar": "sw" if request.param == "registrar" else ""}
    port = {"port": "one-port", "host": "a", "vm": "one", "mac": MAC, "owned_by": "metadata", "firewall": "off"}
    lease = {"subnet": "s", "ip": TRUE, "host": "sw", "mac": MAC, "witness": "" if subnet["registrar"] else "true"}
    desk = Desk(rows(hosts=[host_row("a"), host_row("sw")], subnets=[subnet]))
    desk.join("a", vm("one", "a", ip=OLD) | rows(ports=[port]))
    desk.join("sw", rows(subnets=[subnet], ips=[lease]))
    desk.settle()
    return desk


@pytest.mark.parametrize("terms", [{}, {"subnet": "s"}, {"subnet": "s", "ips": [TRUE]}])
def test_no_release_frees_the_true_address(desk, terms):
    desk.decide(requests.Release(**terms))
    desk.settle()
    assert desk.read("ip", TRUE, "s") != "absent" and refusal(desk, ip=TRUE) == "ip-taken"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/metadata-address-reads-live.md")
def test_the_old_address_does_not_read_live(desk):
    assert desk.read("ip", OLD, "s") != "live"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/metadata-address-reads-live.md")
def test_the_true_address_does_not_read_as_no_ports(desk):
    assert desk.read("ip", TRUE, "s") != "reserved"
