"""Two hypervisors each run libvirt's DHCP server for one network. A new VM gets an address in the first one's range."""

import pytest

from tests.real.machines import plain
from tests.real.machines.test_reserved_address_is_leased import IP, offered


def served(own, first, last):
    leased = f"<dhcp><range start='10.1.0.{first}' end='10.1.0.{last}'/></dhcp>"
    return f"<bridge name='virbr7'/><ip address='10.1.0.{own}' prefix='24'>{leased}</ip>"


@pytest.mark.parametrize("first", [111, 100])
def test_the_other_server_offers_it_to_no_card(hv1, hv2, first):
    other = {"kind": "hypervisor", "sources": [{"type": "libvirt", "networks": {"front": "front"}}]}
    with plain.network(hv1, "front", served(1, 100, 110)), plain.network(hv2, "front", served(2, first, 120)):
        with plain.sealed(hv1, {}, "front", others={hv2: other}) as site:
            outcome = plain.provision(site, ip=IP, host="hv1").outcome
        assert outcome == "refused" or offered(hv2) != IP
        assert outcome == "created" or first == 100
