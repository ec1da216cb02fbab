"""Each value is shown as whose it is: the backup's, a host's, or one side's of a conflict."""

import re

import pytest
from playwright.sync_api import expect

from rollcall.cli import recovery_report as report
from rollcall.cli.recovery_report import customers
from rollcall.model import requests, views
from rollcall.replica.queries import diff, explain, lists
from rollcall.replica.queries.accounts import accounts
from tests.handback.test_customers import cloud, guest
from tests.ledger.desk import new_id
from tests.report.test_report import serving


@pytest.fixture
def cells(visit, console, replicas):
    def of_the_vm(desk, project):
        serving(replicas, desk)
        replicas.script(diff=diff.diff(desk.world, project, 9))
        page = visit(console)
        page.goto(f"#/changes?project={project}")
        return page.locator("tr", has=page.get_by_role("link", name="web", exact=True)).locator("td")

    return of_the_vm


@pytest.mark.parametrize("project", ["alpha", "beta"])
def test_both_projects_see_that_a_vm_passed_between_them(cells, project):
    shown = cells(cloud([guest("web", "a", "alpha")], [guest("web", "a", "beta")]), project)
    expect(shown).to_have_text(["vm", "web", "changed", "name alpha-name project alpha", "name beta-name project beta"])


def test_a_lost_vms_last_report_is_not_shown_as_the_backups(cells):
    desk = cloud([guest("web", "a", "alpha")], b=[guest("web", "b", "alpha")])
    desk.cut("b")
    desk.decide(requests.Retire(hosts=["b"]))
    desk.roll_call()
    shown = cells(desk, "alpha")
    expect(shown.nth(3)).to_contain_text("host a")
    expect(shown.nth(4)).to_contain_text("Last heard: host b")


def two_copies():
    return cloud([], [guest("web", "a", "alpha")], [guest("web", "b", "beta")])


@pytest.mark.parametrize("is_cut", [False, True])
def test_no_copy_passes_for_the_vm(visit, console, replicas, is_cut):
    desk = two_copies()
    if is_cut:
        desk.cut("a")
    serving(replicas, desk)
    replicas.script(
        listing=lists.listing(desk.world, requests.Filter(kind="vm")),
        explain=explain.explain(desk.world, requests.Ref(kind="vm", id="web")),
    )
    page = visit(console)
    page.goto("#/list?kind=vm")
    expect(page.locator("tbody")).to_contain_text("disputed: host, name, project")
    expect(page.locator("tbody")).not_to_contain_text(re.compile("alpha|beta"))
    page.get_by_role("link", name="web", exact=True).click()
    expect(page.locator("main")).to_contain_text("Reported by a" + " (not answering)" * is_cut)
    assert {"alpha", "beta"} <= set(page.locator("mark").all_inner_texts())


def test_an_id_that_nobody_names_is_said_to_be_one(visit, console, replicas):
    serving(replicas, desk := cloud([], [guest("web", "a", "alpha")]))
    replicas.script(explain=explain.explain(desk.world, requests.Ref(kind="vm", id="alpha-name")))
    page = visit(console)
    page.goto("#/explain?kind=vm&id=alpha-name")
    expect(page.locator("main")).to_contain_text("No report or backup names any vm by this id.")


def test_an_empty_queue_tells_of_a_conflict_that_is_too_young_for_it(visit, console, replicas):
    desk = cloud([], [guest("web", "a", "alpha")])
    desk.report("b", {"vms": guest("web", "b", "alpha")["vms"]})
    serving(replicas, desk)
    page = visit(console)
    page.goto("#/queue")
    expect(page.locator("main")).to_contain_text(re.compile(r"Nothing to decide.*may yet clear by themselves: 1"))


def test_a_full_list_of_scopes_leads_to_the_others(visit, console, replicas):
    blocks = [f"subnet:s{number}" for number in range(20)]
    item = views.QueueItem(id="x", cause="x", title="Dark", evidence=[], blocks=blocks, weight=1, commands=[])
    replicas.script(queue=[item])
    page = visit(console)
    page.goto("#/queue")
    expect(page.locator("article")).to_contain_text("subnet:s19, … All scopes")


def test_a_changed_address_is_shown_with_its_subnet(cells):
    shown = cells(cloud([], [guest("web", "a", "alpha", "10.0.0.5")]), "alpha")
    expect(shown.page.locator("main")).to_contain_text("10.0.0.5 in s")


@pytest.mark.parametrize("whose", ["customer", "operator"])
def test_a_report_with_long_ids_fits_a_phone(browser, replicas, tmp_path, whose):
    project, out = "9f1c" * 8, tmp_path / "report.html"
    old, new, lost = (guest(new_id(name), host, project) for name, host in zip("xyz", "aab", strict=True))
    desk = cloud([old], [new], [lost])
    desk.cut("b")
    desk.decide(requests.Retire(hosts=["b"]))
    desk.roll_call()
    if whose == "customer":
        customers.write(accounts(desk.world, project).accounts[0], False, out)
    else:
        client, counts = serving(replicas, desk), {f"ip {change}": 1234 for change in diff.CHANGES}
        replicas.script(diff=views.Diff(index=1, totals={}, projects={project: counts}, differences=[]))
        report.write(client, out)
    with browser.new_context(viewport={"width": 390, "height": 800}) as context:
        page = context.new_page()
        page.goto(out.as_uri())
        for summary in page.locator("summary").all():
            summary.click()
        assert (
            page.locator("th, td").evaluate_all("all => Math.max(...all.map(e => e.getBoundingClientRect().right))")
            <= 390
        )
        assert page.evaluate("document.documentElement.scrollWidth") <= 390
