"""Values of the dump, and guesses, that would destroy data, end a VM or give something twice."""

import gzip
import json
import os
import re

import pytest

from rollcall.backup.openstack import convert
from rollcall.client.standby import written_at
from rollcall.openstack.repair.steps import write_repair
from tests.openstack import tenants
from tests.openstack.samples import Export, dump_text, locked, section
from tests.openstack.tenants import IDS, Tenants
from tests.openstack.test_differences import SPARE
from tests.openstack.test_policy import GUEST, NETWORK, undo
from tests.openstack.test_routers import with_row
from tests.openstack.test_understood import edited, statements

MAPPING = "`nova`.`block_device_mapping`"


def give_disks(export, name, **bases):
    """By the ends of their files' names, from vdb on."""
    vm = export.one("vms", name=name)
    root = json.loads(vm["disks"])[0]
    more = [
        root | {"device": f"vd{letter}", "source": f"{root['source']}.{file}", "base": base}
        for letter, (file, base) in zip("bcd", bases.items(), strict=False)
    ]
    export.change("vms", {"vm": vm["vm"]}, disks=json.dumps([root, *more]))
    return vm["vm"]


def with_swap(vm):
    row = f"NULL,NULL,NULL,90,'/dev/vdb',1,NULL,NULL,16,0,NULL,'{vm}',0,'blank','local','swap','disk','virtio',-1"
    head = "INSERT INTO `block_device_mapping` VALUES\n"
    return dump_text().replace(head, f"{head}({row},NULL,NULL,NULL,'swap',NULL,0,NULL,NULL,NULL),\n")


def test_a_newer_vms_local_disks_have_the_sizes_of_their_bases(complete, repair):
    vm = give_disks(complete, "pioneer", eph0="ephemeral_1_40d1d2c", eph1="ephemeral_3_40d1d2c", swap="swap_8")
    complete.change("vms", {"vm": vm}, ephemeral_gb="10", swap_mb="16")
    script, report = repair(complete)
    sizes = {line.split("'/dev/")[1][:3]: line.split()[-1] for line in statements(script, MAPPING, vm, "'blank'")}
    assert sizes == {"vdb": "1);", "vdc": "3);", "vdd": "8);"} and vm not in locked(report)


def test_sizes_that_would_be_a_guess_lock_it(complete, repair):
    assert give_disks(complete, "pioneer", eph0="", eph1="") in locked(repair(complete)[1])


@pytest.mark.parametrize("flavor", ["tiny", "other"])
@pytest.mark.parametrize(
    ("had", "bases", "swap", "written"),
    [
        (True, {}, "0", "`deleted` = id"),
        (True, {"swap": "swap_32"}, "32", "`volume_size` = '32'"),
        (True, {"swap": ""}, "32", "`volume_size` = '32'"),
        (False, {"swap": "swap_32"}, "32", "'swap', -1, 32)"),
    ],
)
def test_the_mapping_of_swap_follows_a_resize(complete, repair, flavor, had, bases, swap, written):
    vm = give_disks(complete, "steady", **bases)
    complete.change("vms", {"vm": vm}, flavor=flavor, swap_mb=swap)
    script, report = repair(complete, with_swap(vm) if had else None)
    (change,) = (line for line in statements(script, MAPPING) if vm in line or line.endswith("`id` = 90;"))
    assert written in change and vm not in locked(report)


@pytest.mark.parametrize("has_moved", [True, False])
@pytest.mark.parametrize("column", ["servers", "auth_user", "secret_uuid"])
def test_another_way_to_ceph_is_taken_from_a_vm_that_moved_and_locks_any_other(complete, repair, has_moved, column):
    text = edited(
        r'auth_enabled\\": false, \\"auth_username\\": null', r'auth_enabled\\": true, \\"auth_username\\": \\"u\\"'
    )
    complete.change("attachments", {}, auth_user="u", secret_uuid="9b065c72-3d3e-4b77-a843-a96d7e554e39")
    vm = complete.vm("mover")
    text = text if has_moved else text.replace(f"'hv1','{vm}','/dev/vdb'", f"'hv2','{vm}','/dev/vdb'")
    assert vm not in locked(repair(complete, text)[1])
    complete.change("attachments", {"vm": vm}, **{column: "newer:6789"})
    script, report = repair(complete, text)
    assert (len(statements(script, "JSON_SET(`connection_info`", "newer")), vm in locked(report)) == (
        2 * has_moved,
        not has_moved,
    )


def test_an_external_network_is_not_shared_with_a_project_that_has_no_router_there(complete, repair):
    text = with_row(dump_text(), "networkrbacs", f"'own','{NETWORK}','owner','{GUEST}','access_as_external'")
    text = with_row(text, "networkrbacs", f"'public','{NETWORK}','owner','*','access_as_external'")
    script, _ = repair(complete, text)
    assert [line.split()[-1] for line in statements(script, "rbacs`")] == ["'own';", "'public';"]


@pytest.mark.parametrize("name", ["complete", "dark"])
def test_a_spare_port_is_withheld_while_a_vm_may_have_it_unseen(tmp_path, repair, name):
    row = f"'p','spare','','{NETWORK}','fa:16:3e:00:00:01',1,'DOWN','','',900,'immediate'"
    script, report = repair(Export(name, tmp_path / name), with_row(dump_text(), "ports", row))
    is_held = bool(statements(script, "SET `device_id` = 'rollcall_withheld'", "'spare'"))
    assert is_held == (section(report, "Spare ports") == ["  port spare"]) == (name == "dark")


@pytest.mark.parametrize("has_rules_for_all", [False, True])
def test_a_router_with_no_interface_gets_no_source_nat_that_ovn_lacks(tmp_path, has_rules_for_all):
    cloud = Tenants(tmp_path / "export")
    router, ports = cloud.in_ovn("Logical_Router", f"neutron-{IDS['inner']}"), cloud.ovn["Logical_Router_Port"]
    gateways = {
        f"lrp-{row['name']}" for row in cloud.ovn["Logical_Switch_Port"].values() if "router_gateway" in str(row)
    }
    router["ports"][1] = [each for each in router["ports"][1] if ports[each[1]]["name"] in gateways]
    for rule in (row for row in cloud.ovn["NAT"].values() if row["type"] == "snat" and has_rules_for_all):
        rule["logical_ip"] = "0.0.0.0/0"
    cloud.save()
    write_repair(cloud.folder, [tenants.DUMP], tmp_path / "out", northbound=cloud.copy)
    assert statements((tmp_path / "out/repair.sql").read_text(), "`enable_snat` = 0", IDS["inner"])
    assert bool(statements(undo(tmp_path), "`enable_snat` = 1", IDS["inner"])) != has_rules_for_all


def test_the_ports_of_a_vm_that_stays_as_in_the_dump_are_named(complete, repair):
    complete.forget_roster()
    complete.change("vms", {"vm": (vm := complete.vm("steady"))}, power="stopped")
    _, report = repair(complete)
    assert vm in locked(report) and complete.one("ports", vm=vm)["port"] in "".join(section(report, "Kept as"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/owners-locks-are-lost.md")
def test_a_vm_that_its_owner_locked_after_the_dump_is_locked(complete, repair):
    """The dump and the export are the same as if it had not."""
    assert statements(repair(complete)[0], "`instances`", "locked_by", "'owner'")


def test_the_report_names_that_loss_and_its_remedy(complete, repair):
    assert "Owners' locks. `--lock-all`" in "".join(section(repair(complete)[1], "No agent reads these"))


def test_the_report_says_that_a_newer_wish_to_delete_a_volume_with_its_vm_is_lost(complete, repair, tmp_path):
    vm = complete.vm("holder")
    attachment = f"{complete.one('attachments', vm=vm)['volume']}/{vm}"
    assert "delete_on_termination" in "".join(section(repair(complete)[1], "No agent reads these"))
    (report,) = tmp_path.rglob("report.json")
    assert f'"id":"{attachment}","field":"delete_on_termination","standing":"lost"' in report.read_text()


def test_every_report_says_how_keystones_revocations_come_back(complete, repair):
    """The dump and the export are the same with or without one, so only binary logs can tell."""
    assert "`rollcall backup merge`" in "".join(section(repair(complete)[1], "These come back as dumped"))


def test_converted_tables_are_as_old_as_their_dump(tmp_path):
    (dump := tmp_path / "dump.sql").write_text(dump_text())
    os.utime(dump, (1e9, 1e9))
    convert([dump], tmp_path / "backup")
    assert written_at([tmp_path / "backup"]) == 1e9


def test_the_script_stops_at_an_unfinished_restore_of_any_database(complete, repair):
    (guard,) = statements(repair(complete)[0], "rollcall_unfinished_restore")
    assert all(f"'{name}'" in guard for name in ("nova", "nova_api", "placement", "neutron", "cinder"))


def test_neutrons_default_dns_server_does_not_become_a_subnets_own(tmp_path):
    cloud = Tenants(tmp_path / "export")
    write_repair(cloud.folder, [tenants.DUMP], tmp_path / "out", northbound=cloud.copy)
    assert not statements((tmp_path / "out/repair.sql").read_text(), "INTO `neutron`.`dnsnameservers`", "192.0.2.53")


def test_an_external_network_is_not_public_on_the_dumps_word(complete, repair):
    text = with_row(dump_text(), "networkrbacs", f"'public','{NETWORK}','owner','*','access_as_external'")
    assert statements(repair(complete, text)[0], "`networkrbacs` SET", "'public'")


def test_each_project_with_a_router_there_keeps_its_access(tmp_path):
    cloud = Tenants(tmp_path / "export")
    text = gzip.decompress(tenants.DUMP.read_bytes()).decode()
    text, count = re.subn(rf"\('\w+',('{IDS['inner']}')", rf"('{GUEST}',\1", text)
    assert count and "'*','access_as_external'" in text
    (dump := tmp_path / "dump.sql").write_text(text)
    write_repair(cloud.folder, [dump], tmp_path / "out", northbound=cloud.copy)
    (share,) = statements((tmp_path / "out/repair.sql").read_text(), "INTO `neutron`.`networkrbacs`")
    assert GUEST in share and "access_as_external" in share
    assert statements(undo(tmp_path), "`networkrbacs` SET `target_project` = '*'")


@pytest.mark.parametrize("is_open", [False, True])
def test_a_newer_stopped_vm_is_not_opened_to_outsiders_by_a_guess(complete, repair, is_open):
    vm, text = complete.one("vms", name="pioneer"), dump_text()
    complete.change("vms", {"vm": vm["vm"]}, power="stopped")
    complete.change("ports", {"vm": vm["vm"]}, firewall="")
    if is_open:
        group = re.search(rf"`default_security_group` VALUES[^;]*'{vm['project']}','([^']+)'", text)[1]
        rule = f"'{vm['project']}','ssh','{group}',NULL,'ingress','IPv4','tcp',22,22,NULL,901,NULL"
        text = with_row(text, "securitygrouprules", rule)
        for port in (each for each in complete.rows("ports", owner="") if each["firewall"]):
            complete.change("ports", {"port": port["port"]}, firewall=f"{port['firewall']} ingress,4,6,22,22,")
    assert (vm["vm"] in locked(repair(complete, text)[1])) == is_open


@pytest.mark.parametrize("name", ["pioneer", "steady"], ids=["newer", "resized"])
@pytest.mark.parametrize(
    ("specs", "takes_more"),
    [
        ({"resources:CUSTOM_LICENCE": "1"}, True),
        ({"resources_a:CUSTOM_LICENCE": "2"}, True),
        ({"resources:DISK_GB": "0", "trait:CUSTOM_FAST": "required"}, False),
    ],
)
def test_a_host_is_disabled_if_placement_would_give_its_custom_resource_again(
    complete, repair, name, specs, takes_more
):
    complete.change("vms", {"name": name}, flavor="licensed", extra_specs=json.dumps(specs))
    disabled = [line.split()[0] for line in section(repair(complete)[1], "Hosts disabled")]
    assert disabled == [complete.one("vms", name=name)["host"]] * takes_more


@pytest.mark.parametrize("has_dhcp", [False, True])
@pytest.mark.parametrize("name", ["complete", "dark"])
def test_a_network_that_only_an_unseen_vm_may_use_cannot_be_deleted_and_free_its_segment(
    tmp_path, repair, name, has_dhcp
):
    """With DHCP, each such VM has a stand-in port of its own."""
    text = dump_text()
    network = re.search(rf"`networks` VALUES[^;]*?\(([^()]*'{NETWORK}'[^()]*)\)", text)[1].replace(NETWORK, "quiet")
    subnet = f"'p','still','','quiet',4,'10.9.0.0/24','10.9.0.1',{has_dhcp:d},NULL,NULL,NULL,901,NULL,1"
    script, _ = repair(Export(name, tmp_path / name), with_row(with_row(text, "networks", network), "subnets", subnet))
    assert bool(statements(script, "INTO `neutron`.`ports`", "'quiet'")) == (name == "dark" and not has_dhcp)


@pytest.mark.parametrize("kind", ["subnetpool", "addressscope", "addressgroup", "qospolicy"])
@pytest.mark.parametrize("project", ["*", GUEST])
def test_nothing_else_is_shared_on_the_dumps_word(complete, repair, tmp_path, kind, project):
    table, text = f"{kind}rbacs", dump_text()
    row = {"id": "ended", "target_project": project, "action": "access_as_shared"}
    columns = re.findall(r"(?m)^  `(\w+)`", re.search(rf"CREATE TABLE `{table}`[^;]*", text)[0])
    script, _ = repair(complete, with_row(text, table, ",".join(f"'{row.get(each, 'p')}'" for each in columns)))
    assert statements(script, f"`{table}` SET `target_project` = CONCAT", "'ended'")
    assert statements(undo(tmp_path), f"`{table}` SET `target_project` = '{project}'", "'ended'")


@pytest.mark.parametrize("holder", ["its owner", "another project", "nobody"])
def test_a_guess_at_the_owner_of_a_held_volume_or_of_its_newer_snapshot_is_named(complete, repair, holder):
    volume = complete.one("attachments", vm=complete.vm("diskless"))["volume"] if holder == "its owner" else SPARE
    snapshot = "9b065c72-3d3e-4b77-a843-a96d7e554e39"
    complete.change("volumes", {"volume": volume}, snapshots=f"{snapshot},1073741824")
    if holder == "another project":
        complete.change("vms", {"name": "diskless"}, project=GUEST)
        complete.change("attachments", {"vm": complete.vm("diskless")}, volume=SPARE)
    complete.forget_roster()
    _, report = repair(complete)
    assert (f"Snapshot {snapshot} has lost its owner" in report) == (holder != "its owner")
    assert (f"No machine shows the owner of volume {volume}" in report) == (holder == "nobody")


def test_a_newer_volume_in_another_pool_than_its_hosts_only_backend_is_held(complete, repair):
    newer = {each["volume"] for each in complete.rows("attachments", state="live") if each["volume"] not in dump_text()}
    volume = min(newer)
    assert volume not in "".join(section(repair(complete)[1], "Volumes put"))
    complete.change("volumes", {"volume": volume}, attribute_source=f"other/volume-{volume}")
    assert volume in "".join(section(repair(complete)[1], "Volumes put"))


@pytest.mark.parametrize("name", ["pioneer", "steady"], ids=["newer", "resized"])
def test_the_lost_extra_specs_of_a_newer_flavor_are_named(complete, repair, name):
    complete.change("vms", {"name": name}, flavor="newer")
    assert any(complete.vm(name) in line and "no extra specs" in line for line in repair(complete)[1].splitlines())
