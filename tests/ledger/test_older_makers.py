"""See journal/bugs/power-cut-credits-another-request.md. `a` has a VM that a lost request made."""

import pytest

from rollcall.model import requests
from rollcall.model.tables import COLUMNS
from rollcall.replica.facts import entries
from rollcall.replica.rules.grants.proofs import port_id
from tests.ledger.desk import new_id, rows
from tests.ledger.test_grants import IP, advance, cloud, come_back, new_term, obey, said, sent
from tests.ledger.test_lost_history import ending, never_heard, restored

VM = new_id("web")
IMPLIED = {"base": {"features": "backing-store"}, "alias": {"alias_of": "v"}}


def report_the_vm(desk, volumes="", **reported):
    cells = {"vm": VM, "port": port_id(VM), "host": "a", "subnet": "s", "ip": IP, "power": "running"}
    cells |= {"vcpus": "2", "ram_mb": "1024"} | reported
    desk.connect("a")
    tables = {t: [{c: cells.get(c, "") for c in COLUMNS[t]}] for t in ("vms", "ports", "ips")}
    if volumes:
        tables["attachments"] = [{"volume": v, "vm": VM, "host": "a"} | IMPLIED.get(v, {}) for v in volumes.split()]
    desk.report("a", rows(**tables))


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


@pytest.mark.parametrize("story", ["all vouch", "a is silent", "sw is silent", "an early advance", "a has the VM"])
def test_a_rival_of_an_open_request_is_refused_only_once_every_agent_has_vouched(story):
    """See journal/bugs/rival-after-a-power-cut.md."""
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


def ask(desk, **terms):
    fields = {"request": f"at-{desk.world.state.index}", "vm": VM, "subnet": "s", "vcpus": 2, "ram_mb": 1024} | terms
    desk.commit(entries.Ask(request := requests.Provision(**fields)))
    return request


def assert_a_rival_is_not_refused(desk):
    desk.restart()
    assert said(desk, ask(desk, vcpus=3)) == "uncertain history-lost"


def test_a_vm_that_is_older_than_the_request_is_not_its_own_although_it_is_as_asked():
    desk = after_a_restore()
    report_the_vm(desk)
    other = ask(desk)
    cut_the_power(desk)
    assert said(desk, other) == "uncertain made-before"


def test_no_rival_is_refused_while_a_host_is_silent_since_a_restore():
    desk = after_a_restore()
    ask(desk)
    assert_a_rival_is_not_refused(desk)


def test_a_rival_is_refused_once_every_agent_has_vouched():
    desk = cloud("sw")
    ask(desk)
    new_term(desk, "cold")
    come_back(desk, "a", "b", "sw", "st")
    rival = ask(desk, vcpus=3)
    assert said(desk, rival) == "refused vm-exists"


def test_a_hypervisor_that_has_never_reported_has_not_vouched():
    desk = never_heard()
    ask(desk)
    new_term(desk, "cold")
    come_back(desk, "b", "sw", "st")
    assert said(desk, ask(desk, vcpus=3)) == "uncertain history-lost"


@pytest.mark.parametrize("is_restored", [True, False])
def test_the_maker_is_not_refused_while_a_host_that_is_not_in_the_copy_is_silent(is_restored):
    """See journal/bugs/rival-has-the-maker-refused.md, also for the next three."""
    desk = restored() if is_restored else cloud("sw")
    advance(desk)
    come_back(desk, "a")
    desk.report("sw", rows(links=[{"host": "sw", "peer": "c"}]))
    ask(desk)
    if is_restored:
        assert_a_rival_is_not_refused(desk)
    else:
        assert said(desk, ask(desk, vcpus=3)) == "refused vm-exists"


@pytest.mark.parametrize("binding", ["comes first", "is gone", "comes once the other has reserved"])
def test_nor_in_a_new_store_if_its_port_has_a_binding(binding):
    desk, bound = never_heard(), rows(ips=[{"subnet": "s", "ip": "10.0.0.77", "port": port_id(VM), "host": "sw"}])
    ask(desk, ip=IP)
    if "reserved" in binding:
        sent(desk, "sw")
    desk.report("sw", bound)
    if binding == "is gone":
        desk.report("sw", removed=bound)
    assert_a_rival_is_not_refused(desk)


def test_nor_if_its_vm_is_reported_once_the_other_has_reserved():
    desk = never_heard()
    ask(desk, ip=IP)
    sent(desk, "sw")
    report_the_vm(desk, subnet="t", ip="10.9.0.7")
    assert_a_rival_is_not_refused(desk)


def test_but_what_the_open_request_has_ordered_leaves_no_doubt():
    desk = cloud("sw")
    ask(desk, host="a")
    obey(desk, "sw", sent(desk, "sw"))
    assert said(desk, ask(desk, vcpus=3)) == "refused vm-exists"
    desk.report("a", sent(desk, "a").rows)
    assert said(desk, ask(desk, vcpus=3)) == "refused vm-exists"


@pytest.mark.parametrize("is_in_the_copy", [False, True])
@pytest.mark.parametrize(
    ("asked", "has"), [("", "v"), ("v", ""), ("v", "w"), ("v", "v w"), ("v", "v"), ("v", "v base alias")]
)
def test_a_request_is_not_credited_with_a_vm_that_has_other_volumes(asked, has, is_in_the_copy):
    """See journal/bugs/credited-despite-a-volume.md, also for the next two."""
    desk = cloud("sw") if is_in_the_copy else after_a_restore()
    other = ask(desk, volume=asked)
    if is_in_the_copy:
        new_term(desk, "cold")
        advance(desk)
    cut_the_power(desk, volumes=has)
    assert said(desk, other) == (f"created {IP}" if has in ("v", "v base alias") and asked else "uncertain made-before")


def test_a_vm_that_this_history_has_ordered_is_its_own_although_it_has_gained_a_volume():
    desk = cloud("sw")
    request = ask(desk, host="a", ip=IP)
    obey(desk, "sw", sent(desk, "sw"))
    sent(desk, "a")
    cut_the_power(desk, volumes="v")
    assert said(desk, request) == f"created {IP}"
