"""What nothing runs on is named, and is not said to be up."""

import re

import pytest

from tests.openstack.samples import section
from tests.openstack.tenants import IDS, Tenants, dump_text
from tests.openstack.test_differences import ipv4
from tests.openstack.test_kept_from_the_dump import DEFAULT, add_rule
from tests.openstack.test_routers import with_floating, with_row
from tests.openstack.test_understood import statements


def test_a_floating_ip_that_no_router_has_is_named(complete, repair):
    assert "  floating IP f, which leads nowhere" in section(repair(complete, with_floating("NULL"))[1], "Kept as in")


def test_a_port_from_ovn_is_active_only_if_it_is_up_there(tmp_path, repair):
    cloud = Tenants(tmp_path / "export")
    cloud.port("virtual")["up"], cloud.port("tagged")["up"] = False, True
    cloud.save()
    script, _ = repair(cloud, dump_text(), northbound=cloud.copy)
    for port, status in (("virtual", "'DOWN'"), ("tagged", "'ACTIVE'")):
        assert statements(script, "INTO `neutron`.`ports`", IDS[port], status)


@pytest.mark.parametrize(("is_up", "power"), [(True, "running"), (False, "running"), (True, "stopped")])
def test_so_is_one_that_the_dump_has(tmp_path, repair, is_up, power):
    cloud = Tenants(tmp_path / "export")
    port = cloud.one("ports", vm=cloud.vm("steady"))["port"]
    cloud.change("vms", {"name": "steady"}, power=power)
    cloud.in_ovn("Logical_Switch_Port", port)["up"] = is_up
    cloud.save()
    wanted, other = ("ACTIVE", "DOWN") if is_up and power == "running" else ("DOWN", "ACTIVE")
    text = re.sub(rf"(?m)^(\(.*'{port}'.*,1,)'ACTIVE'(.*compute:)", rf"\1'{other}'\2", dump_text())
    assert statements(repair(cloud, text, northbound=cloud.copy)[0], f"`ports` SET `status` = '{wanted}'", port)


def test_the_groups_to_which_a_newer_rule_may_belong_are_named(complete, repair):
    port = add_rule(complete, "steady", "ingress,4,6,22,22,")
    report = repair(complete)[1]
    assert [line for line in section(report, "Ports whose host enforces") if port in line and DEFAULT in line]
    assert "Security groups as such" in report


@pytest.mark.parametrize("is_listed", [True, False])
def test_a_newer_port_on_no_host_gets_a_stand_in_and_no_lasting_rule(complete, repair, is_listed):
    """Such a rule would admit whoever is given its address next. And an appliance may need DHCP's entry."""
    ip, mac = "198.51.100.29", "fa:16:3e:00:00:29"
    about = {"host": "net1", "state": "reserved", "source": "agent:net1", "witness": "true"}
    complete.add("ips", subnet=ipv4(complete, "steady")["subnet"], ip=ip, mac=mac, **about)
    rules = complete.one("ports", vm=complete.vm("steady"))["firewall"]
    complete.change("ports", {"owner": ""}, firewall=rules.replace("@self", f"@self+{ip}", int(is_listed)))
    script, report = repair(complete)
    assert mac in "".join(section(report, "Stand-in ports")) and not statements(script, "`securitygrouprules`")


def test_a_dns_server_from_ovn_is_named_also_if_the_dump_had_another(tmp_path, repair):
    cloud = Tenants(tmp_path / "export")
    cloud.change("hosts", {"host": "controller"}, default_dns="")
    text = with_row(dump_text(), "dnsnameservers", f"'192.0.2.39','{IDS['blue4']}',0")
    assert f"Subnet {IDS['blue4']} gets DNS server" in repair(cloud, text, northbound=cloud.copy)[1]


def test_a_volume_that_went_with_its_vm_is_named_while_that_is_kept(complete, repair):
    vm = complete.vm("mover")
    volume = complete.one("attachments", vm=vm)["volume"]
    for table in ("vms", "ports", "attachments"):
        complete.change(table, {"vm": vm}, state="absent", source="backup")
    assert volume not in "".join(section(repair(complete)[1], "Kept as"))
    complete.change("volumes", {"volume": volume}, state="absent", source="backup")
    assert volume in "".join(section(repair(complete)[1], "Kept as"))
