"""See journal/bugs/image-with-a-suffix.md. `ROLLCALL_CONTROL=1` omits the trigger."""

from tests.machines.samples import Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_created_vms_later import rbd_disk, with_ceph
from tests.real.machines.test_plain_libvirt import provision, roll_call

A, B = Guest(11), Guest(12)


def test_a_stopped_vm_keeps_a_volume_whose_id_goes_on_after_a_uuid(hv1, bare):
    volume = some_uuid("volume") + ("" if CONTROL else "-restored")
    boot(hv1, B)  # A new VM's port needs another on its network.
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface="", disks=rbd_disk(bare, volume)))
    with with_ceph(hv1, bare, volume) as site:
        with setting_up():
            roll_call(site)
            outcome = provision(site, volume=volume).outcome
            virsh(hv1, "start", A.name)
        assert (outcome, bare.run("rbd", "status", f"volumes/volume-{volume}").count("watcher=")) == ("refused", 1)
