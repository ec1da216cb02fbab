"""A rebuild, VMs with two cards or two volumes, and a transfer. Each comes once before the dump, and once after it."""

import re
from types import SimpleNamespace
from xml.etree import ElementTree

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.cloud.scene import Scene
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import LOST_DATABASES, together

CONTENTS = {"first": "11", "earlier": "22", "later": "33"}  # The byte that each image is filled with.
both_times = pytest.mark.parametrize("time", ["earlier", "later"])


class Days(Scene):
    def begin(self):
        self.images = {name: self.filled_image(name, byte) for name, byte in CONTENTS.items()}
        self.image, self.flavor = self.images["first"], self.create_flavor("tiny", 64)
        self.scsi = self.filled_image("scsi", "00", hw_disk_bus="scsi", hw_scsi_model="virtio-scsi")
        self.blue = self.create_network("blue", "198.51.100.0/27")
        self.green = self.create_network("green", "203.0.113.0/28")
        self.other = self.other_project()
        self.other.blue = self.other.create_network("own", "198.51.100.32/27")
        self.other.image, self.other.flavor = self.image, self.flavor
        for time in ("earlier", "later"):
            self.create_volume(f"gift-{time}")
            together(
                lambda time=time: self.boot(f"rebuilt-{time}", "hv1"),
                lambda time=time: self.other.boot(f"taker-{time}", "hv1"),
            )

    def other_project(self):
        other = Scene(self.cloud)
        other.api, other.volumes = self.api.in_new_project("other"), self.volumes
        return other

    def work(self, time):
        together(
            lambda: self.act(f"rebuilt-{time}", "rebuild", {"imageRef": self.images[time]}),
            lambda: self.boot_with_two_cards(f"twin-{time}"),
            lambda: self.boot_with_two_volumes(f"scsi-{time}"),
            lambda: self.give_away(f"gift-{time}", f"taker-{time}"),
        )

    def boot_with_two_cards(self, label):
        """The first card's port has the higher id, as for every second such VM."""
        ports = sorted((self.create_port(network)["id"] for network in (self.blue, self.green)), reverse=True)
        server = {"name": label, "flavorRef": self.flavor, "imageRef": self.image, "host": "hv1"}
        server["networks"] = [{"port": port} for port in ports]
        self.vms[label] = self.api.post("compute", "/servers", {"server": server})["id"]
        self.wait_for_server(label, "ACTIVE")

    def boot_with_two_volumes(self, label):
        """The first volume has the higher id."""
        server = {"name": label, "flavorRef": self.flavor, "imageRef": self.scsi, "host": "hv1"}
        server["networks"] = [{"uuid": self.blue}]
        self.vms[label] = self.api.post("compute", "/servers", {"server": server})["id"]
        self.wait_for_server(label, "ACTIVE")
        names = [f"{label}-{number}" for number in (1, 2)]
        for name in names:
            self.create_volume(name)
        for name in sorted(names, key=self.volumes.get, reverse=True):
            self.attach(name, label)

    def give_away(self, volume, label):
        offer = self.api.post("volumev3", "/volume-transfers", {"transfer": {"volume_id": self.volumes[volume]}})
        acceptance = {"accept": {"auth_key": offer["auth_key"]}}
        self.other.api.post("volumev3", f"/volume-transfers/{offer['id']}/accept", acceptance)
        self.other.attach(volume, label)

    def node_of(self, label):
        return self.cloud.hypervisors[self.server(label)["OS-EXT-SRV-ATTR:host"]]

    def first_byte(self, label):
        """Of the guest's root disk."""
        disk = f"/var/lib/nova/instances/{self.vms[label]}/disk"
        shown = self.node_of(label).run("qemu-io", "-r", "-U", "-f", "qcow2", "-c", "read -v 0 1", disk)
        return re.findall(r"^0+: +(\w\w)", shown)[0]

    def devices(self, label, path):
        xml = self.node_of(label).run("virsh", "-c", "qemu:///system", "dumpxml", self.vms[label])
        return ElementTree.fromstring(xml).findall(f"devices/{path}")

    def cards(self, label):
        """The MACs by their place on the PCI bus, after which a guest names its cards."""
        cards = self.devices(label, "interface")
        return {card.find("address").get("slot"): card.find("mac").get("address") for card in cards}

    def units(self, label):
        """The volumes by their SCSI unit, in whose order a guest finds its disks."""
        return {disk.find("address").get("unit"): disk.findtext("serial") for disk in self.devices(label, "disk")}

    def is_locked(self, label):
        return self.server(label)["locked"]


@pytest.fixture(scope="module")
def repaired(cloud, operator):
    days, times = Days(cloud), ("earlier", "later")
    with setting_up():
        days.begin()
        days.work("earlier")
        cloud.database.dump(days.dump, *LOST_DATABASES)
        days.work("later")
        assert all(days.first_byte(f"rebuilt-{time}") == CONTENTS[time] for time in times)
        cards = {time: days.cards(f"twin-{time}") for time in times}
        units = {time: days.units(f"scsi-{time}") for time in times}
        cloud.lose_databases()
        operator.install(days.dump)
        operator.rebuild(days.dump)
        operator.hold()
        operator.wait_until_complete()
        repair = operator.export("repair", days.dump)
        cloud.restore(days.dump)
        operator.apply(repair)
        cloud.start_control_plane()
        mark = cloud.log_size(cloud.hypervisors["hv1"], "nova-compute")
        cloud.start_daemons()
    return SimpleNamespace(days=days, cards=cards, units=units, mark=mark)


@both_times
def test_a_guest_that_is_stopped_and_started_finds_its_cards_where_they_were(cloud, repaired, time):
    days, label = repaired.days, f"twin-{time}"
    with setting_up():
        refreshed = f"[instance: {days.vms[label]}] Updated the network info_cache"  # nova does so for each VM in turn.
        cloud.wait_for_log(cloud.hypervisors["hv1"], "nova-compute", refreshed, repaired.mark)
        days.act(label, "os-stop", None, "SHUTOFF")
        days.act(label, "os-start", None)
    assert days.cards(label) == repaired.cards[time]


@both_times
def test_a_guest_that_is_stopped_and_started_finds_its_volumes_where_they_were(repaired, time):
    days, label = repaired.days, f"scsi-{time}"
    with setting_up():
        days.act(label, "os-stop", None, "SHUTOFF")
        days.act(label, "os-start", None)
    assert days.units(label) == repaired.units[time]


@pytest.fixture(scope="module")
def migrated(repaired):
    """A repair may also lock the VM, and then nobody moves it."""
    days = repaired.days
    with setting_up():
        for time in ("earlier", "later"):
            if not days.is_locked(f"rebuilt-{time}"):
                days.migrate(f"rebuilt-{time}", "hv2")
    return days


@both_times
def test_a_rebuilt_guest_has_the_same_disk_after_a_live_migration(migrated, time):
    assert migrated.first_byte(f"rebuilt-{time}") == CONTENTS[time]


@both_times
def test_a_new_vm_on_that_host_gets_the_image_that_it_asks_for(migrated, time):
    with setting_up():
        migrated.image = migrated.images[time]
        migrated.boot(f"new-{time}", "hv2")
    assert migrated.first_byte(f"new-{time}") == CONTENTS[time]


@both_times
def test_a_volume_that_was_given_away_does_not_return_to_its_former_project(repaired, time):
    days = repaired.days
    with setting_up():
        volume = wait_for("the volume", lambda: days.volume(f"gift-{time}"))
    assert volume["os-vol-tenant-attr:tenant_id"] == days.other.api.project or volume["status"] == "maintenance"


@both_times
def test_a_vm_can_have_a_snapshot_taken(repaired, time):
    days, label = repaired.days, f"twin-{time}"
    with setting_up():
        days.act(label, "createImage", {"name": f"snapshot-{time}"})
    images = days.api.get("image", f"/images?name=snapshot-{time}")["images"]
    assert [image["status"] for image in images] == ["active"]
