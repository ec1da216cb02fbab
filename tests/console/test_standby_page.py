"""A standby's page in Chromium, over a real ledger's answers."""

import pytest
from playwright.sync_api import expect

from rollcall.replica.queries import readiness
from tests.ledger.desk import vm
from tests.report.test_report import serving
from tests.standby.test_ageing import WEB, cloud

MARKUP = "<img src=x onerror=alert(1)>"


@pytest.fixture
def desk(replicas):
    """A rogue VM comes every other day, and on the last one a host falls silent."""
    desk = cloud(WEB, on_a=WEB)
    for day in range(12):
        desk.report("b", vm(f"{MARKUP}{day}", "b") if day % 2 else {})
        desk.nights(1, WEB)
    desk.cut("a")

    def answering(query):
        async def answer(*arguments):
            return query(*arguments)

        return answer

    serving(replicas, desk)
    replicas.script(
        history=desk.state.standby.samples,
        readiness=answering(lambda bounds: readiness.readiness(desk.copy(), bounds, desk.now)),
        drift=answering(lambda wanted: readiness.drift(desk.copy(), wanted)),
    )
    return desk


@pytest.mark.parametrize("width", [1280, 390])
def test_it_shows_readiness_plots_drift_and_lists_it(visit, console, desk, width):
    page = visit(console)
    page.set_viewport_size({"width": width, "height": 900})
    page.goto("#/standby")
    expect(page.locator("main")).to_contain_text("Not ready")
    expect(page.locator("main")).to_contain_text("It waits for a.")
    chart = page.get_by_role("img", name="rogue: 0 at first, 5 at most, 5 at last")
    line, frame = chart.locator(".line").bounding_box(), chart.bounding_box()
    assert line["width"] >= 0.99 * frame["width"] > 200 and line["height"] >= 0.9 * frame["height"]
    expect(page.get_by_role("link", name=MARKUP)).to_have_count(5)
    assert page.evaluate("document.documentElement.scrollWidth") <= width
    page.get_by_role("link", name="Week").click()
    expect(page.get_by_role("img", name="rogue: 2 at first")).to_be_visible()
    page.get_by_role("link", name="Recent 1").click()
    expect(page.get_by_role("link", name=MARKUP)).to_have_text([f"{MARKUP}11"])
