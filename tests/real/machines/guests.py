"""Does by hand what nova and neutron do to a hypervisor."""

import json
import os
import sys

import psutil

from tests import live
from tests.machines.samples import NETWORK
from tests.real.lab.nodes import wait_for


def virsh(node, *arguments, input=None):
    return node.run("virsh", "-q", "-c", "qemu:///system", *arguments, input=input)


def plug(node, guest, tag=7, network=NETWORK):
    ids = {"iface-id": guest.port, "attached-mac": guest.mac, "vm-uuid": guest.vm, "iface-status": "active"}
    about = {"net_uuid": network, "network_type": "vxlan", "segmentation_id": "77", "physical_network": "None"}
    node.run(
        *("ovs-vsctl", "--may-exist", "add-port", "br-int", guest.tap, "--", "set", "port", guest.tap, f"tag={tag}"),
        *(f"other_config:{name}={json.dumps(value)}" for name, value in about.items() if network),
        *("--", "set", "interface", guest.tap),
        *(f"external_ids:{name}={json.dumps(value)}" for name, value in ids.items()),
    )


def boot(node, guest, **options):
    virsh(node, "define", "/dev/stdin", input=guest.xml(**options))
    virsh(node, "start", guest.name)
    plug(node, guest)


def allow(node, guest, *addresses):
    """The anti-spoofing flows of neutron's firewall, and one that names another host's port."""
    number = node.run("ovs-vsctl", "get", "interface", guest.tap, "ofport").strip()
    own = f"table=71,reg5={number},in_port={number},dl_src={guest.mac}"
    flows = [f"{own},{'ipv6,ipv6_src' if ':' in ip else 'arp,arp_spa'}={ip},actions=normal" for ip in addresses]
    flows.append(f"table=82,ip,reg5={number},nw_src=10.1.0.250,actions=normal")
    node.run("ovs-ofctl", "add-flows", "br-int", "-", input="\n".join(flows))


def migrate(source, target, guest, *options):
    """The command for a migration that takes a second or more."""
    uri = f"qemu+tcp://{target.name}/system"
    arguments = ["migrate", "--live", "--p2p", "--bandwidth", "1", *options, guest.name, uri]
    return source.command("virsh", "-q", "-c", "qemu:///system", *arguments)


def qemu_pids(vm):
    return [each.pid for each in psutil.process_iter(["cmdline"]) if vm in (each.info["cmdline"] or ())]


def start_daemon(node, name, folder, *namespaces):
    """A stand-in under the daemon's name."""
    script = f"/run/{folder}/{name}"
    node.run("mkdir", "-p", os.path.dirname(script))
    node.path(script).write_text("import signal\nsignal.pause()\n")
    service = node.start(folder, "unshare", *namespaces, sys.executable, script)

    def found():
        return live.below(service.pid, lambda each: each.cmdline() == [sys.executable, script])

    return wait_for(name, found)[0]


def daemon(node, name):
    return live.below(node.services[name].pid, lambda each: each.name() == name)[0]


def wait_until_ended(node, name):
    """For a daemon that was killed. Until it has ended it holds its pid file, and a new one would give up."""
    nsenter = node.services[name]
    nsenter.resume()  # It stops itself when its child is suspended, and then collects nothing.
    nsenter.wait(60)


def clear(node):
    for name in virsh(node, "list", "--name").split():
        virsh(node, "destroy", name)
    for name in virsh(node, "list", "--all", "--name").split():
        virsh(node, "undefine", name)
    node.run("ovs-vsctl", "del-br", "br-int")
    node.run("ovs-vsctl", "add-br", "br-int", "--", "set", "bridge", "br-int", "datapath_type=netdev")
