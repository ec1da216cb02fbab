"""With Rollcall, and a live migration under way when the databases are lost. The tests run in order, on one cloud."""

import pytest

from tests.real.cloud import checks
from tests.real.cloud.scene import processes
from tests.real.lab.nodes import CommandFailed, wait_for


@pytest.fixture(scope="module")
def truth(scene):
    return checks.Truth.of(scene)


@pytest.fixture(scope="module")
def rebuilt(cloud, scene, truth, operator):
    scene.start_slow_migration("traveller", *cloud.hypervisors.values())
    before = {name: processes(node) for name, node in cloud.hypervisors.items()}
    cloud.lose_databases()
    operator.install(scene.dump)
    operator.rebuild(scene.dump)
    return before


@pytest.fixture(scope="module")
def arrived(cloud, scene, truth, operator, rebuilt):
    traveller = scene.vms["traveller"]
    scene.speed_up(cloud.hypervisors["hv1"])
    wait_for("the migration to end", lambda: operator.vm(traveller) == ("live", "hv2"))
    wait_for("the source's QEMU to end", lambda: traveller not in processes(cloud.hypervisors["hv1"]))
    truth.move(traveller, "hv2")
    return checks.snapshot(cloud, truth)


@pytest.fixture(scope="module")
def repair(cloud, scene, operator, arrived):
    operator.hold()
    operator.wait_until_complete()
    repair = operator.export_approved("repair", scene.dump)
    assert operator.verify(repair, scene.dump)["locked"] == []
    cloud.restore(scene.dump)
    operator.apply(repair)
    cloud.start_control_plane()
    assert operator.hand_back("--watch", 20, repair=repair)["left"] == {}
    assert operator.ask("status")["phase"] == "standby"
    return repair


def test_a_migrating_vm_is_unknown_and_would_be_locked(scene, operator, rebuilt):
    assert operator.vm(scene.vms["traveller"]) == ("unknown", "moving")
    assert operator.vm(scene.vms["mover"]) == ("live", "hv2")
    traveller = scene.vms["traveller"]
    with pytest.raises(CommandFailed, match=rf"hosts-not-isolated[\s\S]*{traveller}[\s\S]*--isolated=@unrestored"):
        operator.export("refused", scene.dump)
    assert not (operator.folder / "refused/repair.sql").exists()
    early = operator.export("early", scene.dump, "--isolated=@unrestored")  # Its ports stay bound as in the dump.
    assert f"{scene.vms['traveller']} (moving)" in (early / "report.txt").read_text()


def test_no_host_is_fenced_while_its_old_daemons_run(operator, rebuilt):
    assert not any(host["fenced"] for host in operator.hosts().values())


def test_every_guest_keeps_its_process_vlan_and_addresses(cloud, scene, truth, rebuilt, arrived, repair):
    del rebuilt["hv1"][scene.vms["traveller"]]
    assert {name: plane.processes for name, plane in arrived.items()} == rebuilt
    checks.guests_are_undisturbed(cloud, truth, arrived)


def test_openstack_lists_everything_where_it_is(scene, truth, repair):
    checks.openstack_tells_the_truth(scene, truth)


def test_a_newer_port_is_back_in_the_group_that_the_dump_has(scene, repair):
    names = {group["name"].partition("-")[0] for group in scene.server("newborn")["security_groups"]}
    assert names == {"default", "recovered"}


def test_nothing_live_is_given_out(scene, truth, repair):
    checks.nothing_live_is_given_out(scene, truth)


def test_the_repair_cannot_be_applied_twice(operator, repair):
    with pytest.raises(CommandFailed, match="the_database_is_not_the_one_in_the_dump"):
        operator.apply(repair)


def test_every_server_reboots_and_migrates(cloud, scene, truth, repair):
    # As the report says: nova never saw this move end, so it has left the VM's old folder.
    leftover = f"/var/lib/nova/instances/{scene.vms['traveller']}"
    cloud.hypervisors["hv1"].run("mv", leftover, f"{leftover}.old")
    checks.every_server_reboots_and_migrates(scene, truth)


def test_new_vms_boot(scene, truth, repair):
    checks.new_vms_boot(scene, truth)


def test_in_a_second_incident_a_stale_record_costs_one_vm_and_its_host_is_held_again(cloud, scene, operator, repair):
    """The database has a running VM of each hypervisor as stopped, and nova powers such a VM off."""
    operator.run("rebuild")
    operator.wait_for_hosts()
    operator.hold()
    before = {name: processes(node) for name, node in cloud.hypervisors.items()}
    active = {vm for vm, server in scene.listed().items() if server["status"] == "ACTIVE"}
    first, second = (min(active.intersection(before[name])) for name in ("hv1", "hv2"))
    operator.run("handback", "--out", operator.folder / "handback")
    right = operator.signed_dump()
    cloud.database.execute(f"UPDATE nova.instances SET vm_state = 'stopped' WHERE uuid IN ('{first}', '{second}')")
    others = (f"--except={node.name}" for node in (cloud.network, cloud.storage))
    with pytest.raises(CommandFailed, match=f"hv1: vm {first}: power running -> stopped"):
        operator.hand_back("--watch", 400, *others, *right)
    assert all(host["fenced"] for host in operator.hosts().values())
    assert processes(cloud.hypervisors["hv2"]) == before["hv2"]
