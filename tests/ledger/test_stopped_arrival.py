"""A stopped VM migrates to a host that has never reported."""

import pytest

from rollcall.model import requests
from rollcall.model.protocol.agent import Hold, Holding
from tests.ledger.desk import Desk, host_row, rows, vm

MOVE = [Hold("vms", "v", "m1")]


def arrived_and_deleted():
    desk = Desk(rows(hosts=[host_row("a"), host_row("b")]))
    desk.join("a", vm("v", "a", "migrating-out"))
    desk.join("b", vm("v", "b", "stopped"), holding=Holding(9, landings=MOVE))
    desk.settle()
    desk.report("a", removed=vm("v", "a", "migrating-out"), why="migrated", holding=Holding(9, holds=MOVE))
    desk.report("b", removed=vm("v", "b", "stopped"), why="deleted", holding=Holding(9))
    desk.report("a", holding=Holding(9))
    desk.run(3)
    return desk


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/stopped-arrival-passes-for-a-copy.md")
def test_its_deletion_needs_no_person():
    assert arrived_and_deleted().read("vm", "v") == "absent"


def test_it_can_be_abandoned():
    (desk := arrived_and_deleted()).decide(requests.Abandon(vm="v"))
    desk.run(3)
    assert desk.read("vm", "v") == "absent"
