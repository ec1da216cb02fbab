"""What an agent reads in the namespaces of neutron's routers."""

import json

import pytest

from rollcall.agent.machines.network import namespaces, routers, service_ports
from rollcall.agent.machines.network.ovs import Plug, SwitchView
from rollcall.agent.machines.programs import ProgramFailed
from rollcall.agent.machines.source import Reading, fields_of

RULES = b"""*nat
:neutron-l3-agent-float-snat - [0:0]
-A neutron-l3-agent-OUTPUT -d 203.0.113.20/32 -j DNAT --to-destination 10.0.0.5
-A neutron-l3-agent-PREROUTING -d 203.0.113.20/32 -j DNAT --to-destination 10.0.0.5
-A neutron-l3-agent-PREROUTING -d 203.0.113.21/32 -i rfp-1 -j DNAT --to-destination 10.0.0.6
-A neutron-l3-agent-PREROUTING -d 169.254.169.254/32 -i qr-+ -p tcp -m tcp --dport 80 -j REDIRECT --to-ports 9697
-A neutron-l3-agent-pf-1 -d 203.0.113.22/32 -p tcp -m tcp --dport 2222 -j DNAT --to-destination 10.0.0.7:22
-A neutron-l3-agent-pf-2 -d 203.0.113.22/32 -p udp -m udp --dport 40:50 -j DNAT --to-destination 10.0.0.7:60-70/40
-A neutron-l3-agent-snat -o qg-1 -j SNAT --to-source 203.0.113.2 --random-fully
"""
ROUTES = [
    {"dst": "default", "gateway": "203.0.113.1"},
    {"dst": "default", "gateway": "10.0.0.9", "table": "167772161"},
    {"dst": "default", "gateway": "fe80::1"},
    {"dst": "default", "gateway": "fd00::1"},
    {"dst": "10.0.0.0/24"},
    {"dst": "10.9.0.0/24", "nexthops": [{"gateway": "10.0.0.2"}, {"gateway": "10.0.0.3"}]},
]


@pytest.fixture
def savers(monkeypatch):
    """What each kind of iptables prints. One that is not listed is not installed."""
    printed = {"iptables-save": RULES}

    def run(command, _):
        if "route" in command:
            return json.dumps(ROUTES).encode()
        if command[-1] not in printed:
            raise ProgramFailed("not installed", 1)
        return printed[command[-1]]

    monkeypatch.setattr(routers, "run", run)
    monkeypatch.setattr(routers, "_last", {})
    return printed


def read(**addresses):
    return routers.read(addresses, 60)


def test_routers_that_take_turns_are_counted_until_all_have_been_read_again(savers, monkeypatch):
    read(a=["10.0.0.1"], b=["10.0.1.1"])
    monkeypatch.setattr(routers, "_SCAN_S", -1)
    routers.reread()
    assert [(read(a=["10.0.0.1"], b=["10.0.1.1"]), routers.outdated())[1] for _ in range(2)] == [1, 0]


def test_translations_and_routes(savers):
    found = read(a=["10.0.0.1"])["a"]
    assert found["nat"].split() == [
        "203.0.113.20,10.0.0.5",
        "203.0.113.21,10.0.0.6",
        "203.0.113.22,10.0.0.7,tcp,2222,22",
        "203.0.113.22,10.0.0.7,udp,40-50,60-70",
        "snat",
    ]
    assert found["routes"] == "0.0.0.0/0,203.0.113.1 10.9.0.0/24,10.0.0.2 10.9.0.0/24,10.0.0.3 ::/0,fd00::1"


def test_the_wrong_kind_of_iptables_does_not_pass_for_no_rules(savers):
    savers["iptables-save"] = b""
    assert read(a=["10.0.0.1"]) == {"a": {}}
    savers["iptables-nft-save"] = RULES
    assert read(a=["10.0.0.1"])["a"]["nat"]


def test_routers_take_turns_and_a_changed_one_goes_first(savers, monkeypatch):
    def having_nat(**changed):
        found = read(**{name: ["10.0.0.1"] for name in "abc"} | changed)
        return "".join(name for name in found if found[name].get("nat"))

    monkeypatch.setattr(routers, "_SCAN_S", -1)
    assert [having_nat() for _ in range(3)] == ["a", "ab", "abc"]
    savers["iptables-save"] = b":neutron-l3-agent-float-snat - [0:0]\n"
    assert [having_nat(c=["10.0.0.2"]) for _ in range(3)] == ["ab", "b", ""]


@pytest.mark.parametrize("active", [True, False])
def test_a_redundant_routers_lists_go_with_a_port_that_the_repair_compares(savers, monkeypatch, active):
    def ip(command, _):
        own = {"ha-1": ["169.254.192.5"], "qg-1": ["203.0.113.2"] * active} if "--net=/qrouter-1" in command else {}
        return json.dumps([{"ifname": name, "addr_info": [{"local": each} for each in own[name]]} for name in own])

    monkeypatch.setattr(namespaces, "named", lambda: [namespaces.Namespace("qrouter-1", "/qrouter-1")])
    monkeypatch.setattr(namespaces, "run", ip)
    monkeypatch.setattr(service_ports.witnesses, "add_surroundings", lambda *_, **__: None)
    plugs = [Plug(name, "br-int", True, 1, 7, name, "", "", "n", {}) for name in ("ha-1", "qg-1")]
    service_ports.add_switch(reading := Reading("net1"), SwitchView(plugs=plugs), 60)
    assert [row["device"] for row in fields_of(reading.tables, "ips") if "nat" in row] == ["qg-1"] * active
