"""VMs whose domain differs from their image's properties for a reason that the dump already has.

Also those whose domains do not show their image plainly: two were unshelved since, and one boots from an ISO.
"""

from unittest.mock import patch
from xml.etree import ElementTree

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.cloud.test_between_repairs import repair
from tests.real.cloud.test_second_thoughts import Shapes
from tests.real.lab.api import VERSIONS
from tests.real.lab.openstack import LOST_DATABASES, together

SCSI = {"hw_disk_bus": "scsi", "hw_scsi_model": "virtio-scsi"}
THREADED = {"sockets": "2", "cores": "1", "threads": "2"}


class Guests(Shapes):
    def make(self, label, image, flavor):
        server = {"name": label, "flavorRef": flavor, "imageRef": image, "networks": [{"uuid": self.blue}]}
        self.vms[label] = self.api.post("compute", "/servers", {"server": server})["id"]
        self.wait_for_server(label, "ACTIVE")

    def begin(self):
        self.resize_in_place()
        self.blue, tiny = self.create_network("blue", "198.51.100.0/27"), self.sized("tiny")
        self.flavor = tiny
        with patch.dict(VERSIONS, compute="compute 2.85"):  # Later ones misspell this documented spec, and refuse it.
            self.one_socket = self.sized("one-socket", {"hw:cpu_max_sockets": "1"}, vcpus=2)
        self.threaded = self.sized("threaded", {f"hw:cpu_{part}": n for part, n in THREADED.items()}, vcpus=4)
        self.image, scsi = self.filled_image("plain", "11"), self.filled_image("scsi", "22", **SCSI)
        tools = self.filled_image("tools", "33", **SCSI, hw_qemu_guest_agent="yes")
        rebuilds = {"plain-to-tools": (self.image, tools), "tools-to-tools": (tools, tools)}
        rebuilds |= {"plain-to-scsi": (self.image, scsi), "scsi-to-scsi": (scsi, scsi)}
        together(
            *(lambda label=label: self.make(label, rebuilds[label][0], tiny) for label in rebuilds),
            *(lambda label=label: self.make(label, self.image, self.one_socket) for label in ("steady", "unshelved")),
        )
        together(
            *(lambda label=label: self.act(label, "rebuild", {"imageRef": rebuilds[label][1]}) for label in rebuilds),
            lambda: self.unshelve("unshelved"),
            lambda: self.make("older", self.image, tiny),
        )

    def unshelve(self, label):
        self.act(label, "shelve", None, "SHELVED_OFFLOADED")
        self.act(label, "unshelve", None)

    def boot_from_iso(self, label):
        image = self.api.post("image", "/images", {"name": "iso", "disk_format": "iso", "container_format": "bare"})
        iso = (bytes(32768) + b"\x01CD001\x01").ljust(1 << 20, b"\0")  # nova looks for the volume descriptor.
        self.api.request("PUT", "image", f"/images/{image['id']}/file", iso)
        self.make(label, image["id"], self.flavor)

    def drives(self, label):
        return [(disk.get("device"), disk.find("target").attrib) for disk in self.devices(label, "disk")]

    def bus_of_a_new_volume(self, label, name):
        self.create_volume(name)
        self.attach(name, label)
        (disk,) = (each for each in self.devices(label, "disk") if each.findtext("serial") == self.volumes[name])
        return disk.find("target").get("bus")

    def topology(self, label):
        xml = self.node_of(label).run("virsh", "-c", "qemu:///system", "dumpxml", self.vms[label])
        return {part: ElementTree.fromstring(xml).find("cpu/topology").get(part) for part in THREADED}


@pytest.fixture(scope="module")
def repaired(cloud, operator):
    guests = Guests(cloud)
    with setting_up():
        guests.begin()
        guests.buses = {label: guests.bus_of_a_new_volume(label, label) for label in ("plain-to-scsi", "scsi-to-scsi")}
        cloud.database.dump(guests.dump, *LOST_DATABASES)
        guests.make("newer", guests.image, guests.one_socket)
        guests.make("stopped", guests.image, guests.flavor)
        together(*(lambda label=label: guests.unshelve(label) for label in ("older", "stopped")))
        guests.act("stopped", "os-stop", None, "SHUTOFF")
        guests.boot_from_iso("installer")
        guests.installers_drives = guests.drives("installer")
        cloud.lose_databases()
        operator.install(guests.dump)
        operator.rebuild(guests.dump)
        repair(cloud, operator, "repair", guests.dump)
    return guests


@pytest.mark.parametrize("label", ["tools-to-tools", "plain-to-tools"])
def test_a_guest_that_was_rebuilt_before_the_dump_is_left_alone(repaired, label):
    server = repaired.server(label)
    assert (server["status"], server["locked"]) == ("ACTIVE", False)


@pytest.mark.parametrize("label", ["scsi-to-scsi", "plain-to-scsi"])
def test_its_next_volume_is_on_the_same_bus(repaired, label):
    with setting_up():
        bus = repaired.bus_of_a_new_volume(label, f"{label}-next")
    assert bus == repaired.buses[label]


@pytest.mark.parametrize("label", ["steady", "unshelved", "newer"])
def test_a_resize_gives_the_topology_of_the_new_flavor(repaired, label):
    with setting_up():
        repaired.act(label, "resize", {"flavorRef": repaired.threaded}, "VERIFY_RESIZE")
        topology = repaired.topology(label)
    assert topology == THREADED


@pytest.mark.parametrize("label", ["older", "stopped"])
def test_an_unshelved_vm_has_its_image_and_not_its_snapshot(repaired, label):
    server = repaired.server(label)
    assert (server["image"]["id"], server["locked"]) == (repaired.image, False)


def test_a_vm_from_an_iso_keeps_its_drive(repaired):
    repaired.act("installer", "os-stop", None, "SHUTOFF")
    repaired.act("installer", "os-start", None)
    assert repaired.drives("installer") == repaired.installers_drives
