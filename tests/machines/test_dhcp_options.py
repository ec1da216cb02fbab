"""The lines are in the forms that neutron's DHCP agent writes."""

from rollcall.agent.machines.network.dhcp_options import options_by_tag
from rollcall.model.dhcp import Options, pack, unpack

OPTS = """tag:subnet-a,option:dns-server,192.0.2.53,192.0.2.1
tag:subnet-a,option:classless-static-route,10.1.0.0/24,0.0.0.0,10.9.0.0/16,10.0.0.9,169.254.169.254/32,10.0.0.2,0.0.0.0/0,10.0.0.1
tag:subnet-a,249,10.9.0.0/16,10.0.0.9
tag:subnet-a,option:router,10.0.0.1
tag:subnet-b,option:dns-server
tag:subnet-b,option:router
tag:subnet-c,option6:dns-server,[2001:db8::53]
tag:subnet-d,option6:domain-search,openstacklocal
tag:port-p,option:dns-server,tag:subnet-d,option:router,10.0.0.66"""


def test_each_subnet_has_its_own_options_and_none_of_a_ports():
    found = options_by_tag(OPTS)
    assert found == {
        "subnet-a": Options("10.0.0.1", ("192.0.2.53", "192.0.2.1"), (("10.9.0.0/16", "10.0.0.9"),)),
        "subnet-b": Options(dns=()),
        "subnet-c": Options(dns=("2001:db8::53",)),
        "subnet-d": Options(),
    }
    assert unpack(pack(found)) == found


def test_more_than_a_row_can_hold_are_left_unread():
    assert pack({f"{number:036}": Options("10.0.0.1") for number in range(2000)}) == ""
