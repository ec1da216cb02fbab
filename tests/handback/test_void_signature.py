"""A new generation, or a restore, in the middle of a release. Its signature can then hold nothing."""

from rollcall.model import requests
from rollcall.replica.queries.queue import queue
from tests.handback.incident import Incident
from tests.handback.test_batches import in_second_batch, passed
from tests.ledger.test_grants import decline, new_term
from tests.ledger.test_grounds import approved, start


def offered(desk):
    return next(item.commands for item in queue(desk.world) if item.id == "handback-stopped")


def advance(desk):
    desk.decide(requests.Epoch(generation=desk.next_generation()))
    desk.work(3)


def restored():
    """To a copy from the first batch's watch. The lost history went on to release hv01."""
    (desk := Incident(3)).hand_back()
    desk.work_until(lambda progress: progress.watch_left_s)
    desk.held.remove("hv01")
    new_term(desk, "cold")
    decline(desk, "hv01", "continuity", desk.state.epoch.generation)
    desk.run(1)
    return desk


def come_back(desk):
    advance(desk)
    for host in desk.daemons:
        desk.connect(host)
    desk.work(3)


def test_the_offered_plan_holds_the_batch_and_the_hand_back_knows_it():
    batch = in_second_batch(desk := Incident())
    advance(desk)
    assert desk.progress.unheld == batch
    start(desk, approved(desk, requests.Goal(goal="hold", hosts=batch)))
    before = offered(desk)
    desk.work(10)
    assert (desk.progress.unheld, desk.held) == ([], set(desk.daemons) - {"hv00"})
    assert (before[0], offered(desk)) == ("rollcall plan hold --unwatched", ["rollcall handback"])


def test_a_restored_store_names_the_hosts_that_its_lost_history_released():
    desk = restored()
    assert (desk.progress.unheld, offered(desk)[0]) == (["hv00", "hv01", "hv02"], "rollcall epoch advance")
    come_back(desk)
    assert desk.progress.unheld == ["hv00", "hv01"]


def test_and_watches_them_before_it_returns_to_standby():
    come_back(desk := restored())
    desk.release(despite=desk.progress.stop.index)
    assert desk.finish().stage == "open" and passed(desk) == [["hv00"], ["hv01", "hv02"]]
