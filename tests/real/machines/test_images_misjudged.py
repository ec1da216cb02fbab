"""See journal/bugs/images-misjudged.md. `ROLLCALL_CONTROL=1` omits the triggers."""

import json
import sys
import tempfile
from pathlib import Path

import pytest

from tests.machines.samples import Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import CommandFailed
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot, plug, virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_disks_by_other_names import DATA, EXPORT, file_disk, is_given_out, with_files
from tests.real.machines.test_file_servers import MOUNT, mounted
from tests.real.machines.test_plain_libvirt import provision, roll_call

__all__ = ["mounted"]
A, B = Guest(11), Guest(12)
TOP = f"volume-{some_uuid('top')}"
ACT = f"""import io, json, sys
order = sys.stdin.read()
if json.loads(order)["action"] == "unexport":
    order = '{{"rows": {{"exports": []}}}}'
sys.stdin = io.StringIO(order)
{EXPORT}"""


@pytest.fixture
def share(hv1, mounted):
    """A new folder on the file server."""
    return hv1.run("mktemp", "-d", "-p", MOUNT).strip()


def with_volumes_at(hv, storage, pattern, clients=(), **about):
    exports = [{"volume": DATA, "client": client} for client in clients]
    listing = {"volumes": [{"volume": DATA, "size_gb": 1, "exports": "open-only"} | about], "exports": exports}
    storage.path("/run/storage.json").write_text(json.dumps(listing))
    source = {"type": "exec", "command": ["cat", "/run/storage.json"], "act": [sys.executable, "-c", ACT]}
    access = {"protocol": "file", "source": pattern}
    return Site({hv: hypervisor(volumes=access), storage: {"kind": "storage", "sources": [source]}})


def overlay_on(hv, base, top, format="raw"):
    hv.run("qemu-img", "create", "-f", "qcow2", "-F", format, "-b", base, top)
    return file_disk(top, "qcow2")


def test_a_base_whose_folder_has_its_id_is_not_given_out(hv1, bare, share):
    pattern = f"{share}/{{volume}}{'.img' if CONTROL else '/disk.img'}"
    hv1.run("mkdir", f"{share}/{DATA}")
    hv1.run("truncate", "-s", "1G", base := pattern.format(volume=DATA))
    assert not is_given_out(with_volumes_at(hv1, bare, pattern), hv1, overlay_on(hv1, base, f"{share}/{TOP}"))


@pytest.mark.parametrize("trigger", ["same name", "nova"])
def test_a_running_vms_data_file_in_its_volumes_folder_is_not_given_out(hv1, bare, share, trigger):
    """The two VMs reach the volume by different mounts, which share no locks, like two hosts with `nolock`."""
    site = with_volumes_at(hv1, bare, f"{share.replace(MOUNT, '/run/served')}/volume-{{volume}}/disk.img")
    hv1.run("mkdir", f"{share}/{TOP}", f"{share}/volume-{DATA}")
    place = f"data_file={share}/volume-{DATA}/disk.img,data_file_raw=on"
    top = f"{share}/{TOP}/{'disk' if trigger == 'same name' and not CONTROL else 'top'}.img"
    hv1.run("qemu-img", "create", "-f", "qcow2", "-o", place, top, "1G")
    plain = {} if trigger == "nova" and not CONTROL else {"version": None, "interface": ""}
    virsh(hv1, "create", "/dev/stdin", input=A.xml(disks=file_disk(top, "qcow2"), **plain))
    if not plain:
        plug(hv1, A)
    boot(hv1, B)  # A new VM's port needs another on its network.
    with site:
        with setting_up():
            roll_call(site)
        assert provision(site, volume=DATA).outcome == "refused"


def test_a_base_behind_a_link_does_not_bear_out_the_backups_multiattach(hv1, bare):
    folder = Path(tempfile.mkdtemp())
    site = with_volumes_at(hv1, bare, f"{folder}/volume-{{volume}}", unseen="multiattach")
    (site.folder / "backup/volumes.csv").write_text(f"volume,host,size_gb,multiattach\n{DATA},bare,1,true\n")
    hv1.run("truncate", "-s", "1G", volume := folder / f"volume-{DATA}")
    hv1.run("ln", "-s", volume, link := folder / "golden.img")
    assert not is_given_out(site, hv1, overlay_on(hv1, volume if CONTROL else link, folder / "top"))


def test_a_stopped_vm_on_a_flat_vmdk_template_blocks_no_other_volume(hv1, bare, share):
    site, _ = with_files(hv1, bare)
    kind = "subformat=monolithicSparse" if CONTROL else "subformat=monolithicFlat"
    hv1.run("qemu-img", "create", "-f", "vmdk", "-o", kind, template := f"{share}/template.vmdk", "1G")
    assert is_given_out(site, hv1, overlay_on(hv1, template, f"{share}/{TOP}", "vmdk"))


def test_the_export_of_a_running_vms_base_is_no_leftover(hv1, bare, share):
    pattern = f"{share}/{'volume-' if CONTROL else ''}{{volume}}"
    site = with_volumes_at(hv1, bare, pattern, clients=[hv1.name], exports="")
    hv1.run("truncate", "-s", "1G", base := pattern.format(volume=DATA))
    boot(hv1, A, disks=overlay_on(hv1, base, f"{share}/{TOP}"))
    with site, setting_up():
        roll_call(site)
        assert provision(site, volume=DATA).problem.code == "volume-taken"
        try:
            site.carry_out("plan", "leftovers")
        except CommandFailed as error:
            assert "nothing-to-do" in str(error)
        assert "running" in virsh(hv1, "domstate", A.name)
    assert json.loads(bare.path("/run/storage.json").read_text())["exports"]
