"""A hand-back in Chromium, over a real ledger's answers."""

from playwright.sync_api import expect

from rollcall.model import requests
from rollcall.replica.queries import queue, status
from tests.handback.incident import Incident
from tests.report.test_report import serving


def test_each_stage_can_be_followed(visit, console, replicas):
    desk, page = Incident(), visit(console)

    def shows(title, *texts):
        serving(replicas, desk)
        replicas.script(handback=desk.progress, hosts=status.hosts(desk.world))
        page.goto("")
        expect(page.locator("h1")).to_have_text(title)
        for text in texts:
            expect(page.locator("main")).to_contain_text(text)

    desk.decide(requests.Close())
    shows("Handing back", "Reload your database")
    desk.release()
    progress = desk.work_until(lambda each: each.released and each.watch_left_s)
    shows("Handing back", "Released 1 host of 6", f"In this batch: {progress.batch[0]}", "s left", " released")
    expect(page.locator(".cell.unfenced")).to_have_count(0)
    desk.stop_vm(progress.batch[0])
    stop = desk.finish().stop
    shows("Hand-back stopped", stop.why)
    assert queue.queue(desk.world)[0].cause == "handback-stopped"
    desk = Incident()
    desk.hand_back()
    desk.finish()
    shows("Handed back", "No host is left behind.")
