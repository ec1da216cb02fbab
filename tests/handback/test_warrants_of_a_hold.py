"""The signature that holds the old daemons also covers the hosts that do not answer."""

import msgspec
import pytest
from msgspec.structs import replace

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.signed import Warrant, contents, sign
from tests.handback.incident import DAEMON, Incident
from tests.ledger.desk import KEY
from tests.open_bugs import bug


@pytest.fixture
def desk():
    desk = Incident(2, dark=["late"])
    desk.daemons["late"] = DAEMON
    return desk


def returns(desk, host="late"):
    desk.connect(host)
    desk.tell(host)
    desk.work(2)


def to_hold(desk):
    desk.held.remove("hv00")
    desk.tell("hv00")
    return desk.approved("hold")


@pytest.mark.parametrize("then", ["nothing", "a restart of the store", "--cancel"])
def test_a_host_that_returns_is_held_and_no_other_has_a_warrant(desk, then):
    assert [step.host for step in desk.hold().plan.steps] == ["hv00", "hv01"]
    if then == "a restart of the store":
        desk.restart()
    elif then == "--cancel":
        desk.decide(requests.Close())
        desk.decide(requests.Reopen())
    returns(desk)
    assert "late" in desk.held and list(desk.state.handback.warrants) == ["late"]


def test_a_hold_of_named_hosts_signs_for_no_other(desk):
    to_hold(desk)
    file = desk.carry_out("hold", hosts=["hv00"])
    returns(desk)
    assert "late" not in desk.held and b"warrant" not in msgspec.json.encode(file)


def test_a_silent_hosts_daemon_gets_a_plan_even_if_no_other_runs():
    desk = Incident(2)
    desk.held.remove("hv01")
    desk.tell("hv01")
    desk.cut("hv01")
    assert [step.host for step in desk.carry_out("hold").plan.steps] == ["hv01"] and not desk.acts
    with pytest.raises(Refused, match="nothing to do"):
        desk.approved("hold")
    returns(desk, "hv01")
    assert "hv01" in desk.held


@pytest.mark.parametrize("hosts", [[], ["late"]])
@pytest.mark.parametrize("late", ["is still dark", "is held", "answers, with no daemon"])
def test_an_unhold_ends_it_with_no_hand_back(desk, late, hosts):
    desk.hold()
    desk.dead |= {"late"} if late == "answers, with no daemon" else set()
    if late != "is still dark":
        returns(desk)
    desk.carry_out("unhold", hosts=hosts, resume=True)
    desk.restart()
    desk.dead.clear()
    returns(desk)
    assert desk.held == ({"hv00", "hv01"} if hosts else set()) and not desk.state.handback.warrants


def test_an_unhold_of_another_host_leaves_it(desk):
    desk.hold()
    desk.carry_out("unhold", hosts=["hv00"], resume=True)
    returns(desk)
    assert desk.held == {"hv01", "late"}


@pytest.mark.parametrize("late", ["is held", "has no daemon"])
def test_the_release_ends_it_for_a_host_that_the_database_knows(desk, late):
    desk.hold()
    desk.daemons["late"] *= late == "is held"
    desk.dead |= {"late"} if late == "has no daemon" else set()
    returns(desk)
    desk.decide(requests.Close())
    desk.release(compared=desk.state.index)
    assert desk.finish().left == {} and not desk.held and not desk.state.handback.warrants


@pytest.mark.parametrize("when", ["before the release", "in standby"])
def test_a_host_that_the_database_lacks_stays_held(desk, when):
    desk.hold()
    desk.decide(requests.Close())
    compared = desk.state.index
    if when == "before the release":
        returns(desk)
    desk.release(compared=compared)
    assert list(desk.finish().left) == ["late"]
    returns(desk)
    assert desk.held == {"late"}


def test_neutrons_server_may_still_be_started_on_a_host_that_returned_and_is_left_out(desk):
    desk.daemons["late"] = "neutron-server"
    desk.hold()
    returns(desk)
    desk.hand_back(kept=["late"])
    assert "late" in desk.finish().left and not desk.warrant_of("late")


@pytest.mark.parametrize("fault", [{"store": "other"}, {"generation": 1 << 40}, {"index": 0}, "expired"])
def test_the_store_takes_only_a_plans_own_warrants_and_only_in_time(desk, fault):
    file = to_hold(desk)
    if fault == "expired":
        file.approve(KEY, desk.state.at - 1)
    else:
        file.warrants = [sign(replace(contents(file.warrants[0], Warrant), **fault), KEY)]
    refusal = desk.decide(requests.Apply(approvals=file.approvals, warrants=file.warrants))
    assert refusal.code == ("plan-lapsed" if fault == "expired" else "bad-plan") and not desk.state.handback.warrants


def test_a_plan_that_has_lost_its_warrants_is_not_approved(desk):
    (file := to_hold(desk)).check_approved()
    with pytest.raises(Refused, match="changed after"):
        replace(file, warrants=msgspec.UNSET).check_approved()


@pytest.mark.parametrize("was_held", [False, bug(True, "held-then-dark-gets-no-warrant", Refused)])
def test_a_host_that_went_dark_gets_a_warrant_whether_or_not_it_was_held(was_held):
    desk = Incident(2)
    if not was_held:
        desk.held.remove("hv01")
        desk.tell("hv01")
    desk.cut("hv01")
    desk.carry_out("hold")
    assert list(desk.state.handback.warrants) == ["hv01"]
