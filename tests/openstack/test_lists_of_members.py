"""What hosts' lists of a group's members show, and what they cannot."""

import re
from ipaddress import ip_address

import pytest

from rollcall.openstack.repair.nova.locks import INEXACT
from rollcall.openstack.repair.work import derived_id
from tests.open_bugs import bug
from tests.openstack.samples import Export, dump_text, locked, section
from tests.openstack.test_differences import ipv4
from tests.openstack.test_kept_from_the_dump import DEFAULT, groups_of
from tests.openstack.test_routers import with_row
from tests.openstack.test_understood import port_of, statements

PAIR = "10.8.0.0/28"


@pytest.mark.parametrize("is_listed", [False, True])
def test_a_stopped_members_pair_stays_only_if_others_admit_it(complete, repair, is_listed):
    port = complete.one("ports", vm=complete.vm("dozer"))
    rules = port["firewall"].replace("4,,,,@self", "4,,,,@self" + f"+{PAIR}" * is_listed)
    complete.change("ports", {"owner": ""}, firewall=rules)
    text = with_row(dump_text(), "allowedaddresspairs", f"'{port['port']}','{port['mac']}','{PAIR}'")
    assert bool(statements(repair(complete, text)[0], "DELETE FROM `neutron`.`allowedaddresspairs`")) != is_listed


@pytest.mark.parametrize("pair", [PAIR, "198.51.100.29"])
@pytest.mark.parametrize("case", ["listed", "unlisted", "another port's", "in another project", "blind"])
def test_and_it_gets_a_newer_one_only_if_they_admit_it_for_no_other_port(complete, repair, pair, case):
    port, other = (complete.one("ports", vm=complete.vm(name)) for name in ("dozer", "steady"))
    if case != "unlisted":
        complete.change("ports", {"owner": ""}, firewall=port["firewall"].replace("4,,,,@self", f"4,,,,@self+{pair}"))
    for each in (port, other) if case == "another port's" else (port,):
        shown = (
            {"allowed_ranges": f"{pair},{each['mac']}"} if "/" in pair else {"unclaimed": f"{pair},{each['mac']},flows"}
        )
        complete.change("ports", {"port": each["port"]}, **shown)
    text = dump_text()
    if case == "in another project":
        project = complete.one("vms", name="dozer")["project"]
        rows = (line for line in text.splitlines() if f"'{port['vm']}'" in line and f"'{project}'" in line)
        text = text.replace(row := next(line for line in rows if "'dozer'" in line), row.replace(project, "other"))
    elif case == "blind":
        complete.forget_roster()
        text = re.sub(rf"'active'(?=.*'dozer'.*{port['vm']})", "'stopped'", text)
    script, report = repair(complete, text)
    is_restored = bool(statements(script, "INTO `neutron`.`allowedaddresspairs`", port["port"], pair))
    assert is_restored == (case in ("listed", "blind")) and port["vm"] in locked(report)
    assert (pair in "".join(section(report, "VMs locked"))) == (case != "listed")


@pytest.mark.parametrize("is_refuted", [False, True])
def test_its_lock_outlasts_later_repairs_unless_hosts_show_that_the_pair_has_gone(complete, repair, is_refuted):
    port = complete.one("ports", vm=complete.vm("dozer"))
    if not is_refuted:
        complete.change("ports", {"owner": ""}, firewall="egress,4,,,, egress,6,,,,")
    complete.change("ports", {"port": port["port"]}, allowed_ranges=f"{PAIR},{port['mac']}")
    script, _ = repair(complete)
    assert bool(statements(script, "INTO `nova`.`instance_system_metadata`", INEXACT, PAIR)) != is_refuted


def test_nor_for_a_newer_one_that_is_on_no_host(complete, repair):
    port, pair = complete.one("ports", vm=complete.vm("dozer")), "198.51.100.29"
    complete.change("ports", {"owner": ""}, firewall=port["firewall"].replace("4,,,,@self", f"4,,,,@self+{pair}"))
    complete.change("ports", {"port": port["port"]}, unclaimed=f"{pair},{port['mac']},flows")
    complete.add("ips", **complete.one("ips", ip="198.51.100.1") | {"ip": pair, "mac": "fa:16:3e:00:00:07", "role": ""})
    assert not statements(repair(complete)[0], "INTO `neutron`.`allowedaddresspairs`")


def test_no_list_stands_for_a_group_that_a_repair_made(complete, repair):
    """`verify` repairs the result again, and would find a rule for that group to be lacking."""
    port, ip = port_of(complete, "steady"), ipv4(complete, "steady")["ip"]
    complete.list_members(without=port)
    complete.change("ports", {"port": port}, firewall=f"ingress,4,6,22,22,@self+{ip}+10.9.9.9")
    group, project = derived_id("earlier"), complete.one("vms", name="steady")["project"]
    text = with_row(dump_text(), "securitygroups", f"'{project}','{group}','recovered',900,1")
    script, _ = repair(complete, text.replace(f"('{port}','{DEFAULT}')", f"('{port}','{group}')"))
    rules = statements(script, "INTO `neutron`.`securitygrouprules`")
    assert len(rules) == 2 and not any(group in rule for rule in rules)


@pytest.mark.parametrize("may_be_unseen", [False, True])
@pytest.mark.parametrize("is_newer", [False, True])
def test_a_deleted_members_address_gets_no_rule(complete, repair, may_be_unseen, is_newer):
    """That would admit its next owner. `is_newer` is of the group."""
    port, free = complete.one("ports", vm=complete.vm("steady")), "198.51.100.29"
    rules = port["firewall"].replace("4,,,,@self", f"4,,,,@self+{free}")
    if is_newer:
        rules = f"{port['firewall']} ingress,4,6,22,22,@self+{ipv4(complete, 'steady')['ip']}+{free}"
    complete.change("ports", {"port": port["port"]}, firewall=rules)
    if may_be_unseen:
        complete.forget_roster()
    script, report = repair(complete)
    assert bool(statements(script, "`securitygrouprules`", free)) == (f"lists {free}" not in report) == may_be_unseen


def test_a_group_is_known_by_a_member_that_has_been_renumbered(complete, repair):
    """The others that the dump has in it have left, so no other address tells the group."""
    steady, newer, old = port_of(complete, "steady"), port_of(complete, "pioneer"), ipv4(complete, "steady")["ip"]
    complete.change("ips", {"ip": old}, ip="198.51.100.29")
    rules = (
        f"egress,4,,,, egress,6,,,, ingress,4,,,,@self+198.51.100.29+{ipv4(complete, 'pioneer')['ip']} ingress,6,,,,"
    )
    complete.change("ports", {"owner": ""}, firewall="none")
    for port in (steady, newer):
        complete.change("ports", {"port": port}, firewall=rules, owned_by="flows")
    text = re.sub(
        r"(INSERT INTO `securitygroupportbindings` VALUES\n)[^;]*", rf"\1('{steady}','{DEFAULT}')", dump_text()
    )
    script, _ = repair(complete, text)
    assert DEFAULT in groups_of(script, newer) and not statements(script, "`securitygrouprules`", "IPv4")


def test_or_by_an_unseen_one_if_only_a_newer_port_lists_it(complete, repair):
    """That list also tells which of the unseen ones have left."""
    listed, left, newer = (port_of(complete, name) for name in ("steady", "holder", "pioneer"))
    ips = [row["ip"] for port in (listed, newer) for row in complete.rows("ips", port=port)]
    members = ["+".join(["@self", *(ip for ip in ips if sign in ip)]) for sign in ".:"]
    complete.change("ports", {"owner": ""}, firewall="none")
    rules = "egress,4,,,, egress,6,,,, ingress,4,,,,{} ingress,6,,,,{}".format(*members)
    complete.change("ports", {"port": newer}, firewall=rules)
    for port in (listed, left):
        for table in ("ports", "ips"):
            complete.change(table, {"port": port}, state="unknown", source="backup")
    complete.forget_roster()
    rows = f"('{listed}','{DEFAULT}'),\n('{left}','{DEFAULT}')"
    text = re.sub(r"(INSERT INTO `securitygroupportbindings` VALUES\n)[^;]*", rf"\1{rows}", dump_text())
    script, report = repair(complete, text)
    assert groups_of(script, newer) == [DEFAULT]
    ((port, copy),) = re.findall(r"Port (\S+) is unseen, and is kept out .* in security group (\S+)\.", report)
    assert port == left and groups_of(script, left) == [DEFAULT, copy]  # It leaves one, and joins the other.


def test_a_list_that_lacks_members_is_not_taken_for_a_smaller_groups(complete, repair):
    """The port has left that one, and could not be taken out of it if a rule named it."""
    port, project = complete.one("ports", vm=complete.vm("steady")), complete.one("vms", name="steady")["project"]
    rules = re.sub(r"4,,,,@self\S*", f"4,,,,@self+{ipv4(complete, 'steady')['ip']}", port["firewall"])
    complete.change("ports", {"port": port["port"]}, firewall=rules)
    text = with_row(dump_text(), "securitygroups", f"'{project}','left','left',900,1")
    text = with_row(
        text, "securitygrouprules", f"'{project}','r','left',NULL,'ingress','IPv4','udp',53,53,NULL,901,NULL"
    )
    script, _ = repair(complete, with_row(text, "securitygroupportbindings", f"'{port['port']}','left'"))
    assert statements(script, "DELETE FROM `neutron`.`securitygroupportbindings`", port["port"], "'left'")


@pytest.mark.parametrize("is_member", [True, False], ids=["for-a-member", "its-owners"])
def test_a_rule_that_a_repair_made_for_an_unseen_member_ends_once_no_port_has_that_address(
    complete, repair, tmp_path, is_member
):
    port, project = complete.one("ports", vm=complete.vm("steady")), complete.one("vms", name="steady")["project"]
    blind, free = Export("complete", tmp_path / "blind"), "198.51.100.29"
    listed, plain = (
        port["firewall"].replace("4,,,,@self", f"4,,,,@self+{free}"),
        f"{port['firewall']} ingress,4,,,,{free}",
    )
    blind.forget_roster()
    blind.change("ports", {"port": port["port"]}, firewall=listed if is_member else plain)
    (group,) = groups_of(repair(blind)[0], port["port"])

    complete.change("ports", {"port": port["port"]}, firewall=plain)
    rule = f"'{project}','{derived_id(group)}','{group}',NULL,'ingress','IPv4',NULL,NULL,NULL,'{free}/32',901,NULL"
    text = with_row(dump_text(), "securitygroups", f"'{project}','{group}','recovered',900,1")
    text = with_row(text, "securitygrouprules", rule)
    script, _ = repair(complete, with_row(text, "securitygroupportbindings", f"'{port['port']}','{group}'"))
    changes = statements(script, "`neutron`.`securitygroupportbindings`", port["port"])
    assert [line.startswith("DELETE") and group in line for line in changes] == [True] * is_member
    if is_member:  # `verify` repairs the result again, while the host still has the rule.
        assert not groups_of(repair(complete, text)[0], port["port"])


@pytest.mark.parametrize("pair", [PAIR, "10.8.0.1"])
def test_the_rule_for_an_unseen_members_pair_is_kept_apart_from_those_that_must_stay(complete, repair, pair):
    """A later repair can take a port out of a group, and edits none."""
    port = complete.one("ports", vm=complete.vm("steady"))
    complete.forget_roster()
    rules = port["firewall"].replace("4,,,,@self", f"4,,,,@self+{pair}") + " ingress,4,17,53,53,"
    complete.change("ports", {"port": port["port"]}, firewall=rules)
    script, _ = repair(complete)
    made = [
        statements(script, "INTO `neutron`.`securitygrouprules`", group) for group in groups_of(script, port["port"])
    ]
    assert sorted([pair in rule for rule in rules] for rules in made) == [[False], [True]]


def test_a_newer_ports_pair_is_not_taken_for_a_deleted_member(complete, repair):
    port, pair = complete.one("ports", vm=complete.vm("diskless")), "198.51.100.29"
    rules = port["firewall"].replace("4,,,,@self", f"4,,,,@self+{pair}")
    complete.change("ports", {"owner": ""}, firewall=rules)
    complete.change("ports", {"port": port["port"]}, unclaimed=f"{pair},{port['mac']},flows")
    assert f"A host lists {pair}" not in repair(complete)[1]


def members_of(script, group):
    rows = statements(script, "INTO `neutron`.`securitygroupportbindings`", group)
    return {row.split("'")[1] for row in rows}


def list_newer_members(export, holder, more=""):
    """The holder's host admits two newer VMs, as a group of which the dump knows nothing."""
    ports = {port_of(export, name): ipv4(export, name)["ip"] for name in ("diskless", "pioneer")}
    for port in ports:
        export.change("ports", {"port": port}, firewall="none")
    for row in export.rows("ports"):
        listed = "|".join(re.escape(each["ip"]) for port in ports for each in export.rows("ips", port=port))
        export.change("ports", {"port": row["port"]}, firewall=re.sub(rf"\+({listed})\b", "", row["firewall"]))
    own = export.one("ports", vm=export.vm(holder))
    members = "+".join(["self"] * (own["port"] in ports) + list(ports.values())) + more
    export.change("ports", {"port": own["port"]}, firewall=f"{own['firewall']} ingress,4,6,22,22,@{members}")
    return ports


@pytest.mark.parametrize("holder", ["diskless", "steady"], ids=["a-member", "an-outsider"])
@pytest.mark.parametrize("may_be_unseen", [False, True])
def test_a_group_whose_members_are_all_newer_gets_no_rule_that_would_outlast_one(
    complete, repair, holder, may_be_unseen
):
    ports = list_newer_members(complete, holder)
    if may_be_unseen:
        complete.forget_roster()
    script, _ = repair(complete)
    (rule,) = statements(script, "INTO `neutron`.`securitygrouprules`")
    (group,) = (row.split("'")[1] for row in statements(script, "INTO `neutron`.`securitygroups`", "'members-"))
    assert "/32" not in rule and group in rule and members_of(script, group) == set(ports)


def with_rule_for_an_empty_group(export):
    project = export.one("vms", name="steady")["project"]
    text = with_row(dump_text(), "securitygroups", f"'{project}','empty','empty',900,1")
    return with_row(
        text, "securitygrouprules", f"'{project}','door','{DEFAULT}','empty','ingress','IPv4','udp',53,53,NULL,901,NULL"
    )


@pytest.mark.parametrize(
    ("rule", "is_lost"),
    [
        ("ingress,6,6,22,22,@", True),
        ("ingress,4,6,22,22,@", True),
        ("ingress,4,,,,@", True),
        ("ingress,4,17,53,53,@", False),
    ],
    ids=["beside one in the other version", "beside a newer one", "beside one of the dump", "the dump's own"],
)
def test_a_newer_rule_that_admits_nobody_is_named_and_never_guessed(complete, repair, rule, is_lost):
    list_newer_members(complete, "steady")
    complete.change("ports", {"port": port_of(complete, "steady")}, memberless=rule)
    script, report = repair(complete, with_rule_for_an_empty_group(complete))
    assert len(statements(script, "INTO `neutron`.`securitygrouprules`")) == 1
    assert (f"has no such address ({rule})" in report) == is_lost


@pytest.mark.parametrize("members", ["one", bug("none", "newer-rule-for-an-empty-group-is-lost")])
def test_a_newer_rule_returns_however_many_members_its_group_has(complete, repair, members):
    port = complete.one("ports", vm=complete.vm("steady"))
    if members == "one":
        list_newer_members(complete, "steady")
    else:
        complete.change("ports", {"port": port["port"]}, memberless="ingress,4,6,22,22,@")
    assert statements(repair(complete)[0], "INTO `neutron`.`securitygrouprules`", "'IPv4'", "22")


@pytest.mark.parametrize("is_shown", [False, True])
def test_a_rule_of_the_dump_for_an_empty_group_is_withheld_unless_hosts_show_it(complete, repair, is_shown):
    complete.change("ports", {"owner": ""}, memberless="ingress,4,17,53,53,@" * is_shown)
    script, report = repair(complete, with_rule_for_an_empty_group(complete))
    assert bool(statements(script, "DELETE", "'door'")) == bool(section(report, "Security rules withheld")) != is_shown


def test_and_it_does_not_return_if_their_agents_would_show_it(complete, repair):
    complete.change("ports", {"owner": ""}, memberless="ingress,6,17,53,53,@")
    script, report = repair(complete, with_rule_for_an_empty_group(complete))
    assert statements(script, "DELETE", "'door'") and "door" in report


@pytest.mark.parametrize("trait", ["an unlisted pair", "another project", "a rule of its own"])
def test_a_listed_port_keeps_a_rule_for_its_address_if_a_group_would_admit_otherwise(complete, repair, trait):
    port, ip = complete.one("ports", vm=complete.vm("pioneer")), ipv4(complete, "pioneer")["ip"]
    list_newer_members(complete, "diskless", f" ingress,4,6,22,22,{ip}" * (trait == "a rule of its own"))
    if trait == "an unlisted pair":
        complete.change("ports", {"port": port["port"]}, unclaimed=f"10.8.0.1,{port['mac']},flows")
    elif trait == "another project":
        complete.change("vms", {"name": "pioneer"}, project="other")
    assert statements(repair(complete)[0], "INTO `neutron`.`securitygrouprules`", f"'{ip}/32'")


def test_the_address_of_a_member_in_another_project_goes_to_no_later_port(complete, repair):
    """Its rule outlasts that member. In a group its owner could widen the rule by a pair."""
    ip = list_newer_members(complete, "diskless")[port_of(complete, "pioneer")]
    complete.change("vms", {"name": "pioneer"}, project="other")
    script, report = repair(complete)
    assert statements(script, "INTO `neutron`.`securitygrouprules`", f"'{ip}/32'") and f"{ip} is in no pool" in report
    for table in ("ipallocationpools", "ipamallocationpools"):
        pools = {}
        for line in statements(script, f"`neutron`.`{table}`", ip.rpartition(".")[0]):
            first, *last = map(ip_address, re.findall(r"'([\d.]+)'", line))
            pools[first] = last
        assert pools and not any(first <= ip_address(ip) <= last[0] for first, last in pools.items() if last)
