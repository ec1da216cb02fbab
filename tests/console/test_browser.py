"""The console in Chromium, through the proxy and the real API, over scripted stores."""

import pytest
from playwright.sync_api import expect

from rollcall.common.display import clock
from rollcall.model import views
from tests.api.scripted import hang, status

NASTY = "<img src=x onerror=alert(1)> & \"'#?%/ é"


def host(name, rack="r1", state="covered", **more):
    return views.HostView(host=name, kind="hypervisor", rack=rack, status=state, fenced=state == "covered", **more)


def item(title, **more):
    fields = {"id": "silent:r2", "cause": "silent", "evidence": [], "blocks": [], "weight": 1, "commands": []}
    return views.QueueItem(title=title, **fields | more)


@pytest.fixture
def page(visit, console, replicas):
    replicas.script(hosts=[host("h1"), host("h2"), host("dark", "r2", "silent")], queue=[item("Rack r2: no answer")])
    return visit(console)


def polls(page, count):
    for _ in range(count):
        page.wait_for_event("requestfinished", lambda request: request.url.endswith("/status"))


def test_the_map_follows_the_store(page, replicas):
    page.goto("")
    expect(page.locator(".rack b")).to_have_text(["r2", "r1"])  # Trouble comes first.
    expect(page.get_by_label("r2: 1 silent")).to_be_visible()
    expect(page.get_by_text("Rack r2: no answer")).to_be_visible()
    replicas.script(hosts=[host("h1"), host("h2"), host("dark", "r2")], queue=[])
    replicas.script(status=status(cloud="complete", hosts={"expected": 3, "covered": 3}))
    expect(page.locator(".rack .covered")).to_have_count(3)
    expect(page.get_by_role("heading", name="Cloud complete")).to_be_visible()
    expect(page.get_by_text("Nothing to decide.")).to_be_visible()


def test_costly_reads_wait_for_a_change(page, replicas):
    asked = []
    page.on("request", lambda request: asked.append(request.url.rpartition("/")[2].partition("?")[0]))
    replicas.script(status=status(settled=False, phase="rebuilding"))
    page.goto("")
    polls(page, 2)
    assert "queue-page" not in asked
    replicas.script(status=status())
    expect(page.get_by_text("Rack r2: no answer")).to_be_visible()
    replicas.script(status=status(index=9999))
    polls(page, 3)
    assert asked.count("queue-page") == 1 and not {"diff", "list"} & set(asked)
    replicas.script(queue=[])  # A release shows in the audit log, and not in status.
    replicas.script(audit=[views.AuditRecord(index=5, at=1, kind="decision", who="me", what="Released")])
    expect(page.get_by_text("Nothing to decide.")).to_be_visible()


def test_search_leads_to_explain_by_keyboard_and_the_address_keeps_it(page, replicas):
    reading = views.Reading(kind="ip", id="10.0.0.5", within=NASTY, state="unknown", reason="conflict")
    replicas.script(search=[reading], explain=views.Explanation(reading=reading, because="reports disagree"))
    page.goto("#/hosts")
    page.get_by_role("link", name="h2").focus()
    replicas.script(hosts=[host("h1", vms=77), host("h2")], status=status(changed_index=9))
    expect(page.get_by_role("link", name="77")).to_be_visible()
    expect(page.get_by_role("link", name="h2")).to_be_focused()
    page.keyboard.type("/10.0.0.5\n")
    expect(page.get_by_text("reports disagree")).to_be_visible()
    page.reload()
    expect(page.get_by_text("unknown (conflict)")).to_be_visible()
    assert {ref.within for (ref,) in replicas.got("explain")} == {NASTY}
    page.go_back()
    expect(page.get_by_role("heading", name="Hosts")).to_be_visible()


def test_users_text_stays_text_on_every_page(page, replicas):
    text = NASTY + "\u202e"
    reading = views.Reading(kind="vm", id=text, state="live", fields={"name": text, "host": text, "constructor": "c"})
    claim = views.ClaimView(source=f"agent:{text}", table="vms", fields=reading.fields, current=True, role="claim")
    changed = [views.Difference(kind="vm", id=text, project=text, change="created", after=reading.fields)]
    replicas.script(
        hosts=[host(text, text, detail=text)],
        scopes=[views.ScopeView(scope=text, state="open", because=text, waiting_for=[text])],
        queue=[item(text, evidence=[text], blocks=[text], commands=[text])],
        audit=[views.AuditRecord(index=1, at=1, kind="decision", who=text, what=text, why=text)],
        explain=views.Explanation(reading=reading, because=text, claims=[claim], waiting_for=[text], hint=text),
        search=[reading, reading],
        listing=views.Listing(total=1, readings=[reading]),
        diff=views.Diff(index=1, totals={"vm": {}}, projects={text: {"vm created": 1}}, differences=changed),
    )
    pages = "queue hosts scopes audit changes changes?project=p search?text=x list explain?kind=vm&id=v"
    for name in ["", *pages.split()]:
        page.goto(f"#/{name}")
        page.reload()
        expect(page.locator("main")).to_contain_text(NASTY + "\\u202e")
        expect(page.locator("main img")).to_have_count(0)


def test_an_empty_store_says_what_to_do(page, replicas):
    replicas.script(status=status(phase="empty", settled=False, cloud="blocked", hosts={}), hosts=[])
    page.goto("")
    expect(page.get_by_text("No rebuild has been ordered.")).to_be_visible()
    expect(page.get_by_text("No host is known yet.")).to_be_visible()


def test_no_quorum_and_no_connection_are_plain_to_see_and_pass(page, replicas):
    page.goto("")
    expect(page.locator(".rack")).to_have_count(2)
    alone = views.ReplicaView(replica=0, role="follower", term=1, leader=None, serving=False, waiting_for="replica 2")
    replicas.script(status=status(stale=True, replica=alone))
    expect(page.get_by_role("alert")).to_contain_text("It waits for: replica 2")
    expect(page.locator("body.stale .rack")).to_have_count(2)
    page.get_by_role("link", name="Scopes", exact=True).click()
    expect(page.get_by_text("This needs a quorum.")).to_be_visible()
    replicas.stop()
    expect(page.get_by_role("alert")).to_contain_text("Not connected to the store.")
    replicas.script(status=status(), scopes=[views.ScopeView(scope="rack:r1", state="open")])
    replicas.start(1)
    expect(page.get_by_role("link", name="rack:r1")).to_be_visible()
    expect(page.get_by_role("alert", include_hidden=True)).to_be_empty()


def test_a_page_that_is_revisited_without_the_store_tells_its_own_age(page, replicas):
    conflict = views.Reading(kind="vm", id="v", state="unknown", reason="conflict")
    replicas.script(explain=views.Explanation(reading=conflict, because="reports disagree"))
    page.clock.set_fixed_time(opened := 1_800_000_000)
    page.goto("#/explain?kind=vm&id=v")
    expect(page.get_by_text("reports disagree")).to_be_visible()
    expect(page.get_by_text("It has no item")).to_be_visible()
    page.get_by_role("link", name="Hosts", exact=True).click()
    page.clock.set_fixed_time(opened + 600)
    replicas.script(status=status(changed_index=9, index=99))
    expect(page.locator("footer")).to_contain_text("index 99")
    polls(page, 2)
    replicas.stop()
    expect(page.get_by_role("alert")).to_contain_text("This page was read at")
    page.go_back()
    expect(page.get_by_text("reports disagree")).to_be_visible()
    expect(page.get_by_role("alert")).to_contain_text(f"This page was read at {clock(opened)}, and is out of date.")
    expect(page.locator("footer")).to_have_text(f"Not confirmed · this page is from {clock(opened)}")


def test_a_read_that_is_under_way_does_not_make_the_old_answer_current(page, replicas):
    page.goto("#/hosts")
    expect(page.get_by_role("link", name="h2")).to_be_visible()
    with page.expect_request("**/v1/hosts"):
        replicas.script(hosts=hang, status=status(changed_index=9))
    polls(page, 2)
    assert "up to date" not in page.locator("footer").inner_text()


@pytest.mark.parametrize("request_of_the_poll", ["status", "audit"])
def test_a_store_that_stops_within_a_poll_shows_at_once_however_far_down(page, replicas, request_of_the_poll):
    replicas.script(hosts=[host(f"h{n}") for n in range(200)])
    page.goto("#/hosts")
    page.get_by_role("link", name="h199").scroll_into_view_if_needed()
    expect(page.locator("footer")).to_contain_text("up to date")
    ended = []
    page.on("requestfailed", lambda request: ended.append(request.url))
    page.on("response", lambda response: response.ok or ended.append(response.url))
    replicas.script(**{request_of_the_poll: hang})
    expect(page.get_by_text("The store is not answering.")).to_be_in_viewport()
    assert not ended  # It did not wait for a request to fail.
    expect(page.get_by_role("heading", name="Hosts")).not_to_be_in_viewport()
    expect(page.locator("footer")).to_contain_text("Not confirmed")


def test_a_lone_replicas_empty_memory_replaces_nothing(page, replicas):
    page.goto("")
    expect(page.locator(".rack")).to_have_count(2)
    replicas.script(status=status(stale=True, phase="empty", settled=False, cloud="blocked", hosts={}))
    expect(page.get_by_role("alert")).to_contain_text("No quorum.")
    expect(page.get_by_role("heading", name="Cloud open")).to_be_visible()
    expect(page.locator("main")).not_to_contain_text("rebuild")
