"""A site's filter names the card's address in a rule, but lets the guest send from any other."""

import pytest

from rollcall.model.requests import Provision
from tests.machines.samples import NETWORK, SUBNET, Guest
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import MAC, roll_call

A = Guest(11)


@pytest.mark.parametrize("source", ["", "srcipaddr='$IP'"])
def test_its_network_needs_a_seal(hv1, source):
    name = f"no-mail-{len(source)}"
    rule = f"<rule action='drop' direction='out'><ip {source} protocol='tcp' dstportstart='25'/></rule>"
    virsh(hv1, "nwfilter-define", "/dev/stdin", input=f"<filter name='{name}'>{rule}</filter>")
    card = f"""<interface type='bridge'><mac address='{MAC}'/><source bridge='br8'/>
        <filterref filter='{name}'><parameter name='IP' value='10.1.0.77'/></filterref></interface>"""
    if not hv1.path("/sys/class/net/br8").exists():
        hv1.run("ip", "link", "add", "br8", "up", "type", "bridge")
    virsh(hv1, "define", "/dev/stdin", input=A.xml(version=None, interface=card))
    virsh(hv1, "start", A.name)
    with Site({hv1: hypervisor(networks={"br8": NETWORK})}) as site, site.client() as client:
        roll_call(site)
        answer = client.provision(Provision(vcpus=1, ram_mb=16, subnet=SUBNET, ip="10.1.0.78"))
        assert (answer.outcome, site.ask("status")["cloud"]) == ("refused", "blocked")
