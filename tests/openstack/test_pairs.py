"""An allowed address pair is restored with its MAC, or its VM is locked and its host listed."""

import pytest

from tests.openstack.samples import section
from tests.openstack.test_differences import ipv4, unshow
from tests.openstack.test_understood import edited, statements

VRRP, VIP, PAIRS = "00:00:5e:00:01:33", "198.51.100.29", "`allowedaddresspairs`"


@pytest.fixture
def port(complete):
    port = complete.one("ports", vm=complete.vm("steady"))
    complete.change("ports", {"port": port["port"]}, firewall="")
    complete.isolate("@unrestored")  # Its rules are unread.
    return port


def with_pair(port, mac, ip):
    row = f"INSERT INTO {PAIRS} VALUES\n('{port['port']}','{mac}','{ip}');\n"
    return edited(rf"(ALTER TABLE {PAIRS} DISABLE KEYS \*/;\n)", rf"\1{row}")


def test_an_exact_pair_with_the_ports_mac_is_not_covered_by_one_with_another(complete, repair, port):
    complete.change("ports", {"port": port["port"]}, unclaimed=f"{VIP},{port['mac']},flows", exact_pairs="true")
    assert statements(repair(complete, with_pair(port, VRRP, VIP))[0], PAIRS, VIP, port["mac"])


def test_a_ports_own_address_keeps_a_further_mac(complete, repair, port):
    ip = ipv4(complete, "steady")["ip"]
    complete.change("ports", {"port": port["port"]}, allowed_ranges=f"{ip},{VRRP}")
    assert statements(repair(complete)[0], PAIRS, ip, VRRP)


def test_a_list_that_goes_on_in_further_fields_is_restored_whole(complete, repair, port):
    more = {"unclaimed": f"198.51.100.28,{VRRP},flows", "unclaimed_part2": f"{VIP},{VRRP},flows"}
    more |= {"allowed_ranges": f"10.8.0.0/16,{VRRP}", "allowed_ranges_part2": f"10.9.0.0/16,{VRRP}"}
    complete.change("ports", {"port": port["port"]}, **more)
    script, _ = repair(complete)
    assert all(statements(script, PAIRS, each, VRRP) for each in ("198.51.100.28", VIP, "10.8.0.0/16", "10.9.0.0/16"))


def test_pairs_that_only_ovns_northbound_database_shows_are_restored(complete, repair, port):
    unshow(complete, pairs=[{"port": port["port"], "pairs": f"10.8.0.0/16,{port['mac']} {VIP},{VRRP}"}])
    script, _ = repair(complete)
    assert statements(script, PAIRS, VIP, VRRP) and statements(script, PAIRS, "10.8.0.0/16", port["mac"])


@pytest.mark.parametrize(
    ("unpaired", "address", "dumped", "is_locked"),
    [
        (VRRP, VIP, (VRRP, VIP), False),
        (VRRP, VIP, ("00:00:5e:00:01:34", VIP), True),
        (VRRP, "198.51.100.28", (VRRP, VIP), True),
        ("/0", "", (VRRP, "0.0.0.0/0"), False),
        ("/0", "", (VRRP, VIP), True),
    ],
)
def test_a_newer_pair_that_cannot_be_read_is_listed(complete, repair, port, unpaired, address, dumped, is_locked):
    unclaimed = address and f"{address},{port['mac']},flows"
    complete.change("ports", {"port": port["port"]}, unpaired=unpaired, unclaimed=unclaimed)
    _, report = repair(complete, with_pair(port, *dumped))
    reasons = [
        [line for line in section(report, heading) if "pair" in line] for heading in ("VMs locked", "Keep neutron")
    ]
    assert (port["vm"] in "".join(reasons[0])) == (port["port"] in "".join(reasons[1])) == is_locked
