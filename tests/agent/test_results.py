"""Every action, crossed with how far it got and with what its actuator said."""

import pytest

from rollcall.agent.core.effects import Act, Save
from rollcall.drill.machine import effect
from rollcall.model import blocks
from rollcall.model.actions import subject
from rollcall.model.pending import CHANGED, Pending
from rollcall.model.protocol.agent import Order
from rollcall.model.signed import Approval, sign
from tests.agent.fakes import OPERATOR, TODAY, flat, guest, row, unflat, vm
from tests.agent.test_outcomes import BROKE, DISK, Scripted, baseline_after_restart, fate, started

DB = guest("db", "10.0.0.5") | DISK
NEW = guest("new", "10.0.0.9") | {"attachments": [row("attachments", volume="spare", vm="new", host="hv")]}
BINDING = {"ips": [row("ips", subnet="s", ip="10.0.0.7", port="far", host="hv")]}
VOLUME = {"volumes": [row("volumes", volume="data", host="hv")]}
EXPORT = {"exports": [row("exports", volume="data", host="hv", client="other")]}
# What the machine has beforehand.
ON_GUESTS = dict.fromkeys(("stop", "delete", "detach", "unplug", "unassign", "link-down"), DB) | {
    "start": DB | {"vms": [vm("db", power="stopped")]},
    "link-up": DB | {"ports": [row("ports", port="db-port", vm="db", host="hv", link_down="true")]},
}
BEFORE = ON_GUESTS | {"unbind": BINDING, "unexport": VOLUME | EXPORT, "create": {}, "bind": {}, "export": VOLUME}
ADDED = {"create": NEW, "bind": BINDING, "export": EXPORT}
each_word = pytest.mark.parametrize("error", [None, BROKE], ids=["it returns", "it breaks off"])


def prepared(action, error=None, before=None):
    before = BEFORE[action] if before is None else before
    world, agent = started(Scripted([], error, before))
    if action in ADDED:
        return world, agent, Order("p.0", action, "x", ADDED[action])
    rows = subject(action, before, agent.core.inventory.rows.find)
    terms = {"host": "hv", "boot": agent.core.boot, "action": action, "resource": "x", "rows": rows}
    approval = sign(Approval(plan="p", step=0, generation=100, expires_at=TODAY + 60, **terms), OPERATOR)
    return world, agent, Order("p.0", action, "x", rows, approval)


def carried_out(world, agent, order, *steps):
    agent.machine.steps = steps
    world.store.order(order)
    world.run()
    assert len(agent.machine.acts) == 1
    return fate(world.store.outcomes()["p.0"])


def whole(order):
    return (change := effect(order.action, order.rows)).removed, change.added, change.why


def pending(world, agent):
    told = {action: blocks.decode(each) for action, each in baseline_after_restart(world, agent).pending.items()}
    notes = (Pending(action, *each) for action, tables in told.items() for each in flat(tables))
    return {"broken" if each.broken else each.action for each in notes}


@each_word
@pytest.mark.parametrize("action", BEFORE)
def test_one_whose_whole_result_shows_is_done(action, error):
    world, agent, order = prepared(action, error)
    assert carried_out(world, agent, order, whole(order)) == "done" and not pending(world, agent)


@pytest.mark.parametrize("action", BEFORE)
def test_one_that_ends_well_and_lands_late_is_uncertain_and_pending_until_then(action):
    world, agent, order = prepared(action)
    assert carried_out(world, agent, order) == "uncertain"
    assert pending(world, agent) == {action}
    agent.machine.change(*whole(order))
    world.run(3)
    assert not pending(world, agent)


@pytest.mark.parametrize("action", BEFORE)
def test_one_that_breaks_off_with_nothing_changed_has_failed_but_only_the_store_can_say_so_of_a_create(action):
    world, agent, order = prepared(action, BROKE)
    assert carried_out(world, agent, order) == ("no trace" if action == "create" else "failed")
    assert pending(world, agent) == ({"broken"} if action == "create" else set())


@each_word
@pytest.mark.parametrize(("action", "table"), [(a, t) for a in ("create", "delete") for t in NEW] + [("unplug", "ips")])
def test_one_that_leaves_out_a_table_is_uncertain(action, table, error):
    world, agent, order = prepared(action, error)
    half = [{name: rows for name, rows in side.items() if name != table} for side in whole(order)[:2]]
    assert carried_out(world, agent, order, half) == "uncertain"


@each_word
@pytest.mark.parametrize("stays", ["", "stopped", "migrating-out"])
@pytest.mark.parametrize("action", ON_GUESTS)
def test_one_whose_vm_migrates_meanwhile_is_uncertain(action, stays, error):
    definition = {"vms": [vm("db", power=stays)]} if stays else {}
    assert carried_out(*prepared(action, error), (BEFORE[action], definition, "migrated")) == "uncertain"


@each_word
@pytest.mark.parametrize("action", sorted(ON_GUESTS.keys() - {"delete"}))
def test_one_whose_vm_vanishes_meanwhile_is_uncertain(action, error):
    assert carried_out(*prepared(action, error), (BEFORE[action], {})) == "uncertain"


@pytest.mark.parametrize(("power", "error"), [("stopped", None), ("stopped", BROKE), ("paused", BROKE)])
def test_a_create_whose_vm_was_not_seen_to_run_is_uncertain(power, error):
    assert carried_out(*prepared("create", error), ({}, NEW | {"vms": [vm("new", power=power)]})) == "uncertain"


def test_an_export_need_not_show_on_a_node_that_lists_none():
    unlisted = {"volumes": [row("volumes", volume="data", host="hv", exports="unlisted")]}
    assert carried_out(*prepared("export", before=unlisted)) == "done"


@pytest.mark.parametrize("works", [True, False])
@pytest.mark.parametrize("action", ["hold", "unhold"])
def test_daemons_must_show_as_held_or_free(action, works):
    world, agent, order = prepared(action, before={})
    is_held, own = works == (action == "hold"), unflat(agent.machine.rows)
    agent.machine.legacy = [] if is_held else ["manager"]
    after = {"hosts": [row("hosts", host="hv", kind="hypervisor", held="manager" * is_held)]}
    assert carried_out(world, agent, order, (own, after)) == ("done" if works else "uncertain")


@each_word
def test_a_reboot_is_done_only_on_its_actuators_word_and_runs_once(error):
    world, agent, order = prepared("reboot", error, DB)
    for _ in range(2):
        assert carried_out(world, agent, order) == ("uncertain" if error else "done")


@pytest.mark.parametrize("action", CHANGED)
def test_one_in_which_its_agent_dies_is_pending(action):
    world, agent, order = prepared(action)
    agent.holding = (Act,)
    world.store.order(order)
    world.run()
    assert agent.held and pending(world, agent) == {action}


def test_a_step_is_told_as_done_only_once_it_is_off_the_disk():
    world, agent, order = prepared("start")
    agent.machine.steps, agent.holding = [whole(order)], (Act,)
    world.store.order(order)
    world.run()
    agent.holding = (Save,)
    agent.finish(agent.held.pop())
    world.run()
    assert agent.disk.pending and not world.store.outcomes()
    agent.release()
    world.run()
    assert not agent.disk.pending and world.store.outcomes()["p.0"].done


def test_a_create_is_not_pending_before_it_has_leave():
    world, agent, order = prepared("create")
    agent.holding = (Save,)
    world.store.order(order)
    world.run()
    assert agent.held[0].memory.creates and not agent.held[0].memory.pending


def test_a_half_made_vm_that_is_deleted_is_pending_no_more():
    world, agent, order = prepared("create", BROKE)
    carried_out(world, agent, order, ({}, half := {"vms": NEW["vms"]}))
    assert pending(world, agent) == {"create"} and flat(half) <= agent.machine.rows
    agent.machine.change(half, why="deleted")
    world.run(3)
    assert pending(world, agent) == {"broken"}
