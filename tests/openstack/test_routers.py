"""neutron's L3 agent makes its routers as the database has them, so no repair is written while they differ."""

import re

import pytest

from rollcall.model.errors import Refused
from tests.openstack.samples import Export, dump_text, section
from tests.openstack.test_differences import unshow

FLOATING = "203.0.113.20"


def with_row(text, table, values):
    end = f"/*!40000 ALTER TABLE `{table}` ENABLE KEYS */;"
    return text.replace(end, f"INSERT INTO `{table}` VALUES ({values});\n{end}")


def with_floating(router, fixed_port="NULL", fixed_ip="NULL", enabled=1):
    """With no fixed port, it is one that forwards single ports."""
    values = f"NULL,'f','{FLOATING}','n','own',{fixed_port},{fixed_ip},{router},NULL,'ACTIVE',900"
    text = with_row(dump_text(), "floatingips", values)
    if router != "NULL":
        text = with_row(text, "routers", f"NULL,{router},'r','ACTIVE',{enabled},NULL,1,901,NULL")
    return text.replace("'DHCP agent'", "'L3 agent'")


def on_router(export, device, port, ip, /, **more):
    unshow(export, routers=[{"host": "net1", "device": device, "port": port, "ip": ip, "router_read": "true"} | more])


def complaints(repair, export, text=None, isolated=()):
    try:
        repair(export, text, isolated=isolated)
    except Refused as error:
        assert error.code == "hosts-not-isolated"
        return " ".join(error.evidence)
    return ""


def steady(export):
    """A port of the dump, which stands for a router's. Returns it with its device and an address."""
    port = export.one("ports", vm=export.vm("steady"))
    return port["port"], port["vm"], export.rows("ips", port=port["port"])[0]["ip"]


def test_a_newer_router_stops_the_repair_until_its_agent_is_kept_away(repair, complete):
    on_router(complete, "qr-1", "newer", "198.51.100.1")
    assert "net1, its L3 agent: it would remove 198.51.100.1" in complaints(repair, complete)
    assert "198.51.100.1" in "".join(section(repair(complete, isolated=["@unrestored"])[1], "Keep neutron"))


def test_a_router_of_the_dump_does_not(repair, complete):
    port, _, ip = steady(complete)
    on_router(complete, "qg-1", port, ip)
    assert not complaints(repair, complete)


@pytest.mark.parametrize("device", ["qg-1", "fg-1"])
@pytest.mark.parametrize("dumped", ["missing", "unused", "on another router", "the same"])
def test_a_floating_ip_must_be_on_its_router_in_the_dump(repair, complete, device, dumped):
    port, router, _ = steady(complete)
    on_router(complete, device, port, FLOATING)
    routers = {"unused": "NULL", "on another router": "'other'", "the same": f"'{router}'"}
    is_kept = dumped == "the same" or (dumped, device) == ("on another router", "fg-1")
    text = with_floating(routers[dumped]) if dumped in routers else None
    assert (FLOATING in complaints(repair, complete, text)) != is_kept


def test_one_that_the_repair_dissociates_counts_as_missing(repair, complete):
    port, router, _ = steady(complete)
    old, new = (complete.one("ports", vm=complete.vm(name))["port"] for name in ("steady", "diskless"))
    was, now = (next(row["ip"] for row in complete.rows("ips", port=each) if "." in row["ip"]) for each in (old, new))
    on_router(complete, "qg-1", port, FLOATING, nat=f"{FLOATING},{was}")
    text = with_floating(f"'{router}'", f"'{old}'", f"'{was}'")
    assert not complaints(repair, complete, text)
    complete.remove("ips", ip=was)
    complete.change("ips", {"ip": now}, ip=was)
    assert FLOATING in complaints(repair, complete, text)


def test_a_released_floating_ip_may_be_a_silent_hosts_guests(repair, complete, tmp_path):
    dark, text = Export("dark", tmp_path / "dark"), with_floating("'router'")
    assert f"it would take {FLOATING}" in complaints(repair, dark, text, ["hv2"])
    assert not complaints(repair, complete, text)
    on_router(dark, "fg-1", "port", FLOATING)
    assert not complaints(repair, dark, text, ["hv2"])


def test_or_that_of_a_guest_whom_only_dhcp_knows(repair, complete):
    complete.add("ips", subnet="n", ip=FLOATING, state="unknown", mac="02:00:00:00:00:01")
    assert f"it would take {FLOATING}" in complaints(repair, complete, with_floating("'router'"))


def test_an_unseen_network_node_may_have_newer_routers_and_networks(repair, complete):
    complete.change("hosts", {"host": "net1"}, state="unknown", reason="unreachable")
    assert complaints(repair, complete) == "net1 has not reported"
    assert not complaints(repair, complete, isolated=["net1"])
    complete.change("hosts", {"host": "net1"}, state="absent", reason="")
    assert not complaints(repair, complete)
    complete.remove("hosts", host="net1")
    assert complaints(repair, complete) == "net1 has no agent"


class Routed:
    """The dump has a router with a port on `steady`'s network, and a floating IP that may lead to that VM."""

    def __init__(self, repair, export):
        self.repair, self.export = repair, export
        fact = export.one("ports", vm=export.vm("steady"))
        self.port, self.network = fact["port"], fact["network"]
        self.ip = next(row["ip"] for row in export.rows("ips", port=self.port) if "." in row["ip"])
        self.own, self.hop = (f"{self.ip.rpartition('.')[0]}.{last}" for last in (1, 2))
        self.nat = f"{FLOATING},{self.ip}"

    def dump(self, associated=False, owner="router_interface", enabled=1):
        fixed = (f"'{self.port}'", f"'{self.ip}'") if associated else ("NULL", "NULL")
        text = with_floating("'r'", *fixed, enabled)
        subnet = re.search(f"'{self.port}','{self.ip}','([^']{{36}})'", text)[1]
        port = f"NULL,'rp','','{self.network}','02:00:00:00:00:09',1,'ACTIVE','r','network:{owner}',902,NULL"
        return with_row(
            with_row(text, "ports", port), "ipallocations", f"'rp','{self.own}','{subnet}','{self.network}'"
        )

    def complaints(self, text, **running):
        on_router(self.export, "qr-1", "rp", self.own, **running)
        return complaints(self.repair, self.export, text)


@pytest.fixture
def routed(repair, complete):
    return Routed(repair, complete)


def test_a_floating_ip_must_lead_where_it_does_now(routed):
    text = routed.dump(associated=True)
    assert not routed.complaints(text, nat=routed.nat)
    assert f"end the translation of floating IP {FLOATING} to 10.9.9.9" in routed.complaints(
        text, nat=f"{FLOATING},10.9.9.9"
    )
    assert f"bring back the translation of floating IP {FLOATING} to {routed.ip}" in routed.complaints(text)


@pytest.mark.parametrize("state", ["absent", "unknown"])
def test_one_that_ended_with_its_vm_leads_nowhere(routed, state):
    routed.export.change("ports", {"port": routed.port}, state=state, source="backup")
    assert not routed.complaints(text := routed.dump(associated=True))
    assert "`floatingips` SET `fixed_port_id` = NULL" in routed.repair(routed.export, text)[0]


def test_so_no_router_would_take_it_from_a_guest_on_a_silent_host(routed):
    routed.export.change("ports", {"port": routed.port}, state="unknown", source="backup")
    routed.export.forget_roster()
    assert FLOATING not in routed.complaints(routed.dump(associated=True))


@pytest.mark.parametrize(("dumped", "running"), [("22,22,2222,2222", "2222,22"), ("60,70,40,50", "40-50,60-70")])
def test_forwardings_must_be_the_same(routed, dumped, running):
    text = with_row(routed.dump(), "portforwardings", f"'p','f','{routed.port}','tcp',903,'{routed.ip}',{dumped}")
    nat = f"{routed.nat},tcp,{running}"
    assert not routed.complaints(text, nat=nat)
    assert "bring back the forwarding" in routed.complaints(text)
    assert "end the forwarding" in routed.complaints(routed.dump(), nat=nat)


def test_routes_must_be_the_same(routed):
    text = with_row(routed.dump(), "routerroutes", f"'10.9.0.1/32','{routed.hop}','r'")
    text = with_row(text, "routerroutes", "'10.8.0.0/16','10.7.7.7','r'")  # No kernel would take it.
    assert not routed.complaints(text, routes=f"10.9.0.1,{routed.hop}")
    assert "bring back the route to 10.9.0.1/32" in routed.complaints(text)
    assert "lose the route to 0.0.0.0/0" in routed.complaints(routed.dump(), routes=f"0.0.0.0/0,{routed.hop}")


def test_a_gateway_has_its_default_route_and_source_nat(routed):
    text, default = routed.dump(owner="router_gateway"), f"0.0.0.0/0,{routed.own}"
    assert not routed.complaints(text, nat="snat", routes=default)
    assert "switch source NAT on" in routed.complaints(text, routes=default)


def test_a_router_that_is_unread_may_differ(routed):
    assert "unread" in routed.complaints(routed.dump(), router_read="")


def test_an_address_from_a_router_advertisement_is_in_no_dump(routed):
    assert not routed.complaints(routed.dump(), ip="2001:db8::5", dynamic="true")


@pytest.mark.parametrize(
    ("dumped", "returns"), [({}, True), ({"enabled": 0}, False), ({"owner": "router_interface_distributed"}, False)]
)
def test_a_router_that_no_host_has_would_come_back(routed, dumped, returns):
    assert ("bring back port rp" in complaints(routed.repair, routed.export, routed.dump(**dumped))) == returns


def test_a_router_that_was_enabled_since_would_go(routed):
    assert "remove everything" in routed.complaints(routed.dump(enabled=0))
