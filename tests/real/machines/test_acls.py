"""Security groups' rules, as neutron's own code words them, read from real OVN."""

import json

from rollcall.backup.openstack.repair.evidence import Evidence
from tests.real.machines.cluster import Site
from tests.real.machines.remote import RemoteMachine
from tests.real.machines.test_network import A, one, ovn

__all__ = ["ovn"]

GROUP = "d0c5b465-f64c-4de2-a8e8-64ea00c9e96f"
NAME = f"pg_{GROUP}".replace("-", "_")
NEUTRON = """
import collections, json, sys
from neutron.common.ovn import acl
rule = collections.defaultdict(type(None), json.loads(sys.argv[2]))
print(acl._add_sg_rule_acl_for_port_group(sys.argv[1], True, rule)["match"])
"""


def add_rule(ovn, name, **rule):
    rule |= {"id": name, "direction": "ingress", "ethertype": "IPv4"}
    match = ovn.run("/usr/bin/python3", "-c", NEUTRON, NAME, json.dumps(rule)).strip()
    columns = "direction=to-lport", "priority=1002", "action=allow-related", f"match={json.dumps(match)}"
    ids = f'external_ids:"neutron:security_group_rule_id"={name}'
    ovn.run("ovn-nbctl", "--id=@a", "create", "ACL", *columns, ids, "--", "add", "Port_Group", NAME, "acls", "@a")
    return match


def test_a_groups_rules_are_followed_and_reach_the_export(ovn):
    ssh, ping = f"{GROUP},ssh,ingress,4,6,22,23,@{GROUP}", f"{GROUP},ping,ingress,4,1,8,,10.0.0.0/8"
    with RemoteMachine(ovn, "switch", {"type": "ovn"}) as machine:

        def reported():
            return one(machine.whole(), "ips", ip=A.ip).get("acls", "").split()

        ovn.run("ovn-nbctl", "set", "Logical_Switch_Port", A.port, f'external_ids:"neutron:security_group_ids"={GROUP}')
        assert reported() == []
        ovn.run("ovn-nbctl", "pg-add", NAME, A.port)
        assert reported() == [GROUP]
        match = add_rule(ovn, "ssh", protocol="tcp", port_range_min=22, port_range_max=23, remote_group_id=GROUP)
        add_rule(ovn, "ping", protocol="icmp", port_range_min=8, normalized_cidr="10.0.0.0/8")
        assert reported() == [GROUP, ping, ssh]
        ovn.run("ovn-nbctl", "acl-del", NAME, "to-lport", "1002", match)
        assert reported() == [GROUP, ping]
        with Site({ovn: {"kind": "switch", "sources": [{"type": "ovn"}]}}) as site:
            site.run("export", "--format", "csv", "--out", site.folder / "export")
            assert Evidence(site.folder / "export").acls == [f"{GROUP} {ping}"]
        ovn.run("ovn-nbctl", "pg-del", NAME)
        assert reported() == []
