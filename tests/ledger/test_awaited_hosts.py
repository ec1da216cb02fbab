"""Every host that anything names is waited for, in every role, and where the best word on it puts it."""

import pytest

from rollcall.model import requests
from rollcall.model.protocol import agent
from rollcall.replica.queries import census
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_parts_in_flight import IP, SUBNET, refusal
from tests.sim.truth import merged

IN_R1 = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24", "racks": "r1"}])


def listing(*hosts):
    return rows(hosts=[host_row(host) for host in hosts])


def with_hv1(*backup):
    desk = Desk(merged(listing("hv1"), *backup))
    desk.join("hv1")
    desk.settle()
    return desk


@pytest.mark.parametrize(
    ("table", "fields"),
    [
        ("volumes", {"volume": "vol", "host": "dark"}),
        ("ports", {"port": "router", "host": "dark"}),
        ("attachments", {"volume": "vol", "vm": "web", "host": "dark"}),
        ("subnets", {"subnet": "t", "network": "m", "cidr": "10.1.0.0/24", "registrar": "dark"}),
    ],
)
def test_a_host_that_one_table_of_the_backup_names_is_waited_for(table, fields):
    desk = with_hv1(SUBNET, rows(**{table: [fields]}))
    desk.restart()
    assert (desk.read("scope", "cloud"), refusal(desk, ip=IP)) == ("blocked", "subnet-blocked")
    assert desk.decide(requests.Retire(hosts=["dark"])).count == 1
    desk.roll_call()
    assert refusal(desk, ip=IP) == "created"


def test_a_registrar_that_only_an_agent_names_is_waited_for():
    desk = with_hv1()
    desk.report("hv1", rows(subnets=[{"subnet": "t", "network": "m", "cidr": "10.1.0.0/24", "registrar": "dark"}]))
    desk.roll_call()
    assert desk.read("host", "dark") == "unknown unreachable"
    assert desk.read("scope", "cloud") != "complete"


@pytest.mark.parametrize(
    ("host", "kind", "table", "held"),
    [
        ("hv2", "volume", "volumes", lambda name, host: rows(volumes=[{"volume": name, "host": host}])),
        ("st2", "vm", "vms", lambda name, host: rows(vms=[{"vm": name, "host": host}])),
    ],
)
def test_what_the_backup_puts_on_a_silent_host_of_another_kind_is_unknown(host, kind, table, held):
    desk = with_hv1(listing(host), held("here", host), held("gone", "hv1"))
    # A hypervisor that has one volume may have gained the other. A storage node runs no VMs.
    gone, label = ("unknown unconfirmed", census.UNCONFIRMED) if kind == "volume" else ("absent", census.ABSENT)
    assert (desk.read(kind, "here"), desk.read(kind, "gone")) == ("unknown unconfirmed", gone)
    assert sorted(census.take(desk.world, table).label) == [label, census.UNCONFIRMED]
    desk.join(host)
    desk.roll_call()
    assert desk.read(kind, "here") == desk.read(kind, "gone") == "absent"


def test_a_deleted_copy_says_nothing_of_the_vm_on_an_attested_host():
    desk = with_hv1(listing("hv2"), vm("web", "hv2"))
    desk.report("hv1", passed=vm("web", "hv1", "stopped"), why="deleted")
    desk.decide(requests.Attest(hosts=["hv2"]))
    desk.roll_call()
    assert desk.read("vm", "web") == "unknown unconfirmed"


def test_a_roster_moves_a_silent_host_that_has_reported():
    desk = Desk(rows(hosts=[host_row("hv1"), host_row("hv2", "r2")]))
    desk.join("hv1", IN_R1)
    desk.join("hv2", rack="r2")
    desk.settle()
    desk.cut("hv2")
    assert desk.read("scope", "subnet:s") == "complete"
    desk.decide(requests.Roster(hosts=[host_row("hv2", "r1")]))
    assert refusal(desk, ip=IP) == "subnet-blocked"


def test_a_roster_brings_back_a_host_that_was_retired():
    desk = with_hv1(SUBNET, listing("hv2"), vm("web", "hv2"))
    desk.decide(requests.Retire(hosts=["hv2"]))
    desk.roll_call()
    assert desk.read("vm", "web") == "absent"
    desk.decide(requests.Roster())
    assert desk.read("vm", "web") == "absent"
    desk.decide(requests.Roster(hosts=[host_row("hv1"), host_row("hv2")]))
    desk.roll_call()
    assert (desk.read("vm", "web"), refusal(desk, ip=IP)) == ("unknown unconfirmed", "subnet-blocked")


@pytest.mark.parametrize("backup_first", [True, False])
def test_an_agent_that_names_no_rack_stays_in_the_rack_on_record(backup_first):
    desk = Desk(order=False)
    desk.order(listing("hv1", "hv2") if backup_first else {}, observe=not backup_first)
    desk.join("hv1", IN_R1)
    desk.join("hv2", vm("web", "hv2"), rack="")
    if not backup_first:
        desk.order(listing("hv1", "hv2"))
        desk.report("hv1")
        desk.report("hv2")
    desk.settle()
    assert refusal(desk, host="hv2") == "created"
    desk.cut("hv2")
    desk.restart()
    assert desk.read("scope", "rack:r1") == "open"


def test_a_rack_that_only_the_backup_gives_places_no_silent_host():
    desk = Desk(rows(hosts=[host_row("hv1"), host_row("hv2", "r2")]))
    desk.join("hv1", IN_R1)
    desk.join("hv2", rack="")
    desk.settle()
    desk.cut("hv2")
    assert refusal(desk, ip=IP) == "subnet-blocked"


def test_retiring_one_of_two_clones_says_nothing_of_their_racks_cables():
    desk = Desk(listing("hv1", "sw1", "sw2"), roster=False)
    desk.join("hv1")
    desk.join("sw2")
    desk.connect("hv1", "another boot", name="twin")
    for name in ("hv1", "twin"):
        desk.say(name, agent.ChallengeReply(desk.world.state.index))
    desk.cut("twin")
    desk.decide(requests.Retire(hosts=["hv1"]))
    desk.join("sw1", rows(links=[{"host": "sw1", "peer": "hv1"}]))
    desk.settle()
    assert desk.read("scope", "cloud") == "complete"


def test_a_rack_is_not_complete_while_it_shares_an_address_with_a_silent_host():
    def sharing(host):
        return rows(ips=[{"subnet": "s", "ip": IP, "port": f"{host}-port", "host": host, "shared": "true"}])

    desk = Desk(merged(SUBNET, rows(hosts=[host_row("hv1"), host_row("hv2", "r2")])))
    desk.join("hv1", sharing("hv1"))
    desk.join("hv2", sharing("hv2"), rack="r2")
    desk.settle()
    assert desk.read("scope", "rack:r1") == "complete"
    desk.cut("hv2")
    desk.restart()
    assert (desk.read("ip", IP, "s"), desk.read("scope", "rack:r1")) == ("unknown unreachable", "open")
    desk.report("hv1", removed=sharing("hv1"), why="deleted")
    desk.roll_call()
    assert desk.read("scope", "rack:r1") == "complete"


def test_a_volume_may_have_moved_to_a_silent_hypervisor_that_serves_others():
    desk = with_hv1(listing("hv2", "st1"), rows(volumes=[{"volume": "vol", "host": "st1"}]))
    desk.join("st1")
    desk.join("hv2", rows(volumes=[{"volume": "local", "host": "hv2"}]))
    desk.cut("hv2")
    desk.roll_call()
    assert desk.read("volume", "vol") != "absent"
    desk.restart()
    assert desk.read("volume", "vol") != "absent"
    desk.join("hv2")
    desk.cut("hv1")
    desk.roll_call()
    assert desk.read("volume", "vol") == "unknown unconfirmed"  # It may be the first that hv1 serves.
    desk.join("hv1")
    desk.roll_call()
    assert desk.read("volume", "vol") == "absent"


def test_a_volume_may_have_moved_to_a_hypervisor_that_serves_others_in_the_backup():
    volumes = rows(volumes=[{"volume": "vol", "host": "st1"}, {"volume": "local", "host": "hv2"}])
    desk = with_hv1(listing("hv2", "st1"), volumes)
    desk.join("st1")
    desk.roll_call()
    assert desk.read("volume", "vol") == "unknown unconfirmed"
