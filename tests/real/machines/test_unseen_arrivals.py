"""Arrivals that no scan catches. `ROLLCALL_CONTROL=1` omits the triggers."""

import subprocess

from tests.machines.samples import Guest
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.nodes import wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot, migrate, virsh
from tests.real.machines.test_agent import domains, hypervisor
from tests.real.machines.test_plain_libvirt import roll_call, state

A = Guest(11)


def delete(site, node):
    site.wait_until_covered()
    roll_call(site)
    assert state(site, "vm", A.vm) == "live"
    virsh(node, "destroy", A.name)
    virsh(node, "undefine", A.name)
    roll_call(site)
    roll_call(site)


def test_a_vm_that_arrived_while_the_agent_was_down_is_absent_once_deleted(hv1, hv2):
    boot(hv1, A)
    with Site({hv1: hypervisor(), hv2: hypervisor()}) as site:
        with setting_up():
            if not CONTROL:
                hv2.stop("agent")
                wait_for("the silence", lambda: site.ask("status")["hosts"].get("silent"))
            subprocess.run(migrate(hv1, hv2, A, "--persistent", "--undefinesource"), check=True)
            if not CONTROL:
                site.start_agent(hv2)
            delete(site, hv2)
        assert state(site, "vm", A.vm) == "absent"


def test_a_vm_that_returned_onto_its_leftover_is_absent_once_deleted(hv1, hv2):
    """A quick migration does it too. With the agent paused, no scan can catch this one."""
    boot(hv1, A)
    with Site({hv1: hypervisor(), hv2: hypervisor()}) as site:
        with setting_up():
            subprocess.run(migrate(hv1, hv2, A, *(["--undefinesource"] if CONTROL else [])), check=True)
            roll_call(site)
            (agent,) = hv1.services["agent"].children()
            agent.suspend()
            subprocess.run(migrate(hv2, hv1, A, "--persistent"), check=True)
            agent.resume()
            hv1.services["agent"].resume()  # It stops itself when its child is suspended.
            delete(site, hv1)
        assert state(site, "vm", A.vm) == "absent"


def test_a_vm_that_passed_through_a_host_whose_agent_then_restarted_is_absent_once_deleted(hv1, hv2):
    """The restart loses the visit, which no store has heard of. That the VM was seen again must be enough."""
    boot(hv1, A)
    with Site({hv1: hypervisor(), hv2: hypervisor()}) as site:
        with setting_up():
            hv2.run("ip", "route", "add", "blackhole", site.controller.address)
            try:
                for origin, target in ((hv1, hv2), (hv2, hv1)):
                    subprocess.run(migrate(origin, target, A, "--persistent", "--undefinesource"), check=True)
                wait_for("it to have left", lambda: A.vm not in domains(hv2))
                if not CONTROL:
                    hv2.stop("agent")
                    wait_for("the silence", lambda: site.ask("status")["hosts"].get("silent"))
                    site.start_agent(hv2)
            finally:
                hv2.run("ip", "route", "del", "blackhole", site.controller.address)
            delete(site, hv1)
        assert state(site, "vm", A.vm) == "absent"
