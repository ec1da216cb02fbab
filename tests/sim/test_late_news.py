"""Faults that random seeds found, as scripts. In each, news of a VM's moves reaches the store late or twice.

Each passes with its fix, and breaks a promise once that is patched out."""

from itertools import pairwise, product

import pytest

from rollcall.model import requests
from rollcall.model.machine import Change
from rollcall.replica.decide import history
from tests.sim.estates import backup_of, bare, guest, unlisted
from tests.sim.mutations import without
from tests.sim.owed import Violation
from tests.sim.restores import copy_of_store, roll_back
from tests.sim.simulation import Simulation
from tests.sim.stage import GAP_S, cloud, delete, depart, land, rebuilt, restart, shift
from tests.sim.truth import merged, placed, vm_rows

SCRIPTS = []


def found(fix, *variants):
    """`fix` is None for a fault of counting arrivals, which no rule does any longer."""

    def register(play):
        for arguments in variants or [()]:
            SCRIPTS.append(pytest.param(play, arguments, fix, id=", ".join((play.__name__, *map(str, arguments)))))
        return play

    return register


def go(sim, *hosts, pause_s=1.5):
    """The VM takes each step by migration, and the store hears of it."""
    for source, target in pairwise(hosts):
        depart(sim, "v", source)
        land(sim, "v", target)
        sim.clock.run(pause_s)


def deafen(agent, kind):
    agent.hear = lambda end, message, hear=agent.hear: type(message).__name__ == kind or hear(end, message)


def assert_gone_unaided(sim):
    sim.recover()
    assert sim.read("vm", "v") == "absent"
    assert not sim.counts["abandon"]


@found("4-flight", ["nothing"], ["a new generation"], ["a restart"])
def a_vm_that_leaves_one_host_twice_stays_moving(meanwhile):
    sim = rebuilt([guest("v", "hv1")], gap_s=GAP_S)
    go(sim, "hv1", "hv2")
    sim.cut("hv1")
    go(sim, "hv2", "hv1")
    depart(sim, "v", "hv1")
    if meanwhile == "a new generation":
        sim.operator.epoch(advance=True)
    elif meanwhile == "a restart":
        restart(sim, "hv1")
    sim.clock.run(8)
    sim.network.heal()
    sim.clock.run(10)
    assert sim.read("vm", "v") == "unknown moving"
    land(sim, "v", "hv3")
    delete(sim, "v", "hv3")
    assert_gone_unaided(sim)


@found(None)
def a_host_tells_late_of_departures_whose_arrivals_were_told_long_ago():
    sim = rebuilt([guest("v", "hv1")])
    sim.cut("hv1")
    for number, (source, target) in enumerate(pairwise(["hv1", "hv2", "hv3"] + ["hv2", "hv3"] * 9)):
        shift(sim, "v", source, target, "migrated", f"m{number}")
        sim.clock.run(0.5)
    delete(sim, "v", "hv3")
    assert_gone_unaided(sim)


@found("a row shown again may be a return")
def a_host_tells_late_of_a_stay_that_came_before_a_round_trip_ended():
    sim = rebuilt([guest("v", "hv1"), guest("w", "hv2")])
    sim.cut("hv1")
    sim.agents["hv1"].ends[0].close(silently=True)  # So nothing waits in the connection, and one report tells all.
    go(sim, "hv1", "hv2")
    delete(sim, "w", "hv2")  # So that there is a roll call.
    sim.clock.run(2)
    sim.cut("hv3")
    go(sim, "hv2", "hv3", "hv1")
    sim.network.heal()
    sim.cut("hv3")
    sim.clock.run(12)
    assert sim.read("vm", "v") == "live hv1"
    sim.recover()


@found("absence needs a call after a retirement")
def a_vm_moves_on_from_a_silent_host_just_before_that_is_retired():
    held = guest("v", "hv3", volume="shared")  # The export of any other would show where the VM has gone.
    sim = rebuilt([held, {"exports": [("shared", "st1", "hv1", "")]}], [held], dark=["hv3"])
    sim.cut("hv1")
    shift(sim, "v", "hv3", "hv1", "migrated")
    sim.operator.decide(requests.Retire(hosts=["hv3"]))
    sim.clock.run(1)
    assert sim.read("vm", "v") == "unknown unconfirmed"
    assert sim.reader().read(("attachments", ("shared", "v"))).state == "unknown"


@found("a binding is a trace until the next call")
def a_binding_is_lost_before_the_new_host_tells_of_the_arrival():
    sim = rebuilt([guest("v", "hv1", "wide", "10.0.0.2")])
    depart(sim, "v", "hv1", why="")
    sim.clock.run(2)
    sim.cut("hv2")
    land(sim, "v", "hv2")
    sim.plane.unbind("v", sim.truth.boxes["hv2"])
    sim.clock.run(1)
    assert sim.read("vm", "v") == "unknown unconfirmed"


@found(None)
def a_migration_whose_acknowledgement_was_lost_is_not_counted_twice():
    sim = rebuilt([guest("v", "hv1")])
    go(sim, "hv1", "hv2")
    deafen(agent := sim.agents["hv2"], "Saved")
    go(sim, "hv2", "hv3")
    del agent.hear
    agent.ends[0].reset()
    delete(sim, "v", "hv3")
    assert_gone_unaided(sim)


@found("a rolled-back store is told again", ["deleted"], ["migrated"])
def a_store_that_is_rolled_back_to_the_same_rows_hears_again_what_came_and_went(last):
    sim = rebuilt([guest("v", "hv1")])
    sim.clock.run(2)
    copy = copy_of_store(sim)
    for agent in sim.agents.values():  # So none learns a later position, by which it would notice the rollback.
        deafen(agent, "Ping")
    go(sim, "hv1", "hv2", *["hv3"] * (last == "migrated"), pause_s=0.2)
    delete(sim, "v", "hv2" if last == "deleted" else "hv3")
    sim.clock.run(0.2)
    for agent in sim.agents.values():
        del agent.hear
    for gateway in sim.gateways:
        gateway.kill()
    roll_back(sim, *copy)
    assert_gone_unaided(sim)


@found(None)
def a_migration_that_is_repeated_in_the_place_of_a_clone_is_not_counted_twice():
    sim = rebuilt([guest("v", "hv1")])
    go(sim, "hv1", "hv2", "hv3")
    delete(sim, "v", "hv3")
    sim.agents["hv2"].kill()
    sim.clock.run(1)
    sim.clone("hv2", vm_rows("twin", "hv2"))  # It takes over the silent agent's rows.
    sim.clock.run(3)
    sim.agents["hv2"].start()
    assert_gone_unaided(sim)


def trim_history(sim):
    """By switching another VM on and off, while the stores' clocks are an hour ahead."""
    for replica in sim.replicas:
        replica.store.jumped_s = 3600
    for _ in range(12):
        sim.plane.switch("busy", sim.truth.boxes["hv3"])
        sim.clock.run(0.5)


@pytest.fixture(autouse=True)
def short_history(monkeypatch):
    monkeypatch.setattr(history, "KEPT_ROWS", 2)
    monkeypatch.setattr(history, "_STEP", 2)


@found(None)
def a_deletion_is_remembered_until_the_host_that_the_vm_left_has_spoken():
    sim = rebuilt([guest("v", "hv1"), guest("busy", "hv3")])
    sim.cut("hv1")
    go(sim, "hv1", "hv2")
    delete(sim, "v", "hv2")
    trim_history(sim)
    assert_gone_unaided(sim)


@found("what leaves is held")
def a_vm_is_born_moves_by_id_then_with_no_cause_and_then_departs_between_two_roll_calls():
    sim = rebuilt(gap_s=GAP_S)
    sim.plane.create(guest("v", "hv1"))
    shift(sim, "v", "hv1", "hv2", "migrated", "m1")
    shift(sim, "v", "hv2", "hv3", "")
    depart(sim, "v", "hv3")
    sim.clock.run(5)
    assert sim.read("vm", "v") == "unknown moving"


@found(None)
def a_vm_goes_to_and_fro_a_dozen_times_between_two_roll_calls():
    sim = rebuilt([guest("v", "hv1")], hypervisors=5)
    go(sim, *(f"hv{number}" for number in "13132323131525"), pause_s=0)
    delete(sim, "v", "hv5")
    assert_gone_unaided(sim)


@found("proofs wait for no other kind of host")
def a_vm_is_proven_absent_while_a_storage_node_is_slow_to_answer():
    sim = rebuilt(backup=[guest("gone", "hv1")], dark=["hv3"])
    sim.agents["st1"].intercept = lambda message: None if type(message).__name__ == "Answer" else message
    sim.network.heal()
    sim.wait("the proof", lambda: sim.read("vm", "gone") == "absent")
    sim.agents["hv2"].kill()
    sim.wait("it to be missed", lambda: sim.read("vm", "gone") != "absent")
    sim.promises.answers.browse(sim.reader())


@found(None)
def an_abandoned_vms_rows_are_trimmed_while_a_host_is_silent():
    sim = rebuilt([guest("v", "hv1", volume="v1"), guest("busy", "hv3")])
    sim.truth.change(box := sim.truth.boxes["hv1"], Change(removed=box.vm("v")), "v")
    sim.clock.run(2)
    sim.decide(requests.Abandon(vm="v"))
    sim.agents["sw2"].kill()
    trim_history(sim)
    assert not sim.reader().describe("vm", "v").claims
    sim.recover()
    assert (sim.read("vm", "v"), sim.counts["abandon"]) == ("absent", 1)


@found("an awaited attachment may be anywhere")
def a_copy_passes_for_the_arrival_until_a_silent_host_tells_of_its_departure():
    """The store never sees the silent host's export, which would make it wait for that host anyway."""
    sim = cloud([guest("v", "hv1", volume="v1")], dark=["hv1"], hypervisors=4)
    sim.agents["st1"].kill()
    sim.plane.move("v", sim.truth.boxes["hv1"], sim.truth.boxes["hv2"], "instant")
    sim.agents["st1"].lose_events()
    sim.agents["st1"].start()
    sim.rebuild().plane.move("v", sim.truth.boxes["hv2"], sim.truth.boxes["hv3"], "instant")
    sim.truth.change(sim.truth.boxes["hv4"], Change(added=placed(sim.truth.boxes["hv3"].vm("v"), "hv4")), "v")
    delete(sim, "v", "hv4")
    depart(sim, "v", "hv3")
    sim.clock.run(5)
    assert sim.read("attachment", "v", "v1").startswith("unknown")


@found("trimming waits for the witnesses")
def a_vm_leaves_with_no_cause_and_its_storage_node_has_never_answered():
    sim = rebuilt([guest("v", "hv1", volume="v1"), guest("busy", "hv3")], dark=["st1"])
    depart(sim, "v", "hv1", why="")
    trim_history(sim)
    assert sim.read("vm", "v") == "unknown unconfirmed"
    land(sim, "v", "hv2")
    sim.recover()


@found(None)
def an_agent_restarts_after_it_found_a_change_that_no_event_told():
    sim = rebuilt([guest("v", "hv1"), guest("busy", "hv3")])
    go(sim, "hv1", "hv2", "hv3")
    delete(sim, "v", "hv3")
    sim.clock.run(1)
    sim.plane.create(guest("untold", "hv2"))
    sim.agents["hv2"].lose_events()
    trim_history(sim)
    restart(sim, "hv2")
    sim.clock.run(0.1)  # Until the store has heard of it. Before that, all still looks recovered.
    assert_gone_unaided(sim)


@found(None)
def a_restarted_agent_does_not_revive_a_finished_live_migration():
    sim = rebuilt([guest("v", "hv1")])
    sim.plane.move("v", sim.truth.boxes["hv1"], sim.truth.boxes["hv2"], "live")
    sim.clock.run(3)
    delete(sim, "v", "hv2")
    sim.clock.run(2)
    restart(sim, "hv1")
    assert_gone_unaided(sim)


@found(
    None,
    *product(["a new generation", "a restart", "a restart with an empty first scan"], ["kept", "trimmed"]),
)
def a_migration_that_is_told_again_revives_no_deleted_vm(teller, rows):
    sim = rebuilt([guest("v", "hv1"), guest("busy", "hv3")])
    go(sim, "hv1", "hv2", "hv3")  # So hv2 ends as it began, and its digest shows nothing.
    delete(sim, "v", "hv3")
    sim.clock.run(1)
    sim.truth.boxes["hv3"].journal.clear()  # So the arrival is not told again.
    restart(sim, "hv3")
    sim.clock.run(1)
    if rows == "trimmed":
        trim_history(sim)
    if teller == "a new generation":
        sim.operator.epoch(advance=True)
    else:
        sim.agents["hv2"].probe = "empty" * ("empty" in teller)
        restart(sim, "hv2")
    sim.clock.run(3)
    assert_gone_unaided(sim)


@found("an unbound address may have moved")
def an_address_that_is_unbound_while_in_use_and_then_moves_does_not_read_reserved():
    sim = rebuilt([guest("v", "hv1", "wide", "10.0.0.2")])
    sim.plane.unbind("v", sim.truth.boxes["hv1"])
    sim.clock.run(1)
    sim.decide(requests.RollCall())  # So that the binding is no trace any longer.
    sim.clock.run(1)
    sim.agents["hv2"].slow_s = 2
    shift(sim, "v", "hv1", "hv2", "")
    sim.clock.run(1.5)
    assert sim.read("ip", "10.0.0.2", "wide").startswith("unknown")
    sim.recover()


@found("4-flight")
def retiring_an_agents_former_self_does_not_end_a_migration_that_its_successor_reports():
    sim = rebuilt([guest("v", "hv1")])
    sim.agents["hv1"].kill()
    sim.clock.run(1)
    sim.decide(sim.attest("hv1", for_good=True))
    depart(sim, "v", "hv1")
    sim.agents["hv1"].start()
    sim.clock.run(5)
    assert sim.read("vm", "v") == "unknown moving"


@found("4-flight")
def an_address_in_flight_is_not_reserved_on_late_word_of_its_former_holder():
    sim = rebuilt([guest("former", "hv3", "loose", "10.0.0.2")])
    sim.cut("hv3")
    delete(sim, "former", "hv3")
    sim.plane.create(guest("v", "hv1", "loose", "10.0.0.2"))
    sim.clock.run(2)
    depart(sim, "v", "hv1")
    sim.clock.run(2)
    sim.network.heal()
    sim.clock.run(10)
    sim.decide(requests.RollCall())
    sim.clock.run(1)
    assert sim.read("ip", "10.0.0.2", "loose") == "unknown moving"


@found("any switch may be an undescribed subnet's registrar")
def a_vm_leaves_with_no_cause_and_only_a_silent_switch_could_say_that_it_is_the_registrar():
    sim = cloud([guest("v", "hv1", "wide", "10.0.0.2")], backup=None, dark=["sw1"])
    sim.rebuild().decide(sim.operator.roster())
    depart(sim, "v", "hv1", why="")
    sim.clock.run(5)
    assert sim.read("vm", "v") == "unknown unconfirmed"
    land(sim, "v", "hv2")
    sim.recover()


@found("an undescribed host may be a storage node")
def a_vm_leaves_with_no_cause_and_its_storage_node_is_blind_and_in_no_list():
    backup = backup_of(unlisted(bare(), "st1") | {"volumes": []})
    sim = Simulation(merged(bare(), guest("v", "hv1", volume="v1"), guest("busy", "hv3")), backup)
    sim.agents["st1"].probe = "fails"
    sim.start().clock.run(1)
    sim.rebuild()
    depart(sim, "v", "hv1", why="")
    trim_history(sim)
    assert sim.reader().describe("vm", "v").claims
    land(sim, "v", "hv2")
    sim.recover()


@found("a report is no answer, in a census too")
def diff_agrees_with_a_read_while_a_storage_node_has_reported_and_answered_no_call():
    sim = cloud(backup=[guest("gone", "hv1", volume="v1"), guest("plain", "hv1")])
    node = sim.agents["st1"]
    node.intercept = lambda message: None if getattr(message, "round", 0) else message
    sim.operator.rebuild(sim.backup)
    sim.wait("its report", lambda: "st1" in sim.promises.owed.heard)
    node.kill()
    sim.clock.run(8)
    assert sim.read("vm", "gone") == "unknown unconfirmed"
    assert sim.reader().diff().totals["vm"] == {"unknown": 1, "gone": 1}


@found("a remembered departure has no date")
def a_restarted_agent_repeats_a_departure_whose_row_was_trimmed():
    sim = rebuilt([guest("v", "hv2"), guest("busy", "hv3")])
    go(sim, "hv2", "hv1")
    delete(sim, "v", "hv1")
    trim_history(sim)
    sim.agents["hv3"].kill()
    sim.agents["hv2"].kill()
    sim.plane.create(guest("untold", "hv2"))  # So the store's digest matches nothing, and the agent tells all.
    journal = sim.truth.boxes["hv2"].journal
    journal[:] = [(vm, change) for vm, change in journal if vm == "v"]
    sim.agents["hv2"].start()
    sim.clock.run(3)
    assert sim.reader().read(("vms", ("v",))).host != "hv2"


@pytest.mark.parametrize(("play", "arguments", "fix"), SCRIPTS)
def test_it_is_right_with_the_fix(play, arguments, fix):
    play(*arguments)


@pytest.mark.parametrize(("play", "arguments", "fix"), [script for script in SCRIPTS if script.values[-1]])
def test_it_is_wrong_without_the_fix(play, arguments, fix):
    with without(fix), pytest.raises((Violation, AssertionError)):
        play(*arguments)
