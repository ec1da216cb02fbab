"""The oracle of tests/real finds each kind of harm that is planted in a listing, whatever the report says of it."""

import copy

import pytest

from tests.real.oracle import access
from tests.real.oracle.records import Comparison
from tests.real.oracle.report import Report

SSH, WEB = "ingress IPv4 tcp 22 22 - g", "ingress IPv4 tcp 80 80 192.0.2.0/25 -"


def port(name, ip, host="hv1"):
    own = {"fixed_ips": [{"ip_address": ip, "subnet_id": "s"}], "allowed_address_pairs": [], "mac_address": name}
    own["project_id"] = "mine"
    return own | {"id": name, "security_groups": ["g"], "device_id": "vm", "device_owner": "compute:", "host_id": host}


LOST = {
    ("port", "a"): port("a", "10.0.0.2"),
    ("port", "b"): port("b", "10.0.0.3", "hv2"),
    ("security-group", "g"): {"id": "g", "rules": {SSH: "r1"}, "name": "default", "project_id": "mine"},
    ("volume", "v"): {"id": "v", "status": "available", "project_id": "mine"},
}


def report(*entries, silent=()):
    resources = [dict(zip(("kind", "id", "field", "standing", "value"), each, strict=False)) for each in entries]
    return Report({"format": 1, "silent_hosts": list(silent), "columns": [], "resources": resources})


def changed(key, **fields):
    now = copy.deepcopy(LOST)
    now[key] |= fields
    return now


def admits(ip, number=22, verb="admits"):
    return f"a {verb} ('82', 'ct_state=+new-est,tcp,nw_src={ip},tp_dst={number}')"


@pytest.mark.parametrize(
    ("entry", "is_named"),
    [
        (("volume", "v", "status", "withheld", "maintenance"), True),
        (("volume", "v", "status", "withheld", "error"), False),
        (("volume", "v", "status", "seen", "maintenance"), False),
        (("volume", "v", "project_id", "withheld", "maintenance"), False),
        (("volume", "v", "*", "dumped"), False),
    ],
)
def test_a_difference_is_named_only_with_its_value(entry, is_named):
    now = changed(("volume", "v"), status="maintenance")
    assert bool(Comparison(LOST, now, [LOST], report(entry), set()).unnamed()) != is_named


@pytest.mark.parametrize(("missing", "is_named"), [("a", False), ("b", True)])
def test_a_newer_port_may_be_missing_only_if_its_own_host_is_dark(missing, is_named):
    now = {key: row for key, row in LOST.items() if key != ("port", missing)}
    said = report(
        ("port", "*", "exists", "lost", False), ("subnet", "s", "free_addresses", "withheld", 0), silent=["hv2"]
    )
    assert bool(Comparison(LOST, now, [now], said, set(), ["hv2"]).unnamed()) != is_named


def test_a_deleted_rule_and_a_former_owner_open_something():
    assert not list(access.opened(LOST, LOST, set(), {"a"}))
    found = list(access.opened(LOST, changed(("security-group", "g"), rules={SSH: "r1", WEB: "r2"}), set(), {"a"}))
    assert [line.split()[:2] for line in found] == [["port", "a"], ["port", "b"], ["security", "group"]]
    assert list(access.opened(LOST, changed(("volume", "v"), project_id="theirs"), set(), {"a"}))


@pytest.mark.parametrize(("dumped", "is_opened"), [("the rule", False), ("no such rule", True), (None, True)])
def test_a_resting_port_may_send_more_only_as_the_dump_had_it_and_not_under_ovn(dumped, is_opened):
    now = changed(("security-group", "g"), rules={SSH: "r1", "egress IPv4 - - - - -": "r2"})
    dump = dumped and (now if dumped == "the rule" else LOST)
    assert any(line.startswith("port b") for line in access.opened(LOST, now, set(), {"a"}, dumped=dump)) == is_opened


def test_a_member_that_leaves_its_group_closes_something():
    now = changed(("port", "b"), security_groups=[])
    assert "port a no longer passes ingress tcp 22-22 10.0.0.3/32" in access.closed(LOST, now, set(), {"a", "b"})


@pytest.mark.parametrize(
    ("before", "now", "is_right"),
    [
        ([], [admits("10.0.0.3")], True),  # Its host had forgotten that member.
        ([admits("10.0.0.9")], [], True),  # Or had kept a former one.
        ([admits("10.0.0.3")], [admits("10.0.0.3", verb="passes")], True),
        ([], [admits("10.0.0.3", 23)], False),
        ([], [admits("10.0.0.3", "0x10/0xfff0")], False),
        ([], [admits("10.0.0.9")], False),
        ([admits("10.0.0.3")], [], False),
    ],
)
def test_a_flow_may_change_only_to_what_the_lost_records_say(before, now, is_right):
    assert bool(access.rewiring(set(before), set(now), LOST, set())) != is_right


def test_what_a_first_repair_withheld_must_be_stated_again_unless_it_is_a_rule():
    first = report(
        ("volume", "v", "status", "withheld", "maintenance"), ("security-group-rule", "r1", "exists", "withheld", False)
    )
    now = changed(("volume", "v"), status="maintenance")
    now["security-group", "g"]["rules"] = {}
    (line,) = Comparison(LOST, now, [LOST], Report(report().whole, first), set()).unnamed()
    assert line.startswith("volume v")
