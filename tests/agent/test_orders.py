"""Commands that create: they never replace, and their outcomes are true."""

import pytest

from rollcall.model.machine import UNCERTAIN, ActionFailed
from rollcall.model.protocol.agent import Command, Order
from tests.agent.fakes import Machine, address, bindings, flat, guest, row, vm
from tests.agent.world import World


def volume(name, multiattach):
    return row("volumes", volume=name, host="hv", multiattach=multiattach)


def export(name, client):
    return {"exports": [row("exports", volume=name, host="hv", client=client)]}


def attach(name, to="new"):
    return {"attachments": [row("attachments", volume=name, vm=to, host="hv")]}


def bind(ip, port="p", **fields):
    return {"ips": [address(ip, port, **fields)]}


NEW = guest("new", "10.9.0.9")
PRESENT = [
    guest("web", "10.9.0.5"),
    {"ips": [address("10.9.0.1", ""), address("10.9.0.2", "bound")]},
    {"subnets": [row("subnets", subnet="s", cidr="10.0.0.0/8", registrar="hv")]},
    {"subnets": [row("subnets", subnet="theirs", cidr="10.0.0.0/8", registrar="sw")]},
    {"volumes": [volume("free", False), volume("single", False), volume("multi", True), volume("local", False)]},
    export("single", "a"),
    export("multi", "a"),
    attach("local", "web"),
    attach("remote", "web"),
]


def outcome_of(action, rows, machine):
    world = World()
    agent = world.add_agent(machine=machine)
    world.run()
    world.store.order(Order("o", action, "r", rows))
    world.run()
    assert world.store.rows["hv"] == machine.rows
    return world, agent, world.store.outcomes().get("o")


@pytest.mark.parametrize("indexed", [False, True])
@pytest.mark.parametrize(
    ("action", "rows", "code"),
    [
        ("create", NEW, ""),
        ("create", NEW | attach("fresh"), ""),
        ("create", NEW | attach("remote") | {"volumes": [volume("remote", True)]}, ""),
        ("create", NEW | attach("remote"), "volume-in-use"),
        ("create", NEW | attach("local") | {"volumes": [volume("local", True)]}, "volume-in-use"),
        ("create", guest("web", "10.9.0.9"), "vm-exists"),
        ("create", {"vms": [vm("web", power="stopped")]}, "vm-exists"),
        ("create", {"vms": [vm("new")], "ports": [row("ports", port="web-port", host="hv", vm="new")]}, "port-exists"),
        ("create", guest("new", "10.9.0.5"), "address-taken"),
        ("create", guest("new", "10.9.0.9", "other"), "wrong-host"),
        ("create", NEW | attach("fresh", "web"), "bad-order"),
        ("create", NEW | bind("10.9.0.9", "web-port"), "bad-order"),
        ("create", NEW | export("free", "a"), "bad-order"),
        ("create", {"vms": [vm("a"), vm("b")]}, "bad-order"),
        ("create", {"vms": [("new", "hv", "", "", "01", "1", "running", "")]}, "bad-order"),
        ("create", {"vms": [("new",)]}, "bad-order"),
        ("create", {}, "bad-order"),
        ("bind", bind("10.9.0.9"), ""),
        ("bind", bind("10.9.0.2", subnet="overlapping"), ""),
        ("bind", bind("10.9.0.1"), "address-taken"),
        ("bind", bind("10.9.0.2"), "address-taken"),
        ("bind", bind("10.9.0.9", "web-port"), "port-exists"),
        ("bind", bind("10.9.0.9", subnet="theirs"), "not-registrar"),
        ("bind", NEW, "bad-order"),
        ("export", export("free", "b"), ""),
        ("export", export("multi", "b"), ""),
        ("export", export("single", "b"), "volume-in-use"),
        ("export", export("local", "b"), "volume-in-use"),
        ("export", export("missing", "b"), "no-volume"),
    ],
)
def test_creating_never_replaces(action, rows, code, indexed):
    machine = Machine("hv", *PRESENT, bindings(1100 if indexed else 0))
    before = set(machine.rows)
    _, _, outcome = outcome_of(action, rows, machine)
    assert (outcome.done, outcome.reason.partition(":")[0]) == (not code, code)
    added = flat({table: found for table, found in rows.items() if table != "volumes"})
    assert machine.rows == (before if code else before | added)


@pytest.mark.parametrize(
    ("action", "rows"),
    [("create", guest("web", "10.9.0.5")), ("bind", bind("10.9.0.2", "bound")), ("export", export("single", "a"))],
)
def test_creating_what_is_exactly_there_succeeds_without_acting(action, rows):
    machine = Machine("hv", *PRESENT)
    assert outcome_of(action, rows, machine)[2].done and not machine.acts


def test_of_two_binds_of_one_address_in_one_burst_only_the_first_succeeds():
    world = World()
    world.add_agent(bindings(1100))
    world.run()
    for port in ("first", "second"):
        world.store.order(Order(port, "bind", "10.9.0.9", bind("10.9.0.9", port)))
    world.run()
    assert {name: outcome.done for name, outcome in world.store.outcomes().items()} == {"first": True, "second": False}


class Failing(Machine):
    def __init__(self, error, adds):
        super().__init__()
        self.error, self.adds = error, adds

    def act(self, action, rows):
        super().act(action, self.adds)
        raise self.error


def test_a_failed_order_is_never_tried_again_in_its_session():
    machine = Failing(ActionFailed("no room"), {})
    world, agent, outcome = outcome_of("create", NEW, machine)
    assert not outcome.done and "no room" in outcome.reason
    agent.hear(world.gateway.told(Command)[0])
    assert len(machine.acts) == 1


@pytest.mark.parametrize(("adds", "done"), [(NEW, True), ({}, False)])
def test_the_next_scan_decides_after_an_unexpected_error(adds, done):
    assert outcome_of("create", NEW, Failing(TimeoutError("timed out"), adds))[2].done is done


def test_an_action_that_broke_off_half_way_is_uncertain():
    _, _, outcome = outcome_of("create", NEW, Failing(TimeoutError("timed out"), {"ports": NEW["ports"]}))
    assert not outcome.done and outcome.reason.startswith(UNCERTAIN)
