"""Dumps and repairs against a real MariaDB with Zed's schemas, for the cases that the scene does not play."""

import json
import re

import pytest

from rollcall.backup.openstack import convert
from rollcall.model.errors import BadInput
from rollcall.openstack.repair.safeguards import IS_VERIFIED
from rollcall.openstack.repair.steps import write_repair
from tests.openstack.samples import DUMP, Export, dump_text, read_table, repair_approved
from tests.openstack.test_dhcp_switched_off import V4_ID
from tests.openstack.test_groups import DEFAULT
from tests.openstack.test_kept_from_the_dump import BLUE
from tests.real.lab.database import Database
from tests.real.lab.nodes import CommandFailed, Node
from tests.real.lab.openstack import LOST_DATABASES


@pytest.fixture(scope="module")
def server():
    database = Database(Node("controller", 1))
    database.create()
    return database


@pytest.fixture
def db(server):
    server.execute("SET GLOBAL sql_mode = DEFAULT;" + dump_text())
    return server


@pytest.fixture
def complete(tmp_path):
    return Export("complete", tmp_path / "complete")


@pytest.fixture
def dark(tmp_path):
    return Export("dark", tmp_path / "dark")


@pytest.fixture
def repair(db, tmp_path):
    """Dump, write the repair, apply it, and return its report. By default the operator approves all that is gone."""

    def repair(export, approve=True, **options):
        dump = db.dump(tmp_path / "now.sql", *LOST_DATABASES)
        if approve:
            repair_approved(export, dump, tmp_path / "out")
        else:
            write_repair(export.folder, [dump], tmp_path / "out", isolated=export.isolated, **options)
        db.execute(IS_VERIFIED + (tmp_path / "out/repair.sql").read_text())
        db.execute((tmp_path / "out/release-volumes.sql").read_text())
        return (tmp_path / "out/report.txt").read_text()

    return repair


def instance(db, vm, columns):
    (row,) = db.rows(columns, f"FROM nova.instances WHERE uuid = '{vm}'")
    return row


def addresses(db, port):
    return {ip for (ip,) in db.rows("ip_address", f"FROM neutron.ipallocations WHERE port_id = '{port}'")}


def withheld(db):
    rest = "FROM neutron.ipamallocations WHERE ip_address NOT IN (SELECT ip_address FROM neutron.ipallocations)"
    return {ip for (ip,) in db.rows("ip_address", rest)}


def port_of(export, name):
    return export.one("ports", vm=export.vm(name))["port"]


def ipv4_of(export, name):
    return next(row for row in export.rows("ips", port=port_of(export, name)) if "." in row["ip"])


@pytest.mark.parametrize(
    "options", ["--complete-insert --hex-blob", "--skip-extended-insert", "--skip-comments", "--replace --routines"]
)
def test_every_form_of_dump_gives_the_same_tables(db, tmp_path, options):
    files = [db.dump(tmp_path / f"{name}.sql", name, options=options.split()) for name in LOST_DATABASES]
    convert(files, tmp_path / "varied")
    convert([DUMP], tmp_path / "usual")
    for path in (tmp_path / "usual").iterdir():
        assert path.read_text() == (tmp_path / "varied" / path.name).read_text()
    vms = [[row["vm"], row["name"], row["host"]] for row in read_table(tmp_path / "usual", "vms")]
    assert vms == db.rows("uuid, display_name, host", "FROM nova.instances ORDER BY id")


def test_a_dump_of_one_database_without_its_rows_is_refused(db, tmp_path):
    whole = db.dump(tmp_path / "whole.sql", "neutron", "cinder")
    with pytest.raises(BadInput, match="no rows"):
        convert([whole, db.dump(tmp_path / "bare.sql", "nova", options=["--no-data"])], tmp_path / "out")


def test_a_second_repair_finds_nothing_to_do(complete, repair):
    assert "\nAdded (" in repair(complete)
    assert not re.search(r"\n(Added|Corrected|Marked deleted|Not recovered)", repair(complete))


def test_safe_values_are_given_by_each_repair_and_can_be_undone(db, complete, repair, tmp_path):
    def restore():
        network = complete.one("ports", vm=complete.vm("steady"))["network"]
        volume = complete.one("attachments", vm=complete.vm("mover"))["volume"]
        db.execute(f"""{dump_text()};
            UPDATE nova.block_device_mapping SET delete_on_termination = 1 WHERE volume_id = '{volume}';
            UPDATE nova.services SET forced_down = 1 WHERE host = 'hv1';
            INSERT INTO cinder.transfers (id, volume_id, deleted) VALUES ('offer', '{volume}', 0);
            INSERT INTO neutron.networkrbacs VALUES ('share', '{network}', 'owner', '*', 'access_as_shared')""")

    def unsafe():
        places = (
            "nova.block_device_mapping WHERE delete_on_termination AND volume_id > ''",
            "nova.services WHERE forced_down",
            "cinder.transfers WHERE NOT deleted",
            "neutron.networkrbacs WHERE target_project = '*'",
        )
        return [db.rows("COUNT(*)", f"FROM {place}")[0][0] for place in places]

    restore()
    for _ in range(2):  # The second dump may be a fresh one, or the backup of a second loss.
        repair(complete)
        assert unsafe() == [0] * 4
        db.execute((tmp_path / "out/restore-flags.sql").read_text())
        assert unsafe() == [1] * 4
    restore()
    repair(complete)
    assert unsafe() == [0] * 4


def test_a_newer_hypervisor_snapshot_and_dhcp_options_are_written_once(db, complete, repair):
    complete.add("hosts", **complete.one("hosts", host="hv1") | {"host": "hv3", "node": "hv3", "compute_id": DEFAULT})
    for table in ("vms", "ports"):
        complete.change(table, {"vm": complete.vm("steady")}, host="hv3")
    volume = complete.one("attachments", vm=complete.vm("mover"))["volume"]
    complete.change("volumes", {"volume": volume}, snapshots=f"{DEFAULT},{1 << 30}")
    complete.serve(BLUE, **{V4_ID: {"dns": ["192.0.2.99"], "routes": [["10.9.0.0/16", "198.51.100.9"]]}})
    repair(complete)
    assert not re.search(r"\n(Added|Corrected)", repair(complete))
    node = "FROM nova.compute_nodes n JOIN nova.services s ON s.id = n.service_id WHERE s.host = 'hv3'"
    assert db.rows("n.uuid, s.disabled", node) == [[DEFAULT, 1]]
    assert db.rows("volume_id, status", "FROM cinder.snapshots") == [[volume, "available"]]
    assert db.rows("address, nexthop", "FROM neutron.dnsnameservers, neutron.subnetroutes") == [
        ["192.0.2.99", "198.51.100.9"]
    ]


def test_a_lock_on_every_vm_outlasts_the_repairs_own(db, dark, complete, repair):
    repair(dark, approve=False, lock_all=True)
    assert instance(db, complete.vm("steady"), "locked, locked_by") == [1, "owner"]
    assert instance(db, complete.vm("mover"), "locked, locked_by") == [1, "admin"]
    repair(complete)
    assert instance(db, complete.vm("mover"), "locked, locked_by") == [1, "owner"]


def test_withholding_twice_and_lifting_ends_as_one_repair_does(db, dark, complete, repair):
    def facts():
        vms = db.rows("uuid, id, host, vm_state, locked, deleted > 0", "FROM nova.instances ORDER BY uuid")
        ports = db.rows("id, device_id, device_owner", "FROM neutron.ports ORDER BY id")
        ips = db.rows("ip_address, port_id", "FROM neutron.ipallocations ORDER BY ip_address")
        links = db.rows("neutron_subnet_id", "FROM neutron.ipamsubnets ORDER BY neutron_subnet_id")
        volumes = db.rows("id, status, project_id", "FROM cinder.volumes ORDER BY id")
        return vms, ports, ips, links, volumes, withheld(db), db.rows("disabled", "FROM nova.services")

    repair(complete)
    direct = facts()
    db.execute(dump_text())
    repair(dark)
    assert facts() != direct and len(withheld(db)) > 20
    repair(dark)
    repair(complete, approve=False)
    assert facts() != direct
    repair(complete)
    assert facts() == direct


def test_segments_are_withheld_and_only_those_are_freed_again(db, dark, complete, repair):
    def free():
        tunnels = db.rows("vxlan_vni", "FROM neutron.ml2_vxlan_allocations WHERE NOT allocated ORDER BY 1")
        return tunnels, db.rows("physical_network, vlan_id", "FROM neutron.ml2_vlan_allocations WHERE NOT allocated")

    def restore():  # An operator has set VLAN 7 of one physical network aside by hand.
        vlans = "(physical_network, vlan_id, allocated) VALUES ('east', 7, 1), ('west', 7, 0)"
        db.execute(f"{dump_text()}; INSERT INTO neutron.ml2_vlan_allocations {vlans}")

    restore()
    repair(complete)
    direct = free()
    assert direct[0] and direct[1] == [["west", 7]]
    for _ in range(2):  # The second time, the tables of the first are still there.
        restore()
        assert "No network can be created" in repair(dark) and free() == ([], [])
    repair(dark)
    assert "the segments for new networks" in repair(complete) and free() == direct
    ours = db.rows("table_name", "FROM information_schema.tables WHERE table_name LIKE 'rollcall%'")
    assert {name for (name,) in ours} <= {"rollcall_admissions"}  # The hand-back removes that.


def test_a_users_lock_and_an_operators_mark_outlast_ours(db, dark, complete, repair):
    holder = complete.vm("holder")
    db.execute(f"UPDATE nova.instances SET locked = 1, locked_by = 'owner' WHERE uuid = '{holder}'")
    db.execute("UPDATE nova.services SET disabled = 1, disabled_reason = 'bad fan' WHERE host = 'hv2'")
    repair(dark)
    assert instance(db, holder, "vm_state, locked, locked_by") == ["error", 1, "admin"]
    repair(complete)
    assert instance(db, holder, "vm_state, locked, locked_by") == ["active", 1, "owner"]
    assert db.rows("disabled, disabled_reason", "FROM nova.services WHERE host = 'hv2'") == [[1, "bad fan"]]


def test_pending_work_is_not_replayed(db, complete, repair):
    steady, holder, sleeper = map(complete.vm, ("steady", "holder", "sleeper"))
    db.execute(f"""
        UPDATE nova.instances SET task_state = 'deleting' WHERE uuid = '{steady}';
        UPDATE nova.instances SET vm_state = 'soft-delete' WHERE uuid = '{sleeper}';
        UPDATE nova.instances SET deleted = id, vm_state = 'deleted' WHERE uuid = '{holder}';
        UPDATE nova.instance_extra SET deleted = id WHERE instance_uuid = '{holder}';
        UPDATE nova_api.instance_mappings SET queued_for_delete = 1 WHERE instance_uuid IN ('{holder}', '{sleeper}');
        INSERT INTO nova.migrations (instance_uuid, source_compute, migration_type, status, deleted)
            VALUES ('{steady}', 'hv1', 'evacuation', 'done', 0);
        UPDATE cinder.volumes SET status = 'deleting' WHERE display_name = 'spare';
        INSERT INTO cinder.workers (resource_type, resource_id, status) VALUES ('Volume', 'spare', 'deleting');
    """)
    repair(complete)
    for vm in (steady, holder, sleeper):
        assert instance(db, vm, "vm_state, task_state, deleted") == ["active", None, 0]
        assert db.rows("deleted", f"FROM nova.instance_extra WHERE instance_uuid = '{vm}'") == [[0]]
        assert db.rows("queued_for_delete", f"FROM nova_api.instance_mappings WHERE instance_uuid = '{vm}'") == [[0]]
    assert db.rows("status", "FROM nova.migrations") == [["cancelled"]]
    assert db.rows("status", "FROM cinder.volumes WHERE display_name = 'spare'") == [["available"]]
    assert db.rows("resource_type", "FROM cinder.workers") == [["SENTINEL"]]


@pytest.mark.parametrize(
    "doubt", ["vm_state = 'error'", "task_state = 'rebuilding'", "host = 'no-agent'", "host = NULL"]
)
@pytest.mark.parametrize("was_withheld", [False, True])
def test_a_vm_that_may_exist_without_a_domain_is_not_deleted(db, dark, complete, repair, doubt, was_withheld):
    doomed = complete.vm("doomed")
    db.execute(f"UPDATE nova.instances SET {doubt} WHERE uuid = '{doomed}'")
    if was_withheld:
        repair(dark)
    repair(complete)
    assert instance(db, doomed, "deleted, task_state, locked") == [0, None, int(not doubt.startswith("host"))]
    assert db.rows("id", f"FROM neutron.ports WHERE device_id = '{doomed}'")


def test_a_volume_is_deleted_only_if_an_agent_reads_its_backend(db, complete, repair):
    ((spare,),) = db.rows("id", "FROM cinder.volumes WHERE display_name = 'spare'")
    complete.change("volumes", {"volume": spare}, state="absent")
    db.execute(f"UPDATE cinder.volumes SET host = 'ceph1@other#other' WHERE id = '{spare}'")
    assert f"Volume {spare} is kept" in repair(complete)
    assert db.rows("id", "FROM cinder.volumes WHERE deleted") == []
    db.execute("UPDATE cinder.volumes SET host = 'ceph1@ceph#ceph'")
    repair(complete)
    assert db.rows("id", "FROM cinder.volumes WHERE deleted") == [[spare]]


def test_a_vanished_ports_address_passes_to_the_live_port_that_has_it(db, complete, repair):
    old, new = port_of(complete, "doomed"), ipv4_of(complete, "diskless")
    address = min(addresses(db, old))
    complete.remove("ips", ip=address)
    complete.change("ips", {"ip": new["ip"]}, ip=address)
    complete.list_members()
    repair(complete)
    assert address in addresses(db, new["port"]) - addresses(db, old)


def test_a_vanished_port_stays_until_its_addresses_are_released(db, complete, repair):
    port = port_of(complete, "doomed")
    repair(complete)
    assert len(addresses(db, port)) == 2
    for address in addresses(db, port):
        complete.change("ips", {"ip": address}, state="absent")
    repair(complete)
    assert not addresses(db, port) and not withheld(db)
    assert not db.rows("id", f"FROM neutron.ports WHERE id = '{port}'")


def test_a_vm_outside_nova_is_not_adopted_but_its_address_is_withheld(db, complete, repair):
    complete.isolate("@unrestored")
    vm, address = complete.vm("diskless"), ipv4_of(complete, "diskless")["ip"]
    complete.change("vms", {"vm": vm}, manager="none")
    assert "was not made by nova" in repair(complete)
    assert not db.rows("id", f"FROM nova.instances WHERE uuid = '{vm}'")
    assert address in withheld(db)
    assert len(db.rows("id", "FROM cinder.volumes WHERE status = 'maintenance'")) == 1


def test_a_stopped_vms_port_gets_its_network_from_dhcp(db, complete, repair):
    port, address = complete.one("ports", vm=complete.vm("pioneer")), ipv4_of(complete, "pioneer")
    complete.change("ports", {"port": port["port"]}, network="", unclaimed=f"{address['ip']},{port['mac']},metadata")
    complete.change("ips", {"ip": address["ip"]}, state="reserved", port="", witness="true", mac=port["mac"])
    complete.add("ips", subnet="*", ip=address["ip"], port=port["port"], state="reserved", witness="true")
    repair(complete)
    assert addresses(db, port["port"]) == {address["ip"]}


def test_an_address_that_only_the_firewall_shows_goes_on_passing(db, complete, repair):
    port, used = complete.one("ports", vm=complete.vm("steady")), {row["ip"] for row in complete.rows("ips")}
    vip = next(ip for n in range(3, 30) if (ip := f"198.51.100.{n}") not in used)
    complete.change("ports", {"port": port["port"]}, unclaimed=f"{vip},{port['mac']},flows")
    complete.add("ips", subnet=f"{port['network']}-v4", ip=vip, state="reserved", witness="true", seen="flows")
    repair(complete)
    assert db.rows("port_id, ip_address", "FROM neutron.allowedaddresspairs") == [[port["port"], vip]]
    assert withheld(db) == {vip}


def test_a_stopped_vms_old_definition_takes_no_address_from_another_port(db, complete, repair):
    stale = ipv4_of(complete, "dozer")
    ((dhcp,),) = db.rows("id", "FROM neutron.ports WHERE device_owner = 'network:dhcp'")
    address = min(addresses(db, dhcp))
    complete.remove("ips", ip=address)
    complete.change("ips", {"ip": stale["ip"]}, ip=address)
    repair(complete)
    assert address in addresses(db, dhcp) and stale["ip"] in addresses(db, stale["port"])
    assert not db.rows("port_id", "FROM neutron.allowedaddresspairs")


def test_a_port_that_passes_traffic_is_not_left_shut_down(db, complete, repair):
    complete.change("ports", {"vm": complete.vm("holder")}, cut_off="true")
    db.execute("UPDATE neutron.ports SET admin_state_up = 0")
    repair(complete)
    up = dict(db.rows("device_id, admin_state_up", "FROM neutron.ports"))
    assert [up[complete.vm(name)] for name in ("steady", "holder", "dozer")] == [1, 0, 0]


def test_a_newer_network_gets_the_segment_of_one_that_is_out_of_use(db, complete, repair):
    port = complete.one("ports", vm=complete.vm("pioneer"))
    db.execute(f"""
        USE neutron;
        INSERT INTO standardattributes (id, resource_type) VALUES (900, 'networks'), (901, 'networksegments');
        INSERT INTO networks (id, standard_attr_id) VALUES ('old', 900);
        INSERT INTO networksegments (id, network_id, network_type, segmentation_id, standard_attr_id)
            VALUES ('old', 'old', 'vxlan', {port["segment"]}, 901);
    """)
    repair(complete)
    users = db.rows("network_id", f"FROM neutron.networksegments WHERE segmentation_id = {port['segment']}")
    assert users == [[port["network"]]] and addresses(db, port["port"])


def test_a_resized_vm_gets_its_new_flavor_everywhere(db, complete, repair):
    vm = complete.vm("steady")
    complete.change("vms", {"vm": vm}, flavor="big", vcpus="4", ram_mb="512")
    repair(complete)
    assert instance(db, vm, "vcpus, memory_mb") == [4, 512]
    used = db.rows("resource_class_id, used", f"FROM placement.allocations WHERE consumer_id = '{vm}'")
    assert dict(used) == {0: 4, 1: 512, 2: 1}
    extra = json.loads(db.execute(f"SELECT flavor FROM nova.instance_extra WHERE instance_uuid = '{vm}'"))
    request = json.loads(db.execute(f"SELECT spec FROM nova_api.request_specs WHERE instance_uuid = '{vm}'"))
    assert extra["cur"] == request["nova_object.data"]["flavor"] and extra["cur"]["nova_object.data"]["vcpus"] == 4


def test_a_name_stays_text_whatever_the_servers_mode(db, complete, repair):
    vm, name = complete.vm("pioneer"), "\\'; DROP DATABASE nova; --\n\\! id\r\n*/ \"%_ é ☃\\"
    complete.change("vms", {"vm": vm}, name=name + "😀", flavor=name, user_name=name)
    db.execute("SET GLOBAL sql_mode = 'NO_BACKSLASH_ESCAPES,ANSI_QUOTES'")
    repair(complete)
    assert bytes.fromhex(instance(db, vm, "HEX(display_name)")[0]).decode() == name + "\ufffd"


def test_a_repair_that_fails_changes_nothing(db, complete, tmp_path):
    write_repair(complete.folder, [DUMP], tmp_path / "out")
    db.execute("DROP TABLE cinder.workers")  # Nearly the last that it touches.
    before = db.execute("CHECKSUM TABLE nova.instances, neutron.ports, placement.allocations, cinder.volumes")
    with pytest.raises(CommandFailed, match="workers"):
        db.execute(IS_VERIFIED + (tmp_path / "out/repair.sql").read_text())
    assert db.execute("CHECKSUM TABLE nova.instances, neutron.ports, placement.allocations, cinder.volumes") == before


def test_a_repair_stops_at_a_database_that_was_used_since_the_dump(db, complete, tmp_path):
    write_repair(complete.folder, [DUMP], tmp_path / "out")
    db.execute("UPDATE nova.instances SET updated_at = updated_at + INTERVAL 1 DAY LIMIT 1")
    with pytest.raises(CommandFailed, match="the_database_is_not_the_one_in_the_dump"):
        db.execute(IS_VERIFIED + (tmp_path / "out/repair.sql").read_text())


def test_without_approval_no_row_of_the_dump_is_removed(db, complete, repair):
    def ties():
        return {
            tuple(row)
            for columns, rest in (
                ("uuid, deleted", "FROM nova.instances"),
                ("id, device_id", "FROM neutron.ports"),
                ("port_id, vif_type", "FROM neutron.ml2_port_bindings"),
                ("port_id, ip_address", "FROM neutron.ipallocations"),
                ("port_id, security_group_id", "FROM neutron.securitygroupportbindings"),
                ("instance_uuid, volume_id, deleted", "FROM nova.block_device_mapping"),
                ("id, deleted", "FROM cinder.volume_attachment"),
                ("id, deleted", "FROM cinder.volumes"),
                ("uuid", "FROM placement.consumers"),
            )
            for row in db.rows(columns, rest)
        }

    before = ties()
    for table in ("vms", "ports", "volumes", "attachments"):  # Rollcall is as wrong as it can be.
        complete.change(table, {}, state="absent")
    complete.change("ips", {}, state="absent")
    complete.change("vms", {"name": "steady"}, state="live")
    repair(complete, approve=False)
    assert ties() == before
    assert db.rows("id", "FROM nova.instances WHERE NOT locked") == []


def test_a_floating_ip_does_not_follow_an_address(db, complete, repair):
    old, new = port_of(complete, "doomed"), ipv4_of(complete, "diskless")
    address = min(addresses(db, old))
    db.execute(f"""
        USE neutron;
        INSERT INTO standardattributes (id, resource_type) VALUES (900, 'floatingips');
        INSERT INTO floatingips (id, floating_ip_address, floating_network_id, floating_port_id, fixed_port_id,
            fixed_ip_address, standard_attr_id) VALUES ('f', '192.0.2.9', 'n', '{old}', '{old}', '{address}', 900);
    """)
    complete.remove("ips", ip=address)
    complete.change("ips", {"ip": new["ip"]}, ip=address)
    complete.list_members()
    assert "Floating IP 192.0.2.9 is dissociated" in repair(complete, approve=False)
    assert db.rows("fixed_port_id, fixed_ip_address", "FROM neutron.floatingips") == [[None, None]]


@pytest.mark.parametrize("basis", ["flows", "metadata"])
def test_a_floating_ip_does_not_take_back_an_address_that_a_guest_has(db, complete, repair, basis):
    complete.isolate("@unrestored", when=basis == "metadata")
    own, new = port_of(complete, "doomed"), ipv4_of(complete, "diskless")
    address = min(addresses(db, own))
    db.execute(f"""
        USE neutron;
        UPDATE ports SET device_id = 'f', device_owner = 'network:floatingip' WHERE id = '{own}';
        INSERT INTO standardattributes (id, resource_type) VALUES (900, 'floatingips'), (901, 'floatingips');
        INSERT INTO floatingips (id, floating_ip_address, floating_network_id, floating_port_id, standard_attr_id)
            VALUES ('f', '{address}', 'n', '{own}', 900), ('g', '{address}', 'm', '{port_of(complete, "steady")}', 901);
    """)
    complete.remove("ips", ip=address)
    complete.change("ips", {"ip": new["ip"]}, ip=address)
    complete.list_members()
    complete.change("ports", {"port": new["port"]}, owned_by=basis)
    report, is_sure = repair(complete, approve=False), basis == "flows"
    assert (f"Floating IP {address} is removed" in report, "with an L3 agent" in report) == (is_sure, not is_sure)
    assert db.rows("id", "FROM neutron.floatingips ORDER BY id") == [["f"], ["g"]][is_sure:]


def test_a_vm_that_is_not_understood_stays_locked_until_an_operator_unlocks_it(db, complete, repair):
    vm = complete.vm("pioneer")
    complete.change("vms", {"vm": vm}, features="cputune/vcpupin")
    for _ in range(2):
        repair(complete)
        assert instance(db, vm, "vm_state, locked") == ["error", 1]
        assert db.rows("host", "FROM nova.services WHERE disabled") == [["hv1"]]
    db.execute(f"UPDATE nova.instances SET locked = 0, locked_by = NULL WHERE uuid = '{vm}'")
    repair(complete)
    assert instance(db, vm, "vm_state, locked") == ["active", 0]


def test_an_encrypted_read_only_volume_is_attached_as_it_was(db, complete, repair):
    vm = complete.vm("holder")
    volume = complete.one("attachments", vm=vm)["volume"]
    db.execute(f"UPDATE cinder.volumes SET encryption_key_id = 'key' WHERE id = '{volume}'")
    complete.change("attachments", {"vm": vm}, encryption="luks", readonly="true")
    repair(complete)
    info = json.loads(db.execute(f"SELECT connection_info FROM nova.block_device_mapping WHERE volume_id = '{volume}'"))
    assert (info["data"]["encrypted"], info["data"]["access_mode"]) == (True, "ro")
    assert db.rows("attach_mode", f"FROM cinder.volume_attachment WHERE volume_id = '{volume}'") == [["ro"]]
    assert instance(db, vm, "locked") == [0]


@pytest.mark.parametrize("has_left", [False, True])
def test_an_unseen_ports_membership_is_withheld_and_ends_as_after_one_repair(db, dark, complete, repair, has_left):
    def firewalls():
        groups = db.rows("id, name", "FROM neutron.securitygroups ORDER BY id")
        members = db.rows("port_id, security_group_id", "FROM neutron.securitygroupportbindings ORDER BY 1")
        kinds = db.rows("resource_type", "FROM neutron.standardattributes WHERE resource_type LIKE 'sec%' ORDER BY 1")
        return groups, members, kinds

    def rules(group):
        columns = "direction, ethertype, protocol, remote_group_id, remote_ip_prefix"
        return db.rows(columns, f"FROM neutron.securitygrouprules WHERE security_group_id = '{group}' ORDER BY 1")

    port = port_of(complete, "mover")  # The dark export's lists lack it.
    complete.list_members(without=port * has_left)
    repair(complete)
    direct = firewalls()
    assert ([port, DEFAULT] in direct[1]) != has_left
    db.execute(dump_text())
    for _ in range(2):
        repair(dark)
        (copy,) = (group for member, group in firewalls()[1] if member == port)
        assert copy != DEFAULT and rules(copy) == rules(DEFAULT)
    repair(complete)
    assert firewalls() == direct
