"""`verify` disagrees with a repair that is wrong or out of date, and what a repair withholds comes back. On MariaDB."""

import copy
import re
from pathlib import Path

import msgspec
import pytest
import zstandard

from rollcall.backup.openstack.dump.databases import Databases
from rollcall.database.mysql.scratch import scratch_server
from rollcall.openstack.repair import policy
from rollcall.openstack.repair.evidence import Evidence
from rollcall.openstack.repair.gone import Gone
from rollcall.openstack.repair.safeguards import IS_VERIFIED
from rollcall.openstack.repair.steps import write_repair
from rollcall.openstack.repair.work import Work
from rollcall.openstack.verify import domains, steps
from rollcall.openstack.verify.columns import TABLES
from tests.openstack import samples, tenants
from tests.openstack.samples import Export, locked, section
from tests.openstack.test_as_it_runs import rest_on
from tests.openstack.test_differences import SPARE
from tests.openstack.test_holds_set_again import held_for_a_transfer
from tests.openstack.test_lists_of_members import list_newer_members
from tests.openstack.test_policy import GUEST, NETWORK
from tests.openstack.test_routers import with_row
from tests.openstack.test_values_that_act import give_disks
from tests.real.machines.test_verify import differences, verify

STEADY = next(row["vm"] for row in samples.read_table(samples.DATA / "complete", "vms") if row["name"] == "steady")
# By table and column, a wrong value.
FLAWS = {
    "instances": {
        **dict.fromkeys(("uuid", "host", "node", "image_ref"), "other"),
        **dict.fromkeys(("deleted", "vcpus", "memory_mb", "root_gb", "ephemeral_gb"), "7"),
        "vm_state": "soft-delete",
        "power_state": "4",
        "task_state": "deleting",
        "config_drive": "",
        "launched_at": "",
        "instance_type_id": "1",
        "os_type": "windows",
    },
    "instance_extra": {
        "deleted": "7",
        "flavor": "{}",
        "numa_topology": "{}",
        "pci_requests": '[{"alias_name": "a"}]',
        "resources": '[{"identifier": "a"}]',
    },
    "instance_system_metadata": {"key": "other", "value": "bios", "deleted": "7"},
    "instance_info_caches": {"network_info": "[]", "deleted": "7"},
    "block_device_mapping": {
        "volume_id": "other",
        "deleted": "7",
        "device_name": "/dev/vdz",
        "disk_bus": "ide",
        "device_type": "cdrom",
        "volume_size": "7",
        "attachment_id": "other",
        "connection_info": '{"data": {"hosts": ["old"], "ports": ["6789"]}}',
    },
    "instance_mappings": {"instance_uuid": "other", "cell_id": "", "queued_for_delete": "1"},
    "virtual_interfaces": {**dict.fromkeys(("uuid", "address", "instance_uuid"), "other"), "deleted": "7"},
    "migrations": {"status": "running"},
    "build_requests": {"instance_uuid": STEADY},
    "request_specs": {"spec": '{"nova_object.data": {"flavor": {"nova_object.data": {"vcpus": 7, "memory_mb": 64}}}}'},
    "services": {"host": "other", "deleted": "7"},
    "compute_nodes": {"host": "other", "hypervisor_hostname": "other", "deleted": "7"},
    "host_mappings": {"host": "other", "cell_id": "77"},
    "allocations": {"consumer_id": "other", "resource_provider_id": "77", "resource_class_id": "7", "used": "7"},
    "consumers": {"uuid": "other"},
    "resource_providers": {"uuid": "other", "name": "other"},
    "volumes": {
        "deleted": "1",
        "status": "available",
        "attach_status": "detached",
        "_name_id": "other",
        "multiattach": "1",
        "host": "other@lvm#lvm",
        "size": "0",
        "encryption_key_id": "other",
    },
    "volume_attachment": {
        **dict.fromkeys(("volume_id", "instance_uuid", "attached_host"), "other"),
        "deleted": "1",
        "attach_mode": "ro",
        "attach_status": "detached",
        "connector": '{"host": "other"}',
        "connection_info": '{"name": "volumes/other"}',
    },
    "volume_admin_metadata": {**dict.fromkeys(("volume_id", "key", "value"), "other"), "deleted": "1"},
    "snapshots": {"id": "other", "volume_id": "other", "volume_size": "0"},
    "workers": {"deleted": "0", "resource_type": "Volume"},
}
SHOWN = {
    (table, column): service
    for service, table, own, how in policy.entries()
    for column in own
    if isinstance(how, policy.Shown) and service != "neutron"
}
SNAPSHOT = "5a5a5a5a-0000-4000-8000-000000000000"
KINDS = {kind.table: kind for kind in TABLES}


@pytest.fixture(scope="module")
def shared_server():
    with scratch_server() as server:
        yield server


@pytest.fixture
def server(shared_server):
    shared_server.execute([samples.dump_text()], "the dump")
    return shared_server


def rows(server, query):
    return [line.split("\t") for line in server.execute([query], "a query").splitlines()[1:]]


def apply_repair(server, export, out):
    write_repair(export.folder, [server.dump()], out, isolated=export.isolated)
    server.execute([IS_VERIFIED, (out / "repair.sql").read_text()], "the repair")
    return (out / "report.txt").read_text()


@pytest.fixture(scope="module")
def repaired(shared_server, tmp_path_factory):
    export = Export("complete", (folder := tmp_path_factory.mktemp("flaws")) / "export")
    rest_on(export, "pioneer", export.one("vms", name="pioneer")["image"], firmware="uefi", ephemeral_gb="2")
    give_disks(export, "pioneer", eph0="ephemeral_1_40d1d2c", config="")
    volume = export.one("attachments", vm=export.vm("diskless"))["volume"]
    export.change("attachments", {"volume": volume}, readonly="true")
    export.change("volumes", {"volume": volume}, snapshots=f"{SNAPSHOT},1073741824")
    card = export.one("ports", vm=export.vm("pioneer"))
    export.add("ports", **card | {"port": SNAPSHOT, "mac": "fa:16:3e:00:00:07", "index": "1"})
    export.add("ips", **export.one("ips", port=card["port"]) | {"port": SNAPSHOT, "ip": "203.0.113.14"})
    shared_server.execute([samples.dump_text()], "the dump")
    apply_repair(shared_server, export, folder / "out")
    inert = f"""INSERT INTO nova_api.build_requests (instance_uuid, project_id) VALUES ('other', 'other');
        INSERT INTO nova.migrations (instance_uuid, status, migration_type, deleted)
            VALUES ('{STEADY}', 'error', 'resize', 0);
        INSERT INTO cinder.workers (resource_type, resource_id, status, deleted, race_preventer)
            VALUES ('Volume', 'done', 'deleting', 1, 0), ('SENTINEL', 'other', 'OK', 0, 0)"""
    shared_server.execute([inert], "rows for flaws to be put in")
    return Evidence(export.folder), Databases([shared_server.dump()], TABLES)


def corrupt(databases, service, table, **flaw):
    for database in databases.all(service):
        flawed = [msgspec.structs.replace(row, **flaw) for row in database.rows(KINDS[table])]
        database.batches[table] = [zstandard.compress(msgspec.msgpack.encode(flawed))]


def objections(evidence, databases):
    work = Work(evidence, databases, Gone(None))
    return [*steps._lock_what_differs(work)[1], *domains.beyond_a_lock(work)]


@pytest.mark.parametrize(("table", "column"), [each for each in SHOWN if each != ("volumes", "project_id")])
def test_a_wrong_value_in_any_shown_column_of_nova_placement_or_cinder_is_found(repaired, table, column):
    """The next test has the one that is left out."""
    evidence, databases = repaired[0], copy.deepcopy(repaired[1])
    assert not objections(evidence, databases)
    corrupt(databases, SHOWN[table, column], table, **{column.lstrip("_"): FLAWS[table][column]})
    assert objections(evidence, databases)


def test_so_is_a_wrong_owner_or_type(tmp_path):
    """Of what the dump has, and of what is newer. One run has them all."""
    export, out = Export("complete", tmp_path / "export"), tmp_path / "out"
    older, newer = (export.one("attachments", vm=export.vm(vm))["volume"] for vm in ("mover", "diskless"))
    export.change("volumes", {"volume": older}, snapshots=f"{SNAPSHOT},1073741824")
    write_repair(export.folder, [samples.DUMP], out)
    assert not verify(export.folder, [samples.DUMP], out).waiting
    flaws = {
        f"VM {vm}: its project is other": f"nova.instances SET project_id = 'other' WHERE uuid = '{vm}'"
        for vm in map(export.vm, ("steady", "pioneer", "doomed"))
    }
    for volume in (older, newer, SPARE):
        for what, column in (("project", "project_id"), ("type", "volume_type_id")):
            flaws[f"volume {volume}: its {what} is other"] = (
                f"cinder.volumes SET {column} = 'other' WHERE id = '{volume}'"
            )
    flaws[f"snapshot {SNAPSHOT}: its project is third"] = "cinder.snapshots SET project_id = 'third'"
    statements = ["INSERT INTO cinder.volume_types (id) VALUES ('other')", *(f"UPDATE {it}" for it in flaws.values())]
    (mend := tmp_path / "mend.sql").write_text(";\n".join(statements))
    differences(export.folder, [samples.DUMP], out, mend=mend)
    assert not [words for words in flaws if words not in (out / "differences.txt").read_text()]


def test_so_is_a_wrong_allocation(tmp_path):
    export, out, mend = Export("complete", tmp_path / "export"), tmp_path / "out", tmp_path / "mend.sql"
    write_repair(export.folder, [samples.DUMP], out)
    mend.write_text("UPDATE placement.allocations SET used = used + 1")
    differences(export.folder, [samples.DUMP], out, mend=mend)


def test_what_an_unfinished_resize_and_a_former_mode_left_in_the_dump_is_mended(server, tmp_path):
    export = Export("complete", tmp_path / "export")
    volume = export.one("attachments", vm=export.vm("holder"))["volume"]
    scene = f"""UPDATE placement.allocations SET used = 2 WHERE consumer_id = '{STEADY}' AND resource_class_id = 0;
        UPDATE nova_api.request_specs SET spec = REPLACE(spec, '"vcpus": 1', '"vcpus": 2');
        INSERT INTO cinder.volume_admin_metadata (volume_id, `key`, value, deleted)
            VALUES ('{volume}', 'readonly', 'True', 0)"""
    server.execute([scene], "the scene")
    apply_repair(server, export, tmp_path / "out")
    assert not objections(Evidence(export.folder), Databases([server.dump()], TABLES))


def test_a_volume_that_may_have_been_transferred_is_held_or_given_to_its_vms_project(tmp_path):
    export, out, mend = Export("complete", tmp_path / "export"), tmp_path / "out", tmp_path / "mend.sql"
    vm = export.vm("pioneer")
    export.change("vms", {"vm": vm}, project=GUEST)
    like = export.one("attachments", vm=export.vm("holder"))
    export.change("attachments", {"volume": like["volume"]}, vm=vm, host=export.one("vms", vm=vm)["host"])
    write_repair(export.folder, [samples.DUMP], out)
    assert not verify(export.folder, [samples.DUMP], out).waiting
    mend.write_text(f"UPDATE cinder.volumes SET status = 'in-use' WHERE id = '{like['volume']}'")
    (line,) = differences(export.folder, [samples.DUMP], out, mend=mend)
    assert like["volume"] in line and "could copy it" in line
    mend.write_text(mend.read_text().replace("SET", f"SET project_id = '{GUEST}',"))
    assert not verify(export.folder, [samples.DUMP], out, mend=mend).waiting


def test_its_snapshots_stay_frozen_through_a_second_repair(tmp_path):
    export, out, mend = Export("complete", tmp_path / "export"), tmp_path / "out", tmp_path / "mend.sql"
    volume = export.one("attachments", vm=export.vm("mover"))["volume"]
    (dump := tmp_path / "dump.sql").write_text(held_for_a_transfer(volume))
    write_repair(export.folder, [dump], out)
    assert not verify(export.folder, [dump], out).waiting
    mend.write_text("UPDATE cinder.snapshots SET status = 'available'")
    (line,) = differences(export.folder, [dump], out, mend=mend)
    assert volume in line and "could copy it" in line


@pytest.mark.parametrize("change", [{"snapshots": "newer,1073741824"}, {"attribute_source": "other/image"}])
def test_and_what_storage_has_beyond_cinders_records(repaired, tmp_path, change):
    export = Export("complete", tmp_path / "export")
    assert not list(domains.beyond_a_lock(Work(Evidence(export.folder), repaired[1], Gone(None))))
    volume = export.one("attachments", vm=export.vm("diskless"))["volume"]
    export.change("volumes", {"volume": volume}, **change)
    (line,) = domains.beyond_a_lock(Work(Evidence(export.folder), repaired[1], Gone(None)))
    assert volume in line


@pytest.mark.parametrize("power", ["stopped", "running"])
def test_a_vm_that_is_locked_for_a_leftover_is_put_in_error_once_it_has_been_started(tmp_path, power):
    export, out = Export("complete", tmp_path / "export"), tmp_path / "out"
    vm = export.vm("dozer")  # A volume has left it.
    write_repair(export.folder, [samples.DUMP], out)
    assert vm in locked((out / "report.txt").read_text())
    export.change("vms", {"vm": vm}, power=power)
    is_listed = vm in "".join(verify(export.folder, [samples.DUMP], out).locked)
    is_in_error = any(vm in line and "'error'" in line for line in (out / "verified.sql").read_text().splitlines())
    assert is_listed == is_in_error == (power == "running")


def test_a_vm_that_turns_up_after_the_repair_is_a_difference(tmp_path):
    export, out = Export("complete", tmp_path / "export"), tmp_path / "out"
    samples.repair_approved(export, samples.DUMP, out)
    like = export.one("vms", name="steady")
    export.change("vms", {"vm": (deleted := export.vm("doomed"))}, **like | {"vm": deleted})
    export.add("vms", **like | {"vm": "newer"})
    destroyed, lacking = differences(export.folder, [samples.DUMP], out)
    assert deleted in destroyed and "would destroy" in destroyed and "VM newer" in lacking


def test_a_floating_ip_in_no_subnet_is_a_difference_until_it_is_mended_as_the_manual_says(tmp_path):
    cloud, out = tenants.Tenants(tmp_path / "export"), tmp_path / "out"
    cloud.in_ovn("NAT", tenants.IDS["made"])["external_ip"] = "192.0.2.222"
    cloud.save()
    write_repair(cloud.folder, [tenants.DUMP], out, northbound=cloud.copy)
    assert "The subnet of floating IP 192.0.2.222 is missing" in (out / "report.txt").read_text()
    (line,) = differences(cloud.folder, [tenants.DUMP], out, cloud.copy)
    assert tenants.IDS["made"] in line and "192.0.2.222" in line

    manual = (Path(__file__).parents[3] / "docs/openstack.md").read_text().partition("### A missing range")[2]
    advice = "".join(re.findall(r"(?m)^    .*\n", manual.partition("\n#")[0])).replace("203.0.113.10", "192.0.2.222")
    advice = advice.replace("NETWORK", tenants.IDS["uplink"]).replace("PORT", line.split()[-1])
    (mend := tmp_path / "mend.sql").write_text(advice.replace("203.0.113.0/24", "192.0.2.192/26"))
    assert not verify(cloud.folder, [tenants.DUMP], out, cloud.copy, mend).waiting


def test_groups_of_volumes_and_shares_with_everyone_are_withheld_and_can_be_put_back(server, tmp_path):
    def state():
        groups = rows(server, f"SELECT group_id, consistencygroup_id FROM cinder.volumes WHERE id = '{SPARE}'")
        return groups, rows(server, "SELECT target_project FROM neutron.networkrbacs ORDER BY 1")

    export = Export("complete", tmp_path / "export")
    export.change("vms", {"vm": next(row["vm"] for row in export.rows("vms") if "brien" in row["name"])}, project=GUEST)
    scene = f"""SET foreign_key_checks = 0;
        INSERT INTO cinder.groups (id) VALUES ('g'); INSERT INTO cinder.consistencygroups (id) VALUES ('c');
        UPDATE cinder.volumes SET group_id = 'g', consistencygroup_id = 'c' WHERE id = '{SPARE}';
        INSERT INTO neutron.networkrbacs VALUES ('share', '{NETWORK}', 'owner', '*', 'access_as_shared')"""
    server.execute([scene], "the scene")
    before = state()
    apply_repair(server, export, tmp_path / "out")
    assert state() == ([["NULL", "NULL"]], [[GUEST], ["withheld-share"]])
    server.execute([(tmp_path / "out/restore-flags.sql").read_text()], "the flags")
    assert state() == before


def test_a_pool_offers_no_range_that_may_be_taken_and_a_spare_port_waits_for_every_host(server, tmp_path):
    def offered():
        prefixes = rows(server, "SELECT cidr FROM neutron.subnetpoolprefixes WHERE subnetpool_id = 'pool'")
        return {cidr for (cidr,) in prefixes}, bool(
            rows(server, "SELECT id FROM neutron.ports WHERE id = 'spare' AND device_id = ''")
        )

    complete, dark, out = Export("complete", tmp_path / "complete"), Export("dark", tmp_path / "dark"), tmp_path / "out"
    network = complete.one("ports", vm=complete.vm("pioneer"))["network"]
    newer, free = complete.one("subnets", network=network)["cidrs"].split()[0], "10.64.0.0/24"
    scene = f"""USE neutron;
        INSERT INTO standardattributes (id, resource_type) VALUES (900, 'subnetpools'), (901, 'ports');
        INSERT INTO subnetpools (id, ip_version, default_prefixlen, min_prefixlen, max_prefixlen, standard_attr_id)
            VALUES ('pool', 4, 28, 24, 32, 900);
        INSERT INTO subnetpoolprefixes VALUES ('{newer}', 'pool'), ('{free}', 'pool');
        INSERT INTO ports VALUES ('p', 'spare', '', '{NETWORK}', 'fa:16:3e:00:00:01', 1, 'DOWN', '', '', 901, 'none')"""
    server.execute([scene], "the scene")
    for export, wanted in ((dark, (set(), False)), *[(complete, ({free}, True))] * 2):
        assert newer in "".join(section(apply_repair(server, export, out), "Prefixes withheld"))
        assert offered() == wanted
    server.execute([f"UPDATE neutron.subnets SET subnetpool_id = 'pool' WHERE cidr = '{newer}'"], "onboarding it")
    apply_repair(server, complete, out)
    assert offered()[0] == {free, newer} and rows(server, "SELECT id FROM neutron.subnetpools") == [["pool"]]

    guest = complete.one("ips", port=complete.one("ports", vm=complete.vm("pioneer"))["port"])
    complete.add("ips", **guest | {"ip": "10.64.0.9"})  # In a subnet that has no DHCP.
    complete.isolate("@unrestored")
    apply_repair(server, complete, out)
    assert offered()[0] == {newer}


def test_a_wrong_value_in_a_shown_column_of_neutron_is_found(tmp_path):
    """One run has them all, each in a row of its own. Each is given with the words that must name it."""
    export, out = Export("complete", tmp_path / "export"), tmp_path / "out"
    port = {vm["name"]: row["port"] for vm in export.rows("vms") for row in export.rows("ports", vm=vm["vm"])}
    flaws = {
        f"ports SET mac_address = 'fa:16:3e:00:00:07' WHERE id = '{port['steady']}'": "fa:16:3e:00:00:07",
        f"ports SET device_id = 'other' WHERE id = '{port['mover']}'": "device_id=other",
        f"ml2_port_bindings SET vif_type = 'unbound' WHERE port_id = '{port['holder']}'": "vif_type=unbound",
        f"ml2_port_bindings SET host = 'hv7' WHERE port_id = '{port['sleeper']}'": "host=hv7",
        f"portsecuritybindings SET port_security_enabled = 0 WHERE port_id = '{port['traveller']}'": "_enabled=0",
        f"networks SET mtu = 777 WHERE id = '{NETWORK}'": "mtu=777",
        f"networksegments SET segmentation_id = 777 WHERE network_id = '{NETWORK}'": "segmentation_id=777",
        "subnets SET gateway_ip = '198.51.100.29' WHERE cidr = '198.51.100.0/27'": "gateway_ip=198.51.100.29",
        "subnets SET enable_dhcp = 0 WHERE cidr = '203.0.113.0/28'": "enable_dhcp=0",
        "securitygrouprules SET remote_group_id = NULL WHERE ethertype = 'IPv4'": "(ingress,4,,,,)",
    }
    write_repair(export.folder, [samples.DUMP], out)
    (mend := tmp_path / "mend.sql").write_text(";\n".join(f"UPDATE neutron.{flaw}" for flaw in flaws))
    differences(export.folder, [samples.DUMP], out, mend=mend)
    assert not [words for words in flaws.values() if words not in (out / "differences.txt").read_text()]


@pytest.mark.parametrize("holder", ["diskless", "steady"])
def test_a_group_that_is_made_of_listed_ports_is_no_difference(tmp_path, holder):
    export, out = Export("complete", tmp_path / "export"), tmp_path / "out"
    list_newer_members(export, holder, "+198.51.100.29")
    write_repair(export.folder, [samples.DUMP], out)
    assert "'members-" in (out / "repair.sql").read_text() and not verify(export.folder, [samples.DUMP], out).locked


def test_so_is_one_that_neither_ovn_nor_a_host_would_show(tmp_path):
    cloud, out = tenants.Tenants(tmp_path / "export"), tmp_path / "out"
    ports = (row["port"] for row in cloud.rows("ports", state="live", trunk_parent="") if row["vm"])
    write_repair(cloud.folder, [tenants.DUMP], out, northbound=cloud.copy)
    free = (
        port for port in ports if cloud.one("ports", port=port)["vm"] not in locked((out / "report.txt").read_text())
    )
    flaws = {
        f"UPDATE {flaw} = '{(port := next(free))}'": f"port {port}: "
        for flaw in (
            "ports SET device_id = 'other' WHERE id",
            "ml2_port_bindings SET vif_type = 'binding_failed' WHERE port_id",
            "ml2_port_binding_levels SET segment_id = NULL WHERE port_id",
            "ipamallocations AS m JOIN ipallocations USING (ip_address) SET m.ip_address = UUID() WHERE port_id",
        )
    }
    flaws["UPDATE ml2_geneve_allocations SET allocated = 0"] = "it is on geneve"
    (mend := tmp_path / "mend.sql").write_text(";\n".join(["USE neutron", *flaws]))
    differences(cloud.folder, [tenants.DUMP], out, cloud.copy, mend)
    assert not [words for words in flaws.values() if words not in (out / "differences.txt").read_text()]


def test_and_one_that_would_act_only_at_a_later_edit_or_reboot(tmp_path):
    cloud, out, ids = tenants.Tenants(tmp_path / "export"), tmp_path / "out", tenants.IDS
    text = with_row(tenants.dump_text(), "standardattributes", "900,'subnetpools',NULL,NULL,'',0")
    text = with_row(text, "subnetpools", "'p','pool','pool',4,24,8,32,0,NULL,'',NULL,0,900")
    (dump := tmp_path / "dump.sql").write_text(with_row(text, "subnetpoolprefixes", "'10.0.0.0/8','pool'"))
    write_repair(cloud.folder, [dump], out, northbound=cloud.copy)
    verify(cloud.folder, [dump], out, cloud.copy)
    details = "ml2_port_bindings SET vif_details = JSON_SET(vif_details, '$.{}', {}) WHERE port_id = '{}'".format
    flaws = {
        f"networksegments SET network_type = 'gre' WHERE network_id = '{ids['grey']}'": "of type gre",
        f"ports SET status = 'DOWN' WHERE id = '{ids['steady']}'": "up in OVN, and DOWN",
        details("ovs_hybrid_plug", "true", ids["steady"]): "behind a Linux bridge",
        details("bridge_name", "'br-ex'", ids["holder"]): "names bridge br-ex",
        details("datapath_type", "'system'", ids["newborn"]): "datapath",
        "subnetpoolprefixes SET subnetpool_id = 'pool'": "subnet pool pool counts",
        f"router_extra_attributes SET enable_default_route_bfd = 1 WHERE router_id = '{ids['edge']}'": "probes",
        f"portforwardings SET internal_neutron_port_id = '{ids['spare']}'": "does not have",
        f"trunks SET port_id = '{ids['spare']}'": f"of port {ids['spare']} in neutron's trunks",
    }
    (mend := tmp_path / "mend.sql").write_text(";\n".join(f"UPDATE neutron.{flaw}" for flaw in flaws))
    differences(cloud.folder, [dump], out, cloud.copy, mend)
    found = (out / "differences.txt").read_text()
    assert not [words for words in flaws.values() if words not in found]
