"""What only the backup knows of a VM or a host, where a backup does not say it."""

import pytest

from tests.handback.compared import findings
from tests.ledger.desk import Desk, host_row, merged, rows, vm
from tests.standby.nights import SUBNET, Nights

WEB = vm("web", "a", ip="10.0.0.2")


def idle(power):
    return vm("idle", "a", ip="10.0.0.3") | rows(vms=[{"vm": "idle", "host": "a", "power": power}])


def database(*listed, **host):
    return merged(rows(hosts=[host_row("a") | host], subnets=[SUBNET]), WEB, *listed)


def joined(desk):
    desk.connect("a")
    desk.report("a", merged(rows(hosts=[host_row("a") | {"omits": "stopped"}]), WEB))
    return desk


@pytest.mark.parametrize(
    ("power", "lacks"), [("stopped", ["No row of vms has a power, as idle had."]), ("running", [])]
)
def test_a_night_must_still_say_which_vms_are_stopped(power, lacks):
    desk = joined(Nights(WEB, idle(power), hosts=("a",)))
    desk.night(vm("web", "a", ip="10.0.0.2", power=""), idle(""))
    assert (desk.state.backup.next.lacks if desk.state.backup.next else []) == lacks


OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/backup-without-power.md")


@pytest.mark.parametrize("power", ["stopped", pytest.param("", marks=OPEN), pytest.param("paused", marks=OPEN)])
def test_a_vm_that_the_backup_does_not_say_to_run_is_not_written_off(power):
    (desk := joined(Desk(database(idle(power))))).settle()
    assert desk.read("vm", "idle") == "reserved"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/disabled-host-is-not-guarded.md")
def test_a_database_that_has_enabled_a_disabled_host_does_not_match():
    (desk := joined(Desk(database(disabled="true")))).settle()
    assert "host a" in findings(desk, database(disabled="false"))
