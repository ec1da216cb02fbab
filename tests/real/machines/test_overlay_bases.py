"""What lies under a stopped VM's overlay. `ROLLCALL_CONTROL=1` omits the triggers."""

import json

from tests.machines.samples import Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_created_vms_later import with_ceph
from tests.real.machines.test_plain_libvirt import provision, roll_call

A, B = Guest(11), Guest(12)


def overlay(node, path, base):
    node.run("qemu-img", "create", "-f", "qcow2", "-u", "-F", "raw", "-b", base, path, "1G")
    return f"<disk type='file'><driver type='qcow2'/><source file='{path}'/><target dev='vdb'/></disk>"


def image(ceph, name):
    server = [{"host": ceph.address, "port": "6789"}]
    return "json:" + json.dumps({"file": {"driver": "rbd", "pool": "volumes", "image": name, "server": server}})


def test_a_stopped_vm_whose_volume_rests_on_a_template_leaves_other_volumes_free(hv1, bare):
    site = with_ceph(hv1, bare, "free")
    bare.run("rbd", "create", "--size", "1G", "volumes/template")
    boot(hv1, A, disks=overlay(hv1, f"/run/volume-{some_uuid('top')}", image(bare, "template")))
    boot(hv1, B)  # A new VM's port needs another on its network.
    with site:
        with setting_up():
            if not CONTROL:
                virsh(hv1, "destroy", A.name)
            roll_call(site)
        assert provision(site, volume="free").outcome == "created"


def test_what_a_guest_wrote_to_a_raw_base_is_no_attachment(hv1, bare):
    """Its disk holds a copy of an image, as after `dd`, and then a snapshot is taken."""
    site = with_ceph(hv1, bare, other := some_uuid("other"))
    hv1.run("truncate", "-s", "1G", "/run/raw")
    if not CONTROL:
        overlay(hv1, "/run/guests-data", f"/dev/vg/volume-{other}")
        hv1.run("dd", "if=/run/guests-data", "of=/run/raw", "conv=notrunc")
    boot(hv1, A, disks=overlay(hv1, "/run/snapshot", "/run/raw"))
    with site:
        with setting_up():
            assert other not in site.run("list", "attachment")
            virsh(hv1, "destroy", A.name)
            roll_call(site)
        assert other not in site.run("list", "attachment")
