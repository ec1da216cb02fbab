"""A VM between hosts keeps all that it had, and its move hides no conflict."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries import census
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.sim.truth import merged

SUBNET = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}])
VOLUME = rows(volumes=[{"volume": "vol", "host": "st1", "exports": "open-only"}])
IP = "10.0.0.5"
PARTS = ("port", "web-port"), ("ip", IP, "s"), ("attachment", "web", "vol")


def cloud(hv1=None, hv2=None, backup=None):
    desk = Desk(merged(SUBNET, rows(hosts=[host_row(name) for name in ("hv1", "hv2", "st1")]), backup or {}))
    for name, held in (("hv1", hv1), ("hv2", hv2), ("st1", VOLUME)):
        desk.join(name, held or {})
    desk.settle()
    return desk


def holding(host, subnet="s"):
    """Its host is not sure that the address is this port's."""
    held = {"subnet": subnet, "ip": IP, "port": "web-port", "host": host, "witness": "true"}
    return merged(vm("web", host), rows(ips=[held]))


def listed(desk, table):
    return sorted(census.LABELS[label] for label in census.take(desk.world, table).label)


def refusal(desk, **terms):
    outcome = desk.provision("new", **terms)
    return outcome.problem.code if outcome.problem else outcome.outcome


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("subnet", ["s", "*"])
def test_a_held_address_moves_with_its_vm_and_outlasts_a_release(subnet, restart):
    desk = cloud(holding("hv1", subnet))
    desk.report("hv1", removed=holding("hv1", subnet), why="migrated")
    desk.roll_call()
    if restart:
        desk.restart()
    assert desk.read("ip", IP, subnet) == "unknown moving"
    assert listed(desk, "ips") == [("unknown", "moving")]
    desk.decide(requests.Release())
    assert refusal(desk, ip=IP) == "ip-taken"
    desk.report("hv2", vm("web", "hv2"))  # This host has yet to learn the address.
    desk.roll_call()
    assert refusal(desk, ip=IP) == "ip-taken"


def test_many_held_addresses_move_with_their_vm():
    held = [
        {"subnet": "s", "ip": f"10.0.0.{n}", "port": "web-port", "host": "hv1", "witness": "true"} for n in range(80)
    ]
    desk = cloud(web := merged(vm("web", "hv1"), rows(ips=held)))
    desk.report("hv1", removed=rows(ips=held))
    desk.world.judge()
    desk.report("hv1", removed=vm("web", "hv1"), why="migrated")
    desk.roll_call()
    assert listed(desk, "ips") == [("unknown", "moving")] * len(web["ips"])


def test_a_held_address_stays_with_a_vm_that_vanished_and_left_a_trace():
    attached = rows(attachments=[{"volume": "vol", "vm": "web", "host": "hv1"}])
    desk = cloud(web := merged(holding("hv1"), attached))
    desk.report("st1", rows(exports=[{"volume": "vol", "host": "st1", "client": "hv2"}]))
    desk.report("hv1", removed=web)
    desk.roll_call()
    assert desk.read("vm", "web") == desk.read("ip", IP, "s") == "unknown unconfirmed"
    assert listed(desk, "ips") == [("unknown", "unconfirmed")]
    desk.decide(requests.Release())
    assert refusal(desk, ip=IP) == "ip-taken"


def test_the_held_address_of_a_deleted_vm_can_be_released():
    desk = cloud(holding("hv1"))
    desk.report("hv1", removed=holding("hv1"), why="deleted")
    desk.roll_call()
    desk.decide(requests.Release())
    assert refusal(desk, ip=IP) == "created"


@pytest.mark.parametrize("arriving", [False, True])
def test_parts_move_although_only_the_vm_has_a_cause(arriving):
    desk = cloud(web := vm("web", "hv1", ip=IP, volume="vol"))
    desk.report("hv1", removed=web | {"vms": []})
    desk.report("hv1", removed={"vms": web["vms"]}, why="migrated")
    if arriving:
        desk.report("hv2", {"vms": vm("web", "hv2", "migrating-in")["vms"]})
    desk.roll_call()
    assert [desk.read(*part) for part in PARTS] == ["unknown moving"] * 3
    assert refusal(desk, volume="vol") == "volume-taken"


@pytest.mark.parametrize("restart", [False, True])
def test_a_second_holder_in_flight_is_still_a_second_holder(restart):
    desk = cloud(vm("one", "hv1", ip=IP, volume="vol"), two := vm("two", "hv2", ip=IP, volume="vol"))
    desk.report("hv2", removed=two, why="migrated")
    desk.roll_call()
    if restart:
        desk.restart()
    doubled = ("ip", IP, "s"), ("volume", "vol"), ("attachment", "one", "vol")
    scopes = ("scope", "subnet:s"), ("scope", "storage:st1")
    assert [desk.read(*ref) for ref in doubled + scopes] == ["unknown moving"] * 3 + ["open"] * 2
    desk.decide(requests.Abandon(vm="two"))
    desk.roll_call()
    assert [desk.read(*ref) for ref in doubled + scopes] == ["live"] * 3 + ["complete"] * 2


def test_what_a_vm_gave_up_before_it_left_is_not_doubled():
    desk = cloud(hv2=(two := vm("two", "hv2", ip=IP, volume="vol")))
    desk.report("hv2", removed={"ips": two["ips"], "attachments": two["attachments"]})
    desk.roll_call()
    desk.report("hv1", vm("one", "hv1", ip=IP, volume="vol"))
    desk.report("hv2", removed=vm("two", "hv2"), why="migrated")
    desk.roll_call()
    assert desk.read("ip", IP, "s") == desk.read("volume", "vol") == "live"


def test_a_lone_side_of_a_migration_does_not_explain_parts_on_a_second_host():
    desk = cloud(vm("web", "hv1", "migrating-out", ip=IP, volume="vol"))
    desk.report("hv2", vm("web", "hv2", ip=IP, volume="vol") | {"vms": []})
    desk.roll_call()
    assert [desk.read(*part) for part in PARTS] == ["unknown conflict"] * 3
    assert desk.read("scope", "cloud") == "open"
    desk.report("hv2", {"vms": vm("web", "hv2", "migrating-in")["vms"]})
    assert [desk.read(*part) for part in PARTS] == ["unknown moving"] * 3


def test_an_address_with_no_port_does_not_move_for_ever():
    desk = cloud(lone := rows(ips=[{"subnet": "s", "ip": IP, "host": "hv1"}]))
    desk.report("hv1", removed=lone, why="migrated")
    desk.roll_call()
    assert (desk.read("ip", IP, "s"), desk.read("scope", "cloud")) == ("reserved", "complete")
