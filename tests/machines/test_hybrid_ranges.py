"""Under the hybrid firewall, a port's allowed addresses are in the table that guards against ARP spoofing."""

import pytest

from rollcall.agent.machines.network import pairs
from rollcall.agent.machines.network.ovs import Plug, Switch, SwitchView
from rollcall.agent.machines.programs import ProgramFailed

MAC = "fa:16:3e:58:aa:2d"
FLOWS = """
 table=24, priority=2,arp,in_port=3,arp_spa=198.51.100.5 actions=resubmit(,25)
 table=24, priority=2,arp,in_port=3,arp_spa=10.244.0.0/16 actions=resubmit(,25)
"""


def test_a_range_is_read_under_the_hybrid_firewall(monkeypatch):
    monkeypatch.setattr(Switch, "_flows", lambda _, bridge, table: FLOWS if table == 24 else "")
    plug = Plug("qvo1", "br-int", False, 3, 7, "port", "vm", MAC, "network", {})
    Switch("unix:unused.sock", 1).read_allowed(SwitchView(plugs=[plug]))
    assert plug.ranges == f"10.244.0.0/16,{MAC}"


VRRP, PORT = "00:00:5e:00:01:33", "a1167426-193f-4feb-a2ba-da262acb04c4"
OWN = {(MAC, "198.51.100.5"), (MAC, "10.244.0.0/16")}
ARP = FLOWS + " table=24, priority=2,arp,in_port=3,arp_spa=198.51.100.29 actions=resubmit(,25)\n"
LINK_LOCAL = " table=24, priority=2,icmp6,in_port=3,icmp_type=136,nd_target=fe80::1 actions=resubmit(,59)\n"


def read(monkeypatch, guards, macs, rules):
    """`rules` are the pairs in iptables, or None if it cannot be run."""

    def save(command, _):
        if rules is None:
            raise ProgramFailed("no such program", 127)
        return "".join(
            f"-A neutron-openvswi-s{PORT[:10]} {'' if source in pairs.WORLD else f'-s {source} '}-m mac --mac-source "
            f'{mac.upper()} -m comment --comment "Allow traffic from defined IP/MAC pairs." -j RETURN\n'
            for mac, source in rules
            if (":" in source) == ("6" in command[0])
        ).encode()

    senders = "".join(f" table=25, priority=2,in_port=3,dl_src={mac} actions=resubmit(,30)\n" for mac in macs)
    monkeypatch.setattr(Switch, "_flows", lambda _, bridge, table: {24: guards, 25: senders}.get(table, ""))
    monkeypatch.setattr(pairs, "run", save)
    plug = Plug("qvo1", "br-int", False, 3, 7, PORT, "vm", MAC, "network", {})
    Switch("unix:unused.sock", 1).read_allowed(SwitchView(plugs=[plug]))
    return plug


def test_a_pairs_own_mac_is_read_under_the_hybrid_firewall(monkeypatch):
    plug = read(monkeypatch, ARP + LINK_LOCAL, (MAC, VRRP), {*OWN, (VRRP, "198.51.100.29/32"), (MAC, "fe80::1/128")})
    assert plug.allowed == {(MAC, "198.51.100.5"), (VRRP, "198.51.100.29")}
    assert (plug.ranges, plug.exact_pairs, plug.unpaired) == (f"10.244.0.0/16,{MAC}", True, "")


@pytest.mark.parametrize(("guards", "world"), [("", "0.0.0.0/0"), (FLOWS, "::/0")])
def test_a_pair_for_the_whole_world_is_read(monkeypatch, guards, world):
    plug = read(monkeypatch, guards, [MAC], {*OWN, (MAC, world)})
    assert f"{world},{MAC}" in plug.ranges.split() and plug.allowed == {(MAC, "198.51.100.5")} and plug.exact_pairs
    assert read(monkeypatch, guards, [MAC], None).unpaired == "/0"


def test_a_port_with_no_address_is_not_opened_to_the_world(monkeypatch):
    guards = " table=24, priority=2,arp,in_port=3,arp_spa=198.51.100.29 actions=resubmit(,25)\n" + LINK_LOCAL
    plug = read(monkeypatch, guards, (MAC, VRRP), {(VRRP, "198.51.100.29"), (MAC, "0.0.0.0/0"), (MAC, "::/0")})
    assert (plug.allowed, plug.ranges, plug.exact_pairs) == ({(VRRP, "198.51.100.29")}, "", True)


@pytest.mark.parametrize("rules", [None, set(), OWN, {*OWN, (VRRP, "198.51.100.30")}])
def test_a_mac_that_iptables_does_not_explain_is_named(monkeypatch, rules):
    plug = read(monkeypatch, ARP + LINK_LOCAL, (MAC, VRRP), rules)
    assert (plug.unpaired, plug.exact_pairs) == (VRRP, False) and (MAC, "198.51.100.29") in plug.allowed


def test_a_plain_port_needs_no_iptables(monkeypatch):
    assert read(monkeypatch, ARP + LINK_LOCAL, [MAC], None).exact_pairs
