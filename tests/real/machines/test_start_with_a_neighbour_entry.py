"""Another hypervisor has once talked to a guest, and so has it in its neighbour cache."""

import uuid

import pytest

from tests.machines.samples import NETWORK
from tests.outsider.small_cloud import setting_up
from tests.real.lab.nodes import CommandFailed
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import provision, roll_call

IP = "10.1.0.50"


@pytest.mark.parametrize("cached", ["its own card", "a stranger", ""])
def test_a_stopped_vm_can_be_started_again_unless_a_stranger_has_its_address(hv1, hv2, cached):
    for node in (hv1, hv2):
        node.run("ip", "link", "add", "br-lan", "up", "type", "bridge")
    vm, refusal = str(uuid.uuid4()), ""
    with Site({node: hypervisor(networks={"br-lan": NETWORK}) for node in (hv1, hv2)}) as site:
        with setting_up():
            assert provision(site, vm=vm, ip=IP, host="hv1").outcome == "created"
            if cached:  # The guest has no system to answer a ping.
                mac = "02:00:00:00:00:99" if cached == "a stranger" else virsh(hv1, "domiflist", vm).split()[-1]
                hv2.run("ip", "neighbour", "add", IP, "lladdr", mac, "dev", "br-lan", "nud", "stale", "extern_learn")
            site.carry_out("plan", "stop", vm)
            roll_call(site)
        try:
            site.carry_out("plan", "start", vm)
        except CommandFailed as error:
            refusal = str(error)
    for node in (hv1, hv2):
        node.run("ip", "link", "del", "br-lan")
    assert ("running" in virsh(hv1, "domstate", vm)) == (cached != "a stranger") == ("as taken" not in refusal), refusal
