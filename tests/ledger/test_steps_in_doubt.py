"""Each step that may yet take effect, crossed with each way in which the store could lose track of it."""

import pytest

from rollcall.agent.core.pending import for_report
from rollcall.drill.machine import effect
from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.machine import UNCERTAIN
from rollcall.model.pending import of_step
from rollcall.model.protocol.agent import Outcome
from rollcall.model.requests import Goal, Ref
from rollcall.model.signed import Approval, contents
from tests.ledger.desk import rows, vm
from tests.ledger.test_grants import restart
from tests.ledger.test_grounds import ADDRESS, VM, answer, approved, ending, finish, sent, start
from tests.ledger.test_remedies import starting
from tests.ledger.test_second_thoughts import cloud

TWINS = {"a": vm("v", "a"), "b": vm("v", "b")}
ONE_ADDRESS = {"a": vm("v", "a", ip=ADDRESS.id), "b": vm("w", "b", ip=ADDRESS.id)}
ONE_VOLUME = {"a": vm("v", "a", volume="d"), "b": vm("w", "b", volume="d")}


def both_ways(ref, *sides, reversible=False):
    return [Goal(goal="resolve", ref=ref, keep=side, reversible=reversible) for side in sides]


# What the hosts have, the plan whose step goes to `a`, and the plan that must not run beside that.
CASES = {
    "delete": ({host: vm("v", host, "stopped") for host in "ab"}, *both_ways(VM, "b", "a")),
    "stop": (TWINS, *both_ways(VM, "b", "a", reversible=True)),
    "unassign": (ONE_ADDRESS, *both_ways(ADDRESS, "w-port", "v-port")),
    "link-down": (ONE_ADDRESS, *both_ways(ADDRESS, "w-port", "v-port", reversible=True)),
    "detach": (ONE_VOLUME, *both_ways(Ref(kind="volume", id="d"), "w", "v")),
    "start": ({host: vm("v", host, "stopped") for host in "ab"}, starting(), starting("v", "b")),
}


def in_hand(desk, goal):
    start(desk, approved(desk, goal))
    answer(desk)
    return desk.source("a").tasks[0].order


def ends_uncertain(desk, order):
    desk.report("a", outcomes=[Outcome(order.id, False, f"{UNCERTAIN}slow")])
    return desk


def is_sent(desk, goal):
    try:
        start(desk, approved(desk, goal))
    except Refused:
        return False
    answer(desk)
    return "b" in dict(sent(desk))


def its_plan_is_forgotten(desk, order):
    ends_uncertain(desk, order).state.plans.runs.clear()  # As after `plans.MAX_RUNS` others.
    return desk


def its_agent_restarts_with_an_empty_disk(desk, _):
    restart(desk, "a")
    return desk


def the_store_is_new(_, order):
    desk = cloud(**CASES[order.action][0])
    desk.report("a", pending=for_report(of_step(contents(order.approval, Approval))))
    return desk


def as_stored_by_0_5_0(desk, order, since):
    (run,) = desk.state.plans.runs.values()
    run.uncertain, run.uncertain_since = [order.approval], since
    desk.source("a").pending, desk.state.fleet.with_pending = [], {}
    desk.restart()
    return desk


def the_store_is_upgraded(desk, order):
    return as_stored_by_0_5_0(ends_uncertain(desk, order), order, desk.state.index)


LOSSES = [ends_uncertain, its_plan_is_forgotten, its_agent_restarts_with_an_empty_disk, the_store_is_new]


@pytest.mark.parametrize("loss", [*LOSSES, the_store_is_upgraded])
@pytest.mark.parametrize("action", CASES)
def test_its_opposite_is_not_sent(action, loss):
    held, first, opposite = CASES[action]
    order = in_hand(desk := cloud(**held), first)
    assert order.action == action and not is_sent(loss(desk, order), opposite)


@pytest.mark.parametrize("action", CASES)
def test_its_opposite_is_sent_once_it_has_surely_failed(action):
    held, first, opposite = CASES[action]
    order = in_hand(desk := cloud(**held), first)
    desk.report("a", outcomes=[Outcome(order.id, False, "failed")])
    assert is_sent(desk, opposite)


@pytest.mark.parametrize("has_ended", [True, False])
def test_a_delete_that_has_only_powered_off_may_still_take_the_last_copy(has_ended):
    order = in_hand(desk := cloud(**TWINS), Goal(goal="delete", ref=VM, hosts=["a"]))
    desk.report("a", (change := effect("stop", order.rows)).added, change.removed)
    assert not is_sent(ends_uncertain(desk, order) if has_ended else desk, CASES["delete"][2])


@pytest.mark.parametrize("loss", [*LOSSES, the_store_is_upgraded])
def test_so_may_one_that_follows_its_stop(loss):
    in_hand(desk := cloud(**TWINS), CASES["delete"][1])
    finish(desk, "a")
    answer(desk)
    order = desk.source("a").tasks[0].order
    assert order.action == "delete" and not is_sent(loss(desk, order), CASES["delete"][2])


def test_a_guest_may_give_up_its_volume_on_the_host_that_it_has_moved_to():
    order = in_hand(desk := cloud(**ONE_VOLUME), CASES["detach"][1])
    ends_uncertain(desk, order).report("a", removed=ONE_VOLUME["a"], why="migrated")
    desk.join("c", there := vm("v", "c", volume="d"))
    desk.report("a")
    assert not is_sent(desk, CASES["detach"][2])
    assert "may yet remove" in list(desk.state.plans.runs.values())[-1].progress.problem.message
    desk.report("c", removed={"attachments": there["attachments"]}, why="detached")
    desk.report("c", {"attachments": there["attachments"]})
    assert is_sent(desk, CASES["detach"][2])


def test_a_start_that_was_over_before_the_upgrade_holds_up_nothing():
    held, first, opposite = CASES["start"]
    order = in_hand(desk := cloud(**held), first)
    since, change = ends_uncertain(desk, order).state.index, effect("start", order.rows)
    desk.report("a", change.added, change.removed)
    desk.report("a", change.removed, change.added)
    assert is_sent(as_stored_by_0_5_0(desk, order, since), opposite)


def unmatched():
    desk = cloud(rows(vms=[{"vm": "listed", "host": "a", "power": "stopped"}]))
    for host in "ab":
        desk.report(host, rows(vms=[{"vm": "v", "host": host, "power": "stopped", "made_up": "vm"}]), made_up=True)
    return desk


def match(desk):
    desk.decide(requests.Match(reported="v", listed="listed"))
    desk.run(0.5, obey=False)
    assert len(desk.world.claims.current("vms", ("listed",))) == 2


@pytest.mark.parametrize("has_ended", [True, False])
def test_a_start_that_was_sent_follows_its_vm_through_a_match(has_ended):
    order = in_hand(desk := unmatched(), starting())
    match(ends_uncertain(desk, order) if has_ended else desk)
    assert not is_sent(desk, starting("listed", "b"))


def test_a_start_that_was_approved_before_a_match_sees_its_other_copy():
    file = approved(desk := unmatched(), starting())
    match(desk)
    copy = {"vm": "v", "host": "b", "made_up": "vm"}
    desk.report("b", *(rows(vms=[copy | {"power": power}]) for power in ("running", "stopped")), made_up=True)
    start(desk, file)
    answer(desk)
    assert not sent(desk) and "its copy on b is running" in ending(desk, file)
