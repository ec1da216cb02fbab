"""One hypervisor leases a whole subnet, and another is on the same network. A request names no host."""

import pytest

from tests.real.machines import plain
from tests.real.machines.test_second_dhcp_server_leases_it import served


@pytest.mark.parametrize("host", ["hv1", ""])
def test_it_is_created_where_it_can_be(hv1, hv2, host):
    plain.wire(hv2)
    other = {"kind": "hypervisor", "vcpus": 64, "sources": [{"type": "libvirt", "networks": {"br-front": "front"}}]}
    with plain.network(hv1, "front", served(1, 2, 254)), plain.sealed(hv1, {}, "front", others={hv2: other}) as site:
        for _ in range(2 if host else 16):  # The host is chosen at random.
            assert plain.provision(site, host=host).problem is None
