"""See journal/bugs/data-file-at-an-exit.md and novas-data-file.md. `ROLLCALL_CONTROL=1` omits the triggers."""

import json
import os
import signal
import sys

import pytest

from rollcall.agent.machines.processes import open_files
from tests.machines.samples import Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot, daemon, qemu_pids, virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_disks_by_other_names import DATA, file_disk, with_files
from tests.real.machines.test_file_servers import MOUNT, mounted
from tests.real.machines.test_plain_libvirt import provision, roll_call

__all__ = ["mounted"]
A, B = Guest(11), Guest(12)
TOP = f"{MOUNT}/volume-{some_uuid('top')}"
# One look, during which the VM is switched off: just before the first call of this function.
LOOK = """
import json, pathlib, subprocess, sys, tempfile
from rollcall.agent.machines.hypervisor import file_servers, leftovers, watch

name, before = sys.argv[1:]
file_servers._ANSWER_WITHIN_S = 600
watched = watch.Watch("qemu:///system", leftovers.Leftovers(pathlib.Path(tempfile.mkdtemp())))


def on_call(frame, event, _):
    if frame.f_code.co_name == before:
        sys.setprofile(None)
        subprocess.run(["virsh", "-q", "-c", "qemu:///system", "destroy", name], check=True, stdout=sys.stderr)


sys.setprofile(on_call)
(domain,) = watched._look(file_servers.FileServers(600)).domains
print(json.dumps([disk.volume for disk in domain.further_disks]))
"""


def overlay(hv, top, place):
    hv.run("qemu-img", "create", "-f", "qcow2", "-o", place, top, "1G")
    return file_disk(top, "qcow2")


@pytest.mark.parametrize(
    ("place", "before"),
    [("data_file={},data_file_raw=on", "open_files"), ("backing_file={},backing_fmt=raw", "XMLDesc")],
)
@pytest.mark.usefixtures("mounted")
def test_a_look_during_which_qemu_exits_misses_no_volume(hv1, place, before):
    hv1.run("truncate", "-s", "1G", volume := f"{MOUNT}/volume-{DATA}")
    boot(hv1, A, disks=overlay(hv1, TOP, place.format(volume)))
    found = json.loads(hv1.run(sys.executable, "-c", LOOK, A.name, "" if CONTROL else before))
    with setting_up():
        assert CONTROL or "shut off" in virsh(hv1, "domstate", A.name)
    assert DATA in found


@pytest.mark.usefixtures("mounted")
def test_the_data_file_of_a_vm_that_is_slow_to_exit_is_not_given_out(hv1, bare):
    """Its file server stalls while QEMU closes the data file."""
    site, volume = with_files(hv1, bare)
    hv1.run("mv", volume, served := f"/run/served/{volume.name}")
    hv1.run("ln", "-s", served, volume)
    boot(hv1, A, disks=overlay(hv1, TOP, f"data_file={MOUNT}/{volume.name},data_file_raw=on"))
    boot(hv1, B)  # A new VM's port needs another on its network.
    (pid,), server = qemu_pids(A.vm), daemon(hv1, "bindfs")
    with site:
        server.suspend()
        try:
            with setting_up():
                if not CONTROL:
                    os.kill(pid, signal.SIGTERM)
                    wait_for("the close", lambda: f"{MOUNT}/{volume.name}" not in open_files(pid))
                roll_call(site)
                assert qemu_pids(A.vm) == [pid]
            assert provision(site, volume=DATA).outcome == "refused"
        finally:
            server.resume()


@pytest.mark.parametrize(
    ("top", "power"), [(TOP, "running"), ("/run/disk", "running"), ("/run/disk", "stopped")], ids=str
)
@pytest.mark.usefixtures("mounted")
def test_a_nova_vms_data_file_under_its_bare_id_is_not_given_out(hv1, bare, top, power):
    """The two VMs reach the volume by different mounts, which share no locks, like two hosts with `nolock`."""
    storage, name = with_files(hv1, bare)[0].machines[bare], "volume-{volume}" if CONTROL else "{volume}"
    site = Site({hv1: hypervisor(volumes={"protocol": "file", "source": f"/run/served/{name}"}), bare: storage})
    hv1.run("truncate", "-s", "1G", volume := f"{MOUNT}/{name.format(volume=DATA)}")
    boot(hv1, A, disks=overlay(hv1, top, f"data_file={volume},data_file_raw=on"))
    boot(hv1, B)
    if power == "stopped":
        virsh(hv1, "destroy", A.name)
    with site:
        with setting_up():
            roll_call(site)
        assert provision(site, volume=DATA).outcome == "refused"
