"""The console and the report in Chromium, over a real ledger's answers."""

import re

import msgspec
import pytest
from playwright.sync_api import expect

from rollcall.cli import recovery_report as report
from rollcall.model.requests import Assign, Assignment, Close, QueueQuery, Retire
from rollcall.model.views import AuditRecord, Listing, Reading
from rollcall.replica.queries import diff, explain, item_names, queue, search, status
from rollcall.replica.queries.queue import troubles
from tests.handback.incident import Incident
from tests.ledger.desk import Desk, host_row, merged, new_id, rows, vm
from tests.report.test_report import serving

WEB, HIDDEN, PROJECT = new_id("web"), new_id("hidden"), "9f1c" * 8
ITEM = item_names.key(f"conflict:vm {WEB}")
MANY = 450
# Those in a table that lie on two lines. An id may be too long for its cell, but no word or date is.
BROKEN_WORDS = """() => {
  const texts = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT), range = new Range(), broken = [];
  for (let text; (text = texts.nextNode()); ) {
    if (!text.parentElement.closest("td")) continue;
    for (const word of text.data.matchAll(/(?<![^ ])([a-z]{2,12}|[0-9:-]{8,10})(?![^ ,.])/gi)) {
      range.setStart(text, word.index);
      range.setEnd(text, word.index + word[0].length);
      if (range.getClientRects().length > 1) broken.push(word[0]);
    }
  }
  return broken;
}"""


def web(host, power):
    return rows(
        vms=[{"vm": WEB, "host": host, "name": "web-1", "project": "shop", "vcpus": "2", "power": power}],
        ports=[{"port": "nic", "host": host, "vm": WEB, "mac": "fa:16:3e:00:0a:bc"}],
        ips=[{"subnet": "near", "ip": "10.0.0.5", "port": "nic", "host": host}],
        attachments=[{"volume": "disk", "vm": WEB, "host": host}],
    )


@pytest.fixture
def client(replicas):
    backup = rows(
        hosts=[host_row("a"), host_row("b"), host_row("st"), host_row("dark", "r2")],
        subnets=[
            {"subnet": "near", "network": "n", "cidr": "10.0.0.0/24", "racks": "r1"},
            {"subnet": "wide", "network": "n", "cidr": "10.1.0.0/24"},
        ],
        vms=[{"vm": HIDDEN, "host": "dark", "name": "payroll", "project": PROJECT}],
    )
    desk = Desk(backup)
    many = rows(vms=[{"vm": f"v{n}", "host": "b", "project": "large"} for n in range(MANY)])
    desk.join("a", web("a", "running"), vm("one", "a", ip="10.0.0.6", subnet="near"))
    desk.join("b", merged(web("b", "stopped"), many), vm("other", "b", ip="10.0.0.6", subnet="near"))
    desk.join("st", rows(volumes=[{"volume": "disk", "host": "st"}]))
    desk.settle()
    desk.run(11)
    desk.decide(Assign(items=[Assignment(item=ITEM, assignee="<b>ana</b>", note="waiting")]))

    def answering(query):
        async def answer(*arguments):
            return query(desk.world, *arguments)

        return answer

    client = serving(replicas, desk)
    replicas.script(hosts=status.hosts(desk.world), diff=answering(diff.diff))
    replicas.script(
        explain=answering(explain.explain), search=answering(search.search), queue_page=answering(queue.page)
    )
    return client


@pytest.fixture
def page(visit, console, client):
    return visit(console)


def section(page, title):
    return page.locator("section", has=page.get_by_role("heading", name=title, exact=True))


def test_the_overview_says_what_a_dark_rack_holds_up_and_explains_its_words(page):
    page.goto("")
    holdup = page.locator(".holdup")
    expect(holdup).to_contain_text("Rack r2 (1 hosts): no answer")
    expect(holdup).to_contain_text("It holds up 4 blocked scopes: cloud, rack:r2, subnet:near, subnet:wide.")
    expect(holdup).to_contain_text("It keeps 1 open scope from being complete.")
    for meaning in ("A scope is a rack", "Fenced: the old controller", "Covered: it has also answered"):
        expect(page.get_by_text(meaning)).to_be_in_viewport()


def test_a_vm_in_conflict_shows_both_sides_what_it_has_and_its_queue_item(page):
    page.goto(f"#/explain?kind=vm&id={WEB}")
    sides = section(page, "What each side says")
    expect(sides.locator("th")).to_have_text(["Field", "Reported by b", "Reported by a"])
    expect(sides.locator("mark")).to_have_text(["b", "a", "stopped", "running"])
    expect(sides.get_by_text("disputed")).to_have_count(2)
    expect(section(page, "Fields")).to_have_count(0)
    expect(section(page, "Volumes, ports and addresses").get_by_role("link")).to_have_text(["disk", "nic", "10.0.0.5"])
    expect(section(page, "To decide")).to_contain_text(f"rollcall resolve vm {WEB} --keep a")


def test_neither_the_changes_nor_the_report_take_one_side_of_a_conflict(page, client, tmp_path):
    page.goto("#/changes?project=shop")
    now = page.locator("tr", has_text="web-1").locator("td").last
    expect(now).to_contain_text("Not known. Last heard, and not disputed:")
    assert "vcpus" in now.inner_text() and not {"host", "power"} & set(re.findall(r"\w+", now.inner_text()))
    report.write(client, tmp_path / "report.html")
    assert f"<td>{WEB}</td><td>(disputed)</td>" in (tmp_path / "report.html").read_text()


def test_an_address_in_conflict_leads_to_both_vms_and_its_queue_item(page):
    page.goto("#/explain?kind=ip&id=10.0.0.6&within=near")
    expect(section(page, "What each side says").locator("mark")).to_have_text(["other-port", "one-port", "b", "a"])
    expect(section(page, "VMs").get_by_role("link")).to_have_text(["one", "other"])
    expect(section(page, "To decide")).to_contain_text("Address 10.0.0.6 has 2 holders")


def test_a_long_list_is_followed_by_its_cursor(page, replicas):
    async def listing(wanted):
        first = 0 if wanted.cursor == "start" else int(wanted.cursor.rpartition(".")[2])
        last = min(first + wanted.limit, MANY)
        shown = [Reading(kind="vm", id=f"v{n}", state="live") for n in range(first, last)]
        return Listing(total=MANY, readings=shown, index=9, next=f"0.{'a' * 16}.{last}" * (last < MANY))

    replicas.script(listing=listing)
    page.goto("#/list?kind=vm")
    for number, first in ((2, "v200"), (3, "v400")):
        page.get_by_role("link", name="Next").click()
        expect(page.locator(".pager")).to_contain_text(f"Page {number} of 3, 450 in all at index 9")
        expect(page.get_by_role("link", name=first, exact=True)).to_be_visible()
    expect(page.get_by_role("link", name="Next")).to_have_count(0)
    expect(page.get_by_text("this list stays as it was on its first page")).to_be_visible()


def test_a_group_of_conflicts_opens_into_its_items(page, monkeypatch):
    monkeypatch.setattr(troubles, "MOST_APART", 0)
    page.goto("#/queue")
    group = page.locator(".item", has_text="have a stopped copy on another: 1")
    expect(group).to_contain_text("rollcall plan conflicts stopped-duplicates --keep running")
    group.get_by_role("link", name="Open").click()
    expect(page.locator(".item h2")).to_have_text([f"VM {WEB} (web-1) is on 2 hosts"])


def test_the_queue_can_be_narrowed_to_a_customer_or_a_colleague(page):
    page.goto("#/queue")
    page.locator(".item").get_by_role("link", name=PROJECT).click()
    expect(page.locator(".item h2")).to_have_text(["Rack r2 (1 hosts): no answer"])
    page.get_by_role("link", name="All items").click()
    page.get_by_role("link", name="<b>ana</b>").click()
    expect(page.locator(".item h2")).to_have_text([f"VM {WEB} (web-1) is on 2 hosts"])
    expect(page.locator(".item")).to_contain_text(f"{ITEM} · Customers: shop · Assigned to <b>ana</b> · waiting")


def test_every_search_gives_the_vm(page):
    for text in ("10.0.0.5", "FA:16:3E:00:0A:BC", WEB.upper(), "shop"):
        page.goto("#/scopes")
        expect(page.get_by_role("heading", name="Scopes")).to_be_visible()
        page.keyboard.type(f"/{text}\n")
        expect(page.locator("main")).to_contain_text("web-1")
        expect(page.locator("main")).to_contain_text(WEB)
    page.keyboard.type("/large\n")
    expect(page.get_by_text("The first 100.")).to_be_visible()
    expect(page.get_by_role("link", name="This project's VMs")).to_have_attribute("href", "#/list?project=large")


def test_every_change_of_a_large_project_can_be_reached(page):
    page.goto("#/changes")
    page.get_by_role("link", name="large").click()
    seen = []
    for number in (1, 2, 3):
        if number > 1:
            page.get_by_role("link", name="Next").click()
        expect(page.get_by_text(f"Page {number} of 3, {MANY} rows in all")).to_be_visible()
        seen += section(page, "Changes").locator("td a").all_inner_texts()
    assert sorted(seen) == sorted(f"v{n}" for n in range(MANY))
    expect(page.get_by_role("link", name="Next")).to_have_count(0)


@pytest.fixture
def written(browser, client, replicas, tmp_path):
    """The report, with counts of changes as long as a large cloud's."""
    changes = {"created": 1_234_567, "changed": 234_567, "gone": 234_567, "unknown": 234_567}
    large = {"totals": {"ip": changes}, "projects": {PROJECT: {f"ip {name}": n for name, n in changes.items()}}}
    replicas.script(diff=msgspec.structs.replace(client.diff(), **large))
    wordy = {"who": "operator", "what": "retire the hosts of a rack, " * 40, "why": "flooded overnight"}
    replicas.script(audit=[AuditRecord(index=1, at=1e9, kind="decision", **wordy)])
    report.write(client, tmp_path / "report.html")
    with browser.new_context(viewport={"width": 390, "height": 800}) as context:
        page = context.new_page()
        page.goto((tmp_path / "report.html").as_uri())
        yield page


def test_every_column_of_the_report_fits_a_phone(written):
    for summary in written.locator("summary").all():
        summary.click()
    expect(written.get_by_role("cell", name=HIDDEN)).to_be_visible()
    assert written.locator("th, td").evaluate_all("all => all.every(e => e.getBoundingClientRect().right <= 390)")
    assert written.evaluate("document.documentElement.scrollWidth") <= 390


@pytest.mark.parametrize("width", [390, 1000])
def test_the_report_breaks_no_short_word_and_no_time(written, width):
    written.set_viewport_size({"width": width, "height": 800})
    for summary in written.locator("summary").all():
        summary.click()
    expect(written.get_by_role("cell", name="operator", exact=True).first).to_be_visible()
    assert written.evaluate(BROKEN_WORDS) == []


@pytest.mark.parametrize("place", ["hosts", "scopes", "changes", "changes?project=shop", f"explain?kind=vm&id={WEB}"])
def test_every_cell_of_the_console_is_in_view_on_a_phone(page, place):
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(f"#/{place}")
    expect(page.locator("td:visible").first).to_be_visible()
    assert page.locator("td").evaluate_all("all => all.every(e => e.getBoundingClientRect().right <= 390)")
    assert page.evaluate(BROKEN_WORDS) == []


def test_the_printed_report_has_what_is_folded_on_screen(written):
    folded = ["payroll", "subnet:wide", "Best is to restore it"]
    assert [text for text in folded if text in written.locator("body").inner_text()] == []
    written.emulate_media(media="print")
    assert [text for text in folded if text in written.locator("body").inner_text()] == folded


def test_the_changes_say_what_may_be_lost_and_the_overview_what_a_hand_back_blocks(page, replicas):
    desk = Incident(3)
    for host in ("hv01", "hv02"):
        desk.cut(host)
    desk.decide(Retire(hosts=["hv01"]))
    (blocked,) = (item.held["blocked"] for item in queue.queue(desk.world) if item.cause == "silent")
    desk.decide(Close())
    serving(replicas, desk)
    replicas.script(queue_page=queue.page(desk.world, QueueQuery()))
    page.goto("#/changes")
    expect(page.locator("main")).to_contain_text("VMs of retired hosts that are found nowhere else: 1.")
    page.goto("#/")
    expect(page.locator(".holdup")).to_contain_text(f"It holds up {blocked} blocked scopes")
    expect(page.locator(".holdup")).to_contain_text("other scope")
