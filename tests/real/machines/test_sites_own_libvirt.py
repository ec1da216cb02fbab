"""libvirt as other clouds set it up. See journal/bugs/actions-assumed-the-labs-libvirt.md."""

import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from rollcall.model import builds
from rollcall.model.machine import ActionFailed
from tests.machines.samples import NETWORK, Guest, create_order, find, one
from tests.real.lab.hypervisor import LIBVIRTD_CONF, QEMU_CONF, start_libvirt, start_ovs
from tests.real.lab.nodes import wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot, migrate, virsh
from tests.real.machines.remote import RemoteMachine

SOURCE = {"type": "libvirt", "shutdown_s": 0, "networks": {"br-int": NETWORK}, "timeout_s": 60}
VM = "11111111-2222-3333-4444-555555555555"
PLAIN = f"""<domain type='qemu'><name>one-12</name><uuid>{VM}</uuid><memory unit='MiB'>32</memory>
<os><type>hvm</type></os></domain>"""
CLIENT = """import signal, socket
(link := socket.socket(socket.AF_UNIX)).connect("/run/libvirt/{0}")
open("/run/{0}.connected", "w")
signal.pause()
"""
PASSWORD = r"""
mkdir /run/sasl; printf 'mech_list: scram-sha-1\nsasldb_path: /etc/libvirt/passwd.db\n' >/run/sasl/libvirt.conf
echo lab-only | saslpasswd2 -p -a libvirt -f /etc/libvirt/passwd.db -u lab cloud
printf '[credentials-lab]\nauthname=cloud@lab\npassword=lab-only\n[auth-libvirt-localhost]\ncredentials=lab\n' \
    >/etc/libvirt/auth.conf
"""


def test_an_agent_logs_in_as_virsh_does_and_holds_nothing_blindly_if_it_cannot(bare, monkeypatch):
    monkeypatch.setenv("SASL_CONF_PATH", "/run/sasl")
    bare.run("sh", "-ec", PASSWORD)
    start_libvirt(bare, libvirtd_conf=LIBVIRTD_CONF.replace('auth_unix_rw = "none"', 'auth_unix_rw = "sasl"'))
    virsh(bare, "define", "/dev/stdin", input=PLAIN)
    with RemoteMachine(bare, "hypervisor", SOURCE) as machine:
        machine.change("start", vms=[(VM,)])
        assert one(machine.whole(), "vms", power="running")
    bare.run("mv", "/etc/libvirt/auth.conf", "/run/auth.conf")
    with RemoteMachine(bare, "hypervisor", SOURCE) as machine, pytest.raises(ActionFailed, match="authfile="):
        machine.change("stop", vms=[(VM,)])
    script = {"type": "exec", "gap_s": 0, "command": ["echo", '{"legacy": ["far"]}'], "act": ["true"]}
    with RemoteMachine(bare, "hypervisor", SOURCE, script | {"actions": ["hold"]}) as machine:
        machine.scan()
        with pytest.raises(ActionFailed, match="does not show whether it would destroy"):
            machine.act("hold", {})
    with RemoteMachine(bare, "hypervisor", SOURCE | {"uri": "qemu:///system?authfile=/run/auth.conf"}) as machine:
        machine.change("stop", vms=[(VM,)])
        assert one(machine.whole(), "vms", power="stopped")


class Bundled(Site):
    def start_agent(self, node):
        wait_for("the store", lambda: self.ask("status")["gateways"] == 3)
        roster, bundle = self.folder / "backup/hosts.csv", self.folder / "agent.run"
        self.run("enroll", "bundle", "--site", self.folder / "site", "--roster", roster, "--out", bundle)
        self.install = ("sh", bundle, "--dir", self.folder / "agents", "--host", node.name, "--bundled-python")
        self.said = node.run(*self.install)

    def __exit__(self, *_):
        self.controller.halt()  # The agent ends with its node.


def test_a_bundle_finds_libvirt_and_its_manager_and_acts_with_its_own_python(bare, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("SASL_CONF_PATH", "/run/sasl")
        bare.run("sh", "-ec", PASSWORD)
        start_libvirt(bare, libvirtd_conf=LIBVIRTD_CONF.replace('auth_unix_rw = "none"', 'auth_unix_rw = "sasl"'))
    virsh(bare, "create", "/dev/stdin", input=PLAIN)
    for name, socket in (("panel-agent", "libvirt-sock"), ("exporter", "libvirt-sock-ro")):
        bare.path(f"/run/{name}").write_text(CLIENT.format(socket))
        bare.start(name, sys.executable, f"/run/{name}")
        wait_for(name, bare.path(f"/run/{socket}.connected").exists)
    bare.run("mount", "-t", "tmpfs", "none", next(Path("/usr/lib").glob("*/sasl2")))  # libvirtd has loaded them.
    with Bundled({bare: {"kind": "hypervisor"}}) as site:
        proposed = tomllib.loads(site.said.partition("Started")[0])["hosts"]["bare"]
        assert proposed["sources"] == [{"type": "libvirt"}] and "refuses" not in site.said
        assert "panel-agent" in proposed["legacy"] and "exporter" not in proposed["legacy"]
        bare.stop("panel-agent")
        assert "Already running" in bare.run(*site.install), "a daemon that is down stays listed"
        site.carry_out("plan", "stop", VM)
        assert "shut off" in bare.run("virsh", "-r", "-c", "qemu:///system", "domstate", VM)
        bare.run("rm", "/etc/libvirt/auth.conf")
        assert "libvirt refuses the agent" in bare.run(*site.install, "--detect")


def test_a_root_disk_is_open_to_the_clouds_own_user(bare):
    start_ovs(bare)
    start_libvirt(bare, QEMU_CONF.replace('"root"', '"libvirt-qemu"'))
    bare.run("install", "-d", "-o", "libvirt-qemu", "/run/disks")
    with RemoteMachine(bare, "hypervisor", SOURCE | {"root_disks": {"images": "/run", "folder": "/run/disks"}}) as it:
        it.scan()
        it.act("create", builds.attach(create_order("bare", VM, "10.1.0.50"), builds.Build(root_gb=1)))
        assert one(it.whole(), "vms", power="running")
        it.change("delete", vms=[(VM,)])


@pytest.mark.parametrize("how", ["create", "define"])
def test_a_stop_and_a_start_leave_a_guest_as_transient_as_it_was(hv1, how):
    virsh(hv1, how, "/dev/stdin", input=PLAIN)
    with RemoteMachine(hv1, "hypervisor", SOURCE) as machine:
        for action in ("start",) * (how == "define") + ("stop", "start") * 2:
            machine.change(action, vms=[(VM,)])
        scan = machine.scan()
        assert one(scan.whole, "vms", power="running") and not any(change.why for change in scan.changes)
        assert "rollcall" not in virsh(hv1, "dumpxml", VM)
        virsh(hv1, "destroy", VM)
        assert not any(change.why == "deleted" for change in machine.scan().changes)
    assert virsh(hv1, "list", "--all", "--name").split() == ["one-12"] * (how == "define")


def test_a_migration_names_its_destination_on_the_sites_own_ports(hv1, bare):
    ports = "migration_port_min = 61152\nmigration_port_max = 61215\n"
    start_ovs(bare)
    start_libvirt(bare, QEMU_CONF + ports)
    hv1.path("/etc/libvirt/qemu.conf").write_text(QEMU_CONF + ports)
    boot(hv1, guest := Guest(11))
    hv1.run("tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "40kbit", "burst", "4k", "latency", "1s")
    command = migrate(hv1, bare, guest, "--migrateuri", f"tcp://{bare.address}")
    command = [str(each).replace("//bare/", f"//{bare.address}/") for each in command]
    with RemoteMachine(hv1, "hypervisor", SOURCE) as machine, subprocess.Popen(command):
        try:
            links = wait_for("the destination", lambda: find(machine.whole(), "links", via="migration"))
        finally:
            hv1.run("tc", "qdisc", "delete", "dev", "eth0", "root")
    assert [link["peer"] for link in links] == [bare.address]
    virsh(bare, "destroy", guest.name)
