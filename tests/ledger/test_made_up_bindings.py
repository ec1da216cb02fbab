"""A registrar may have the true id of a port that its host knows only by a made-up one."""

import pytest

from rollcall.model.request_ids import port_for
from rollcall.replica.queries import census, leftovers
from tests.ledger.desk import host_row, rows, wanted
from tests.ledger.plain import HOSTS, SUBNET, cloud, guest


def bound_by_the_old_controller(subnet, held, *ports):
    """Its registrar has the true id of a port that is newer than the backup."""
    row = {"subnet": subnet, "network": "front", "cidr": "10.0.0.0/24", "registrar": "sw"}
    ips = [{"subnet": subnet, "ip": f"10.0.0.{n}", "port": port, "host": "sw"} for n, port in enumerate(ports, 1)]
    return cloud({}, places=rows(hosts=[host_row(name) for name in HOSTS]), a=held, sw=rows(subnets=[row], ips=ips))


@pytest.mark.parametrize("subnet", [SUBNET, "net-7"])
def test_a_made_up_id_does_not_contradict_a_binding(subnet):
    desk = bound_by_the_old_controller(subnet, guest(1, "a", pinned=True), "true-id")
    assert desk.read("ip", "10.0.0.1", SUBNET) == "live"


def test_a_binding_is_no_leftover_while_it_may_be_that_of_a_card_which_shows_no_address():
    desk = bound_by_the_old_controller(SUBNET, guest(1, "a"), "true-id", port_for(wanted("refused")))

    def left_over():
        return sorted(each.row.ip for each in leftovers.bindings(desk.world, census.take(desk.world, "ips")))

    assert left_over() == ["10.0.0.2"]
    desk.report("a", removed=guest(1, "a"), why="deleted", made_up=True)
    desk.roll_call()
    assert left_over() == ["10.0.0.1", "10.0.0.2"]


def test_it_does_contradict_a_binding_to_another_port_that_is_reported():
    desk = bound_by_the_old_controller(SUBNET, rows(ports=[{"port": "true-id", "host": "a"}]), "true-id")
    desk.report("b", guest(1, "b", pinned=True), made_up=True)
    assert desk.read("ip", "10.0.0.1", SUBNET) == "unknown conflict"
