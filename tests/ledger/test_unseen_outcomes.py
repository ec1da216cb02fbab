"""A request is told only what the reports have shown, and lets go only of what they name or prove absent."""

import pytest
from msgspec.structs import replace

from rollcall.model import requests
from rollcall.model.machine import NO_TRACE, UNCERTAIN
from rollcall.model.protocol.agent import Holding, Outcome
from rollcall.model.tables import row_fields
from rollcall.replica.decide.provision.jobs import end_doubt
from rollcall.replica.decide.rulings import together
from rollcall.replica.facts import entries
from rollcall.replica.queries import provisions, reservations
from tests.ledger import test_reservations as reserving
from tests.ledger.desk import host_row, new_id, rows
from tests.ledger.test_eras import entry_for
from tests.ledger.test_grants import IP, begin, cloud, come_back, moved, new_term, restart, said, sent

GAP_S = 5
each_part = pytest.mark.parametrize("part", [{"ip": IP}, {"volume": "v"}], ids=["address", "volume"])


def says(desk, **about):
    desk.report("a", rows(hosts=[host_row("a") | about]), rows(hosts=[host_row("a")]))


def begun(gap_s=0, **about):
    """Nothing but the store holds its parts: the subnet is sealed, and the node shows no export."""
    desk = cloud()
    desk.decide(requests.Seal())
    if about:
        says(desk, **about)
    request = desk.ask("web", host="a", ip=IP, volume="v")
    desk.report("st", outcomes=[Outcome(sent(desk, "st").id, True)])
    order = begin(desk, "a")
    desk.report("a", holding=Holding(gap_s))
    return desk, request, order


def power_cut(desk):
    new_term(desk, "cold")
    come_back(desk, "a", "b", "sw", "st")
    desk.decide(requests.Roster())
    desk.run(2, obey=False)


def powered(order, power):
    return rows(vms=[row_fields("vms", order.rows["vms"][0]) | {"power": power}])


def told(desk, request):
    """As the API does."""
    desk.commit(entry_for(desk, request))
    return provisions.to_tell(desk.world, request)


def is_given_to_a_rival(desk, **part):
    return desk.provision(f"rival {desk.state.index}", host="b", **part).outcome == "created"


@each_part
def test_what_a_finished_create_took_unseen_is_held_until_a_roll_call_has_looked_for_it(part):
    desk, request, order = begun()
    desk.join("c")
    desk.cut("c")  # Where it may have gone.
    restart(desk, "a", outcomes=[Outcome(order.id, True)])
    desk.restart()
    assert said(desk, request) == f"created {IP}" and not is_given_to_a_rival(desk, **part)
    come_back(desk, "c")
    desk.run(3)
    assert is_given_to_a_rival(desk, **part)


def test_what_a_retired_host_was_creating_is_held_for_its_gap():
    desk, *_ = begun(20)
    desk.cut("a")
    desk.decide(requests.Retire(hosts=["a"]))
    assert not is_given_to_a_rival(desk, ip=IP)
    desk.run(25)
    assert is_given_to_a_rival(desk, ip=IP)


@pytest.mark.parametrize("cold", [False, True])
@pytest.mark.parametrize("arrives", [False, True])
def test_a_create_that_left_no_trace_waits_for_its_hosts_gap(arrives, cold):
    desk, request, order = begun(GAP_S)
    desk.report("a", outcomes=[Outcome(order.id, False, f"{NO_TRACE}failed: exit 1")], holding=Holding(GAP_S))
    power_cut(desk) if cold else desk.run(2)
    desk.run(GAP_S - 2.5)
    assert said(desk, request) is None and desk.world.reserved.addresses
    assert provisions.answer(desk.world, request).outcome == "uncertain"
    desk.report("b", moved(order.rows) if arrives else {})
    desk.run(6)
    assert said(desk, request) == (f"created {IP}" if arrives else "lapsed lapsed" if cold else "refused create-failed")


def test_a_create_that_left_no_trace_waits_for_a_silent_hypervisor():
    desk, request, order = begun()
    desk.cut("b")
    desk.report("a", outcomes=[Outcome(order.id, False, f"{NO_TRACE}failed: exit 1")])
    desk.run(5)
    assert said(desk, request) is None
    come_back(desk, "b")
    desk.run(3)
    assert "exit 1" in provisions.answer(desk.world, request).problem.message
    assert said(desk, request) == "refused create-failed"


def test_a_create_that_is_said_to_have_failed_is_not_refused_if_its_vm_is_reported():
    desk, request, order = begun()
    desk.report("b", moved(order.rows))
    desk.report("a", outcomes=[Outcome(order.id, False, "failed: exit 1")])
    assert said(desk, request) == f"created {IP}"


@pytest.mark.parametrize("cold", [False, True])
@pytest.mark.parametrize(
    ("power", "has_parts"), [("", False), ("stopped", False), ("running", False), ("stopped", True), ("paused", True)]
)
def test_a_vm_that_was_not_seen_whole_and_running_stays_uncertain_and_keeps_its_address(power, has_parts, cold):
    desk, request, order = begun(starts="last")
    made = (order.rows if has_parts else {}) | (powered(order, power) if power else {})
    desk.report("a", made, outcomes=[Outcome(order.id, False, f"{UNCERTAIN}it broke off")])
    power_cut(desk) if cold else desk.run(2)
    assert provisions.answer(desk.world, request).outcome == "uncertain" and not is_given_to_a_rival(desk, ip=IP)


@pytest.mark.parametrize("is_lost", [False, True], ids=["its job is open", "its job is lost"])
def test_created_is_saved_before_it_is_told_so_a_deletion_does_not_make_it_lapse(is_lost):
    desk, request, order = begun()
    says(desk := cloud() if is_lost else desk, migrations="overlap")
    new_term(desk, "cold")
    desk.connect("a")
    desk.report("a", made := order.rows | powered(order, "stopped"))
    assert provisions.to_tell(desk.world, request).outcome == "uncertain"
    assert (first := told(desk, request)).outcome == "created"
    desk.report("a", removed=made, why="deleted")
    power_cut(desk)
    assert told(desk, request) == first


def test_of_two_replicas_that_found_its_vm_on_different_hosts_the_first_in_the_log_decides():
    desk = cloud()
    desk.cut("b")
    desk.decide(requests.AddSubnet(subnet="new", network="m", cidr="10.9.0.0/24"))
    request = desk.ask("web", subnet="new")
    order = begin(desk, "a")
    new_term(desk, "cold")
    desk.connect("b")
    desk.report("b", moved(order.rows))
    first = entry_for(desk, request)
    desk.connect("a")
    desk.report("a", passed=order.rows, why="migrated")
    assert provisions.answer(desk.world, request).host == "a"
    for entry in (first, entry_for(desk, request)):
        desk.commit(entry)
        assert provisions.to_tell(desk.world, request).host == "b"


@pytest.mark.parametrize("shows", [True, False])
def test_a_lapse_names_the_binding_that_was_under_way(shows):
    desk = cloud("sw")
    request = desk.ask("web", host="a", ip=IP)
    desk.report("sw", sent(desk, "sw").rows if shows else {})
    desk.run(1, obey=False)
    power_cut(desk)
    evidence = [f"It {'leaves' if shows else 'may leave'} the binding of {IP} on sw."]
    assert (
        said(desk, request) == "lapsed lapsed" and provisions.answer(desk.world, request).problem.evidence == evidence
    )


def defined():
    request = reserving.reserve(desk := reserving.cloud())
    desk.report("a", made := reserving.built(provisions.answer(desk.world, request), "a", power="stopped"))
    return desk, request, made


def test_a_definition_that_is_removed_by_its_id_alone_ends_no_reservation():
    desk, request, made = defined()
    desk.report("a", removed=made, passed=rows(vms=[{"vm": request.vm, "host": "a"}]), why="deleted")
    desk.run(3)
    assert reserving.told(desk, request) == "reserved" and reserving.is_held(desk, "v")


@pytest.mark.parametrize("is_gone", [True, False])
def test_a_cancel_counts_a_definition_only_if_the_roll_call_after_it_does(is_gone):
    desk, request, made = defined()
    desk.commit(entries.Cancel(request.request, "scheduler"))
    desk.now += 1
    desk.plan()
    desk.report("a", removed=made if is_gone else {}, why="deleted")
    desk.run(8)
    assert reservations.cancellation(desk.world, request.request).outcome == ("cancelled" if is_gone else "created")


@pytest.mark.parametrize("spelling", [str.upper, lambda id: id.replace("-", "")])
def test_no_uuid_is_reserved_in_a_spelling_that_libvirt_would_change(spelling):
    says(desk := cloud(), node="a.example")
    request = desk.ask("web", vm=spelling(new_id("web")), host="a", reserve=True)
    desk.run(2)
    assert said(desk, request) == "refused vm-id-invalid"
    desk.commit(entries.Ask(replace(request, request=f"{request.request}b", host="b")))
    desk.ask("web", host="a", reserve=True)
    desk.run(2)
    assert len(desk.state.requests.reservations) == 2


def test_a_repeat_that_ends_a_job_voids_the_ruling_that_was_on_its_way():
    desk, request, order = begun()
    new_term(desk, "cold")
    come_back(desk, "a", "b", "sw", "st")
    desk.report("a", order.rows)
    ruled = together(desk.world, [end_doubt(desk.world, desk.state.requests.jobs[request.vm])])
    desk.log_only(entry_for(desk, request))
    desk.log_only(ruled)
    assert said(desk, request) == f"created {IP}"
