"""Spaces part the racks of a subnet, but a rack's own name may hold one."""

from rollcall.model import requests
from tests.ledger.desk import Desk, host_row, rows


def add(*racks):
    desk = Desk(rows(hosts=[host_row(f"h{n}", rack) for n, rack in enumerate(racks)]))
    for n, rack in enumerate(racks):
        desk.join(f"h{n}", rack=rack)
    desk.settle()
    return desk, desk.decide(requests.AddSubnet(subnet="s", network="n", cidr="10.0.0.0/24", racks=["A 2"]))


def test_a_list_that_would_reach_another_rack_is_refused():
    assert add("A", "A 2")[1].code == "bad-input"


def test_one_with_a_single_reading_is_taken():
    desk, _ = add("B", "A 2")
    assert [desk.provision(host, host=host).outcome for host in ("h0", "h1")] == ["refused", "created"]
