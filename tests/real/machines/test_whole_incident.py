"""From standby through a loss and the hand-back to standby again, and then a second loss. The daemons are stand-ins."""

import csv
import sys
import time

import pytest

from rollcall.model.protocol.agent import Order
from rollcall.model.requests import Provision
from rollcall.model.signed import Generation, sign
from tests.machines.samples import SUBNET, Guest, create_order
from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.machines import rival
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot, qemu_pids
from tests.real.machines.test_agent import domains, hypervisor

KEPT, DELETED, HARMED, ZOMBIES = Guest(11), Guest(12), Guest(13), Guest(14)
# As nova does if its database has the VM stopped.
DAEMON = """
import os, signal, subprocess
open("/run/nova/pid", "w").write(os.readlink("/proc/self"))
if os.path.exists("/run/nova/stale"):
    subprocess.run(["virsh", "-c", "qemu:///system", "destroy", open("/run/nova/stale").read()])
signal.pause()
"""


class Standby(Site):
    def __enter__(self):
        self.start_store()
        for node in self.machines:
            self.start_agent(node)
        self.run("standby", "--backup", self.folder / "backup")
        self.wait_until_covered()
        return self

    def start_store(self):
        for number in range(3):
            self.start_replica(number)
        wait_for("the store", lambda: self.ask("status")["gateways"] == 3)

    def fence(self):
        self.run("rebuild")
        self.wait_until_covered()
        self.run("roster", "confirm")
        self.carry_out("plan", "hold")
        wait_for("the hosts to be fenced", lambda: self.ask("status")["hosts"]["fenced"] == len(self.machines))

    def fails(self, expected, *arguments):
        with pytest.raises(CommandFailed, match=f"(?s){expected}"):
            self.run(*arguments)


def supervise_daemon(node):
    node.run("mkdir", "-p", "/run/nova")
    node.path("/run/nova/nova-compute").write_text(DAEMON)
    node.start("supervisor", "sh", "-c", f"while :; do {sys.executable} /run/nova/nova-compute; done")
    wait_for("the daemon", lambda: daemon_of(node))


def daemon_of(node):
    """Its process's number on the node, and whether it is held."""
    pid = node.path("/run/nova/pid").read_text()
    return pid and (pid, "State:\tT" in node.path(f"/proc/{pid}/status").read_text())


def provision(client):
    request = Provision(request=client.new_request_id(), vcpus=1, ram_mb=64, subnet=SUBNET, project="newcomer")

    def outcome():
        return (answer := client.provision(request)).outcome != "uncertain" and answer

    return wait_for("an outcome", outcome)


def test_the_whole_incident_and_the_next(hv1, hv2):
    for node, guest in ((hv1, KEPT), (hv1, DELETED), (hv2, HARMED)):
        boot(node, guest)
    for node in (hv1, hv2):
        supervise_daemon(node)
    kept = qemu_pids(KEPT.vm)
    with Standby({hv1: hypervisor(), hv2: hypervisor()}) as site, site.client() as client:
        out = site.folder / "handback"
        handback = "handback", "--out", out, "--watch"
        assert provision(client).outcome == "refused" and not daemon_of(hv1)[1]

        site.fence()
        first, held = site.ask("status")["generation"], daemon_of(hv1)
        made = wait_for("a new VM", lambda: (answer := provision(client)).outcome == "created" and answer)
        site.carry_out("plan", "delete", DELETED.vm)
        assert held[1] and (new := qemu_pids(made.vm)) and not qemu_pids(DELETED.vm)

        assert site.ask(*handback, 0)["stage"] == "closed"
        assert provision(client).problem.code == "handing-back"
        with (out / "export/vms.csv").open() as file:
            projects = {row["vm"]: row["project"] for row in csv.DictReader(file)}
        ours, theirs = ((out / f"customers/{projects[vm]}.html").read_text() for vm in (made.vm, KEPT.vm))
        assert made.vm in ours and made.vm not in theirs and DELETED.vm not in ours
        assert DELETED.vm in theirs and "Deleted its copy on this host (it was running)" in theirs
        site.fails(f"gave 1: .*{made.vm}", "compare", site.folder / "backup")
        site.fails("database-differs", *handback, 0, "--backup", site.folder / "backup")
        wait_for("the export to match", lambda: site.run(*handback, 0) and site.run("compare", out / "export"))
        assert daemon_of(hv1) == held

        hv2.path("/run/nova/stale").write_text(HARMED.name)
        harm = f"gave 1: .*hv2: [^\n]*({HARMED.vm}|{HARMED.port})"
        site.fails(harm, *handback, 300, "--backup", out / "export", "--except", "hv1")
        site.fails(harm, *handback, 0, "--backup", out / "export")
        assert daemon_of(hv2)[1] and daemon_of(hv1) == held
        hv2.path("/run/nova/stale").unlink()

        def despite_findings(*options):
            options = *handback, 1, "--backup", out / "export", *options
            site.fails("database-differs", *options)
            return site.ask(*options, "--accept", (out / "differences.txt").rename(site.folder / "signed.txt"))

        hv2.stop("agent")
        wait_for("hv2 to be silent", lambda: site.ask("status")["hosts"].get("silent") == 1)
        assert despite_findings("--again")["left"] == {"hv2": "its daemons are held"}
        assert site.ask("status")["phase"] == "standby"
        restarted = wait_for("hv1's new daemon", lambda: (now := daemon_of(hv1)) and now[0] != held[0] and now)
        assert not restarted[1] and daemon_of(hv2)[1]
        site.start_agent(hv2)
        site.wait_until_covered()
        assert "not-handed-back" in [item["id"] for item in site.ask("queue")] and daemon_of(hv2)[1]
        assert despite_findings()["left"] == {}
        assert not wait_for("hv2's daemon", lambda: daemon_of(hv2))[1]
        site.run("standby", "--backup", out / "export")
        assert provision(client).outcome == "refused"

        site.controller.halt()
        old = sign(Generation(first - 1, "old", time.time()), site.layout.authority.operator_key)
        orders = [
            Order(host, "create", ZOMBIES.vm, create_order(host, ZOMBIES.vm, ZOMBIES.ip)) for host in ("hv1", "hv2")
        ]
        assert rival.command(site, old, first - 1, orders) == ({"older-generation"}, {})
        site.start_store()

        site.fence()
        assert site.ask("status")["generation"] > first and daemon_of(hv1)[1] and daemon_of(hv2)[1]
        audit = site.run("audit", "--kind", "decision")
        assert DELETED.vm in audit and "Stopped the hand-back" in audit and audit.count("Returned to standby") == 2
    assert sorted(domains(hv1) + domains(hv2)) == sorted([KEPT.vm, HARMED.vm, made.vm])
    assert (qemu_pids(KEPT.vm), qemu_pids(made.vm)) == (kept, new)
