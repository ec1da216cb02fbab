"""A long history does not stop the store."""

import pytest

from rollcall.model import blocks
from rollcall.replica.facts.rows.reported import Reported
from rollcall.replica.rules.verdicts import verdicts
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.sim.truth import merged

SUBNET = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}])
VOLUME = rows(volumes=[{"volume": "scratch", "host": "st1"}])


def used_by(count, why):
    desk = Desk(merged(SUBNET, rows(hosts=[host_row("hv1"), host_row("st1")])))
    desk.join("hv1")
    desk.join("st1", VOLUME)
    desk.settle()
    jobs = merged(*(vm(f"job-{n}", "hv1", volume="scratch") for n in range(count)))
    desk.report("hv1", passed={"attachments": jobs["attachments"]} if why == "detached" else jobs, why=why)
    desk.roll_call()
    desk.world.judge()
    return desk


def lookups(desk, monkeypatch):
    """How many rows a provision reads, and how many verdicts it asks for."""
    found, find, judged, judge = [], Reported._find, [], verdicts.judge
    monkeypatch.setattr(verdicts, "judge", lambda *arguments: judged.append(1) or judge(*arguments))
    monkeypatch.setattr(Reported, "_find", lambda *a, **k: found.append(len(rows := find(*a, **k)) + 1) or rows)
    assert desk.provision("new", volume="scratch").outcome == "created"
    monkeypatch.undo()
    return sum(found), len(judged)


@pytest.mark.parametrize("why", ["detached", "deleted", ""])
def test_former_holders_are_not_judged_one_by_one(why, monkeypatch):
    few, many = (lookups(used_by(count, why), monkeypatch) for count in (100, 200))
    assert many[0] < 2.2 * few[0]
    assert many[1] == few[1]


def test_a_provisions_own_export_is_no_trace_of_a_former_holder():
    assert used_by(1, "").provision("new", volume="scratch").outcome == "created"


def test_one_holder_in_flight_among_many_keeps_the_volume():
    desk = used_by(50, "detached")
    desk.report("hv1", passed=vm("web", "hv1", volume="scratch"), why="migrated")
    desk.report("hv1", passed=rows(attachments=[{"volume": "scratch", "vm": "later", "host": "hv1"}]), why="detached")
    desk.roll_call()
    assert desk.provision("new", volume="scratch").problem.code == "volume-taken"


def test_departed_rows_may_be_more_than_one_block_holds(monkeypatch):
    desk = used_by(0, "deleted")
    monkeypatch.setattr(blocks, "MAX_BLOCK_BYTES", 10_000)
    gone = rows(vms=[{"vm": f"job-{n}", "host": "hv1", "note": f"{n:04}" * 100} for n in range(100)])
    desk.report("hv1", passed=gone, why="deleted")
    desk.roll_call()
    assert desk.read("vm", "job-99") == "absent"
    assert len(desk.world.claims.notes.endings["vms"]) == 100
