"""What has outlasted many leaders is refused unjudged. See journal/bugs/many-kept-back-stop-the-store.md."""

from contextlib import suppress
from random import Random
from unittest import mock

import pytest

from rollcall.model import requests
from rollcall.replica.decide.operator import decisions
from rollcall.replica.decide.planner import Planner
from rollcall.replica.facts import entries
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.rules.grants import checks
from tests.ledger.desk import Desk, host_row, rows
from tests.standby.nights import SUBNET


class Deposed(Exception):
    """In place of a step that takes longer than a term."""


@pytest.fixture
def desk():
    desk = Desk(rows(hosts=[host_row("a")], subnets=[SUBNET]))
    desk.join("a")
    desk.settle()
    return desk


def elect(desk, times):
    for number in range(times):
        desk._append("lead", b"leader-%d" % number)
        desk.restart()
        with suppress(Deposed):
            for entry in Planner(Random(1), desk.now).plan(desk.world, desk.now):
                desk.log_only(entry)


@pytest.mark.parametrize("leaders", [3, 20])
def test_a_provision(desk, leaders):
    request = desk.ask("new")
    with mock.patch.object(checks, "check_request", side_effect=Deposed):
        elect(desk, leaders)
    assert bool(desk.state.requests.jobs) == (leaders == 3)
    assert ("interrupted" in repr(outcomes.outcome(desk.state, request))) == (leaders == 20)


@pytest.mark.parametrize("leaders", [3, 20])
def test_a_decision(desk, leaders):
    elect(desk, 20)  # Those before it came do not count.
    desk.log_only(entries.Decide("ada", requests.Decision(id="slow", what=requests.RollCall())))
    with mock.patch.object(decisions, "_act", side_effect=Deposed):
        elect(desk, leaders)
    desk.judge()
    decided, problem = desk.state.operator.decided["slow"]
    assert decided if leaders == 3 else problem.code == "interrupted"
