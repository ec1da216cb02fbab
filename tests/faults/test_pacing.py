"""No agent, and no amount of history, may keep the ledger busy for long at a time."""

from itertools import groupby

import pytest

from rollcall.gateway.core import backlog, rates
from rollcall.gateway.core.rates import Rates
from rollcall.model import requests
from rollcall.model.protocol.agent import QUIET_AFTER_S, Position, Report
from rollcall.model.protocol.gateway import Batch, Quiet, Renew
from rollcall.replica.columns.tables import Columns
from rollcall.replica.decide import history, planner
from rollcall.replica.facts.requests import outcomes
from tests.agent.fakes import guest
from tests.agent.world import World
from tests.ledger.desk import Desk, rows


def test_a_host_may_send_at_the_limit_for_ever_and_is_barred_for_a_while_above_it():
    limits = Rates(0)
    assert all(limits.admit("steady", rates.POINTS_PER_S, now) for now in range(1000))
    limits.spend("eager", (rates.SAVED_UP_S + 5) * rates.POINTS_PER_S, 0)
    assert not limits.admit("eager", 1, 0) and limits.admit("other", 1, 0)
    assert limits.is_barred("eager", 4 + rates.BARRED_S) and not limits.is_barred("eager", 6 + rates.BARRED_S)
    assert limits.admit("eager", 1, 6 + rates.BARRED_S)


def test_removals_take_turns_and_a_host_that_waits_long_is_not_vouched_for(monkeypatch):
    monkeypatch.setattr(backlog, "BUDGET_BYTES", 1)
    world = World()
    agents = [world.add_agent(host=f"hv{number}") for number in range(3)]
    for number, agent in enumerate(agents):
        agent.machine.change(added=guest("vm", host=f"hv{number}"))
    world.run(2)
    saved, queued = len(world.store.logged(Report)), world.gateway.core.uplink.outbox.added
    world.gateway.loses = lambda message: isinstance(message, Batch)
    for number, agent in enumerate(agents):
        agent.machine.change(removed=guest("vm", host=f"hv{number}"))
    world.run(2)
    assert world.gateway.core.uplink.outbox.added == queued + 1
    world.run(QUIET_AFTER_S + 1)
    world.gateway.loses = lambda message: False
    world.run(8)
    assert len(world.store.logged(Report)) == saved + 3
    assert len(world.store.connections) == 3
    said = world.store.logged(Quiet)
    for connection in world.store.connections.values():
        turns = groupby(item.quiet for item in said if item.connection == connection.number)
        assert [quiet for quiet, _ in turns] == [True, False]
    assert len(said) <= 3 * 3  # Each warning may also overtake the queue, once.


@pytest.mark.parametrize("table", ["links", "exports", "attachments", "vms"])
def test_rows_that_share_an_id_cost_no_more_than_others(monkeypatch, table):
    fields = {"vm": "v", "volume": "disk", "host": "hv"}
    varied = {"links": "peer", "exports": "client", "attachments": "vm", "vms": "name"}[table]
    many = rows(**{table: [fields | {varied: str(number)} for number in range(300)]})
    desk, decoded, decode = Desk(), [], Columns.row
    monkeypatch.setattr(Columns, "row", lambda *which: decoded.append(which) or decode(*which))
    desk.join("hv", many)
    desk.report("hv", removed=many, why="deleted")
    desk.cut("hv")
    desk.join("hv", passed=many, why="deleted")
    desk.world.judge()
    assert desk.world.claims.count(table) == 0 and len(desk.world.claims.notes.endings[table]) == 300
    assert len(decoded) < 10 * 300


def test_after_a_cold_start_provisions_wait_a_while_for_agents_that_were_reachable():
    desk = Desk()
    desk.join("hv", rows(subnets=[{"subnet": "s", "cidr": "10.0.0.0/24"}]))
    desk.join("knows-better")
    desk.decide(requests.Roster())
    desk.settle()
    desk.decide(requests.Seal())
    desk._append("cold", b"nonce-2")
    del desk.world.state.fleet.expired["g"]  # The desk has only one name for a gateway.
    desk.commit(Renew("g", 1, Position()))
    desk.connections.clear()
    desk.join("hv")
    request = desk.ask("vm", vm="")
    desk.run(planner.VOUCH_S - 1)
    assert outcomes.outcome(desk.world.state, request) is None
    desk.run(2)
    assert outcomes.outcome(desk.world.state, request) is None  # The seal may be older than what that host was given.
    desk.decide(requests.Roster())  # It may be the only one that was told of a new host.
    desk.run(1)
    assert outcomes.outcome(desk.world.state, request) is None
    desk.decide(requests.Attest(hosts=["knows-better"]))
    desk.run(1)
    assert outcomes.outcome(desk.world.state, request).outcome == "created"


def test_history_is_forgotten_and_reviewed_in_small_steps(monkeypatch):
    monkeypatch.setattr(history, "KEPT_ROWS", 10)
    monkeypatch.setattr(history, "_STEP", 5)
    monkeypatch.setattr(history, "_SLICE", 20)
    looked_at, expendable = [], history._expendable
    monkeypatch.setattr(history, "_expendable", lambda *key: looked_at.append(key) or expendable(*key))
    desk = Desk()
    desk.join("hv", rows(subnets=[{"subnet": "s", "cidr": "10.0.0.0/16"}]))
    desk.decide(requests.Roster())
    notes, steps = desk.world.claims.notes, []

    def churn(numbers):
        for number in numbers:
            passed = rows(ips=[{"subnet": "s", "ip": f"10.0.{number >> 8}.{number & 255}", "port": "p", "host": "hv"}])
            desk.report("hv", passed=passed, why="deleted")
            desk.settle()
            desk.world.judge()
            if before := history.due(desk.world):
                looked_at.clear()
                desk.forget(before)
                steps.append(len(looked_at))
            while desk.has_work:
                looked_at.clear()
                desk.carry_on()
                steps.append(len(looked_at))

    churn(range(400))
    assert notes.kept > 380 and desk.read("ip", "10.0.0.1", "s") == "reserved"
    desk.decide(requests.Release())
    churn(range(400, 600))
    assert notes.kept <= 200 and not desk.world.claims.find("ips", ("s", "10.0.0.1"))
    assert desk.read("ip", "10.0.1.200", "s") == "reserved"
    assert max(steps) <= 30
