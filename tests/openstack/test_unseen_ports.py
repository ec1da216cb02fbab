"""Ports on a silent host, which have been renumbered or have left a group since the dump."""

import pytest

from rollcall.openstack.repair.work import derived_id
from tests.openstack.samples import Export
from tests.openstack.test_differences import ipv4, unshow
from tests.openstack.test_groups import left, scene, without_default
from tests.openstack.test_kept_from_the_dump import add_rule, lost, tcp_rule
from tests.openstack.test_understood import groups_of, port_of, statements

NEW = "198.51.100.30"
COPY = derived_id("withheld", "web")
GIVEN, DROPPED = "INTO `neutron`.`ipallocations`", "DELETE FROM `neutron`.`ipallocations`"


@pytest.fixture
def dark(tmp_path):
    return Export("dark", tmp_path / "dark")


def lease(dark, complete, **addresses):
    """DHCP gives these addresses to the ports of those VMs."""
    rows = []
    for name, ips in addresses.items():
        mac, subnet = complete.one("ports", vm=complete.vm(name))["mac"], ipv4(complete, name)["subnet"]
        for ip in ips:
            rows.append({"host": "net1", "mac": mac, "subnet": subnet, "ip": ip})
            if dark.rows("ips", ip=ip, port=""):
                dark.change("ips", {"ip": ip}, mac=mac)
    unshow(dark, unseen_leases=rows)


@pytest.mark.parametrize("keeps", [False, True])
def test_an_unseen_port_has_what_dhcp_gives_it(dark, complete, repair, keeps):
    port, old = port_of(complete, "mover"), ipv4(complete, "mover")["ip"]
    lease(dark, complete, mover=[NEW, old] if keeps else [NEW])
    script, _ = repair(dark)
    assert statements(script, GIVEN, port, NEW)
    assert [old in line for line in statements(script, DROPPED)] == [True] * (not keeps)
    (cache,) = statements(script, "`instance_info_caches`", port)
    assert NEW in cache and (old in cache) == keeps


def test_an_unchanged_one_is_left_alone(dark, complete, repair):
    before = repair(dark)
    lease(dark, complete, **{name: [ipv4(complete, name)["ip"]] for name in ("mover", "holder")})
    assert repair(dark) == before


def test_two_of_them_may_have_swapped_addresses(dark, complete, repair):
    swapped = {"mover": ipv4(complete, "holder")["ip"], "holder": ipv4(complete, "mover")["ip"]}
    lease(dark, complete, **{name: [ip] for name, ip in swapped.items()})
    script, _ = repair(dark)
    for name, ip in swapped.items():
        assert statements(script, "`ipallocations`", port_of(complete, name), f"'{ip}'")


def test_it_takes_no_address_from_a_reported_port(dark, complete, repair):
    port, taken = port_of(complete, "mover"), ipv4(complete, "steady")["ip"]
    lease(dark, complete, mover=[taken])
    script, report = repair(dark)
    assert not statements(script, "`ipallocations`", port) and not statements(script, DROPPED)
    assert f"{port} is unseen, and lacks {taken}" in lost(report)


def test_a_silent_dhcp_server_may_be_behind_the_dump(dark, complete, repair):
    lease(dark, complete, mover=[NEW])
    dark.change("hosts", {"host": "net1"}, state="unknown")
    dark.isolate("net1")
    assert not statements(repair(dark)[0], GIVEN, port_of(complete, "mover"))


@pytest.mark.parametrize("is_listed", [True, False])
def test_its_membership_is_judged_by_its_new_address(dark, complete, repair, is_listed):
    without_default(dark)
    lease(dark, complete, mover=[NEW])
    members = [ipv4(complete, name)["ip"] for name in ("holder", "steady")] + [NEW] * is_listed
    add_rule(dark, "steady", f"ingress,4,6,22,22,@{'+'.join(members)}")
    script, _ = repair(dark, scene(dark, {"web": "holder steady"}, [(22, "web")]).replace(*binding(complete, "web")))
    assert ([port_of(complete, "mover"), "web"] in left(script)) != is_listed


def binding(complete, group):
    """What to replace in a dump, so that mover is in the group."""
    head = "INSERT INTO `securitygroupportbindings` VALUES\n"
    return head, f"{head}('{port_of(complete, 'mover')}','{group}'),\n"


def withheld(export, complete):
    """An earlier repair has kept mover out of web, which steady's group admits, and which has no member now."""
    text = scene(without_default(export), {"web": "", COPY: ""}, [(22, "web")])
    return text.replace(*binding(complete, COPY))


def test_a_withheld_port_stays_out_of_a_group_that_has_emptied(complete, repair):
    port = port_of(complete, "mover")
    script, _ = repair(complete, withheld(complete, complete))
    assert statements(script, "`securitygroups`", COPY) and "web" not in groups_of(script, port) and not left(script)


def test_it_stays_withheld_while_it_is_unseen(dark, complete, repair):
    _, report = repair(dark, withheld(dark, complete))
    assert f"{port_of(complete, 'mover')} is unseen, and is kept out of security group web" in report


def test_it_returns_if_it_was_unlisted_for_having_been_renumbered(complete, repair):
    old = ipv4(complete, "mover")
    complete.change("ips", {"ip": old["ip"]}, ip=NEW)
    complete.change("ports", {"port": old["port"]}, owned_by="flows")
    text = withheld(complete, complete)
    add_rule(complete, "steady", f"ingress,4,6,22,22,@{NEW}")
    assert "web" in groups_of(repair(complete, text)[0], old["port"])


def test_a_renumbered_one_stays_out_if_its_host_lacks_the_groups_rules(complete, repair):
    old = ipv4(complete, "mover")
    complete.change("ips", {"ip": old["ip"]}, ip=NEW)
    complete.change("ports", {"port": old["port"]}, owned_by="flows")
    head = "INSERT INTO `securitygrouprules` VALUES\n"
    text = withheld(complete, complete).replace(head, f"{head}{tcp_rule('web', 80, 80)},\n")
    add_rule(complete, "steady", f"ingress,4,6,22,22,@{NEW}")
    script, _ = repair(complete, text)
    assert "web" not in groups_of(script, old["port"]) or statements(script, "DELETE", "`securitygrouprules`", "'r80'")
