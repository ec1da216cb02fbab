"""The store's account of a recovery: its steps, and the time left."""

import pytest

from rollcall.model import requests
from rollcall.replica.decide import batches
from rollcall.replica.queries.recovery import recovery
from tests.handback.incident import Incident
from tests.work.meter import measure


def note(desk, step, state="working", **more):
    desk.decide(requests.NoteRecovery(database="map", machine="m", step=step, state=state, says="so it says", **more))


def due(desk):
    step = recovery(desk.world).due
    return step.step, step.state


def test_a_recovery_by_hand_is_followed_too():
    desk = Incident(2)
    assert due(desk) == ("queue", "asking")
    desk.held.discard("hv00")
    desk.tell("hv00")
    assert due(desk) == ("hold", "asking")
    desk.held.add("hv00")
    desk.tell("hv00")
    desk.decide(requests.Close())
    assert due(desk) == ("write", "asking")
    desk.release()
    assert due(desk) == ("release", "working")
    desk.finish()
    assert (found := recovery(desk.world)).stage == "ended" and not found.due and not found.left_s
    assert 0 < desk.now - desk.state.operator.handed_back_at < 10
    note(desk, "fence")
    assert recovery(desk.world) == found, "a standby takes no note"


def test_the_ledger_overrules_a_note_that_has_been_overtaken():
    desk = Incident(2)
    note(desk, "hold")
    assert due(desk) == ("hold", "working") and recovery(desk.world).due.waits_for == "so it says"
    note(desk, "hold", "asking", has_left=True)
    assert due(desk) == ("queue", "asking"), "nothing is left to hold"
    note(desk, "seal", "asking", has_left=True)
    assert due(desk) == ("seal", "asking")
    desk.decide(requests.Close())
    assert due(desk)[0] == "write"
    note(desk, "place", "asking")
    assert due(desk) == ("place", "asking")
    desk.decide(requests.Reopen())
    assert due(desk) == ("queue", "asking")


def test_a_kept_verdict_outlasts_notes_but_not_its_generation():
    desk = Incident(1)
    note(desk, "write")
    desk.decide(requests.KeepRepair(files={"verdict.json": b"signed"}))
    note(desk, "place")
    assert recovery(desk.world, True).repair == {"verdict.json": b"signed"} and not recovery(desk.world).repair
    desk.decide(requests.Epoch(generation=desk.next_generation()))
    assert not recovery(desk.world, True).repair and not recovery(desk.world).database


def test_a_release_that_needs_the_command_says_when_that_has_left():
    desk = Incident(2)
    desk.hand_back(control_plane="script")
    note(desk, "release")
    assert due(desk) == ("release", "working")
    note(desk, "release", "stopped", has_left=True)
    assert due(desk) == ("release", "stopped")


@pytest.mark.parametrize("hypervisors", [1, 6, 22])
def test_the_time_left_is_what_the_release_then_takes(hypervisors):
    desk = Incident(hypervisors, {"sw": "neutron-openvswitch-agent"})
    note(desk, "queue", watch_s=60)
    foretold = [(desk.now, recovery(desk.world).left_s)]
    desk.hand_back(watch_s=60)
    while desk.progress.stage == "releasing":
        foretold.append((desk.now, recovery(desk.world).left_s))
        desk.work(5)
    assert max(abs(at + left_s - desk.now) for at, left_s in foretold) < 20


def test_a_watch_costs_nothing_between_two_entries():
    desk, watches = Incident(6), batches.Watches()
    desk.hand_back(watch_s=30)
    desk.work(5)
    assert desk.progress.watch_left_s
    first, second = (measure(lambda: batches.advance(desk.world, watches)).lines for _ in range(2))
    assert second < 5 < 50 < first
