"""Rollcall makes a VM where neutron was given up. After a repair it comes back all the same, and must keep it wired."""

from tests.real.cloud.scene import Scene, addresses, vlans
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import LOST_DATABASES


def test_a_vm_that_rollcall_made_stays_wired_when_neutrons_agent_returns(cloud, operator):
    scene, hv1 = Scene(cloud), cloud.hypervisors["hv1"]
    scene.image, scene.flavor = scene.create_image(), scene.create_flavor("tiny", 64)
    scene.blue = scene.create_network("blue", "198.51.100.0/27")
    scene.boot("steady", "hv1")
    cloud.database.dump(scene.dump, *LOST_DATABASES)
    cloud.lose_databases()
    hv1.stop("neutron-openvswitch-agent")
    hv1.run("mount", "-t", "tmpfs", "lab", "/etc/neutron")  # Where an agent looks for a stopped daemon's settings.
    hv1.run("cp", hv1.folder / "neutron.conf", "/etc/neutron/openvswitch_agent.ini")
    operator.machines[hv1] = "hypervisor", [{"type": "libvirt", "neutron_removed": True}]
    operator.install(scene.dump)
    operator.rebuild(scene.dump)
    operator.hold()
    operator.wait_until_complete()
    made = operator.ask("provision", "--subnet", f"{scene.blue}-v4", "--host", "hv1", "--vcpus", 1, "--ram-mb", 64)
    wired = vlans(hv1)
    assert wired[f"tap{made['port'][:11]}"].isdigit() and len(set(wired.values())) == 1

    repair = operator.export("repair", scene.dump)
    cloud.restore(scene.dump)
    operator.apply(repair)
    cloud.start_control_plane()
    cloud.start_daemons()
    assert vlans(hv1) == wired
    port = f"/ports/{made['port']}"
    wait_for("neutron to have it up", lambda: scene.api.get("network", port)["status"] == "ACTIVE")
    assert addresses(scene.api.get("network", port)) == {made["ip"]} and vlans(hv1) == wired
