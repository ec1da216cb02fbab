"""Work that is applied in slices must end as it would in one step, whatever comes between the slices."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest

from rollcall.model import requests
from rollcall.model.signed import Generation, sign
from rollcall.replica.decide import history
from rollcall.replica.decide.operator import chores, roster
from rollcall.replica.decide.planner import Planner, is_settled
from rollcall.replica.facts import entries
from rollcall.replica.queries import scopes, status
from rollcall.replica.rules.moves import tracker
from rollcall.replica.store import service
from tests.ledger.desk import KEY, Desk, host_row, rows

HOSTS = [f"hv-{n}" for n in range(5)]
SUBNETS = [f"s{n}" for n in range(5)]


@pytest.fixture(autouse=True)
def slices_of_two(monkeypatch):
    monkeypatch.setattr(chores, "KINDS", {kind: (2, *rest) for kind, (_, *rest) in chores.KINDS.items()})


@pytest.fixture
def desk():
    desk = Desk(rows(hosts=map(host_row, HOSTS), subnets=[{"subnet": s, "cidr": "10.0.0.0/24"} for s in SUBNETS]))
    for host in HOSTS:
        desk.join(host)
    desk.settle()
    return desk


def begin(desk, what, id="slow"):
    desk.commit(entries.Decide("operator", requests.Decision(id=id, what=what)))


def advance_epoch(desk):
    state = desk.world.state
    return desk.decide(requests.Epoch(generation=sign(Generation(state.epoch.generation + 1, state.store, 0), KEY)))


@pytest.mark.parametrize(("what", "record"), [(requests.Seal(), "sealed"), (requests.Release(), "releases")])
def test_a_decision_is_answered_once_after_its_last_slice(desk, what, record):
    begin(desk, what)
    begin(desk, what)
    if isinstance(what, requests.Release):  # Its first slice waits for the leader.
        desk.carry_on()
    assert len(getattr(desk.world.state.operator, record)) == 2 and "slow" not in desk.world.effects.finished
    desk.restart()
    desk.run(0.1)
    state = desk.world.state
    assert (
        list(getattr(state.operator, record)) == SUBNETS
        and state.operator.decided["slow"][0].count == 5
        and not state.operator.chores
    )
    assert desk.world.effects.finished.count("slow") == 1


def test_each_slice_needs_its_own_evidence(desk):
    begin(desk, requests.Seal())
    desk.cut("hv-0")
    desk.run(0.1)
    assert (
        list(desk.world.state.operator.sealed) == SUBNETS[:2]
        and desk.world.state.operator.decided["slow"][0].count == 2
    )


def test_a_seal_that_a_new_generation_undid_is_not_reported(desk):
    begin(desk, requests.Seal())
    advance_epoch(desk)
    desk.run(0.3)
    assert not desk.world.state.operator.sealed and desk.world.state.operator.decided["slow"][0].count == 0


def test_old_sessions_all_end_with_the_generation_and_new_ones_follow(desk):
    index = advance_epoch(desk).index
    assert [desk.source(host).session for host in HOSTS] == [index + 1, index + 1, 0, 0, 0]
    assert not any(desk.source(host).reachable for host in HOSTS) and not is_settled(desk.world)
    desk.connect("hv-4")
    own = desk.source("hv-4").session
    desk.run(0.1)
    assert all(desk.source(host).session >= index for host in HOSTS) and desk.source("hv-4").session == own


def test_a_host_that_comes_back_between_the_slices_of_a_retirement_is_spared(desk):
    for host in HOSTS:
        desk.cut(host)
    begin(desk, requests.Retire(hosts=HOSTS))
    assert list(desk.world.state.map.retired) == HOSTS[:2] and "slow" not in desk.world.state.operator.decided
    desk.restart()
    desk.connect("hv-3")
    desk.run(0.1)
    state = desk.world.state
    assert list(state.map.retired) == ["hv-0", "hv-1", "hv-2", "hv-4"] and state.operator.decided["slow"][0].count == 4


def test_a_rack_is_retired_with_its_last_host(desk):
    for host in HOSTS:
        desk.cut(host)
    begin(desk, requests.Retire(racks=[rack := desk.world.topology.hosts["hv-0"].rack]))
    assert not desk.world.state.map.retired_racks
    desk.run(0.1)
    assert list(desk.world.state.map.retired_racks) == [rack] and not desk.world.topology.hosts


@pytest.mark.parametrize("last_kind", ["switch", "toaster"])
def test_a_long_roster_counts_only_once_it_is_all_in_and_a_bad_row_changes_nothing(last_kind, monkeypatch):
    monkeypatch.setattr(roster, "HOSTS_PER_PIECE", 2)
    desk, listed = Desk(roster=False), [{"host": f"new-{n}", "rack": "r1"} for n in range(10)]
    begin(desk, requests.Roster(hosts=[*listed, {"host": "last", "kind": last_kind}]))
    while desk.world.state.operator.chores:
        assert not desk.world.state.operator.roster and "slow" not in desk.world.state.operator.decided
        desk.restart()
        desk.carry_on()
    decided, problem = desk.world.state.operator.decided["slow"]
    if last_kind == "switch":
        assert desk.world.state.operator.roster and decided.count == len(desk.world.topology.hosts) == 11
    else:
        assert "toaster" in problem.message and not desk.world.state.operator.roster and not desk.world.topology.hosts


def test_a_release_waits_until_the_traces_have_been_followed(desk, monkeypatch):
    """Or else its first slice would follow them all, in one step."""
    left = [True] * 5
    monkeypatch.setattr(tracker.Tracker, "step", lambda _: bool(left) and left.pop())
    desk.commit(entries.Decide("operator", requests.Decision(id="slow", what=requests.Release())))
    desk.restart()
    for _ in range(5):
        assert not desk.world.state.operator.releases
        desk.run(0.05)
    desk.run(0.2)
    assert desk.world.state.operator.decided["slow"][0].count == len(SUBNETS)


def test_status_does_not_follow_all_traces_in_one_step(desk, monkeypatch):
    left = [True] * (scopes.BRIEF_STEPS + 5)
    monkeypatch.setattr(tracker.Tracker, "step", lambda _: bool(left) and left.pop())
    assert [status.status(desk.world, None, False, {}).cloud for _ in range(2)] == ["open", "complete"]


def serving(desk):
    node = SimpleNamespace(world=desk.world, read=lambda done, now: done(True))
    return service.StoreService(SimpleNamespace(node=node, loop=asyncio.get_running_loop(), soon=lambda: None))


@pytest.fixture
def traces_left(monkeypatch):
    left = [True] * (10 * scopes.BRIEF_STEPS)
    monkeypatch.setattr(tracker.Tracker, "step", lambda _: bool(left) and left.pop())
    return left


def test_reads_of_scopes_leave_most_traces_to_be_followed_in_steps(desk, traces_left, monkeypatch):
    monkeypatch.setattr(service, "FOLLOW_S", float("inf"))
    refs = [requests.Ref(kind="scope", id=name) for name in ("cloud", *(f"subnet:{each}" for each in SUBNETS))]

    async def ask():
        store = serving(desk)
        assert {each.state for each in await store.read_together(refs)} == {"open"}
        assert len(traces_left) == 9 * scopes.BRIEF_STEPS
        for _ in range(10 * scopes.BRIEF_STEPS):
            before = len(traces_left)
            await asyncio.sleep(0)
            assert before - len(traces_left) <= 1
        assert {each.state for each in await store.read_together(refs)} == {"complete"}

    asyncio.run(ask())


def test_a_list_of_scopes_leaves_the_remaining_traces_to_a_child(desk, traces_left, monkeypatch):
    monkeypatch.setattr(service, "FOLLOW_S", 0)

    async def child(_, query):
        assert len(traces_left) == 9 * scopes.BRIEF_STEPS
        return ["from the child", query(desk.world)[0].state]

    async def ask():
        return await serving(desk).scopes()

    monkeypatch.setattr(service.Surveys, "ask", child)
    assert asyncio.run(ask()) == ["from the child", "complete"]


def churn(desk, count):
    """So many rows end, and none needs to be kept."""
    for _ in range(count):
        passed = rows(links=[{"host": "hv-0", "peer": "hv-1", "port": str(desk.world.state.index)}])
        desk.report("hv-0", passed=passed, why="deleted")


def rows_ended(desk):
    return sum(map(len, desk.world.claims.notes.endings.values()))


@pytest.fixture
def far_behind(desk, monkeypatch):
    for name, value in {"KEPT_ROWS": 10, "_STEP": 5, "_SLICE": 10, "_MOST_BEHIND": 50}.items():
        monkeypatch.setattr(history, name, value)
    churn(desk, 400)
    desk.roll_call()
    return desk


def one_round_trip(desk, planner, meanwhile=0):
    """Returns how many rows each of the leader's entries has swept. A read may wait for them all."""
    desk.now += 0.3
    planned, swept = [entry for _ in range(10) for entry in planner.plan(desk.world, desk.now)], []
    churn(desk, meanwhile)
    for entry in planned:
        before = rows_ended(desk)
        desk.commit(entry)
        swept.append(before - rows_ended(desk))
    desk.roll_call()
    return swept


def test_history_that_is_far_behind_is_swept_in_steps_of_the_usual_length(far_behind):
    planner = Planner(Random(1), far_behind.now)
    trips = [one_round_trip(far_behind, planner) for _ in range(30)]
    assert max(max(trip, default=0) for trip in trips) == history._SLICE
    assert max(map(sum, trips)) == history.SLICES_AHEAD * history._SLICE
    assert rows_ended(far_behind) < 20


@pytest.mark.parametrize("pace", [15, 45, 70])
def test_and_yet_the_sweep_keeps_up_with_churn(far_behind, pace):
    """Two slices of 0.4.0 took 80 of these rows."""
    planner, most = Planner(Random(1), far_behind.now), []
    for _ in range(60):
        assert max(one_round_trip(far_behind, planner, pace), default=0) <= history._SLICE
        most.append(rows_ended(far_behind))
    assert max(most[30:]) <= max(most[:30]) + pace
