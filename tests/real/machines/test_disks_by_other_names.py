"""Volumes that a VM reaches by another name than their own. `ROLLCALL_CONTROL=1` omits the triggers."""

import json
import sys
import tempfile
from pathlib import Path

from tests.machines.samples import Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_created_vms_later import with_ceph
from tests.real.machines.test_overlay_bases import image, overlay
from tests.real.machines.test_plain_libvirt import provision, roll_call

A, B = Guest(11), Guest(12)
DATA = some_uuid("data")
EXPORT = """import json, sys
listing = json.load(open("/run/storage.json")) | json.load(sys.stdin)["rows"]
json.dump(listing, open("/run/storage.json", "w"))
"""


def file_disk(path, format):
    return f"<disk type='file'><driver type='{format}'/><source file='{path}'/><target dev='vdb'/></disk>"


def with_files(hv, storage):
    """Volumes are files in a folder that every host sees. A script on the storage node lists them."""
    folder = Path(tempfile.mkdtemp())
    hv.run("truncate", "-s", "1G", volume := folder / f"volume-{DATA}")
    listing = {"volumes": [{"volume": DATA, "size_gb": 1, "exports": "open-only"}]}
    storage.path("/run/storage.json").write_text(json.dumps(listing))
    source = {"type": "exec", "command": ["cat", "/run/storage.json"], "act": [sys.executable, "-c", EXPORT]}
    access = {"protocol": "file", "source": f"{folder}/volume-{{volume}}"}
    return Site({hv: hypervisor(volumes=access), storage: {"kind": "storage", "sources": [source]}}), volume


def is_given_out(site, hv, disk):
    """Its owner has run with it, and is only switched off."""
    boot(hv, A, disks=disk)
    boot(hv, B)  # A new VM's port needs another on its network.
    virsh(hv, "destroy", A.name)
    with site, setting_up():
        roll_call(site)
        outcome = provision(site, volume=DATA).outcome
        assert outcome in ("created", "refused")
    return outcome == "created"


def test_a_volume_behind_a_link_is_not_given_out(hv1, bare):
    site, volume = with_files(hv1, bare)
    hv1.run("ln", "-s", volume, link := "/var/lib/libvirt/data.img")
    assert not is_given_out(site, hv1, file_disk(volume if CONTROL else link, "raw"))


def test_a_volume_that_is_a_qcow2_files_data_is_not_given_out(hv1, bare):
    site, volume = with_files(hv1, bare)
    place = f"backing_file={volume},backing_fmt=raw" if CONTROL else f"data_file={volume},data_file_raw=on"
    hv1.run("qemu-img", "create", "-f", "qcow2", "-o", place, "/run/top", "1G")
    assert not is_given_out(site, hv1, file_disk("/run/top", "qcow2"))


def test_the_volume_under_an_overlay_in_a_pool_is_not_given_out(hv1, bare):
    site, top = with_ceph(hv1, bare, DATA), f"volume-{some_uuid('top')}"
    hv1.run("mkdir", "/run/pool")
    by_path = overlay(hv1, f"/run/pool/{top}", image(bare, f"volume-{DATA}"))
    virsh(hv1, "pool-create-as", "images", "dir", "--target", "/run/pool")
    source = f"<source pool='images' volume='{top}'/>"
    by_pool = f"<disk type='volume'><driver type='qcow2'/>{source}<target dev='vdb'/></disk>"
    assert not is_given_out(site, hv1, by_path if CONTROL else by_pool)


def test_a_volume_with_a_hard_link_is_not_given_out(hv1, bare):
    site, volume = with_files(hv1, bare)
    hv1.run("ln", volume, link := volume.with_name("data.img"))
    assert not is_given_out(site, hv1, file_disk(volume if CONTROL else link, "raw"))


def test_a_volume_behind_a_bind_mount_is_not_given_out(hv1, bare):
    site, volume = with_files(hv1, bare)
    hv1.run("touch", link := "/var/lib/libvirt/bound.img")
    hv1.run("mount", "--bind", volume, link)
    assert not is_given_out(site, hv1, file_disk(volume if CONTROL else link, "raw"))
