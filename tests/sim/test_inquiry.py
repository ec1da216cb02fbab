"""Copies from before the rebuild are restored. Only agents can tell that a lost history made a VM."""

import pytest

from tests.sim.restores import copy_of_store, roll_back
from tests.sim.stage import cloud, refusal

VM = "0b7e6a52-3f1c-4d8a-9c55-2e1f0a6b7c84"


def serve(sim, host, subnet, cidr):
    sim.rebuild().clock.run(12)
    sim.operator.add_subnet(subnet=subnet, network=subnet, cidr=cidr)
    sim.clock.run(12)
    return refusal(sim, VM, host=host, subnet=subnet)


@pytest.mark.parametrize("were_off", [False, True])
def test_a_vm_is_made_once(were_off):
    sim = cloud()
    others = [host for host in sim.agents if host != "hv1"]
    if were_off:
        sim.cut(*others)
    sim.clock.run(12)
    copy = copy_of_store(sim)
    first = serve(sim, "hv1", "one", "10.8.0.0/24")
    sim.agents["hv1"].kill()
    roll_back(sim, *copy)
    sim.network.heal()
    sim.clock.run(12)
    second = serve(sim, "hv2", "two", "10.9.0.0/24")
    assert (first, second) == (("vm-id-unproven", "created") if were_off else ("created", "vm-id-unproven"))
