"""Plans' steps: which are sent when, and what a failure leaves."""

from random import Random

import pytest
from msgspec.structs import replace

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.protocol import agent, gateway
from rollcall.model.signed import Approval, contents, sign
from rollcall.replica.decide.operator.approvals import apply_plan
from rollcall.replica.decide.plans import runs
from rollcall.replica.facts import entries
from rollcall.replica.facts.effects import Ruling
from tests.ledger.desk import KEY, Desk, host_row, rows

HOSTS = ["a", "b", "c", "d"]


def applied(*steps, side_by_side=True):
    """Each step is `ACTION HOST N`, where N names its address."""
    desk = Desk(rows(hosts=map(host_row, HOSTS)))
    for host in HOSTS:
        desk.join(host)
    desk.settle()
    approvals = []
    for number, (action, host, n) in enumerate(map(str.split, steps)):
        seen = rows(ips=[{"subnet": "s", "ip": f"10.0.0.{n}", "port": "p", "host": host}])
        approval = Approval("p", number, host, f"boot-{host}", action, n, seen, 100, 3600, steps=len(steps))
        approvals.append(sign(approval, KEY))
    assert desk.decide(requests.Apply(approvals=approvals, side_by_side=side_by_side)).count == len(steps)
    answer(desk)
    return desk


def answer(desk):
    desk.send(gateway.Answered(desk.world.state.fleet.round, [*desk.connections.values()]))


def sent(desk):
    return {int(task.order.id[2:]): s.host for s in desk.world.state.fleet.sources.values() for task in s.tasks}


def finish(desk, step, done=True):
    desk.report(sent(desk)[step], outcomes=[agent.Outcome(f"p.{step}", done, "" if done else "no")])
    answer(desk)


def progress(desk):
    return desk.world.state.plans.runs["p"].progress


def test_steps_go_one_at_a_time_unless_asked_and_the_entry_is_then_as_it_always_was():
    desk = applied("unbind a 1", "unbind b 2", side_by_side=False)
    assert sent(desk) == {0: "a"}
    assert b"side_by_side" not in desk.log[-1].data and entries.decode(desk.log[-1].data)


def test_a_failure_sends_nothing_more_and_the_plan_ends_once_the_rest_are_in(monkeypatch):
    monkeypatch.setattr(runs, "MAX_ON_A_HOST", 1)
    desk = applied("delete a 9", "unbind a 1", "unbind a 2", "unbind b 3", "unbind b 4", "unbind c 5", "unexport d 6")
    finish(desk, 0)
    assert sent(desk) == {1: "a", 3: "b", 5: "c"}
    finish(desk, 1)
    finish(desk, 2, done=False)
    finish(desk, 3)
    assert (sent(desk), progress(desk).state) == ({5: "c"}, "running")
    finish(desk, 5, done=False)
    assert (sent(desk), progress(desk).state, progress(desk).done) == ({}, "failed", 3)
    assert progress(desk).problem.message == "a refused step 3: no."
    assert progress(desk).problem.evidence == ["Steps carried out: 1-2, 4."]


def test_a_success_in_the_same_report_as_a_failure_sends_nothing_more():
    desk = applied(*(f"unbind a {n}" for n in range(20)))
    desk.report("a", outcomes=[agent.Outcome("p.0", True), agent.Outcome("p.1", False, "no")])
    assert set(sent(desk)) == set(range(2, 8))


def test_retiring_a_silent_host_ends_the_plan_only_after_the_others_steps():
    desk = applied("unbind a 1", "unbind b 2", "unbind a 3", "unbind b 2")
    desk.cut("a")
    desk.decide(requests.Retire(hosts=["a"]))
    assert (sent(desk), progress(desk).state) == ({1: "b"}, "running")
    finish(desk, 1)
    assert (sent(desk), progress(desk).state, progress(desk).problem.code) == ({}, "failed", "host-retired")


def test_a_step_that_a_new_session_knows_nothing_of_is_sent_again():
    desk = applied("unbind a 1", "unbind a 2", "unbind b 3")
    desk.cut("a")
    desk.join("a")
    desk.roll_call()
    assert sent(desk) == {0: "a", 1: "a", 2: "b"}
    assert [task.session for task in desk.source("a").tasks] == [desk.source("a").session] * 2


def test_steps_that_an_agent_had_in_hand_when_it_died_are_not_called_unsent():
    desk = applied("unbind a 1", "unbind a 2", "unbind a 3", "unbind b 4")
    finish(desk, 0)
    desk.cut("a")
    desk.connect("a", boot="another")
    desk.report("a")
    finish(desk, 3)
    problem = progress(desk).problem
    assert problem.message.startswith("Step 2 was sent, but no outcome came")
    assert problem.evidence == ["Steps carried out: 1, 4.", "Steps that may have been carried out: 2-3."]


def test_a_host_is_held_and_released_in_order_and_has_a_few_steps_at_most():
    assert sent(applied("hold a 1", "unhold a 1")) == {0: "a"}
    assert sent(applied(*(f"unbind a {n}" for n in range(20)), "unbind b 99")) == dict.fromkeys(range(8), "a") | {
        20: "b"
    }


def test_a_plan_that_was_under_way_in_a_snapshot_of_the_first_release_goes_on():
    desk = applied("unbind a 1", "unbind b 2", side_by_side=False)
    run = desk.world.state.plans.runs["p"]
    desk.world.state.plans.runs["p"] = type(run)(run.progress, run.approvals)  # All that it saved.
    finish(desk, 0)
    finish(desk, 1)
    assert (progress(desk).state, progress(desk).done) == ("done", 2)


@pytest.mark.parametrize("seed", range(30))
def test_no_step_overtakes_one_that_it_could_depend_on(monkeypatch, seed):
    monkeypatch.setattr(runs, "MAX_UNDER_WAY", 3)
    random = Random(seed)
    actions = [action for action in random.choices(["unbind", "unexport", "delete"], k=5) for _ in range(6)]
    steps = [(action, random.choice(HOSTS), str(random.randrange(20))) for action in actions]
    desk, done = applied(*map(" ".join, steps)), set()
    while flying := sent(desk):
        assert len(flying) <= 3 and not done & flying.keys()
        for step in flying:
            action, _, address = steps[step]
            for earlier in (steps[n] for n in range(step) if n not in done):
                assert earlier[0] == action != "delete" and earlier[2] != address
        finish(desk, step := random.choice(sorted(flying)))
        done.add(step)
        if random.random() < 0.2:
            desk.restart()
    assert (progress(desk).state, progress(desk).done, len(done)) == ("done", 30, 30)


def test_a_step_that_may_yet_happen_is_not_called_refused():
    desk = applied("delete a 9", "unbind a 1", side_by_side=False)
    desk.report("a", outcomes=[agent.Outcome("p.0", False, "uncertain: the guest was asked")])
    problem = progress(desk).problem
    assert (problem.code, problem.evidence) == ("step-uncertain", ["Steps that may have been carried out: 1."])
    assert not sent(desk)


@pytest.mark.parametrize("done", [True, False])
def test_a_plan_is_used_also_once_its_run_is_no_longer_kept(done, monkeypatch):
    monkeypatch.setattr("rollcall.replica.ledger.plans.MAX_RUNS", 1)
    desk = applied("unbind a 1")
    plans = desk.world.state.plans
    first = plans.runs["p"].approvals
    finish(desk, 0, done)
    for plan in "qr":
        step = replace(contents(first[0], Approval), plan=plan, boot="another")
        assert desk.decide(requests.Apply(approvals=[sign(step, KEY)])).count == 1
        answer(desk)
    assert "p" not in plans.runs
    with pytest.raises(Refused) as refused:
        apply_plan(desk.world, requests.Apply(approvals=first), Ruling())
    assert refused.value.code == "plan-lapsed"


def test_holds_have_a_wider_window_than_other_steps(monkeypatch):
    monkeypatch.setattr(runs, "MAX_UNDER_WAY", 1)
    monkeypatch.setattr(runs, "MAX_HOLDS_UNDER_WAY", 3)
    desk = applied(*(f"hold {host} {n}" for n, host in enumerate(HOSTS)), "unbind a 5", "unbind b 6")
    assert sent(desk) == {0: "a", 1: "b", 2: "c"}
    for step in range(4):
        finish(desk, step)
    assert sent(desk) == {4: "a"}
