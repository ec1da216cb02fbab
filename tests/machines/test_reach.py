"""A card is unfiltered on every network and IP version that it can reach, unless a rule is seen that stops it."""

from dataclasses import replace
from xml.etree.ElementTree import fromstring

import pytest

from rollcall.agent.machines.hypervisor import networks
from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.filters import Filters
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings
from rollcall.agent.machines.hypervisor.template import Wiring, domain_xml
from rollcall.agent.machines.network import ovs
from rollcall.agent.machines.network.southbound import as_binding
from tests.ledger.desk import Desk, host_row, rows
from tests.machines.samples import Guest, addresses, create_order, one

A = Guest(11)
NAMED = {"br0": "plain", "br0:10": "ten", "br0:20": "twenty", "br1": "other"}
GROUPS = """<network><bridge name='br0'/><portgroup name='a' default='yes'><vlan><tag id='30'/></vlan></portgroup>
<portgroup name='b'><vlan><tag id='20'/></vlan></portgroup></network>"""


def guest(source="bridge='br0'", more="", power="running"):
    card = f"<interface type='bridge'><mac address='{A.mac}'/><source {source}/><target dev='t'/>{more}</interface>"
    return parse(A.xml(version=None, interface=card), power)


def open_on(reading):
    return reading.about_host.get("unfiltered", "")


def plugged(**columns):
    port = {"tag": [], "trunks": [], "vlan_mode": [], "other_config": {}, "qos": []} | columns
    interface = {"name": "t", "type": "", "ofport": 1, "external_ids": {}, "ingress_policing_rate": 0}
    return Surroundings(ovs.SwitchView({"br0"}, [ovs._plug("br0", port, interface)]))


@pytest.mark.parametrize(
    ("columns", "reach"),
    [
        ({"tag": 10}, "ten"),
        ({"tag": 0}, "plain"),
        ({}, "plain ten twenty"),
        ({"tag": 20, "trunks": [10, 20], "vlan_mode": "native-untagged"}, "ten twenty"),
        ({"tag": 20, "trunks": 99, "vlan_mode": "native-tagged"}, "* twenty"),
        ({"tag": 20, "vlan_mode": "of-a-later-release"}, "plain ten twenty"),
    ],
)
def test_a_port_of_open_vswitch_is_open_on_each_vlan_that_it_carries(columns, reach):
    assert open_on(Describer("h", NAMED).describe(guest(), plugged(**columns))) == reach


def test_a_stopped_guest_with_no_tag_will_be_a_trunk():
    around = Surroundings(ovs.SwitchView({"br0"}))
    assert open_on(Describer("h", NAMED).describe(guest(power="stopped"), around)) == "plain ten twenty"


def test_a_card_of_the_next_boot_counts_too():
    (domain := guest()).add_next_boot(guest("bridge='br1'"))
    assert open_on(Describer("h", NAMED).describe(domain, Surroundings())) == "other plain"


@pytest.mark.parametrize(("group", "network"), [("", "thirty"), ("a", "thirty"), ("b", "twenty"), ("gone", "")])
def test_a_stopped_guest_is_on_the_network_of_its_portgroup(group, network):
    around = Surroundings(layouts={"net": networks.layout_of(fromstring(GROUPS))})
    domain = guest(f"network='net' portgroup='{group}'", power="stopped")
    reading = Describer("h", NAMED | {"net": "thirty"}).describe(domain, around)
    assert (one(reading.tables, "ports")["network"], open_on(reading)) == (network, network or "*")


def built(bridge):
    order = create_order("h", "web", "10.1.0.50", network="plain")
    return parse(domain_xml(order, "qemu", lambda _: Wiring("bridge", bridge), None), "running")


def test_a_vm_that_rollcall_built_is_no_more_filtered_than_any_other():
    assert open_on(Describer("h", NAMED).describe(built("br0"), Surroundings())) == "plain"


@pytest.mark.parametrize(("bridge", "network"), [("br1", "other"), ("unnamed", "")])
@pytest.mark.parametrize("make", [built, lambda bridge: guest(f"bridge='{bridge}'")], ids=["built", "plain"])
def test_a_card_that_is_moved_leaves_its_network(make, bridge, network):
    describer = Describer("h", NAMED)
    before, after = (describer.describe(make(each), Surroundings()) for each in ("br0", bridge))
    assert (one(after.tables, "ports")["network"], open_on(after)) == (network, network or "*")
    assert addresses(after.tables) == dict.fromkeys(addresses(before.tables), ("plain-v4", True))


OWN = f"{A.mac} {A.ip}"


@pytest.mark.parametrize(
    ("security", "reach"), [([OWN], ""), ([], "n"), ([A.mac], "n"), ([OWN, Guest(12).mac], "n"), (None, "n")]
)
def test_under_ovn_only_port_security_with_addresses_is_a_filter(security, reach):
    row = {"mac": [OWN], "external_ids": {}, "parent_port": []}
    binding = as_binding(row if security is None else row | {"port_security": security}, "n", False)
    domain = guest(more=f"<virtualport><parameters interfaceid='{A.port}'/></virtualport>")
    assert open_on(Describer("h", NAMED).describe(domain, replace(plugged(), bindings={A.port: binding}))) == reach


def rule(action, match="", direction="out"):
    return f"<rule action='{action}' direction='{direction}'>{match}</rule>"


@pytest.mark.parametrize(
    ("chain", "rules", "stops_it"),
    [
        ("ipv4-ip", rule("return", "<ip srcipaddr='$IP'/>") + rule("drop"), False),
        ("root", rule("accept", "<mac protocolid='ipv4'/>") + rule("drop"), True),
        ("root", rule("accept", "<mac protocolid='ipv6'/>") + rule("drop"), False),
        ("root", rule("accept", "<later-protocol/>") + rule("drop"), False),
        ("root", rule("drop", direction="in"), False),
        ("root", rule("drop", "<ipv6 protocol='udp'/>"), False),
        ("ipv6-ip", rule("return", "<ipv6 srcipaddr='$IPV6'/>") + rule("drop"), True),
    ],
)
def test_a_filter_counts_for_ipv6_only_if_it_checks_or_drops_that(chain, rules, stops_it):
    known = {"top": "<filter><filterref filter='own'/></filter>", "own": f"<filter chain='{chain}'>{rules}</filter>"}
    assert Filters(known.get).checks_ipv6("top") == stops_it


@pytest.mark.parametrize("bridge", ["br0", "unnamed"])
def test_a_filter_for_ipv4_alone_closes_only_the_subnets_of_ipv6(bridge):
    (domain := guest(f"bridge='{bridge}'")).nics[0].is_filtered = True
    said = open_on(Describer("h", NAMED).describe(domain, Surroundings()))
    subnets = [
        {"subnet": "four", "network": "plain", "cidr": "10.1.0.0/24"},
        {"subnet": "six", "network": "plain", "cidr": "fd00:1::/64"},
        {"subnet": "loose", "cidr": "10.2.0.0/24"},
    ]
    desk = Desk(rows(hosts=[host_row("hv1")], subnets=subnets))
    desk.connect("hv1")
    desk.report("hv1", rows(hosts=[host_row("hv1") | {"unfiltered": said}]))
    desk.settle()
    outcomes = [desk.provision(each["subnet"], subnet=each["subnet"]).outcome for each in subnets]
    assert outcomes == ["created", "refused", "created"]
