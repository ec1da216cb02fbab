"""Many tenants have one range, and no row states a network. The work is counted in calls, and grows with the cloud."""

import sys
from random import Random

import pytest

from rollcall.model.rows import IpRow
from rollcall.replica.queries import census, leftovers
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.addresses import spaces, unbinding
from tests.ledger.desk import Desk, host_row, merged, rows, vm

RANGE = "10.0.0.0/24"


def guest(tenant, ip, network):
    name = f"{tenant}-{ip}"
    port = {"port": name, "host": "a", "vm": name, "network": network}
    return merged(
        vm(name, "a"), rows(ports=[port], ips=[{"subnet": f"s{tenant}", "ip": ip, "port": name, "host": "a"}])
    )


def tenants(count, *guests):
    """Each has a binding of 10.0.0.2 to a port that is gone."""
    subnets = [{"subnet": f"s{n}", "cidr": RANGE, "registrar": "sw"} for n in range(count)]
    bound = [{"subnet": f"s{n}", "ip": "10.0.0.2", "port": f"gone{n}", "host": "sw"} for n in range(count)]
    desk = Desk(rows(hosts=[host_row("a"), host_row("sw")], subnets=subnets))
    desk.join("a", *guests)
    desk.join("sw", rows(subnets=subnets, ips=bound))
    desk.settle()
    return desk.world


def calls_in(work, world):
    count = 0

    def note(frame, event, _):
        nonlocal count
        count += event == "call"

    before = sys.getprofile()
    sys.setprofile(note)
    try:
        work(world)
    finally:
        sys.setprofile(before)
    return count


def list_scopes(world):
    assert Scopes(world).all()


def list_leftovers(world):
    assert len(leftovers.bindings(world, census.take(world, "ips"))) == len(world.topology.subnet_names()) // 2


@pytest.mark.parametrize(("work", "has_ports"), [(list_scopes, False), (list_scopes, True), (list_leftovers, True)])
def test_four_times_the_subnets_take_about_four_times_the_work(work, has_ports):
    def cloud(count):
        return tenants(count, *(guest(n, f"10.0.0.{2 + n % 2}", f"n{n}") for n in range(count * has_ports)))

    assert calls_in(work, cloud(200)) < 5 * calls_in(work, cloud(50))


@pytest.mark.parametrize("seed", range(5))
def test_the_mentions_are_those_that_a_look_at_each_subnet_finds(seed, monkeypatch):
    random = Random(seed)
    networks = ["", *(f"n{n}" for n in range(8))]
    world = tenants(30, *(guest(n, f"10.0.0.{ip}", random.choice(networks)) for n in range(28) for ip in (2, 3)))
    bindings = [IpRow(f"s{n}", "10.0.0.2", f"gone{n}", "", "", "") for n in range(30)]
    sifted = [unbinding.mentions(world, each) for each in bindings]
    monkeypatch.setattr(spaces, "_FEW_NAMERS", 1000)
    assert sifted == [unbinding.mentions(world, each) for each in bindings]
