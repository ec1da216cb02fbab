"""What has changed since the dump does not come back unannounced."""

import re

import pytest

from tests.openstack.samples import dump_text, locked, section
from tests.openstack.test_as_it_runs import rest_on
from tests.openstack.test_differences import ipv4, leave_out_hv2
from tests.openstack.test_understood import OTHER, edited, groups_of, port_of, statements


def in_state(export, name, state):
    return edited(rf"(?m)^(\(.*)'(?:active|stopped)'(.*'{name}'.*'{export.vm(name)}')", rf"\1'{state}'\2")


def lost(report):
    return "\n".join(section(report, "Not recovered"))


@pytest.mark.parametrize("state", ["shelved", "soft-delete"])
def test_a_stopped_domain_is_in_no_state_in_which_nova_erases_it(complete, repair, state):
    vm = complete.vm("dozer")
    script, report = repair(complete, in_state(complete, "dozer", state))
    assert statements(script, vm, "`vm_state` = 'stopped'") and vm in lost(report)


@pytest.mark.parametrize("state", ["shelved", "soft-delete"])
def test_nova_erases_nothing_on_a_host_that_was_left_out(complete, repair, state):
    vm, text = complete.vm("holder"), in_state(complete, "holder", state)
    leave_out_hv2(complete)
    assert statements(repair(complete, text)[0], vm, "`vm_state` = 'error'")


@pytest.mark.parametrize("saved", ["", "true"])
def test_a_stopped_domain_stays_suspended_only_with_its_saved_memory(complete, repair, saved):
    complete.change("vms", {"vm": (vm := complete.vm("dozer"))}, saved=saved)
    script, _ = repair(complete, in_state(complete, "dozer", "suspended"))
    assert bool(statements(script, vm, "`vm_state` = 'stopped'")) == (not saved)


def test_a_vm_that_was_being_built_gets_what_nova_writes_at_its_launch(complete, repair):
    vm = complete.vm("steady")
    assert not statements(repair(complete)[0], vm)
    text = edited(rf"(?m)^(\(.*)'2027[^']*'(,NULL,'steady'.*'{vm}')", r"\1NULL\2")
    script, report = repair(complete, re.sub(rf"'\[.*ovs_interfaceid.*\]'(,'{vm}')", r"'[]'\1", text))
    assert statements(script, vm, "`launched_at` = '2027", "'/dev/vda'") and vm not in locked(report)
    assert statements(script, vm, "INTO `nova`.`block_device_mapping`", "'/dev/vda'")
    assert statements(script, vm, "`instance_info_caches`", port_of(complete, "steady"))


@pytest.mark.parametrize("base", ["", OTHER], ids=["raw", "qcow2"])
def test_a_rebuilt_vm_keeps_its_hardware(complete, repair, base):
    vm = rest_on(complete, "steady", base)
    complete.change("vms", {"vm": vm}, image=OTHER, firmware="uefi", machine_type="pc-q35-7.2")
    complete.change("ports", {"vm": vm}, model="e1000")
    script, report = repair(complete)
    written = [line.split("'")[3:6:2] for line in statements(script, vm, "INTO `nova`.`instance_system_metadata`")]
    wanted = {"hw_vif_model": "e1000", "hw_firmware_type": "uefi", "hw_machine_type": "pc-q35-7.2"}
    if base:
        wanted |= {"base_image_ref": OTHER, "min_disk": "1", "disk_format": "raw", "container_format": "bare"}
    assert dict(written) == {f"image_{key}": value for key, value in wanted.items()} and vm not in locked(report)
    assert statements(script, vm, "DELETE", "'image_hw_cdrom_bus'")


def test_a_vm_that_was_rebuilt_with_hardware_that_is_not_restored_is_locked(complete, repair):
    rest_on(complete, "steady", OTHER, image=OTHER, features="devices/tpm")
    assert complete.vm("steady") in locked(repair(complete)[1])


DEFAULT = "d0c5b465-f64c-4de2-a8e8-64ea00c9e96f"
BLUE = {"cidr": "198.51.100.0/27"}


def held(report):
    return "\n".join(section(report, "Keep neutron"))


def add_rule(export, name, rule):
    port = export.one("ports", vm=export.vm(name))
    export.change("ports", {"port": port["port"]}, firewall=f"{port['firewall']} {rule}")
    return port["port"]


def rules_written(script, port):
    found = (statements(script, "INTO `neutron`.`securitygrouprules`", group) for group in groups_of(script, port))
    return "\n".join(line for lines in found for line in lines)


def listed_ports(script, port, number):
    """The ports that its new rules admit at this TCP port, by groups that are made for that."""
    groups = re.findall(
        rf"'([\w-]{{36}})', 'ingress', 'IPv4', '6', '{number}', '{number}'", rules_written(script, port)
    )
    rows = (statements(script, "INTO `neutron`.`securitygroupportbindings`", group) for group in groups)
    return {line.split("'")[1] for lines in rows for line in lines}


def with_rows(**rows):
    text = dump_text()
    for table, row in rows.items():
        text = text.replace(f"INSERT INTO `{table}` VALUES\n", f"INSERT INTO `{table}` VALUES\n{row},\n")
    return text


def tcp_rule(group, first, last):
    return f"('p','r{first}','{group}',NULL,'ingress','IPv4','tcp',{first},{last},NULL,901,NULL)"


def test_a_cloud_whose_firewalls_are_as_in_the_dump_gets_no_rule_and_no_warning(complete, repair):
    for vm in complete.rows("vms", state="live"):
        add_rule(complete, vm["name"], "ingress,4,6,80,90,")
    rules = f"{tcp_rule(DEFAULT, 80, 84)},\n{tcp_rule(DEFAULT, 85, 90)}"
    script, report = repair(complete, with_rows(securitygrouprules=rules))
    assert "`securitygrouprules`" not in script and "security group" not in lost(report) and not held(report)
    assert groups_of(script, port_of(complete, "pioneer")) == [DEFAULT]


@pytest.mark.parametrize("name", ["holder", "pioneer"])
def test_a_rule_for_a_newer_group_admits_its_members_and_no_others(complete, repair, name):
    ip = ipv4(complete, "steady")["ip"]
    port = port_of(complete, name)
    complete.change("ports", {"port": port}, firewall=f"egress,4,,,, ingress,4,6,22,22,@{ip}")
    script, report = repair(complete, edited(rf"\('{port_of(complete, 'holder')}','{DEFAULT}'\)", "('other','other')"))
    assert listed_ports(script, port, 22) == {port_of(complete, "steady")} and ip not in rules_written(script, port)
    assert DEFAULT not in rules_written(script, port) and not held(report)


def test_a_port_leaves_a_group_whose_rule_its_host_does_not_enforce(complete, repair):
    port = add_rule(complete, "steady", "ingress,4,6,80,80,")
    rules = f"{tcp_rule('desk', 80, 80)},\n{tcp_rule('desk', 3389, 3389)}"
    text = with_rows(
        securitygroups="('p','desk','desk',900,1)",
        securitygroupportbindings=f"('{port}','desk')",
        securitygrouprules=rules,
    )
    script, report = repair(complete, text)
    assert statements(script, "DELETE", port, "'desk'") and "3389" in lost(report) and not held(report)
    assert "'80', '80'" in rules_written(script, port) and "'3389'" not in script


def test_a_rule_that_its_groups_listed_members_lack_is_deleted(complete, repair):
    script, report = repair(complete, with_rows(securitygrouprules=tcp_rule(DEFAULT, 3389, 3389)))
    assert statements(script, "DELETE", "`securitygrouprules`", "'r3389'") and "r3389" in lost(report)
    assert complete.vm("steady") not in locked(report) and not statements(script, port_of(complete, "steady"))


@pytest.mark.parametrize(("name", "firewall"), [("steady", "ingress,4,6,80,80,"), ("dozer", "")])
def test_a_port_that_has_left_a_group_is_admitted_no_more(complete, repair, name, firewall):
    port, usual = port_of(complete, name), locked(repair(complete)[1])
    complete.list_members(without=port)
    complete.change("ports", {"port": port}, firewall=firewall)
    script, report = repair(complete)
    assert statements(script, "DELETE", port, DEFAULT) and not held(report)
    assert locked(report) - usual == (set() if firewall else {complete.vm(name)} - usual)
    assert groups_of(script, port_of(complete, "pioneer")) == [DEFAULT]


def test_port_security_that_was_switched_on_stays_on(complete, repair):
    port = port_of(complete, "steady")
    script, _ = repair(complete, edited(rf"\('{port}',1\)", f"('{port}',0)"))
    assert statements(script, port, "`port_security_enabled` = 1")


def test_a_port_whose_security_was_switched_off_is_held(complete, repair):
    complete.isolate("@unrestored")
    port = port_of(complete, "steady")
    complete.change("ports", {"port": port}, firewall="off")
    _, report = repair(complete, edited(rf"\('{port}','{DEFAULT}'\)", "('other','other')"))
    assert complete.vm("steady") in locked(report) and port in held(report)


@pytest.mark.parametrize(("groups", "is_held"), [("none", False), (OTHER, True)])
def test_under_ovn_a_port_gets_the_groups_that_it_has(complete, repair, groups, is_held):
    complete.isolate("@unrestored", when=is_held)
    port = port_of(complete, "steady")
    complete.change("ports", {"port": port}, firewall="", security_groups=groups)
    script, report = repair(complete)
    assert (complete.vm("steady") in locked(report)) == is_held != bool(statements(script, "DELETE", port, DEFAULT))


@pytest.mark.parametrize("name", ["steady", "pioneer"])
def test_a_port_that_is_cut_off_stays_so(complete, repair, name):
    port = port_of(complete, name)
    complete.change("ports", {"port": port}, cut_off="true")
    script, report = repair(complete)
    assert statements(script, port, "`admin_state_up` = 0") and port in lost(report)


def test_a_newer_gateway_is_kept_and_is_in_no_pool(complete, repair):
    assert not statements(repair(complete)[0], "UPDATE `neutron`.`subnets`")
    complete.change("subnets", BLUE, gateways="198.51.100.29", mtu="1400")
    script, _ = repair(complete)
    assert statements(script, "`gateway_ip` = '198.51.100.29'") and statements(script, "`mtu` = 1400")
    for pool in ("'198.51.100.2', '198.51.100.28'", "'198.51.100.30', '198.51.100.30'"):
        assert len(statements(script, "allocationpools`", pool)) == 2


def test_a_gateway_that_dhcp_names_no_more_is_listed(complete, repair):
    complete.isolate("@unrestored")
    complete.change("subnets", BLUE, from_backup="gateways")
    assert "198.51.100.1," in held(repair(complete)[1])


def test_dhcp_that_was_switched_on_stays_on(complete, repair):
    text = edited("'198.51.100.1',1,", "'198.51.100.1',0,").replace("'blue','ACTIVE',1", "'blue','ACTIVE',0")
    script, _ = repair(complete, text)
    assert statements(script, "`enable_dhcp` = 1") and statements(script, "`networks`", "`admin_state_up` = 1")


def test_vms_in_a_subnet_that_was_made_anew_with_another_size_are_locked(complete, repair):
    complete.isolate("@unrestored")
    complete.change("subnets", BLUE, cidrs="198.51.100.0/24")
    _, report = repair(complete)
    assert complete.vm("steady") in locked(report) and "198.51.100.0/24" in held(report)


@pytest.mark.parametrize("is_enforced", [True, False])
@pytest.mark.parametrize("unpaired", ["", "02:00:00:00:00:01"])
def test_a_pair_that_has_gone_is_removed_or_else_locks_its_vm(complete, repair, is_enforced, unpaired):
    port = complete.one("ports", vm=complete.vm("steady"))
    ranges = f"10.0.0.0/8,{port['mac']}" * is_enforced
    complete.change("ports", {"port": port["port"]}, allowed_ranges=ranges, unpaired=unpaired)
    row = f"INSERT INTO `allowedaddresspairs` VALUES\n('{port['port']}','{unpaired or port['mac']}','10.0.0.0/8');\n"
    text = edited(r"/\*!40000 ALTER TABLE `allowedaddresspairs` DISABLE KEYS \*/;\n", rf"\g<0>{row}")
    script, report = repair(complete, text)
    is_removed = bool(statements(script, "DELETE FROM `neutron`.`allowedaddresspairs`", port["port"], "10.0.0.0/8"))
    assert is_removed == (not is_enforced and not unpaired)
    assert (port["vm"] in locked(report)) == (not is_enforced and bool(unpaired))


def test_a_guest_that_has_only_a_stand_in_stays_in_its_group(complete, repair):
    complete.isolate("@unrestored")
    complete.change("ports", {"port": port_of(complete, "pioneer")}, vif="vhostuser")
    script, report = repair(complete)
    (stand_in,) = (line.split()[1] for line in section(report, "Stand-in"))
    assert groups_of(script, stand_in) == [DEFAULT] and "`securitygrouprules`" not in script


@pytest.mark.parametrize("name", ["steady", "dozer"])
def test_novas_metadata_keeps_no_address_beside_the_one_in_the_firewall(complete, repair, name):
    old, port = ipv4(complete, name), complete.one("ports", vm=complete.vm(name))
    complete.change("ports", {"port": port["port"]}, owned_by="flows", unclaimed=f"{old['ip']},{port['mac']},metadata")
    complete.change("ips", {"ip": old["ip"]}, state="reserved", source="backup")
    complete.add("ips", **old | {"ip": "198.51.100.29"})
    complete.list_members()
    script, report = repair(complete)
    is_dropped = bool(statements(script, "DELETE FROM `neutron`.`ipallocations`", f"'{old['ip']}'"))
    assert is_dropped == (name == "steady") != (f"seems to have {old['ip']} no more" in report)
