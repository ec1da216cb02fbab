"""`plan start` of a suspended VM, whoever built it."""

import contextlib

import pytest

from tests.real.lab.nodes import CommandFailed
from tests.real.machines import plain
from tests.real.machines.guests import virsh


@pytest.mark.parametrize("builder", ["site", "rollcall"])
def test_a_suspended_vm_is_not_started(hv1, builder):
    plain.wire(hv1)
    with plain.sealed(hv1, {}) as site:
        vm = plain.provision(site).vm if builder == "rollcall" else plain.boot(hv1, 1)
        virsh(hv1, "managedsave", vm)
        site.run("call")
        with contextlib.suppress(CommandFailed):
            site.carry_out("plan", "start", vm)
        state = virsh(hv1, "domstate", vm).strip()
        virsh(hv1, "managedsave-remove", vm)
    assert state == "shut off"
