"""A stopped VM migrates to a host that has never reported."""

import pytest

from rollcall.model import requests
from rollcall.model.protocol.agent import Hold, Holding
from tests.ledger.desk import Desk, host_row, rows, vm

MOVE, NEXT_MOVE = [Hold("vms", "v", "m1")], [Hold("vms", "v", "m2")]


def arrived_and_deleted(landings=MOVE, holds=MOVE, is_told_late=False):
    desk = Desk(rows(hosts=[host_row("a"), host_row("b")]))
    desk.join("a", vm("v", "a", "migrating-out"))
    desk.join("b", vm("v", "b", "stopped"), holding=Holding(9, landings=[] if is_told_late else landings))
    desk.settle()
    desk.report("a", removed=vm("v", "a", "migrating-out"), why="migrated", holding=Holding(9, holds=holds))
    desk.report("b", holding=Holding(9, landings=landings))
    desk.report("b", removed=vm("v", "b", "stopped"), why="deleted", holding=Holding(9))
    desk.report("a", holding=Holding(9))
    desk.restart()
    desk.run(3)
    return desk


@pytest.mark.parametrize("is_told_late", [False, True])
def test_its_deletion_needs_no_person(is_told_late):
    assert arrived_and_deleted(is_told_late=is_told_late).read("vm", "v") == "absent"


@pytest.mark.parametrize(("landings", "holds"), [([], MOVE), (NEXT_MOVE, MOVE), (MOVE, MOVE + NEXT_MOVE)])
def test_with_no_word_of_its_last_arrival_it_can_be_abandoned(landings, holds):
    desk = arrived_and_deleted(landings, holds)
    assert desk.read("vm", "v") == "unknown moving"
    desk.decide(requests.Abandon(vm="v"))
    desk.run(3)
    assert desk.read("vm", "v") == "absent"
