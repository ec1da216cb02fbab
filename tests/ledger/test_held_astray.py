"""A port on network n holds an address under subnet t, which states m. See journal/bugs/stray-witness-is-unbound.md."""

from itertools import permutations

import pytest

from rollcall.model import requests
from rollcall.replica.control.follow import follow
from rollcall.replica.facts import entries
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.rules.world import World
from tests.ledger.desk import ERA, host_row, new_id, rows, vm
from tests.ledger.test_grounds import LEFTOVERS, answer, approved, binding, ending, refusal, sent, start
from tests.ledger.test_second_thoughts import cloud
from tests.ledger.test_unbinding import IP, guest, held, subnet
from tests.sim.truth import merged


def ask(desk):
    request = requests.Provision(request=f"{ERA}-r", vm=new_id("new"), vcpus=1, ram_mb=1, subnet="s", ip=IP)
    desk.commit(entries.Ask(request))
    return request


def outcome(desk, request):
    desk.run(3)
    return outcomes.outcome(desk.world.state, request).outcome


@pytest.mark.parametrize("between", ["nothing", "compact", "restart"])
@pytest.mark.parametrize("parts", list(permutations([guest(), subnet("t", "m"), held("t")])))
def test_it_is_found_in_any_order_and_whenever_a_replica_looks(parts, between):
    others = [vm(f"v{n}", "b", ip=f"10.0.1.{n}") for n in range(20)]  # So that one new port is looked up by itself.
    desk = cloud(b=merged(*others), sw=binding("vip"))
    for part in parts:
        assert not desk.world.held_astray.find(["n"], IP)
        {"nothing": int, "compact": desk.world.claims.compact, "restart": desk.restart}[between]()
        desk.report("a", part)
    lazy = World()
    for entry in desk.log:
        follow(lazy, entry)
    for world in (desk.world, lazy):
        assert [claim.row[:3] for claim in world.held_astray.find(["n"], IP)] == [("t", IP, "w-port")]
    desk.roll_call()
    assert refusal(desk, LEFTOVERS) == "nothing-to-do"


def test_a_step_that_was_drafted_before_is_not_sent():
    desk = cloud(a=guest(), sw=binding("vip"))
    file = approved(desk, LEFTOVERS)
    desk.report("a", merged(subnet("t", "m"), held("t")))
    start(desk, file)
    answer(desk)
    assert not sent(desk) and ending(desk, file).startswith("Step 1 was not sent")


@pytest.mark.parametrize(
    ("network", "expected"),
    [("n", "refused"), ("m", "created")],
    ids=["astray", "another tenant's"],
)
def test_whether_it_is_given_out(network, expected):
    desk = cloud(a=merged(guest(network), subnet("t", "m"), held("t")))
    assert outcome(desk, ask(desk)) == expected


def astray(network="n", registrar="", dark=False):
    """Subnet t reaches host c. Only a witness shows that it has a port on the network of s."""
    other = {"subnet": "t", "network": "m", "cidr": "10.0.0.0/23", "registrar": registrar}
    listed = rows(hosts=[host_row("c"), *[host_row("sw2")] * bool(registrar)], subnets=[other])
    desk = cloud(listed, a=merged(guest(network), held("t", ip="10.0.0.6")))
    if registrar:
        desk.join("sw2", rows(subnets=[other]))
    if not dark:
        desk.join("c")
    desk.roll_call()
    return desk


@pytest.mark.parametrize("between", ["nothing", "compact", "restart"])
@pytest.mark.parametrize(("network", "dark", "is_given"), [("n", True, False), ("n", False, True), ("m", True, True)])
def test_a_silent_host_of_that_subnet_may_hold_any_address(network, dark, is_given, between):
    desk = astray(network, dark=dark)
    {"nothing": int, "compact": desk.world.claims.compact, "restart": desk.restart}[between]()
    answer = desk.provision("new", ip=IP)
    assert answer.outcome == ("created" if is_given else "refused")
    assert is_given or answer.problem.evidence == ["no answer from c"]


def test_and_no_longer_once_the_witness_has_gone():
    desk = astray(dark=True)
    assert desk.read("ip", IP, "s").startswith("unknown")
    desk.report("a", removed=held("t", ip="10.0.0.6"), why="deleted")
    desk.roll_call()
    assert desk.provision("new", ip=IP).outcome == "created"


def test_the_address_is_bound_at_that_subnets_registrar_too():
    desk = astray(registrar="sw2")
    assert outcome(desk, ask(desk)) == "created"
    assert [name for name in "st" if any(c.role == "binding" for c in desk.world.claims.find("ips", (name, IP)))] == [
        "s",
        "t",
    ]


@pytest.mark.parametrize("rest", [{}, subnet("t", "")], ids=["undescribed", "no network"])
@pytest.mark.parametrize(("network", "expected"), [("n", "refused"), ("m", "created")])
def test_the_same_goes_for_a_subnet_that_states_no_network(rest, network, expected):
    elsewhere = vm("x", "a", ip="10.0.0.7", subnet="t")
    elsewhere |= rows(ports=[{"port": "x-port", "host": "a", "vm": "x", "network": "m"}])
    desk = cloud(dark=["b"], a=merged(rest, elsewhere, guest(network), held("t", ip="10.0.0.6")))
    assert desk.provision("new", ip=IP).outcome == expected
