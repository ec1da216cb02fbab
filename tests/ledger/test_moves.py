"""When a migration is over, and when only the operator can say."""

import pytest

from rollcall.core.ledger import entries
from rollcall.core.queries import queue
from rollcall.model import requests
from tests.ledger.desk import Desk, merged, rows, vm
from tests.ledger.test_rules import listed

MOVING, GONE = ["unknown moving"] * 4, ["absent", "absent", "absent", "reserved"]


def on(host, power="running"):
    return vm("v", host, power, ip="10.0.0.5", volume="vol")


def trio(on_a=None, on_b=None):
    desk = Desk(listed("a", "b", "c"))
    for host, held in (("a", on("a") if on_a is None else on_a), ("b", on_b or {}), ("c", {})):
        desk.join(host, held)
    desk.settle()
    return desk


def switch(desk, host, old, new):
    desk.report(host, {"vms": on(host, new)["vms"]}, removed={"vms": on(host, old)["vms"]})


def leave(desk, host="a", power="running"):
    desk.report(host, removed=on(host, power), why="migrated")


def retire(desk, host="b"):
    desk.world.catch_up()
    desk.cut(host)
    desk.decide(requests.Retire(hosts=[host]))
    desk.roll_call()


def readings(desk):
    names = [("vm", "v"), ("port", "v-port"), ("attachment", "v", "vol"), ("ip", "10.0.0.5", "s")]
    return [desk.read(*name) for name in names]


def trim(desk):
    desk.commit(entries.Forget(desk.world.state.index - 1))
    desk.restart()


def passed_through():
    """It went to b and came back, and b fell silent before it could say so."""
    desk = trio()
    desk.report("b", on("b", "migrating-in"))
    switch(desk, "b", "migrating-in", "running")
    leave(desk)
    return desk


def reported_late():
    desk = trio()
    leave(desk)
    desk.report("b", on("b"))
    return desk


def still_arriving():
    desk = trio()
    leave(desk)
    desk.report("b", on("b", "migrating-in"))
    desk.roll_call()
    return desk


def a_copy_that_changed():
    desk = trio(on_b=on("b", "stopped"))
    leave(desk)
    switch(desk, "b", "stopped", "running")
    desk.roll_call()
    return desk


def a_copy_that_changed_and_was_trimmed():
    desk = a_copy_that_changed()
    trim(desk)
    return desk


def a_copy_that_came_first():
    desk = trio()
    desk.report("b", on("b", "stopped"))
    leave(desk)
    desk.roll_call()
    return desk


def a_copy_found_on_return():
    desk = trio()
    desk.cut("b")
    leave(desk)
    desk.connect("b")
    desk.report("b", on("b", "stopped"))
    desk.roll_call()
    return desk


def leaving_the_retired_host():
    desk = trio(on_a={}, on_b=on("b"))
    switch(desk, "b", "running", "migrating-out")
    return desk


@pytest.mark.parametrize(
    "history",
    [
        *(passed_through, reported_late, still_arriving, leaving_the_retired_host),
        *(a_copy_that_changed, a_copy_that_changed_and_was_trimmed, a_copy_that_came_first, a_copy_found_on_return),
    ],
)
def test_a_retirement_ends_no_migration(history):
    desk = history()
    retire(desk)
    assert readings(desk) == MOVING
    trim(desk)
    assert readings(desk) == MOVING
    desk.report("c", on("c"))
    assert readings(desk) == ["live"] * 4


def test_the_queue_says_at_once_what_a_retirement_left_open():
    desk = reported_late()
    retire(desk)
    desk.world.catch_up()
    (item,) = queue.queue(desk.world)
    assert item.commands == ["rollcall explain vm v", "rollcall abandon v"]
    assert item.evidence[0] == "It left a by migration." and item.evidence[1].startswith("The retired b had it.")
    desk.decide(requests.Abandon(vm="v"))
    assert readings(desk) == GONE


def arrived_cold():
    desk = reported_late()
    desk.roll_call()
    return desk


def arrived_and_stopped():
    desk = arrived_cold()
    switch(desk, "b", "running", "stopped")
    return desk


def arrived_live():
    desk = trio()
    switch(desk, "a", "running", "migrating-out")
    desk.report("b", on("b", "migrating-in"))
    switch(desk, "b", "migrating-in", "running")
    leave(desk, power="migrating-out")
    desk.roll_call()
    return desk


@pytest.mark.parametrize("history", [arrived_cold, arrived_and_stopped, arrived_live])
def test_a_vm_that_a_roll_call_found_at_its_destination_goes_with_that_host(history):
    desk = history()
    trim(desk)
    retire(desk)
    assert readings(desk) == GONE
    desk.restart()
    assert readings(desk) == GONE


def test_a_port_that_migrates_alone_is_moving_after_a_retirement_until_it_is_abandoned():
    port = {host: rows(ports=[{"port": "p", "host": host}]) for host in "ab"}
    desk = trio(merged(on("a"), port["a"]), port["b"])
    desk.report("a", removed=port["a"], why="migrated")
    retire(desk)
    assert desk.read("port", "p") == "unknown moving"
    assert queue.queue(desk.world)[0].commands[-1] == "rollcall abandon p"
    desk.decide(requests.Abandon(vm="p"))
    assert desk.read("port", "p") == "absent"


def test_a_snapshot_that_took_a_retirement_for_an_arrival_is_judged_again():
    desk = reported_late()
    retire(desk)
    desk.world.catch_up()
    for found in desk.world.troubles.found.values():  # As 0.2.0 had it.
        found.clear()
    desk.restart()
    assert readings(desk) == MOVING


def deleted():
    desk = arrived_cold()
    desk.report("b", removed=on("b"), why="deleted")
    desk.roll_call()
    return desk


def repeat(desk):
    """In a baseline, as an agent does that cannot tell whether the store has heard of it."""
    desk.connect("a")
    desk.report("a", passed=on("a"), why="migrated")
    desk.roll_call()


def test_a_deleted_vms_migration_is_remembered_for_as_long_as_it_may_be_repeated():
    desk = deleted()
    trim(desk)
    repeat(desk)
    assert readings(desk) == GONE


def test_a_silent_hosts_migrations_are_remembered_however_old():
    desk = deleted()
    desk.cut("a")
    desk.now += 3600
    desk.roll_call()
    trim(desk)
    repeat(desk)
    assert readings(desk) == GONE


def test_a_retired_host_that_comes_straight_back_revives_no_deleted_vm():
    desk = deleted()
    retire(desk, "a")
    trim(desk)
    desk.join("a", passed=on("a"), why="migrated")
    desk.roll_call()
    assert readings(desk) == GONE


def test_a_migration_that_history_has_dropped_is_taken_for_a_new_one():
    """The same report would come if a VM with that id had been made there meanwhile, and were now on its way."""
    desk = deleted()
    desk.now += 3600
    desk.roll_call()
    trim(desk)
    assert not desk.world.claims.find("vms", ("v",))
    repeat(desk)
    assert readings(desk) == MOVING
