"""A real store and real `rollcall agent` processes, in charge of real domains."""

import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from rollcall.model.errors import Unavailable
from rollcall.model.ids import as_uuid
from rollcall.model.protocol.agent import Order
from rollcall.model.requests import Provision
from rollcall.model.signed import Approval, Generation, sign
from tests.machines.samples import NETWORK, SUBNET, Guest, create_order
from tests.real.lab.ceph import start_ceph
from tests.real.lab.hypervisor import start_libvirt
from tests.real.lab.nodes import DEADLINE_S, wait_for
from tests.real.machines import rival
from tests.real.machines.cluster import Site, seal_if_asked
from tests.real.machines.guests import boot, daemon, qemu_pids, start_daemon, virsh, wait_until_ended

A, B, C = Guest(11), Guest(12), Guest(13)


def hypervisor(**source):
    """These guests have no firewall and no DHCP server, so the test vouches that they have no further addresses."""
    usual = {"type": "libvirt", "shutdown_s": 0.5, "unlisted_addresses": "witnessed", "neutron_removed": True}
    sources = [usual | source]
    return {"kind": "hypervisor", "vcpus": 100, "ram_mb": 100_000, "sources": sources}


def domains(node):
    return virsh(node, "list", "--all", "--uuid").split()


def test_provisioning_and_approved_plans_reach_real_domains(hv1, bare):
    start_ceph(bare)
    bare.run("rbd", "create", "--size", "1G", "volumes/volume-data")
    boot(hv1, A)
    virsh(hv1, "define", "/dev/stdin", input=C.xml())  # Stopped, and on no network that the host can tell.
    nova = start_daemon(hv1, "nova-compute", "nova")
    guest = qemu_pids(A.vm)
    volumes = {"protocol": "rbd", "source": "volumes/volume-{volume}", "servers": [f"{bare.address}:6789"]}
    storage = {"kind": "storage", "sources": [{"type": "rbd", "pool": "volumes", "clients": {hv1.address: "hv1"}}]}

    with Site({hv1: hypervisor(volumes=volumes), bare: storage}) as site, site.client() as client:

        def provision(vm, **terms):
            return client.provision(Provision(vm=vm, vcpus=1, ram_mb=64, subnet=SUBNET, **terms))

        assert provision("unfenced", host="hv1").outcome == "refused"
        site.carry_out("plan", "hold")
        assert nova.status() == psutil.STATUS_STOPPED
        assert [provision(ip, ip=ip).outcome for ip in (A.ip, C.ip)] == ["refused", "refused"]
        assert provision("new", volume="data").outcome == "created"
        assert len(qemu_pids(as_uuid("new"))) == 1
        assert hv1.address in bare.run("rbd", "status", "volumes/volume-data")
        seal_if_asked(site)  # The new VM has no filter.
        assert provision("second", volume="data").outcome == "refused"

        site.carry_out("plan", "detach", "new", "--volume", "data")
        assert "Watchers: none" in bare.run("rbd", "status", "volumes/volume-data")
        site.run("call")
        assert provision("third", volume="data").outcome == "created"
        site.carry_out("plan", "delete", "third")
        site.carry_out("plan", "stop", "new")
        assert site.ask("get", "vm", "new")["fields"]["power"] == "stopped"
        site.carry_out("plan", "delete", "new")
        wait_for("the VM to be absent", lambda: site.ask("get", "vm", "new")["state"] == "absent")
        site.carry_out("plan", "unhold", "--resume")
        assert nova.status() != psutil.STATUS_STOPPED

    hv1.stop("nova")
    assert sorted(domains(hv1)) == sorted([A.vm, C.vm])
    assert qemu_pids(A.vm) == guest


def test_the_three_guards_protect_a_real_domain(hv1):
    boot(hv1, A)
    guest = qemu_pids(A.vm)
    with Site({hv1: hypervisor()}) as site:
        status, operator = site.ask("status"), site.layout.authority.operator_key
        number = status["generation"]
        (step,) = site.ask("plan", "stop", A.vm, "--out", site.folder / "plan.json")["plan"]["steps"]
        rows = {table: [tuple(row) for row in found] for table, found in step["rows"].items()}
        site.controller.halt()

        def offer(generation, store, *orders):
            return rival.command(site, sign(Generation(generation, store, time.time()), operator), generation, orders)

        def stop(name, generation, key=operator, seen=rows):
            approval = Approval(name, 0, "hv1", step["boot"], "stop", A.vm, seen, generation, time.time() + 600)
            return Order(name, "stop", A.vm, seen, sign(approval, key))

        # Even with a good approval, an older or a restored controller can neither stop nor create.
        create = Order("create", "create", B.vm, create_order("hv1", B.vm, B.ip))
        assert offer(number - 1, "old", stop("old", number - 1), create) == ({"older-generation"}, {})
        assert offer(number, status["store"], stop("restored", number), create) == ({"continuity"}, {})
        assert domains(hv1) == [A.vm]

        # A store that the operator did appoint may create, but changes nothing live on its own word.
        paused = {"vms": [(*rows["vms"][0][:6], "paused", rows["vms"][0][7])]}
        replace = Order("replace", "create", A.vm, create_order("hv1", A.vm, C.ip))
        unapproved = [Order(action, action, A.vm, rows) for action in ("stop", "delete")]
        badly_approved = [
            stop("forged", number + 1, Ed25519PrivateKey.generate()),
            stop("stale", number + 1, seen=paused),
        ]
        _, outcomes = offer(number + 1, "next", *unapproved, *badly_approved, replace, create)
        assert outcomes == {
            "stop": "not-approved",
            "delete": "not-approved",
            "forged": "bad-signature",
            "stale": "changed-since-approval",
            "replace": "vm-exists",
            "create": "",
        }
        assert qemu_pids(A.vm) == guest
        assert qemu_pids(B.vm)

        assert offer(number + 2, "last", stop("approved", number + 2)) == (set(), {"approved": ""})
        assert not qemu_pids(A.vm)


def test_a_vm_that_was_defined_when_its_agent_was_killed_is_started(hv1):
    boot(hv1, A)
    hook, waiting = hv1.path("/etc/libvirt/hooks/qemu"), hv1.path("/run/preparing")
    hook.parent.mkdir(exist_ok=True)
    hold = "touch /run/preparing; while [ -e /run/preparing ]; do sleep 0.1; done; exit 1"
    hook.write_text(f'#!/bin/sh\n[ "$2" != prepare ] || {{ {hold}; }}\n')
    hook.chmod(0o755)
    daemon(hv1, "libvirtd").send_signal(signal.SIGHUP)  # It looks for hooks again.
    with Site({hv1: hypervisor()}) as site, site.client() as client, ThreadPoolExecutor() as pool:
        request = Provision(request=client.new_request_id(), vm="unstarted", vcpus=1, ram_mb=16, subnet=SUBNET)
        try:
            first = pool.submit(client.provision, request)
            wait_for("the start to begin", waiting.exists)
            hv1.stop("agent")
        finally:
            waiting.unlink(missing_ok=True)
        wait_for("the start to fail", lambda: "shut off" in virsh(hv1, "domstate", as_uuid(request.vm)))
        hook.unlink()
        site.start_agent(hv1)
        first.result(DEADLINE_S)
        wait_for("an outcome", lambda: client.provision(request).outcome != "uncertain")
        assert client.provision(request).outcome == "created" and len(qemu_pids(as_uuid(request.vm))) == 1


def faults(site, hv1, hv2):
    """Each with its repair."""

    def restart_libvirt():
        daemon(hv1, "libvirtd").kill()
        wait_until_ended(hv1, "libvirtd")
        start_libvirt(hv1)

    def replace_agent_under_a_hung_libvirt():
        try:
            hv2.stop("agent")
            site.start_agent(hv2)
            time.sleep(2)
        finally:  # Clearing the node afterwards would wait for it.
            daemon(hv2, "libvirtd").resume()

    yield lambda: hv1.stop("agent"), lambda: site.start_agent(hv1)
    yield lambda: daemon(hv2, "libvirtd").suspend(), replace_agent_under_a_hung_libvirt
    yield restart_libvirt, lambda: None
    yield lambda: hv2.stop("agent"), lambda: site.start_agent(hv2, empty_disk=True)
    yield hv1.cut, hv1.heal
    yield lambda: site.controller.stop("replica-0"), lambda: site.start_replica(0)


@contextlib.contextmanager
def callers(count):
    """A pool, and an event that tells its threads to give up. Leaving waits for them, also after a failure."""
    over = threading.Event()
    with ThreadPoolExecutor(count) as pool:
        try:
            yield pool, over
        finally:
            over.set()


def boot_filtered(node, guest):
    """Also gives the node a template for such VMs. libvirt filters no port of Open vSwitch."""
    rules = "<rule action='accept' direction='out'><ip srcipaddr='$IP'/></rule><rule action='drop' direction='out'/>"
    virsh(node, "nwfilter-define", "/dev/stdin", input=f"<filter name='own'>{rules}</filter>")
    pinned = f"<filterref filter='own'><parameter name='IP' value='{guest.ip}'/></filterref>"
    card = f"<interface type='bridge'><mac address='{guest.mac}'/><source bridge='br-own'/>{pinned}</interface>"
    node.run("ip", "link", "add", "br-own", "up", "type", "bridge")
    node.run("mkdir", "/run/templates")
    node.path("/run/templates/filtered.xml").write_text(f"<domain><devices>{card}</devices></domain>")
    virsh(node, "define", "/dev/stdin", input=guest.xml(version=None, interface=card))
    virsh(node, "start", guest.name)


def test_every_answer_matches_the_domains_when_things_fail_under_load(hv1, hv2):
    check_faults_under_load(hv1, hv2, "roll-call")


def check_faults_under_load(hv1, hv2, proof):
    """Only once in a lab, since the faults leave their mark on its nodes."""
    template = "filtered" if proof == "roll-call" else ""
    machine = hypervisor(networks={"br-own": NETWORK}, templates="/run/templates") if template else hypervisor()
    for node, guest in ((hv1, A), (hv2, B)):
        (boot_filtered if template else boot)(node, guest)
    guests = qemu_pids(A.vm), qemu_pids(B.vm)
    answers = {}
    with Site({hv1: machine, hv2: machine}) as site, site.client() as client, callers(6) as (pool, over):
        if proof == "sealed":
            site.seal()  # Or the first new VM, which has no filter, would close the subnet to the rest.

        def provision(vm):
            request = Provision(vm=vm, vcpus=1, ram_mb=16, subnet=SUBNET, template=template)
            while not over.is_set() and (vm not in answers or answers[vm].outcome == "uncertain"):
                try:
                    request = replace(request, request=request.request or client.new_request_id())
                    answers[vm] = client.provision(request)
                except Unavailable:
                    continue

        for turn, (fault, repair) in enumerate(faults(site, hv1, hv2)):
            requests = [pool.submit(provision, f"vm-{turn}-{n}") for n in range(6)]
            wait_for("a first answer", lambda requests=requests: any(request.done() for request in requests))
            fault()
            time.sleep(6)  # Longer than a lease.
            repair()
            for request in requests:
                request.result(DEADLINE_S)
            site.wait_until_covered()

        created = {vm: answer for vm, answer in answers.items() if answer.outcome == "created"}
        assert len(created) >= 6, {vm: answer.problem for vm, answer in answers.items()}
        assert {answer.proof for answer in created.values()} == {proof}
        assert len({A.ip, B.ip, *(answer.ip for answer in created.values())}) == len(created) + 2
        for node, own in ((hv1, A.vm), (hv2, B.vm)):
            placed = [as_uuid(vm) for vm, answer in created.items() if answer.host == node.name]
            assert sorted(domains(node)) == sorted([own, *placed])
        listed = {each["id"]: (each["state"], each["host"]) for each in site.ask("list", "vm")["readings"]}
        expected = {vm: ("live", answer.host) for vm, answer in created.items()}
        assert listed == expected | {A.vm: ("live", "hv1"), B.vm: ("live", "hv2")}
    assert (qemu_pids(A.vm), qemu_pids(B.vm)) == guests
