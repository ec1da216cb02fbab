"""0.5.0 did not mark the groups that it made for unseen members."""

import pytest

from rollcall.openstack.repair.work import derived_id
from tests.openstack.samples import dump_text
from tests.openstack.test_routers import with_row
from tests.openstack.test_understood import statements


@pytest.mark.parametrize(("direction", "may_be_for_a_member"), [("ingress", True), ("egress", False)])
def test_nobody_gets_an_address_that_a_repair_admitted_for_an_unseen_member(
    complete, repair, direction, may_be_for_a_member
):
    """Only the default group's ingress names a group."""
    port, project = complete.one("ports", vm=complete.vm("steady")), complete.one("vms", name="steady")["project"]
    group, free = derived_id("earlier"), "198.51.100.29"
    complete.change("ports", {"port": port["port"]}, firewall=f"{port['firewall']} {direction},4,,,,{free}")
    rule = f"'{project}','{derived_id(group)}','{group}',NULL,'{direction}','IPv4',NULL,NULL,NULL,'{free}/32',901,NULL"
    text = with_row(dump_text(), "securitygroups", f"'{project}','{group}','recovered',900,1")
    text = with_row(text, "securitygrouprules", rule)
    script, _ = repair(complete, with_row(text, "securitygroupportbindings", f"'{port['port']}','{group}'"))
    assert bool(statements(script, "INTO `neutron`.`ipamallocations`", f"'{free}'")) == may_be_for_a_member
