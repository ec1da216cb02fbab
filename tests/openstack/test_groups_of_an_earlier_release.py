"""0.5.0 did not mark the groups that it made for unseen members."""

import pytest

from rollcall.backup.openstack.repair.work import derived_id
from tests.openstack.samples import dump_text
from tests.openstack.test_routers import with_row
from tests.openstack.test_understood import statements


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/rule-outlasts-a-deleted-member.md")
def test_a_rule_that_a_repair_made_for_an_unseen_member_ends_once_no_port_has_that_address(complete, repair):
    port, project = complete.one("ports", vm=complete.vm("steady")), complete.one("vms", name="steady")["project"]
    group, free = derived_id("earlier"), "198.51.100.29"
    complete.change("ports", {"port": port["port"]}, firewall=f"{port['firewall']} ingress,4,,,,{free}")
    rule = f"'{project}','{derived_id(group)}','{group}',NULL,'ingress','IPv4',NULL,NULL,NULL,'{free}/32',901,NULL"
    text = with_row(dump_text(), "securitygroups", f"'{project}','{group}','recovered',900,1")
    text = with_row(text, "securitygrouprules", rule)
    script, _ = repair(complete, with_row(text, "securitygroupportbindings", f"'{port['port']}','{group}'"))
    assert statements(script, "DELETE FROM `neutron`.`securitygroupportbindings`", port["port"], group)
