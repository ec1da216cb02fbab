"""One agent that is connected but sick blocks only what needs it, and the queue names it."""

import pytest

from rollcall.model import requests
from rollcall.model.protocol import agent
from rollcall.replica.decide.calls import laggards
from rollcall.replica.decide.planner import is_settled
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_second_thoughts import EXPORT, cloud

SUBNET = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24", "racks": "r1", "registrar": "sw"}])
NODE = rows(hosts=[host_row("st", "r2")], volumes=[{"volume": "d", "host": "st"}])


def without(desk, host, work):
    """It stays connected, but answers nothing meanwhile."""
    number = desk.connections.pop(host)
    result = work()
    desk.connections[host] = number
    return result


def rebuilding():
    desk = Desk(rows(hosts=[host_row("a"), host_row("sw"), host_row("st", "r2")]))
    desk.join("a")
    desk.join("sw", SUBNET)
    desk.connect("st")
    return desk


def named(desk):
    return [item.cause for item in queue(desk.world) if any(line.startswith("st: ") for line in item.evidence)]


def test_a_crowd_that_never_answers_counts_as_silent_too(monkeypatch):
    monkeypatch.setattr(laggards, "STORM_HOSTS", 0)
    desk = rebuilding()
    desk.report("st", NODE)
    without(desk, "st", lambda: desk.run(20))
    assert is_settled(desk.world) and named(desk) == ["blind"]


@pytest.mark.parametrize("sickness", ["no report", "no answer", "always a new baseline"])
def test_a_node_that_never_finishes_a_roll_call_counts_as_silent_until_it_does(sickness):
    desk = rebuilding()
    if sickness != "no report":
        desk.report("st", NODE)
    for _ in range(20):
        without(desk, "st", lambda: desk.run(1))
        if sickness == "always a new baseline":
            desk.connect("st")
            desk.report("st")
    desk.restart()
    assert is_settled(desk.world) and named(desk) == ["blind"]
    assert without(desk, "st", lambda: desk.provision("web")).outcome == "created"
    assert desk.read("volume", "d").startswith("unknown")
    if sickness == "no report":
        desk.report("st", NODE)
    desk.run(2)
    assert (desk.read("volume", "d"), named(desk)) == ("live", [])


def test_a_node_that_is_only_slow_gets_longer_the_next_time():
    desk = rebuilding()
    desk.report("st", NODE)
    desk.run(2)
    for expected in (["blind"], []):
        desk.roll_call("a", "sw")
        without(desk, "st", lambda: desk.run(20))
        assert named(desk) == expected
        desk.run(7)


def test_nobody_is_overdue_while_others_that_are_as_late_keep_catching_up():
    hosts = [f"h{n}" for n in range(12)]
    desk = Desk(rows(hosts=map(host_row, hosts)))
    for host in hosts:
        desk.connect(host)
    waiting, desk.connections = desk.connections, {}
    for host in hosts:
        desk.run(3)
        assert not is_settled(desk.world)
        desk.connections[host] = waiting[host]
        desk.report(host, rows(hosts=[host_row(host)]))


def test_a_request_goes_elsewhere_if_its_host_turns_out_to_be_unfit():
    desk = cloud()
    request = desk.ask("web")
    desk.run(0.5, obey=False)
    bind = desk.source("sw").tasks[0].order
    desk.report("sw", bind.rows, outcomes=[agent.Outcome(bind.id, True)])
    (sick,) = (host for host in "ab" if desk.source(host).tasks)
    refusal = agent.Outcome(desk.source(sick).tasks[0].order.id, False, "cannot-save: read-only")
    desk.report(sick, outcomes=[refusal], unfit="it cannot save")
    desk.run(2)
    assert outcomes.outcome(desk.world.state, request).host == "ab".replace(sick, "")
    assert desk.provision("db", host=sick).problem.code == "host-unfit"
    assert [item.title for item in queue(desk.world)] == [f"{sick}: the agent takes no commands"]
    desk.report(sick)
    assert desk.provision("db", host=sick).outcome == "created" and not queue(desk.world)


def test_the_export_of_a_shared_volume_quotes_its_row():
    listed = {"volume": "d", "host": "st"}
    backup = rows(volumes=[listed | {"multiattach": "true"}], attachments=[{"volume": "d", "vm": "v", "host": "a"}])
    desk = cloud(backup, a=vm("v", "a", volume="d"), st=EXPORT)
    desk.report("st", rows(volumes=[listed | {"unseen": "multiattach"}]), rows(volumes=[listed]))
    desk.decide(requests.VolumeKind(kind="multi", volumes=["d"]))
    desk.ask("web", volume="d", host="b")
    desk.run(0.5, obey=False)
    (job,) = desk.world.state.requests.jobs.values()
    assert [order.action for _, order in job.orders if "volumes" in order.rows] == ["export", "create"]


def test_the_time_for_an_answer_begins_with_the_first_report():
    desk = rebuilding()
    without(desk, "st", lambda: desk.run(10))
    desk.report("st", NODE)
    without(desk, "st", lambda: desk.run(12))
    assert named(desk) == []
    without(desk, "st", lambda: desk.run(6))
    assert named(desk) == ["blind"]
