"""There is "nothing to do" only for a thing whose state is known."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries import plans
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_grounds import VM, refusal

ATTACHMENT = requests.Ref(kind="attachment", id="v", within="data")


@pytest.mark.parametrize(("goal", "ref"), [("stop", VM), ("delete", VM), ("detach", ATTACHMENT)])
def test_a_thing_on_a_host_that_has_not_reported_is_not_called_done(goal, ref):
    running = vm("v", "a", volume="data")
    desk = Desk(rows(hosts=map(host_row, "ab")) | running)
    desk.join("b")
    desk.settle()
    assert refusal(desk, wish := requests.Goal(goal=goal, ref=ref)) == "state-unknown"
    desk.join("a", running)
    assert [step.action for step in plans.draft(desk.world, wish).steps] == [goal]


def test_a_stopped_vm_needs_no_stop_while_its_host_answers():
    desk, wish = Desk(rows(hosts=[host_row("a")])), requests.Goal(goal="stop", ref=VM)
    desk.join("a", vm("v", "a", "stopped"))
    desk.settle()
    assert refusal(desk, wish) == "nothing-to-do"
    desk.cut("a")
    desk.run(20)
    assert refusal(desk, wish) == "state-unknown"


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_stop_says_beforehand_if_no_start_could_follow(is_silent):
    desk = Desk(rows(hosts=map(host_row, "ab")))
    desk.join("a", vm("v", "a"))
    desk.join("b")
    desk.settle()
    if is_silent:
        desk.cut("b")
    title = plans.draft(desk.world, requests.Goal(goal="stop", ref=VM)).title
    assert ("cannot be started again while the store waits for b." in title) == is_silent
