"""`stop`, for a guest with a hot-plugged device that differs from a saved one only in where it leads."""

import contextlib

import pytest

from rollcall.model.machine import ActionFailed
from tests.real.machines import plain
from tests.real.machines.guests import virsh
from tests.real.machines.test_outcomes import watch


@contextlib.contextmanager
def disk_in(node, pool, target):
    node.run("mkdir", "-p", f"/run/{pool}")
    node.run("truncate", "--size=1M", f"/run/{pool}/data")
    virsh(node, "pool-create-as", pool, "dir", "--target", f"/run/{pool}")
    source = f"<source pool='{pool}' volume='data'/>"
    try:
        yield f"<disk type='volume'><driver type='raw'/>{source}<target dev='{target}'/></disk>"
    finally:
        virsh(node, "pool-destroy", pool)


@pytest.mark.parametrize("how", ["--persistent", "--live"])
def test_a_volume_of_another_pool_is_kept(hv1, how):
    with disk_in(hv1, "fast", "vda") as fast, disk_in(hv1, "slow", "vdb") as slow:
        vm = plain.boot(hv1, 1, fast)
        virsh(hv1, "attach-device", vm, "/dev/stdin", how, input=slow)
        with watch(hv1) as machine:
            for action in ("stop", "start"):
                machine.change(action, vms=[(vm,)])
        assert [virsh(hv1, "dumpxml", vm).count(f"pool='{pool}'") for pool in ("fast", "slow")] == [1, 1]


@pytest.mark.parametrize(("saved", "state"), [("20001", "shut off"), ("20002", "running")])
def test_a_card_on_no_bridge_is_not_moved(hv1, saved, state):
    card = f"<interface type='server'><mac address='{plain.mac(1)}'/><source address='127.0.0.1' port='20001'/>"
    vm = plain.boot(hv1, 1, f"{card}</interface>")
    edited = virsh(hv1, "dumpxml", "--inactive", vm).replace("'20001'", f"'{saved}'")
    virsh(hv1, "define", "/dev/stdin", input=edited)
    with watch(hv1) as machine, contextlib.suppress(ActionFailed):
        machine.change("stop", vms=[(vm,)])
    assert virsh(hv1, "domstate", vm).strip() == state
