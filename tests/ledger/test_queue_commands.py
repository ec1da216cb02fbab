"""Whatever stays blocked has an item in the queue, and each command of an item, run as printed, clears it."""

import shlex
from itertools import pairwise

import pytest

from rollcall.model import requests
from rollcall.model.protocol import agent
from rollcall.model.views import Decided
from rollcall.replica.queries.queue import page, queue
from tests.ledger.desk import host_row, rows, vm
from tests.ledger.test_grounds import VM, approved, binding, ending, finish, sent, start
from tests.ledger.test_second_thoughts import BINDING, EXPORT, cloud
from tests.sim.truth import merged

ON_HOSTS = {"attest": requests.Attest, "retire": requests.Retire, "readmit": requests.Readmit}


def carry_out(desk, line):
    _, name, *words = shlex.split(line)

    def given(option):
        return [words[at + 1] for at, word in enumerate(words) if word == option]

    if name in ("resolve", "plan"):
        ref = requests.Ref(kind=words[0], id=words[1], within="".join(given("--subnet"))) if name == "resolve" else None
        goal = requests.Goal(goal="resolve" if ref else words[0], ref=ref, keep="".join(given("--keep")))
        start(desk, file := approved(desk, goal))
        for _ in file.plan.steps:
            desk.run(0.1, obey=False)
            finish(desk, sent(desk)[0][0])
        assert ending(desk, file) == "done"
    elif name in ON_HOSTS:
        assert isinstance(desk.decide(ON_HOSTS[name](hosts=given("--host"), racks=given("--rack"))), Decided)
    elif name == "seal":
        assert isinstance(desk.decide(requests.Seal(subnets=words)), Decided)
    else:
        what = requests.Abandon(vm=words[0]) if name == "abandon" else requests.Release()
        assert isinstance(desk.decide(what), Decided)
    desk.run(2, obey=False)


def a_clone_has_been_stopped():
    desk = cloud()
    desk.connect("a", boot="twin", name="twin")
    challenge = desk.world.newcomers["a"][0].challenge
    for name in ("a", "twin"):
        desk.say(name, agent.ChallengeReply(challenge))
    desk.report("twin", rows(hosts=[host_row("a")]))
    desk.cut("twin")
    return desk


def an_attested_host_was_back_for_a_moment():
    desk = cloud()
    desk.cut("a")
    desk.decide(requests.Attest(hosts=["a"]))
    desk.connect("a")
    desk.report("a")
    desk.cut("a")
    return desk


def a_vm_runs_again_beside_a_dead_copy():
    desk = cloud(a=vm("v", "a"), b=vm("v", "b"))
    desk.cut("a")
    return desk


def a_vms_host_is_retired():
    desk = cloud(a=vm("v", "a", volume="d"), st=EXPORT)
    desk.cut("a")
    desk.decide(requests.Retire(hosts=["a"]))
    return desk


def the_registrar_is_retired():
    desk = cloud()
    desk.cut("sw")
    desk.decide(requests.Retire(hosts=["sw"]))
    return desk


def a_volume_is_on_two_nodes():
    desk = cloud()
    desk.join("st2", rows(volumes=[{"volume": "d", "host": "st2"}]))
    return desk


TROUBLES = {
    "clone": a_clone_has_been_stopped,
    "attested": an_attested_host_was_back_for_a_moment,
    "dead copy": a_vm_runs_again_beside_a_dead_copy,
    "retired": a_vms_host_is_retired,
    "registrar": the_registrar_is_retired,
    "two nodes": a_volume_is_on_two_nodes,
    "leftovers": lambda: cloud(st=EXPORT, sw=BINDING),
    "trace": lambda: cloud(vm("v", "a", volume="d"), st=EXPORT),
    "twins": lambda: cloud(a=vm("v", "a", volume="d"), b=vm("v", "b", volume="d"), st=EXPORT),
    "address": lambda: cloud(a=vm("v", "a", ip="10.0.0.5"), b=vm("w", "b", ip="10.0.0.5"), sw=binding("v-port")),
    "stale binding": lambda: cloud(a=vm("v", "a", ip="10.0.0.5"), sw=binding("gone")),
    "volume": lambda: cloud(a=vm("v", "a", volume="d"), b=vm("w", "b", volume="d"), st=EXPORT),
}


def lasting(trouble):
    desk = TROUBLES[trouble]()
    desk.now += 20
    desk.run(2, obey=False)
    return desk


@pytest.mark.parametrize("trouble", TROUBLES)
def test_each_command_clears_its_item(trouble):
    items = queue(lasting(trouble).world)
    assert items
    for item in items:
        for line in (line for line in item.commands if not line.startswith("rollcall explain")):
            carry_out(desk := lasting(trouble), line)
            assert item.title not in [each.title for each in queue(desk.world)], line


def test_an_attestation_that_no_longer_counts_is_asked_for_again():
    (item,) = queue(lasting("attested").world)
    assert "rollcall attest --host a" in item.commands and "attested as off" not in item.title


def test_a_conflict_whose_rows_keep_changing_is_in_the_queue():
    desk, powers = cloud(a=vm("v", "a"), b=vm("v", "b")), ["running", "stopped"] * 3
    listed = []
    for old, new in pairwise(powers):
        desk.now += 4
        desk.report("b", {"vms": vm("v", "b", new)["vms"]}, {"vms": vm("v", "b", old)["vms"]})
        listed.append(bool(queue(desk.world)))
    assert listed == [False, False, True, True, True]


def test_a_step_has_the_held_addresses_that_its_agent_will_find():
    held = rows(ips=[{"subnet": "s", "ip": "10.0.0.6", "port": "v-port", "host": "a", "witness": "true"}])
    desk = cloud(a=(own := merged(vm("v", "a", ip="10.0.0.5"), held)))
    (step,) = approved(desk, requests.Goal(goal="delete", ref=VM)).plan.steps
    assert step.rows["ips"] == sorted(own["ips"])


def test_a_subnet_that_has_lost_its_registrar_opens_once_it_is_sealed():
    desk = lasting("registrar")
    assert "rollcall seal s" in desk.provision("early").problem.next_step
    desk.decide(requests.Seal(subnets=["s"]))
    assert desk.provision("late").proof == "sealed"


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_class_is_offered_a_plan_only_if_one_can_be_drafted(is_silent):
    names = [f"v{n}" for n in range(11)]
    desk = cloud(a=merged(*(vm(name, "a") for name in names)), b=merged(*(vm(name, "b", "stopped") for name in names)))
    if is_silent:
        desk.cut("a")
    desk.now += 20
    desk.roll_call()
    (item,) = page(desk.world, requests.QueueQuery(item="like:stopped-duplicates")).items
    assert any("plan conflicts" in line for line in item.commands) != is_silent
