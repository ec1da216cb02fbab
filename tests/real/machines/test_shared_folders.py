"""See journal/bugs/nova-died-before-the-agent.md and journal/bugs/local-volume-reads-absent.md."""

import tempfile
from pathlib import Path

import pytest

from tests.machines.samples import Guest, one
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot, virsh
from tests.real.machines.remote import RemoteMachine
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_file_servers import MOUNT, mounted
from tests.real.machines.test_hypervisor import watch
from tests.real.machines.test_plain_libvirt import provision, roll_call, state

__all__ = ["mounted"]
A, B, ERASED = Guest(11), Guest(12), Guest(13)


@pytest.mark.usefixtures("mounted")
def test_a_new_agent_lists_the_folders_that_a_dead_nova_left_on_shared_storage(hv1):
    hv1.run("mkdir", f"{MOUNT}/{A.vm}", f"{MOUNT}/{B.vm}", f"{MOUNT}/_base", f"{MOUNT}/{B.vm}_resize")
    log = f"<serial type='file'><source path='{MOUNT}/{B.vm}/console.log'/></serial>"
    virsh(hv1, "define", "/dev/stdin", input=B.xml(disks=log))
    virsh(hv1, "define", "/dev/stdin", input=ERASED.xml(disks=log.replace(B.vm, ERASED.vm)))
    with watch(hv1) as machine:
        host = one(machine.whole(), "hosts")
    assert (host["folders"].split(), host.get("unsure")) == (sorted([A.vm[:13], B.vm[:13]]), None)
    assert (host["resizing"], host["erased"]) == (B.vm, ERASED.vm)


@pytest.mark.parametrize(
    ("output", "omits"), [("{}", "deletions stopped volumes"), ('{"volumes": []}', "deletions stopped")]
)
def test_a_hypervisor_omits_volumes_unless_a_script_lists_them(hv1, output, omits):
    sources = {"type": "libvirt"}, {"type": "exec", "gap_s": 0, "command": ["echo", output]}
    with RemoteMachine(hv1, "hypervisor", *sources) as machine:
        assert one(machine.whole(), "hosts").get("omits") == omits


@pytest.mark.parametrize("name", ["{volume}.img", "{volume}"], ids=["the same ids", "other ids"])
def test_no_volume_of_a_listed_folder_is_given_out_twice(hv1, bare, name):
    """The hypervisor has the folder under another path, and one stopped guest's disk only through a base."""
    folder = Path(tempfile.mkdtemp())
    hv1.run("mkdir", "-p", "/run/vol")
    hv1.run("mount", "--bind", folder, "/run/vol")
    for volume in ("running", "stopped", "base", "free"):
        hv1.run("truncate", "-s", "8M", folder / f"{volume}.img")
    hv1.run("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", "/run/vol/base.img", "/run/top.qcow2")
    disk = "<disk type='file'><driver type='{}'/><source file='{}'/><target dev='{}'/></disk>".format
    boot(hv1, A, disks=disk("raw", "/run/vol/running.img", "vdb"))
    stopped = disk("raw", "/run/vol/stopped.img", "vdb") + disk("qcow2", "/run/top.qcow2", "vdc")
    virsh(hv1, "define", "/dev/stdin", input=B.xml(version=None, interface="", disks=stopped))
    access = {"protocol": "file", "source": "/run/vol/{volume}.img"}
    node = {"kind": "storage", "sources": [{"type": "folder", "path": str(folder), "name": name}]}
    end = "" if name.endswith(".img") else ".img"
    with Site({hv1: hypervisor(volumes=access), bare: node}) as site:
        roll_call(site)
        assert state(site, "volume", f"free{end}") == "live" and state(site, "scope", "cloud") == "complete"
        for volume in ("running", "stopped", "base"):
            assert provision(site, volume=volume + end, reserve=True).problem.code == "volume-taken"
        assert provision(site, volume=f"free{end}", reserve=bool(end)).outcome == ("reserved" if end else "created")
        assert provision(site, volume=f"free{end}", reserve=True).problem.code == "volume-taken"


@pytest.mark.usefixtures("mounted")
@pytest.mark.parametrize("path", ["listed/data.img", f"volume-{A.vm}"])
def test_nor_one_that_a_stopped_guest_reaches_through_a_link_outside_the_folder(hv1, bare, path):
    """The node has the share's files under another path."""
    folder = Path(tempfile.mkdtemp())
    hv1.run("mkdir", "-p", "/run/served/listed")
    for each in (folder, "/run/served/listed"):
        hv1.run("truncate", "-s", "8M", f"{each}/data.img", f"{each}/free.img")
    hv1.run("ln", "-sf", "listed/data.img", f"/run/served/volume-{A.vm}")
    disk = f"<disk type='file'><source file='{MOUNT}/{path}'/><serial>{A.vm}</serial><target dev='vdb'/></disk>"
    virsh(hv1, "define", "/dev/stdin", input=B.xml(version=None, interface="", disks=disk))
    node = {"kind": "storage", "sources": [{"type": "folder", "path": str(folder)}]}
    with Site({hv1: hypervisor(), bare: node}) as site:
        roll_call(site)
        assert provision(site, volume="data.img", reserve=True).outcome == "refused"
        # A serial that its file's name does not bear out could be any volume.
        expected = "reserved" if A.vm in path else "refused"
        assert provision(site, volume="free.img", reserve=True).outcome == expected
