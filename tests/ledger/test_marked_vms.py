"""A VM shows which request made it, whatever has become of its port and volume. See journal/marked-vms.md."""

import pytest

from rollcall.agent.core.pending import for_report
from rollcall.model import requests
from rollcall.model.machine import UNSTARTED
from rollcall.model.pending import of_create
from rollcall.model.request_ids import MADE_WITH, made_with, port_for
from tests.ledger.desk import Desk, host_row, rows
from tests.ledger.test_eras import HOSTS, SUBNETS, answer, cloud, ending, made, ordered, returns, through, wish
from tests.ledger.test_grants import IP

RESTORE = "cold objection advance"
CHANGES = [({}, {"port": "plugged-in-since"}), ({}, {"tables": ("vms",)}), ({"volume": "v"}, {})]
each_change = pytest.mark.parametrize(("terms", "now"), CHANGES, ids=["another port", "no port", "no volume"])
each_id = pytest.mark.parametrize("id", ["ERA-1", "order-77"])


def marked(request, **now):
    return made(request, **now | {MADE_WITH: f"{port_for(request)} {IP}"})


def starts_vms_last(desk):
    desk.report("a", rows(hosts=[host_row("a") | {"starts": "last"}]), rows(hosts=[host_row("a")]))
    return desk


def test_a_new_vm_carries_the_port_and_address_that_its_caller_was_told():
    told = answer(desk := cloud(), wish(desk))
    (vm,) = desk.world.claims.current("vms", (told.vm,))
    assert made_with(vm.row.attributes) == (told.port, told.ip)


@each_id
@each_change
def test_a_lost_request_is_told_of_its_vm_although_that_has_changed(id, terms, now):
    request = wish(desk := starts_vms_last(cloud()), id, **terms)
    returns(through(desk, RESTORE), marked(request, **now))
    told = answer(desk, request)
    assert (told.outcome, told.host, told.port, told.ip) == ("created", "a", port_for(request), IP)


@each_id
@each_change
@pytest.mark.parametrize(("whose", "outcome"), [("its own", "uncertain"), ("an earlier request's", "created")])
def test_a_create_that_is_still_pending_under_its_vms_id_counts_only_if_it_is_its_own(id, terms, now, whose, outcome):
    request = wish(desk := starts_vms_last(cloud()), id, **terms)
    returns(through(desk, RESTORE), marked(request, **now))
    tables = ("vms", "ports", "ips", *["attachments"] * bool(terms))
    begun = made(request, tables, port="" if whose == "its own" else "of-the-other")
    desk.report("a", pending=for_report([each for each in of_create(begun) if each.table != "vms"]))
    assert ending(desk, request) == outcome


@each_id
@each_change
@pytest.mark.parametrize("why", ["its host may start a VM first", "it never ran"])
def test_unless_its_create_may_have_broken_off(id, terms, now, why):
    request = wish(desk := cloud(), id, **terms)
    if why == "it never ran":
        desk, now = starts_vms_last(desk), now | {"power": "stopped", UNSTARTED: "true"}
    returns(through(desk, RESTORE), marked(request, **now))
    assert ending(desk, request) == "uncertain"


@pytest.mark.parametrize(("host", "at_last"), [(starts_vms_last, "created"), (lambda desk: desk, "uncertain")])
@pytest.mark.parametrize("events", ["", "cold"])
def test_a_new_store_does_not_refuse_the_request_for_which_the_old_one_made_a_vm(host, at_last, events):
    request = wish(desk := host(cloud()), "order-77")
    desk.report("a", vm := marked(request, port="plugged-in-since"))
    if events:
        returns(through(desk, events), vm)
    assert ending(desk, request) == at_last


@pytest.mark.parametrize("exported", [made, lambda request: marked(request, port="plugged-in-since")])
def test_nor_if_only_the_old_ones_export_shows_that_vm(exported):
    request = wish(cloud(), "order-77")
    desk = Desk(rows(hosts=HOSTS) | exported(request))
    for host in HOSTS[1:]:
        desk.join(host["host"], rows(subnets=SUBNETS), rack=host["rack"])
    desk.settle()
    assert ending(desk, request) == "uncertain"
    assert ending(desk, wish(desk, "ERA-rival")) == "refused vm-exists"


def test_a_rival_learns_that_the_vm_is_anothers():
    rival, maker = wish(desk := starts_vms_last(cloud())), wish(desk, "ERA-2")
    returns(through(desk, RESTORE), marked(maker, port="plugged-in-since"))
    assert (ending(desk, rival), ending(desk, maker)) == ("lapsed", "created")


def test_a_request_that_was_open_ends_too():
    request = ordered(desk := starts_vms_last(cloud()), "bind leave")
    returns(through(desk, RESTORE), marked(request, port="plugged-in-since"))
    assert not desk.state.requests.jobs and ending(desk, request) == "created"


@pytest.mark.parametrize("later", ["", "cold"])
def test_after_a_known_loss_a_random_uuid_may_be_on_a_silent_host(later):
    desk = through(cloud(), f"{RESTORE} {later}")
    assert ending(desk, wish(desk)) == "refused vm-id-unproven"
    desk.decide(requests.Attest(hosts=["a"]))
    assert ending(desk, wish(desk, "ERA-2")) == "refused vm-id-unproven"
    assert ending(desk, wish(desk, "ERA-3", vm="")) == "created"


@pytest.mark.parametrize("later", ["", "cold"])
def test_until_every_hypervisor_has_answered_once(later):
    returns(desk := through(cloud(), RESTORE))
    desk.cut("a")
    desk.run(2)
    assert ending(through(desk, later), wish(desk)) == "created"
