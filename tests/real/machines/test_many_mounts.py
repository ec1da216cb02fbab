"""See journal/bug-many-mounts.md. `ROLLCALL_CONTROL=1` omits the further mounts."""

import contextlib

import pytest

from tests.machines.samples import Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import CommandFailed
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_disks_by_other_names import file_disk
from tests.real.machines.test_file_servers import MOUNT, mounted
from tests.real.machines.test_plain_libvirt import roll_call, state

__all__ = ["mounted"]
GUESTS, MOUNTS = [Guest(number) for number in range(100)], 0 if CONTROL else 800


@pytest.mark.usefixtures("mounted")
def test_unrelated_mounts_do_not_blind_a_host(hv1):
    hv1.run("qemu-img", "create", "-f", "qcow2", template := f"{MOUNT}/template", "1G")
    hv1.run("qemu-img", "create", "-f", "qcow2", "-b", template, "-F", "qcow2", f"{MOUNT}/clone", "1G")
    for guest in GUESTS:
        hv1.run("cp", f"{MOUNT}/clone", path := f"{MOUNT}/volume-{some_uuid(guest.number)}")
        virsh(hv1, "define", "/dev/stdin", input=guest.xml(version=None, interface="", disks=file_disk(path, "qcow2")))
    with Site({hv1: hypervisor()}) as site:
        with setting_up():
            assert state(site, "vm", GUESTS[0].vm) == "live"
        hv1.run("sh", "-ec", f"for i in $(seq {MOUNTS}); do mkdir -p /run/ns/$i; mount -t tmpfs ns /run/ns/$i; done")
        with contextlib.suppress(CommandFailed):
            roll_call(site)
        assert state(site, "vm", GUESTS[0].vm) == "live"
