"""See journal/bugs/data-file-at-a-start.md. With `ROLLCALL_CONTROL=1` the start is over before the request."""

import subprocess

import pytest

from tests.machines.samples import Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import wait_for
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_disks_by_other_names import DATA, file_disk, with_files
from tests.real.machines.test_file_servers import MOUNT, mounted
from tests.real.machines.test_plain_libvirt import provision, roll_call, state

__all__ = ["mounted"]
A, B = Guest(11), Guest(12)
# A QEMU that is slow to start. libvirt's probes pass at once.
SLOW = """#!/bin/sh
case "$*" in *charmonitor*) touch /dev/shm/begun; while [ ! -e /dev/shm/go ]; do sleep 0.1; done;; esac
exec /usr/bin/qemu-system-x86_64 "$@"
"""


@pytest.mark.usefixtures("mounted")
def test_the_data_file_of_a_vm_that_is_starting_is_not_given_out(hv1, bare):
    """The two VMs reach the volume by different mounts, which share no locks, like two hosts with `nolock`."""
    site, volume = with_files(hv1, bare)
    hv1.run("mv", volume, served := f"/run/served/{volume.name}")
    hv1.run("ln", "-s", served, volume)
    place = f"data_file={MOUNT}/{volume.name},data_file_raw=on"
    hv1.run("qemu-img", "create", "-f", "qcow2", "-o", place, top := f"{MOUNT}/volume-{some_uuid('top')}", "1G")
    (emulator := volume.with_name("qemu")).write_text(SLOW.replace("/dev/shm", str(volume.parent)))
    emulator.chmod(0o755)
    virsh(
        hv1,
        "define",
        "/dev/stdin",
        input=A.xml(version=None, interface="", disks=f"<emulator>{emulator}</emulator>{file_disk(top, 'qcow2')}"),
    )
    boot(hv1, B)  # A new VM's port needs another on its network.
    with site:
        with setting_up():
            roll_call(site)
            assert provision(site, volume=DATA).outcome == "refused"
        start = subprocess.Popen(hv1.command("virsh", "-q", "-c", "qemu:///system", "start", A.name))
        try:
            with setting_up():
                wait_for("QEMU's start", volume.with_name("begun").exists)
                if CONTROL:
                    volume.with_name("go").touch()
                    start.wait()
                roll_call(site)
                assert state(site, "vm", A.vm) == "live"
            answer = provision(site, volume=DATA)
        finally:
            volume.with_name("go").touch()
            start.wait()
        with setting_up():
            assert "running" in virsh(hv1, "domstate", A.name)
        assert answer.outcome == "refused"
