"""What only the kernel or libvirt's filters say of a guest's cards."""

import sys

import pytest

from tests.machines.samples import Guest, find, one
from tests.real.lab.nodes import wait_for
from tests.real.machines.guests import virsh
from tests.real.machines.remote import RemoteMachine

A = Guest(11)
CONFIG = f"""[smp-opts]
cpus = "2"
[netdev "n0"]
type = "tap"
ifname = "tap-first"
script = "no"
downscript = "no"
[device]
driver = "virtio-net-pci"
netdev = "n0"
mac = "{A.mac}"
"""
ADD_TAP = """
import socket
with socket.socket(socket.AF_UNIX) as monitor:
    monitor.connect("/run/monitor")
    monitor.sendall(b"netdev_add tap,id=n1,ifname=tap-later,script=no,downscript=no\\ninfo network\\n")
    next(line for line in monitor.makefile("rb") if b"type=tap,ifname=tap-later" in line)
"""


def test_a_guest_is_read_from_its_file_until_its_monitor_adds_a_card(hv1):
    hv1.path("/run/qemu.conf").write_text(CONFIG)
    options = ("-S", "-display", "none", "-nodefaults", "-monitor", "unix:/run/monitor,server,nowait")
    hv1.start("stray", "qemu-system-x86_64", "-uuid", A.vm, "-readconfig", "/run/qemu.conf", *options)
    try:
        wait_for("its tap", lambda: "tap-first" in hv1.run("ip", "link"))
        with RemoteMachine(hv1, "hypervisor", {"type": "libvirt"}) as machine:
            whole = machine.whole()
            assert "unsure" not in one(whole, "vms", vcpus="2") and one(whole, "ports", mac=A.mac)
            hv1.run(sys.executable, "-c", ADD_TAP)
            assert "tap-later" in one(machine.whole(), "vms", unsure="cards")["unsure_why"]
    finally:
        hv1.stop("stray")


PASS_OWN = "<rule action='return' direction='out'><ip srcipaddr='$IP'/></rule>"


@pytest.mark.parametrize("rule", [f"{PASS_OWN}<rule action='drop' direction='out'/>", PASS_OWN, ""])
def test_a_port_is_filtered_if_its_filter_drops_other_addresses(hv1, rule):
    virsh(hv1, "nwfilter-define", "/dev/stdin", input=f"<filter name='own{len(rule)}' chain='ipv4'>{rule}</filter>")
    named = f"<filterref filter='own{len(rule)}'><parameter name='IP' value='{A.ip}'/></filterref>"
    card = f"<interface type='bridge'><mac address='{A.mac}'/><source bridge='br0'/>{named}</interface>"
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface=card))
    with RemoteMachine(hv1, "hypervisor", {"type": "libvirt", "networks": {"br0": "front"}}) as machine:
        assert bool(find(machine.whole(), "hosts", unfiltered="front")) == ("drop" not in rule)
