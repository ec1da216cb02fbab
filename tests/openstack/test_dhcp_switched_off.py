"""DHCP that was switched off stays off, where one dnsmasq's list of ranges does not tell."""

import pytest

from tests.ledger import test_unshown
from tests.openstack.samples import dump_text
from tests.openstack.test_differences import unshow
from tests.openstack.test_kept_from_the_dump import BLUE
from tests.openstack.test_routers import complaints, with_row
from tests.openstack.test_settings_of_the_past import DHCP_PORT, V6, V6_ID, stop_serving
from tests.openstack.test_understood import statements

NETWORK, V4_ID = "c035e3dc-9772-467a-8db7-6912a628dc8f", "4a6a4774-3686-4e04-8952-c9dadf91fbde"
MODES = "NULL,'dhcpv6-stateful'"  # Of the routers' advertisements, and of the addresses.


def changed(text, old, new):
    assert old in text
    return text.replace(old, new)


def switched(script, to=0):
    return {id for id in (V4_ID, V6_ID) if statements(script, id, f"`enable_dhcp` = {to}")}


@pytest.mark.parametrize("is_off", [False, True])
def test_ipv6_with_no_mode_is_compared(complete, repair, is_off):
    if is_off:
        stop_serving(complete, V6)
    assert switched(repair(complete, changed(dump_text(), MODES, "NULL,NULL"))[0]) == ({V6_ID} if is_off else set())


def test_ipv6_with_only_a_mode_of_advertising_is_never_listed_and_keeps_it(complete, repair):
    stop_serving(complete, V6)
    assert not switched(repair(complete, changed(dump_text(), MODES, "'slaac',NULL"))[0])


def routed():
    return with_row(dump_text(), "networksegments", f"'far','{NETWORK}','vlan','east',7,0,1,900,NULL")


def server_ip(export, sign):
    return next(row["ip"] for row in export.rows("ips", port=DHCP_PORT) if sign in row["ip"])


def row(host, ip):
    return {"host": host, "subnet": f"{NETWORK}-v{6 if ':' in ip else 4}", "ip": ip}


@pytest.mark.parametrize("is_off", [False, True])
@pytest.mark.parametrize("is_listed", [False, True])
def test_a_routed_network_goes_by_its_servers_addresses(complete, repair, is_off, is_listed):
    """The list may be that of another segment's server, which neutron does not tell of a change."""
    if is_off:
        complete.remove("ips", ip=server_ip(complete, "."))
    if not is_listed:
        complete.change("subnets", BLUE, cidrs="192.0.2.128/27", neutron_subnets="far=192.0.2.128/27")
        complete.serve({"network": NETWORK, "cidrs": "192.0.2.128/27"}, far={})
    assert switched(repair(complete, routed())[0]) == ({V4_ID} if is_off else set())


@pytest.mark.parametrize("host", ["net1", "net2", ""], ids=["only-dnsmasq-tells", "moved", "gone"])
def test_a_segments_server_that_was_removed_does_not_return_unannounced(complete, repair, host):
    own = [row(host, server_ip(complete, sign)) for sign in ".:" if host]
    unshow(complete, dhcp=[row("far", "192.0.2.130"), *own])
    complete.remove("ports", port=DHCP_PORT)
    complete.remove("ips", port=DHCP_PORT)
    assert ("would serve 198.51.100.0/27 again" in complaints(repair, complete, routed())) == (not host)
    assert not switched(repair(complete, routed(), isolated=["@unrestored"])[0])


@pytest.mark.parametrize("is_on", [False, True])
def test_another_segments_old_list_does_not_switch_it_on(complete, repair, is_on):
    if not is_on:
        complete.remove("ips", ip=server_ip(complete, "."))
    text = changed(routed(), "'198.51.100.1',1,", "'198.51.100.1',0,")
    assert switched(repair(complete, text)[0], to=1) == ({V4_ID} if is_on else set())


def under_ovn(export, unused, has_address):
    """The DHCP port becomes the one for metadata. No port has the DHCP options of the `unused` subnet."""
    ip = server_ip(export, ".")
    export.remove("ports", port=DHCP_PORT)
    export.remove("ips", port=DHCP_PORT)
    export.change("subnets", unused, from_backup="neutron_subnets")
    unshow(export, metadata=[row("net1", ip)] * has_address)
    text = changed(dump_text(), f"('{DHCP_PORT}','2001:db8:1::1'", "('other','2001:db8:1::1'")
    return changed(changed(text, "'network:dhcp'", "'network:distributed'"), MODES, "NULL,NULL")


@pytest.mark.parametrize("is_off", [False, True])
def test_under_ovn_it_is_off_once_the_metadata_port_has_left_the_subnet(complete, repair, is_off):
    """Options that no port has prove nothing: each port may have DHCP disabled, or use another subnet's."""
    text = under_ovn(complete, BLUE, has_address=not is_off)
    assert switched(repair(complete, text)[0]) == ({V4_ID} if is_off else set())


@pytest.mark.parametrize("doubt", ["options-in-use", "silent"])
def test_under_ovn_a_missing_address_alone_switches_nothing_off(complete, repair, doubt):
    text = under_ovn(complete, V6 if doubt == "options-in-use" else BLUE, has_address=False)
    if doubt == "silent":
        complete.change("hosts", {"host": "net1"}, state="unknown")
        complete.isolate("net1")
    assert not switched(repair(complete, text)[0])


def test_an_export_lists_the_addresses_that_servers_have_now():
    found = test_unshown.unshown(
        a=test_unshown.witness("a", "10.0.0.2", role="dhcp"),
        b=test_unshown.witness("b", "10.0.0.3", owner="network:distributed"),
        c=test_unshown.witness("c", "10.0.0.4", hostname="dhcp-distributed"),
    )
    told = [[(each["host"], each["ip"]) for each in found[name]] for name in ("dhcp", "metadata")]
    assert told == [[("a", "10.0.0.2")], [("b", "10.0.0.3")]]
