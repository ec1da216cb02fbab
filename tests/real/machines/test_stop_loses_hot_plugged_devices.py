"""`plan stop` and its way back, for a guest that has a volume and a card which its saved definition may lack."""

import json

import pytest

from tests.open_bugs import bug
from tests.real.lab.nodes import CommandFailed
from tests.real.machines import plain
from tests.real.machines.guests import virsh

DISK = "<disk type='file'><driver type='raw'/><source file='/run/volume-data'/><target dev='vdb'/></disk>"
VOLUMES = {"volumes": [{"volume": "data", "size_gb": 1, "multiattach": False}]}
STORAGE = {"kind": "storage", "sources": [{"type": "exec", "command": ["echo", json.dumps(VOLUMES)], "act": ["true"]}]}


@pytest.mark.parametrize("how", ["--persistent", bug("--live", "stop-loses-hot-plugged-devices")])
def test_a_stopped_vm_keeps_its_volume_and_its_card(hv1, bare, how):
    plain.wire(hv1)
    hv1.run("truncate", "--size=1M", "/run/volume-data")
    vm = plain.boot(hv1, 1)
    for device in (DISK, plain.card(1, "10.1.0.11")):
        virsh(hv1, "attach-device", vm, "/dev/stdin", how, input=device)
    access = {"protocol": "file", "source": "/run/volume-{volume}"}
    with plain.sealed(hv1, {}, others={bare: STORAGE}, volumes=access) as site:
        try:
            site.carry_out("plan", "stop", vm)
        except CommandFailed:
            if how == "--live" and "running" in virsh(hv1, "domstate", vm):
                return  # To refuse is right as well.
            raise
        plain.wait_until_complete(site)
        rival = plain.provision(site, volume="data").outcome
        site.carry_out("plan", "start", vm)
    xml = virsh(hv1, "dumpxml", vm)
    assert (rival, "volume-data" in xml, plain.mac(1) in xml) == ("refused", True, True)
