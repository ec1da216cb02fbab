"""Under OVN, a port with `extra_dhcp_opts` has DHCP options of its own, which may name another router."""

import pytest

from rollcall.agent.machines.network.addresses import Range, add_subnets
from tests.openstack.samples import dump_text
from tests.openstack.test_dhcp_switched_off import NETWORK, V4_ID, changed
from tests.openstack.test_kept_from_the_dump import BLUE
from tests.openstack.test_understood import statements

CIDR, GATEWAY, OTHER = "198.51.100.0/27", "198.51.100.30", "198.51.100.10"
SIBLING = Range("203.0.113.128/28")  # It has no DHCP, so only its ports' masks show it.


class Witness(dict):
    """Stands for both the agent's settings and its reading."""

    host, racks = "net1", ()

    def registrar_for(self, host):
        return ""

    def add(self, table, fields):
        self.update(fields)


@pytest.mark.parametrize(("has_sibling", "has_router"), [(False, True), (True, False), (True, True)])
def test_an_unchanged_subnet_keeps_its_gateway(complete, repair, has_sibling, has_router):
    ranges = [Range(CIDR, V4_ID, GATEWAY), *[Range(CIDR, V4_ID, OTHER)] * has_router, *[SIBLING] * has_sibling]
    add_subnets(told := Witness(), told, NETWORK, set(ranges), "1450", set())
    complete.change("subnets", BLUE, **{name: told[name] for name in ("cidrs", "gateways", "neutron_subnets")})
    script, _ = repair(complete, changed(dump_text(), "'198.51.100.1',1,", f"'{GATEWAY}',1,"))
    assert not statements(script, V4_ID, "`gateway_ip` =")
