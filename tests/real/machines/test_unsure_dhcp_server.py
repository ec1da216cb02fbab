"""See journal/bugs/unsure-dhcp-server.md. `ROLLCALL_CONTROL=1` omits the trigger."""

from tests.machines.samples import NETWORK, Guest
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.lab.hypervisor import start_ovs
from tests.real.lab.nodes import Node, wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_network import FOLDER, service_port, start_dnsmasq
from tests.real.machines.test_plain_libvirt import provision, roll_call


def test_the_address_of_a_second_dhcp_port_whose_dnsmasq_died_is_not_given_out(hv1):
    boot(hv1, Guest(11))
    machines = {hv1: hypervisor()}
    for number, registrar in ((1, True), (2, "net1")):
        node = Node(f"net{number}", 20 + number).boot()
        start_ovs(node)
        service_port(node, f"qdhcp-{NETWORK}", "tap-dhcp", f"10.1.0.{number + 1}/24")
        start_dnsmasq(node)
        machines[node] = {"kind": "switch", "sources": [{"type": "dnsmasq", "registrar": registrar}]}
    if not CONTROL:
        node.run("sh", "-c", f"kill -9 $(cat {FOLDER}/pid)")
    with Site(machines) as site:
        with setting_up():
            wait_for("net2's doubt", lambda: CONTROL or "its own address" in site.run("queue"))
            roll_call(site)
            assert "10.1.0.3/24" in node.run("ip", "-netns", f"qdhcp-{NETWORK}", "address")
        assert provision(site, ip="10.1.0.3").outcome == "refused"
