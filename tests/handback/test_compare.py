"""A reloaded database against what runs."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries import diff
from tests.handback.compared import findings
from tests.handback.incident import SUBNET
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.sim.truth import merged

SITE = rows(hosts=[host_row("a"), host_row("b")], subnets=[SUBNET])
OLD, NEW, GONE = vm("old", "a", ip="10.0.0.5"), vm("new", "b", ip="10.0.0.6"), vm("gone", "a", ip="10.0.0.7")


@pytest.fixture
def desk():
    desk = Desk(merged(SITE, OLD, GONE))
    desk.join("a", OLD, rows(subnets=[SUBNET]))
    desk.join("b", NEW)
    desk.settle()
    desk.decide(requests.Release())
    return desk


def running(backup, live):
    desk = Desk(merged(SITE, backup))
    desk.join("a", live)
    desk.join("b")
    desk.settle()
    return desk


def test_a_current_database_is_equal_and_the_incidents_baseline_stays(desk):
    before = diff.diff(desk.world, "", 100)
    assert findings(desk, SITE, OLD, NEW) == {}
    assert before.differences and diff.diff(desk.world, "", 100) == before


def test_each_kind_of_difference_is_found(desk):
    found = findings(desk, SITE, vm("old", "a", "stopped", ip="10.0.0.5"), GONE, vm("invented", "b"))
    expected = {"vm old": "changed", "vm new": "created", "ip 10.0.0.6": "created", "vm gone": "gone"}
    assert found.items() >= (expected | {"vm invented": "gone"}).items()


def test_an_address_that_the_store_holds_reserved_must_be_kept():
    """Its host cannot see it, so the guest may well use it."""
    desk = running(OLD, vm("old", "a"))
    assert findings(desk, SITE, OLD) == {}
    assert findings(desk, SITE, vm("old", "a")) == {"ip 10.0.0.5": "unknown"}


@pytest.mark.parametrize(
    ("project", "expected"), [("acme", {}), ("bolt", {"vm v": "unknown"}), ("", {"vm v": "unknown"})]
)
def test_an_owner_that_no_machine_shows_must_be_the_one_on_record(project, expected):
    def owned(by):
        return rows(vms=[{"vm": "v", "host": "a", "power": "running", "project": by}])

    assert findings(running(owned("acme"), owned("")), SITE, owned(project)) == expected


def test_a_missing_host_and_a_missing_or_resized_subnet_are_differences(desk):
    desk.decide(requests.AddSubnet(subnet="added", network="m", cidr="10.9.0.0/24"))
    site = rows(hosts=[host_row("a")], subnets=[SUBNET | {"cidr": "10.0.0.0/25"}])
    assert findings(desk, site, OLD, NEW) == {"host b": "created", "subnet added": "created", "subnet s": "changed"}


def test_what_a_silent_host_had_is_not_called_equal(desk):
    desk.cut("b")
    found = findings(desk, SITE, OLD, NEW)
    assert set(found.values()) == {"unknown"} and {"host b", "vm new"} <= found.keys()


def test_a_host_that_was_never_heard_is_unknown_though_the_database_leaves_it_out():
    desk = Desk(merged(SITE, NEW))
    desk.join("a", OLD)
    desk.settle()
    assert findings(desk, rows(hosts=[host_row("a")], subnets=[SUBNET]), OLD) == {"host b": "unknown"}


def test_nothing_is_equal_while_a_host_may_be_missing():
    desk = Desk(SITE, roster=False)
    desk.join("a", OLD)
    desk.join("b")
    desk.settle()
    assert findings(desk, SITE, OLD) == {"host *": "unknown"}


def test_what_went_with_a_retired_host_differs_only_if_the_database_has_it(desk):
    desk.cut("b")
    desk.decide(requests.Retire(hosts=["b"]))
    desk.run(2)
    desk.decide(requests.Release())
    assert findings(desk, SITE, OLD) == {}
    assert findings(desk, SITE, OLD, NEW)["vm new"] == "gone"


def test_a_reserved_address_must_stay_on_its_port():
    desk = running(OLD, vm("old", "a"))
    moved = rows(ips=[{"subnet": "s", "ip": "10.0.0.5", "port": "anothers"}])
    assert findings(desk, SITE, vm("old", "a"), moved) == {"ip 10.0.0.5": "unknown"}


@pytest.mark.parametrize(
    "wrong",
    [None, {"cidr": "10.0.0.0/16"}, {"network": "m"}, {"gateway_ip": ""}, {"allocation_pools": ""}, {"kept_back": ""}],
)
def test_a_subnet_that_no_machine_shows_must_be_as_on_record(wrong):
    subnet = SUBNET | {"subnet": "unseen", "gateway_ip": "10.0.0.1", "allocation_pools": "10.0.0.10-10.0.0.99"}
    subnet["kept_back"] = "10.0.0.20-10.0.0.29"
    desk = running(rows(subnets=[subnet]), {})
    assert findings(desk, SITE, rows(subnets=[subnet])) == {}
    assert findings(desk, SITE, rows(subnets=[subnet | wrong] if wrong else [])) == {"subnet unseen": "unknown"}


def test_an_address_is_not_gone_while_its_port_in_the_stores_backup_may_be_on_a_silent_host():
    site = SITE | rows(subnets=[served := SUBNET | {"registrar": "sw"}])
    desk, heir = Desk(merged(site, vm("first", "b", ip="10.0.0.7"))), vm("heir", "a", ip="10.0.0.7")
    binding = rows(ips=[{"subnet": "s", "ip": "10.0.0.7", "port": "heir-port", "host": "sw"}])
    desk.join("a", heir)
    desk.join("sw", rows(subnets=[served]), binding)
    desk.report("a", removed=heir, why="deleted")
    desk.report("sw", removed=binding)
    desk.settle()
    desk.roll_call()
    assert desk.read("ip", "10.0.0.7", "s").startswith("unknown")
    assert findings(desk, site, {"ips": heir["ips"]})["ip 10.0.0.7"] == "unknown"


@pytest.mark.parametrize(("project", "expected"), [("", {}), ("acme", {}), ("other", {"volume data": "unknown"})])
def test_a_volume_stays_with_the_project_of_its_last_vm(project, expected):
    guest = rows(vms=[{"vm": "web", "host": "a", "project": "acme", "power": "running"}])
    volume, used = {"volume": "data", "host": "a"}, rows(attachments=[{"volume": "data", "vm": "web", "host": "a"}])
    desk = running(guest, merged(guest, used, rows(volumes=[volume])))
    desk.report("a", removed=used, why="detached")
    desk.roll_call()
    assert findings(desk, SITE, guest, rows(volumes=[volume | {"project": project}])) == expected


def test_a_silent_registrar_must_be_the_one_on_record():
    subnet = SUBNET | {"subnet": "unseen", "network": "m", "registrar": "sw"}
    desk = running(rows(subnets=[subnet]), {})
    right, wrong = (findings(desk, SITE, rows(subnets=[subnet | {"registrar": name}])) for name in ("sw", "a"))
    assert "subnet unseen" in wrong.keys() - right.keys()
