"""A hand-back holds daemons by itself. See journal/bugs/hold-freezes-migrating-guest.md."""

import pytest

from tests.handback.incident import Incident
from tests.ledger.desk import rows
from tests.open_bugs import bug

CONTROLLER = "sw-control"
PORT = rows(ports=[{"port": "router", "host": CONTROLLER}])


def web(power):
    return rows(vms=[{"vm": "web", "host": "hv00", "power": power, "manager": "none"}])


def about_to_stop(daemon):
    """The controller's daemon has been released, and no hypervisor has one."""
    desk = Incident(1, {CONTROLLER: daemon})
    desk.daemons["hv00"] = ""
    desk.tell("hv00", web("running"))
    desk.tell(CONTROLLER, PORT)
    desk.hand_back()
    desk.work_until(lambda progress: CONTROLLER in progress.batch and progress.watch_left_s)
    return desk


def stop(desk):
    desk.tell(CONTROLLER, removed=PORT, why="deleted")


@pytest.mark.parametrize(("daemon", "waits"), [("cloud-manager", True), ("neutron-dhcp-agent", False)])
def test_a_daemon_that_may_lead_a_migration_is_held_again_once_that_has_ended(daemon, waits):
    desk = about_to_stop(daemon)
    desk.tell("hv00", web("migrating-out"), web("running"))
    stop(desk)
    desk.work(10)
    assert desk.progress.stop and (CONTROLLER not in desk.held) == waits
    desk.tell("hv00", web("running"), web("migrating-out"))
    desk.work(10)
    assert CONTROLLER in desk.held


@pytest.mark.parametrize("told", ["before the hold", bug("after it", "hold-freezes-migrating-guest")])
def test_it_is_not_left_held_in_the_middle_of_one(told):
    desk = about_to_stop("cloud-manager")
    if told == "after it":
        stop(desk)
    desk.tell("hv00", web("migrating-out"), web("running"))
    if told == "before the hold":
        stop(desk)
    desk.work(10)
    if not desk.progress.stop:
        raise RuntimeError("the batch was to stop")
    assert CONTROLLER not in desk.held
