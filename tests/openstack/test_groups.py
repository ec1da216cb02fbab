"""Whom a rule admits for a group stays as it is, whoever has joined or left the group since the dump."""

import re

import pytest

from rollcall.agent.machines.network.firewall import listed, remote_group
from tests.openstack.samples import Export, locked
from tests.openstack.test_differences import ipv4
from tests.openstack.test_kept_from_the_dump import (
    DEFAULT,
    add_rule,
    held,
    listed_ports,
    lost,
    rules_written,
    tcp_rule,
    with_rows,
)
from tests.openstack.test_understood import groups_of, port_of, statements

LOW = [f"10.0.0.{n}" for n in range(1, 40)]  # Of ports that no host has.
DOOMED = "2b701f02-0cd2-49f2-9079-37e938d39004"
RULES = "INTO `neutron`.`securitygrouprules`"


@pytest.fixture
def alone(complete):
    return without_default(complete)


def without_default(export):
    """steady is not in the default group, which would admit every other guest to it."""
    export.list_members(without=port_of(export, "steady"))
    export.change("ports", {"vm": export.vm("steady")}, firewall="none")
    return export


def scene(export, members, rules, ranges=()):
    """`rules` are those of steady's group `own`, each a TCP port and a remote group. `trusted` has the `ranges`."""
    members = members | {"own": "steady"}
    rows = []
    for number, remote in rules:
        group, addresses = ("NULL", "'trusted'") if remote == "trusted" else (f"'{remote}'", "NULL")
        rows.append(
            f"('p','{remote}{number}','own',{group},'ingress','IPv4','tcp',{number},{number},NULL,9,{addresses})"
        )
    project = export.one("vms", name="steady")["project"]
    text = with_rows(
        securitygroups=",\n".join(f"('{project}','{group}','{group}',900,1)" for group in members),
        securitygroupportbindings=",\n".join(
            f"('{port_of(export, name)}','{group}')" for group, names in members.items() for name in names.split()
        ),
        securitygrouprules=",\n".join(rows),
    )
    if not export.one("ports", vm=export.vm("steady"))["firewall"].startswith("egress"):
        text = text.replace(f"('{port_of(export, 'steady')}','{DEFAULT}')", "('other','other')")
    entries = "".join(f"INSERT INTO `address_associations` VALUES\n('{each}','trusted');\n" for each in ranges)
    return re.sub(r"/\*!40000 ALTER TABLE `address_associations` DISABLE KEYS \*/;\n", rf"\g<0>{entries}", text)


def enforce(export, first, last, names, further=()):
    members = listed({*(ipv4(export, name)["ip"] for name in names.split()), *further})
    return add_rule(export, "steady", f"ingress,4,6,{first},{last},{remote_group(members, is_member=False)}")


def left(script):
    """Each port with a group that it leaves, but for the sample's deleted VM, which always leaves the default one."""
    found = (line.split("'")[1:4:2] for line in statements(script, "DELETE", "`securitygroupportbindings`"))
    return [each for each in found if each != [DOOMED, DEFAULT]]


@pytest.mark.parametrize("enforced", [["10.1.0.0/24", "10.2.0.0/24"], ["10.1.0.0/24"], []])
def test_an_address_group_admits_no_range_that_the_host_does_not(alone, repair, enforced):
    port = enforce(alone, 22, 22, "", enforced) if enforced else port_of(alone, "steady")
    script, _ = repair(alone, scene(alone, {}, [(22, "trusted")], ["10.1.0.0/24", "10.2.0.0/24"]))
    assert left(script) == [[port, "own"]] * (len(enforced) < 2)
    assert re.findall(r"10\.\d\.0\.0/24", "".join(statements(script, RULES))) == enforced * (len(enforced) < 2)


def test_a_newer_member_beyond_the_first_sixteen_rejoins_its_group(alone, repair):
    enforce(alone, 22, 22, "holder pioneer", LOW)
    script, _ = repair(alone, scene(alone, {"web": "holder"}, [(22, "web")]))
    assert "web" in groups_of(script, port_of(alone, "pioneer"))


def test_a_former_member_beyond_them_leaves(alone, repair):
    enforce(alone, 22, 22, "holder", LOW)
    script, _ = repair(alone, scene(alone, {"web": "holder mover"}, [(22, "web")]))
    assert left(script) == [[port_of(alone, "mover"), "web"]]


def test_an_older_port_that_has_joined_does_not_hide_the_group(alone, repair):
    port = enforce(alone, 22, 22, "holder mover pioneer", LOW)
    script, _ = repair(alone, scene(alone, {"web": "holder"}, [(22, "web")]))
    assert not listed_ports(script, port, 22) and not left(script)
    assert all("web" in groups_of(script, port_of(alone, name)) for name in ("mover", "pioneer"))


@pytest.mark.parametrize("is_enforced", [True, False])
def test_a_list_is_not_taken_for_that_of_a_group_which_shares_a_member(alone, repair, is_enforced):
    port = enforce(alone, 2379, 2379, "holder")
    if is_enforced:
        enforce(alone, 2379, 2380, "holder mover")
    rules = [(2379, "app"), (2380, "app"), (2379, "admin")]
    script, _ = repair(alone, scene(alone, {"app": "holder mover", "admin": "holder"}, rules))
    assert left(script) == [[port, "own"]] * (not is_enforced) and bool(statements(script, RULES)) != is_enforced


def test_a_newer_port_does_not_join_a_group_whose_own_list_lacks_it(alone, repair):
    port = enforce(alone, 22, 22, "holder")
    enforce(alone, 80, 80, "holder pioneer")
    script, _ = repair(alone, scene(alone, {"web": "holder"}, [(22, "web")]))
    assert "web" not in groups_of(script, port_of(alone, "pioneer")) and not left(script)
    assert listed_ports(script, port, 80) == {port_of(alone, "holder"), port_of(alone, "pioneer")}


def test_a_newer_port_with_an_older_ones_flow_admits_that_groups_later_members(alone, repair):
    enforce(alone, 22, 22, "holder")
    port = add_rule(alone, "pioneer", f"ingress,4,6,22,22,@{ipv4(alone, 'holder')['ip']}")
    script, _ = repair(alone, scene(alone, {"web": "holder"}, [(22, "web")]))
    assert "'web'" in rules_written(script, port) and "'members-" not in script


def test_a_port_that_moves_to_a_group_with_a_like_rule_brings_no_other_into_its_former_one(complete, repair):
    """Its list is now the default group's. The owner's later changes to the former one must not reach those ports."""
    port = port_of(complete, "steady")
    text = with_rows(
        securitygroups=f"('{complete.one('vms', name='steady')['project']}','former','former',900,1)",
        securitygrouprules="('p','r','former','former','ingress','IPv4',NULL,NULL,NULL,NULL,9,NULL)",
    )
    script, _ = repair(complete, text.replace(f"('{port}','{DEFAULT}')", f"('{port}','former')"))
    assert not statements(script, "INTO `neutron`.`securitygroupportbindings`", "'former'")
    assert groups_of(script, port) == ["former", DEFAULT] and "`securitygrouprules`" not in script


def test_a_newer_group_of_any_size_is_restored(alone, repair):
    port = enforce(alone, 22, 22, "", LOW)
    assert sorted(re.findall(r"([\d.]+)/32", rules_written(repair(alone)[0], port))) == sorted(LOW)


@pytest.mark.parametrize(("last", "is_held"), [("", True), ("+203.0.113.200", False)])
def test_a_list_that_is_cut_short_holds_its_port_if_a_newer_one_may_be_among_the_rest(alone, repair, last, is_held):
    alone.isolate("@unrestored", when=is_held)
    port = add_rule(alone, "steady", f"ingress,4,6,22,22,@{ipv4(alone, 'holder')['ip']}{last}+more")
    _, report = repair(alone, scene(alone, {"web": "holder"}, [(22, "web")]))
    assert port in (held if is_held else lost)(report)


@pytest.mark.parametrize("names", ["", "holder steady", "holder mover"])
def test_members_on_a_silent_host_are_not_admitted_anew_unannounced(tmp_path, complete, repair, names):
    dark = without_default(Export("dark", tmp_path / "dark"))
    port, mover = port_of(dark, "steady"), port_of(complete, "mover")
    for name in ("holder", "mover"):
        assert dark.one("ports", port=port_of(complete, name))["source"] == "backup"
    if names:
        add_rule(dark, "steady", f"ingress,4,6,22,22,@{'+'.join(ipv4(complete, n)['ip'] for n in names.split())}")
    members = "holder mover" + " steady" * ("steady" in names)
    script, report = repair(dark, scene(dark, {"web": members}, [(22, "web")]))
    unseen = {each["port"] for each in dark.rows("ports") if each["source"] == "backup" and each["vm"]}
    withheld = [each for each, group in left(script) if group == DEFAULT]  # No host lists anybody in that.
    assert len(withheld) == 3 and set(withheld) <= unseen
    assert [each for each in left(script) if each[1] != DEFAULT] == {
        "": [[port, "own"]],
        "holder steady": [[mover, "web"]],
        "holder mover": [],
    }[names]
    assert (f"{mover} is unseen, and is kept out of security group web" in lost(report)) == ("steady" in names)


def test_a_former_member_on_a_silent_host_is_not_admitted_again(tmp_path, complete, repair):
    dark = without_default(Export("dark", tmp_path / "dark"))
    dark.isolate("@unrestored")
    port = add_rule(
        dark, "steady", f"ingress,4,6,22,22,@{'+'.join(ipv4(complete, n)['ip'] for n in ('holder', 'steady'))}"
    )
    script, report = repair(dark, scene(dark, {"web": "holder mover steady"}, [(22, "web")]))
    assert port in held(report) or any(
        each in left(script) for each in ([port_of(complete, "mover"), "web"], [port, "own"])
    )


def test_the_hybrid_firewalls_reading_of_an_address_group_becomes_no_rule(complete, repair):
    complete.change("ports", {"port": add_rule(complete, "steady", "ingress,4,6,22,22,")}, exact_pairs="true")
    script, _ = repair(complete, scene(complete, {}, [(22, "trusted")], ["10.1.0.0/24"]))
    assert not statements(script, RULES) and not left(script)


def test_without_ipsets_a_port_need_not_admit_itself(complete, repair):
    ips = {
        ip for rule in complete.one("ports", vm=complete.vm("steady"))["firewall"].split() for ip in rule.split("+")[1:]
    }
    ips -= {row["ip"] for row in complete.rows("ips", port=port_of(complete, "steady"))}
    rules = ["egress,4,,,,", "egress,6,,,,", *(f"ingress,{6 if ':' in ip else 4},,,,{ip}" for ip in ips)]
    complete.change("ports", {"vm": complete.vm("steady")}, firewall=" ".join(rules), exact_pairs="true")
    script, _ = repair(complete)
    assert not statements(script, RULES) and not left(script)


@pytest.mark.parametrize("unfiltered", [{}, {"cut_off": "true"}, {"vif": "hostdev"}])
def test_a_port_whose_rules_no_agent_has_read_is_held(complete, repair, unfiltered):
    complete.isolate("@unrestored")
    complete.change("ports", {"port": (port := port_of(complete, "steady"))}, firewall="", **unfiltered)
    assert (f"port {port} would get the firewall rules of the dump" in held(repair(complete)[1])) == (not unfiltered)


def with_a_deleted_rule(export, repair):
    """The dump's default group admits anyone to port 22, which no host does any more. Returns steady's port."""
    export.isolate("@unrestored")
    return port_of(export, "steady"), *repair(export, with_rows(securitygrouprules=tcp_rule(DEFAULT, 22, 22)))


def test_an_unread_port_is_held_if_other_members_show_that_a_rule_has_gone(complete, repair):
    complete.change("ports", {"vm": complete.vm("steady")}, firewall="")
    port, _, report = with_a_deleted_rule(complete, repair)
    assert port in held(report) and complete.vm("steady") in locked(report)


def test_a_deleted_rule_does_not_return_to_a_group_whose_ports_are_all_unread(complete, repair):
    complete.change("ports", {"owner": ""}, firewall="")
    port, script, report = with_a_deleted_rule(complete, repair)
    assert port in held(report) or [port, DEFAULT] in left(script)


def test_a_group_that_a_host_only_names_is_not_taken_for_read(complete, repair):
    complete.change("ports", {"owner": ""}, firewall="", security_groups=DEFAULT)
    complete.isolate("@unrestored")
    script, report = repair(complete)
    assert "securitygrouprules" not in script and "firewall rules of the dump" in held(report)


def test_a_newer_port_whose_rules_are_unread_is_not_admitted_by_a_default_group_that_lacks_it(complete, repair):
    port = port_of(complete, "pioneer")
    complete.list_members(without=port)
    complete.change("vms", {"name": "pioneer"}, power="stopped")
    complete.change("ports", {"port": port}, firewall="")
    script, report = repair(complete)
    assert DEFAULT not in groups_of(script, port) and "ingress" not in rules_written(script, port)
    assert len(rules_written(script, port).splitlines()) == 2
    assert complete.vm("steady") not in locked(report)
