"""Corners of the fourth rule, in which a VM in flight leaves nearly the reports of one that is gone.

Each incident passes with its fix, and breaks a promise once that is patched out."""

import pytest

from rollcall.model import requests
from rollcall.model.machine import Change
from rollcall.model.protocol import agent as wire
from tests.sim.chaos import command
from tests.sim.estates import guest
from tests.sim.mutations import without
from tests.sim.owed import Violation
from tests.sim.stage import GAP_S, acts, delete, depart, land, rebuilt, shift
from tests.sim.truth import placed

INCIDENTS = []


def incident(fix, promise):
    def register(play):
        INCIDENTS.append(pytest.param(play, fix, promise, id=play.__name__))
        return play

    return register


def set_out(sim, source, target, how="cold"):
    """v leaves for the target, which its volume is exported to. Going on with the result lands it."""
    boxes = sim.plane.moving["v"] = sim.truth.boxes[source], sim.truth.boxes[target]
    next(journey := sim.plane._journey("v", *boxes, how))
    return journey


def second_vm(sim, host, power):
    """It has the id of v, which is in flight."""
    sim.truth.change(sim.truth.boxes[host], Change(added=placed(sim.plane.flights["v"].rows, host, power)), "v")


def assert_unknown_until_it_lands(sim, journey):
    sim.clock.run(5)
    assert sim.read("vm", "v").startswith("unknown")
    list(journey)
    sim.recover()
    assert sim.read("vm", "v").startswith("live")


@incident("what leaves is held", "absence")
def a_stopped_vm_is_in_flight_and_a_definition_with_its_id_comes_and_goes():
    sim = rebuilt([guest("v", "hv1", "flat", "10.0.0.2", power="stopped")], gap_s=GAP_S)
    journey = set_out(sim, "hv1", "hv2")
    sim.clock.run(2)
    second_vm(sim, "hv3", "stopped")
    delete(sim, "v", "hv3")
    assert_unknown_until_it_lands(sim, journey)


@incident("what leaves is held", "absence")
def a_twin_starts_and_is_deleted_while_the_vm_is_in_flight_with_its_volume():
    sim = rebuilt([guest("v", "hv1", volume="v1")], gap_s=GAP_S)
    journey = set_out(sim, "hv1", "hv2")
    sim.clock.run(2)
    second_vm(sim, "hv3", "running")
    delete(sim, "v", "hv3")
    assert_unknown_until_it_lands(sim, journey)


@incident("a write-off waits for what left", "absence")
def a_vm_leaves_a_host_that_is_destroyed_and_a_copy_moves_and_is_deleted():
    sim = rebuilt([guest("v", "hv1"), guest("v", "hv4")], hypervisors=4, gap_s=GAP_S)
    sim.agents["hv1"].kill()
    journey = set_out(sim, "hv1", "hv2")
    sim.clock.run(2)
    shift(sim, "v", "hv4", "hv3", "migrated", "m1")
    sim.destroy("hv1")
    sim.clock.run(2)
    delete(sim, "v", "hv3")
    assert_unknown_until_it_lands(sim, journey)


def it_lands_at_the_last_moment_on_a_host_that_is_slow_to_say_so(leave):
    sim = rebuilt([guest("v", "hv1")], gap_s=6)
    leave(sim)
    sim.clock.run(5.8)
    sim.agents["hv2"].slow_s = 3.5
    land(sim, "v", "hv2")
    sim.clock.run(5)
    sim.recover()


@incident("a roll call follows a hold", "absence")
def a_hold_ends_before_the_arrival_is_told():
    it_lands_at_the_last_moment_on_a_host_that_is_slow_to_say_so(lambda sim: depart(sim, "v", "hv1", why=""))


@incident("a roll call follows a doubt or a wait", "absence")
def so_does_a_doubt():
    def leave_unseen(sim):
        (agent := sim.agents["hv1"]).kill()
        depart(sim, "v", "hv1")
        agent.lose_events()
        agent.start()

    it_lands_at_the_last_moment_on_a_host_that_is_slow_to_say_so(leave_unseen)


@incident("an address waits for its VM's witnesses", "absence")
def a_vm_leaves_with_no_cause_and_the_node_with_its_only_trace_has_not_told_of_it():
    sim = rebuilt([guest("w", "hv3", "near", "10.0.0.3")])
    sim.agents["st1"].kill()
    sim.plane.create(guest("v", "hv3", "near", "10.0.0.2", "v1"))
    sim.clock.run(2)
    depart(sim, "v", "hv3", why="")
    sim.clock.run(5)
    assert sim.read("ip", "10.0.0.2", "near") == "unknown unconfirmed"
    land(sim, "v", "hv3")
    sim.recover()


@incident("a release spares what is held", "progress")
def a_subnet_is_released_while_a_trace_holds_an_address_and_the_vm_is_abandoned_later():
    sim = rebuilt([guest("v", "hv1", "flat", "10.0.0.2", "v1")])
    sim.truth.change(box := sim.truth.boxes["hv1"], Change(removed=box.vm("v")), "v")
    sim.clock.run(3)
    sim.decide(sim.operator.release("flat"))
    sim.recover()
    assert (sim.counts["abandon"], sim.read("ip", "10.0.0.2", "flat")) == (1, "reserved hv1")


def an_export_finds_its_user():
    """After a plan to remove it was drafted."""
    sim = rebuilt([{"exports": [("v1", "st1", "hv1", "")]}])
    plan = sim.reader().draft(requests.Goal(goal="leftovers"))
    sim.agents["hv1"].slow_s = 1
    sim.plane.create(guest("v", "hv1", volume="v1"))
    sim.clock.run(0.1)
    return sim, plan


@incident("a plan calls the roll before it removes", "leftover")
def an_export_finds_its_user_between_a_plans_draft_and_its_approval():
    sim, plan = an_export_finds_its_user()
    sim.decide(sim.operator.tidy(plan.steps, plan.generation, plan.index))
    sim.clock.run(5)
    assert len(plan.steps) == 1 and not acts(sim)
    sim.recover()


@incident("a plan calls the roll before it removes", "leftover")
def a_rogue_order_spends_that_approval_first_and_the_store_still_must_not_send_its_own():
    sim, plan = an_export_finds_its_user()
    applying = sim.operator.tidy(plan.steps, plan.generation, plan.index)
    (signed,) = sim.promises.tidying
    command(sim.agents["st1"], wire.Order("rogue", "unexport", "v1", {}, signed))
    sim.decide(applying)
    sim.clock.run(5)
    assert acts(sim) == {"unexport": 1}


def test_an_address_waits_for_a_storage_node_that_nothing_names_while_the_list_of_hosts_is_not_whole():
    sim = rebuilt([guest("v", "hv3", "near", "10.0.0.2", "v1"), guest("w", "hv3", "near", "10.0.0.3")], None, ["st1"])
    depart(sim, "v", "hv3", why="")
    sim.clock.run(5)
    assert sim.read("ip", "10.0.0.2", "near") == "unknown unconfirmed"
    land(sim, "v", "hv3")
    sim.recover()


@pytest.mark.parametrize(("play", "fix", "promise"), INCIDENTS)
def test_the_promise_holds_with_the_fix(play, fix, promise):
    play()


@pytest.mark.parametrize(("play", "fix", "promise"), INCIDENTS)
def test_the_promise_breaks_without_the_fix(play, fix, promise):
    with without(fix), pytest.raises(Violation) as caught:
        play()
    assert caught.value.promise == promise, caught.value
