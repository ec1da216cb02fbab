"""Flows in the form that neutron's Open vSwitch firewall writes. tests/real/cloud reads real ones."""

import random
from ipaddress import ip_network

import pytest

from rollcall.agent.machines.network.firewall import MAX_MEMBERS, apart, rules_by_port
from rollcall.model.members import pack, unpack


def flow(match, actions="output:5", table=82, priority=77):
    states = ("+est-rel-rpl", "+new-est")
    return "".join(
        f" cookie=0x1, table={table}, priority={priority},ct_state={s},{match} actions={actions}\n" for s in states
    )


def test_blocks_of_ports_are_joined_into_the_rules_that_made_them():
    flows = flow("tcp,reg5=0x5,nw_src=10.0.0.0/8,tp_dst=0x1f40/0xfff8") + flow(
        "tcp,reg5=0x5,nw_src=10.0.0.0/8,tp_dst=8008"
    )
    flows += flow("icmp6,reg5=0x5,icmp_type=128") + flow("ip,reg5=0x5,nw_proto=112", "resubmit(,73)", table=72)
    assert rules_by_port(flows) == {5: "egress,4,112,,, ingress,4,6,8000,8008,10.0.0.0/8 ingress,6,58,128,,"}


def test_a_group_is_told_by_all_its_members():
    flows = "".join(flow(f"ip,reg6=0x1,nw_src=10.0.0.{n}", "conjunction(9,1/2)", priority=70) for n in range(40))
    flows += flow("ip,reg5=0x5", "conjunction(9,2/2)", priority=70) + flow("conj_id=9,ip,reg5=0x5", priority=70)
    flows += flow("ipv6,reg5=0x5", "conjunction(17,2/2)", priority=70)  # A group with no such address.
    sample = "+".join(f"10.0.0.{n}" for n in range(MAX_MEMBERS))
    rest = pack(ip_network(f"10.0.0.{n}") for n in range(MAX_MEMBERS, 40))
    assert rules_by_port(flows, {5: {("mac", "10.0.0.39")}}) == {
        5: f"ingress,4,,,,@self+{sample}+{rest} ingress,6,,,,@"
    }
    assert rules_by_port(flows) == {5: f"ingress,4,,,,@{sample}+{rest} ingress,6,,,,@"}


@pytest.mark.parametrize("texts", [["0.0.0.0/0", "10.0.0.0/8", "10.0.0.0", "255.255.255.255"], ["::1", "fd00::/64"]])
def test_packed_members_come_back_whole_or_not_at_all(texts):
    ranges = list(map(ip_network, texts))
    word, version = pack(reversed(ranges)), str(ranges[0].version)
    assert unpack(word, version) == ranges
    with pytest.raises(ValueError, match="cut off"):
        unpack(word[:-8], version)


@pytest.mark.parametrize(("count", "is_cut"), [(10_000, False), (40_000, True)])
def test_only_a_group_that_no_field_could_hold_is_cut_short(count, is_cut):
    members = (ip_network(n) for n in random.Random(0).sample(range(10 << 24, 11 << 24), count))
    flows = "".join(flow(f"ip,reg6=0x1,nw_src={each}", "conjunction(9,1/2)", priority=70) for each in members)
    (rules,) = rules_by_port(flows + flow("ip,reg5=0x5", "conjunction(9,2/2)", priority=70)).values()
    assert rules.endswith("+more") == is_cut


def test_no_rules_differs_from_rules_that_cannot_be_read():
    assert rules_by_port(flow("ip,reg5=0x5", "drop", priority=40) + flow("tcp,reg5=0x6,tp_src=53")) == {5: "none"}
    assert rules_by_port("".join(flow(f"tcp,reg5=0x5,tp_dst={n}") for n in range(2, 4000, 2))) == {}


def test_a_port_admits_only_the_members_of_its_own_vlans_list():
    members = (f"ip,reg6={vlan:#x},nw_src=10.0.0.{vlan}" for vlan in (2, 16))
    flows = "".join(flow(each, "conjunction(9,1/2)", priority=70) for each in members)
    flows += "".join(flow(f"ip,reg5={port:#x}", "conjunction(9,2/2)", priority=70) for port in (5, 6, 7))
    found = rules_by_port(flows, vlans={5: 16, 6: 3})
    assert found == {5: "ingress,4,,,,@10.0.0.16", 6: "none ingress,4,,,,@", 7: "ingress,4,,,,@10.0.0.2+10.0.0.16"}


def test_a_rule_that_admits_nobody_is_no_part_of_the_firewall():
    assert apart("none ingress,6,,,,@ stateless") == ("none stateless", "ingress,6,,,,@")
    assert apart("ingress,4,,,,@self+10.0.0.1") == ("ingress,4,,,,@self+10.0.0.1", "")
