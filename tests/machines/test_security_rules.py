"""Security rules in the forms that neutron writes for iptables. tests/real reads real ones."""

import pytest

from rollcall.agent.machines.network import hybrid

PORT = "a1167426-1"
SETS = "create NIPv4web hash:net family inet\nadd NIPv4web 10.0.0.2\nadd NIPv4web 10.0.0.1\ncreate NIPv4none hash:net\n"


def table(*ingress):
    fixed = ['-m state --state RELATED,ESTABLISHED -m comment --comment "Known -s sessions." -j RETURN']
    last = ["-m state --state INVALID -j DROP", "-j neutron-openvswi-sg-fallback"]
    chains = {"i": [*fixed, *ingress, *last], "o": ["-p ipv6-icmp -j RETURN", *fixed, *last]}
    return "".join(f"-A neutron-openvswi-{side}{PORT} {rule}\n" for side, rules in chains.items() for rule in rules)


@pytest.mark.parametrize(
    ("line", "rules"),
    [
        ("-j RETURN", "ingress,4,,,,"),
        ("-s 10.0.0.0/8 -p udp -m udp -m multiport --dports 5:9 -j RETURN", "ingress,4,17,5,9,10.0.0.0/8"),
        (
            "-p tcp -m tcp --dport 22 -m set --match-set NIPv4web src -j RETURN",
            "ingress,4,6,22,22,@self+10.0.0.1+10.0.0.2",
        ),
        ("-p icmp -m icmp --icmp-type 8 -j RETURN", "ingress,4,1,8,,"),
        ("-p icmp -m icmp --icmp-type 3/0 -j RETURN", "ingress,4,1,3,0,"),
        ("-p 112 -j RETURN", "ingress,4,112,,,"),
        ("-m set --match-set NIPv4none src -j RETURN", "none ingress,4,,,,@"),
        ("-d 10.0.0.1/32 -p udp -m udp --sport 67 --dport 68 -j RETURN", "none"),
        ("-m set --match-set NIPv4unread src -j RETURN", None),
        ("! -s 10.0.0.0/8 -j RETURN", None),
        ("-p tcp -m tcp --tcp-flags SYN SYN -j RETURN", None),
        ("-p tcp -j DROP", None),
    ],
)
def test_a_chain_is_read_whole_or_not_at_all(line, rules):
    assert hybrid.rules_by_port([table(line), table()], SETS, {PORT: {"10.0.0.1"}}).get(PORT) == rules


def test_a_missing_chain_is_not_taken_for_an_empty_one():
    assert hybrid.rules_by_port([table(), ""], "", {PORT: set()}) == hybrid.rules_by_port([], "", {PORT: set()}) == {}


def test_a_port_without_port_security_says_so():
    rule = f"-A neutron-openvswi-FORWARD -m physdev --physdev-out tap{PORT}9 --physdev-is-bridged -j ACCEPT\n"
    assert hybrid.rules_by_port([rule, ""], "", {PORT: set()}) == {PORT: "off"}
