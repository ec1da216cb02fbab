"""What a real cloud has beyond the lab's scene is either restored exactly, or locked and listed."""

import re

import pytest

from tests.openstack.samples import Export, dump_text, locked, section

OTHER = "11111111-2222-4333-8444-555555555555"
BINDING = "INTO `neutron`.`ml2_port_bindings`"


def statements(script, *words):
    """Of OpenStack's tables. The repair's own notes on groups name every port."""
    lines = (line for line in script.splitlines() if line[:2] != "--" and "`.`rollcall_admissions`" not in line)
    return [line for line in lines if all(word in line for word in words)]


def port_of(export, name):
    return export.one("ports", vm=export.vm(name))["port"]


def edited(pattern, new):
    text, count = re.subn(pattern, new, dump_text())
    assert count
    return text


@pytest.mark.parametrize("last", ["hv1", "hv2"])
@pytest.mark.parametrize("reason", ["conflict", "moving"])
def test_the_last_reporter_does_not_win(complete, repair, last, reason):
    complete.isolate("@unrestored")
    vm, port = complete.vm("sleeper"), port_of(complete, "sleeper")
    for table in ("vms", "ports"):
        complete.change(table, {"vm": vm}, state="unknown", reason=reason, host=last)
    script, report = repair(complete)
    assert vm in locked(report) and not statements(script, vm, "`host`") and not statements(script, port)


def test_a_newer_vm_in_conflict_is_placed_nowhere_and_keeps_its_address(complete, repair):
    complete.isolate("@unrestored")
    vm = complete.vm("pioneer")
    complete.change("vms", {"vm": vm}, state="unknown", reason="conflict")
    script, report = repair(complete)
    assert not statements(script, vm) and vm in "".join(section(report, "Keep neutron"))
    assert statements(script, "ipamallocations", complete.one("ips", port=port_of(complete, "pioneer"))["ip"])


def test_the_stopped_copy_of_a_resized_vm_is_not_believed_while_its_other_host_is_silent(tmp_path, repair):
    dark = Export("dark", tmp_path / "dark")
    vm = dark.vm("sleeper")
    dark.change("vms", {"vm": vm}, state="live", reason="", source="agent:hv1", host="hv1", power="stopped")
    script, report = repair(dark)
    assert vm in locked(report) and not statements(script, vm, "`host`")


@pytest.mark.parametrize("state", ["active", "rescued"])
def test_a_rescued_vm_keeps_the_volumes_that_its_domain_hides(complete, repair, state):
    vm = complete.vm("dozer")
    complete.change("vms", {"vm": vm}, power="running", rescued="true", unsure="attachments")
    text = edited(rf"(?m)^(\(.*)'active'(.*'dozer'.*'{vm}')", rf"\1'{state}'\2")
    volume = complete.one("attachments", vm=vm)["volume"]
    script, report = repair(complete, text, approve=f"attachment {volume} {vm}")
    assert not statements(script, "`block_device_mapping`", vm) and not statements(script, volume, "'available'")
    assert (vm in locked(report)) == (state != "rescued")


def test_a_vm_with_saved_memory_is_suspended(complete, repair):
    complete.change("vms", {"name": "steady"}, power="stopped", saved="true")
    assert statements(repair(complete)[0], complete.vm("steady"), "'suspended'")


def test_an_unshelved_vm_keeps_its_image(complete, repair):
    complete.change("vms", {"name": "traveller"}, image=OTHER)
    script, report = repair(complete)
    assert not statements(script, OTHER) and OTHER in report


def test_no_port_gets_another_vms_bridge(complete, repair):
    text = edited(rf"(\('{port_of(complete, 'holder')}','hv2','ovs'.*)br-int", r"\1tbr-0a1b2c3d-4")
    (line,) = statements(repair(complete, text)[0], "tbr-")  # nova's copy of that very port.
    assert "`instance_info_caches`" in line and complete.vm("holder") in line


def test_a_trunk_that_has_moved_keeps_its_bridge(complete, repair):
    port = port_of(complete, "mover")
    complete.change("ports", {"port": port}, bridge="tbr-0a1b2c3d-4", features="trunk")
    script, report = repair(complete, edited(rf"(\('{port}','hv1','ovs'.*)br-int", r"\1tbr-0a1b2c3d-4"))
    assert statements(script, BINDING, port, "'hv2'", "tbr-0a1b2c3d-4") and complete.vm("mover") not in locked(report)


@pytest.mark.parametrize(
    "oddity",
    [{"vif": "hostdev"}, {"vif": "vhostuser"}, {"vif": "new"}, {"bridge": "tbr-1"}, {"trunk_parent": OTHER}],
    ids=str,
)
def test_a_newer_port_that_is_no_plain_tap_is_not_bound_as_one(complete, repair, oddity):
    complete.isolate("@unrestored")
    port = complete.one("ports", vm=complete.vm("pioneer"))
    complete.change("ports", {"port": port["port"]}, **oddity)
    script, report = repair(complete)
    assert not statements(script, port["port"]) and port["vm"] in locked(report)
    assert port["mac"] in "".join(section(report, "Stand-in")) and port["port"] in "".join(section(report, "Keep"))
    assert bool(section(report, "Hosts disabled")) == ("vif" in oddity)


def test_passed_through_cards_that_the_dump_has_stay_as_they_are(complete, repair):
    vm, port = complete.vm("steady"), port_of(complete, "steady")
    complete.change("ports", {"port": port}, vif="hostdev", mac="", network="", features="unmatched", firewall="")
    complete.remove("ips", port=port)
    text = edited(rf"(\('{port}','hv1',)'ovs','normal'", r"\1'hw_veb','direct'")
    (copy,) = re.findall(rf"(?m)^.*ovs_interfaceid.*{port}.*$", text)
    text = text.replace(copy, copy.replace('"ovs\\"', '"hw_veb\\"').replace('"normal', '"direct'))
    script, report = repair(complete, text)
    assert not statements(script, port) and vm not in locked(report)


@pytest.mark.parametrize(
    ("name", "features", "is_locked", "is_crowded"),
    [
        ("pioneer", "cputune/vcpupin", True, True),
        ("pioneer", "devices/never-met", True, True),
        ("pioneer", "devices/watchdog", True, False),
        ("mover", "numatune", True, True),
        ("steady", "cputune/vcpupin", False, False),  # The dump describes it.
    ],
)
def test_hardware_that_is_not_restored_is_locked(complete, repair, name, features, is_locked, is_crowded):
    complete.change("vms", {"name": name}, features=features)
    _, report = repair(complete)
    assert (complete.vm(name) in locked(report), features in report) == (is_locked, is_locked)
    assert bool(section(report, "Hosts disabled")) == is_crowded


def test_the_models_of_the_scsi_controller_and_the_card_are_restored(complete, repair):
    vm = complete.vm("pioneer")
    complete.change("vms", {"vm": vm}, scsi_model="virtio-scsi")
    complete.change("ports", {"vm": vm}, model="e1000")
    script, report = repair(complete)
    assert statements(script, vm, "'image_hw_scsi_model', 'virtio-scsi'") and vm not in locked(report)
    assert statements(script, vm, "'image_hw_vif_model', 'e1000'")


def test_an_encrypted_volume_whose_key_is_lost_is_held(complete, repair):
    attachment = complete.one("attachments", vm=complete.vm("holder"))
    complete.change("attachments", {"vm": attachment["vm"]}, encryption="luks", readonly="true")
    script, report = repair(complete)
    assert statements(
        script, "`block_device_mapping`", attachment["volume"], '"encrypted": true', '"access_mode": "ro"'
    )
    assert attachment["vm"] in locked(report) and f"  {attachment['volume']}" in section(report, "Volumes put")


def test_a_migrated_volumes_image_is_not_added_as_a_free_volume(complete, repair):
    row = complete.one("attachments", vm=complete.vm("mover"))
    volume, image = row["volume"], f"volumes/volume-{OTHER}"
    complete.add("volumes", **complete.one("volumes", volume=volume) | {"volume": OTHER, "attribute_source": image})
    complete.change("volumes", {"volume": volume}, state="absent")
    complete.change("attachments", {"volume": volume}, backend_id=OTHER, attribute_source=image)
    complete.add("attachments", **row | {"volume": OTHER, "alias_of": volume})
    script, report = repair(complete, approve=f"volume {volume}")
    assert not statements(script, OTHER) and not section(report, "Marked deleted")
    assert row["vm"] in locked(report) and f"  {volume}" in section(report, "Volumes put")


def test_a_volume_that_another_vm_has_now_leaves_the_first(complete, repair):
    old = complete.one("attachments", vm=complete.vm("dozer"))
    new = complete.one("attachments", vm=complete.vm("holder")) | {"attribute_source": "", "device": "vdc"}
    complete.add("attachments", **new | {"volume": old["volume"]})
    assert f"volume {old['volume']} is no longer attached to VM {old['vm']}" in repair(complete)[1]


@pytest.mark.parametrize(("basis", "passes"), [("flows", True), ("metadata", False)])
def test_novas_metadata_alone_takes_no_address_from_another_port(complete, repair, basis, passes):
    complete.isolate("@unrestored", when=not passes)
    complete.change("ports", {"vm": complete.vm("steady")}, owned_by=basis)
    complete.remove("ips", ip="198.51.100.12")
    complete.change("ips", {"ip": "198.51.100.14"}, ip="198.51.100.12")
    complete.list_members()
    script, report = repair(complete)
    assert bool(statements(script, "198.51.100.12")) == bool(statements(script, "`floatingips`")) == passes
    assert (complete.vm("steady") in locked(report)) != passes


def test_a_newer_network_under_ovn_gets_a_free_segment(complete, repair):
    port = complete.one("ports", vm=complete.vm("pioneer"))
    complete.change("ports", {"network": port["network"]}, network_type="geneve", segment="", security_groups="none")
    complete.isolate("@ovn")
    script, report = repair(complete, edited("'openvswitch'", "'ovn'").replace("'Open vSwitch agent'", "'Other'"))
    assert statements(script, "`networksegments`", port["network"], "'geneve', 1,") and port["vm"] not in locked(report)
    assert statements(script, "binding_levels", port["port"], "'ovn'")


def groups_of(script, port):
    return [line.split("'")[3] for line in statements(script, "`securitygroupportbindings`", port)]


@pytest.mark.parametrize("name", ["pioneer", "steady"])
def test_a_rule_that_was_made_since_the_dump_goes_on_passing(complete, repair, name):
    port = complete.one("ports", vm=complete.vm(name))
    usual = groups_of(repair(complete)[0], port["port"])
    complete.change("ports", {"port": port["port"]}, firewall=f"{port['firewall']} ingress,4,6,443,444,10.0.0.0/8")
    script, report = repair(complete)
    (rule,) = statements(script, "INTO `neutron`.`securitygrouprules`")
    (group,) = set(groups_of(script, port["port"])) - set(usual)
    assert all(part in rule for part in (group, "'10.0.0.0/8', 'ingress', 'IPv4', '6', '443', '444'"))
    assert len(usual) == (name == "pioneer") and port["vm"] not in locked(report)


@pytest.mark.parametrize("others_list_it", [False, True])
def test_a_port_does_not_join_a_group_that_opens_more_than_it_had(complete, repair, others_list_it):
    port = port_of(complete, "pioneer")
    complete.list_members(without="" if others_list_it else port)
    complete.change("ports", {"port": port}, firewall="ingress,4,6,22,22,@self+198.51.100.14")
    script, _ = repair(complete)
    rules = statements(script, "INTO `neutron`.`securitygrouprules`")
    (rule,) = (each for each in rules if "'22'" in each)
    lists = {line.split("'")[1] for line in statements(script, "INTO `neutron`.`securitygroups`", "'members-")}
    assert lists.isdisjoint(each.split("'")[5] for each in rules)
    assert set(groups_of(script, port)) - lists == {rule.split("'")[5]} and (others_list_it or len(rules) == 1)


@pytest.mark.parametrize("rules", ["", "ingress,4,,,,@10.9.9.9+more"])
def test_a_port_whose_rules_cannot_be_read_is_held(complete, repair, rules):
    complete.isolate("@unrestored")
    port = port_of(complete, "pioneer")
    complete.change("ports", {"port": port}, firewall=rules)
    _, report = repair(complete)
    assert complete.vm("pioneer") in locked(report) and f"hv1: port {port}" in "".join(section(report, "Keep"))


def test_a_newer_port_joins_a_group_that_only_another_ports_rule_names(complete, repair):
    complete.isolate("@unrestored")
    web, new = complete.one("ports", vm=complete.vm("steady")), port_of(complete, "pioneer")
    default = groups_of(repair(complete)[0], new)[0]
    project, address = complete.one("vms", name="steady")["project"], complete.one("ips", port=new)["ip"]
    rows = {
        "securitygroups": f"('{project}','web','web',900,1)",
        "securitygroupportbindings": f"('{web['port']}','web')",
        "securitygrouprules": f"('{project}','r','{default}','web','ingress','IPv4','tcp',5432,5432,NULL,901,NULL)",
    }
    text = dump_text()
    for table, row in rows.items():
        text = text.replace(f"INSERT INTO `{table}` VALUES\n", f"INSERT INTO `{table}` VALUES\n{row},\n")
    rules = "egress,4,,,, egress,6,,,, ingress,4,6,5432,5432,@198.51.100.14+" + address
    complete.change("ports", {"vm": complete.vm("holder")}, firewall=rules)
    complete.change("ports", {"port": new}, firewall="egress,4,,,,")
    assert "web" in groups_of(repair(complete, text)[0], new)
