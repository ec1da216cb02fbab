"""What differs between neutron's drivers: the network node, the daemons, and what a hypervisor needs."""

from tests.real.lab.hypervisor import start_ovs
from tests.real.lab.nodes import Node, wait_for


class OpenVSwitch:
    name = "ovs"
    worker = "neutron-rpc-server"
    hypervisor_daemons = ("neutron-openvswitch-agent",)
    network_daemons = (*hypervisor_daemons, "neutron-dhcp-agent")

    def __init__(self):
        self.node = Node("net1", 21).boot()

    def start(self):
        start_ovs(self.node)

    def join(self, hypervisor):
        """Its agent does it all."""

    def wait_until_wired(self, cloud):
        (agent,) = self.hypervisor_daemons
        for node in (*cloud.hypervisors.values(), self.node):
            cloud.wait_for_log(node, agent, "completed. Processed ports", cloud.log_size(node, agent), times=3)


class Ovn:
    name = "ovn"
    worker = "neutron-ovn-maintenance-worker"
    hypervisor_daemons = network_daemons = ()

    def __init__(self):
        self.node = Node("ovn", 21).boot()  # As `rollcall backup convert` calls it.
        self.southbound = f"tcp:{self.node.address}:6642"

    def start(self):
        node = self.node
        node.run("mkdir", "/run/ovn")
        for side, port in (("nb", 6641), ("sb", 6642)):
            file = f"/run/ovn/ovn{side}_db"
            node.run("ovsdb-tool", "create", f"{file}.db", f"/usr/share/ovn/ovn-{side}.ovsschema")
            remotes = (f"--remote=punix:{file}.sock", f"--remote=ptcp:{port}:{node.address}")
            node.start(f"ovn-{side}", "ovsdb-server", f"{file}.db", f"--unixctl={file}.ctl", *remotes)
            wait_for(f"OVN's {side} database", lambda side=side: node.run(f"ovn-{side}ctl", "init") == "")
        node.start("ovn-northd", "ovn-northd")
        node.run("ovn-nbctl", "--wait=sb", "sync")  # A controller that starts sooner may never bind a port.

    def join(self, hypervisor):
        settings = {
            "system-id": hypervisor.name,
            "hostname": hypervisor.name,
            "ovn-remote": self.southbound,
            "ovn-encap-type": "geneve",
            "ovn-encap-ip": hypervisor.address,
            "ovn-bridge-datapath-type": "netdev",
            "ovn-cms-options": "enable-chassis-as-gw",
        }
        ids = (f'external_ids:{key}="{value}"' for key, value in settings.items())
        hypervisor.run("mkdir", "/run/ovn")
        hypervisor.run("ovs-vsctl", "set", "Open_vSwitch", ".", *ids)
        hypervisor.start("ovn-controller", "ovn-controller", "unix:/run/openvswitch/db.sock")

    def wait_until_wired(self, cloud):
        self.node.run("ovn-nbctl", "--wait=hv", "sync")


DRIVERS = {driver.name: driver for driver in (OpenVSwitch, Ovn)}
