"""A guest may have an address that no definition, filter or lease names. See journal/unfiltered-ports.md."""

import shlex
from dataclasses import replace

import pytest

from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.filters import Filters
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings
from rollcall.agent.machines.network.southbound import Binding
from rollcall.model.requests import Seal
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import Desk, host_row, rows
from tests.machines.samples import NETWORK, SUBNET
from tests.machines.test_unseen import A, cloud, is_given, plug, read, switch

BY_HAND = "10.1.0.99"
OPEN = switch(replace(plug(A.tap, A), allowed=set()))


def offered(desk):
    return [shlex.split(line)[1:] for item in queue(desk.world) if item.cause == "unfiltered" for line in item.commands]


def test_no_address_is_free_beside_an_unfiltered_port_until_the_operator_seals_its_subnet():
    desk = cloud(read(A.xml(version=None), OPEN))
    desk.restart()
    assert desk.read("ip", BY_HAND, SUBNET) == "unknown unconfirmed"
    assert (desk.read("scope", f"subnet:{SUBNET}"), desk.read("scope", "cloud")) == ("blocked", "blocked")
    assert "seal" in desk.provision("early", subnet=SUBNET, ip=BY_HAND).problem.next_step
    assert offered(desk) == [["seal", SUBNET]]
    desk.decide(Seal(subnets=[SUBNET]))
    desk.settle()
    assert not offered(desk) and desk.read("scope", "cloud") == "complete"
    assert is_given(desk, ip=BY_HAND)


def test_one_that_its_host_has_heard_is_held_even_then():
    desk = cloud(read(A.xml(version=None), replace(OPEN, neighbours={A.mac: [BY_HAND]})))
    desk.decide(Seal())
    assert desk.provision("heard", subnet=SUBNET, ip=BY_HAND).problem.code == "ip-taken"


def card(kind="bridge", bridge="br0"):
    return f"<interface type='{kind}'><mac address='{A.mac}'/><source bridge='{bridge}'/></interface>"


@pytest.mark.parametrize(
    ("xml", "around", "networks"),
    [
        (A.xml(), switch(plug(A.tap, A)), ""),
        (A.xml(), switch(replace(plug(A.tap, A), firewall="off")), NETWORK),
        (A.xml(), switch(replace(plug(A.tap, A), ranges=f"0.0.0.0/0,{A.mac}")), NETWORK),
        (A.xml(), Surroundings(bindings={A.port: Binding(NETWORK, [A.ip], A.mac)}), ""),
        (A.xml(), Surroundings(bindings={A.port: Binding(NETWORK, [A.ip], A.mac, about={"firewall": "off"})}), NETWORK),
        (A.xml(version=None, interface=card()), Surroundings(), "front"),
        (A.xml(version=None, interface=card(bridge="br9")), Surroundings(), "*"),
        (A.xml(version=None, interface=card("user")), Surroundings(), ""),
    ],
    ids=["flows", "no port security", "any pair", "OVN", "OVN, open", "a bridge", "an unknown bridge", "user mode"],
)
def test_a_host_names_the_networks_of_its_unfiltered_ports(xml, around, networks):
    reading = Describer("hv1", {"br0": "front"}).describe(parse(xml, "running"), around)
    assert reading.about_host.get("unfiltered", "") == networks


def test_a_filter_of_libvirts_counts_only_if_it_checks_the_source_address():
    known = {
        "clean-traffic": "<filter><filterref filter='empty'/><filterref filter='no-ip-spoofing'/></filter>",
        "no-ip-spoofing": "<filter><rule action='return'><ip srcipaddr='$IP'/></rule><rule action='drop'/></filter>",
        "empty": "<filter><filterref filter='empty'/></filter>",
    }
    filters = Filters(known.get)
    assert [filters.checks_addresses(name) for name in ("clean-traffic", "empty", "missing")] == [True, False, False]
    assert Filters({}.get).checks_addresses("clean-traffic")
    assert not Filters({"clean-traffic": known["empty"]}.get).checks_addresses("clean-traffic")


@pytest.mark.parametrize(
    ("unfiltered", "blocked"),
    [("n1", {"s1", "loose"}), ("n2", {"s2", "loose"}), ("n9", {"n9-v4", "loose"}), ("*", {"s1", "n9-v4", "loose"})],
)
def test_only_the_subnets_that_such_a_port_can_use_and_no_registrar_vouches_for_are_closed(unfiltered, blocked):
    described = [
        {"subnet": "s1", "network": "n1", "cidr": "10.1.0.0/24"},
        {"subnet": "s2", "network": "n2", "cidr": "10.2.0.0/24", "racks": "r2"},
        {"subnet": "bound", "network": "n1", "cidr": "10.3.0.0/24", "registrar": "sw"},
        {"subnet": "n9-v4", "network": "renamed", "cidr": "10.4.0.0/24"},
        {"subnet": "loose", "cidr": "10.5.0.0/24"},
    ]
    desk = Desk(rows(hosts=[host_row("hv1"), host_row("hv2", "r2"), host_row("sw")]))
    desk.join("sw", rows(subnets=described))
    desk.join("hv2", rack="r2")
    desk.connect("hv1")
    desk.report("hv1", rows(hosts=[host_row("hv1") | {"unfiltered": unfiltered}]))
    desk.settle()
    names = [each["subnet"] for each in described]
    assert {name for name in names if desk.provision(name, subnet=name).outcome != "created"} == blocked
    ((_, *named),) = offered(desk)
    assert set(named) == blocked
