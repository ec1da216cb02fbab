"""A create is carried out again only if libvirt's log proves that its VM never ran."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from rollcall.agent.machines.hypervisor.template import domain_name
from rollcall.model.machine import UNSTARTED
from rollcall.model.requests import Provision
from tests.machines.samples import SUBNET, Guest, create_order, find
from tests.real.lab.hypervisor import start_libvirt
from tests.real.lab.nodes import DEADLINE_S, wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot, daemon, virsh, wait_until_ended
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_outcomes import again, names, watch

A = Guest(11)


def log_of(node, vm):
    return node.path(f"/var/log/libvirt/qemu/{domain_name(vm)}.log")


def test_a_vm_that_came_and_went_with_its_log_is_not_made_again(hv1):
    boot(hv1, A)
    hook, waiting = hv1.path("/etc/libvirt/hooks/qemu"), hv1.path("/run/preparing")
    hook.parent.mkdir(exist_ok=True)
    hold = "touch /run/preparing; while [ -e /run/preparing ]; do sleep 0.1; done"
    hook.write_text(f'#!/bin/sh\n[ "$2" != prepare ] || {{ {hold}; }}\n')
    hook.chmod(0o755)
    daemon(hv1, "libvirtd").send_signal(signal.SIGHUP)  # It looks for hooks again.
    name = domain_name("once")
    with Site({hv1: hypervisor()}) as site, site.client() as client, ThreadPoolExecutor() as pool:
        request = Provision(request=client.new_request_id(), vm="once", vcpus=1, ram_mb=16, subnet=SUBNET)
        try:
            first = pool.submit(client.provision, request)
            wait_for("the start to begin", waiting.exists)
            hv1.stop("agent")
        finally:
            waiting.unlink(missing_ok=True)
        wait_for("the VM", lambda: "running" in virsh(hv1, "domstate", name))
        hook.unlink()
        virsh(hv1, "destroy", name)
        virsh(hv1, "undefine", name)
        log_of(hv1, request.vm).unlink()
        site.start_agent(hv1)
        first.result(DEADLINE_S)
        wait_for("the agent's word", lambda: name in names(hv1) or "does not prove" in str(site.ask("queue")))
        assert names(hv1) == [A.name] and client.provision(request).outcome == "uncertain"


@pytest.mark.parametrize("loss", ["emptied", "rotated"])
def test_nor_if_its_log_is_only_a_part(hv1, loss):
    boot(hv1, A)
    order, log = create_order("hv1", loss, "10.1.0.51"), log_of(hv1, loss)
    with watch(hv1) as machine:
        machine.expect(loss)
        machine.act("create", again(order, "make"))
        machine.change("delete", vms=order["vms"])
        if loss == "rotated":
            log.rename(f"{log}.1")
        log.write_text("")
        with pytest.raises(TimeoutError, match="does not prove"):
            machine.act("create", again(order, "make"))
    assert names(hv1) == [A.name]


def test_a_vm_that_has_stopped_and_lost_its_log_does_not_pass_for_unstarted(hv1):
    boot(hv1, A)
    with watch(hv1) as machine:
        machine.expect("stopped")
        machine.act("create", create_order("hv1", "stopped", "10.1.0.52"))
    virsh(hv1, "destroy", domain_name("stopped"))
    log_of(hv1, "stopped").unlink()
    daemon(hv1, "libvirtd").kill()  # It forgets why the domain is off.
    wait_until_ended(hv1, "libvirtd")
    start_libvirt(hv1)
    with watch(hv1) as machine:
        (vm,) = find(machine.whole(), "vms", vm="stopped")
    assert UNSTARTED not in vm
