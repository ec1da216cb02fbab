"""When a migration is over, and when only the operator can say."""

import pytest

from rollcall.core.ledger import entries
from rollcall.core.queries import queue
from rollcall.model import requests
from rollcall.model.signed import Generation, sign
from rollcall.protocol import agent
from tests.ledger.desk import KEY, Desk, merged, rows, vm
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


def deleted():
    desk = arrived_cold()
    desk.report("b", removed=on("b"), why="deleted")
    desk.roll_call()
    return desk


def told_and_deleted(version):
    desk = trio()
    desk.report("a", removed=on("a"), why="migrated", first_told=version or 0, version=version)
    desk.report("b", on("b"))
    desk.roll_call()
    delete(desk)
    desk.roll_call()
    return desk


def repeat(desk, boot="restarted", **versions):
    """In a baseline, as an agent does that cannot tell whether the store has heard of it."""
    if "a" in desk.connections:
        desk.cut("a")
    desk.connect("a", boot)
    desk.report("a", passed=on("a"), why="migrated", **versions)
    desk.roll_call()


def test_a_deleted_vms_migration_is_remembered_for_as_long_as_it_may_be_repeated():
    desk = deleted()
    trim(desk)
    repeat(desk)
    assert readings(desk) == GONE


def test_a_restarted_agent_repeats_a_migration_in_the_place_of_its_clone():
    desk = deleted()
    desk.connect("a", boot="twin", name="twin")
    for name in ("a", "twin"):
        desk.say(name, agent.Proof(desk.world.state.gateways["g"].connections[desk.connections[name]].challenge))
    desk.report("twin")
    desk.roll_call()
    desk.cut("twin")
    desk.connect("a", boot="restarted", name="restarted")
    assert desk.source("restarted") is not desk.source("a")
    desk.report("restarted", passed=on("a"), why="migrated")
    desk.cut("a")
    desk.decide(requests.Retire(hosts=["a"]))
    desk.roll_call()
    assert readings(desk) == GONE


def test_a_repeat_is_known_by_its_version_once_its_first_telling_is_trimmed(monkeypatch):
    monkeypatch.setattr("rollcall.core.ledger.history.RETOLD_S", -1)
    desk = told_and_deleted(1)
    trim(desk)
    assert not desk.world.claims.find("vms", ("v",))
    repeat(desk, "boot-a", first_told=1, version=1)
    assert desk.read("vm", "v") == "absent"


def test_a_running_agent_repeats_a_migration_to_a_new_generation():
    desk = deleted()
    desk.decide(requests.Epoch(generation=sign(Generation(101, desk.world.state.store, 0), KEY)))
    for host in "bc":
        desk.report(host)
    repeat(desk, boot="boot-a")
    assert readings(desk) == GONE


def test_a_running_agent_repeats_a_migration_whose_acknowledgement_it_missed():
    desk = reported_late()
    desk.report("b", removed=on("b"), why="deleted")
    desk.roll_call("b", "c")
    repeat(desk, boot="boot-a")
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


def delete(desk, host="b", power="running", why="deleted"):
    desk.world.catch_up()
    desk.report(host, removed=on(host, power), why=why)


def a_copy_deleted_just_before():
    desk = trio(on_b=on("b"))
    delete(desk)
    leave(desk)
    return desk


def a_copy_deleted_just_after():
    desk = trio(on_b=on("b"))
    leave(desk)
    delete(desk)
    return desk


def a_copy_deleted_after_a_snapshot():
    desk = trio(on_b=on("b"))
    leave(desk)
    trim(desk)
    delete(desk)
    return desk


def a_copy_stopped_and_deleted():
    desk = trio(on_b=on("b"))
    leave(desk)
    switch(desk, "b", "running", "stopped")
    desk.report("b", removed=on("b", "stopped"), passed={"vms": on("b", "paused")["vms"]}, why="deleted")
    return desk


def a_stopped_copy_deleted_after_a_roll_call():
    desk = trio(on_b=on("b", "stopped"))
    leave(desk)
    desk.roll_call()
    delete(desk, power="stopped")
    return desk


def came_with_no_cause():
    desk = trio(on_a={}, on_b=on("b"))
    delete(desk, why="")
    desk.report("a", on("a"))
    leave(desk)
    return desk


def came_with_no_cause_told_late():
    desk = trio(on_a={}, on_b=on("b"))
    desk.report("a", passed=on("a"), why="migrated")
    delete(desk, why="")
    return desk


def reused_unseen():
    desk = trio(on_a={}, on_b=on("b"))
    delete(desk)
    desk.roll_call()
    desk.cut("a")
    repeat(desk)
    return desk


def reused_while_its_agent_was_cut_off():
    repeat(desk := deleted(), boot="boot-a")
    return desk


def reused_and_seen():
    desk = deleted()
    desk.report("a", on("a"))
    desk.cut("a")
    desk.connect("a")
    leave(desk)
    return desk


@pytest.mark.parametrize(
    "history",
    [
        *(a_copy_deleted_just_before, a_copy_deleted_just_after, a_copy_deleted_after_a_snapshot),
        *(a_copy_stopped_and_deleted, a_stopped_copy_deleted_after_a_roll_call),
        *(came_with_no_cause, came_with_no_cause_told_late, reused_unseen, reused_and_seen),
        reused_while_its_agent_was_cut_off,
    ],
)
def test_the_end_of_what_was_there_before_ends_no_migration(history):
    desk = history()
    desk.roll_call()
    assert readings(desk) == MOVING
    trim(desk)
    assert readings(desk) == MOVING
    desk.report("c", on("c"))
    assert readings(desk) == ["live"] * 4
    delete(desk, "c")
    desk.roll_call()
    assert readings(desk) == GONE


def test_a_port_that_migrates_alone_is_moving_after_its_copy_is_deleted():
    port = {host: rows(ports=[{"port": "p", "host": host}]) for host in "ab"}
    desk = trio(port["a"], port["b"])
    desk.report("a", removed=port["a"], why="migrated")
    assert desk.read("port", "p") == "live"
    desk.report("b", removed=port["b"], why="deleted")
    desk.roll_call()
    assert desk.read("port", "p") == "unknown moving"


def arrived_live_slowly():
    desk = trio()
    switch(desk, "a", "running", "migrating-out")
    desk.report("b", on("b", "migrating-in"))
    switch(desk, "b", "migrating-in", "running")
    desk.roll_call()
    leave(desk, power="migrating-out")
    return desk


def found_as_a_pair():
    desk = trio(on("a", "migrating-out"), on("b"))
    leave(desk, power="migrating-out")
    return desk


def stopped_and_found_as_a_pair():
    desk = trio(on("a", "migrating-out"), on("b", "stopped"))
    leave(desk, power="migrating-out")
    return desk


def arrived_before_it_left():
    desk = trio()
    desk.report("b", on("b"))
    leave(desk)
    return desk


def arrived_long_before_it_left():
    desk = trio(on_b=on("b"))
    leave(desk)
    desk.roll_call()
    return desk


def defined_first_and_started():
    desk = trio(on_b=on("b", "stopped"))
    leave(desk)
    switch(desk, "b", "stopped", "running")
    desk.roll_call()
    return desk


def by_way_of_a_third():
    desk = trio()
    desk.report("b", on("b"))
    desk.report("c", passed=on("c"), why="migrated")
    leave(desk)
    return desk


def there_and_back():
    desk = trio(on_a={}, on_b=on("b"))
    leave(desk, "b")
    desk.report("a", passed=on("a"), why="migrated")
    desk.report("b", on("b"))
    return desk


@pytest.mark.parametrize("why", ["deleted", ""])
@pytest.mark.parametrize(
    "history",
    [
        *(reported_late, arrived_cold, arrived_live, arrived_live_slowly, found_as_a_pair, arrived_before_it_left),
        *(arrived_long_before_it_left, defined_first_and_started, by_way_of_a_third, there_and_back),
        stopped_and_found_as_a_pair,
    ],
)
def test_a_vm_that_migrated_and_was_then_deleted_is_absent(history, why):
    desk = history()
    delete(desk, power="stopped" if history is stopped_and_found_as_a_pair else "running", why=why)
    desk.roll_call()
    assert readings(desk) == GONE
    trim(desk)
    assert readings(desk) == GONE


def a_running_copy_outlasts_a_roll_call():
    """Or it was the destination."""
    delete(desk := arrived_long_before_it_left())
    return desk


def a_copy_appears_and_its_host_is_retired():
    """Or it was the VM itself."""
    retire(desk := arrived_cold())
    return desk


def two_moves_between_roll_calls_the_first_with_no_cause():
    """Or it went from a to b, and was deleted there with no cause given."""
    desk = trio(on_a={})
    desk.report("b", passed=on("b"))
    desk.report("a", passed=on("a"), why="migrated")
    return desk


def deleted_and_reused_between_roll_calls():
    """Or it went from b to a, came back and was deleted. An agent tells only how a VM left the last time."""
    desk = trio(on_a={}, on_b=on("b"))
    desk.cut("a")
    delete(desk)
    repeat(desk)
    return desk


def reused_on_the_host_that_it_had_just_left():
    """Or the restarted agent repeats the first migration."""
    repeat(desk := deleted())
    return desk


@pytest.mark.parametrize(
    "history",
    [
        *(a_running_copy_outlasts_a_roll_call, a_copy_appears_and_its_host_is_retired),
        two_moves_between_roll_calls_the_first_with_no_cause,
        *(deleted_and_reused_between_roll_calls, reused_on_the_host_that_it_had_just_left),
    ],
)
def test_a_flight_with_the_reports_of_an_ordinary_end_reads_absent_until_it_lands(history):
    """The limit in docs/promises.md. Its address is not given out meanwhile."""
    desk = history()
    desk.roll_call()
    assert readings(desk) == GONE
    desk.report("c", on("c"))
    assert readings(desk) == ["live"] * 4


def test_a_trip_there_and_back_that_one_report_hides_leaves_no_deleted_vm_moving():
    desk = trio(on("a", "migrating-in"), on("b", "migrating-out"))
    switch(desk, "a", "migrating-in", "running")
    leave(desk)
    delete(desk, power="migrating-out")
    desk.roll_call()
    assert readings(desk) == GONE


def former_holder(host):
    return vm("old", host, ip="10.0.0.5")


@pytest.mark.parametrize("why", ["", "deleted"])
@pytest.mark.parametrize("told", ["passed", "removed"])
@pytest.mark.parametrize("restored", [False, True])
def test_late_word_of_the_former_holder_of_an_address_does_not_end_its_migration(why, told, restored):
    desk = trio(on_b=former_holder("b") if told == "removed" else {})
    leave(desk)
    desk.world.catch_up()
    if restored:
        trim(desk)
        desk.world.catch_up()
    desk.report("b", why=why, **{told: former_holder("b")})
    desk.roll_call()
    assert readings(desk) == MOVING
    desk.decide(requests.Abandon(vm="v"))
    assert readings(desk) == GONE


def test_a_second_migration_is_no_repeat_either_if_its_agent_had_connected_before_the_order():
    desk = Desk(order=False)
    for host in "abc":
        desk.connect(host)
    desk.order(listed("a", "b", "c"))
    for host in "abc":
        desk.report(host, on("a") if host == "a" else {})
    desk.settle()
    leave(desk)
    desk.report("b", on("b"))
    desk.roll_call()
    delete(desk)
    desk.roll_call()
    repeat(desk, boot="boot-a")
    assert readings(desk) == MOVING


@pytest.mark.parametrize(
    ("saved", "boot", "first_told", "expected"),
    [
        pytest.param(1, "boot-a", 3, MOVING, id="not told before"),
        pytest.param(1, "boot-a", 2, MOVING, id="told in a report that was lost"),
        pytest.param(1, "boot-a", 1, GONE, id="told in the report that was saved"),
        pytest.param(1, "restarted", 1, MOVING, id="seen by a restarted agent"),
        pytest.param(1, "restarted", 0, GONE, id="remembered by the machine"),
        pytest.param(None, "boot-a", 1, GONE, id="first told through a gateway that drops versions"),
    ],
)
def test_versions_tell_a_second_migration_from_a_repeat_in_a_new_generation(saved, boot, first_told, expected):
    desk = told_and_deleted(saved)
    desk.restart()
    desk.decide(requests.Epoch(generation=sign(Generation(101, desk.world.state.store, 0), KEY)))
    for host in "bc":
        desk.report(host)
    repeat(desk, boot, first_told=first_told, version=3)
    assert readings(desk) == expected


@pytest.mark.parametrize(("first_told", "expected"), [(1, GONE), (2, MOVING)])
def test_versions_decide_within_one_generation_too(first_told, expected):
    desk = told_and_deleted(1)
    repeat(desk, "boot-a", first_told=first_told, version=2)
    assert readings(desk) == expected
