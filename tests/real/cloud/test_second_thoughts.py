"""A resize, a rebuild, a transfer and a new firewall rule. Each comes once before the dump, and once after it."""

from types import SimpleNamespace
from xml.etree import ElementTree

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.cloud.test_between_repairs import repair
from tests.real.cloud.test_five_days import Days
from tests.real.cloud.test_floating_address import configure
from tests.real.cloud.test_groups_with_gateways import CLIENTS, Gateways
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import LOST_DATABASES, together

TIMES = ("earlier", "later")
GREEN = "198.51.100.64/27"


class Shapes(Days, Gateways):
    def resize_in_place(self):
        """The lab's hypervisors cannot copy disks to each other."""
        controller = self.cloud.controller
        configure(controller, "nova", "allow_resize_to_same_host = true")
        controller.stop("nova-api")
        self.cloud.start(controller, "nova-api")
        (spare,) = wait_for("nova", lambda: self.api.get("compute", "/os-services?host=hv2"))
        self.api.call("PUT", "compute", f"/os-services/{spare['id']}", {"status": "disabled"})

    def sized(self, name, specs=None, **sizes):
        wish = {"name": name, "ram": 64, "vcpus": 1, "disk": 1} | sizes
        flavor = self.api.post("compute", "/flavors", {"flavor": wish})["id"]
        if specs:
            self.api.post("compute", f"/flavors/{flavor}/os-extra_specs", {"extra_specs": specs})
        return flavor

    def resize(self, label, flavor):
        self.act(label, "resize", {"flavorRef": flavor}, "VERIFY_RESIZE")
        self.act(label, "confirmResize", None)

    def begin(self):
        self.resize_in_place()
        self.image, self.flavor = self.filled_image("plain", "11"), self.sized("tiny")
        self.with_drive = self.filled_image("with-drive", "22", img_config_drive="mandatory")
        self.large = self.sized("large", ram=256)
        self.blue, self.green = self.create_network("blue", "198.51.100.0/27"), self.create_network("green", GREEN)
        self.other = self.other_project()
        self.other.blue = self.other.create_network("own", "198.51.100.32/27")
        self.other.image, self.other.flavor = self.image, self.flavor
        numa = self.sized("numa", {"hw:numa_nodes": "1"}, vcpus=2)
        together(
            self.boot_members,
            *(lambda time=time: self.boot(f"numa-{time}", network=self.green, flavor=numa) for time in TIMES),
            *(lambda time=time: self.boot(f"rebuilt-{time}", network=self.green) for time in TIMES),
            *(
                lambda time=time: (self.other.boot(f"taker-{time}"), self.create_volume(f"gift-{time}"))
                for time in TIMES
            ),
        )

    def work(self, time):
        together(
            lambda: self.resize(f"numa-{time}", self.large),
            lambda: self.act(f"rebuilt-{time}", "rebuild", {"imageRef": self.with_drive}),
            lambda: self.give_away(f"gift-{time}", f"taker-{time}"),
            lambda: self.admit(self.groups[f"db-{time}"], 5432, remote_group_id=self.groups[f"vpn-{time}"]),
        )

    def boot_members(self):
        """For each time a database and a group of two VPN servers. The one in both groups routes for clients."""
        self.groups = {name: self.group(name) for name in ("db-earlier", "db-later", "vpn-earlier", "vpn-later")}
        members = {"router": "vpn-earlier vpn-later"} | {name: name for name in self.groups}
        guests = [(label, "hv1", last, groups) for last, (label, groups) in enumerate(members.items(), 10)]
        together(*(lambda guest=guest: self.start(*guest) for guest in guests))
        self.set_port("router", allowed_address_pairs=[{"ip_address": CLIENTS}])

    def delete_router(self):
        port = self.port("router")["id"]
        self.delete("router")
        self.api.call("DELETE", "network", f"/ports/{port}")
        del self.vms["router"]

    def doors(self):
        return {f"db-{time}": self.sources(f"db-{time}", 5432) for time in TIMES}

    def shape(self, label):
        """The guest's memory, and its disks in the order in which it finds them."""
        xml = self.node_of(label).run("virsh", "-c", "qemu:///system", "dumpxml", self.vms[label])
        domain = ElementTree.fromstring(xml)
        sources = (each.get("file") or each.get("name") for each in domain.iterfind("devices/disk/source"))
        return int(domain.findtext("memory")) // 1024, [source.rpartition("/")[2] for source in sources]


@pytest.fixture(scope="module")
def repaired(cloud, operator):
    days = Shapes(cloud)
    with setting_up():
        days.begin()
        days.work("earlier")
        cloud.database.dump(days.dump, *LOST_DATABASES)
        days.work("later")
        days.delete_router()
        wait_for("the rules to take effect", lambda: all(len(each) == 1 for each in days.doors().values()))
        shapes, doors = {label: days.shape(label) for label in days.vms}, days.doors()
        cloud.lose_databases()
        operator.install(days.dump)
        operator.rebuild(days.dump)
        repair(cloud, operator, "repair", days.dump)
    return SimpleNamespace(days=days, shapes=shapes, doors=doors)


def cases(what):
    return [f"{what}-{time}" for time in TIMES]


@pytest.mark.parametrize("label", [*cases("numa"), *cases("rebuilt")])
def test_a_guest_has_the_same_memory_and_disks_after_a_hard_reboot(repaired, label):
    """A repair may also lock the VM, and then nobody reboots it."""
    days = repaired.days
    if days.is_locked(label):
        return
    with setting_up():
        days.request(label, "reboot", {"type": "HARD"})
        wait_for("the reboot to end", lambda: not days.server(label)["OS-EXT-STS:task_state"])
        server = days.server(label)
    assert server["status"] == "ACTIVE", server.get("fault", {}).get("details", "")[-300:]
    assert days.shape(label) == repaired.shapes[label]


@pytest.mark.parametrize("label", cases("taker"))
def test_a_guest_with_a_transferred_volume_survives_a_resize(repaired, label):
    """The resize may be refused, or the VM be locked."""
    other = repaired.days.other
    if other.server(label)["locked"]:
        return
    with setting_up():
        other.request(label, "resize", {"flavorRef": repaired.days.large})
        wait_for("the resize to end", lambda: not other.server(label)["OS-EXT-STS:task_state"])
        server = other.server(label)
    assert server["status"] in ("ACTIVE", "VERIFY_RESIZE"), server.get("fault", {}).get("message")


@pytest.mark.parametrize("label", cases("db"))
def test_a_guest_admits_whom_it_did(repaired, label):
    with setting_up():
        doors = repaired.days.doors()
    assert doors[label] == repaired.doors[label] or repaired.days.is_locked(label)


def test_only_the_guest_with_a_transferred_volume_needs_an_operator(repaired):
    days = repaired.days
    assert not [label for label in (*cases("numa"), *cases("rebuilt"), *cases("db")) if days.is_locked(label)]
    assert [days.other.server(label)["locked"] for label in cases("taker")] == [False, True]
