"""Like conflicts: one item in the queue, and one plan."""

import pytest

from rollcall.model.errors import BadInput, Refused
from rollcall.model.requests import Goal, QueueQuery, Ref
from rollcall.replica.queries import explain, plans, queue
from tests.ledger.desk import Desk, host_row, merged, rows, vm

SUBNET = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/16", "registrar": "sw"}


def cloud(backup=(), **hosts):
    desk = Desk(merged(rows(hosts=map(host_row, hosts)), *backup))
    for host, parts in hosts.items():
        desk.join(host, *parts)
    desk.settle()
    desk.run(11)
    desk.read("vm", "any")
    return desk


def twins(names, host, power="running"):
    return [vm(name, host, power) for name in names]


def registrar(**ports):
    bound = [{"subnet": "s", "ip": f"10.0.0.{n[1:]}", "port": port, "host": "sw"} for n, port in ports.items()]
    return [rows(subnets=[SUBNET], ips=bound)]


def drafted(desk, like, keep="", **more):
    plan = plans.draft(desk.world, Goal(goal="conflicts", like=like, keep=keep, **more))
    return [f"{step.action} {step.resource} {step.host}" for step in plan.steps], plan.title


def test_many_like_conflicts_are_one_item_and_a_few_stay_apart():
    many, few = [f"m{n:02}" for n in range(11)], ["f1", "f2"]
    desk = cloud(a=twins(many + few, "a"), b=twins(many, "b", "stopped") + twins(few, "b"))
    page = queue.page(desk.world, QueueQuery())
    assert [(item.id, item.count) for item in page.items] == [
        ("conflict:vm f1", 1),
        ("conflict:vm f2", 1),
        ("like:stopped-duplicates", 11),
    ]
    assert (page.total, page.troubles) == (3, 13)
    assert page.items[2].commands[1] == "rollcall plan conflicts stopped-duplicates --keep running --out plan.json"

    every = queue.queue(desk.world)
    assert [item.id for item in every] == [f"conflict:vm {name}" for name in few + many]
    pages = [queue.page(desk.world, QueueQuery(like="stopped-duplicates", limit=4, offset=at)) for at in (0, 4, 8)]
    assert [item for page in pages for item in page.items] == every[2:]
    found = explain.explain(desk.world, Ref(kind="port", id="m03-port")).queue_item
    assert queue.page(desk.world, QueueQuery(item=found)).items == [every[5]]


def test_stopped_duplicates_go_only_beside_a_copy_that_is_known_to_run():
    desk = cloud(
        a=twins(["plain", "both", "far"], "a") + twins(["paused"], "a", "paused") + twins(["off"], "a", "stopped"),
        b=twins(["plain", "paused", "off", "dark", "far"], "b", "stopped") + twins(["both"], "b"),
        c=twins(["dark"], "c") + twins(["far"], "c", "stopped"),
    )
    everything = ["delete dark b", "delete far b", "delete far c", "delete plain b"]
    assert drafted(desk, "stopped-duplicates")[0] == everything
    assert drafted(desk, "stopped-duplicates", hosts=["b"])[0] == ["delete dark b", "delete plain b"]
    desk.cut("c")
    steps, title = drafted(desk, "stopped-duplicates")
    assert steps == ["delete plain b"]
    assert "1 of 3" in title and "2 left out because a host that is involved does not answer" in title


def test_a_rule_that_names_no_single_side_leaves_the_conflict_out():
    names = ["here", "elsewhere", "new"]
    desk = cloud([vm("here", "a"), vm("elsewhere", "c")], a=twins(names, "a"), b=twins(names, "b"), c=[])
    assert drafted(desk, "duplicate-vms", "backup")[0] == ["stop here b", "delete here b"]
    steps, title = drafted(desk, "duplicate-vms", "other")
    assert steps == ["stop here a", "delete here a"] and "2 left out because the rule names no single side" in title
    for keep in ("", "running", "a"):
        with pytest.raises(BadInput):
            drafted(desk, "duplicate-vms", keep)
    with pytest.raises(Refused) as refusal:
        drafted(desk, "stopped-duplicates")
    assert refusal.value.code == "nothing-to-do"


def test_addresses_go_by_the_registrar_but_never_for_a_binding_alone():
    held = {"a": [vm(f"a{n}", "a", ip=f"10.0.0.{n}") for n in (5, 6, 7)]}
    held["b"] = [vm(f"b{n}", "b", ip=f"10.0.0.{n}") for n in (5, 6)]
    desk = cloud(sw=registrar(n5="b5-port", n6="gone-port", n7="gone-port"), **held)
    assert drafted(desk, "duplicate-addresses", "registrar")[0] == ["unassign 10.0.0.5 a"]
    assert drafted(desk, "stale-bindings")[0] == ["unbind 10.0.0.7 sw"]


def test_a_class_plan_has_the_steps_of_each_conflicts_own_plan():
    names = ["v1", "v2", "v3"]
    volumes = rows(
        volumes=[{"volume": f"d-{name}", "host": "st"} for name in names],
        exports=[{"volume": f"d-{name}", "host": "st", "client": host} for name in names for host in "ab"],
    )
    copies = {h: [vm(n, h, power, volume=f"d-{n}") for n in names] for h, power in (("a", "running"), ("b", "stopped"))}
    desk = cloud(st=[volumes], **copies)
    goals = [Goal(goal="resolve", ref=Ref(kind="vm", id=name), keep="a") for name in names]
    deletes, unexports = zip(*(plans.draft(desk.world, goal).steps for goal in goals), strict=True)
    assert plans.draft(desk.world, Goal(goal="conflicts", like="stopped-duplicates")).steps == [*deletes, *unexports]


def test_a_full_plan_ends_between_two_conflicts(monkeypatch):
    monkeypatch.setattr(plans, "MAX_STEPS", 3)
    names = ["v1", "v2"]
    desk = cloud(a=twins(names, "a"), b=twins(names, "b", "stopped"), c=twins(names, "c", "stopped"))
    steps, title = drafted(desk, "stopped-duplicates")
    assert steps == ["delete v1 b", "delete v1 c"] and "1 left out because the plan is full" in title


def test_an_address_with_very_many_holders_gets_a_few_commands_and_a_whole_plan():
    clones = {host: [vm(f"{host}{n}", host, ip="10.0.0.5") for n in range(150)] for host in "ab"}
    desk = cloud(sw=registrar(n5="b99-port"), **clones)
    (item,) = queue.queue(desk.world)
    assert item.title == "Address 10.0.0.5 has 300 holders" and len(item.commands) == 1 + 2 * 10
    assert "--keep b99-port" in item.commands[1]
    ref = Ref(kind="ip", id="10.0.0.5", within="s")
    steps = plans.draft(desk.world, Goal(goal="resolve", ref=ref, keep="a7-port")).steps
    assert len(steps) == 300 and all(len(step.rows["ips"]) == 1 for step in steps)
    assert not any(explain.is_brief(desk.world, each) for each in (ref, Ref(kind="vm", id="a1")))
    assert explain.is_brief(desk.world, Ref(kind="vm", id="other"))
