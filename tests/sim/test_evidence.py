"""The seven rules of evidence. Each incident passes with its rule, and breaks a promise once that is patched out."""

import pytest

from rollcall.model import requests
from tests.sim.estates import bare, changed, guest, router, uncabled, unlisted
from tests.sim.mutations import RULES, without
from tests.sim.owed import Violation
from tests.sim.stage import GAP_S, acts, cloud, delete, depart, land, rebuilt, refusal, shift
from tests.sim.truth import merged

INCIDENTS = []


def incident(rule, promise):
    def register(play):
        INCIDENTS.append(pytest.param(play, rule, promise, id=f"{rule}: {play.__name__}"))
        return play

    return register


@incident("1-whole-list", "absence")
def nothing_names_a_silent_host_in_a_rack_with_no_cables():
    hidden = guest("v", "hv2", "flat", "10.0.0.2")
    sim = rebuilt([hidden], dark=["hv2"], base=uncabled(bare(), "sw1"), listed=unlisted(bare(), "hv2"))
    assert refusal(sim, ip="10.0.0.2") == "subnet-blocked"
    assert sim.provision(subnet="wide").outcome == "created"
    sim.recover()
    assert sim.counts["roster"] == 1


@incident("2-place", "absence")
def a_silent_host_has_changed_racks_and_no_cable_leads_to_it():
    moved = {"base": uncabled(bare(5), "hv3"), "listed": changed(bare(5), "hosts", "hv3", rack="r1")}
    sim = rebuilt([guest("v", "hv3", "near", "10.0.0.2"), guest("w", "hv5", "near", "10.0.0.3")], dark=["hv3"], **moved)
    assert refusal(sim, subnet="near", ip="10.0.0.2") == "subnet-blocked"
    sim.recover()


@incident("2-place", "absence")
def a_silent_switch_with_a_routers_port_has_changed_racks():
    switch = router("sw3", "near", "10.0.0.2")
    listed = changed(merged(bare(), {"hosts": switch["hosts"]}), "hosts", "sw3", rack="r1")
    sim = rebuilt([switch, guest("w", "hv3", "near", "10.0.0.3")], dark=["sw3"], listed=listed)
    assert refusal(sim, subnet="near", ip="10.0.0.2") == "subnet-blocked"
    sim.recover()


@incident("2-reach", "absence")
def a_subnet_that_only_the_backup_describes_has_been_stretched_to_a_dark_host():
    stretched = changed(bare(), "subnets", "near", racks="r1 r2")
    sim = rebuilt([guest("v", "hv1", "near", "10.0.0.2")], dark=["hv1"], base=stretched, listed=bare())
    assert refusal(sim, subnet="near", ip="10.0.0.2") == "subnet-blocked"
    sim.recover()


@incident("3-network", "double")
def a_subnet_was_made_again_and_a_caller_names_the_old_one():
    sim = rebuilt([guest("v", "hv1", "flat", "10.0.0.2")], listed=changed(bare(), "subnets", "flat", subnet="former"))
    assert refusal(sim, subnet="former", ip="10.0.0.2") == "ip-taken"
    assert sim.provision(subnet="former", ip="10.0.0.3").outcome == "created"
    sim.recover()


@incident("3-gateway", "range")
@incident("3-pools", "range")
def a_caller_asks_for_a_gateway_and_for_an_address_outside_the_pools():
    live = changed(bare(), "subnets", "wide", allocation_pools="10.0.0.1-10.0.0.2")
    sim = rebuilt(base=live, listed=changed(live, "subnets", "wide", gateway_ip="10.0.0.1"))
    sim.decide(sim.operator.release())
    assert {sim.provision(subnet="wide", ip=ip).outcome for ip in ("10.0.0.1", "10.0.0.3")} == {"refused"}
    assert sim.provision(subnet="wide").ip == "10.0.0.2"
    assert refusal(sim, subnet="wide") == "subnet-full"


@incident("4-trace", "absence")
def a_vm_leaves_with_no_cause_and_its_binding_and_export_stay():
    sim = rebuilt([guest("v", "hv1", "wide", "10.0.0.2", "v1")])
    depart(sim, "v", "hv1", why="")
    sim.clock.run(5)
    assert sim.read("vm", "v").startswith("unknown")
    land(sim, "v", "hv2")
    sim.recover()


@incident("4-flight", "absence")
def a_copy_is_deleted_while_the_vm_is_in_flight():
    sim = rebuilt([guest("v", "hv1", "flat", "10.0.0.2"), guest("v", "hv3", "flat", "10.0.0.2")], gap_s=GAP_S)
    depart(sim, "v", "hv1")
    sim.clock.run(3)
    delete(sim, "v", "hv3")
    sim.clock.run(5)
    sim.decide(sim.operator.release())
    assert (sim.read("vm", "v"), refusal(sim, ip="10.0.0.2")) == ("unknown moving", "ip-taken")
    land(sim, "v", "hv2")
    sim.recover()


def test_a_vm_leaves_and_returns_between_two_reports_and_is_deleted():
    sim = rebuilt([guest("v", "hv1")])
    shift(sim, "v", "hv1", "hv2", "migrated")
    shift(sim, "v", "hv2", "hv1", "migrated")
    sim.clock.run(3)
    delete(sim, "v", "hv1")
    sim.recover()
    assert sim.read("vm", "v") == "absent"
    assert not sim.counts["abandon"]


@incident("5-attested", "absence")
def a_host_is_attested_and_the_operator_frees_all_that_the_queue_offers():
    listed = [guest("v", "hv3", "wide", "10.0.0.2", "v1"), guest("w", "hv3", "flat", "10.0.0.2")]
    sim = rebuilt([*listed, guest("born", "hv3", "wide", "10.0.0.3", "v2")], listed, dark=["hv3"])
    sim.switch_off("hv3")
    sim.decide(sim.attest("hv3"))
    sim.clock.run(3)
    sim.operator.plan(requests.Goal(goal="leftovers"))
    sim.decide(sim.operator.release())
    assert not acts(sim)
    assert refusal(sim, ip="10.0.0.2") == "ip-taken"
    assert sim.provision(ip="10.0.0.9").proof == "attested"
    sim.recover()


@incident("5-unbound", "absence")
def an_address_is_unbound_while_in_use_and_moves_to_a_silent_host_with_no_cause():
    sim = rebuilt([guest("v", "hv1", "wide", "10.0.0.2")], dark=["hv3"])
    sim.plane.unbind("v", sim.truth.boxes["hv1"])
    shift(sim, "v", "hv1", "hv3", "")
    sim.clock.run(5)
    sim.decide(sim.operator.release())
    assert sim.provision(subnet="wide", ip="10.0.0.2").outcome == "refused"
    sim.recover()


@incident("6-left-behind", "backwards")
def a_vm_moves_on_from_a_slow_host_and_is_deleted():
    sim = rebuilt([guest("v", "hv1")])
    sim.agents["hv1"].slow_s = 2
    depart(sim, "v", "hv1")
    land(sim, "v", "hv2")
    sim.clock.run(0.5)
    delete(sim, "v", "hv2")
    sim.clock.run(0.5)
    assert sim.read("vm", "v").startswith("unknown")
    sim.recover()


@incident("6-remembered", "backwards")
def an_unrelated_host_falls_silent_after_a_vm_was_proven_gone():
    sim = rebuilt(backup=[guest("gone", "hv1")])
    sim.wait("the proof", lambda: sim.read("vm", "gone") == "absent")
    sim.agents["hv3"].kill()
    sim.clock.run(3)
    assert sim.read("vm", "gone") == "unknown unconfirmed"
    sim.promises.answers.browse(sim.reader())


@incident("7-first-terms", "state")
def a_request_id_comes_again_with_other_terms():
    sim = rebuilt()
    request = sim.clients.provision()
    sim.wait("its answer", lambda: sim.clients.answers)
    for terms in ({"ram_mb": 1}, {"vm": "another"}):
        sim.clients.misuse(request, **terms)
        sim.clock.run(3)
    assert acts(sim) == {"create": 1}
    assert not sim.clients.waiting


@incident("7-own-id", "double")
def a_caller_chooses_the_id_of_a_vm_that_was_born_on_a_dark_host():
    sim = cloud([guest("web-7", "hv3")], dark=["hv3"]).rebuild()
    assert refusal(sim, "web-7", subnet="wide") == "vm-id-unproven"
    assert sim.provision(subnet="wide").outcome == "created"
    sim.recover()
    assert sim.provision("web-8").outcome == "created"


@pytest.mark.parametrize(("play", "rule", "promise"), INCIDENTS)
def test_the_promise_holds_with_the_rule(play, rule, promise):
    play()


@pytest.mark.parametrize(("play", "rule", "promise"), INCIDENTS)
def test_the_promise_breaks_without_the_rule(play, rule, promise):
    with without(rule), pytest.raises(Violation) as caught:
        play()
    assert caught.value.promise == promise, caught.value


def test_every_mutation_has_an_incident():
    assert {each.values[1] for each in INCIDENTS} == set(RULES)
