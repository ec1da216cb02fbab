"""What an isolated port's flows lose when tenants change its groups between two repairs."""

import pytest

from rollcall.openstack.firewall.revoking import Change, likely_groups, revoke
from rollcall.openstack.firewall.rules import Rule, View

MEMBERS = {"web": {"10.0.0.2", "10.0.0.3"}, "db": {"10.0.0.3", "10.0.0.4", "10.0.0.5"}}
WEB = "@self+10.0.0.2+10.0.0.3"


def whole(text):
    """Each word lacks its start, `ingress,4,6,`."""
    return [f"ingress,4,6,{word}" for word in text.split()]


@pytest.mark.parametrize(
    ("flows", "then", "now", "left", "expected"),
    [
        ("22,22, 80,80,", "22,22,", "", "", "80,80,"),
        ("22,22,", "22,22,", "22,22,", "", "22,22,"),
        ("79,82,", "80,80,", "", "", "79,79, 81,82,"),
        ("80,90,", "80,90,", "80,85,", "", "80,85,"),
        (",, 22,22,", ",,", "", "", "22,22,"),
        ("22,22,10.1.0.0/16 22,22,", "22,22,10.1.0.0/16", "", "", "22,22,"),
        (f"22,22,{WEB} 22,22,@10.0.0.3+10.0.0.4", "22,22,@db", "", "", f"22,22,{WEB}"),
        (f"22,22,{WEB}", "22,22,@web", "22,22,@web", "10.0.0.3", "22,22,@self+10.0.0.2"),
        (f"22,22,{WEB}", "22,22,@web", "22,22,@web", "10.0.0.2", "22,22,@10.0.0.3"),
        (f"22,22,{WEB}", "", "", "10.0.0.3", "22,22,@self+10.0.0.2"),
        ("22,22,@10.0.0.3+10.0.0.4+10.0.0.5", "", "", "10.0.0.3", "22,22,@10.0.0.3+10.0.0.4+10.0.0.5"),
    ],
)
def test_only_what_has_been_revoked_goes(flows, then, now, left, expected):
    """`left` has left the group web."""
    view = View(" ".join(whole(flows)), "", "ann", False, frozenset(), True, frozenset())
    rules = ({Rule._make(word.split(",")) for word in whole(each)} for each in (then, now))
    change = Change(*rules, list(MEMBERS), MEMBERS.__getitem__, {"web": {left}} if left else {}, lambda _: set())
    assert set(revoke(view, {"10.0.0.2"}, change).firewall.split()) == set(whole(expected))


def test_without_ipsets_a_former_members_own_rule_goes():
    view = View(" ".join(whole("22,22,10.0.0.3 22,22,10.0.0.4")), "", "ann", True, frozenset("x"), True, frozenset())
    rules = {Rule._make(whole("22,22,@db")[0].split(","))}
    change = Change(rules, rules, ["db"], MEMBERS.__getitem__, {"db": {"10.0.0.3"}}, lambda _: set())
    assert revoke(view, set(), change).firewall.split() == whole("22,22,10.0.0.4")


@pytest.mark.parametrize(("holder", "stays"), [("10.0.0.2", True), ("10.0.0.3", False), ("10.0.0.9", False)])
def test_a_pair_that_one_member_has_lost_stays_with_another(holder, stays):
    view = View(whole(f"22,22,{WEB}+10.8.0.1")[0], "", "ann", False, frozenset(), True, frozenset())
    rules, members = {Rule._make(whole("22,22,@web")[0].split(","))}, MEMBERS["web"] | {"10.8.0.1"}
    departed, holders = {"web": {"10.0.0.3", "10.8.0.1"}}, {"10.8.0.1": {holder}}
    change = Change(rules, rules, ["web"], lambda _: members, departed, lambda pair: holders.get(pair, set()))
    assert [revoke(view, {"10.0.0.2"}, change).firewall] == whole("22,22,@self+10.0.0.2" + "+10.8.0.1" * stays)


@pytest.mark.parametrize(
    ("flows", "known", "expected"),
    [
        ("22,22, 80,80,", "", {"ssh": False, "site": True}),
        ("22,22,", "", {"ssh": True}),
        ("22,22,", "22,22,", {}),
        ("80,80,", "", {}),
        (f"443,443,{WEB}", "", {"web": True}),
        ("443,443,@10.0.0.2+10.0.0.3", "", {}),
    ],
)
def test_a_port_seems_to_be_in_a_group_if_it_shows_all_its_rules_and_has_no_other_ground_for_one(
    flows, known, expected
):
    def rules(text):
        return {Rule._make(word.split(",")) for word in ("egress,4,,,,", *whole(text))}

    view = View(" ".join(("egress,4,,,,", *whole(flows))), "", "ann", False, frozenset(), True, frozenset())
    others = {"bare": "", "ssh": "22,22,", "site": "22,22, 80,80,", "web": "443,443,@web"}
    change = Change(rules(known), set(), list(MEMBERS), MEMBERS.__getitem__, {}, lambda _: set())
    assert likely_groups(view, change, {group: rules(text) for group, text in others.items()}) == expected
