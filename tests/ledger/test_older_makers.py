"""See journal/bug-power-cut-credits-another-request.md. `a` has a VM that a lost request made."""

import pytest

from rollcall.model import requests
from rollcall.model.tables import COLUMNS
from rollcall.replica.ledger import entries
from rollcall.replica.ledger.proofs import port_id
from tests.ledger.desk import new_id, rows
from tests.ledger.test_grants import IP, advance, cloud, come_back, new_term, obey, said, sent
from tests.ledger.test_lost_history import ending, restored

VM = new_id("web")


def report_the_vm(desk, **reported):
    cells = {"vm": VM, "port": port_id(VM), "host": "a", "subnet": "s", "ip": IP, "power": "running"}
    cells |= {"vcpus": "2", "ram_mb": "1024"} | reported
    desk.connect("a")
    desk.report("a", rows(**{t: [{c: cells.get(c, "") for c in COLUMNS[t]}] for t in ("vms", "ports", "ips")}))


def after_a_restore():
    advance(desk := restored())
    return desk


def cut_the_power(desk, **reported):
    new_term(desk, "cold")
    desk.restart()
    report_the_vm(desk, **reported)
    come_back(desk, "b", "sw", "st")
    desk.run(12)


@pytest.mark.parametrize("is_known", [True, False], ids=["reported before", "reported after"])
@pytest.mark.parametrize("terms", [{"subnet": "wide"}, {"vcpus": 3}, {"ram_mb": 1}, {"host": "b"}])
def test_a_later_request_that_is_open_through_a_power_cut_is_not_credited_with_it(terms, is_known):
    desk = after_a_restore()
    if is_known:
        report_the_vm(desk)
    other = desk.ask("web", **terms)
    cut_the_power(desk)
    assert said(desk, other) == "uncertain made-before"
    assert ending(desk) == ("uncertain", "made-before")


def test_nor_by_a_new_store_that_has_reserved_for_it():
    desk = cloud("sw")
    other = desk.ask("web", vcpus=3, host="b", ip=IP)
    sent(desk, "sw")
    cut_the_power(desk, subnet="t", ip="10.9.0.7")
    assert said(desk, other) == "uncertain made-before"


def test_if_the_vm_is_as_it_asked_the_maker_is_still_not_refused():
    desk = after_a_restore()
    other = desk.ask("web")
    cut_the_power(desk)
    assert said(desk, other) == f"created {IP}"
    assert ending(desk, host="a") == ("uncertain", "history-lost")


def test_nor_is_the_maker_refused_while_the_other_is_open_and_its_host_is_silent():
    desk = after_a_restore()
    desk.ask("web", vcpus=3)
    assert ending(desk) == ("uncertain", "history-lost")


def test_a_vm_that_this_history_has_ordered_is_its_own_although_it_has_another_size():
    desk = cloud("sw")
    request = desk.ask("web", host="a", ip=IP)
    obey(desk, "sw", sent(desk, "sw"))
    sent(desk, "a")
    cut_the_power(desk, vcpus="3")
    assert said(desk, request) == f"created {IP}"
    assert ending(desk, vcpus=3) == ("refused", "vm-exists")


def test_an_older_log_keeps_its_answer():
    desk = after_a_restore()
    report_the_vm(desk)
    other = requests.Provision(request="other", vm=VM, subnet="s", vcpus=3, ram_mb=1024)
    desk.commit(entries.Ask(other, wary=True))
    cut_the_power(desk)
    assert said(desk, other) == f"created {IP}"


@pytest.mark.parametrize("story", ["all vouch", "a is silent", "sw is silent", "an early advance", "a has the VM"])
def test_a_rival_of_an_open_request_is_refused_only_once_every_agent_has_vouched(story):
    """See journal/bug-rival-after-a-power-cut.md."""
    desk = cloud("sw")
    desk.ask("web", host="a", ip=IP)
    sent(desk, "sw")
    new_term(desk, "cold")
    if story == "an early advance":
        advance(desk)
    come_back(desk, *(host for host in ("a", "b", "sw", "st") if story != f"{host} is silent"))
    if story == "a has the VM":
        report_the_vm(desk, vcpus="3")
    assert said(desk, desk.ask("web", vcpus=3)).startswith("refused" if story == "all vouch" else "uncertain")
