"""A right database passes `compare`, however it writes a MAC or keeps a machine's own address back."""

import pytest

from tests.handback.compared import findings
from tests.ledger.desk import host_row, rows
from tests.ledger.plain import HOSTS, SUBNET, cloud, guest, listed, mac
from tests.sim.truth import merged


def site(**limits):
    subnet = {"subnet": SUBNET, "network": "front", "cidr": "10.0.0.0/24"} | limits
    return rows(hosts=[host_row(name) for name in HOSTS], subnets=[subnet])


def beside_its_hosts_address(places, backup=None):
    own = rows(ips=[{"subnet": SUBNET, "ip": "10.0.0.1", "host": "a", "witness": "true"}])
    return cloud(merged(listed(5), backup or {}), places=places, a=merged(guest(5, "a"), own))


@pytest.mark.parametrize("spelled", ["52-54-00-7E-00-05", "5254.007e.0005", "5254007e0005"])
def test_a_mac_is_the_same_in_any_spelling(spelled):
    desk = cloud(backup := listed(5, port={"mac": spelled}), a=guest(5, "a"))
    assert findings(desk, site(), backup) == {}
    assert findings(desk, site(), listed(5, port={"mac": mac(6).replace(":", "-")}))


@pytest.mark.parametrize(
    "limits", [{"gateway_ip": "10.0.0.1"}, {"kept_back": "10.0.0.1"}, {"allocation_pools": "10.0.0.2-10.0.0.99"}]
)
def test_a_machines_own_address_needs_no_row_in_a_database_that_never_gives_it_out(limits):
    assert findings(beside_its_hosts_address(site(**limits)), site(**limits), listed(5)) == {}


def test_nor_does_a_gateway_that_had_one_in_the_backup():
    places = site(gateway_ip="10.0.0.1")
    desk = beside_its_hosts_address(places, rows(ips=[{"subnet": SUBNET, "ip": "10.0.0.1"}]))
    assert findings(desk, places, listed(5)) == {}


def test_it_needs_one_in_a_database_that_would():
    assert findings(beside_its_hosts_address(site()), site(), listed(5)) == {"ip 10.0.0.1": "created"}


def test_a_guests_address_needs_one_even_outside_the_pools():
    places = site(allocation_pools="10.0.0.20-10.0.0.99")
    desk = cloud(listed(5), places=places, a=guest(5, "a"))
    assert "ip 10.0.0.5" in findings(desk, places, listed(5) | {"ips": []})
