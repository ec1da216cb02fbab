"""Wrong answers that no report shows to be wrong. Each story's reports are also those of a harmless one."""

import pytest

from tests.ledger.desk import Desk, host_row, rows
from tests.ledger.test_cables import SHARED, fleet, rack_of_one, without
from tests.ledger.test_restored_from_observing import outcome

SUBNET = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}


def test_an_address_that_a_dark_host_may_have_taken_is_given_out_only_on_the_operators_word():
    """A VM on `dark` may have 10.0.0.5, though `sw` does not list it. See journal/bugs/what-nobody-knows.md."""
    for registrar, expected in (("", "refused"), ("sw", "created")):
        desk = Desk(rows(hosts=[host_row("hv"), host_row("dark", "r2"), host_row("sw")]))
        desk.join("sw", rows(subnets=[SUBNET | {"registrar": registrar}]))
        desk.join("hv")
        desk.settle()
        assert desk.provision("new", subnet="s", ip="10.0.0.5").outcome == expected


def test_a_volume_that_moved_to_a_silent_hypervisor_as_its_first_is_not_absent():
    desk = Desk(rows(hosts=[host_row(host) for host in ("hv", "dark", "st")], volumes=[{"volume": "v", "host": "st"}]))
    desk.join("hv")
    desk.join("st")
    desk.settle()
    assert desk.read("volume", "v") != "absent"


def test_a_restored_store_does_not_refuse_a_request_whose_vm_is_on_a_silent_host():
    """The history that made it reached only `dark`, so nothing tells this from a first rebuild."""
    desk = Desk(rows(hosts=[host_row("hv"), host_row("dark")], subnets=[SUBNET]))
    desk.join("hv")
    desk.settle()
    assert outcome(desk, "made", request="era0123456789abcdef-74") == "uncertain"


def test_hosts_that_all_left_a_rack_with_no_switch_on_record_take_no_vm_of_that_rack():
    """`a` and `x` are now in r2, but their settings say r1. The two racks might as well share a switch."""
    desk = fleet(SHARED, racks=without("sw1"), dark=())
    assert desk.provision("new", subnet="s1", host="x").outcome != "created"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/bundle-keeps-old-rack.md")
def test_a_rack_of_one_that_uses_anothers_switch_needs_no_roster():
    """Here the story is the harmless one, and the answer is needless doubt."""
    assert rack_of_one().provision("new", subnet="s2").outcome == "created"
