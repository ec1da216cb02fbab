"""A step is sent only if a roll call in its turn shows that it still removes a duplicate or a leftover."""

import pytest
from msgspec.structs import replace

from rollcall.client.plans import PlanFile
from rollcall.drill.machine import effect
from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.protocol import agent, gateway
from rollcall.model.request_ids import port_for
from rollcall.model.signed import Approval, contents, sign
from rollcall.replica.facts import entries
from rollcall.replica.queries import plans
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import ERA, KEY, Desk, host_row, rows, vm, wanted
from tests.ledger.test_second_thoughts import BINDING, CONFLICTS, EXPORT, cloud
from tests.sim.truth import merged

LEFTOVERS = requests.Goal(goal="leftovers")
VM = requests.Ref(kind="vm", id="v")
ADDRESS = requests.Ref(kind="ip", id="10.0.0.5", within="s")
FIRST_STEP = {"running": "stop", "stopped": "delete"}  # Of the plan that removes such a copy.


def approved(desk, goal):
    desk.now += 20
    desk.roll_call()
    (file := PlanFile(plan=plans.draft(desk.world, goal))).approve(KEY, 3600)
    return file


def resolving(ref, keep):
    return requests.Goal(goal="resolve" if ref else "conflicts", ref=ref, keep=keep, like="stopped-duplicates")


def start(desk, file, **how):
    desk.decide(requests.Apply(approvals=file.approvals, **how))


def answer(desk):
    """Only the calls that the store has made by itself."""
    desk.run(0.1, obey=False)


def sent(desk):
    sources = desk.world.state.fleet.sources.values()
    return [(s.host, task.order.action) for s in sources for task in s.tasks if task.plan and task.session == s.session]


def finish(desk, host):
    order = desk.source(host).tasks[0].order
    done = [agent.Outcome(order.id, True)]
    if order.action == "stop":
        desk.report(host, (change := effect("stop", order.rows)).added, change.removed, outcomes=done)
    else:
        desk.report(host, removed=order.rows, why="deleted", outcomes=done)


def ending(desk, file):
    progress = desk.world.state.plans.runs[file.id].progress
    return progress.problem.message if progress.state == "failed" else progress.state


def binding(port, ip="10.0.0.5"):
    return rows(ips=[{"subnet": "s", "ip": ip, "port": port, "host": "sw"}])


def refusal(desk, goal):
    with pytest.raises(Refused) as raised:
        plans.draft(desk.world, goal)
    return raised.value.code


@pytest.mark.parametrize("conflict", CONFLICTS)
def test_a_kept_side_that_has_gone_unreported_is_noticed(conflict):
    kept, loser, ref, keep = CONFLICTS[conflict]
    desk = cloud(a=kept, b=loser)
    start(desk, file := approved(desk, resolving(ref, keep)))
    assert not sent(desk)
    desk.report("a", removed=kept, why="deleted", round=desk.source("a").called)
    assert not sent(desk) and "gone or changed" in ending(desk, file)


@pytest.mark.parametrize("conflict", CONFLICTS)
def test_a_kept_side_that_has_fallen_silent_keeps_nothing(conflict):
    kept, loser, ref, keep = CONFLICTS[conflict]
    desk = cloud(a=kept, b=loser)
    file = approved(desk, resolving(ref, keep))
    desk.cut("a")
    start(desk, file)
    assert not sent(desk) and "an answer from a" in ending(desk, file)
    assert not ref or refusal(desk, resolving(ref, keep)) == "host-unreachable"
    assert not [line for item in queue(desk.world) for line in item.commands if "--keep" in line]


def test_each_step_of_a_class_has_a_call_of_its_own():
    desk = cloud(a=merged(vm("v", "a"), vm("w", "a")), b=merged(vm("v", "b", "stopped"), vm("w", "b", "stopped")))
    start(desk, file := approved(desk, resolving(None, "running")))
    answer(desk)
    desk.restart()
    finish(desk, "b")
    assert not sent(desk)
    desk.report("a", removed=vm("w", "a"), why="deleted", round=desk.source("a").called)
    assert not sent(desk) and ending(desk, file).startswith("Step 2 was not sent")


@pytest.mark.parametrize("outcome", ["done", "uncertain"])
@pytest.mark.parametrize("power", FIRST_STEP)
def test_opposite_plans_at_one_time_leave_a_copy(outcome, power):
    desk = cloud(a=vm("v", "a", power), b=vm("v", "b", power))
    first, second = (approved(desk, resolving(VM, keep)) for keep in "ab")
    start(desk, first)
    start(desk, second)
    desk.connections["a"] = desk.connections.pop("a")  # The plan whose kept side answers last goes first.
    answer(desk)
    assert sent(desk) == [("b", FIRST_STEP[power])]
    if outcome == "done":
        finish(desk, "b")
    else:
        desk.report("b", outcomes=[agent.Outcome(f"{first.id}.0", False, "uncertain: it was asked")])
    answer(desk)
    assert sent(desk) == [("b", "delete")] * ((power, outcome) == ("running", "done"))
    assert "was to stay" in ending(desk, second)


@pytest.mark.parametrize("has_landed", [False, True])
@pytest.mark.parametrize("power", FIRST_STEP)
def test_an_uncertain_step_outlasts_its_approval_until_its_row_has_gone(has_landed, power):
    desk = cloud(a=vm("v", "a", power), b=vm("v", "b", power))
    start(desk, first := approved(desk, resolving(VM, "a")))
    answer(desk)
    desk.report("b", outcomes=[agent.Outcome(f"{first.id}.0", False, "uncertain: it was asked")])
    if has_landed:
        desk.report("b", removed=vm("v", "b", power), why="deleted")
        desk.report("b", vm("v", "b", power))
    desk.now = contents(first.approvals[0], Approval).expires_at + 1
    start(desk, approved(desk, resolving(VM, "b")))
    answer(desk)
    assert sent(desk) == [("a", FIRST_STEP[power])] * has_landed


def test_a_step_that_a_paused_agent_has_not_begun_is_proven_again():
    desk = cloud(a=vm("v", "a"), b=vm("v", "b"))
    start(desk, file := approved(desk, resolving(VM, "a")))
    answer(desk)
    desk.send(gateway.Quiet(desk.connections["b"], True))
    desk.report("a", removed=vm("v", "a"), why="deleted")
    desk.send(gateway.Quiet(desk.connections["b"], False))
    assert not sent(desk)
    desk.report("b")
    answer(desk)
    assert not sent(desk) and "gone or changed" in ending(desk, file)


def test_a_volume_that_turns_out_to_be_shared_is_not_detached():
    kept, loser, ref, keep = CONFLICTS["volume"]
    desk = cloud(a=kept, b=loser)
    file = approved(desk, resolving(ref, keep))
    volume = {"volume": "d", "host": "st"}
    desk.report("st", rows(volumes=[volume | {"multiattach": "true"}]), rows(volumes=[volume]))
    start(desk, file)
    answer(desk)
    assert not sent(desk) and "conflict is over" in ending(desk, file)


def test_a_port_that_was_kept_for_its_binding_must_still_have_it():
    desk = cloud(a=vm("v", "a", ip="10.0.0.5"), b=vm("w", "b", ip="10.0.0.5"), sw=binding("v-port"))
    file = approved(desk, resolving(ADDRESS, "v-port"))
    desk.report("sw", binding("w-port"), binding("v-port"))
    start(desk, file)
    answer(desk)
    assert not sent(desk) and "gone or changed" in ending(desk, file)


def test_a_binding_alone_is_no_side_to_keep():
    desk = cloud(a=vm("v", "a", ip="10.0.0.5"), sw=binding("gone"))
    approved(desk, resolving(ADDRESS, "v-port"))
    assert refusal(desk, resolving(ADDRESS, "gone")) == "no-holder"
    assert not [line for item in queue(desk.world) for line in item.commands if "--keep gone" in line]


def test_a_kept_port_keeps_its_binding_when_the_sides_are_hosts():
    stale = rows(ips=[{"subnet": "s", "ip": "10.0.0.5", "port": "v-port", "host": "b"}])
    desk = cloud(a=vm("v", "a", ip="10.0.0.5"), b=stale, sw=binding("v-port"))
    steps = approved(desk, resolving(ADDRESS, "a")).plan.steps
    assert [(step.host, step.action) for step in steps] == [("b", "unassign")]


def test_a_port_that_a_host_has_twice_is_unplugged_once():
    def ports(host, *vms):
        return rows(ports=[{"port": "p", "host": host, "vm": name} for name in vms])

    desk = cloud(a=ports("a", "u"), b=ports("b", "v", "w"))
    (step,) = approved(desk, resolving(requests.Ref(kind="port", id="p"), "a")).plan.steps
    assert len(step.rows["ports"]) == 2


@pytest.mark.parametrize("part", [slice(1, None), slice(1)])
def test_part_of_a_plan_is_refused(part):
    desk = cloud(a=vm("v", "a", volume="d"), st=EXPORT)
    file = approved(desk, requests.Goal(goal="delete", ref=VM))
    assert getattr(desk.decide(requests.Apply(approvals=file.approvals[part])), "code", "") == "bad-plan"
    start(desk, file)
    assert sent(desk) == [("a", "delete")]


@pytest.mark.parametrize("is_used", [False, True])
def test_an_export_that_a_plan_has_freed_may_find_another_user(is_used):
    desk = cloud(a=vm("v", "a", volume="d"), st=EXPORT)
    start(desk, approved(desk, requests.Goal(goal="delete", ref=VM)))
    finish(desk, "a")
    desk.report("a", vm("w", "a", volume="d") if is_used else {}, round=desk.source("a").called)
    assert sent(desk) == [("st", "unexport")] * (not is_used)


NEWS = {
    "its port has come with no address": ("sw", BINDING, "a", vm("new", "a"), {}),
    "a host holds the address": (
        *("sw", BINDING, "a"),
        rows(ips=[{"subnet": "s", "ip": "10.0.0.5", "host": "a", "witness": "true"}]),
        {},
    ),
    "its port has come and gone": ("sw", BINDING, "a", {}, vm("new", "a", ip="10.0.0.5")),
    "its volume's VM has come and gone": ("st", EXPORT, "a", {}, vm("new", "a", volume="d")),
    "its volume's VM has set out": ("st", EXPORT, "b", vm("new", "b", "migrating-out", volume="d"), {}),
}


@pytest.mark.parametrize("news", NEWS)
def test_a_leftover_that_may_be_needed_again_stays(news):
    host, record, teller, added, passed = NEWS[news]
    desk = cloud(**{host: record})
    file = approved(desk, LEFTOVERS)
    desk.report(teller, added, passed=passed)
    start(desk, file)
    desk.run(2, obey=False)
    assert not sent(desk) and ending(desk, file).startswith("Step 1 was not sent")
    assert passed or refusal(desk, LEFTOVERS) == "nothing-to-do"


@pytest.mark.parametrize(("host", "record"), [("st", EXPORT), ("sw", BINDING)])
def test_a_leftover_stays_while_an_old_daemon_may_be_rebooting_its_user(host, record):
    desk = cloud(**{host: record})
    file = approved(desk, LEFTOVERS)
    desk.report("a", legacy=["nova-compute"])
    start(desk, file)
    answer(desk)
    assert not sent(desk) and "old management daemon" in ending(desk, file)
    assert refusal(desk, LEFTOVERS) == "nothing-to-do"


@pytest.mark.parametrize(
    ("host", "record"), [("st", EXPORT), ("sw", binding(port_for(wanted("web", request=f"{ERA}-r", volume="d"))))]
)
def test_what_a_waiting_provision_may_use_is_no_leftover(host, record):
    desk = cloud(**{host: record})
    file = approved(desk, LEFTOVERS)
    desk.ask("web", request=f"{ERA}-r", volume="d")
    assert refusal(desk, LEFTOVERS) == "nothing-to-do"
    start(desk, file)
    desk.roll_call()
    assert not sent(desk) and "provision under way" in ending(desk, file)


def test_a_long_plan_calls_the_roll_again():
    desk = cloud(sw=merged(*(binding(f"v{n}-port", f"10.0.0.{n}") for n in range(10, 19))))
    start(desk, file := approved(desk, LEFTOVERS), side_by_side=True)
    answer(desk)
    assert len(sent(desk)) == 8
    desk.now += 30
    finish(desk, "sw")
    assert len(sent(desk)) == 7
    desk.report("a", vm("v18", "a", ip="10.0.0.18"))
    answer(desk)
    for _ in range(7):
        finish(desk, "sw")
    assert ending(desk, file).startswith("Step 9 was not sent")


@pytest.mark.parametrize(("pause_s", "is_sent"), [(6, True), (61, False)])
def test_a_short_pause_costs_only_time(pause_s, is_sent):
    desk = cloud(sw=merged(BINDING, binding("gone", "10.0.0.6")))
    start(desk, file := approved(desk, LEFTOVERS))
    answer(desk)
    desk.send(gateway.Quiet(desk.connections["sw"], True))
    desk.send(gateway.Quiet(desk.connections["sw"], False))
    finish(desk, "sw")
    desk.send(gateway.Quiet(desk.connections["sw"], True))
    desk.now += pause_s
    desk.send(gateway.Quiet(desk.connections["sw"], False))
    desk.run(2, obey=False)
    assert (len(sent(desk)), ending(desk, file) == "running") == (is_sent, is_sent)


def test_an_export_to_a_retired_host_can_be_removed():
    desk = cloud(a=vm("v", "a", volume="d"), st=EXPORT)
    desk.cut("a")
    desk.decide(requests.Retire(hosts=["a"]))
    start(desk, approved(desk, LEFTOVERS))
    assert sent(desk) == [("st", "unexport")]


def test_the_binding_of_an_address_that_a_host_held_before_it_is_not_offered():
    desk = cloud(a=NEWS["a host holds the address"][3], sw=BINDING)
    assert refusal(desk, LEFTOVERS) == "nothing-to-do"


STALE = requests.Goal(goal="conflicts", like="stale-bindings")


@pytest.mark.parametrize(
    ("goal", "code"), [(STALE, "nothing-to-do"), (resolving(ADDRESS, "v-port"), "host-unreachable")]
)
def test_a_binding_is_not_stale_while_a_dark_host_could_have_its_port(goal, code):
    desk = cloud(vm("w", "b", ip="10.0.0.5"), dark=["b"], a=vm("v", "a", ip="10.0.0.5"), sw=binding("w-port"))
    desk.now += 20
    desk.roll_call()
    assert refusal(desk, goal) == code


def test_a_binding_is_not_stale_while_its_vm_may_be_between_hosts():
    desk = cloud(vm("w", "b", ip="10.0.0.5"), a=vm("v", "a", ip="10.0.0.5"), sw=binding("w-port"))
    desk.now += 20
    desk.roll_call()
    assert refusal(desk, STALE) == "nothing-to-do"


@pytest.mark.parametrize("has_come", [False, True])
def test_a_stale_binding_stays_if_its_port_has_turned_up(has_come):
    desk = cloud(a=vm("v", "a", ip="10.0.0.5"), sw=binding("w-port"))
    start(desk, approved(desk, STALE))
    call = desk.world.state.index
    desk.send(gateway.Answered(call, [number for host, number in desk.connections.items() if host != "b"]))
    desk.report("b", vm("w", "b", ip="10.0.0.5") if has_come else {}, round=call)
    assert sent(desk) == [("sw", "unbind")] * (not has_come)


@pytest.mark.parametrize("goal", [LEFTOVERS, resolving(VM, "a")])
def test_an_approval_of_a_release_that_left_out_what_must_stay_is_refused(goal):
    desk = cloud(a=vm("v", "a"), b=vm("v", "b"), sw=BINDING)
    steps = (contents(signed, Approval) for signed in approved(desk, goal).approvals)
    older = [sign(replace(step, kept={}, steps=0, drafted=0), KEY) for step in steps]
    assert desk.decide(requests.Apply(approvals=older)).code == "bad-plan"


def test_a_plan_that_an_older_release_has_written_is_not_signed():
    file = approved(cloud(a=vm("v", "a"), b=vm("v", "b")), resolving(VM, "a"))
    assert file.format != 1
    with pytest.raises(Refused, match="older release"):
        replace(file, format=1).approve(KEY, 3600)


@pytest.mark.parametrize("user", ["none", "late", "silent"])
def test_a_target_that_is_open_to_all_is_left_over_if_no_hypervisor_has_its_volume(user):
    volume = {"volume": "d", "host": "st"}
    desk = cloud(st=rows(exports=[volume | {"client": "st"}]))
    desk.report("st", rows(volumes=[volume | {"exports": "volatile"}]), rows(volumes=[volume]))
    start(desk, approved(desk, LEFTOVERS))
    if user == "late":
        desk.report("b", vm("v", "b", "stopped", volume="d"))
    elif user == "silent":
        desk.cut("b")
    answer(desk)
    assert sent(desk) == [("st", "unexport")] * (user == "none")
    assert user == "none" or refusal(desk, LEFTOVERS) == "nothing-to-do"


@pytest.mark.parametrize("goal", [resolving(VM, "a"), LEFTOVERS], ids=["duplicate", "leftover"])
def test_a_step_that_waits_at_a_busy_agent_is_taken_back_when_its_grounds_go(goal):
    desk = cloud(a=vm("v", "a"), b=vm("v", "b"), sw=BINDING)
    start(desk, approved(desk, goal))
    answer(desk)
    assert sent(desk)
    desk.report("a", vm("new", "a", ip="10.0.0.5"), vm("v", "a"), why="deleted")
    assert not sent(desk)


WIDE = rows(subnets=[{"subnet": "wide", "network": "n", "cidr": "10.0.0.0/23"}])
VIRTUAL_IN_WIDE = merged(WIDE, rows(ips=[{"subnet": "wide", "ip": "10.0.0.5", "host": "a", "shared": "true"}]))


def test_nor_is_the_binding_of_an_address_that_is_held_under_another_subnets_id():
    approved(cloud(a=WIDE, sw=BINDING), LEFTOVERS)
    assert refusal(cloud(a=VIRTUAL_IN_WIDE, sw=BINDING), LEFTOVERS) == "nothing-to-do"


def test_nor_is_it_removed_if_the_address_is_taken_up_there_after_the_draft():
    desk = cloud(a=WIDE, sw=BINDING)
    file = approved(desk, LEFTOVERS)
    desk.report("a", VIRTUAL_IN_WIDE)
    start(desk, file)
    answer(desk)
    assert not sent(desk) and "a uses" in ending(desk, file)


@pytest.mark.parametrize("subnet", ["t", "s"])
def test_a_binding_stays_if_its_port_has_the_address_again_under_any_id(subnet):
    subnets = [{"subnet": name, "network": "n", "cidr": "10.0.0.0/24"} for name in "st"]
    desk = Desk(rows(hosts=[host_row(host) for host in ("a", "b", "sw")], subnets=subnets))
    loser = vm("w", "b", ip="10.0.0.5", subnet=subnet)
    bound = [{"subnet": "t", "ip": "10.0.0.5", "port": "w-port", "host": "sw"}]
    desk.join("a", vm("v", "a", ip="10.0.0.5", subnet=subnet))
    desk.join("b", loser)
    desk.join("sw", rows(subnets=[subnets[1] | {"registrar": "sw"}], ips=bound))
    desk.settle()
    file = approved(desk, resolving(replace(ADDRESS, within=subnet), "v-port"))
    decision = requests.Decision(id="apply", what=requests.Apply(approvals=file.approvals))
    desk.commit(entries.Decide("operator", decision))
    answer(desk)
    assert sent(desk) == [("b", "unassign")]
    finish(desk, "b")
    desk.report("b", {"ips": loser["ips"]})
    answer(desk)
    assert sent(desk) == []


def test_a_plan_that_deletes_a_stopped_vm_is_believed_where_an_undefine_is_not():
    stopped = vm("v", "a", "stopped")
    (desk := Desk(merged(rows(hosts=[host_row("a")]), stopped))).connect("a")
    desk.report("a", merged(rows(hosts=[host_row("a") | {"omits": "deletions stopped"}]), stopped))
    desk.settle()
    start(desk, approved(desk, requests.Goal(goal="delete", ref=VM)))
    answer(desk)
    finish(desk, "a")
    desk.roll_call()
    assert desk.read("vm", "v") == "absent"
