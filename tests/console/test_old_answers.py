"""Answers that change while `status` does not. See journal/bugs/console-keeps-old-answers.md."""

from playwright.sync_api import expect

from rollcall.model import views
from tests.api.scripted import status
from tests.console.test_browser import item, page

__all__ = ["page"]


def let_pass(page, seconds):
    """On the clock by which answers age. No timer fires early."""
    page.evaluate(
        "ms => { const now = performance.now.bind(performance); performance.now = () => now() + ms; }", seconds * 1000
    )


def test_the_same_search_asks_again(page, replicas):
    replicas.script(search=[])
    page.add_init_script("performance.now = () => 0")  # No answer expires.
    page.goto("#/search?text=10.0.0.5")
    expect(page.get_by_text("Nothing has that id")).to_be_visible()
    replicas.script(search=[views.Reading(kind="ip", id="10.0.0.5", within=name, state="reserved") for name in "st"])
    page.keyboard.type("/10.0.0.5\n")
    expect(page.locator("main")).to_contain_text("reserved")


def test_an_open_queue_is_read_again_and_is_not_up_to_date_until_then(page, replicas):
    replicas.script(queue=[])
    page.goto("#/queue")
    expect(page.get_by_text("Nothing to decide.")).to_be_visible()
    replicas.script(queue=[item("Unused reservations")])
    let_pass(page, 600)
    expect(page.get_by_text("Unused reservations")).to_be_visible()
    page.route("**/v1/queue-page*", lambda route: None)
    let_pass(page, 600)
    expect(page.locator("footer")).to_contain_text("catching up")


def test_a_read_that_an_outage_failed_does_not_rest(page, replicas):
    held = []
    page.add_init_script("performance.now = () => 0")
    page.route("**/v1/queue-page*", lambda route: route.continue_() if held else held.append(route))
    with page.expect_request("**/v1/queue-page*"):
        page.goto("#/queue")
    replicas.script(status=status(stale=True))
    expect(page.locator("footer")).to_contain_text("Not confirmed")
    let_pass(page, 30)
    held[0].fulfill(status=503, json={"message": "No replica could answer"})
    expect(page.locator("main")).to_contain_text("No replica could answer")
    replicas.script(status=status())
    let_pass(page, 5)
    expect(page.get_by_text("Rack r2: no answer")).to_be_visible()


def test_a_search_jumps_to_its_one_match_only_on_a_new_answer(page, replicas):
    first, second = (views.Reading(kind="vm", id=id, state="live", fields={"name": "web"}) for id in ("one", "two"))
    replicas.script(search=[first])
    page.goto("#/search?text=web")
    page.wait_for_url("**/#/explain?kind=vm&id=one")
    expect(page.get_by_role("heading", name="Search: web")).to_have_count(0)  # Drawing the next page moves the focus.
    replicas.script(search=[first, second])
    page.keyboard.type("/web\n")
    expect(page.get_by_role("link", name="two")).to_be_visible()
    assert page.url.endswith("#/search?text=web")


def test_a_list_shows_values_that_equal_the_id(page, replicas):
    fields = {"vm": "2", "project": "2", "vcpus": "2"}
    replicas.script(search=[views.Reading(kind="vm", id=id, state="live", fields=fields) for id in "23"])
    page.goto("#/search?text=2")
    expect(page.locator("tbody tr").first.locator(".pair")).to_have_text(["project 2", "vcpus 2"])
