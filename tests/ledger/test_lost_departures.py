"""A departure that only a lost history was told of. See journal/bugs/restore-loses-a-departure.md."""

from types import SimpleNamespace

import pytest

from rollcall.model import requests
from tests.ledger.desk import host_row, rows, vm
from tests.ledger.test_grants import advance, cloud, come_back, decline, new_term
from tests.ledger.test_moves import items

RESTORES = ["cold objection advance report", "cold objection report advance", "cold advance report"]
LATE_OBJECTION = "cold report objection advance"
WIPED_DISK = "cold report advance"  # The one host that has reported cannot object, and the others no longer can.


def through(desk, events, host, **report):
    """`host` gives this report as its first since the cold start."""
    for event in events.split():
        if event == "cold":
            new_term(desk, "cold")
        elif event == "objection":
            decline(desk, "b", "continuity", 100)
        elif event == "advance":
            advance(desk)
        elif event == "vouching":
            come_back(desk, *(other for other in ("a", "b", "sw", "st") if other != host))
        else:
            desk.connect(host)
            desk.report(host, **report)
    come_back(desk, "a", "b", "sw", "st")
    desk.run(12)
    return desk


def vanished(events, **about):
    desk = cloud()
    if about:
        desk.report("a", rows(hosts=[host_row("a") | about]), rows(hosts=[host_row("a")]))
    desk.report("a", vm("v", "a"))
    desk.roll_call()
    return through(desk, events, "a", removed=vm("v", "a"))


@pytest.mark.parametrize("events", [*RESTORES, LATE_OBJECTION, WIPED_DISK])
@pytest.mark.parametrize("then", ["it arrives", "it is abandoned"])
def test_a_vm_that_has_vanished_across_a_restore_is_moving(events, then):
    desk = vanished(events)
    desk.restart()
    assert desk.read("vm", "v") == "unknown moving"
    if then == "it arrives":
        desk.report("b", vm("v", "b"))
        desk.roll_call()
        assert desk.read("vm", "v") == "live"
        desk.report("b", removed=vm("v", "b"))
    else:
        desk.now += 400
        desk.roll_call()
        (item,) = items(SimpleNamespace(desk=desk))
        assert item.commands[-1] == "rollcall abandon v" and "may have lost" in repr(item)
        desk.decide(requests.Abandon(vm="v"))
    desk.roll_call()
    assert desk.read("vm", "v") == "absent"


@pytest.mark.parametrize("events", ["cold report", "cold report vouching advance", "advance cold report"])
def test_but_not_across_a_power_cut(events):
    assert vanished(events).read("vm", "v") == "absent"


@pytest.mark.parametrize(
    ("events", "verdict"),
    [
        ("cold report cold advance", "unknown moving"),
        ("cold report cold cold objection advance", "unknown moving"),
        ("cold report objection vouching cold advance", "unknown moving"),
        ("cold report vouching cold objection advance", "absent"),
        ("cold report vouching advance cold advance", "absent"),
    ],
)
def test_a_further_cold_start_ends_the_doubt_only_if_every_agent_had_vouched(events, verdict):
    """See journal/bugs/second-cut-hides-a-departure.md."""
    assert vanished(events).read("vm", "v") == verdict


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/wiped-host-hides-a-restore.md")
def test_it_is_moving_too_if_no_agent_remembers_the_lost_history():
    """The log is that of a power cut in the test above, so no rule of the store can pass both."""
    assert vanished("cold report vouching advance").read("vm", "v") == "unknown moving"


def test_nor_if_a_destination_has_each_vm_first():
    assert vanished(RESTORES[0], migrations="overlap").read("vm", "v") == "absent"


@pytest.mark.parametrize("events", [*RESTORES, LATE_OBJECTION, WIPED_DISK])
@pytest.mark.parametrize(("last", "verdict"), [("stopped", "unknown moving"), ("running", "absent")])
def test_a_vm_that_has_stopped_across_a_restore_may_be_a_leftover_until_it_runs(events, last, verdict):
    desk = cloud()
    running, stopped = (rows(vms=[{"vm": "v", "host": "a", "power": power}]) for power in ("running", "stopped"))
    desk.report("a", running)
    desk.roll_call()
    through(desk, events, "a", added=stopped, removed=running)
    assert desk.read("vm", "v") == "live"
    if last == "running":
        desk.report("a", running, stopped)
    desk.report("a", removed=running if last == "running" else stopped)
    desk.roll_call()
    assert desk.read("vm", "v") == verdict
