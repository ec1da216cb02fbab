"""A step may yet take effect, and the store loses its record of that. See journal/bugs/restore-forgets-a-start.md."""

import pytest

from rollcall.drill.machine import effect
from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.machine import UNCERTAIN
from rollcall.model.requests import Goal, Ref
from tests.sim.estates import guest
from tests.sim.reader import Reader
from tests.sim.restores import copy_of_store, roll_back
from tests.sim.stage import acts, rebuilt, restart

VM, IP = Ref(kind="vm", id="v"), "10.0.0.9"
HELD_UP = "an earlier plan may yet start VM v on hv1"


def goal(action, vm, host):
    return Goal(goal=action, ref=Ref(kind="vm", id=vm), hosts=[host])


def apply(sim, wanted):
    plan = sim.reader().draft(wanted)
    sim.decide(requests.Apply(approvals=sim.operator.approve(plan.steps, plan.generation)))


def ending(sim, wanted):
    try:
        apply(sim, wanted)
    except Refused as refusal:
        return refusal.message
    sim.wait("the plan's end", lambda: not sim.world.state.plans.running)
    problem = list(sim.world.state.plans.runs.values())[-1].progress.problem
    return problem.message if problem else "done"


def stall(sim, error=f"{UNCERTAIN}it timed out", host="hv1"):
    """The host's next action changes nothing so far. With no error it never returns."""
    agent, begun = sim.agents[host], []

    def act(_, action):
        del agent._act
        begun.append(action)
        agent.queue.stalled.append(action)
        if error:
            agent.core.acted(agent.now, error, certain=not error.startswith(UNCERTAIN))

    agent._act = act
    return begun


def copied(*guests):
    (sim := rebuilt(guests)).clock.run(15)
    return sim, copy_of_store(sim)


def rivals(rival="w"):
    return copied(*(guest(*each, volume="v1", power="stopped") for each in (("v", "hv1"), (rival, "hv2"))))


def restore(sim, copy):
    roll_back(sim, *copy)
    sim.decide(requests.Epoch(generation=sim.operator.signed(sim.ask(Reader.status), advance=True)))
    sim.clock.run(20)


@pytest.mark.parametrize("rival", "vw")
@pytest.mark.parametrize("agent", ["stays", "restarts", "dies in the start"])
def test_no_rival_starts_until_the_first_has_run_and_stopped(agent, rival):
    sim, copy = rivals(rival)
    if agent == "dies in the start":
        begun = stall(sim, "")
        apply(sim, goal("start", "v", "hv1"))
        sim.wait("the start", lambda: begun, step=0.001)
    else:
        stall(sim)
        assert "may yet take effect" in ending(sim, goal("start", "v", "hv1"))
    if agent != "stays":
        restart(sim, "hv1")
    restore(sim, copy)
    assert HELD_UP in ending(sim, goal("start", rival, "hv2"))
    for step in (("start", "v", "hv1"), ("stop", "v", "hv1")):
        assert ending(sim, goal(*step)) == "done"
    assert HELD_UP in ending(sim, goal("start", rival, "hv2"))  # One of the two starts may still be queued.
    sim.decide(requests.Abandon(vm="v"))
    assert ending(sim, goal("start", rival, "hv2")) == "done"


def test_no_rival_starts_while_that_host_is_silent_nor_once_it_has_told_and_lost_its_disk():
    sim, copy = rivals()
    stall(sim)
    ending(sim, goal("start", "v", "hv1"))
    sim.cut("hv1")
    restore(sim, copy)
    assert "does not answer" in ending(sim, goal("start", "w", "hv2"))
    sim.heal()
    sim.clock.run(15)
    sim.agents["hv1"].swap_disk(None)
    restart(sim, "hv1")
    sim.clock.run(15)
    assert HELD_UP in ending(sim, goal("start", "w", "hv2"))


def forget_all(sim, copy, when):
    """The agent may have met the lost history again, and so have a memory."""
    sim.agents["hv1"].swap_disk(None)
    if when == "meanwhile":
        sim.cut("hv1")
    restart(sim, "hv1")
    sim.clock.run(15 * (when == "long before"))
    restore(sim, copy)
    sim.heal()
    sim.clock.run(20)


@pytest.mark.parametrize("when", ["long before", "just before", "meanwhile"])
@pytest.mark.parametrize("rival", "vw")
def test_no_rival_starts_when_the_store_and_the_agent_have_both_lost_the_first(rival, when):
    sim, copy = rivals(rival)
    stall(sim)
    ending(sim, goal("start", "v", "hv1"))
    forget_all(sim, copy, when)
    assert "rollcall abandon hv1" in ending(sim, goal("start", rival, "hv2"))
    sim.decide(requests.Abandon(vm="hv1"))
    assert ending(sim, goal("start", rival, "hv2")) == "done"


def test_a_host_that_has_forgotten_holds_up_only_its_rivals():
    sim, copy = copied(guest("v", "hv1", power="stopped"), guest("w", "hv2", power="stopped"))
    forget_all(sim, copy, "meanwhile")
    assert [ending(sim, goal("start", *each)) for each in (("v", "hv1"), ("w", "hv2"))] == ["done", "done"]


def test_an_order_of_the_lost_history_that_arrives_late_does_nothing():
    sim, copy = rivals()
    agent, late = sim.agents["hv1"], []
    agent.core._commands.receive = lambda *arguments: late.append(arguments[3])
    apply(sim, goal("start", "v", "hv1"))
    sim.wait("the order", lambda: late)
    restore(sim, copy)
    assert ending(sim, goal("start", "w", "hv2")) == "done"
    del agent.core._commands.receive
    agent.hear(agent.ends[0], late[0])
    sim.clock.run(5)
    assert acts(sim) == {"start": 1} and agent.judged[-1].reason == "older-generation"


def test_a_start_that_failed_holds_up_nothing_and_does_not_end_an_earlier_one():
    sim, copy = rivals()
    stall(sim, "it cannot boot")
    assert "cannot boot" in ending(sim, goal("start", "v", "hv1"))
    restart(sim, "hv1")
    sim.clock.run(10)
    assert [ending(sim, goal(action, "w", "hv2")) for action in ("start", "stop")] == ["done", "done"]
    for error in (f"{UNCERTAIN}it timed out", "it is locked"):
        stall(sim, error)
        ending(sim, goal("start", "v", "hv1"))
    restart(sim, "hv1")
    restore(sim, copy)
    assert HELD_UP in ending(sim, goal("start", "w", "hv2"))


def test_a_start_that_lands_late_is_over_also_for_the_next_agent_and_store():
    sim, copy = rivals()
    begun = stall(sim)
    ending(sim, goal("start", "v", "hv1"))
    box = sim.truth.boxes["hv1"]
    sim.truth.change(box, effect("start", begun[0].rows), "v")
    sim.clock.run(2)
    sim.truth.change(box, effect("stop", {"vms": box.vm("v")["vms"]}), "v")
    restart(sim, "hv1")
    restore(sim, copy)
    assert ending(sim, goal("start", "w", "hv2")) == "done"


def test_a_start_that_was_uncertain_twice_may_land_twice():
    sim, copy = rivals()
    for _ in range(2):
        begun = stall(sim)
        assert "may yet take effect" in ending(sim, goal("start", "v", "hv1"))
    sim.truth.change(box := sim.truth.boxes["hv1"], effect("start", begun[0].rows), "v")
    sim.clock.run(2)
    sim.truth.change(box, effect("stop", {"vms": box.vm("v")["vms"]}), "v")
    restart(sim, "hv1")
    restore(sim, copy)
    assert HELD_UP in ending(sim, goal("start", "w", "hv2"))
    assert any("rollcall abandon v" in item.commands for item in sim.reader().queue())
    sim.decide(requests.Abandon(vm="v"))
    assert ending(sim, goal("start", "w", "hv2")) == "done"


@pytest.mark.parametrize(
    ("action", "ref", "other", "held"),
    [
        ("delete", VM, "v", {"power": "stopped"}),
        ("stop", VM, "v", {}),
        ("link-down", Ref(kind="ip", id=IP, within="flat"), "w", {"subnet": "flat", "ip": IP}),
        ("unassign", Ref(kind="ip", id=IP, within="flat"), "w", {"subnet": "flat", "ip": IP}),
        ("detach", Ref(kind="volume", id="v1"), "w", {"volume": "v1"}),
    ],
)
@pytest.mark.parametrize("has_memory", [True, False])
def test_no_plan_keeps_a_side_that_may_yet_go(action, ref, other, held, has_memory):
    sim, copy = copied(guest("v", "hv1", **held), guest(other, "hv2", **held))
    sides = {"vm": ("hv2", "hv1"), "ip": ("w-port", "v-port"), "volume": ("w", "v")}[ref.kind]
    is_reversible = action in ("stop", "link-down")
    first, opposite = (Goal(goal="resolve", ref=ref, keep=side, reversible=is_reversible) for side in sides)
    stall(sim)
    assert "may yet take effect" in ending(sim, first)
    if not has_memory:
        sim.agents["hv1"].swap_disk(None)
    restart(sim, "hv1")
    restore(sim, copy)
    assert "may yet remove the side that was to stay" in ending(sim, opposite)
    assert acts(sim) == {action: 1} and ending(sim, first) == "done"
