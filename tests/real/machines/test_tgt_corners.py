"""Volumes on real tgt, through a store and agents. `ROLLCALL_CONTROL=1` omits the triggers."""

import os
import shutil
import uuid
from concurrent.futures import ThreadPoolExecutor

from tests.machines.samples import Guest, some_uuid
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import lab_folder, wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot, virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import provision, roll_call
from tests.real.machines.test_storage import HV1, IQN, tgt

__all__ = ["tgt"]
A, B = Guest(11), Guest(12)
# The real program, which is slow to return once it has made a target.
SLOW = """#!/bin/sh
{tgtadm} "$@" || exit
case "$*" in *"--op=new --mode=target"*) touch {folder}/made; until [ -e {folder}/go ]; do sleep 0.05; done;; esac
"""


def with_tgt(hv, node):
    access = {"protocol": "iscsi", "source": IQN + "{volume}/1", "servers": [f"{node.address}:3260"], "initiator": HV1}
    source = {"type": "tgt", "devices": "/run/volumes", "clients": {HV1: hv.name}, "timeout_s": 60}
    return Site({hv: hypervisor(volumes=access), node: {"kind": "storage", "sources": [source]}})


def test_a_volume_can_be_exported_after_its_agent_died_in_an_export(hv1, tgt, monkeypatch):
    (folder := lab_folder() / "slow").mkdir()
    (folder / "tgtadm").write_text(SLOW.format(tgtadm=shutil.which("tgtadm"), folder=folder))
    (folder / "tgtadm").chmod(0o755)
    monkeypatch.setenv("PATH", f"{folder}:{os.environ['PATH']}")
    boot(hv1, B)  # A new VM's port needs another on its network.
    with with_tgt(hv1, tgt) as site, ThreadPoolExecutor() as threads:
        with setting_up():
            terms = {"request": site.run("request-id").strip(), "vm": str(uuid.uuid4()), "volume": "a"}
            first = threads.submit(provision, site, **terms)
            wait_for("the target", (folder / "made").exists)
            if not CONTROL:
                tgt.stop("agent")
                site.start_agent(tgt)
            (folder / "go").touch()
            first.result()
            site.wait_until_covered()
            wait_for("an outcome", lambda: provision(site, **terms).outcome != "uncertain")
            roll_call(site)
            answers = [provision(site, **terms), provision(site, volume="a")]
        assert [answer.outcome for answer in answers].count("created") == 1, answers


def test_a_stopped_vm_keeps_a_volume_that_it_has_as_a_scsi_host_device(hv1, tgt):
    volume = some_uuid("passed through")
    tgt.run("lvcreate", "-an", "-Zn", "-L", "8M", "-n", f"volume-{volume}", "cinder-volumes")
    tgt.run("truncate", "-s", "8M", f"/run/volumes/volume-{volume}")
    server = f"<host name='{tgt.address}' port='3260'/><initiator><iqn name='{HV1}'/></initiator>"
    source = f"<source protocol='iscsi' name='{IQN}{volume}/1'>{server}</source>"
    as_disk = f"<disk type='network' device='lun'><driver type='raw'/>{source}<target dev='sda' bus='scsi'/></disk>"
    device = as_disk if CONTROL else f"<hostdev mode='subsystem' type='scsi'>{source}</hostdev>"
    disks = f"<controller type='scsi' model='virtio-scsi'/>{device}"
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface="", disks=disks))
    boot(hv1, B)
    with with_tgt(hv1, tgt) as site:  # It has no targets, as after tgtd's restart.
        roll_call(site)
        assert provision(site, volume=volume).outcome == "refused"
