"""What only the backup knows of a VM or a host, where a backup does not say it."""

import pytest

from rollcall.model import requests
from rollcall.replica.rules.grants import room
from tests.handback.compared import findings
from tests.ledger.desk import Desk, host_row, merged, rows, vm
from tests.ledger.plain import exported
from tests.standby.nights import SUBNET, Nights

WEB = vm("web", "a", ip="10.0.0.2")


def idle(power, **more):
    return vm("idle", "a", ip="10.0.0.3") | rows(vms=[{"vm": "idle", "host": "a", "power": power} | more])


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


@pytest.mark.parametrize("power", ["stopped", "", "paused"])
def test_a_vm_that_the_backup_does_not_say_to_run_is_not_written_off(power):
    (desk := joined(Desk(database(idle(power))))).settle()
    assert desk.read("vm", "idle") == "reserved"
    assert [row["power"] for row in exported(desk, "vms") if row["vm"] == "idle"] == ["stopped"]
    assert not findings(desk, database(idle(power))) and not findings(desk, database(idle("stopped")))
    assert "vm idle" in findings(desk, database())


@pytest.mark.parametrize("listed", [idle("running"), idle("migrating-out"), idle("", keeps_domain="true")])
def test_one_that_its_host_would_show_is_absent(listed):
    (desk := joined(Desk(database(listed)))).settle()
    assert desk.read("vm", "idle") == "absent"


@pytest.mark.parametrize(
    ("was", "now", "is_found"),
    [
        ("true", "false", True),
        ("true", "", True),
        ("yes", "1", False),
        ("", "true", False),
        ("temporarily", "", False),
    ],
)
def test_a_database_that_has_enabled_a_disabled_host_does_not_match(was, now, is_found):
    (desk := joined(Desk(database(disabled=was)))).settle()
    assert ("host a" in findings(desk, database(disabled=now))) == is_found


def test_it_matches_once_the_roster_has_enabled_the_host():
    (desk := joined(Desk(database(disabled="true")))).settle()
    desk.decide(requests.Roster(hosts=[host_row("a") | {"disabled": "false"}]))
    assert not findings(desk, database())


def with_a_disabled_host():
    desk = joined(Nights(WEB, hosts=("b", "c")))
    desk.night(WEB, rows(hosts=[host_row("a") | {"disabled": "true"}]))
    return desk


@pytest.mark.parametrize(
    ("word", "has_column", "is_taken"), [("", False, False), ("", True, True), ("false", False, True)]
)
def test_a_night_must_still_say_which_hosts_are_disabled(word, has_column, is_taken):
    desk = with_a_disabled_host()
    desk.night(WEB, rows(hosts=[host_row("a") | {"disabled": word}]), has_disabled=has_column)
    assert (desk.state.backup.next is None) == is_taken
    assert room.is_disabled(desk.world, "a") != is_taken


def test_a_disabled_host_that_the_database_has_dropped_stays_disabled():
    (desk := with_a_disabled_host()).nights(2, WEB, has_disabled=True)
    assert desk.state.backup.next is None and room.is_disabled(desk.world, "a")


@pytest.mark.parametrize("word", ["1", "true"])
def test_of_two_rows_for_a_host_the_disabled_one_counts(word):
    desk = Desk(merged(database(disabled=word), rows(hosts=[host_row("a") | {"disabled": "no"}])))
    assert room.is_disabled(desk.world, "a")
