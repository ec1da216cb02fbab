"""Groups with a member that routes for others, and groups that track no connections."""

import pytest

from tests.openstack.samples import dump_text, locked
from tests.openstack.test_differences import ipv4
from tests.openstack.test_groups import scene, without_default
from tests.openstack.test_kept_from_the_dump import listed_ports
from tests.openstack.test_routers import complaints, with_row
from tests.openstack.test_understood import port_of, statements

RULES = "INTO `neutron`.`securitygrouprules`"
RULE_ROWS = "INSERT INTO `securitygrouprules` VALUES"


def add_rules(export, port, words, **more):
    export.change("ports", {"port": port}, firewall=f"{export.one('ports', port=port)['firewall']} {words}", **more)


@pytest.mark.parametrize("members", ["0.0.0.0/0", "0.0.0.0/0+10.9.9.9"])
def test_an_unknown_group_with_a_gateway_is_not_written_as_anyone(complete, repair, members):
    add_rules(complete, port_of(complete, "steady"), f"ingress,4,6,22,22,@{members}")
    assert "no rule admits 0.0.0.0/0" in complaints(repair, complete)
    script, report = repair(complete, isolated=["@unrestored"])
    assert all("'10.9.9.9/32'" in rule for rule in statements(script, RULES))
    assert complete.vm("steady") in locked(report)


@pytest.mark.parametrize("word", ["", "stateless"])
def test_a_recovered_group_tracks_connections_as_its_host_does(complete, repair, word):
    port = port_of(complete, "pioneer")
    complete.list_members(without=port)
    complete.change("ports", {"port": port}, firewall=f"ingress,4,6,80,80, {word}".strip(), exact_pairs="true")
    (group,) = statements(repair(complete)[0], "INTO `neutron`.`securitygroups`")
    assert (", 0" in group.partition("recovered-")[2][:14]) == bool(word)


def test_a_group_that_has_become_stateless_stops_the_repair(complete, repair):
    add_rules(complete, port_of(complete, "steady"), "stateless", exact_pairs="true")
    assert "has a stateless firewall" in complaints(repair, complete)


def test_an_unchanged_gateway_needs_no_word(complete, repair):
    gateway = complete.one("ports", vm=complete.vm("steady"))
    for row in complete.rows("ports", owner=""):
        rules = row["firewall"].replace("ingress,4,,,,@self", "ingress,4,,,,@self+0.0.0.0/0")
        complete.change("ports", {"port": row["port"]}, firewall=rules)
    complete.change("ports", {"port": gateway["port"]}, allowed_ranges=f"0.0.0.0/0,{gateway['mac']}")
    text = with_row(dump_text(), "allowedaddresspairs", f"'{gateway['port']}','{gateway['mac']}','0.0.0.0/0'")
    assert not statements(repair(complete, text)[0], RULES)


def two_gateways(export, rules, has_second_list):
    """steady admits its whole subnet to port 22, and what holder forwards. The second list is for what mover does."""
    without_default(export)
    ips = [ipv4(export, name)["ip"] for name in ("holder", "mover")]
    lists = [f"ingress,4,6,22,22,@0.0.0.0/0+{ip}" for ip in ips][: 1 + has_second_list]
    add_rules(export, port_of(export, "steady"), " ".join(["ingress,4,6,22,22,198.51.100.0/27", *lists]))
    text = scene(export, {"first": "holder"} | ({"second": "mover"} if rules else {}), [(22, "first")])
    rows = ["NULL,'ingress','IPv4','tcp',22,22,'198.51.100.0/27',9,NULL", *rules]
    text = text.replace(f"{RULE_ROWS}\n", RULE_ROWS + "".join(f"\n('p','r{len(r)}','own',{r})," for r in rows) + "\n")
    for name in ("holder", "mover"):
        port = export.one("ports", vm=export.vm(name))
        export.change("ports", {"port": port["port"]}, allowed_ranges=f"0.0.0.0/0,{port['mac']}")
        text = with_row(text, "allowedaddresspairs", f"'{port['port']}','{port['mac']}','0.0.0.0/0'")
    for row in export.rows("ports", owner=""):
        export.change(
            "ports", {"port": row["port"]}, firewall=row["firewall"].replace("4,,,,@self", "4,,,,@self+0.0.0.0/0")
        )
    return text


@pytest.mark.parametrize("on_the_host", [False, True])
@pytest.mark.parametrize("in_the_dump", [False, True])
def test_one_gateway_does_not_pass_for_another(complete, repair, in_the_dump, on_the_host):
    rules = ["'second','ingress','IPv4','tcp',22,22,NULL,9,NULL"] * in_the_dump
    text, port = two_gateways(complete, rules, on_the_host), port_of(complete, "steady")
    script, report = repair(complete, text)
    assert complete.vm("steady") not in locked(report)
    assert listed_ports(script, port, 22) == ({port_of(complete, "mover")} if on_the_host > in_the_dump else set())
    assert bool(statements(script, "DELETE", port, "'own'")) == (in_the_dump and not on_the_host)
    assert in_the_dump != on_the_host or not statements(script, RULES)
