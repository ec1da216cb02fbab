"""`plan stop` and its way back, for a guest that has a volume and a card which its saved definition may lack."""

import json

import pytest

from rollcall.model.machine import ActionFailed
from tests.machines.samples import some_uuid
from tests.real.machines import plain
from tests.real.machines.guests import virsh
from tests.real.machines.test_outcomes import watch

DISK = "<disk type='file'><driver type='raw'/><source file='/run/volume-data'/><target dev='vdb'/></disk>"
VOLUMES = {"volumes": [{"volume": "data", "size_gb": 1, "multiattach": False}]}
STORAGE = {"kind": "storage", "sources": [{"type": "exec", "command": ["echo", json.dumps(VOLUMES)], "act": ["true"]}]}


@pytest.mark.parametrize("how", ["--persistent", "--live"])
def test_a_stopped_vm_keeps_its_volume_and_its_card(hv1, bare, how):
    plain.wire(hv1)
    hv1.run("truncate", "--size=1M", "/run/volume-data")
    vm = plain.boot(hv1, 1)
    for device in (DISK, plain.card(1, "10.1.0.11")):
        virsh(hv1, "attach-device", vm, "/dev/stdin", how, input=device)
    access = {"protocol": "file", "source": "/run/volume-{volume}"}
    with plain.sealed(hv1, {}, others={bare: STORAGE}, volumes=access) as site:
        site.carry_out("plan", "stop", vm)
        plain.wait_until_complete(site)
        rival = plain.provision(site, volume="data").outcome
        site.carry_out("plan", "start", vm)
    xml = virsh(hv1, "dumpxml", vm)
    assert (rival, "volume-data" in xml, plain.mac(1) in xml) == ("refused", True, True)


def disk(node, target, bus="virtio"):
    node.run("truncate", "--size=1M", f"/run/image-{target}")
    parts = (
        f"<source file='/run/image-{target}'/><target dev='{target}' bus='{bus}'/><serial>{some_uuid(target)}</serial>"
    )
    return f"<disk type='file'><driver type='raw'/>{parts}</disk>"


def test_it_keeps_those_of_its_next_boot_too_but_none_that_a_plan_is_detaching(hv1):
    vm = plain.boot(hv1, 1, disk(hv1, "vda"))
    with plain.network(hv1, "front", "<ip address='10.1.0.1' prefix='24'/>"), watch(hv1) as machine:
        for how, device in (
            (
                "--live",
                f"<interface type='network'><mac address='{plain.mac(1)}'/><source network='front'/></interface>",
            ),
            ("--live", "<controller type='scsi' model='virtio-scsi'/>"),
            ("--live", disk(hv1, "sdb", "scsi")),
            ("--config", disk(hv1, "vdc")),  # In the slot of that card.
        ):
            virsh(hv1, "attach-device", vm, "/dev/stdin", how, input=device)
        with pytest.raises(TimeoutError):
            machine.change("detach", attachments=[(some_uuid("vda"), vm)])
        with watch(hv1) as anew:  # An agent with no files learns of it from libvirt.
            ((action, rows),) = anew.scan().queued
        assert (action, [row[:3] for row in rows["attachments"]]) == ("detach", [(some_uuid("vda"), vm, "hv1")])
        for action in ("stop", "start"):
            machine.change(action, vms=[(vm,)])
        assert machine.scan().queued == []
        assert sorted(virsh(hv1, "domblklist", vm).split()[::2]) == ["sdb", "vdc"]
        assert all(part in virsh(hv1, "dumpxml", vm) for part in ("virtio-scsi", "<source network='front'"))


def test_it_is_not_stopped_if_it_would_start_with_another_image(hv1):
    vm = plain.boot(hv1, 1, disk(hv1, "vda"))
    virsh(hv1, "define", "/dev/stdin", input=virsh(hv1, "dumpxml", "--inactive", vm).replace("image-vda", "other"))
    with watch(hv1) as machine, pytest.raises(ActionFailed, match="another image as disk:vda"):
        machine.change("stop", vms=[(vm,)])
    assert "running" in virsh(hv1, "domstate", vm)
