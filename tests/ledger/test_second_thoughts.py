"""Proofs that outlast a change of circumstances, and plans and flights that must not."""

import pytest

from rollcall.client.plans import PlanFile
from rollcall.model import requests
from rollcall.model.protocol import gateway
from rollcall.model.signed import Approval, Generation, sign
from rollcall.replica.queries import diff, plans, readings
from tests.ledger.desk import KEY, Desk, host_row, rows, vm
from tests.sim.truth import merged

EXPORT = rows(exports=[{"volume": "d", "host": "st", "client": "a"}])
SUBNET = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24", "registrar": "sw"}])
BINDING = rows(ips=[{"subnet": "s", "ip": "10.0.0.5", "port": "new-port", "host": "sw"}])


def cloud(*listed, dark=(), **held):
    hosts = {"a": {}, "b": {}, "st": rows(volumes=[{"volume": "d", "host": "st"}]), "sw": SUBNET}
    desk = Desk(merged(rows(hosts=map(host_row, hosts)), *listed))
    for host in (host for host in hosts if host not in dark):
        desk.join(host, hosts[host], held.get(host, {}))
    desk.settle()
    return desk


def totals(desk, kind):
    return diff.diff(desk.world, "", 10).totals[kind]


@pytest.mark.parametrize(("silent", "restarted"), [("a", "st"), ("st", "a")])
def test_a_proof_from_a_volumes_clients_alone_is_remembered(silent, restarted):
    desk = cloud(vm("v", "a", volume="d"), dark=["b"], a=vm("v", "a"), st=EXPORT)
    assert desk.read("attachment", "v", "d") == "absent"
    desk.cut(silent)
    desk.cut(restarted)
    desk.connect(restarted, boot="again")
    desk.report(restarted)
    desk.roll_call()
    desk.restart()
    assert (desk.read("attachment", "v", "d"), totals(desk, "attachment")) == ("unknown unconfirmed", {"gone": 1})


def test_clients_that_never_answered_at_one_time_prove_nothing():
    desk = cloud(vm("v", "a", volume="d"), dark=["b", "st"], a=vm("v", "a"))
    desk.cut("a")
    desk.join("st", rows(volumes=[{"volume": "d", "host": "st"}]), EXPORT)
    desk.roll_call()
    assert totals(desk, "attachment") == {"unknown": 1}


@pytest.mark.parametrize(("rolled_back", "change"), [("", "gone"), ("a", "unknown")])
def test_a_proof_outlasts_a_generation_but_not_a_rollback(rolled_back, change):
    desk = cloud(vm("v", "a"))
    desk.cut("b")
    desk.world.state.history.rolled_back = rolled_back
    desk.decide(requests.Epoch(generation=sign(Generation(101, desk.world.state.store, 0), KEY)))
    for host in desk.connections:
        desk.report(host)
    desk.settle()
    assert (desk.read("vm", "v"), totals(desk, "vm")) == ("unknown unconfirmed", {change: 1})


@pytest.mark.parametrize("user", ["none", "reported", "not yet reported", "silent", "silent during the call"])
@pytest.mark.parametrize(("host", "record"), [("st", EXPORT), ("sw", BINDING)])
def test_a_leftover_that_has_found_its_user_since_the_draft_is_not_removed(host, record, user):
    desk = cloud(**{host: record})
    (step,) = plans.draft(desk.world, requests.Goal(goal="leftovers")).steps
    new = vm("new", "a", ip="10.0.0.5", volume="d")
    if user == "reported":
        desk.report("a", new)
    elif user == "silent":
        desk.cut("a")
    approval = Approval("p", 0, step.host, step.boot, step.action, step.resource, step.rows, 100, 3600, steps=1)
    desk.decide(requests.Apply(approvals=[sign(approval, KEY)]))
    call = desk.world.state.index
    assert not desk.source(host).tasks
    if user == "not yet reported":
        desk.report("a", new, round=call)
    elif user == "silent during the call":
        desk.cut("a")
        desk.roll_call()
        assert (desk.world.state.plans.runs["p"].progress.state, desk.source(host).tasks) == ("running", [])
        desk.now += 3601
    desk.send(gateway.Answered(call, [*desk.connections.values()]))
    outcome = desk.world.state.plans.runs["p"].progress.state, len(desk.source(host).tasks)
    assert outcome == (("running", 1) if user == "none" else ("failed", 0))


def tell(desk, news):
    old = desk.world.state.map.reported_hosts[desk.source("a").id]
    desk.report("a", news, {"hosts": [old]} if news.get("hosts") else {})


def blind_host(table):
    return rows(hosts=[host_row("a") | {"unsure": table}])


def blind_guest(table):
    return rows(vms=[{"vm": "new", "host": "a", "power": "running", "unsure": table}])


@pytest.mark.parametrize(
    ("host", "record", "news", "is_sent"),
    [
        ("st", EXPORT, blind_host("attachments"), False),
        ("st", EXPORT, blind_guest("attachments"), False),
        ("sw", BINDING, blind_host("ports"), False),
        ("st", EXPORT, merged(blind_host("ports"), blind_guest("ports")), True),
        ("sw", BINDING, merged(blind_host("attachments"), blind_guest("attachments")), True),
    ],
)
def test_a_leftover_is_not_removed_on_the_answer_of_a_host_that_could_not_see_its_user(host, record, news, is_sent):
    desk = cloud(**{host: record})
    (file := PlanFile(plan=plans.draft(desk.world, requests.Goal(goal="leftovers")))).approve(KEY, 3600)
    tell(desk, news)
    desk.decide(requests.Apply(approvals=file.approvals))
    desk.send(gateway.Answered(desk.world.state.index, [*desk.connections.values()]))
    outcome = desk.world.state.plans.runs[file.id].progress.state, len(desk.source(host).tasks)
    assert outcome == (("running", 1) if is_sent else ("failed", 0))


@pytest.mark.parametrize(
    ("held", "offered"),
    [({}, ["unbind", "unexport"]), (blind_guest("attachments"), ["unbind"]), (blind_host("ports"), ["unexport"])],
)
def test_nor_is_a_trace_offered_while_such_a_host_may_use_it(held, offered):
    binding = rows(ips=[{"subnet": "s", "ip": "10.0.0.5", "port": "v-port", "host": "sw"}])
    desk = cloud(vm("v", "b", ip="10.0.0.5", volume="d"), st=EXPORT, sw=binding)
    tell(desk, held)
    desk.roll_call()
    assert [step.action for step in plans.draft(desk.world, requests.Goal(goal="leftovers")).steps] == offered


CONFLICTS = {
    "vm": (vm("v", "a"), vm("v", "b", "stopped"), requests.Ref(kind="vm", id="v"), "a"),
    "address": (
        vm("v", "a", ip="10.0.0.5"),
        vm("w", "b", ip="10.0.0.5"),
        requests.Ref(kind="ip", id="10.0.0.5", within="s"),
        "v-port",
    ),
    "volume": (vm("v", "a", volume="d"), vm("w", "b", volume="d"), requests.Ref(kind="volume", id="d"), "v"),
    "class": (vm("v", "a"), vm("v", "b", "stopped"), None, "running"),
}


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("conflict", CONFLICTS)
def test_the_last_side_of_a_conflict_is_not_removed_once_the_kept_one_has_gone(conflict, is_lost):
    kept, loser, ref, keep = CONFLICTS[conflict]
    desk = cloud(a=kept, b=loser)
    desk.now += 20
    desk.roll_call()
    goal = requests.Goal(goal="resolve" if ref else "conflicts", ref=ref, keep=keep, like="stopped-duplicates")
    (file := PlanFile(plan=plans.draft(desk.world, goal))).approve(KEY, 3600)
    if is_lost:
        desk.report("a", removed=kept, why="deleted")
    desk.decide(requests.Apply(approvals=file.approvals))
    desk.roll_call()
    outcome = desk.world.state.plans.runs[file.id].progress.state, len(desk.source("b").tasks)
    assert outcome == (("failed", 0) if is_lost else ("running", 1))


def test_a_read_does_not_go_back_from_a_return_to_the_stay_before_it():
    desk = cloud(a=vm("v", "a"))
    desk.report("a", removed=vm("v", "a"), passed=vm("v", "a", "migrating-out"), why="migrated")
    desk.report("b", passed=vm("v", "b"), why="migrated")
    assert readings.read(desk.world, requests.Ref(kind="vm", id="v")).host == "a"


def test_nor_from_a_stay_that_outlasted_another():
    desk = cloud(a=vm("v", "a"))
    desk.roll_call()
    desk.report("b", passed=vm("v", "b"), why="migrated")
    desk.roll_call()
    desk.report("a", removed=vm("v", "a"), passed=vm("v", "a", "stopped"), why="deleted")
    desk.report("st", passed=vm("v", "st"), why="migrated")
    assert readings.read(desk.world, requests.Ref(kind="vm", id="v")).host == "a"
