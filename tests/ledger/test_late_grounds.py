"""What may change between a plan's approval and the beginning of its step."""

import pytest

from rollcall.model import requests
from rollcall.model.protocol import agent
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import host_row, rows, vm
from tests.ledger.test_grounds import VM, answer, approved, ending, finish, resolving, sent, start
from tests.ledger.test_second_thoughts import CONFLICTS, cloud

DELETE = requests.Goal(goal="delete", ref=VM)


def test_a_host_that_has_become_a_clone_is_sent_no_step():
    desk = cloud(a=vm("v", "a"))
    file = approved(desk, DELETE)
    desk.connect("a", boot="other", name="twin")
    challenge = desk.world.newcomers["a"][0].challenge
    for name in ("a", "twin"):
        desk.say(name, agent.ChallengeReply(challenge))
    desk.report("twin", rows(hosts=[host_row("a")]))
    start(desk, file)
    answer(desk)
    assert not sent(desk) and "two machines" in ending(desk, file)


def test_an_approval_lapses_if_its_vm_has_changed_and_changed_back():
    stopped, running = ({"vms": vm("v", "a", power)["vms"]} for power in ("stopped", "running"))
    desk = cloud(a=stopped)
    file = approved(desk, DELETE)
    desk.report("a", running, stopped)
    desk.report("a", stopped, running)
    start(desk, file)
    assert not sent(desk) and "has changed" in ending(desk, file)
    start(desk, approved(desk, DELETE))
    assert sent(desk)


def resolving_on_b(conflict):
    kept, loser, ref, keep = CONFLICTS[conflict]
    desk = cloud(a=kept, b=loser)
    start(desk, approved(desk, resolving(ref, keep)))
    return desk, kept


def scans_if_called(desk, host, **changes):
    if (source := desk.source(host)).called > source.round:
        desk.report(host, round=source.called, **changes)


@pytest.mark.parametrize("conflict", CONFLICTS)
def test_the_kept_side_is_asked_again_if_the_steps_own_host_was_slower(conflict):
    desk, kept = resolving_on_b(conflict)
    for host in ("a", "st", "sw", "b"):
        scans_if_called(desk, host)
    scans_if_called(desk, "a", removed=kept, why="deleted")
    answer(desk)
    assert not sent(desk)


@pytest.mark.parametrize("conflict", CONFLICTS)
def test_and_for_as_long_as_the_step_waits_there(conflict):
    desk, kept = resolving_on_b(conflict)
    answer(desk)
    assert sent(desk)
    desk.now += 3
    desk.report("sw")
    desk.plan()
    scans_if_called(desk, "a", removed=kept, why="deleted")
    assert not sent(desk)


def test_a_retired_host_that_is_back_gets_no_vm_until_it_is_readmitted():
    desk = cloud()
    desk.cut("b")
    desk.decide(requests.Retire(hosts=["b"]))
    desk.join("b")
    desk.restart()
    assert desk.provision("one", host="b").problem.code == "host-retired"
    assert ["rollcall readmit --host b"] in [item.commands for item in queue(desk.world)]
    desk.decide(requests.Readmit(hosts=["b"]))
    assert desk.provision("two", host="b").outcome == "created"


@pytest.mark.parametrize("power", ["running", "paused"])
@pytest.mark.parametrize("is_deleted_by_hand", [True, False])
@pytest.mark.parametrize(
    "goal", [resolving(VM, "a"), requests.Goal(goal="conflicts", like="duplicate-vms", keep="backup")]
)
def test_a_copy_that_runs_is_deleted_only_on_an_answer_from_after_its_stop(goal, is_deleted_by_hand, power):
    desk = cloud(vm("v", "a"), a=vm("v", "a"), b=vm("v", "b", power))
    start(desk, file := approved(desk, goal))
    answer(desk)
    finish(desk, "b")
    assert not sent(desk)
    if is_deleted_by_hand:
        desk.report("a", removed=vm("v", "a"), why="deleted", round=desk.source("a").called)
    answer(desk)
    if sent(desk):
        finish(desk, "b")
    left = [(claim.source.host, claim.row.power) for claim in desk.world.claims.current("vms", ("v",))]
    assert left == [("b", "stopped") if is_deleted_by_hand else ("a", "running")]
    assert ("gone or changed" if is_deleted_by_hand else "done") in ending(desk, file)


class NoCopyLeft(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=NoCopyLeft, reason="journal/bugs/step-removes-the-last-copy.md")
def test_no_step_stands_once_its_kept_side_has_gone():
    """The kept copy is deleted by hand just after its last answer, and a stopped one goes before the next."""
    desk = cloud(a=(kept := vm("v", "a")), b=vm("v", "b", "stopped"))
    start(desk, approved(desk, resolving(VM, "a")))
    answer(desk)
    finish(desk, "b")
    desk.report("a", removed=kept, why="deleted")
    if not desk.world.claims.current("vms", ("v",)):
        raise NoCopyLeft
