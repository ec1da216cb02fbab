"""Steps that can be undone, and the grounds of a start."""

import pytest

from rollcall.drill.machine import effect
from rollcall.model import requests
from rollcall.model.machine import UNCERTAIN
from rollcall.model.protocol import agent
from rollcall.model.requests import Goal, Ref
from rollcall.replica.queries import plans
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_grounds import ADDRESS, VM, answer, approved, ending, refusal, sent, start
from tests.ledger.test_second_thoughts import cloud
from tests.sim.estates import changed
from tests.sim.truth import merged

IP = ADDRESS.id
STOPPED = vm("v", "a", "stopped", ip=IP, volume="d")


def starting(name="v", host="a"):
    return Goal(goal="start", ref=Ref(kind="vm", id=name), hosts=[host])


def gently(ref, keep):
    return Goal(goal="resolve", ref=ref, keep=keep, reversible=True)


def obey(desk, host):
    order = desk.source(host).tasks[0].order
    change = effect(order.action, order.rows)
    desk.report(host, change.added, change.removed, change.why, outcomes=[agent.Outcome(order.id, True)])


def carry_out(desk, goal):
    start(desk, file := approved(desk, goal))
    for step in file.plan.steps:
        answer(desk)
        obey(desk, step.host)
    assert ending(desk, file) == "done"
    return [(step.action, step.resource, step.host) for step in file.plan.steps]


def test_a_running_vm_is_rebooted_beside_a_silent_hypervisor():
    desk = Desk(rows(hosts=map(host_row, "abc")))
    desk.join("a", vm("v", "a"), vm("off", "a", "stopped"), vm("twin", "a"))
    desk.join("b", vm("twin", "b"))
    desk.settle()
    goals = {name: Goal(goal="reboot", ref=Ref(kind="vm", id=name)) for name in ("v", "off", "twin")}
    assert carry_out(desk, goals["v"]) == [("reboot", "v", "a")] and desk.read("vm", "v") == "live"
    assert [refusal(desk, goals[name]) for name in ("off", "twin")] == ["not-running", "several-copies"]
    desk.cut("a")
    assert refusal(desk, goals["v"]) == "host-unreachable"


def conflict(desk):
    desk.now += 20
    desk.roll_call()
    (item,) = [item for item in queue(desk.world) if item.cause == "conflict"]
    return item


def test_one_copy_is_stopped_and_can_run_again_once_the_other_does_not():
    desk = cloud(a=vm("v", "a", ip=IP, volume="d"), b=vm("v", "b", ip=IP, volume="d"))
    assert ["--reversible" in line for line in conflict(desk).commands[1:]] == [True, True, False, False]
    assert carry_out(desk, gently(VM, "b")) == [("stop", "v", "a")]
    assert not any("--reversible" in line for line in conflict(desk).commands)
    assert (refusal(desk, starting()), refusal(desk, gently(VM, "a"))) == ("may-be-in-use", "kept-side-idle")
    carry_out(desk, Goal(goal="stop", ref=VM, hosts=["b"]))
    assert refusal(desk, Goal(goal="start", ref=VM)) == "several-copies"
    assert carry_out(desk, starting()) == [("start", "v", "a")]


def test_a_link_goes_down_and_up_and_its_address_stays_taken():
    desk = cloud(a=vm("v", "a", ip=IP), b=vm("w", "b", ip=IP))
    assert carry_out(desk, gently(ADDRESS, "v-port")) == [("link-down", "w-port", "b")]
    assert "b has it on port w-port, of VM w. Its link is down." in conflict(desk).evidence
    assert desk.read("ip", IP, "s") == "unknown conflict"
    assert refusal(desk, gently(ADDRESS, "w-port")) == "kept-side-idle"
    carry_out(desk, Goal(goal="link-up", ref=Ref(kind="port", id="w-port")))
    assert sum("--reversible" in line for line in conflict(desk).commands) == 2


def test_nothing_is_called_reversible_that_its_host_cannot_undo():
    desk = cloud(a=vm("v", "a"), b=vm("v", "b"))
    desk.report("b", rows(hosts=[host_row("b") | {"cannot": "start"}]), rows(hosts=[host_row("b")]))
    assert [line.split()[5] for line in conflict(desk).commands if "--reversible" in line] == ["b"]
    assert refusal(desk, gently(VM, "a")) == "cannot"


@pytest.mark.parametrize(("ref", "sides", "other"), [(VM, "ab", "v"), (ADDRESS, ("v-port", "w-port"), "w")])
def test_opposite_plans_leave_one_side_in_use(ref, sides, other):
    desk = cloud(a=vm("v", "a", ip=IP), b=vm(other, "b", ip=IP))
    files = [approved(desk, gently(ref, side)) for side in sides]
    for file in files:
        start(desk, file)
    answer(desk)
    ((host, _),) = sent(desk)
    obey(desk, host)
    answer(desk)
    assert not sent(desk) and sorted(ending(desk, file)[:19] for file in files) == ["Step 1 was not sent", "done"]


def test_a_port_in_two_conflicts_gets_one_step_and_never_goes_down_if_it_is_kept():
    def guest(name, host, *ips):
        return merged(vm(name, host), *({"ips": vm(name, host, ip=ip)["ips"]} for ip in ips))

    ips = "10.0.0.5", "10.0.0.6", "10.0.0.7"
    listed = guest("v", "a", *ips[:2]), guest("w", "b", ips[2])
    desk = cloud(*listed, a=guest("v", "a", *ips), b=guest("w", "b", *ips))
    goal = Goal(goal="conflicts", like="duplicate-addresses", keep="backup", reversible=True)
    assert f"1 left out because {plans.CONTRARY}" in approved(desk, goal).plan.title
    assert carry_out(desk, goal) == [("link-down", "w-port", "b")]


def unsure_host(desk, table):
    desk.report("b", rows(hosts=[host_row("b") | {"unsure": table}]), rows(hosts=[host_row("b")]))


def leaves(desk, tables):
    desk.report("b", tables)
    desk.roll_call()
    desk.report("b", removed=tables, why="migrated")


HAZARDS = {
    "a running copy": lambda desk: desk.report("b", vm("v", "b")),
    "a paused copy": lambda desk: desk.report("b", vm("v", "b", "paused")),
    "a copy in no known state": lambda desk: desk.report("b", vm("v", "b", "")),
    "a copy in the air": lambda desk: leaves(desk, vm("v", "b")),
    "a writer": lambda desk: desk.report("b", vm("w", "b", volume="d")),
    "a writer beside it": lambda desk: desk.report("a", vm("w", "a", volume="d")),
    "a writer in the air": lambda desk: leaves(desk, vm("w", "b", volume="d")),
    "a user of its address": lambda desk: desk.report("b", vm("w", "b", ip=IP)),
    "a silent hypervisor": lambda desk: desk.cut("b"),
    "a silent storage node": lambda desk: desk.cut("st"),
    "a host that may hide VMs": lambda desk: unsure_host(desk, "vms"),
    "a host that may hide disks": lambda desk: unsure_host(desk, "attachments"),
    "a VM that may hide disks": lambda desk: desk.report("b", changed(vm("w", "b"), "vms", "w", unsure="attachments")),
    "an old daemon": lambda desk: desk.report("b", legacy=["nova-compute"]),
    "a stranger": lambda desk: desk.report("st", rows(exports=[{"volume": "d", "host": "st", "client": "x"}])),
}


@pytest.mark.parametrize("hazard", HAZARDS)
def test_no_start_is_drafted_or_sent_beside(hazard):
    desk = cloud(a=STOPPED)
    file = approved(desk, starting())
    HAZARDS[hazard](desk)
    assert refusal(desk, starting()) in ("may-be-in-use", "state-unknown")
    start(desk, file)
    answer(desk)
    assert not sent(desk)
    desk.now += 70
    answer(desk)
    assert not sent(desk) and "was not sent" in ending(desk, file)


def test_a_copy_that_only_the_last_roll_call_shows_stops_the_start():
    desk = cloud(a=STOPPED)
    start(desk, file := approved(desk, starting()))
    assert not sent(desk)
    desk.report("b", vm("v", "b"), round=desk.state.fleet.round)
    answer(desk)
    assert not sent(desk) and "its copy on b is running" in ending(desk, file)


@pytest.mark.parametrize("rival", ["v", "w"])
@pytest.mark.parametrize("outcome", ["done", "uncertain", "forgotten"])
def test_of_two_starts_at_one_time_only_one_is_sent(rival, outcome):
    desk = cloud(a=STOPPED, b=vm(rival, "b", "stopped", volume="d"))
    files = [approved(desk, starting()), approved(desk, starting(rival, "b"))]
    for file in files:
        start(desk, file)
    desk.run(1, obey=False)
    ((host, _),) = sent(desk)
    desk.restart()
    if outcome == "done":
        obey(desk, host)
    elif outcome == "forgotten":
        desk.cut(host)
        desk.connect(host, boot="again")
        desk.report(host)
    else:
        desk.report(host, outcomes=[agent.Outcome(desk.source(host).tasks[0].order.id, False, f"{UNCERTAIN}slow")])
    desk.run(1, obey=False)
    assert not sent(desk) and sum("was not sent" in ending(desk, file) for file in files) == 1


@pytest.mark.parametrize("there", [{}, vm("v", "b", "stopped")], ids=["nothing", "a copy"])
def test_an_attested_host_holds_up_only_what_it_was_known_to_have(there):
    desk = cloud(a=STOPPED, b=there)
    desk.cut("b")
    desk.decide(requests.Attest(hosts=["b"]))
    assert refusal(desk, starting()) == "may-be-in-use" if there else carry_out(desk, starting())


def test_a_vm_starts_beside_users_that_it_cannot_harm():
    served = [rows(volumes=[{"volume": "d", "host": "st", "multiattach": flag}]) for flag in ("true", "")]
    desk = cloud(a=changed(STOPPED, "ports", "v-port", link_down="true"), b=vm("w", "b", ip=IP, volume="d"))
    desk.report("st", *served)
    assert carry_out(desk, starting()) == [("start", "v", "a")]
    assert refusal(desk, starting()) == "nothing-to-do"
