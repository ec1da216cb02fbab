"""Volumes behind partitions, devices and old qcow2 headers. `ROLLCALL_CONTROL=1`: no triggers."""

from tests.machines.samples import Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import wait_for
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_created_vm_serial import second_use
from tests.real.machines.test_created_vms_later import with_ceph
from tests.real.machines.test_overlay_bases import image
from tests.real.machines.test_plain_libvirt import provision, roll_call
from tests.real.machines.test_storage import IQN, tgt
from tests.real.machines.test_tgt_corners import with_tgt

__all__ = ["tgt"]
A, B = Guest(11), Guest(12)
FORMAT_EXTENSION = bytes.fromhex("e2792aca")


def by_path(storage, volume):
    """udev's name for an iSCSI unit. It is there only while the host is logged in."""
    return f"/dev/disk/by-path/ip-{storage.address}:3260-iscsi-{IQN}{volume}-lun-1"


def request_volume_of_stopped_vm(hv, storage, volume, disk):
    storage.run("lvcreate", "-an", "-Zn", "-L", "8M", "-n", f"volume-{volume}", "cinder-volumes")
    storage.run("truncate", "-s", "8M", f"/run/volumes/volume-{volume}")
    virsh(hv, "define", "/dev/stdin", input=A.xml(version=None, interface="", disks=disk))
    boot(hv, B)  # A new VM's port needs another on its network.
    with with_tgt(hv, storage) as site:  # It has no targets, as after tgtd's restart.
        roll_call(site)
        return provision(site, volume=volume).outcome


def test_a_stopped_vm_keeps_a_volume_of_which_it_has_a_partition(hv1, tgt):
    volume = some_uuid("partitioned")
    device = f"/dev/mapper/cinder--volumes-volume--{volume.replace('-', '--')}" + ("" if CONTROL else "-part1")
    disk = f"<disk type='block'><driver type='raw'/><source dev='{device}'/><target dev='vdb'/></disk>"
    assert request_volume_of_stopped_vm(hv1, tgt, volume, disk) == "refused"


def test_a_stopped_vm_keeps_the_block_device_under_an_overlay_with_a_serial(hv1, tgt):
    hv1.run("qemu-img", "create", "-f", "qcow2", "-u", "-F", "raw", "-b", by_path(tgt, "data"), "/run/top", "8M")
    serial = "" if CONTROL else f"<serial>{some_uuid('top')}</serial>"
    disk = f"<disk type='file'><driver type='qcow2'/><source file='/run/top'/><target dev='vdb'/>{serial}</disk>"
    assert request_volume_of_stopped_vm(hv1, tgt, "data", disk) == "refused"


def test_a_stopped_vm_keeps_the_volume_under_an_image_whose_format_only_its_definition_gives(hv1, bare):
    site = with_ceph(hv1, bare, volume := some_uuid("base"))
    for path, format, base in (("/run/mid", "raw", image(bare, f"volume-{volume}")), ("/run/old", "qcow2", "/run/mid")):
        hv1.run("qemu-img", "create", "-f", "qcow2", "-u", "-F", format, "-b", base, path, "1G")
    if not CONTROL:  # As qemu-img before 6.1 wrote it without -F. QEMU skips an extension that it does not know.
        top = hv1.path("/run/old")
        top.write_bytes(top.read_bytes().replace(FORMAT_EXTENSION, b"none", 1))
    below = "<backingStore type='file'><format type='qcow2'/><source file='/run/mid'/></backingStore>"
    disk = f"<disk type='file'><driver type='qcow2'/><source file='/run/old'/>{below}<target dev='vdb'/></disk>"
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface="", disks=disk))
    boot(hv1, B)
    with site:
        with setting_up():
            assert site.ask("get", "vm", A.vm)["state"] == "live"
        assert second_use(site, hv1, bare, volume, A.name) == ("refused", 1)


def test_the_name_of_a_drive_on_a_command_line_is_no_second_volume(hv1, tgt):
    volume = some_uuid("stray")
    hv1.run("truncate", "-s", "8M", path := f"/run/volume-{volume}")
    drive = f"file={path},format=raw,if=none,id=volume-{volume}" + ("" if CONTROL else "-drive")
    hv1.start("stray", "qemu-system-x86_64", "-m", "16", "-S", "-display", "none", "-nodefaults", "-drive", drive)
    try:
        with with_tgt(hv1, tgt) as site:
            wait_for("its attachment", lambda: volume in site.run("list", "attachment"))
            assert [line.split()[2] for line in site.run("list", "attachment").splitlines()[1:]] == [volume]
    finally:
        hv1.stop("stray")
