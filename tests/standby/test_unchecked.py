"""Checks that pass what they have not looked at, and readers that disagree."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries import lists
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.plain import exported
from tests.standby.nights import SUBNET
from tests.standby.test_ageing import cloud
from tests.standby.test_drift import drift


@pytest.fixture
def desk():
    desk = Desk(rows(hosts=[host_row("a")], subnets=[SUBNET]))
    desk.join("a")
    desk.settle()
    return desk


def test_a_reserved_address_is_listed(desk):
    desk.ask("web", reserve=True, ip="10.0.0.9")
    desk.run(1)
    if desk.read("ip", "10.0.0.9", "s") != "reserved":
        raise RuntimeError("the set-up failed")
    assert [each.id for each in lists.listing(desk.world, requests.Filter(kind="ip")).readings] == ["10.0.0.9"]


@pytest.mark.parametrize("is_created", [True, False])
def test_a_read_agrees_with_the_export(desk, is_created):
    desk.ask("web", ip="10.0.0.9")
    desk.run(1, obey=is_created)
    (row,) = exported(desk, "ips")
    assert desk.read("ip", "10.0.0.9", "s").split()[0] == row["state"]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_wrong_size_is_drift_although_its_vm_is_restarted_each_day(is_restarted):
    running, stopped = vm("web", "a"), vm("web", "a", "stopped")
    listed = running | rows(vms=[{"vm": "web", "host": "a", "vcpus": "16", "ram_mb": "1024", "power": "running"}])
    desk = cloud(listed, on_a=running)
    for _ in range(4):
        for now, before in [(stopped, running), (running, stopped)] * is_restarted:
            desk.report("a", {"vms": now["vms"]}, {"vms": before["vms"]})
        desk.nights(1, listed)
    assert drift(desk) == ["changed vm web"]
