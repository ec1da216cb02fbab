"""nova shows a VM's addresses from its own copy of the ports, and tells the guest from it how to set up its cards."""

import json
import re

import pytest

from tests.openstack import samples
from tests.openstack.samples import section
from tests.openstack.tenants import IDS, Tenants, dump_text
from tests.openstack.test_dhcp_switched_off import V4_ID, server_ip
from tests.openstack.test_differences import ipv4
from tests.openstack.test_kept_from_the_dump import BLUE
from tests.openstack.test_understood import statements


def cached(script, vm):
    """The subnets of its card, by IP version."""
    (update,) = statements(script, "UPDATE `nova`.`instance_info_caches` SET `network_info`", vm)
    (card,) = json.loads(re.search(r"'(\[.*\])'", update)[1])
    return {subnet["version"]: subnet for subnet in card["network"]["subnets"]}


def told(subnet):
    routes = [[route["cidr"], route["gateway"]["address"]] for route in subnet["routes"]]
    return subnet["meta"].get("enable_dhcp"), [server["address"] for server in subnet["dns"]], routes


def test_a_recovered_guest_is_told_to_use_dhcp(complete, repair):
    route = ["10.9.0.0/16", "198.51.100.9"]
    complete.serve(BLUE, **{V4_ID: {"dns": ["192.0.2.53"], "routes": [route]}})
    subnets = cached(repair(complete)[0], complete.vm("diskless"))
    assert told(subnets[4]) == (True, ["192.0.2.53"], [route])
    assert subnets[4]["meta"]["dhcp_server"] == server_ip(complete, ".")
    assert subnets[6]["meta"]["ipv6_address_mode"] == "dhcpv6-stateful"


def test_under_ovn_it_has_the_floating_ips_that_lead_to_it_now(tmp_path, repair):
    cloud = Tenants(tmp_path / "export")
    script, report = repair(cloud, dump_text(), northbound=cloud.copy)
    subnets = {name: cached(script, cloud.vm(name))[4] for name in ("newborn", "pioneer")}
    assert [len(subnet["ips"][0]["floating_ips"]) for subnet in subnets.values()] == [1, 1]
    assert told(subnets["newborn"]) == (True, ["192.0.2.99", "192.0.2.98"], [["10.6.0.0/24", "198.51.100.29"]])
    assert IDS["made"] in "".join(section(report, "Not recovered"))
    assert IDS["doomed"] in "".join(section(report, "Kept as in the dump"))


@pytest.mark.parametrize("is_attached", [False, True])
def test_the_report_says_that_an_unseen_vms_copy_lacks_a_port_that_ovn_gives_it(tmp_path, repair, is_attached):
    cloud = Tenants(tmp_path / "export")
    vm, ids = cloud.vm("steady"), cloud.port("spare")["external_ids"]
    device = {"neutron:device_id": vm, "neutron:device_owner": "compute:nova"}
    ids[1] = list((dict(ids[1]) | (device if is_attached else {})).items())
    cloud.save()
    mac = cloud.one("ports", port=IDS["steady"])["mac"]
    cloud.darken(cloud.one("vms", vm=vm)["host"])
    _, report = repair(cloud, dump_text(), northbound=cloud.copy)
    stated = json.loads((tmp_path / "out/report.json").read_text())["resources"]
    listed = [each["value"] for each in stated if (each["id"], each["field"]) == (vm, "addresses")]
    assert listed == [[[mac, "198.51.100.15"], [mac, "2001:db8:1::f5"]]] * is_attached
    assert (f"nova lacks its port {IDS['spare']}" in report) == is_attached


@pytest.mark.parametrize("is_in_the_copy", [False, True])
def test_a_later_repair_gives_nova_such_a_port(complete, repair, is_in_the_copy):
    vm = complete.vm("steady")
    port, head = complete.one("ports", vm=vm)["port"], "INSERT INTO `instance_system_metadata` VALUES\n"
    text = samples.dump_text().replace(head, f"{head}(NULL,NULL,NULL,9000,'{vm}','rollcall_withheld','active ',0),\n")
    script, _ = repair(
        complete, text if is_in_the_copy else text.replace(rf"[{{\"id\": \"{port}", r"[{\"id\": \"other")
    )
    assert bool(statements(script, "INTO `nova`.`virtual_interfaces`", port)) != is_in_the_copy


def test_a_copy_that_lagged_behind_neutron_in_the_dump_loses_its_floating_ip(complete, repair):
    stale = r"floating_ips\": [{\"address\": \"203.0.113.80\", \"type\": \"floating\"}]"
    script, _ = repair(complete, samples.dump_text().replace(r"floating_ips\": []", stale))
    assert cached(script, complete.vm("steady"))[4]["ips"][0]["floating_ips"] == []


@pytest.mark.parametrize("lagged", [False, True])
@pytest.mark.parametrize("is_in_doubt", [False, True])
def test_and_gets_its_ports_address(complete, repair, lagged, is_in_doubt):
    vm, ip = complete.vm("steady"), ipv4(complete, "steady")["ip"]
    if is_in_doubt:
        complete.forget_roster()
        complete.change("vms", {"vm": vm}, power="stopped")
    text = samples.dump_text().replace(rf"\"{ip}\"", r"\"198.51.100.30\"", -1 if lagged else 0)
    updates = statements(repair(complete, text)[0], "`instance_info_caches` SET `network_info`", vm)
    assert [f'"{ip}"' in each for each in updates] == [True] * lagged


@pytest.mark.parametrize("is_unseen", [False, True])
@pytest.mark.parametrize(
    ("old", "stale"),
    [(r"\"mtu\": 1450", r"\"mtu\": 777"), (r"\"dns\": []", r"\"dns\": [{\"address\": \"192.0.2.7\"}]")],
)
def test_so_does_all_else_that_lagged_though_nothing_else_of_its_vm_has_changed(
    complete, repair, old, stale, is_unseen
):
    vm = complete.vm("steady")
    if is_unseen:
        complete.change("vms", {"vm": vm}, state="unknown", reason="silent", source="backup")
    assert old in samples.dump_text() and not statements(repair(complete)[0], "`instance_info_caches`", vm)
    (update,) = statements(repair(complete, samples.dump_text().replace(old, stale))[0], "`instance_info_caches`", vm)
    assert old.replace("\\", "") in update and stale.replace("\\", "") not in update
