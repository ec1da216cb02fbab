"""neutron's L3 agent makes its routers as the database has them, so no repair is written while they differ."""

import pytest

from rollcall.model.errors import Refused
from tests.openstack.samples import Export, dump_text, section
from tests.openstack.test_differences import unshow

FLOATING = "203.0.113.20"
END_OF_FLOATING = "/*!40000 ALTER TABLE `floatingips` ENABLE KEYS */;"


def with_floating(router, fixed_port="NULL", fixed_ip="NULL"):
    """With no fixed port, it is one that forwards single ports."""
    values = f"NULL,'f','{FLOATING}','n','own',{fixed_port},{fixed_ip},{router},NULL,'ACTIVE',900"
    text = dump_text().replace(END_OF_FLOATING, f"INSERT INTO `floatingips` VALUES ({values});\n{END_OF_FLOATING}")
    return text.replace("'DHCP agent'", "'L3 agent'")


def on_router(export, device, port, ip):
    unshow(export, routers=[{"host": "net1", "device": device, "port": port, "ip": ip}])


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
    on_router(complete, "qg-1", port, FLOATING)
    old, new = (complete.one("ports", vm=complete.vm(name))["port"] for name in ("steady", "diskless"))
    was, now = (next(row["ip"] for row in complete.rows("ips", port=each) if "." in row["ip"]) for each in (old, new))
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
