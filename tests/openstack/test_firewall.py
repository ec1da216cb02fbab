"""Flows in the form that neutron's Open vSwitch firewall writes. tests/real/cloud reads real ones."""

from rollcall.agent.machines.network.firewall import MAX_MEMBERS, rules_by_port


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


def test_a_group_is_told_by_a_sample_of_its_members():
    flows = "".join(flow(f"ip,reg6=0x1,nw_src=10.0.0.{n}", "conjunction(9,1/2)", priority=70) for n in range(40))
    flows += flow("ip,reg5=0x5", "conjunction(9,2/2)", priority=70) + flow("conj_id=9,ip,reg5=0x5", priority=70)
    flows += flow("ipv6,reg5=0x5", "conjunction(17,2/2)", priority=70)  # A group with no such address.
    sample = "+".join(f"10.0.0.{n}" for n in range(MAX_MEMBERS))
    assert rules_by_port(flows, {5: {("mac", "10.0.0.39")}}) == {5: f"ingress,4,,,,@self+{sample}+more"}
    assert rules_by_port(flows) == {5: f"ingress,4,,,,@{sample}+more"}


def test_no_rules_differs_from_rules_that_cannot_be_read():
    assert rules_by_port(flow("ip,reg5=0x5", "drop", priority=40) + flow("tcp,reg5=0x6,tp_src=53")) == {5: "none"}
    assert rules_by_port("".join(flow(f"tcp,reg5=0x5,tp_dst={n}") for n in range(2, 4000, 2))) == {}
