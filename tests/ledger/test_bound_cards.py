"""dnsmasq binds an address to a MAC, and names no port."""

import pytest

from rollcall.model.requests import Ref
from rollcall.replica.queries import census, readings
from tests.ledger.desk import Desk, host_row, rows, vm

SUBNET = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24", "registrar": "dhcp"}
CARD, GATEWAY = "10.0.0.5", "10.0.0.1"


def beside_a_dark_host(*held):
    desk = Desk(rows(hosts=[host_row("hv1"), host_row("dark", "r2"), host_row("dhcp") | {"kind": "switch"}]))
    entries = [{"ip": CARD, "mac": "fa:16:3e:00:00:05"}, {"ip": GATEWAY, "role": "gateway"}]
    desk.connect("dhcp")
    own = rows(hosts=[host_row("dhcp") | {"kind": "switch"}], subnets=[SUBNET])
    desk.report("dhcp", own | rows(ips=[each | {"subnet": "s", "host": "dhcp"} for each in entries]))
    desk.join("hv1", *held)
    desk.settle()
    return desk


def test_a_card_that_is_bound_may_be_on_a_dark_host():
    desk = beside_a_dark_host()
    assert (desk.read("ip", CARD, "s"), desk.read("ip", GATEWAY, "s")) == ("unknown unconfirmed", "reserved")
    found = census.take(desk.world, "ips")
    listed = {found.key(desk.world, at)[1]: census.LABELS[label][0] for at, label in enumerate(found.label)}
    assert listed == {CARD: "unknown", GATEWAY: "reserved"}
    desk.join("dark", rack="r2")
    desk.roll_call()
    assert desk.read("ip", CARD, "s") == "reserved"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-dnsmasq-binds-cards.md")
def test_an_address_that_is_bound_to_another_card_is_in_conflict():
    port = rows(ports=[{"port": "v-port", "host": "hv1", "vm": "v", "network": "n", "mac": "fa:16:3e:00:00:06"}])
    desk = beside_a_dark_host(vm("v", "hv1", ip=CARD) | port)
    assert readings.read(desk.world, Ref(kind="ip", id=CARD, within="s")).state == "unknown"
