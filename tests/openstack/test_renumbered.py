"""Ports without port security, whose addresses no firewall shows."""

import pytest

from tests.openstack.samples import section
from tests.openstack.test_differences import ipv4, unshow
from tests.openstack.test_understood import statements

NEW = "198.51.100.30"


def renumber(export, name, *, keeps=False, basis="metadata"):
    port = export.one("ports", vm=export.vm(name))
    export.change("ports", {"port": port["port"]}, owned_by=basis, firewall="off")
    (old,) = (row for row in export.rows("ips", port=port["port"]) if "." in row["ip"])
    ips = [NEW, old["ip"]] if keeps else [NEW]
    unshow(export, leases=[{"mac": port["mac"], "subnet": old["subnet"], "ip": ip} for ip in ips])
    return port["port"], old["ip"]


@pytest.mark.parametrize("keeps", [False, True])
def test_a_port_of_the_dump_has_what_dhcp_gives_it(complete, repair, keeps):
    complete.isolate("@unrestored")
    port, old = renumber(complete, "steady", keeps=keeps)
    script, _ = repair(complete)
    assert statements(script, "INTO `neutron`.`ipallocations`", port, NEW)
    dropped = statements(script, "DELETE FROM `neutron`.`ipallocations`", old)
    assert bool(dropped) != keeps and not statements(script, "DELETE", "2001:db8:1::9d")


def test_so_has_a_newer_port(complete, repair):
    port, old = renumber(complete, "diskless")
    (given,) = statements(repair(complete)[0], "INTO `neutron`.`ipallocations`", port, "198.51.100.")
    assert NEW in given and old not in given


def test_dhcp_does_not_overrule_the_firewall(complete, repair):
    complete.isolate("@unrestored")
    renumber(complete, "steady", basis="flows")
    assert not statements(repair(complete)[0], NEW)


@pytest.mark.parametrize("name", ["steady", "diskless"], ids=["older", "newer"])
@pytest.mark.parametrize("case", ["overruled", "followed", "released", "another card's"])
def test_but_the_port_is_named_if_they_disagree(complete, repair, name, case):
    complete.isolate("@unrestored")
    port, old = renumber(complete, name, basis="metadata" if case == "followed" else "flows")
    mac = "fa:16:3e:00:00:07" if case == "another card's" else complete.one("ports", port=port)["mac"]
    lease = {"subnet": complete.one("ips", ip=old)["subnet"], "ip": NEW, "mac": mac, "witness": "true"}
    complete.add("ips", **lease, host="net1", source="agent:net1", state="absent" if case == "released" else "reserved")
    script, report = repair(complete)
    assert any(port in line and NEW in line for line in section(report, "Not recovered")) == (case == "overruled")
    assert bool(statements(script, "INTO `neutron`.`ipallocations`", port, NEW)) == (case == "followed")


def test_unless_it_keeps_that_address_from_the_dump(complete, repair):
    complete.isolate("@unrestored")
    port = complete.one("ports", vm=complete.vm("steady"))
    complete.change("ports", {"port": port["port"]}, owned_by="flows")
    old = ipv4(complete, "steady")
    complete.change("ips", {"ip": old["ip"]}, ip=NEW)
    complete.add("ips", **old | {"port": "", "mac": port["mac"], "witness": "true", "state": "reserved"})
    assert "DHCP has given" not in repair(complete)[1]


def test_a_dhcp_port_gets_no_pair_for_an_address_in_no_known_subnet(complete, repair):
    port = complete.one("ports", owner="dhcp", network=complete.one("ports", vm=complete.vm("pioneer"))["network"])
    own = complete.rows("ips", port=port["port"], state="live")[0]
    complete.add("ips", **own | {"subnet": f"{port['network']}-v6", "ip": "2001:db8:6::2"})
    assert not statements(repair(complete)[0], "allowedaddresspairs", port["port"])
