"""A whole recovery under OVN. neutron is the oracle: its start, edits and sync must act as if nothing was lost.

The tests run in order, on one cloud.
"""

# Clouds: 2025.1-ovn

import json
import re

import pytest

from tests.real.cloud.scene import processes
from tests.real.cloud.tenants import Tenants
from tests.real.lab.nodes import CommandFailed
from tests.real.lab.openstack import Cloud

WITH_DNS = "[DEFAULT]\ndns_domain = lab.example.\n[ml2]\nextension_drivers = port_security,qos,dns\n"
SYNC = "neutron-ovn-db-sync-util", "--ovn-neutron_sync_mode=repair"
IS_EMPTY = re.compile(r"\{\}|pvlan_\w+,\[\]")  # 2026.2's sync makes these sets, and its server removes them.
LISTED = {
    "sb": {
        "Port_Binding": "logical_port,type,mac,port_security,parent_port,tag,requested_chassis",
        "Address_Set": "name,addresses",
        "Port_Group": "name,ports",
        "DNS": "records",
    },
    # A disabled router, and options that no port uses, give no flows.
    "nb": {
        "Logical_Router": "name,enabled",
        "Logical_Router_Port": "name,mac,networks,ipv6_ra_configs",
        "Logical_Router_Static_Route": "ip_prefix,nexthop",
        "NAT": "type,external_ip,logical_ip",
        "DHCP_Options": "cidr,options",
    },
}


@pytest.fixture(scope="session")
def cloud():
    cloud = Cloud()
    with cloud._config(cloud.controller, "neutron").open("a") as config:
        config.write(WITH_DNS)
    cloud.install()
    return cloud


@pytest.fixture(scope="module")
def scene(cloud):
    scene = Tenants(cloud)
    scene.play()
    scene.dump.with_name("ids.json").write_text(json.dumps(scene.ids, indent=0))  # For tests/openstack/data.
    return scene


@pytest.fixture(scope="module")
def edited(cloud, scene):
    """Edits and the sync undo each other in a healthy cloud too, as over the metadata port's IPv6 address."""
    cloud.run(*SYNC)
    edit_everything(scene, "before")
    return what_runs(cloud)


@pytest.fixture(scope="module")
def before(cloud, edited):
    cloud.run(*SYNC)
    return what_runs(cloud)


@pytest.fixture(scope="module")
def repair(cloud, scene, before, operator):
    relay = {"relay": {"database": f"tcp:{cloud.network.address}:6648"}}
    operator.machines[cloud.network] = ("switch", [{"type": "ovn", **relay}])
    operator.machines |= dict.fromkeys(cloud.hypervisors.values(), ("hypervisor", [{"type": "libvirt", "ovs": relay}]))
    cloud.lose_databases()
    operator.install(scene.dump)
    operator.rebuild(scene.dump)
    operator.hold()
    operator.wait_until_complete()
    return operator.export_approved("repair", scene.dump)


def edit_everything(scene, description):
    for kind in ("network", "subnet", "port", "router", "floatingip", "security_group", "address_group", "trunk"):
        path = f"/{kind.replace('_', '-')}s"
        listed = scene.api.get("network", path)
        assert listed, kind
        for each in listed:
            scene.api.call("PUT", "network", f"{path}/{each['id']}", {kind: {"description": description}})


def what_runs(cloud):
    run = cloud.network.run
    run("ovn-nbctl", "--wait=sb", "sync")
    lines = {str(each) for node in cloud.hypervisors.values() for each in processes(node).items()}
    for datapath in run("ovn-sbctl", "lflow-list").split("Datapath: ")[1:]:
        heading, *flows = datapath.splitlines()
        lines |= {f"{heading.split()[0]} {flow}" for flow in flows}
    for side, tables in LISTED.items():
        for table, columns in tables.items():
            listed = run(f"ovn-{side}ctl", "--format=csv", "--no-headings", f"--columns={columns}", "list", table)
            lines |= {f"{table} {row}" for row in listed.splitlines() if not IS_EMPTY.fullmatch(row)}
    return lines


def changes(cloud, before):
    now = what_runs(cloud)
    return "\n".join(sorted([*(f"- {line}" for line in before - now), *(f"+ {line}" for line in now - before)]))


def test_the_repair_is_not_applied_until_it_is_verified(cloud, scene, repair):
    cloud.restore(scene.dump)
    with pytest.raises(CommandFailed, match="run_rollcall_verify"):
        cloud.database.execute((repair / "repair.sql").read_text())


def test_a_rule_that_neutron_would_remove_keeps_it_held(cloud, scene, operator, repair):
    acl = f"pg_{scene.ids['web']}".replace("-", "_"), "to-lport", "1003", "tcp.src == 1"
    cloud.network.run("ovn-nbctl", "acl-add", *acl, "drop")
    with pytest.raises(CommandFailed, match="not verified"):
        operator.verify(repair, scene.dump)
    assert "tcp.src == 1" in (repair / "differences.txt").read_text() and not (repair / "verified.sql").exists()
    cloud.network.run("ovn-nbctl", "acl-del", *acl)


def test_starting_openstack_changes_nothing(cloud, before, operator, repair):
    operator.apply(repair)
    cloud.start_control_plane()
    cloud.start_daemons()
    assert not (changed := changes(cloud, before)), changed


def test_editing_everything_gives_what_it_gave_before_the_loss(cloud, scene, edited):
    """But first the operator deletes the port of a deleted VM, which the repair has kept."""
    scene.remove("doomed", "port")
    edit_everything(scene, "after")
    assert not (changed := changes(cloud, edited)), changed


def test_so_does_neutrons_own_sync(cloud, before):
    cloud.run(*SYNC)
    assert not (changed := changes(cloud, before)), changed


def test_what_was_recovered_can_be_used_and_deleted(cloud, scene):
    assert not any(server["locked"] for server in scene.listed().values())
    scene.migrate("pioneer", "hv2")
    scene.boot_all(latecomer=("hv1", "green"))
    scene.edit("made", "floatingip", port_id=scene.ids["latecomer"])
    assert scene.ids["latecomer"] in cloud.network.run("ovn-nbctl", "list", "NAT")
    forwardings = f"/floatingips/{scene.ids['door']}/port_forwardings"
    for each in scene.api.get("network", forwardings):
        scene.api.call("DELETE", "network", f"{forwardings}/{each['id']}")
    for floating in ("made", "door"):
        scene.remove(floating, "floatingip")
    for subnet in ("green4", "green6", "empty6"):
        scene.plug("young", subnet, "remove")
    scene.remove("young", "router")
    scene.remove("empty", "network")
    left = cloud.network.run("ovsdb-client", "dump", "unix:/run/ovn/ovnnb_db.sock")
    assert not [label for label in ("made", "door", "young", "empty", "empty4") if scene.ids[label] in left]
