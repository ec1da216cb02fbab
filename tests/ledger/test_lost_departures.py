"""A departure that only a lost history was told of. See journal/bugs/restore-loses-a-departure.md."""

from random import Random
from types import SimpleNamespace

import pytest

from rollcall.model import requests
from rollcall.model.protocol.agent import Outcome
from rollcall.replica.decide.provision.placement import Placement
from rollcall.replica.facts import entries
from rollcall.replica.queries.queue import queue
from rollcall.replica.rules.grants.proofs import port_id
from tests.ledger.desk import host_row, new_id, rows, vm
from tests.ledger.test_grants import IP, advance, cloud, come_back, decline, new_term, obey, sent
from tests.ledger.test_lost_history import TOO_LARGE, ending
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


BINDING = rows(ips=[{"subnet": "s", "ip": IP, "port": port_id(new_id("web")), "host": "sw"}])


@pytest.mark.parametrize("events", RESTORES)
@pytest.mark.parametrize("terms", [{}, TOO_LARGE])
def test_a_request_whose_port_a_lost_history_bound_is_neither_made_nor_refused(events, terms):
    desk = cloud("sw")
    new_term(desk, "cold")  # The store's first.
    come_back(desk, "a", "b", "sw", "st")
    through(desk, events, "sw", added=BINDING)
    request = requests.Provision(request="r", vm=new_id("web"), subnet="s", vcpus=1, ram_mb=1)
    assert not Placement(Random(1)).choose(desk.world, request)
    assert ending(desk, **terms) == ("uncertain", "history-lost") and not desk.world.state.requests.created
    assert desk.provision("other").outcome == "created"


@pytest.mark.parametrize("events", RESTORES)
@pytest.mark.parametrize("then", ["", "advance", "cold advance"])
def test_nor_once_the_binding_has_changed_or_every_agent_has_vouched_for_a_later_advance(events, then):
    desk = cloud("sw")
    new_term(desk, "cold")  # The store's first.
    come_back(desk, "a", "b", "sw", "st")
    through(desk, events, "sw", added=BINDING)
    moved = rows(ips=[{"subnet": "s", "ip": IP, "port": port_id(new_id("web")), "host": "sw", "chassis": "b"}])
    desk.report("sw", moved, BINDING)
    for event in then.split():
        new_term(desk, "cold") if event == "cold" else advance(desk)
        come_back(desk, "a", "b", "sw", "st")
        desk.run(12)
    assert ending(desk) == ("uncertain", "history-lost") and not desk.world.state.requests.created


@pytest.mark.parametrize("events", [*RESTORES, "report"])
@pytest.mark.parametrize("was_its_own", [False, True])
def test_nor_once_history_has_dropped_the_row_that_the_binding_had(events, was_its_own):
    """A request in the copy may have left the binding, and a lost one used it. With no cold start, the store is new."""
    desk, is_own = cloud("sw"), was_its_own and "cold" in events
    if is_own:
        desk.ask("web", host="b", ip=IP)
        obey(desk, "sw", sent(desk, "sw"))
        desk.report("b", outcomes=[Outcome(sent(desk, "b").id, False, "no")])
    through(desk, events, "sw", added={} if is_own else BINDING)
    port = port_id(new_id("web"))
    for chassis in "ab":  # History keeps the last row that has ended.
        (old,) = desk.world.claims.bindings_to(port)
        moved = rows(ips=[{"subnet": "s", "ip": IP, "port": port, "host": "sw", "chassis": chassis}])
        desk.report("sw", moved, {"ips": [old.row]})
    desk.roll_call()
    desk.commit(entries.Forget(desk.world.state.fleet.round))
    desk.run(3)
    desk.restart()
    assert all(claim.row[-1] for claim in desk.world.claims.bindings_to(port, since=0, changed=True))
    problem = desk.provision("web").problem
    assert problem and problem.code == "history-lost" and not desk.world.state.requests.created
    assert "new VM id" in problem.next_step and "rollcall plan leftovers" in problem.next_step
    desk.run(3)
    assert "leftovers" in [item.cause for item in queue(desk.world)]
    assert desk.provision("other").outcome == "created"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/restore-loses-a-departure.md")
def test_nor_is_one_whose_vm_is_between_hosts_and_has_no_binding():
    """The lost history made it, and nothing reports it or its port. So the log is that of a new request."""
    assert through(cloud("sw"), RESTORES[0], "sw").provision("web").outcome != "created"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/restore-loses-a-departure.md")
def test_nor_is_one_whose_vm_the_lost_history_made_and_saw_deleted():
    """Its binding went with it, and no agent remembers either."""
    lost, restored = cloud("sw"), through(cloud("sw"), RESTORES[0], "sw")
    assert [desk.provision("web").outcome for desk in (lost, restored)].count("created") == 1
