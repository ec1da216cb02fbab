"""Whatever may be a disk or a card, and cannot be read or placed, is a doubt. See journal/unread-is-a-doubt.md."""

import contextlib
import json
import os

import pytest

from rollcall.agent.machines import processes
from rollcall.agent.machines.hypervisor import disks, file_servers, overlays, passthrough, qemu
from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.naming import Naming
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings
from rollcall.model.requests import AddSubnet
from tests.ledger.desk import Desk, host_row, rows
from tests.machines.samples import SUBNET, find, one, some_uuid
from tests.machines.test_links import overlay_on, server
from tests.machines.test_unseen import VOLUME, A, cloud, is_given, rbd

__all__ = ["server"]
HASH = "9c1185a5c5e9fc54612808977ee8f548"


def describe(domain, naming=None):
    return Describer("hv1", {}).describe((naming or Naming()).mark(domain), Surroundings())


def guest(devices, power="running", more=""):
    return parse(A.xml(version=None, interface=devices).replace("</domain>", f"{more}</domain>"), power)


def disk(path, inside="", kind="file"):
    source = f"<source {'file' if kind == 'file' else 'dev'}='{path}'/>"
    return f"<disk type='{kind}'><driver type='qcow2'/>{source}{inside}<target dev='vda'/></disk>"


def doubts(reading):
    """Of the VM, and of its host."""
    return one(reading.tables, "vms").get("unsure", ""), reading.about_host.get("unsure", "")


@pytest.mark.parametrize("power", ["running", "stopped"])
@pytest.mark.parametrize("is_linked", [False, True])
def test_the_image_that_a_new_vm_would_get_for_a_volume_is_that_volume(server, tmp_path, power, is_linked):
    (link := tmp_path / "disk.1").symlink_to(server / HASH)
    reading = describe(guest(disk(link if is_linked else server / HASH), power), Naming(f"{server}/{{volume}}"))
    assert one(reading.tables, "attachments", volume=HASH) and doubts(reading) == ("", "")
    assert not is_given(cloud(reading, attached="", stored=HASH), volume=HASH)


@pytest.mark.parametrize("filesystem", ["nfs4", "beegfs", "virtiofs"])
def test_any_other_image_on_a_file_server_may_be_any_volume_unless_it_is_called_plain(monkeypatch, filesystem):
    monkeypatch.setattr(disks, "mounts_of", lambda _: [("/", "xfs"), ("/vms", filesystem)])
    assert doubts(describe(guest(disk("/vms/a")), Naming("/vms/volumes/{volume}"))) == ("attachments", "attachments")
    assert doubts(describe(guest(disk("/vms/a")), Naming(plain=("/vms/*",)))) == ("", "")


@pytest.mark.parametrize(
    ("devices", "exports", "outcome"),
    [
        (disk("/dev/mapper/mpatha", kind="block"), {"exports": []}, "refused"),
        (rbd("data-7"), {}, "refused"),
        (rbd("data-7"), {"exports": []}, "created"),
        ("", {}, "created"),
    ],
    ids=["storage cannot see it", "storage lists no clients", "storage would list it", "no such disk"],
)
def test_no_volume_is_given_while_a_disk_could_be_it(machine, devices, exports, outcome):
    desk = with_script(machine, exports, describe(guest(devices)))
    assert desk.provision("new", subnet=SUBNET, host="hv2", volume=VOLUME).outcome == outcome
    assert desk.provision("diskless", subnet=SUBNET, host="hv2").outcome == "created"


@pytest.mark.parametrize(("exports", "outcome"), [({}, "refused"), ({"exports": []}, "created")])
def test_nor_beside_a_silent_hypervisor_if_its_script_has_no_table_of_exports(machine, exports, outcome):
    desk = with_script(machine, exports, describe(guest("")))
    desk.cut("hv1")
    desk.run(15)
    assert desk.provision("new", subnet=SUBNET, host="hv2", volume=VOLUME).outcome == outcome


def with_script(machine, exports, reading):
    printed = json.dumps({"volumes": [{"volume": VOLUME}]} | exports)
    node = machine({"type": "exec", "command": ["echo", printed], "timeout_s": 60}, kind="storage", rack="r1")
    desk = Desk(rows(hosts=[host_row("hv1"), host_row("hv2")]))
    for host, tables in (
        ("h1", node.scan().whole),
        ("hv1", reading.tables | rows(hosts=[host_row("hv1") | reading.about_host])),
    ):
        desk.connect(host)
        desk.report(host, tables)
    desk.join("hv2")
    desk.settle()
    desk.decide(AddSubnet(subnet=SUBNET, network="n", cidr="10.1.0.0/24"))
    return desk


def test_a_volume_that_is_only_a_base_or_a_cdrom_is_held_by_its_name(server):
    base = f"<backingStore type='file'><source file='{server}/gold'/></backingStore>"
    cdrom = f"<disk type='file' device='cdrom'><source file='{server}/iso'/><target dev='hdc'/></disk>"
    domain, naming = guest(disk("/vms/a", base) + cdrom), Naming(f"{server}/{{volume}}")
    reading = describe(domain, naming)
    assert doubts(reading) == ("", "") and not find(reading.tables, "attachments")
    assert set(naming.possible_volumes(domain)) == {"gold", "iso"}


@pytest.mark.parametrize("power", ["running", "stopped"])
@pytest.mark.parametrize(("folder", "doubt"), [(VOLUME, ""), ("elsewhere", "attachments")])
def test_a_device_in_the_folder_of_a_volumes_id_is_its_snapshot(power, folder, doubt):
    base = f"<backingStore type='block'><source dev='/images/{folder}/{some_uuid(1)}'/><backingStore/></backingStore>"
    domain = guest(disk(f"/images/{VOLUME}/{some_uuid(2)}", f"{base}<serial>{VOLUME}</serial>", "block"), power)
    with contextlib.closing(file_servers.FileServers(600)) as servers:
        domain.further_disks += overlays.bases(domain.disks, servers)
    assert doubts(describe(domain)) == (doubt, doubt)


@pytest.mark.parametrize("is_active", [True, False])
def test_a_stopped_guests_overlay_on_a_device_is_read_or_in_doubt(monkeypatch, tmp_path, is_active):
    monkeypatch.setattr(file_servers, "_ANSWER_WITHIN_S", 600)
    if is_active:
        (tmp_path / "lv").write_bytes(overlay_on(f"rbd:pool/volume-{VOLUME}"))
    domain = guest(disk(tmp_path / "lv", f"<serial>{some_uuid(3)}</serial>", "block"), "stopped")
    with contextlib.closing(file_servers.FileServers(600)) as servers:
        domain.further_disks += overlays.bases(domain.disks, servers)
    reading = describe(domain)
    assert (bool(find(reading.tables, "attachments", volume=VOLUME)), doubts(reading)[1]) == (
        (True, "") if is_active else (False, "attachments")
    )


@pytest.mark.parametrize(("folder", "doubt"), [("images", ""), ("mount", "attachments"), ("mount/one", "attachments")])
def test_a_stopped_guests_missing_disk_may_be_on_a_server_that_is_not_mounted(tmp_path, folder, doubt):
    (tmp_path / "mount").mkdir()
    (tmp_path / "images").mkdir()
    (tmp_path / "images/another").touch()
    domain = guest(disk(tmp_path / folder / "gone"), "stopped")
    domain.further_disks += overlays.unmounted(domain.disks)
    assert doubts(describe(domain)) == (doubt, doubt)


def pci(slot):
    return (
        f"<hostdev type='pci'><source><address domain='0' bus='0x3b' slot='{slot}' function='0x1'/></source></hostdev>"
    )


def qemu_arguments(*words):
    arguments = "".join(f"<q:arg value='{word}'/>" for word in words)
    return f"<q:commandline xmlns:q='http://libvirt.org/schemas/domain/qemu/1.0'>{arguments}</q:commandline>"


@pytest.mark.parametrize(
    ("devices", "more", "unsure"),
    [
        (
            "<disk type='network'><source protocol='nbd'><host name='san' port='10809'/></source></disk>",
            "",
            "attachments",
        ),
        ("<disk type='vhostuser'><source type='unix' path='/run/spdk.sock'/></disk>", "", "attachments"),
        ("<disk type='nvme'><source type='pci' namespace='1'/></disk>", "", "attachments"),
        ("<disk type='file' device='cdrom'><source index='3'/></disk>", "", ""),
        ("<hostdev type='scsi_host'><source protocol='vhost' wwpn='naa.5001'/></hostdev>", "", "attachments"),
        ("<memory model='nvdimm'><source><path>/dev/pmem0</path></source></memory>", "", "attachments"),
        (pci(1), "", "attachments"),
        (pci(2), "", "cards"),
        (pci(3), "", ""),
        (pci(4), "", "attachments cards"),
        ("<never-met/>", "", "attachments cards"),
        ("<tpm/><watchdog/><hostdev type='usb'/>", "", ""),
        ("", qemu_arguments("-drive", "file=/dev/sdb"), "attachments"),
        ("", qemu_arguments("-nic", "bridge,br=br0"), "cards"),
        ("", qemu_arguments("-readconfig", "/etc/more.cfg"), "attachments cards"),
        ("", qemu_arguments("-fw_cfg", "name=opt/x,string=y", "-set", "device.net0.rombar=0"), ""),
    ],
)
def test_what_else_a_domain_may_have(monkeypatch, tmp_path, devices, more, unsure):
    monkeypatch.setattr(passthrough, "DEVICES", tmp_path)
    for slot, kind in enumerate(("0x0c0400", "0x020000", "0x030200"), 1):  # Fibre Channel, Ethernet and a GPU.
        (folder := tmp_path / f"0000:3b:0{slot}.1").mkdir()
        (folder / "class").write_text(kind)
    assert doubts(describe(guest(devices, more=more)))[0] == unsure


CONFIG = f"""# As LXD writes it.
[memory]
size = "1024M"

[smp-opts]
cpus = "4"

[netdev "eth0"]
  type = "tap"
  ifname = "tap0a"

[device]
  driver = "virtio-net-pci"
  netdev = "eth0"
  mac = "{A.mac}"

[device]
  driver = "virtio-rng-pci"

[drive "root"]
  file = "rbd:pool/volume-{VOLUME}"
"""


def stray(*arguments):
    return describe(qemu.as_domain(qemu.Guest(os.getpid(), ["qemu-kvm", "-uuid", A.vm, *arguments]), "hv1"))


def test_a_guest_that_is_described_in_a_file_is_read_from_it(monkeypatch, tmp_path):
    monkeypatch.setattr(qemu, "_START_S", 1e6)  # This process stands for QEMU, but is older than the file.
    (file := tmp_path / "qemu.conf").write_text(CONFIG)
    reading = stray("-nodefaults", "-readconfig", str(file))
    assert one(reading.tables, "vms", vcpus="4", ram_mb="1024") and one(reading.tables, "attachments", volume=VOLUME)
    assert one(reading.tables, "ports", mac=A.mac, device="tap0a") and "cards" not in doubts(reading)[0]


@pytest.mark.parametrize("option", ["-readconfig", "-never-met"])
@pytest.mark.parametrize("is_there", [True, False], ids=["written since it started", "gone"])
def test_or_else_it_has_no_size_and_may_have_any_card_or_volume(monkeypatch, tmp_path, option, is_there):
    monkeypatch.setattr(qemu, "_START_S", -1)
    if is_there:
        (tmp_path / "qemu.conf").write_text(CONFIG)
    reading = stray(option, str(tmp_path / "qemu.conf"))
    assert one(reading.tables, "vms", vcpus="", ram_mb="") and doubts(reading) == ("attachments cards", "attachments")
    desk = cloud(reading)
    assert desk.read("port", A.port) == desk.read("ip", A.ip, SUBNET) == "unknown unconfirmed"
    assert desk.read("scope", "cloud") != "complete"


@pytest.mark.parametrize(
    ("line", "macs", "is_whole"),
    [
        (f'-netdev tap,id=n -device {{"driver":"e1000","netdev":"n","mac":"{A.mac.upper()}"}}', [A.mac], True),
        (f"-net nic,macaddr={A.mac} -net tap", [A.mac], True),
        (f"-nic tap,mac={A.mac} -nic tap", [A.mac], False),
        ("-netdev bridge,id=n -device e1000,netdev=n", [], False),
        ("-nic user -S", [], True),
    ],
)
def test_a_card_is_known_only_by_its_mac(line, macs, is_whole):
    reading = stray(*line.split())
    assert ([port["mac"] for port in find(reading.tables, "ports")], "cards" not in doubts(reading)[0]) == (
        macs,
        is_whole,
    )


def test_a_card_that_a_monitor_has_added_shows_by_its_tap(monkeypatch):
    monkeypatch.setattr(processes, "taps", lambda _: {"tap7"})
    assert "tap7" in one(stray("-m", "64").tables, "vms", unsure="cards")["unsure_why"]


@pytest.mark.parametrize(
    ("line", "size"),
    [("-smp sockets=2,cores=3", ("6", "128")), ("-machine q35,memory-backend=ram0", ("", "")), ("-S", ("1", "128"))],
)
def test_qemus_default_size_holds_only_if_nothing_gives_another(line, size):
    assert one(stray(*line.split()).tables, "vms", vcpus=size[0], ram_mb=size[1])


def test_a_guest_of_another_program_is_reported_with_nothing_known_but_the_volumes_that_it_names(monkeypatch):
    other = processes.Process(os.getpid(), ["/usr/bin/cloud-hypervisor", "--disk", f"path=/mnt/volume-{VOLUME}"])
    monkeypatch.setattr(processes, "find", lambda wanted: list(filter(wanted, [other])))
    (reading,) = [describe(qemu.as_domain(each, "hv1")) for each in qemu.running()]
    assert one(reading.tables, "vms", vcpus="", ram_mb="") and doubts(reading) == ("attachments cards", "attachments")
    assert one(reading.tables, "attachments", volume=VOLUME)


def test_a_guest_with_no_uuid_option_goes_by_its_firmwares():
    assert qemu.Guest(1, ["kvm", "-smbios", f"type=1,serial=x,uuid={A.vm.upper()}"]).uuid == A.vm
