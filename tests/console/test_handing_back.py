"""A night in Chromium, over a real ledger's answers."""

import pytest
from playwright.sync_api import expect

from rollcall.model import requests
from rollcall.replica.queries import queue, status
from tests.api import scripted
from tests.handback.incident import Incident
from tests.ledger.desk import vm
from tests.report.test_report import serving
from tests.standby.nights import Nights

BOUND = {"control_plane": "script", "by_evidence": True}


@pytest.fixture
def page(visit, console):
    return visit(console)


@pytest.fixture
def shows(page, replicas):
    def check(desk, title, *texts):
        serving(replicas, desk)
        replicas.script(hosts=status.hosts(desk.world))
        page.goto("")
        expect(page.locator("h1")).to_have_text(title)
        for text in texts:
            expect(page.locator("main")).to_contain_text(text)

    return check


def test_each_stage_can_be_followed(page, shows):
    desk, due = Incident(), page.locator(".steps [aria-current]")

    def note(step, state, says):
        desk.decide(requests.NoteRecovery(database="tables", machine="<b>m", step=step, state=state, says=says))

    note("seal", "asking", "Is it true?")
    shows(desk, "Cloud complete", "Step 4 of 8", "Time left: about 33 min", "last spoke on <b>m")
    expect(due).to_have_text("?Decide whether to seal the subnets waits for a personIs it true?")
    desk.decide(requests.Close())
    note("place", "asking", "Where is that backup?")
    shows(desk, "Handing back", "Step 7 of 8")
    expect(due).to_contain_text("Reload your database")
    desk.release()
    progress = desk.work_until(lambda each: each.released and each.watch_left_s)
    shows(desk, "Handing back", "Step 8 of 8", "Released 1 host of 6", f"In this batch: {progress.batch[0]}", "s left")
    for state, count in {"unfenced": 0, "watched": 4, "released": 1}.items():
        expect(page.locator(f".rack .cell.{state}")).to_have_count(count)
    desk.stop_vm(progress.batch[0])
    stop = desk.finish().stop
    shows(desk, "Hand-back stopped", stop.why, stop.evidence[0], "Held again: ", "Mend the cause", "1 released")
    expect(page.locator(".cell.unfenced")).to_have_count(0)
    assert queue.queue(desk.world)[0].cause == "handback-stopped"


def test_the_end_is_plain(page, shows):
    desk = Incident(dark=["far"])
    desk.hand_back()
    desk.finish()
    shows(desk, "Handed back", "The recovery has ended.", "far: it was never fenced.", "rollcall standby --backup")
    expect(page.locator(".steps .done")).to_have_count(8)
    expect(page.locator(".afterwards")).to_contain_text("Not handed back, and still silent: far.")
    expect(page.locator("main")).not_to_contain_text("One thing is left")


def test_what_is_left_outlasts_the_new_backup(page, shows, replicas):
    desk = Incident(dark=["far"])
    desk.decide(requests.NoteRecovery(database="map", machine="m", step="queue", state="asking", says="", **BOUND))
    shows(desk, "Cloud blocked", "No subnet is sealed.", "Time left: at most ")
    desk.hand_back()
    desk.finish()
    desk.connect("far")
    desk.tell("far")
    shows(desk, "Handed back", "A second repair is due", "rollcall standby --map MAP")
    replicas.script(status=scripted.status(phase="standby", generation=0, handed_back_at=60, backup_taken_at=10**6))
    page.goto("")
    expect(page.locator("h1")).to_have_text("Standing by")
    expect(page.locator(".afterwards")).to_contain_text("rollcall rebuild --replace-backup")
    expect(page.locator("main")).not_to_contain_text("Nobody is fenced")


def test_it_stays_in_sight_once_the_new_backup_has_come(page, replicas):
    replicas.script(status=scripted.status(phase="standby", generation=0, handed_back_at=60, backup_taken_at=61))
    page.goto("")
    expect(page.locator(".recovery")).to_contain_text("The recovery ended at 1970-01-01 00:01:00Z.")


def test_a_healthy_standby_raises_no_alarm(page, shows):
    desk = Nights(web := vm("web", "a"))
    desk.join("a", web)
    desk.join("b", {})
    desk.roll_call()
    desk.nights(1, web)
    shows(desk, "Standing by", "VMs that would be recovered100%", "2 covered", "Nothing to decide.")
    assert "blocked" not in page.locator("main").inner_text() and not page.locator(".steps").count()
    desk.cut("a")
    shows(desk, "Standing by", "VMs that would be recoverednot known", "Subnets that would closenot known")
