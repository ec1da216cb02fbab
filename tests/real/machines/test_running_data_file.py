"""See journal/bugs/running-data-file.md. With `ROLLCALL_CONTROL=1` the VM is switched off."""

import psutil
import pytest

from rollcall.agent.machines.processes import open_files
from tests.machines.samples import Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import wait_for
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_disks_by_other_names import DATA, file_disk, with_files
from tests.real.machines.test_file_servers import MOUNT, mounted
from tests.real.machines.test_plain_libvirt import provision, roll_call

__all__ = ["mounted"]
A, B = Guest(11), Guest(12)


@pytest.mark.usefixtures("mounted")
def test_the_data_file_of_a_running_vms_disk_on_a_file_server_is_not_given_out(hv1, bare):
    """The two VMs reach the volume by different mounts, which share no locks, like two hosts with `nolock`."""
    site, volume = with_files(hv1, bare)
    hv1.run("mv", volume, served := f"/run/served/{volume.name}")
    hv1.run("ln", "-s", served, volume)
    place = f"data_file={MOUNT}/{volume.name},data_file_raw=on"
    hv1.run("qemu-img", "create", "-f", "qcow2", "-o", place, top := f"{MOUNT}/volume-{some_uuid('top')}", "1G")
    boot(hv1, A, disks=file_disk(top, "qcow2"))
    boot(hv1, B)  # A new VM's port needs another on its network.
    if CONTROL:
        virsh(hv1, "destroy", A.name)
    with site:
        with setting_up():
            roll_call(site)
        assert provision(site, volume=DATA).outcome == "refused"


def test_nor_is_the_base_of_a_guest_that_was_started_without_libvirt(hv1, bare):
    site, volume = with_files(hv1, bare)
    hv1.run("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", volume, "/run/overlay", "1G")
    drive = "file=/run/overlay,if=none,file.locking=off,backing.file.locking=off"
    hv1.start("stray", "qemu-system-x86_64", "-m", "16", "-S", "-display", "none", "-nodefaults", "-drive", drive)
    boot(hv1, B)
    try:
        with site:
            with setting_up():
                wait_for("the open base", lambda: any(str(volume) in open_files(pid) for pid in psutil.pids()))
                roll_call(site)
            assert provision(site, volume=DATA).outcome == "refused"
    finally:
        hv1.stop("stray")
