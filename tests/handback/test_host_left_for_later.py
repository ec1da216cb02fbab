"""A host that was silent during the hand-back answers again."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries.queue import queue
from tests.handback.incident import DAEMON, SUBNET, Incident
from tests.handback.test_compare import findings
from tests.ledger.desk import host_row, rows, vm
from tests.ledger.plain import PLACES, guest, listed
from tests.sim.truth import merged
from tests.standby.nights import Nights


def test_the_queue_names_an_option_that_releases_it():
    desk = Incident(2)
    desk.cut("hv01")
    desk.hand_back()
    desk.finish()
    desk.connect("hv01")
    desk.work(10)
    (item,) = (item for item in queue(desk.world) if item.id == "not-handed-back")
    told = " ".join([*item.evidence, *item.commands])
    assert any(option in told for option in ("--backup", "--repair"))


def test_a_right_database_with_an_unseen_address_matches_in_standby():
    database = merged({"subnets": PLACES["subnets"]}, listed(1))
    desk = Nights(database)
    desk.join("a", guest(1, "a"), made_up=True)
    desk.join("b")
    desk.settle()
    desk.run(3)
    assert findings(desk, desk.base, database) == {}

    desk.report("a", guest(2, "a"))  # Newer than the store's backup.
    desk.run(3)
    database = merged(database, listed(2))
    assert findings(desk, desk.base, database) == {}
    assert findings(desk, desk.base, database | {"ips": listed(2)["ips"]}) == {"ip 10.0.0.1": "unknown"}
    moved = rows(ips=[{"subnet": "front-v4", "ip": f"10.0.0.{n}", "port": "port-2"} for n in (1, 2)])
    assert findings(desk, desk.base, database | moved) == {"ip 10.0.0.1": "unknown"}


def test_a_later_hand_back_takes_a_reserved_address_only_as_the_store_has_it():
    desk, deleted = Incident(2), vm("deleted", "hv00", ip="10.0.0.9")
    desk.tell("hv00", deleted)
    desk.tell("hv00", removed=deleted)
    desk.cut("hv01")
    desk.hand_back()
    desk.finish()
    desk.connect("hv01")
    desk.work(10)
    desk.decide(requests.Close(generation=desk.next_generation()))
    desk.work(3)
    desk.settle()
    site = rows(hosts=map(host_row, desk.daemons), subnets=[SUBNET])
    database = merged(site, *(vm(f"on-{host}", host) for host in desk.daemons))
    assert findings(desk, database, {"ips": deleted["ips"]}) == {}
    assert findings(desk, database, deleted) == {"vm deleted": "unknown", "port deleted-port": "unknown"}
    for ip in ("10.0.0.9", "10.0.0.10"):
        assert findings(desk, database, rows(ips=[{"subnet": "s", "ip": ip, "port": "other"}])).keys() >= {f"ip {ip}"}


@pytest.mark.parametrize("when", ["before the comparison", "before the release", "during it"])
def test_a_host_that_answers_after_the_comparison_is_named_and_not_released(when):
    desk = Incident(2, dark=["late"])
    desk.daemons["late"] = DAEMON

    def returns_if(now):
        if now == when:
            desk.held.add("late")
            desk.connect("late")
            desk.tell("late")
            desk.work(2)

    desk.decide(requests.Close())
    returns_if("before the comparison")
    compared = desk.state.index
    returns_if("before the release")
    desk.release(compared=compared)
    returns_if("during it")
    left, is_late = desk.finish().left, when != "before the comparison"
    assert ("answered only after" in left.get("late", "")) == ("late" in desk.held) == is_late


def test_so_is_one_whose_daemon_runs_free_and_the_scheduler_leaves_it_out():
    desk = Incident(2, dark=["late"])
    desk.daemons["late"] = DAEMON
    desk.decide(requests.Close())
    compared = desk.state.index
    desk.connect("late")
    desk.tell("late")
    desk.release(compared=compared, control_plane="script")
    assert "late" in desk.progress.duties.to_close


def test_a_dark_host_that_returns_during_the_release_has_its_daemon_held():
    desk = Incident(2, dark=["late"])
    desk.daemons["late"] = DAEMON
    desk.decide(requests.Close())
    desk.release(compared=desk.state.index)
    desk.connect("late")
    desk.tell("late")
    assert "late" in desk.finish().left
    assert "late" in desk.held


@pytest.fixture
def dark():
    desk = Incident(2, dark=["late"])
    desk.daemons["late"] = DAEMON
    desk.decide(requests.Close())
    return desk


def returns(desk):
    desk.connect("late")
    desk.tell("late")


def test_so_has_one_that_returns_just_before_it(dark):
    compared = dark.state.index
    returns(dark)
    dark.release(compared=compared)
    assert "late" in dark.finish().left and dark.held == {"late"}


@pytest.mark.parametrize("then", ["standby", "--stay", "a restart of the store", "--cancel", "the next rebuild"])
def test_so_has_one_that_returns_at_any_later_time(dark, then):
    dark.release(compared=dark.state.index, stay=then in ("--stay", "--cancel"))
    dark.finish()
    if then == "a restart of the store":
        dark.restart()
    elif then == "--cancel":
        dark.decide(requests.Reopen())
    elif then == "the next rebuild":
        dark.decide(requests.Close(generation=dark.next_generation()))
    returns(dark)
    dark.work(2)
    assert dark.held == {"late"}


def test_a_later_hand_back_releases_it_for_good(dark):
    dark.release(compared=dark.state.index)
    dark.finish()
    returns(dark)
    dark.work(2)
    dark.decide(requests.Close(generation=dark.next_generation()))
    dark.work(3)
    dark.release(compared=dark.state.index)
    assert dark.finish().left == {} and not dark.held and not dark.state.handback.warrants


def test_one_whose_daemon_has_yet_to_start_is_still_left_for_later(dark):
    dark.release()
    dark.dead.add("late")
    returns(dark)
    assert "late" in dark.finish().left
    dark.dead.clear()
    dark.work(2)
    assert dark.held == {"late"}


@pytest.mark.parametrize("why", ["--except", "it has changed", "it fell silent"])
def test_a_held_host_that_is_left_is_held_again_if_its_daemon_starts_anew(why):
    desk = Incident(2)
    desk.decide(requests.Close())
    compared = desk.state.index
    if why == "it has changed":
        desk.stop_vm("hv01")
    desk.release(kept=["hv01"] * (why == "--except"), compared=compared)
    if why == "it fell silent":
        desk.cut("hv01")
    assert list(desk.finish().left) == ["hv01"]
    desk.held.clear()
    desk.connect("hv01")
    desk.work(2)
    assert desk.held == {"hv01"}


def test_neutrons_server_may_be_started_on_a_host_that_is_left_out():
    desk = Incident(1, others={"control": "neutron-server"})
    desk.hand_back(kept=["control"])
    assert "control" in desk.finish().left and not desk.warrant_of("control")


def test_the_queue_begins_with_a_daemon_that_its_agent_cannot_hold(dark):
    dark.release(compared=dark.state.index)
    dark.finish()
    returns(dark)
    assert (first := queue(dark.world)[0]).cause == "not-held" and f"late: {DAEMON}." in first.evidence
    dark.work(2)
    assert "not-held" not in [item.cause for item in queue(dark.world)]


@pytest.mark.parametrize("then", ["it answers", "it is excepted", "it falls silent"])
def test_a_daemon_that_runs_when_the_release_is_signed_is_watched_or_left_for_later(then):
    desk = Incident(2)
    desk.held.remove("hv01")
    desk.tell("hv01")
    if then == "it falls silent":
        desk.cut("hv01")
    desk.hand_back(kept=["hv01"] * (then == "it is excepted"), control_plane="script", watch_s=0)
    assert desk.progress.duties.to_close == ["hv00", "hv01"]
    opened = []
    while duties := desk.progress.duties:
        assert desk.state.handback.released >= {*duties.to_open}
        opened += duties.to_open
        desk.decide(requests.ControlPlaneSays(release=duties.release, closed=True, opened=duties.to_open))
        desk.work(1)
    assert ("hv01" in opened) == (then == "it answers") != ("hv01" in desk.progress.left)
    desk.connect("hv01")
    desk.work(2)
    assert desk.held == set(desk.progress.left)


def test_a_dark_host_that_returns_while_the_database_is_restored_has_its_daemon_held(dark):
    dark.hold()
    returns(dark)
    dark.work(10)
    assert dark.held >= {"late"}
