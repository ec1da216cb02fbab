"""dnsmasq binds an address to a MAC, and names no port."""

import pytest

from rollcall.replica.queries import census, queue
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.sim.truth import merged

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


def port(mac, name="v", host="hv1"):
    return rows(ports=[{"port": f"{name}-port", "host": host, "vm": name, "network": "n", "mac": mac}])


def guest(mac, name="v", host="hv1", ip=CARD):
    return vm(name, host, ip=ip) | port(mac, name, host)


def test_an_address_that_is_bound_to_another_card_is_in_conflict():
    desk = beside_a_dark_host(guest("fa:16:3e:00:00:06"))
    assert desk.read("ip", CARD, "s") == "unknown conflict"
    desk.run(11)
    desk.restart()
    (item,) = (item for item in queue.queue(desk.world) if item.cause == "conflict")
    assert "The registrar dhcp binds it to card fa:16:3e:00:00:05." in item.evidence
    assert not any("resolve" in command for command in item.commands)


@pytest.mark.parametrize("mac", ["fa:16:3e:00:00:05", "FA:16:3E:00:00:05", ""])
def test_its_own_card_or_an_unknown_one_is_no_conflict(mac):
    assert beside_a_dark_host(guest(mac)).read("ip", CARD, "s") == "live"


def test_the_verdict_follows_a_port_that_changes_its_card():
    own, other = port("fa:16:3e:00:00:05"), port("fa:16:3e:00:00:06")
    desk = beside_a_dark_host(vm("v", "hv1", ip=CARD) | own)
    for added, removed, state in (
        (other, own, "unknown conflict"),
        ({}, other, "live"),
        (other, {}, "unknown conflict"),
    ):
        desk.report("hv1", added, removed)
        assert desk.read("ip", CARD, "s") == state


@pytest.mark.parametrize("registrar_first", [False, True])
def test_many_addresses_are_compared_at_once(registrar_first):
    macs = {f"10.0.0.{n}": f"fa:16:3e:00:00:{n:02x}" for n in range(10, 210)}
    wrong = set(list(macs)[::7])
    entries = rows(ips=[{"subnet": "s", "host": "dhcp", "ip": ip, "mac": mac} for ip, mac in macs.items()])
    guests = [guest("02:00:00:00:00:01" if ip in wrong else mac, ip, ip=ip) for ip, mac in macs.items()]
    desk, reports = Desk(), [("hv1", merged(*guests)), ("dhcp", rows(subnets=[SUBNET]) | entries)]
    for host, tables in reports[:: -1 if registrar_first else 1]:
        desk.join(host, tables)
    found = census.take(desk.world, "ips", census.CONFLICT)
    assert {found.key(desk.world, at)[1] for at in range(len(found.label))} == wrong
