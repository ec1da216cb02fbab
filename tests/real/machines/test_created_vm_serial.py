"""See journal/bugs/created-vm-serial.md. `ROLLCALL_CONTROL=1` omits the trigger."""

import uuid

from tests.machines.samples import Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_created_vms_later import rbd_disk, with_ceph
from tests.real.machines.test_plain_libvirt import provision, roll_call

A, B = Guest(11), Guest(12)


def second_use(site, hv, ceph, volume, domain):
    """What a request for the volume gets, and how many have it open once its VM has started."""
    with setting_up():
        roll_call(site)
        outcome = provision(site, volume=volume).outcome
        virsh(hv, "start", domain)
    return outcome, ceph.run("rbd", "status", f"volumes/volume-{volume}").count("watcher=")


def test_a_stopped_vm_that_rollcall_made_keeps_a_volume_with_another_serial(hv1, bare):
    site, vm = with_ceph(hv1, bare, volume := some_uuid("image")), A.vm if CONTROL else str(uuid.uuid4())
    disk = rbd_disk(bare, volume, "scsi").replace("</disk>", f"<serial>{some_uuid('serial')}</serial></disk>")
    boot(hv1, B)
    with site:
        with setting_up():
            if CONTROL:
                boot(hv1, A)
            else:
                assert provision(site, vm=vm).outcome == "created"
            virsh(hv1, "destroy", vm)
            virsh(hv1, "attach-device", vm, "/dev/stdin", "--config", input=disk)
        assert second_use(site, hv1, bare, volume, vm) == ("refused", 1)
