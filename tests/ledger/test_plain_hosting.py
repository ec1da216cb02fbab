"""A hosting company's plain libvirt guests, as an independent tester (a model) met them on real machines."""

import pytest

from rollcall.agent.machines import settings
from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings
from rollcall.agent.machines.source import unnamed_disks
from rollcall.model import requests
from rollcall.replica.queries import diff
from rollcall.replica.queries.scopes import Scopes
from tests.ledger.desk import host_row, rows
from tests.ledger.plain import SUBNET, card, cloud, guest, listed, load, mac, refusal, states, uuid
from tests.machines.samples import DOMAIN, some_uuid
from tests.sim.truth import merged

STORED = rows(volumes=[{"volume": "vol-1", "host": "st", "multiattach": "false"}])


def read(host, devices, neighbours=None, networks=None):
    """Domain i-1, as an agent that has just started reads it."""
    xml = DOMAIN.format(engine="qemu", name="i-1", vm=uuid(1), metadata="", devices=devices)
    describer = Describer(host, networks or {"br0": "front"})
    return describer.describe(parse(xml, "running"), Surroundings(neighbours=neighbours or {}))


@pytest.mark.parametrize("then", ["stays", "migrates", "restart"])
def test_a_running_guest_keeps_the_address_that_arp_once_showed(then):
    """The guest is newer than the backup, and has no filter. The next ARP cache that is read lacks it."""
    heard = read("a", card(1), {mac(1): ["10.0.0.1"]}).tables
    desk = cloud({}, a=heard)
    if then == "migrates":
        desk.report("b", read("b", card(1)).tables, made_up=True)
        desk.report("a", removed=heard, why="migrated", made_up=True)
    if then == "restart":
        desk.report("a", read("a", card(1)).tables, removed=heard, made_up=True)
    desk.roll_call()
    desk.decide(requests.Release())
    desk.roll_call()
    if desk.read("vm", uuid(1)) != "live":
        raise RuntimeError("the set-up failed")
    assert refusal(desk, ip="10.0.0.1")


def test_a_heard_address_outlasts_history_and_is_released_once_its_guest_has_gone():
    """The other guest's address looks just the same to a list, but its port is deleted."""
    heard, deaf, other = read("a", card(1), {mac(1): ["10.0.0.1"]}).tables, read("a", card(1)).tables, guest(2, "a")
    other["ips"] = [(SUBNET, "10.0.0.2", other["ports"][0][0], *heard["ips"][0][3:])]
    desk = cloud({}, a=merged(heard, other))
    desk.report("a", deaf, removed=merged(heard, other), made_up=True)
    desk.roll_call()
    assert desk.decide(requests.Release(subnet=SUBNET, ips=["10.0.0.1"])).code == "still-held"
    desk.decide(requests.Release())
    desk.roll_call()
    assert states(desk, "ip") == {"10.0.0.1": "reserved", "10.0.0.2": "absent"}
    desk.forget(desk.state.index)
    desk.restart()
    assert states(desk, "ip") == {"10.0.0.1": "reserved"}
    desk.report("a", removed=deaf, why="deleted", made_up=True)
    desk.roll_call()
    desk.decide(requests.Release())
    desk.roll_call()
    assert refusal(desk, ip="10.0.0.1") == ""


def with_disk(disk, path, node="st"):
    """The backup has vol-1 at that path, attached to the guest."""
    volume = {"volume": "vol-1", "host": node, "multiattach": "false", "path": path}
    backup = merged(listed(1), rows(volumes=[volume], attachments=[{"volume": "vol-1", "vm": uuid(1), "host": "a"}]))
    desk, seen = cloud(backup, **{"st": STORED} if node == "st" else {}), read("a", card(1) + disk)
    about = rows(hosts=[host_row("a") | seen.about_host | unnamed_disks([seen])])
    desk.report("a", seen.tables | about, removed=rows(hosts=[host_row("a")]), made_up=True)
    desk.roll_call()
    return desk


def test_a_backup_is_replaced_after_a_guest_with_a_disk_known_by_path_has_gone():
    disk = "<disk type='block'><source dev='/dev/san/data-1'/><target dev='vdb'/></disk>"
    desk, seen = with_disk(disk, "/dev/san/data-1"), read("a", card(1) + disk)
    before = seen.tables | rows(hosts=[host_row("a") | seen.about_host | unnamed_disks([seen])])
    desk.report("a", rows(hosts=[host_row("a")]), removed=before, made_up=True)
    load(desk, listed(1), name="corrected")


@pytest.mark.parametrize("serial", ["DATA1", some_uuid("serial")])
def test_a_disk_at_a_volumes_path_is_that_volume_whatever_its_serial(serial):
    disk = f"<disk type='block'><source dev='/dev/san/data-1'/><target dev='vdb'/><serial>{serial}</serial></disk>"
    assert refusal(with_disk(disk, "/dev/san/data-1"), volume="vol-1", host="b")


def test_a_serial_that_is_a_newer_volumes_id_is_held_too():
    """That volume may have been made at the old one's path."""
    newer, spare = some_uuid("serial"), some_uuid("spare")
    disk = f"<disk type='block'><source dev='/dev/san/data-1'/><target dev='vdb'/><serial>{newer}</serial></disk>"
    desk = with_disk(disk, "/dev/san/data-1")
    desk.report("st", rows(volumes=[{"volume": each, "host": "st", "multiattach": "false"} for each in (newer, spare)]))
    assert refusal(desk, "one", volume=newer, host="b") == "volume-taken"
    assert refusal(desk, "two", volume=spare, host="b") == ""


def test_a_local_image_that_its_guest_has_open_is_not_absent(tmp_path):
    (path := tmp_path / "data-1.qcow2").touch()
    desk = with_disk(f"<disk type='file'><source file='{path}'/><target dev='vdb'/></disk>", str(path), node="a")
    assert "absent" not in (desk.read("volume", "vol-1"), desk.read("attachment", uuid(1), "vol-1"))
    assert (states(desk, "volume"), Scopes(desk.world).get("cloud").state) == ({"vol-1": "unknown"}, "complete")


def test_a_local_image_that_its_guest_no_longer_has_is_absent(tmp_path):
    disk = f"<disk type='file'><source file='{tmp_path}/root.qcow2'/><target dev='vdb'/></disk>"
    desk = with_disk(disk, f"{tmp_path}/data-1.qcow2", node="a")
    assert (states(desk, "volume"), states(desk, "attachment")) == ({"vol-1": "absent"}, {uuid(1): "absent"})


@pytest.mark.parametrize("has_storage", [False, True])
def test_an_image_that_no_agent_could_list_is_not_absent(tmp_path, has_storage):
    """`attached` was given to the guest after the backup. libvirt's source says that it omits volumes."""
    places = {"attached": "a", "idle": "a", "hostless": "", "listed": "b"}
    volumes = [{"volume": name, "host": host, "path": f"{tmp_path}/{name}"} for name, host in places.items()]
    backup = merged(listed(1), rows(volumes=[*volumes, {"volume": "pathless", "host": "a"}]))
    disk = f"<disk type='file'><source file='{tmp_path}/attached'/><target dev='vdb'/></disk>"
    desk = cloud(backup, a=read("a", card(1) + disk).tables, **{"st": {}} if has_storage else {})
    desk.report("a", rows(hosts=[host_row("a") | {"omits": "volumes"}]), rows(hosts=[host_row("a")]))
    desk.roll_call()
    gone = {"listed", "pathless"} if has_storage else {"listed"}
    assert states(desk, "volume") == {name: "absent" if name in gone else "unknown" for name in (*places, "pathless")}
    assert desk.read("scope", "cloud") == "complete"


@pytest.mark.parametrize("host", ["a", ""])
def test_a_port_whose_host_the_backup_leaves_to_its_vm_has_not_changed(host):
    desk = cloud(listed(1, port={"host": host}), a=guest(1, "a", pinned=True))
    assert diff.diff(desk.world, "", 10).differences == []


def test_such_a_port_has_changed_if_its_vm_has_moved():
    desk = cloud(listed(1, port={"host": ""}), b=guest(1, "b", pinned=True))
    found = {each.kind: (each.before, each.after) for each in diff.diff(desk.world, "", 10).differences}
    assert found == dict.fromkeys(["vm", "port"], ({"host": "a"}, {"host": "b"}))


@pytest.mark.parametrize("name", ["front", "Front"])
def test_an_address_that_fits_only_another_networks_range_is_held(name):
    """Host a's `networks` calls the bridge by a name that the backup does not have."""
    desk = cloud({}, a=read("a", card(1, pinned=True), networks={"br0": name}).tables)
    assert refusal(desk, subnet=SUBNET, ip="10.0.0.1", host="b")


@pytest.mark.parametrize("path", ["", "metadata/nic/@id"])
def test_a_vm_with_no_uuid_in_the_backup_is_not_absent_while_a_guest_has_its_port(path):
    xml = DOMAIN.format(engine="qemu", name="i-1", vm=uuid(1), metadata="<nic id='port-1'/>", devices=card(1))
    describer = Describer("a", {"br0": "front"}, settings.Metadata(port=path))
    desk = cloud(listed(1, "101"), a=describer.describe(parse(xml, "running"), Surroundings()).tables)
    assert desk.read("vm", "101") != "absent"


@pytest.mark.parametrize("more", [{}, {"uuid": uuid(77)}])
def test_a_guest_with_the_name_of_a_backups_vm_keeps_its_address(more):
    """The backup has no MACs. Its column `uuid` is the panel's own, or from before the guest was reinstalled."""
    desk = cloud(listed(1, "101", port={"mac": ""}, name="i-1", **more), a=guest(1, "a"))
    desk.decide(requests.Release())
    desk.roll_call()
    assert refusal(desk, ip="10.0.0.1")
