"""Dropping history changes no verdict. A standby does it every night, to all that has ended."""

import pytest

from rollcall.model import blocks
from rollcall.model.protocol import agent
from rollcall.replica.facts import entries
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.rows import dropped
from tests.ledger.desk import Desk, host_row, merged, rows, vm


def state(host, power):
    return {"vms": vm("web", host, power)["vms"]}


@pytest.fixture
def desk():
    desk = Desk(merged(rows(hosts=map(host_row, "ab")), state("a", "running")))
    desk.join("a")
    desk.join("b")
    desk.settle()
    return desk


def sweep(desk):
    desk.roll_call()
    desk.forget(desk.state.index)


def test_a_vm_that_came_back_and_was_deleted_stays_absent(desk):
    desk.report("a", state("a", "running"))
    desk.report("a", removed=state("a", "running"), passed=state("a", "migrating-in"), why="deleted", first_told=9)
    desk.report("b", passed=state("b", "migrating-out"), why="migrated", first_told=9)
    desk.roll_call()
    assert desk.read("vm", "web") == "absent"
    sweep(desk)
    assert desk.read("vm", "web") == "absent"


def test_a_restarted_agent_may_tell_of_another_vm_between_the_states_of_one(desk):
    desk.report("a", passed=state("a", "running"), why="deleted")
    desk.cut("a")
    desk.connect("a", boot="restarted")
    told = ("deleted", state("a", "migrating-in")), ("migrated", vm("other", "a")), ("deleted", state("a", "running"))
    source, departures = desk.source("a"), [agent.Departure(why, blocks.encode(own), 0) for why, own in told]
    desk.say("a", agent.Report(source.session, 1, source.digest, b"next", departures=departures))
    assert [claim.row.power for claim in desk.world.claims.find("vms", ("web",))] == ["running"]


def test_a_replica_that_judges_late_keeps_no_trouble_of_a_dropped_attachment(desk):
    there, here = vm("new", "a", volume="disk"), vm("new", "b", volume="disk")
    desk.report("a", there)
    desk.report("b", here)
    assert desk.read("attachment", "new", "disk") == "unknown conflict"
    desk.report("a", removed=there, why="deleted")
    desk.report("b", removed=here, why="deleted")
    claims, key = desk.world.claims, ("disk", "new")
    marks = [dropped.mark(claims, "attachments", claim) for claim in claims.find("attachments", key)]
    desk.log_only(entries.Trimmed(sessions.position(desk.state), [entries.Trim("attachments", key, marks, True)]))
    desk.roll_call()
    assert desk.read("attachment", "new", "disk") == "absent"
