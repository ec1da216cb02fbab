"""See journal/bugs/folder-closed-to-root.md. With `ROLLCALL_CONTROL=1` the file server admits root."""

import json
import sys

import pytest

from rollcall.agent.machines.hypervisor import header_reader
from rollcall.model.machine import Blind
from tests.machines.samples import Guest, find, one, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import wait_for
from tests.real.machines.guests import boot, virsh
from tests.real.machines.remote import RemoteMachine
from tests.real.machines.test_disks_by_other_names import DATA, file_disk, with_files
from tests.real.machines.test_file_servers import mounted
from tests.real.machines.test_plain_libvirt import provision, roll_call, state

__all__ = ["mounted"]
A, B = Guest(11), Guest(12)
SERVED, MOUNT = "/run/owned", "/run/closed"
AS_OWNER = ("setpriv", "--reuid=107", "--regid=107", "--clear-groups")
MAY_MOUNT = ("--inh-caps=+sys_admin,+dac_override", "--ambient-caps=+sys_admin,+dac_override")


@pytest.fixture
def image(hv1, mounted):
    """A plain volume on a share that only its owner may enter, like an export of mode 0750 with `root_squash`."""
    hv1.run("mkdir", "-p", SERVED, MOUNT)
    hv1.run("qemu-img", "create", "-f", "qcow2", f"{SERVED}/volume-{some_uuid('root')}", "1G")
    hv1.run("chown", "-R", "107:107", SERVED, MOUNT)
    server = ("bindfs", "-f") if CONTROL else (*AS_OWNER, *MAY_MOUNT, "bindfs", "-f", "--no-allow-other")
    hv1.start("closed", *server, SERVED, MOUNT)
    wait_for("the mount", lambda: MOUNT in hv1.run("cat", "/proc/mounts"))
    yield f"{MOUNT}/volume-{some_uuid('root')}"
    hv1.run("umount", "--lazy", "--no-canonicalize", MOUNT)
    hv1.stop("closed")


def test_a_stopped_vm_in_a_folder_that_root_cannot_enter_blocks_no_other_volume(hv1, bare, image):
    site, _ = with_files(hv1, bare)
    with setting_up():
        assert hv1.run(*AS_OWNER, "head", "-c3", image) == "QFI"
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface="", disks=file_disk(image, "qcow2")))
    boot(hv1, B)  # A new VM's port needs another on its network.
    with site:
        with setting_up():
            roll_call(site)
        assert (state(site, "scope", "cloud"), provision(site, volume=DATA).outcome) == ("complete", "created")


@pytest.mark.parametrize(("mode", "answer"), [("600", b"QFI".hex()), ("000", header_reader.UNREAD)])
def test_the_folder_and_the_file_may_have_different_owners(hv1, mode, answer):
    """Root without its powers stands for root on a server that takes it for nobody."""
    made = "mkdir -p $0/in; printf QFI >$0/in/f; chown 107:108 $0/in; chown 109:109 $0/in/f; chmod 750 $0/in"
    hv1.run("sh", "-ec", f"{made}; chmod {mode} $0/in/f", "/run/export")
    reader = ("setpriv", "--bounding-set=-dac_override,-dac_read_search", sys.executable, "-IS", header_reader.__file__)
    assert hv1.run(*reader, input=json.dumps(["/run/export", "/run/export/in/f", 9, "", []])).split()[-1] == answer


def test_a_folder_source_reads_it_as_its_owner_and_is_blind_once_it_is_unmounted(hv1, image):
    with RemoteMachine(hv1, "storage", {"type": "folder", "path": MOUNT, "format": "qcow2", "timeout_s": 300}) as node:
        tables = node.whole()
        assert one(tables, "volumes", volume=some_uuid("root"), size_gb="1", source=image)
        assert not find(tables, "exports")
        hv1.run("mount", "-t", "tmpfs", "over", MOUNT)
        try:
            hv1.run("touch", f"{MOUNT}/stray")
            with pytest.raises(Blind, match="no longer mounted"):
                node.scan()
        finally:
            hv1.run("umount", "--no-canonicalize", MOUNT)
