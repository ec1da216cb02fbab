"""What the store says that a recovery leaves, and that it claims no more for a step than was done."""

import msgspec
import pytest
import zstandard

from rollcall.maps.sequel import HOLDS, Holds
from rollcall.model import requests
from rollcall.replica.queries.recovery import recovery
from tests.handback.incident import Incident

HELD = Holds(["1", "2"], [], {"s": [("10.0.0.5", "10.0.0.9")], "t": []})


def note(desk, step, database="map", **more):
    desk.decide(requests.NoteRecovery(database=database, machine="m", step=step, state="working", says="", **more))


def left(desk):
    return [each.what for each in recovery(desk.world).afterwards]


def test_a_dark_host_and_the_repair_s_holds_are_told_until_the_next_generation():
    desk = Incident(2, dark=["far"])
    note(desk, "write")
    assert not left(desk)
    desk.decide(requests.Close())
    desk.decide(requests.KeepRepair(files={HOLDS: zstandard.compress(msgspec.json.encode(HELD))}))
    note(desk, "place")
    holds = ["VMs that the repair locks: 2.", "Subnets whose free addresses the repair withholds: 1 of 1."]
    assert left(desk) == ["Silent: far.", *holds]
    desk.release()
    desk.finish()
    assert left(desk) == ["Not handed back, and still silent: far.", *holds]
    desk.connect("far")
    desk.tell("far")
    assert left(desk) == ["Not handed back, and answering: far.", *holds]
    assert recovery(desk.world).afterwards[0].commands[1].endswith("--after repair --out repair-2")
    desk.decide(requests.Close(generation=desk.next_generation()))
    assert left(desk) == ["Silent: far."], "it has yet to report in that one"


def test_a_host_that_returns_during_the_release_is_named_at_once():
    desk = Incident(2, dark=["far"])
    desk.hand_back(compared=desk.state.index)
    desk.connect("far")
    desk.tell("far")
    assert left(desk) == ["Answered only after the database was written: far."]


@pytest.mark.parametrize("files", [{"verdict.json": b"signed"}, {HOLDS: b"no zstd"}, {HOLDS: zstandard.compress(b"[")}])
def test_holds_that_cannot_be_counted_are_not_taken_for_none(files):
    desk = Incident(1)
    desk.decide(requests.Close())
    note(desk, "place", "openstack")
    desk.decide(requests.KeepRepair(files=files))
    assert left(desk) == ["The repair may have locked or withheld some things."]


def test_a_whole_recovery_leaves_nothing():
    desk = Incident(1)
    note(desk, "write")
    desk.decide(requests.KeepRepair(files={HOLDS: zstandard.compress(msgspec.json.encode(Holds()))}))
    desk.hand_back()
    desk.finish()
    assert recovery(desk.world).stage == "ended" and not left(desk)


def test_a_seal_that_sealed_nothing_says_so():
    desk = Incident(1, dark=["far"])
    note(desk, "queue")
    assert {step.step: step.outcome for step in recovery(desk.world).steps}["seal"] == "No subnet is sealed."


@pytest.mark.parametrize(
    ("plane", "by_evidence", "is_bound"), [("script", True, True), ("script", False, False), ("openstack", True, False)]
)
def test_an_estimate_is_a_bound_if_evidence_of_unknown_speed_can_end_a_watch(plane, by_evidence, is_bound):
    desk = Incident(2)
    note(desk, "queue", control_plane=plane, by_evidence=by_evidence)
    assert recovery(desk.world).steps[-1].is_bound == is_bound


def test_a_hold_that_is_still_being_carried_out_says_so():
    desk = Incident(2)
    desk.held.discard("hv00")
    desk.tell("hv00")
    note(desk, "hosts")
    assert recovery(desk.world).steps[1].outcome == "Hosts on which one could still act: 1."
