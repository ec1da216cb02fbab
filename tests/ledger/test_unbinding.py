"""Every plan that unbinds keeps to one rule, at the draft and before the step, however a host holds the address."""

import pytest

from rollcall.replica.queries.queue import queue
from tests.ledger.desk import host_row, rows, vm
from tests.ledger.test_grounds import (
    ADDRESS,
    LEFTOVERS,
    STALE,
    answer,
    approved,
    binding,
    ending,
    finish,
    refusal,
    resolving,
    sent,
    start,
)
from tests.ledger.test_second_thoughts import cloud
from tests.sim.truth import merged

IP = "10.0.0.5"
INTRUDER = vm("v", "b", ip=IP)
RESOLVE = resolving(ADDRESS, "v-port")
GOALS = {"leftovers": LEFTOVERS, "class": STALE, "resolve": RESOLVE}


def subnet(name, network):
    return rows(subnets=[{"subnet": name, "network": network, "cidr": "10.0.0.0/23"}])


def held(name, port="w-port", host="a", **marks):
    return rows(ips=[{"subnet": name, "ip": IP, "port": port, "host": host, "witness": "true"} | marks])


def guest(network="n", **marks):
    return rows(
        vms=[{"vm": "w", "host": "a", "power": "running"} | marks],
        ports=[{"port": "w-port", "host": "a", "vm": "w", "network": network}],
    )


def unsure(host):
    return rows(hosts=[host_row(host) | {"unsure": "ips"}])


PLAIN_HOST = rows(hosts=[host_row("a")])
# What host a adds, and what that replaces.
HOLDERS = {
    "a witness": (held("s"), {}),
    "a witness with no port": (held("s", port=""), {}),
    "a witness under *": (held("*"), {}),
    "a claim under *": (held("*", witness=""), {}),
    "an overlapping subnet": (merged(subnet("t", "n"), held("t")), {}),
    "an undescribed subnet": (held("t"), {}),
    "a subnet with no network": (merged(subnet("t", ""), held("t")), {}),
    "an unsure host": (unsure("a"), PLAIN_HOST),
}
OWNERS = {
    "an unsure VM": (guest(unsure="ports"), guest()),
    "another network's subnet": (merged(subnet("t", "m"), held("t")), {}),
}
CASES = [
    pytest.param(GOALS[goal], port, *(HOLDERS | OWNERS)[name], id=f"{goal}, {port}, {name}")
    for goal, port in [("leftovers", "vip"), ("class", "vip"), ("class", "w-port"), ("resolve", "w-port")]
    for name in [*HOLDERS, *(OWNERS if port == "w-port" else ())]
]


def bound(goal, port):
    return cloud(a=guest(), b={} if goal is LEFTOVERS else INTRUDER, sw=binding(port))


def offers(desk):
    commands = (line for item in queue(desk.world) for line in item.commands)
    return [line for line in commands if "--keep" in line or "leftovers" in line]


@pytest.mark.parametrize(("goal", "port", "added", "removed"), CASES)
def test_a_binding_that_may_be_in_use_is_not_drafted_nor_offered_nor_removed(goal, port, added, removed):
    desk = bound(goal, port)
    file = approved(desk, goal)
    assert offers(desk)
    desk.report("a", added, removed)
    desk.now += 20
    desk.roll_call()
    desk.restart()
    start(desk, file)
    answer(desk)
    assert not sent(desk) and ending(desk, file).startswith("Step 1 was not sent")
    assert refusal(desk, goal) in ("nothing-to-do", "may-be-held", "no-conflict", "other-root")
    assert not offers(desk)


@pytest.mark.parametrize("goal", [LEFTOVERS, STALE], ids=["leftovers", "class"])
@pytest.mark.parametrize("why", ["migrated", ""])
def test_nor_once_its_holder_has_left_its_host(goal, why):
    desk = bound(goal, "vip" if why or goal is LEFTOVERS else "w-port")
    file = approved(desk, goal)
    desk.report("a", merged(subnet("t", "n"), held("t")))
    desk.report("a", removed=merged(guest(), held("t")), why=why)
    start(desk, file)
    desk.run(2, obey=False)
    assert not sent(desk) and ending(desk, file).startswith("Step 1 was not sent")
    assert not why or refusal(desk, goal) == "nothing-to-do"


@pytest.mark.parametrize("goal", GOALS)
def test_the_same_address_on_another_network_keeps_nothing(goal):
    others = merged(guest("m"), subnet("t", "m"), held("t"), held("u"))
    desk = cloud(a=others, b={} if goal == "leftovers" else INTRUDER, sw=binding("gone"))
    start(desk, approved(desk, GOALS[goal]))
    answer(desk)
    assert sent(desk) == [("sw", "unbind")]


def test_a_true_duplicate_loses_its_address_and_binding_despite_a_copy_of_the_record():
    copies = merged(held("s", host="sw"), held("s", port="", host="sw"))
    kept = merged(INTRUDER, held("*", port="v-port", host="b"))
    desk = cloud(a=vm("w", "a", ip=IP), b=kept, sw=merged(binding("w-port"), copies))
    start(desk, approved(desk, RESOLVE))
    answer(desk)
    assert sent(desk) == [("a", "unassign")]
    finish(desk, "a")
    answer(desk)
    assert sent(desk) == [("sw", "unbind")]
