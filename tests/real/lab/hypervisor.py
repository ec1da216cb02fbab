"""libvirtd and Open vSwitch on a node, with their sockets in the usual places."""

import uuid

from tests.real.lab.nodes import Node, wait_for

QEMU_CONF = """
user = "root"
group = "root"
security_driver = "none"
cgroup_controllers = []
namespaces = []
stdio_handler = "file"
dynamic_ownership = 0
remember_owner = 0
"""
# Open TCP is for migration. Nothing outside the lab can reach it.
LIBVIRTD_CONF = """
host_uuid = "{uuid}"
auth_unix_ro = "none"
auth_unix_rw = "none"
listen_tls = 0
listen_tcp = 1
auth_tcp = "none"
listen_addr = "{address}"
"""


def start_libvirt(node, qemu_conf=QEMU_CONF, libvirtd_conf=LIBVIRTD_CONF):
    """Also restarts it, after `node.stop("libvirtd")`."""
    host_uuid = uuid.uuid5(uuid.NAMESPACE_DNS, node.name)
    node.path("/etc/libvirt/qemu.conf").write_text(qemu_conf)
    node.path("/etc/libvirt/libvirtd.conf").write_text(libvirtd_conf.format(uuid=host_uuid, address=node.address))
    node.start("libvirtd", "libvirtd", "--listen")
    wait_for(f"libvirtd on {node.name}", lambda: node.run("virsh", "-c", "qemu:///system", "capabilities"))


def start_ovs(node):
    """With a bridge br-int on the userspace datapath."""
    database = "/run/openvswitch/conf.db"
    node.run("mkdir", "-p", "/run/openvswitch")
    node.run("ovsdb-tool", "create", database, "/usr/share/openvswitch/vswitch.ovsschema")
    node.start("ovsdb-server", "ovsdb-server", database, "--remote=punix:/run/openvswitch/db.sock", "--pidfile")
    wait_for(f"OVSDB on {node.name}", lambda: node.run("ovs-vsctl", "--no-wait", "init") == "")
    node.start("ovs-vswitchd", "ovs-vswitchd", "--pidfile", "--disable-system")
    node.run("ovs-vsctl", "add-br", "br-int", "--", "set", "bridge", "br-int", "datapath_type=netdev")


def hypervisor(name, number):
    """Boot a node at 192.0.2.NUMBER. From the tests, its libvirtd is qemu+tcp://NAME/system."""
    node = Node(name, number).boot()
    start_ovs(node)
    start_libvirt(node)
    return node
