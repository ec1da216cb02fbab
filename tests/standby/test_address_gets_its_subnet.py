"""See journal/bugs/placed-address-stays-unplaced.md."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries import census, leftovers
from tests.ledger.desk import Desk, rows
from tests.standby.nights import Nights

IP = "10.0.0.5"
CARD = rows(vms=[{"vm": "web", "host": "a"}], ports=[{"port": "card", "host": "a", "vm": "web", "unseen": "ips"}])


def heard(subnet, port="card"):
    return rows(ips=[{"subnet": subnet, "ip": IP, "port": port, "host": "a", "witness": "true"}])


def after(then):
    desk = Nights()
    desk.join("a", CARD, heard("*"))
    desk.join("b")
    desk.roll_call()
    desk.report("a", then, heard("*"))
    return desk


@pytest.mark.parametrize(("then", "is_kept"), [(heard("s"), False), (heard("s", "other"), True), ({}, True)])
def test_a_standby_forgets_that_an_address_had_no_subnet_once_its_port_shows_it_in_one(then, is_kept):
    desk = after(then)
    desk.nights(3, CARD)
    assert bool(desk.world.claims.find("ips", ("*", IP))) == is_kept


def test_a_release_frees_it_in_other_subnets_but_not_in_its_own():
    desk = after(heard("s"))
    desk.report("a", removed=heard("s"))
    desk.rebuild()
    desk.roll_call()
    assert leftovers.releasable(desk.world, census.take(desk.world, "ips")) == 1
    Desk.decide(desk, requests.Release())
    assert (desk.read("ip", IP, "*"), desk.read("ip", IP, "s")) == ("absent", "reserved")
