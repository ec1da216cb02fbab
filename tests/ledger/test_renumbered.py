"""A port without port security was renumbered. nova's metadata still has its old address, and DHCP has the true one."""

import random
from itertools import permutations, product

import pytest

from rollcall.model import requests
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.plain import states
from tests.ledger.test_addresses import WIDE, refusal
from tests.machines.test_former_address import without

OLD, TRUE, IDLE, MAC = "10.0.0.5", "10.0.0.6", "10.0.0.7", "02:00:00:00:00:01"


def cloud(subnet, own=OLD, leased=TRUE, order=("a", "sw")):
    port = {"port": "one-port", "host": "a", "vm": "one", "network": subnet["network"], "mac": MAC}
    entry = {"subnet": "s", "host": "sw", "witness": "" if subnet["registrar"] else "true"}
    entries = [entry | {"ip": leased, "mac": MAC}, entry | {"ip": IDLE, "mac": "02:00:00:00:00:09"}]
    guest = rows(
        vms=[{"vm": "one", "host": "a", "power": "running", "manager": "nova"}],
        ports=[port | {"owned_by": "metadata", "firewall": "off"}],
    )
    held = {
        "a": vm("one", "a", ip=own) | guest | rows(hosts=[host_row("a")]),
        "sw": rows(hosts=[host_row("sw") | {"omits": "service-ports"}], subnets=[subnet], ips=entries),
    }
    desk = Desk(rows(hosts=[host_row("a"), host_row("sw")], subnets=[subnet]))
    for host in order:
        desk.connect(host)
        desk.report(host, held[host])
    desk.settle()
    return desk


@pytest.fixture(params=list(product(["", "sw"], permutations(["a", "sw"]))), ids=str)
def desk(request):
    registrar, order = request.param
    return cloud(WIDE | {"registrar": registrar}, order=order)


@pytest.mark.parametrize("terms", [{}, {"subnet": "s"}, {"subnet": "s", "ips": [TRUE]}])
def test_no_release_frees_the_true_address(desk, terms):
    desk.decide(requests.Release(**terms))
    desk.settle()
    assert desk.read("ip", TRUE, "s") != "absent" and refusal(desk, ip=TRUE) == "ip-taken"


@pytest.mark.parametrize("then", ["restart", "compaction"])
def test_the_true_address_is_live_and_the_old_one_only_held(desk, then):
    assert states(desk, "ip") == {OLD: "reserved", TRUE: "live", IDLE: "reserved"}
    desk.restart() if then == "restart" else desk.world.claims.compact()
    desk.decide(requests.Release())
    desk.settle()
    assert states(desk, "ip") == {OLD: "reserved", TRUE: "live", IDLE: "reserved"}
    assert (desk.read("scope", "cloud"), refusal(desk, ip=OLD)) == ("complete", "ip-taken")


def test_the_old_address_is_live_again_once_dhcp_lists_it(desk):
    (true,) = (claim.row for claim in desk.world.claims.current("ips", ("s", TRUE)))
    desk.report("sw", both := {"ips": [tuple(true._replace(ip=OLD))]})
    assert desk.read("ip", OLD, "s") == "live"
    desk.report("sw", removed=both)
    desk.settle()
    assert desk.read("ip", OLD, "s") == "reserved"
    desk.report("sw", removed={"ips": [tuple(true)]})
    assert desk.read("ip", OLD, "s") == "live"


@pytest.mark.parametrize("host", ["a", "sw"])
def test_neither_address_is_live_behind_a_silent_host(desk, host):
    desk.cut(host)
    assert "live" not in states(desk, "ip").values()


@pytest.mark.parametrize(
    ("cidr", "leased", "own"),
    [("10.0.0.0/24", TRUE, "10.0.1.5"), ("2001:db8::/64", "2001:db8::6", "2001:db8::ff:fe00:1")],
    ids=["another range", "derived from the MAC"],
)
def test_an_address_that_dhcp_would_not_list_stays_live(cidr, leased, own):
    assert cloud(WIDE | {"cidr": cidr, "registrar": ""}, own, leased).read("ip", own, "s") == "live"


def test_the_readings_depend_only_on_the_present_rows_whatever_came_before():
    """Guests start and stop, DHCP renumbers them, and the store restarts or compacts. Lists agree with reads."""
    chance, subnet = random.Random(1), WIDE | {"registrar": ""}
    desk, told = Desk(rows(hosts=[host_row("a"), host_row("sw")], subnets=[subnet])), {}
    desk.join("a")
    desk.connect("sw")
    desk.report("sw", rows(hosts=[host_row("sw") | {"omits": "service-ports"}], subnets=[subnet]))
    powers, leases = {}, {}
    for step in range(120):
        host, n = chance.choice(["a", "sw"]), chance.randrange(10, 22)
        mac, old, new = f"02:00:00:00:00:{n}", f"10.0.0.{n}", f"10.0.0.1{n}"
        if host == "sw":
            leases[old] = chance.choice([[], [old], [new], [old, new]])
            now = rows(
                ips=[{"subnet": "s", "ip": ip, "host": "sw", "witness": "true", "mac": mac} for ip in leases[old]]
            )
        else:
            powers[old] = chance.choice(["running", "stopped"])
            port = {"port": old, "host": "a", "vm": old, "network": subnet["network"], "mac": mac, "owned_by": "flows"}
            guest = {"vm": old, "host": "a", "power": powers[old], "manager": "nova"}
            now = rows(vms=[guest], ports=[port], ips=[{"subnet": "s", "ip": old, "port": old, "host": "a"}])
        before, told[host, n] = told.get((host, n), {}), now
        desk.report(host, without(now, before), without(before, now))
        if step % 10 == 9:
            chance.choice([desk.restart, desk.world.claims.compact, desk.roll_call])()
            live = {ip for ip in powers if powers[ip] == "running"}
            live |= {each for ip in powers.keys() - live for each in leases.get(ip) or [ip]}
            assert {ip for ip, state in states(desk, "ip").items() if state == "live"} == live
