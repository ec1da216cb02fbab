"""See journal/bugs/hosts-other-addresses.md. `ROLLCALL_CONTROL=1` omits the triggers."""

import pytest

from tests.machines.samples import NETWORK
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_plain_libvirt import provision, roll_call

OWN, FREE = "10.1.0.2", "10.1.0.3"


@pytest.fixture
def bridge(hv1):
    hv1.run("ip", "link", "add", "br7", "up", "type", "bridge")
    yield
    hv1.run("ip", "link", "delete", "br7")


def request_own_address(hv, name):
    with Site({hv: hypervisor(networks={name: NETWORK})}) as site:
        with setting_up():
            roll_call(site)
            assert provision(site, ip=FREE).outcome == "created"
        return provision(site, ip=OWN).outcome


@pytest.mark.usefixtures("bridge")
def test_the_hosts_address_on_the_bridge_behind_a_libvirt_network_is_not_given_out(hv1):
    hv1.run("ip", "address", "add", f"{OWN}/24", "dev", "br7")
    network = "<network><name>host-bridge</name><forward mode='bridge'/><bridge name='br7'/></network>"
    virsh(hv1, "net-create", "/dev/stdin", input=network)
    try:
        assert request_own_address(hv1, "br7" if CONTROL else "host-bridge") == "refused"
    finally:
        virsh(hv1, "net-destroy", "host-bridge")


@pytest.mark.usefixtures("bridge")
def test_the_hosts_address_with_a_label_is_not_given_out(hv1):
    """As ifupdown's `iface br7:1` and keepalived's `label` make it."""
    hv1.run("ip", "address", "add", f"{OWN}/24", "dev", "br7", *([] if CONTROL else ["label", "br7:1"]))
    assert request_own_address(hv1, "br7") == "refused"
