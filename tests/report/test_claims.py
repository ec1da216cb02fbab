"""The reports state nothing that the ledger does not hold."""

import pytest

from rollcall.cli import recovery_report as report
from rollcall.cli.recovery_report import customers
from rollcall.model import requests
from rollcall.replica.queries import diff, lists
from rollcall.replica.queries.accounts import accounts
from tests.api.scripted import replicas
from tests.handback.test_customers import cloud, guest
from tests.ledger.desk import Desk, host_row, merged, rows
from tests.ledger.test_accounts import SUBNET, bound
from tests.report.test_report import sections, serving
from tests.standby import test_ageing

__all__ = ["replicas"]


@pytest.fixture
def written(replicas, tmp_path):
    def write(desk):
        report.write(serving(replicas, desk), out := tmp_path / "report.html")
        return out

    return write


def test_a_port_that_the_registrar_disputes_is_not_given_as_fact():
    desk = Desk(merged(rows(hosts=[host_row("a"), host_row("sw")]), SUBNET))
    desk.join("a", guest("web", "a", "acme", "10.0.0.5"))
    desk.join("sw", SUBNET, bound(("10.0.0.5", "other")))
    desk.settle()
    for changes in (diff.diff(desk.world, "", 9).differences, accounts(desk.world, "acme").accounts[0].changes):
        assert [(each.change, each.after.get("port")) for each in changes if each.kind == "ip"] == [("unknown", None)]


def test_each_customer_is_told_only_its_own_side_of_what_was_lost():
    desk = cloud([guest("old", "a", "acme", "10.0.0.5")], b=[guest("new", "b", "bolt", "10.0.0.5")])
    desk.cut("b")
    desk.decide(requests.Retire(hosts=["b"]))
    desk.roll_call()
    acme, bolt = accounts(desk.world).accounts
    assert [(each.change, each.before, bool(each.after)) for each in bolt.changes] == [("lost", {}, True)] * 3
    assert [(each.change, each.after) for each in acme.changes] == [("gone", {})] * 3


def test_a_shared_address_counts_once(written):
    def holder(name, host):
        address = {"subnet": "s", "ip": "10.0.0.5", "port": f"{name}-port", "host": host, "shared": "true"}
        return [guest(name, host, "acme"), rows(ips=[address])]

    desk = cloud([], holder("one", "a"), [*holder("two", "b"), guest("web", "b", "acme", "10.0.0.6")])
    assert lists.listing(desk.world, requests.Filter(kind="ip", state="live")).total == 2
    assert "Addresses 2 · · · 2" in sections(written(desk))["found"]


def test_a_standby_is_no_unsettled_rebuild(written):
    page = written(test_ageing.cloud(test_ageing.WEB, on_a=test_ageing.WEB)).read_text()
    assert "stands by" in page and "has not settled" not in page


def test_a_vm_with_a_silent_copy_is_not_placed_on_the_host_that_answers(written):
    desk = cloud([], [guest("web", "a", "acme")], [guest("web", "b", "acme")])
    desk.cut("a")
    assert "web b unreachable" not in sections(written(desk))["unknown"]


def test_a_disputed_project_is_not_given_as_one_sides(written):
    unknown = sections(written(cloud([], [guest("web", "a", "acme")], [guest("web", "b", "bolt")])))["unknown"]
    assert ("acme" in unknown) == ("bolt" in unknown)


def test_the_report_does_not_say_that_nothing_was_lost_before_it_can_tell(written):
    desk = cloud([], b=[guest("web", "b", "acme")])
    for host in "ab":
        desk.cut(host)
    desk.decide(requests.Retire(hosts=["b"]))
    page = written(desk).read_text()
    assert "<b>up to 1</b>VMs lost" in page and "This count is not final" in page


def test_a_customer_is_told_in_words_of_an_address_that_is_in_doubt(tmp_path):
    desk = cloud([], [guest("web", "a", "acme", "10.0.0.5")], [guest("shop", "b", "bolt", "10.0.0.5")])
    customers.write_all(accounts(desk.world), tmp_path)
    assert "We cannot yet confirm which VM has this address." in (tmp_path / "acme.html").read_text()
