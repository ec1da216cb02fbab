"""One guest's QEMU answers nothing, as on a dead file server, when the old daemon is to be held."""

import contextlib
import os
import signal

import psutil
import pytest

from tests.machines.samples import Guest
from tests.outsider.small_cloud import setting_up
from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import qemu_pids, start_daemon, virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import roll_call, state

A, B = Guest(11), Guest(12)


@pytest.mark.parametrize("is_hung", [True, False])
def test_the_daemon_is_held_and_the_other_guests_stay_live(hv1, is_hung):
    for guest in (A, B):
        virsh(hv1, "create", "/dev/stdin", input=guest.xml(version=None, interface=""))
    with contextlib.ExitStack() as stack:
        daemon = start_daemon(hv1, "cloud-agent", "cloud")
        stack.callback(hv1.stop, "cloud")
        site = stack.enter_context(Site({hv1: hypervisor() | {"legacy": ["cloud-agent"]}}))
        if is_hung:
            os.kill(qemu := qemu_pids(A.vm)[0], signal.SIGSTOP)
            stack.callback(os.kill, qemu, signal.SIGCONT)
        with setting_up():
            roll_call(site)
            assert state(site, "vm", B.vm) == "live"
        try:
            site.carry_out("plan", "hold")
        except CommandFailed as error:
            print(error, site.ask("get", "vm", B.vm), virsh(hv1, "domcontrol", A.name))
        assert daemon.status() == psutil.STATUS_STOPPED
        wait_for("the healthy guest", lambda: state(site, "vm", B.vm) == "live")
