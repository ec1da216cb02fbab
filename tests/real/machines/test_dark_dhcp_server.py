"""A second DHCP server's own address is in no host file. `ROLLCALL_CONTROL=1` lets its agent report."""

from tests.machines.samples import NETWORK, Guest
from tests.outsider.small_cloud import CONTROL
from tests.real.lab.hypervisor import start_ovs
from tests.real.lab.nodes import Node, wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_network import service_port, start_dnsmasq
from tests.real.machines.test_plain_libvirt import provision, roll_call


class DarkSite(Site):
    """net2 is in the backup, but its agent starts only in the control."""

    def start_agent(self, node, **options):
        if CONTROL or node.name != "net2":
            super().start_agent(node, **options)
        else:
            node.start("agent", "sleep", "infinity")

    def wait_until_covered(self):
        wait_for("the agents", lambda: self.ask("status")["hosts"].get("covered") == 2 + CONTROL)


def test_the_address_of_a_silent_dhcp_server_is_not_given_out(hv1):
    boot(hv1, Guest(11))
    machines = {hv1: hypervisor()}
    for number, registrar in ((1, True), (2, "net1")):
        node = Node(f"net{number}", 20 + number).boot()
        start_ovs(node)
        service_port(node, f"qdhcp-{NETWORK}", "tap-dhcp", f"10.1.0.{number + 1}/24")
        start_dnsmasq(node)
        machines[node] = {"kind": "switch", "sources": [{"type": "dnsmasq", "registrar": registrar}]}
    with DarkSite(machines) as site:
        wait_for("the store to settle", lambda: site.ask("status")["settled"])
        roll_call(site)
        assert provision(site, ip="10.1.0.3").problem.code == ("ip-taken" if CONTROL else "subnet-blocked")
        if not CONTROL:  # The refusal is for net2 alone.
            site.run("retire", "--host", "net2", "--yes", "--why", "scrapped")
            wait_for("a proof", lambda: provision(site).outcome == "created" or roll_call(site))
