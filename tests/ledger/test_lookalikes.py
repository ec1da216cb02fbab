"""What looks like a deletion or a restart, and may not be one."""

import pytest

from rollcall.model import requests
from rollcall.model.protocol import agent, gateway
from rollcall.replica.queries import census
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.racks import GONE, LIVE, MOVING, Racks, on
from tests.ledger.test_parts_in_flight import IP, cloud
from tests.sim.truth import merged


def test_the_address_of_a_backups_vm_waits_for_its_storage_node():
    hosts = rows(hosts=[host_row("hv1"), host_row("st1", "r2")])
    volume = rows(volumes=[{"volume": "vol", "host": "st1"}])
    desk = Desk(merged(hosts, volume, vm("web", "hv1", ip=IP, volume="vol")))
    desk.join("hv1", rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24", "racks": "r1"}]))
    desk.decide(requests.Roster(hosts=[host_row("st1", "r2")]))
    desk.settle()
    assert (desk.read("ip", IP, "s"), desk.read("scope", "subnet:s")) == ("unknown unconfirmed", "open")
    assert list(census.take(desk.world, "ips").label) == [census.UNCONFIRMED]
    assert desk.provision("new").outcome == "created"
    desk.join("st1", volume, rack="r2")
    desk.roll_call()
    assert (desk.read("ip", IP, "s"), desk.read("scope", "subnet:s")) == ("reserved", "complete")


def test_a_deleted_twin_does_not_speak_for_a_vm_that_may_be_on_a_silent_host():
    served = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24", "registrar": "sw1"}])
    binding = rows(ips=[{"subnet": "s", "ip": IP, "port": "web-port", "host": "sw1"}])
    desk = Desk(merged(served, rows(hosts=[host_row(name) for name in ("hv1", "hv2", "hv3", "sw1")])))
    desk.join("hv1", vm("web", "hv1", ip=IP))
    desk.join("hv2")
    desk.join("sw1", served, binding)
    desk.settle()
    desk.report("hv1", removed=vm("web", "hv1", ip=IP), why="migrated")  # To hv3.
    desk.report("hv2", twin := vm("web", "hv2", ip=IP))
    desk.report("hv2", removed=twin, why="deleted")
    desk.report("sw1", removed=binding)
    desk.roll_call()
    assert desk.read("ip", IP, "s") == "unknown unconfirmed"
    desk.join("hv3")
    desk.roll_call()
    assert desk.read("ip", IP, "s") == "reserved"


LEAVES = "a=migrating-out call a? call"


@pytest.mark.parametrize("then", ["", "trim", "kill:a start:a call", "+b call b=migrating-out call b? call"])
def test_a_vm_that_vanishes_while_migrating_out_is_moving(then):
    assert Racks({"a": on("a")}).play(f"{LEAVES} {then}").readings() == MOVING


@pytest.mark.parametrize(
    "story",
    [
        f"{LEAVES} +b call b? call",
        f"{LEAVES} +b call b! call",
        f"{LEAVES} +a call a? call",
        f"{LEAVES} kill:b +b start:b call b? call",
        f"{LEAVES} +b b=migrating-out call b? +c call c? call",
        "a=migrating-out +b=migrating-in b=running slow:a a? call b? call tell:a call",
        "a=migrating-out +b=migrating-in call a? call b! call",
        "a=migrating-out call a! call",
    ],
)
def test_and_needs_no_cause_for_its_later_deletion(story):
    assert Racks({"a": on("a")}).play(story).readings() == GONE


@pytest.mark.parametrize("end", ["a? b!", "slow:b b! a? tell:b"])
def test_unless_what_was_deleted_may_be_an_arrival_that_was_called_off(end):
    """The store is told the same in both, and in the second the VM lives."""
    assert Racks({"a": on("a")}).play(f"a=migrating-out +b=migrating-in call {end} call").readings() == MOVING


def test_nor_any_to_be_live_or_abandoned():
    assert Racks({"a": on("a")}).play(f"{LEAVES} +b call").readings() == LIVE
    racks = Racks({"a": on("a")}).play(LEAVES)
    racks.desk.decide(requests.Abandon(vm="v"))
    assert racks.play("call").readings() == GONE


def replaced(generation, paused=True, place=""):
    """Another process says that it is hv1, and has no VM. It remembers this generation."""
    desk = cloud(vm("web", "hv1", ip=IP))
    desk.send(gateway.Quiet(desk.connections["hv1"], True) if paused else gateway.Closed(desk.connections["hv1"]))
    desk.connections["hv1"] = 1000
    desk.send(gateway.Opened(1000, agent.Hello("hv1", "another boot", 1, generation, 0, place), "serial"))
    desk.restart()
    desk.report("hv1", removed=vm("web", "hv1", ip=IP))
    desk.roll_call()
    return desk


@pytest.mark.parametrize(("generation", "place"), [(0, ""), (100, "elsewhere")])
def test_a_process_that_may_be_elsewhere_does_not_prove_a_paused_ones_vms_gone(generation, place):
    desk = replaced(generation, place=place)
    assert desk.read("vm", "web") == desk.read("ip", IP, "s") == "unknown moving"
    desk.decide(requests.Release())
    assert desk.provision("new", ip=IP).problem.code == "ip-taken"
    desk.decide(requests.Abandon(vm="web"))
    assert desk.read("vm", "web") == "absent"


def test_only_its_first_report_is_doubted():
    desk = replaced(0)
    desk.report("hv1", vm("db", "hv1"))
    desk.report("hv1", removed=vm("db", "hv1"))
    desk.roll_call()
    assert desk.read("vm", "db") == "absent"


def test_a_restart_needs_no_operator():
    assert replaced(0, paused=False).read("vm", "web") == replaced(100).read("vm", "web") == "absent"


def test_a_process_in_the_same_place_is_a_restart_even_with_no_memory():
    desk = cloud(vm("web", "hv1", ip=IP))
    desk.cut("hv1")
    for number, boot in ((1000, "first"), (1001, "second")):
        desk.connections["hv1"] = number
        desk.send(gateway.Opened(number, agent.Hello("hv1", boot, 1, 0, 0, "here"), "serial"))
        if boot == "first":
            desk.report("hv1")
            desk.send(gateway.Quiet(number, True))
    desk.report("hv1", removed=vm("web", "hv1", ip=IP))
    desk.roll_call()
    assert desk.read("vm", "web") == "absent"
