"""Volumes and locks through two repairs, with hv2 silent at the first. Each case has its control in the same cloud."""

# Clouds: 2025.1-ovs

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.cloud.scene import Scene
from tests.real.lab.api import ApiError
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import together


class Tenant(Scene):
    def order(self, volume, action, **body):
        self.api.post("volumev3", f"/volumes/{self.volumes[volume]}/action", {action: body})

    def shelve(self, vm):
        self.act(vm, "shelve", None, "SHELVED_OFFLOADED")

    def retype(self, volume, kind="__DEFAULT__"):
        self.order(volume, "os-retype", new_type=kind)
        wait_for("the retyping", lambda: self.volume(volume)["multiattach"] == (kind == "multi"))
        self.wait_for_volume(volume, "available")

    def use_newer_volume(self, host):
        self.create_volume(host, volume_type="multi")
        self.api.post("volumev3", "/snapshots", {"snapshot": {"volume_id": self.volumes[host]}})
        wait_for("its snapshot", lambda: self.snapshots(host) == ["available"])
        self.attach(host, host)

    def snapshots(self, volume):
        return [each["status"] for each in self.api.get("volumev3", f"/snapshots?volume_id={self.volumes[volume]}")]

    def boot_from_volume(self, label, image):
        root = {"source_type": "image", "destination_type": "volume", "boot_index": 0, "volume_size": 1}
        server = {"name": label, "flavorRef": self.flavor, "imageRef": image, "host": "hv1", "networks": "none"}
        server["block_device_mapping_v2"] = [root | {"uuid": self.image}]
        self.vms[label] = self.api.post("compute", "/servers", {"server": server})["id"]
        self.wait_for_server(label, "ACTIVE")

    def before_the_backup(self):
        self.image, self.flavor = self.create_image(), self.create_flavor("tiny", 64)
        self.blue = self.create_network("blue", "198.51.100.0/26")
        multi = {"name": "multi", "extra_specs": {"multiattach": "<is> True"}}
        self.api.post("volumev3", "/types", {"volume_type": multi})
        hosts = {"hv1": "hv1", "hv2": "hv2", "rival": "hv1", "shelf": "hv1", "sharer": "hv1"}
        hosts |= {"relocked": "hv2", "untouched": "hv2"}
        together(
            *(lambda label=label: self.boot(label, hosts[label]) for label in hosts),
            *(lambda name=name: self.create_volume(name, volume_type="multi") for name in ("before", "after")),
            *(lambda name=name: self.create_volume(name) for name in ("reset", "shared", "kept", "untouched")),
            *(lambda vm=vm: (self.boot(vm, "hv1"), self.shelve(vm)) for vm in ("once", "twice")),
        )
        self.retype("before")

    def after_the_backup(self):
        self.retype("after")
        together(
            lambda: (self.retype("shared", "multi"), self.attach("shared", "rival"), self.attach("shared", "sharer")),
            lambda: (self.act("twice", "unshelve", None), self.shelve("twice")),
            lambda: (self.attach("before", "hv1"), self.attach("after", "hv1"), self.use_newer_volume("hv1")),
            lambda: self.use_newer_volume("hv2"),
            lambda: self.boot_from_volume("no-image", ""),
            lambda: self.boot_from_volume("an-image", self.image),
        )


@pytest.fixture(scope="module")
def tenant(cloud, operator):
    tenant, dark = Tenant(cloud), cloud.hypervisors["hv2"]
    with setting_up():
        tenant.play()
        dark.cut()
        cloud.lose_databases()
        operator.install(tenant.dump)
        operator.rebuild(tenant.dump, silent=[dark])
        operator.hold(silent=[dark])
        repair = operator.export("first", tenant.dump, "--isolated=hv2", "--verify")
        cloud.restore(tenant.dump)
        operator.apply(repair)
        cloud.start_control_plane()
        cloud.start_daemons([cloud.hypervisors["hv1"], cloud.network, cloud.storage])

        tenant.order("reset", "os-reset_status", status="available")
        tenant.create_volume("never-held")
        for volume in ("reset", "never-held"):
            tenant.attach(volume, "shelf")
        tenant.shelve("shelf")
        owner = tenant.api.as_member()
        for host in ("hv1", "hv2"):
            tenant.request(host, "unlock", None)
            owner.post("compute", f"/servers/{tenant.vms[host]}/action", {"lock": None})
        tenant.order("kept", "os-reset_status", status="maintenance")
        tenant.api.in_new_project("operators").post(
            "compute", f"/servers/{tenant.vms['relocked']}/action", {"lock": None}
        )

        cloud.stop_control_plane()
        dark.heal()
        operator.wait_for_hosts()
        operator.hold()
        operator.apply(operator.export("second", operator.dump_again(), "--verify"))
        cloud.start_control_plane()
        cloud.start_daemons()
    return tenant


def status_of(request):
    try:
        request()
    except ApiError as error:
        return error.status
    return 200


@pytest.mark.parametrize("retyped", ["before", "after"])
def test_a_single_attach_volume_goes_to_no_second_vm(tenant, retyped):
    assert status_of(lambda: tenant.attach(retyped, "rival")) == 400


@pytest.mark.parametrize("volume", ["never-held", "reset"])
def test_a_shelved_vms_volume_cannot_be_deleted(tenant, volume):
    assert status_of(lambda: tenant.api.call("DELETE", "volumev3", f"/volumes/{tenant.volumes[volume]}")) == 400


@pytest.mark.parametrize("host", ["hv1", "hv2"])
def test_an_owners_lock_that_the_second_dump_has_stays(tenant, host):
    assert tenant.server(host)["locked"]


def test_an_operators_own_lock_and_maintenance_stay_though_they_look_like_the_repairs(operator, tenant):
    assert tenant.server("relocked")["locked"] and not tenant.server("untouched")["locked"]
    released = (operator.folder / "second/release-volumes.sql").read_text()
    assert tenant.volumes["kept"] not in released and tenant.volumes["untouched"] in released
    assert tenant.volume("kept")["status"] == "maintenance"


@pytest.mark.parametrize("host", ["hv1", "hv2"])
def test_a_newer_volume_has_its_kind_and_its_owner_has_its_snapshot(tenant, host):
    assert (tenant.volume(host)["multiattach"], tenant.snapshots(host)) == (True, ["available"])


@pytest.mark.parametrize("named", ["no-image", "an-image"])
def test_a_newer_vm_on_a_volume_has_that_as_its_only_root(cloud, tenant, named):
    mappings = f"FROM nova.block_device_mapping WHERE instance_uuid = '{tenant.vms[named]}' AND deleted = 0"
    assert cloud.database.rows("destination_type, boot_index", mappings) == [["volume", 0]]
    assert not tenant.server(named)["locked"]
    tenant.act(named, "reboot", {"type": "HARD"})


def test_a_vm_can_be_resized_with_a_volume_that_has_become_shared(tenant):
    assert tenant.volume("shared")["multiattach"]
    (other,) = tenant.api.get("compute", "/os-services?host=hv2")  # The lab's hosts cannot copy disks to each other.
    tenant.api.call("PUT", "compute", f"/os-services/{other['id']}", {"status": "disabled"})
    tenant.act("sharer", "resize", {"flavorRef": tenant.create_flavor("larger", 128)}, "VERIFY_RESIZE")


@pytest.mark.parametrize("shelved", ["once", "twice"])
def test_a_shelved_vm_is_named_and_stays_locked_since_its_disk_may_be_another_image(operator, tenant, shelved):
    lines = (operator.folder / "first/report.txt").read_text().splitlines()
    assert [line for line in lines if tenant.vms[shelved] in line and "shelved again" in line]
    action = f"/servers/{tenant.vms[shelved]}/action"
    assert status_of(lambda: tenant.api.as_member().post("compute", action, {"unshelve": None})) == 409


def test_the_manuals_remedy_gives_it_its_disk(cloud, tenant):
    vm = tenant.vms["twice"]
    (image,) = cloud.api.get("image", f"/images?instance_uuid={vm}")["images"]
    note = f"instance_uuid = '{vm}' AND `key` = 'shelved_image_id'"
    cloud.database.execute(f"UPDATE nova.instance_system_metadata SET value = '{image['id']}' WHERE {note}")
    tenant.request("twice", "unlock", None)
    tenant.act("twice", "unshelve", None)


def test_one_of_a_fresh_dump_is_unlocked_with_its_flags(cloud, operator, tenant):
    assert tenant.server("shelf")["locked"]
    cloud.database.execute((operator.folder / "second/restore-flags.sql").read_text())
    assert not tenant.server("shelf")["locked"] and tenant.server("once")["locked"]
