"""A registrar that lists no DHCP server's own port cannot vouch for a network node that has never answered."""

import pytest

from rollcall.model import requests
from tests.ledger.desk import Desk, host_row, merged, rows
from tests.ledger.test_addresses import WIDE, described


def with_dark_host(omits="service-ports", **dark):
    hosts = [host_row("a"), host_row("net1") | {"kind": "switch"}, host_row("dark", "r2") | dark]
    desk = Desk(merged(rows(hosts=hosts), described(WIDE)))
    desk.join("a")
    desk.connect("net1")
    desk.report("net1", merged(rows(hosts=[hosts[1] | {"omits": omits}]), described(WIDE | {"registrar": "net1"})))
    desk.settle()
    return desk


@pytest.mark.parametrize("dark", [{"kind": "switch"}, {"kind": ""}, {"roles": "hypervisor switch"}])
def test_a_silent_network_node_ends_the_proof_until_it_is_attested(dark):
    desk = with_dark_host(**dark)
    assert desk.provision("first").problem.code == "subnet-blocked"
    assert desk.read("ip", "10.0.0.3", "s") != "absent"
    desk.decide(requests.Attest(hosts=["dark"]))
    desk.settle()
    assert desk.provision("second").outcome == "created"


@pytest.mark.parametrize("terms", [{}, {"kind": "switch", "omits": ""}])
def test_a_dark_hypervisor_or_a_registrar_that_lists_all_keeps_it(terms):
    assert with_dark_host(**terms).provision("new").proof == "registrar"


@pytest.mark.parametrize(
    ("omits", "owner", "proof"), [("service-ports", "dhcp", "registrar"), ("service-ports", "", ""), ("", "dhcp", "")]
)
def test_a_second_dhcp_servers_own_address_says_nothing_against_a_registrar_that_lists_none(omits, owner, proof):
    desk = with_dark_host(omits)
    port = {"port": "p", "host": "net2", "network": "n", "owner": owner}
    desk.connect("net2")
    own = rows(hosts=[host_row("net2") | {"kind": "switch"}], ports=[port])
    desk.report("net2", own | rows(ips=[{"subnet": "s", "ip": "10.0.0.3", "port": "p", "host": "net2"}]))
    desk.run(15)
    desk.restart()
    desk.roll_call()
    assert desk.provision("own", ip="10.0.0.3").outcome == "refused"
    assert desk.provision("new").proof == proof


def test_a_second_dhcp_server_ends_the_proof_while_it_is_unsure_of_its_address():
    desk = with_dark_host()
    sure = host_row("net2") | {"kind": "switch", "omits": "service-ports"}
    desk.connect("net2")
    desk.report("net2", rows(hosts=[sure]))
    desk.roll_call()
    assert desk.provision("first").outcome == "created"
    desk.report("net2", rows(hosts=[sure | {"unsure": "ips"}]), removed=rows(hosts=[sure]))
    desk.roll_call()
    assert desk.provision("second").problem.code == "subnet-blocked"
    desk.report("net2", rows(hosts=[sure]), removed=rows(hosts=[sure | {"unsure": "ips"}]))
    desk.roll_call()
    assert desk.provision("third").outcome == "created"
