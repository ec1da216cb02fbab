"""An address that a hypervisor's DHCP server may lease goes only to a VM which that server is told of."""

import pytest

from tests.ledger.desk import Desk, host_row, rows
from tests.ledger.test_reservations import notes_due, told


def ask_beside(leased, second="", **terms):
    """The outcome, and the addresses that are then reserved."""
    hosts = [host_row("hv1"), host_row("hv2")]
    desk = Desk(rows(hosts=hosts, subnets=[{"subnet": "s", "network": "n", "cidr": "10.1.0.0/24"}]))
    for host, more in zip(hosts, ({"dhcp_ranges": f"{leased}@10.1.0.1"}, {"dhcp_ranges": second}), strict=True):
        desk.connect(host["host"])
        desk.report(host["host"], rows(hosts=[host | more]))
    desk.settle()
    request = desk.ask("new", subnet="s", **terms)
    desk.run(3)
    desk.report("hv1", notes=notes_due(desk, "hv1"))
    desk.run(1)
    return told(desk, request), [ip for _, ip in desk.world.reserved.addresses]


@pytest.mark.parametrize(
    ("network", "terms", "outcome"),
    [
        ("n", {"host": "hv1"}, "created"),
        ("n", {"host": "hv2"}, "refused"),
        ("n", {"host": "hv1", "reserve": True}, "refused"),
        ("other", {"host": "hv1", "reserve": True}, "reserved"),
    ],
)
@pytest.mark.parametrize("ip", ["", "10.1.0.105"])
def test_only_a_create_on_its_own_host_gets_one(network, terms, outcome, ip):
    assert ask_beside(f"{network}/10.1.0.1-10.1.0.254", ip=ip, **terms)[0] == outcome


def test_a_reservation_gets_an_address_outside_the_range():
    assert ask_beside("n/10.1.0.1-10.1.0.253", host="hv1", reserve=True) == ("reserved", ["10.1.0.254"])


@pytest.mark.parametrize(("server", "outcome"), [("10.1.0.1", "created"), ("10.1.0.2", "refused")])
def test_a_second_server_counts_unless_it_serves_a_separate_copy_of_the_network(server, outcome):
    leased = "n/10.1.0.100-10.1.0.110"
    assert ask_beside(leased, f"{leased}@{server}", host="hv1", ip="10.1.0.105")[0] == outcome
