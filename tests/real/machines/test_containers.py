"""Kolla's layout, in namespaces. The agent runs on a host that has none of the daemons' files or tools."""

import os
import shutil
import sys

import pytest

from rollcall.model.ids import as_uuid
from rollcall.model.machine import Blind
from tests.machines.samples import NETWORK, SUBNET, Guest, addresses, one, rows, some_uuid
from tests.real.lab.ceph import start_ceph
from tests.real.lab.containers import Container
from tests.real.lab.hypervisor import start_libvirt, start_ovs
from tests.real.lab.nodes import wait_for
from tests.real.machines import test_network
from tests.real.machines.guests import allow, boot, virsh
from tests.real.machines.remote import RemoteMachine

A, B = Guest(11), Guest(12)
TOOLS = ("ovsdb-client", "ovs-ofctl", "iptables-nft-save", "iptables-legacy-save")


def remove_tools(host):
    for tool in TOOLS:
        host.run("mount", "--bind", "/dev/null", os.path.realpath(shutil.which(tool)))


def start_stand_in(container, name, settings="", *launcher):
    container.path("/etc/neutron/neutron.conf").write_text(settings)
    container.path(f"/run/{name}").write_text("import signal\nprint('ready', flush=True)\nsignal.pause()\n")
    container.log(name).write_text("")
    container.start(name, *launcher, sys.executable, f"/run/{name}", "--config-file", "/etc/neutron/neutron.conf")
    wait_for(name, lambda: "ready" in container.log(name).read_text())


def test_a_hypervisor_is_read_through_its_containers(bare):
    libvirt = Container(bare, "nova_libvirt", "/var/lib/nova", "/etc/libvirt", "/var/log/libvirt", host_pids=True)
    start_ovs(Container(bare, "openvswitch", host_pids=True))
    start_libvirt(libvirt)
    remove_tools(bare)
    base, disk = "/var/lib/nova/instances/_base/5eed", f"/var/lib/nova/instances/{B.vm}/disk"
    libvirt.run("mkdir", "-p", *map(os.path.dirname, (base, disk)))
    libvirt.run("qemu-img", "create", base, "1M")
    libvirt.run("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", base, disk)
    root = f"<disk type='file'><driver type='qcow2'/><source file='{disk}'/><target dev='vda'/></disk>"
    virsh(libvirt, "define", "/dev/stdin", input=B.xml(disks=root))
    with RemoteMachine(bare, "switch", {"type": "ovs", "timeout_s": 60}) as machine:  # It sees no stopped VM.
        assert "aliases" not in one(machine.whole(), "hosts")
    boot(libvirt, A)
    allow(libvirt, A, A.ip, "10.1.0.99")
    with RemoteMachine(bare, "hypervisor", {"type": "libvirt", "timeout_s": 60}) as machine:
        whole = machine.whole()
    assert "unsure" not in one(whole, "hosts") and "10.1.0.99" in addresses(whole)
    assert "5eed" in str(one(whole, "vms", vm=B.vm))


def test_so_is_a_network_node(bare, monkeypatch):
    start_ovs(Container(bare, "openvswitch", host_pids=True))
    test_network.service_port(bare, f"qdhcp-{NETWORK}", "tap-dhcp", "10.1.0.2/24")
    test_network.service_port(bare, "qrouter-1", "qr-1", "10.1.0.1/24")
    dhcp = Container(bare, "neutron_dhcp_agent", "/var/lib/neutron", "/etc/neutron")
    l3 = Container(bare, "neutron_l3_agent", "/etc/neutron")
    remove_tools(bare)
    monkeypatch.setattr(test_network, "FOLDER", f"/var/lib/neutron/kolla/dhcp/{NETWORK}")
    test_network.start_dnsmasq(dhcp)
    start_stand_in(dhcp, "neutron-dhcp-agent", "[DEFAULT]\nstate_path = /var/lib/neutron/kolla")
    start_stand_in(l3, "neutron-l3-agent", '[agent]\nextensions = "vpnaas"')
    l3.run("ip", "netns", "exec", "qrouter-1", "iptables", "-t", "nat", "-N", "neutron-l3-agent-float-snat")
    with RemoteMachine(bare, "switch", {"type": "dnsmasq"}, {"type": "ovs", "timeout_s": 60}) as machine:
        whole = machine.whole()
        host = one(whole, "hosts", unheld="neutron-dhcp-agent neutron-l3-agent", extensions="neutron-l3-agent,vpnaas")
        assert "unsure" not in host and A.ip in addresses(whole)
        assert one(whole, "ips", device="qr-1", router_read="true")
        dhcp.stop("neutron-dhcp-agent")
        with pytest.raises(Blind):
            machine.scan()


def test_so_are_ovn_and_ceph(bare):
    ovn, cinder = Container(bare, "ovn_nb_db", "/run/ovn"), Container(bare, "cinder", "/etc/ceph", "/etc/neutron")
    start_ovs(Container(bare, "openvswitch", host_pids=True))
    remove_tools(bare)
    ovn.run("ovsdb-tool", "create", "/run/ovn/nb.db", "/usr/share/ovn/ovn-nb.ovsschema")
    ovn.start("nb", "ovsdb-server", "/run/ovn/nb.db", "--remote=punix:/run/ovn/ovnnb_db.sock", "--unixctl=none")
    wait_for("OVN", lambda: ovn.run("ovn-nbctl", "--may-exist", "ls-add", f"neutron-{NETWORK}") == "")
    ovn.run("ovn-nbctl", "lsp-add", f"neutron-{NETWORK}", A.port)
    ovn.run("ovn-nbctl", "set", "Logical_Switch_Port", A.port, f"external_ids:neutron\\:cidrs={A.ip}/24")
    start_ceph(cinder)
    cinder.run("rbd", "create", "--size=1M", f"volumes/volume-{some_uuid()}")
    start_stand_in(cinder, "cinder-volume")
    sources = {"type": "ovn", "registrar": True, "timeout_s": 60}, {"type": "rbd", "pool": "volumes", "timeout_s": 120}
    with RemoteMachine(bare, "storage", *sources) as machine:
        whole = machine.whole()
        assert A.ip in addresses(whole) and one(whole, "volumes", volume=some_uuid())
        machine.act("bind", rows("bare", ips=[{"subnet": SUBNET, "ip": "10.1.0.50", "port": "p"}]))
    assert "10.1.0.50" in ovn.run("ovn-nbctl", "lsp-get-addresses", as_uuid("p"))


def test_no_tool_is_taken_from_a_container_with_fewer_rights_than_the_agent(bare):
    start_ovs(bare)
    container = Container(bare, "tenant", "/etc/neutron")
    remove_tools(bare)
    bare.stop("ovs-vswitchd")
    start_stand_in(container, "ovs-vswitchd", "", "setpriv", "--bounding-set=-sys_admin")
    with RemoteMachine(bare, "switch", {"type": "ovs"}) as machine, pytest.raises(Blind, match="cannot run ovsdb-cl"):
        machine.scan()
