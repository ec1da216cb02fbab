"""VMs that were rebuilt from an image for q35, a machine that has no IDE."""

from xml.etree import ElementTree

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.cloud.test_between_repairs import repair
from tests.real.cloud.test_five_days import Days
from tests.real.cloud.test_floating_address import configure
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import LOST_DATABASES, together

HAS_CONFIG_DRIVE = {"earlier": True, "later": True, "later-with-no-drive": False}
RESIZED = ["earlier", "later-with-no-drive", "newer"]


def boot(days, label):
    server = {"name": label, "flavorRef": days.flavor, "imageRef": days.image, "host": "hv1"}
    server |= {"networks": [{"uuid": days.blue}], "config_drive": HAS_CONFIG_DRIVE.get(label, False)}
    days.vms[label] = days.api.post("compute", "/servers", {"server": server})["id"]
    days.wait_for_server(label, "ACTIVE")


def machine(days, label):
    xml = days.node_of(label).run("virsh", "-c", "qemu:///system", "dumpxml", days.vms[label])
    domain = ElementTree.fromstring(xml)
    drives = [(disk.get("device"), disk.find("target").get("bus")) for disk in domain.iterfind("devices/disk")]
    parts = sorted(part.tag for part in (*domain.iterfind("features/*"), *domain.iterfind("devices/channel")))
    return domain.find("os/type").get("machine"), domain.find("clock").get("offset"), drives, parts


@pytest.fixture(scope="module")
def repaired(cloud, operator):
    days = Days(cloud)
    with setting_up():
        days.image, q35 = days.filled_image("pc", "11"), days.filled_image("q35", "22", hw_machine_type="q35")
        days.flavor, days.blue = days.create_flavor("tiny", 64), days.create_network("blue", "198.51.100.0/27")
        together(*(lambda label=label: boot(days, label) for label in HAS_CONFIG_DRIVE))
        days.act("earlier", "rebuild", {"imageRef": q35})
        plain, days.image = days.image, days.filled_image("tools", "33", hw_qemu_guest_agent="yes")
        boot(days, "stripped")
        days.image = plain
        boot(days, "given-a-drive")
        days.bigger = days.create_flavor("bigger", 96)
        cloud.database.dump(days.dump, *LOST_DATABASES)
        for label in ("later", "later-with-no-drive"):
            days.act(label, "rebuild", {"imageRef": q35})
        days.act("stripped", "rebuild", {"imageRef": plain})
        days.image = days.filled_image("drive", "44", img_config_drive="mandatory", hw_cdrom_bus="sata")
        days.act("given-a-drive", "rebuild", {"imageRef": days.image})
        boot(days, "newer-with-a-drive")
        days.image = q35
        boot(days, "newer")
        days.before = {label: machine(days, label) for label in days.vms}
        configure(cloud.controller, "nova", "allow_resize_to_same_host = true")
        cloud.lose_databases()
        operator.install(days.dump)
        operator.rebuild(days.dump)
        repair(cloud, operator, "repair", days.dump)
    return days


@pytest.mark.parametrize("label", ["earlier", "later-with-no-drive", "later"])
def test_a_rebuilt_guest_runs_again_after_a_hard_reboot(repaired, label):
    """A repair may also lock the VM, and then nobody reboots it."""
    if repaired.is_locked(label):
        return
    with setting_up():
        repaired.request(label, "reboot", {"type": "HARD"})
        wait_for("the reboot to end", lambda: not repaired.server(label)["OS-EXT-STS:task_state"])
        server = repaired.server(label)
    assert server["status"] == "ACTIVE", server.get("fault", {}).get("details", "")[-300:]


@pytest.mark.parametrize("label", ["later", "stripped", "given-a-drive", "newer-with-a-drive"])
def test_a_hard_reboot_builds_the_same_machine(repaired, label):
    assert not repaired.is_locked(label)
    repaired.request(label, "reboot", {"type": "HARD"})
    wait_for("the reboot to end", lambda: not repaired.server(label)["OS-EXT-STS:task_state"])
    assert machine(repaired, label) == repaired.before[label]


@pytest.mark.parametrize("label", RESIZED)
def test_so_does_a_resize(repaired, label):
    """nova then goes by the image in the request spec. The lab's hosts cannot copy a disk to each other."""
    (other,) = repaired.api.get("compute", "/os-services?host=hv2&binary=nova-compute")
    repaired.api.call("PUT", "compute", f"/os-services/{other['id']}", {"status": "disabled"})
    repaired.act(label, "resize", {"flavorRef": repaired.bigger}, "VERIFY_RESIZE")
    assert machine(repaired, label) == repaired.before[label]
