"""An address is taken whatever subnet or spelling its row has, and whichever host reports it."""

import pytest

from rollcall.model import requests
from rollcall.model.ids import main_cidr
from rollcall.replica.queries import census, leftovers
from rollcall.replica.rules.verdicts import verdicts
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_parts_in_flight import IP, cloud, holding, refusal
from tests.sim.truth import merged


def assert_lists_agree(desk):
    found = census.take(desk.world, "ips")
    for entry, label in enumerate(found.label):
        verdict = verdicts.judge(desk.world, "ips", found.key(desk.world, entry))
        assert census.LABELS[label] == (verdict.state, verdict.reason)


def test_an_address_of_any_subnet_is_not_given_out_while_its_vm_moves():
    desk = cloud(web := vm("web", "hv1", ip=IP, subnet="*"))
    desk.report("hv1", removed=web, why="migrated")
    desk.roll_call()
    assert refusal(desk, ip=IP) == "ip-taken"
    assert desk.read("ip", IP, "s") == "unknown moving"


@pytest.mark.parametrize("release", [requests.Release(), requests.Release(subnet="*", ips=[IP])])
def test_an_address_of_any_subnet_in_the_backup_needs_a_release(release):
    desk = cloud(backup=rows(ips=[{"subnet": "*", "ip": IP, "port": "shelved"}]))
    assert refusal(desk, ip=IP) == "ip-taken"
    assert desk.read("ip", IP, "s") == "reserved"
    assert desk.decide(requests.Release(subnet="s", ips=[IP])).code == "still-held"
    desk.decide(release)
    assert refusal(desk, ip=IP) == "created"


def test_an_address_held_in_any_subnet_is_absent_in_none():
    old = rows(ips=[{"subnet": "s", "ip": ip, "port": "old"} for ip in ("10.0.0.4", IP, "10.0.0.6")])
    desk = cloud(holding("hv1", "*"), backup=old)
    desk.decide(requests.Release())
    assert [desk.read("ip", ip, "s") for ip in ("10.0.0.4", IP)] == ["absent", "reserved"]
    assert_lists_agree(desk)
    assert leftovers.releasable(desk.world, census.take(desk.world, "ips", census.RESERVED)) == 0


def test_an_ipv4_address_in_its_ipv6_spelling_is_the_same_address():
    desk = cloud(vm("web", "hv1", ip=f"::ffff:{IP}"))
    assert desk.read("ip", IP, "s") == desk.read("ip", "::FFFF:a00:5", "s") == "live"
    assert refusal(desk, ip=IP) == "ip-taken"


def test_a_gateway_written_in_full_is_not_given_out():
    full = "2001:0db8:0000:0000:0000:0000:0000:0001"
    desk = cloud(rows(subnets=[{"subnet": "six", "network": "m", "cidr": "2001:db8::/64", "gateway_ip": full}]))
    assert refusal(desk, subnet="six", ip="2001:db8::1") == "ip-taken"


def test_a_prefix_that_is_yet_to_be_delegated_is_not_the_main_range():
    assert main_cidr(["::/64", "2001:db8:1::/64"]) == "2001:db8:1::/64"


def registrar_with(*guests):
    served = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24", "registrar": "hv1"}])
    desk = Desk(merged(served, rows(hosts=[host_row("hv1"), host_row("hv2")])))
    desk.join("hv1", served, *guests)
    desk.join("hv2")
    desk.settle()
    return desk


@pytest.mark.parametrize("restart", [False, True])
def test_a_registrars_own_vms_claim_their_addresses(restart):
    desk = registrar_with(vm("one", "hv1", ip=IP), two := vm("two", "hv1", ip=IP), vm("three", "hv1", ip="10.0.0.6"))
    if restart:
        desk.restart()
    assert [desk.read("ip", ip, "s") for ip in (IP, "10.0.0.6")] == ["unknown conflict", "live"]
    assert desk.read("scope", "subnet:s") == "open"
    assert_lists_agree(desk)
    desk.report("hv1", removed=two, why="deleted")
    desk.roll_call()
    assert (desk.read("ip", IP, "s"), desk.read("scope", "subnet:s")) == ("live", "complete")
    assert desk.provision("new", host="hv2").proof == "registrar"


def test_a_binding_is_a_claim_only_while_its_vm_is_on_the_registrar():
    desk = registrar_with(vm("web", "hv1", ip=IP))
    desk.report("hv1", removed=vm("web", "hv1"), why="migrated")
    desk.report("hv2", vm("web", "hv2", ip=IP))
    desk.roll_call()
    assert (desk.read("ip", IP, "s"), desk.read("scope", "subnet:s")) == ("live", "complete")
    desk.report("hv2", removed=vm("web", "hv2", ip=IP), why="migrated")
    desk.report("hv1", vm("web", "hv1"))
    desk.roll_call()
    assert (desk.read("ip", IP, "s"), desk.read("scope", "subnet:s")) == ("live", "complete")


def test_a_vm_can_be_made_on_its_subnets_registrar():
    desk = registrar_with()
    made = desk.provision("new", host="hv1")
    assert (made.outcome, desk.read("ip", made.ip, "s")) == ("created", "live")
