"""States that have passed since the dump, and newer ranges. `ROLLCALL_CONTROL=1` takes the dump later instead."""

import pytest

from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.cloud.scene import Scene
from tests.real.lab.api import ApiError
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import LOST_DATABASES
from tests.real.machines.guests import daemon

OFFLOAD = "shelved_offload_time = {}\n"


def is_served(scene, label):
    (port,) = scene.api.get("network", f"/ports?device_id={scene.vms[label]}")
    node, file = scene.cloud.network, f"/var/lib/neutron/dhcp/{port['network_id']}/host"
    is_running = f"--dhcp-hostsfile={file}" in node.run("ps", "-ww", "-eo", "args")
    return is_running and port["mac_address"] in node.path(file).read_text()


def add_subnet(api, network, cidr, **more):
    subnet = {"network_id": network, "cidr": cidr, "ip_version": 6 if ":" in cidr else 4} | more
    return api.post("network", "/subnets", {"subnet": subnet})["id"]


@pytest.fixture(scope="module")
def repaired(cloud, operator):
    """hv1 keeps a shelved VM's disk for a day. To stand for the dump's age, that is a second after the repair."""
    scene, api, (hv1, hv2) = Scene(cloud), cloud.api, cloud.hypervisors.values()
    settings = hv1.folder / "nova.conf"
    usual = f"{settings.read_text()}\n[DEFAULT]\nshelved_poll_interval = 5\n"
    with setting_up():
        settings.write_text(usual + OFFLOAD.format(86400))
        cloud.start_daemons([hv1])
        scene.image, scene.flavor = scene.create_image(), scene.create_flavor("tiny", 64)
        scene.blue = scene.create_network("blue", "198.51.100.0/27")
        scene.boot("shelf", "hv1")
        scene.act("shelf", "shelve", None, "SHELVED")
        builder = daemon(hv2, "nova-compute")
        builder.suspend()  # So that the dump is sure to fall within the build.
        scene.request_boot("builder", "hv2")
        wait_for("its row", lambda: cloud.database.rows("id", "FROM nova.instances WHERE display_name = 'builder'"))
        cloud.database.dump(scene.dump, *LOST_DATABASES)

        builder.resume()
        hv2.services["nova-compute"].resume()
        scene.wait_for_server("builder", "ACTIVE")
        scene.act("shelf", "unshelve", None)
        scene.act("shelf", "os-stop", None, "SHUTOFF")
        assert len(api.get("image", "/images")["images"]) == 1  # nova has deleted the shelved copy.
        dual = scene.create_network("dual", "203.0.113.0/28")
        add_subnet(api, dual, "2001:db8:6::/64", ipv6_address_mode="slaac", ipv6_ra_mode="slaac")
        scene.boot("dual", "hv1", network=dual)
        wait_for("DHCP", lambda: is_served(scene, "dual") and "2001:db8:6:" in own_addresses(cloud, dual))
        if CONTROL:
            cloud.database.dump(scene.dump, *LOST_DATABASES)

        cloud.lose_databases()
        operator.install(scene.dump)
        operator.rebuild(scene.dump)
        operator.hold()
        operator.wait_until_complete()
        repair = operator.export("repair", scene.dump)
        cloud.restore(scene.dump)
        operator.apply(repair)
        cloud.start_control_plane()
        settings.write_text(usual + OFFLOAD.format(1))
        mark = cloud.log_size(hv1, "nova-compute")
        cloud.start_daemons()
        cloud.wait_for_log(hv1, "nova-compute", "ComputeManager._poll_shelved_instances", mark, times=3)
    return scene


def own_addresses(cloud, network):
    return cloud.network.run("ip", "-n", f"qdhcp-{network}", "address")


def test_a_vm_that_was_unshelved_and_stopped_keeps_its_disk(cloud, repaired):
    assert cloud.hypervisors["hv1"].path(f"/var/lib/nova/instances/{repaired.vms['shelf']}/disk").exists()


def test_dhcp_goes_on_serving_a_newer_network_that_has_slaac_too(repaired):
    assert is_served(repaired, "dual")


def test_a_vm_that_was_being_built_at_the_dump_can_be_rebooted(repaired):
    try:
        repaired.request("builder", "reboot", {"type": "HARD"})
    except ApiError as error:
        raise AssertionError(str(error)) from None
