"""A hand-back by evidence: lanes side by side, a forecast for each batch, and a watch that a first round ends."""

import random
from functools import partial
from types import SimpleNamespace

import pytest

from rollcall.client import control_plane
from rollcall.client.scripted_plane import ScriptedPlane, run_script
from rollcall.model.handback import EMPTY
from rollcall.replica.decide import lanes
from rollcall.replica.queries import handback
from tests.handback.served import Plane, Served
from tests.ledger.desk import vm

LONG_S = 200
OTHERS = {"st1": "cinder-volume", "st2": "cinder-volume", "sw1": "neutron-l3-agent", "sw2": "neutron-l3-agent"}


@pytest.fixture
def incident(monkeypatch):
    def make(hypervisors=6, others=None):
        desk = Served(hypervisors, others)
        monkeypatch.setattr(control_plane, "time", SimpleNamespace(monotonic=lambda: desk.now))
        desk.start_command(Plane())
        desk.plane.done = set(desk.daemons)
        return desk

    return make


def begin(desk, **terms):
    desk.hand_back(control_plane="script", by_evidence=True, watch_s=LONG_S, **terms)


def batches(desk):
    """Goes on to the end, and returns each lane's batches."""
    found = {}
    while desk.progress.stage == "releasing":
        for lane, batch in desk.state.handback.release.batches.items():
            found.setdefault(lane, {})[batch.began] = batch.hosts
        desk.work(1)
    return {lane: list(own.values()) for lane, own in found.items()}


def empty(desk, host):
    desk.tell(host, removed=vm(f"on-{host}", host), why="deleted")


def test_the_first_round_ends_a_watch_and_without_one_the_clock_does(incident):
    desk = incident(2)
    desk.plane.done, began = {"hv00"}, desk.now
    begin(desk)
    desk.work_until(lambda progress: progress.released == 1)
    assert desk.now - began < 30
    assert desk.finish().stage == "open" and desk.now - began > LONG_S


def test_each_role_has_its_own_canary_at_once_and_its_own_growth(incident):
    desk = incident(6, OTHERS)
    desk.plane.done = set()
    begin(desk)
    desk.work(20)
    assert desk.daemons.keys() - desk.held == {"hv00", "st1", "sw1"}
    desk.plane.done = set(desk.daemons)
    sizes = {lane: list(map(len, own)) for lane, own in batches(desk).items()}
    assert sizes == {"hypervisor": [1, 4, 1], "storage": [1, 1], "switch": [1, 1]} and not desk.plane.closed


def test_a_slow_role_holds_up_no_other(incident):
    desk = incident(6, OTHERS)
    desk.plane.silent = {"sw1"}
    begin(desk)
    desk.work_until(lambda progress: progress.released == 8)
    desk.work(3)
    assert desk.plane.closed == {"sw1", "sw2"}


def test_empty_hypervisors_go_apart_unless_the_control_plane_has_work_for_them(incident):
    desk = incident(5)
    for host in ("hv00", "hv01", "hv02"):
        empty(desk, host)
    desk.plane.occupied = {"hv02"}
    begin(desk)
    found = batches(desk)
    assert found[EMPTY] == [["hv00", "hv01"]] and list(map(len, found["hypervisor"])) == [1, 2]


def test_a_host_on_which_harm_is_foreseen_stays_held_and_the_others_go_on(incident):
    desk = incident()
    desk.plane.harms = dict.fromkeys(("hv00", "hv03"), "its daemon would stop a guest")
    begin(desk)
    assert batches(desk) == {"hypervisor": [["hv01"], ["hv02", "hv04", "hv05"]]}
    assert desk.progress.left == desk.plane.harms and desk.held == desk.plane.closed == {"hv00", "hv03"}
    assert {host for _, host in desk.acts}.isdisjoint(desk.held)


@pytest.mark.parametrize("lasts", [True, False])
def test_a_harm_that_is_foreseen_during_the_watch_stops_it_if_it_lasts(incident, lasts):
    desk = incident(2, OTHERS)
    desk.plane.done = set()
    begin(desk)
    desk.work(20)
    desk.plane.harms, desk.plane.done = {"hv00": "its daemon is stopping a guest"}, {"hv00"}
    desk.work(4)
    assert not desk.progress.released
    if lasts:
        assert desk.finish().stop.evidence == ["hv00: its daemon is stopping a guest"]
        assert desk.daemons.keys() - desk.held == {"st1", "sw1"} and not desk.progress.unheld
    else:
        desk.plane.harms, desk.plane.done = {}, set(desk.daemons)
        assert desk.finish().stage == "open"


@pytest.mark.parametrize("also", [False, True])
def test_a_change_holds_its_own_batch_at_once_and_neutrons_server_ends_its_watch(incident, also):
    desk = incident(2, {"sw1": "neutron-server"})
    desk.plane.done = set()
    begin(desk)
    desk.work(20)
    desk.stop_vm("hv00")
    desk.work(10)
    assert desk.held == {"hv00", "hv01"} and desk.progress.stopping and not desk.progress.stop
    changed = ["hv00", "hv01"] if also else ["hv00"]
    if also:
        desk.stop_vm("hv01")
    assert desk.finish().stop.evidence == [f"{host}: vm on-{host}: power running -> stopped" for host in changed]
    assert desk.held == desk.plane.closed == {"hv00", "hv01"} | ({"sw1"} if also else set())
    desk.plane.done = set(desk.daemons)
    desk.release(control_plane="script", by_evidence=True, despite=desk.progress.stop.index)
    assert desk.finish().stage == "open" and not desk.held


def test_hosts_pass_while_the_control_plane_starts_but_none_is_used_nor_released_if_it_needs_that(incident):
    desk = incident(6, OTHERS)
    desk.plane.has_started, desk.plane.needs_start = False, {"sw1", "sw2"}
    begin(desk)
    desk.work(2 * LONG_S)
    assert desk.progress.released == 8 and desk.held == {"sw1", "sw2"} and desk.plane.closed == set(desk.daemons)
    desk.plane.has_started = True
    assert desk.finish().stage == "open" and not (desk.held or desk.plane.closed)


def test_a_proposed_host_that_falls_silent_is_left(incident):
    desk = incident(1, {"st1": "cinder-volume"})
    desk.plane.has_started, desk.plane.needs_start = False, {"hv00"}
    begin(desk)
    desk.work(10)
    desk.cut("hv00")
    desk.plane.has_started = True
    assert list(desk.finish().left) == ["hv00"]


def test_a_control_plane_that_was_slow_with_a_batch_gets_no_larger_one(incident, monkeypatch):
    monkeypatch.setattr(lanes, "UNPACED", 2)
    desk = incident(21)
    desk.plane.silent = {"hv01", "hv02", "hv03"}
    begin(desk)
    desk.work_until(lambda progress: "hv01" in progress.batch)
    desk.work(int(lanes.QUEUE_S) - 10)
    desk.plane.silent = set()
    assert list(map(len, batches(desk)["hypervisor"])) == [4, 4, 12]


def test_the_store_lists_a_proposals_guests(incident):
    desk = incident(2)
    desk.plane.has_started, desk.plane.needs_start = False, {"hv00"}
    desk.stop_vm("hv00")
    begin(desk)
    desk.work(5)
    assert handback.guests(desk.world, "hypervisor") == {"hv00": {"on-hv00": "stopped"}}


@pytest.mark.parametrize("seed", range(8))
def test_whatever_dies_no_host_is_used_before_it_has_passed_or_released_against_the_forecast(incident, seed):
    desk, faults = incident(7, OTHERS), random.Random(seed)
    plane = desk.plane
    plane.harms = {"hv02": "it would"}
    begin(desk)
    while desk.progress.stage == "releasing":
        fault = faults.choices(["none", "command", "plane", "store"], [25, 1, 1, 1])[0]
        if fault == "store":
            desk.restart()
        plane.is_down, desk.liaison = fault == "plane", None if fault == "command" else desk.liaison
        desk.work(1 if fault == "none" else 4)
        if not desk.liaison:
            desk.start_command(plane)
        if desk.acts and desk.progress.in_incident:
            assert plane.closed >= desk.daemons.keys() - desk.state.handback.released
    assert (desk.progress.stage, plane.closed, desk.held) == ("open", {"hv02"}, {"hv02"})


@pytest.mark.parametrize(
    ("verb", "is_quick"), [("first-round) cut -d' ' -f1 ;;", True), ("first-round) exit 2 ;;", False)]
)
def test_a_script_may_say_that_a_first_round_is_done(incident, tmp_path, verb, is_quick):
    (script := tmp_path / "plane").write_text(f"#!/bin/sh\ncase $1 in\nat-work) cat ;;\n{verb}\nesac\n")
    script.chmod(0o700)
    desk = incident(1)
    empty(desk, "hv00")
    desk.start_command(ScriptedPlane(partial(run_script, script)))
    began = desk.now
    begin(desk)
    assert list(batches(desk)) == ["hypervisor"]
    assert (control_plane.SETTLE_S < desk.now - began < LONG_S) == is_quick
