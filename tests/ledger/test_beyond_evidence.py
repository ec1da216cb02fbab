"""Wrong answers that no report shows to be wrong. Each story's reports are also those of a harmless one."""

import pytest

from tests.ledger.desk import Desk, host_row, rows

SUBNET = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}
unseen = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-what-nobody-knows.md")


@unseen
def test_an_address_that_a_dark_host_took_without_its_registrar_is_not_given_out():
    """A VM on `dark` has 10.0.0.5."""
    desk = Desk(rows(hosts=[host_row("hv"), host_row("dark", "r2"), host_row("sw")]))
    desk.join("sw", rows(subnets=[SUBNET | {"registrar": "sw"}]))
    desk.join("hv")
    desk.settle()
    assert desk.provision("new", subnet="s", ip="10.0.0.5").outcome != "created"


@unseen
def test_a_rack_is_not_complete_without_a_silent_host_that_its_switch_misses():
    """r1 also holds a hypervisor that is newer than the backup, and silent."""
    desk = Desk(rows(hosts=[host_row("hv"), host_row("sw")]), roster=False)
    desk.join("sw", rows(links=[{"host": "sw", "peer": "hv"}]))
    desk.join("hv")
    desk.settle()
    assert desk.read("scope", "rack:r1") != "complete"
