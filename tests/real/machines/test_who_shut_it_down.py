"""A guest that shuts itself down stops no hand-back. One that obeys its power button does."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import start_daemon, virsh

# A boot sector that turns its machine off through ACPI, at a key or at the power button.
GUEST = bytes.fromhex(
    "ba0206 b80001 ef"  # Enable the button.
    "fb f4 b401 cd16 7509"  # Wait for an interrupt, and leave the loop if a key was pressed,
    "ba0006 ed f6c401 74ef"  # or the button.
    "ba0406 b80020 ef ebfe"  # Enter the sleep state S5.
).ljust(510, b"\0") + bytes.fromhex("55aa")
DOMAIN = """<domain type='qemu'><name>{name}</name><memory unit='MiB'>32</memory>
  <os><type machine='pc'>hvm</type></os><features><acpi/></features>
  <devices><disk type='file'><source file='/run/{name}.raw'/><target dev='hda' bus='ide'/></disk>{more}</devices>
</domain>"""
CHANNEL = "<channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>"
NAMES = ("quitter", "obedient", "killed", "reachable", "older", "transient")


@pytest.fixture(scope="module")
def site(hypervisors):
    node = hypervisors[0]
    for name in NAMES:
        node.path(f"/run/{name}.raw").write_bytes(GUEST.ljust(1 << 20, b"\0"))
        domain = DOMAIN.format(name=name, more=CHANNEL * (name == "reachable"))
        if name == "transient":
            virsh(node, "create", "/dev/stdin", input=domain)
        else:
            virsh(node, "define", "/dev/stdin", input=domain)
            virsh(node, "start", name)
    start_daemon(node, "nova-compute", "nova")
    with Site({node: {"kind": "hypervisor", "sources": [{"type": "libvirt"}]}}) as site:
        site.node, site.vms = node, {name: virsh(node, "domuuid", name).strip() for name in NAMES}
        yield site


def end(site, name, *command):
    """Repeats the command until the guest has booted and obeys. Returns what its row then gives for the cause."""

    def is_off():
        if "shut off" in virsh(site.node, "domstate", name):
            return True
        virsh(site.node, *command)
        return False

    def fields():
        return (found := site.ask("get", "vm", site.vms[name])["fields"])["power"] == "stopped" and found

    wait_for(f"{name} to be off", is_off)
    return wait_for(f"{name} to read stopped", fields).get("stopped_by")


def by_itself(site, name):
    return end(site, name, "send-key", name, "KEY_A")


def press_a_key(site, name):
    virsh(site.node, "send-key", name, "KEY_A")


def test_a_guest_may_have_been_asked_before_the_agent_listened(site):
    assert by_itself(site, "older") == "shutdown"


def test_only_the_guests_own_shutdown_lets_the_batch_go_on(site):
    site.carry_out("plan", "hold")
    wait_for("the host to be fenced", lambda: site.ask("status")["hosts"]["fenced"] == 1)
    out, signed = site.folder / "handback", site.folder / "signed.txt"
    site.run("handback", "--out", out)
    with pytest.raises(CommandFailed):
        site.run("compare", site.folder / "backup", "--out", signed)
    options = "--backup", site.folder / "backup", "--accept", signed, "--out", out, "--resume", "--watch", 280
    with ThreadPoolExecutor(1) as pool, site.client() as client:
        command = pool.submit(site.run, "handback", *options)
        wait_for("the watch", lambda: client.handback().watch_left_s)
        wait_for("it to go", lambda: "transient" not in virsh(site.node, "list") or press_a_key(site, "transient"))
        assert by_itself(site, "quitter") == "guest"
        assert end(site, "obedient", "shutdown", "obedient") == "shutdown"
        with pytest.raises(CommandFailed):
            command.result()
        assert client.handback().stop.evidence == [f"hv1: vm {site.vms['obedient']}: power running -> stopped"]


def test_a_guest_agent_may_have_been_asked_and_a_power_off_is_no_shutdown(site):
    assert by_itself(site, "reachable") == "shutdown"
    assert not end(site, "killed", "destroy", "killed")


def test_a_new_start_forgets_the_button(site):
    virsh(site.node, "start", "obedient")
    wait_for("its start", lambda: site.ask("get", "vm", site.vms["obedient"])["fields"]["power"] == "running")
    assert by_itself(site, "obedient") == "guest"
