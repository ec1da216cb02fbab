"""Faults that the simulation found, each cut down to the few entries that show it. Seeds drift as code changes."""

from itertools import pairwise
from types import SimpleNamespace

import pytest

from rollcall.model import requests
from rollcall.model.machine import Change
from rollcall.model.protocol import agent, gateway
from rollcall.replica.decide import history
from rollcall.replica.decide.planner import is_settled
from rollcall.replica.facts.operator import Release
from rollcall.replica.facts.proofs import Proof
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.state import Ending
from rollcall.replica.rules.cover import absences
from tests.ledger.desk import Desk, merged, rows, vm
from tests.ledger.test_rules import listed, pair, registered
from tests.sim.estates import bare, guest, uncabled, unlisted
from tests.sim.reader import Reader
from tests.sim.stage import cloud, depart, land, rebuilt, shift


def export(client):
    return rows(exports=[{"volume": "vol", "host": "st", "client": client}])


def test_an_attachment_is_not_absent_on_answers_older_than_its_volumes_clients():
    desk = Desk(listed("a", "former", "st", dark=["dark"]))
    desk.join("a")
    desk.join("former")
    desk.join("st", rows(volumes=[{"volume": "vol", "host": "st"}]), export("former"))
    desk.settle()
    desk.report("st", added=export("a"), removed=export("former"))
    assert desk.read("attachment", "v", "vol") == "unknown unconfirmed"
    desk.roll_call("former")
    desk.cut("former")
    assert desk.read("attachment", "v", "vol") == "unknown unconfirmed"
    desk.roll_call()
    assert desk.read("attachment", "v", "vol") == "absent"


@pytest.mark.parametrize("is_trimmed", [False, True])
@pytest.mark.parametrize("end", ["it answers", "it is retired"])
def test_a_silent_former_client_is_waited_for_even_with_no_export_left(end, is_trimmed):
    desk = Desk(listed("a", "st", dark=["dark"]))
    desk.join("a")
    desk.join("st", rows(volumes=[{"volume": "vol", "host": "st"}]), export("dark"))
    desk.settle()
    desk.report("st", added=export("a"), removed=export("dark"))
    assert desk.read("attachment", "v", "vol") == "unknown unconfirmed"
    desk.roll_call()
    if is_trimmed:
        desk.forget(desk.world.state.index)
        desk.restart()
    assert desk.read("attachment", "v", "vol") == "unknown unconfirmed"
    desk.report("st", removed=export("a"))
    desk.run(2)
    assert desk.read("attachment", "v", "vol") == "unknown unconfirmed"
    if end == "it answers":
        desk.join("dark")
    else:
        desk.decide(requests.Retire(hosts=["dark"]))
    desk.run(2)
    assert desk.read("attachment", "v", "vol") == "absent"


def test_history_keeps_one_export_for_a_silent_client():
    desk = Desk(listed("st", dark=["dark"]))
    desk.join("st", rows(volumes=[{"volume": "vol", "host": "st"}]))
    desk.settle()
    for _ in range(5):
        desk.report("st", added=export("dark"))
        desk.report("st", removed=export("dark"))
    desk.roll_call()
    desk.forget(desk.world.state.index)
    assert len(desk.world.claims.find("exports", ("vol",))) == 1


def test_attesting_a_host_proves_nothing_until_the_others_have_answered_again():
    """A VM may have moved from it to one of them just before it went off."""
    desk = pair(dark=["dark"])
    desk.decide(requests.Attest(hosts=["dark"]))
    assert desk.read("ip", "10.0.0.5", "s") == "unknown unconfirmed"
    assert desk.decide(requests.Seal(subnets=["s"])).code == "subnet-blocked"
    desk.run(1)
    assert (desk.read("ip", "10.0.0.5", "s"), desk.read("vm", "v")) == ("absent", "unknown unconfirmed")
    assert desk.decide(requests.Seal(subnets=["s"])).count == 1


def test_retiring_a_host_proves_nothing_until_the_others_have_answered_again():
    desk = pair(dark=["dark"])
    desk.decide(requests.Retire(hosts=["dark"]))
    assert desk.read("vm", "v") == "unknown unconfirmed"
    desk.run(1)
    assert desk.read("vm", "v") == "absent"


def test_a_clone_is_flagged_although_its_rival_took_over_while_it_waited():
    desk = pair()
    for name in ("second", "third"):
        desk.connect("a", boot=name, name=name)
        prove(desk, name)
    desk.cut("a")
    prove(desk, "second")
    assert desk.read("host", "a") == "unknown conflict"


def prove(desk, name):
    desk.say(
        name, agent.ChallengeReply(desk.world.state.fleet.gateways["g"].connections[desk.connections[name]].challenge)
    )


def test_a_restart_with_a_gap_in_the_journal_hides_no_deletion():
    sim = rebuilt([guest("back", "hv1"), guest("gone", "hv2")])
    agent = sim.agents["hv1"]
    agent.kill()
    shift(sim, "back", "hv1", "hv3", "migrated")
    agent.lose_events()
    shift(sim, "gone", "hv2", "hv1", "migrated")
    sim.truth.change(agent.box, Change(removed=agent.box.vm("gone"), why="deleted"), "gone")
    shift(sim, "back", "hv3", "hv1", "migrated")
    agent.start()
    sim.clock.run(5)
    assert sim.read("vm", "gone") == "absent"


def test_a_restarted_agent_does_not_revive_a_deleted_vm_while_history_is_being_trimmed(monkeypatch):
    monkeypatch.setattr(history, "KEPT_ROWS", 2)
    monkeypatch.setattr(history, "_STEP", 2)
    sim = rebuilt([guest("v", "hv1"), guest("busy", "hv3")])
    for source, target in (("hv1", "hv2"), ("hv2", "hv3")):  # So hv2 ends as it began, and its digest shows nothing.
        shift(sim, "v", source, target, "migrated")
        sim.clock.run(1)
    sim.plane.delete("v", sim.truth.boxes["hv3"])
    deleted_at = sim.world.state.index
    for _ in range(30):
        sim.plane.switch("busy", sim.truth.boxes["hv3"])
        sim.clock.run(0.5)
    assert sim.world.claims.notes.horizon > deleted_at + 20
    sim.agents["hv2"].kill()
    sim.agents["hv2"].start()
    sim.clock.run(5)
    assert sim.read("vm", "v") == "absent"


def test_the_rows_of_a_finished_migration_are_forgotten():
    desk = pair(vm("v", "a"))
    desk.report("a", removed=vm("v", "a"), why="migrated")
    desk.report("b", added=vm("v", "b"))
    desk.roll_call()
    desk.forget(desk.world.state.index)
    assert [claim.source for claim in Reader(desk.world).describe("vm", "v").claims] == ["agent:b"]


def test_forgetting_changes_no_verdict_on_an_address_that_stays_reserved():
    desk = pair()
    desk.report("b", passed={"ips": vm("v", "b", ip="10.0.0.5")["ips"]}, why="deleted")
    desk.report("a", passed=vm("v", "a", ip="10.0.0.5"), why="migrated")
    desk.roll_call()
    desk.forget(desk.world.state.index)
    before = desk.read("ip", "10.0.0.5", "s")
    desk.world.claims.touch("ips", ("s", "10.0.0.5"))  # As a replica may, when it merges reports in bulk.
    assert desk.read("ip", "10.0.0.5", "s") == before


def test_no_vm_is_created_on_an_address_that_another_took_while_it_was_being_bound():
    desk = registered()
    request = desk.ask("v", ip="10.0.0.9")
    desk.run(1, obey=False)
    order = desk.source("sw").tasks[0].order
    rival = rows(ips=[{"subnet": "s", "ip": "10.0.0.9", "port": "rival", "host": "sw"}])
    desk.report("sw", merged(rival, order.rows), outcomes=[agent.Outcome(order.id, True)])
    desk.run(1)
    assert outcomes.outcome(desk.world.state, request).outcome == "refused"
    assert not Reader(desk.world).describe("vm", request.vm).claims


def test_a_late_hello_of_a_dead_process_does_not_keep_the_rebuild_from_settling():
    desk = pair()
    desk.connect("a", boot="dead", name="dead")
    assert not is_settled(desk.world)
    desk.send(gateway.Quiet(desk.connections["dead"], True))
    assert is_settled(desk.world)


def test_a_release_spares_an_address_that_may_have_moved_a_moment_ago():
    desk = pair(vm("v", "a", ip="10.0.0.5"), vm("w", "a", ip="10.0.0.6"))
    desk.decide(requests.Seal())
    desk.report("a", removed=vm("w", "a", ip="10.0.0.6"), why="deleted")
    desk.roll_call()
    desk.report("a", removed=vm("v", "a", ip="10.0.0.5"))
    assert [desk.read("ip", ip, "s") for ip in ("10.0.0.5", "10.0.0.6")] == ["unknown unconfirmed", "reserved"]
    desk.decide(requests.Release())
    desk.cut("b")
    assert desk.provision("one", ip="10.0.0.5").problem.code == "ip-taken"
    assert desk.provision("two", ip="10.0.0.6").outcome == "created"


def test_a_departure_is_not_forgotten_before_a_roll_call_has_followed_it():
    desk = pair(vm("v", "a"))
    desk.report("a", removed=vm("v", "a"))
    desk.forget(desk.world.state.index + 1)
    assert desk.read("vm", "v") == "unknown unconfirmed"


@pytest.mark.parametrize("why", ["deleted", ""])
def test_a_subnet_is_not_complete_while_an_address_that_left_is_unconfirmed(why):
    desk = pair(vm("v", "a", ip="10.0.0.5"))
    desk.report("b", vm("v", "b", ip="10.0.0.5"))
    desk.report("a", removed=vm("v", "a", ip="10.0.0.5"), why=why)
    desk.roll_call("a")
    desk.report("b", removed=vm("v", "b", ip="10.0.0.5"), why="migrated", round=desk.world.state.fleet.round)
    assert desk.read("ip", "10.0.0.5", "s") == "unknown unconfirmed"
    assert desk.read("scope", "subnet:s") == "open"


def test_a_roll_call_follows_by_itself_when_a_volume_changes_clients():
    desk = Desk(listed("a", "b", "st"))
    desk.join("a")
    desk.join("b")
    desk.join("st", rows(volumes=[{"volume": "vol", "host": "st"}]), export("a"))
    desk.settle()
    desk.report("st", added=export("b"), removed=export("a"))
    desk.run(2)
    assert desk.read("attachment", "v", "vol") == "absent"


def test_history_is_trimmed_although_nothing_else_asks_for_a_roll_call(monkeypatch):
    monkeypatch.setattr(history, "KEPT_ROWS", 2)
    monkeypatch.setattr(history, "_STEP", 2)
    desk = pair(vm("v", "a"))
    for old, new in pairwise(["running", "stopped"] * 10):
        desk.report("a", added={"vms": vm("v", "a", new)["vms"]}, removed={"vms": vm("v", "a", old)["vms"]})
    desk.run(2)
    assert len(Reader(desk.world).describe("vm", "v").claims) == 3


def test_a_registrars_word_does_not_account_for_an_address_that_vanished():
    desk = registered()
    desk.report("a", vm("v", "a", ip="10.0.0.5"))
    desk.report("a", removed=vm("v", "a", ip="10.0.0.5"))
    assert desk.read("ip", "10.0.0.5", "s") == "unknown unconfirmed"
    desk.roll_call()
    assert desk.read("ip", "10.0.0.5", "s") == "unknown unconfirmed"
    desk.decide(requests.Retire(hosts=["dark"]))
    desk.run(1)
    assert desk.read("ip", "10.0.0.5", "s") == "reserved"


@pytest.mark.parametrize("retired_first", [True, False])
def test_retiring_the_host_of_an_earlier_copy_does_not_end_a_migration(retired_first):
    desk = pair(vm("v", "a", ip="10.0.0.5"))
    desk.report("b", vm("v", "b", ip="10.0.0.5"))
    desk.roll_call()
    desk.cut("a")
    steps = [
        lambda: desk.report(
            "b", removed=vm("v", "b", ip="10.0.0.5"), why="migrated", round=desk.world.state.fleet.round
        ),
        lambda: desk.decide(requests.Retire(hosts=["a"])),
    ]
    for step in reversed(steps) if retired_first else steps:
        step()
        desk.world.judge()
    desk.roll_call()
    assert desk.read("vm", "v") == desk.read("ip", "10.0.0.5", "s") == "unknown moving"


def test_a_retired_host_that_returns_with_a_migration_leaves_the_vm_moving():
    desk = pair(vm("v", "a"))
    desk.cut("a")
    desk.decide(requests.Retire(hosts=["a"]))
    desk.join("a", passed=vm("v", "a"), why="migrated")
    desk.roll_call()
    assert desk.read("vm", "v") == desk.read("port", "v-port") == "unknown moving"


def test_a_subnet_is_not_complete_until_a_roll_call_has_followed_a_deletion():
    """It may have been a copy."""
    desk = pair(vm("v", "a", ip="10.0.0.5"))
    desk.report("a", removed=vm("v", "a", ip="10.0.0.5"), why="deleted")
    assert (desk.read("ip", "10.0.0.5", "s"), desk.read("scope", "subnet:s")) == ("unknown unconfirmed", "open")
    desk.run(2)
    assert (desk.read("ip", "10.0.0.5", "s"), desk.read("scope", "subnet:s")) == ("reserved", "complete")


def test_a_retired_host_that_returns_and_tells_of_its_migration_leaves_no_second_flight_open():
    sim = cloud([guest("v", "hv1")])
    journey = sim.plane._move("v", sim.truth.boxes["hv1"], sim.truth.boxes["hv2"], "live")
    next(journey)
    sim.rebuild().switch_off("hv1")
    sim.clock.run(1)
    sim.decide(sim.attest("hv1", for_good=True))
    list(journey)
    sim.plane.delete("v", sim.truth.boxes["hv2"])
    sim.recover()
    assert (sim.read("vm", "v"), sim.counts["abandon"]) == ("absent", 0)


@pytest.mark.parametrize("without_cables", [["sw1"], ["hv1", "hv2"]], ids=["an empty list", "a partial list"])
def test_retiring_the_hypervisor_that_showed_a_list_of_cables_to_be_wanting_does_not_make_it_whole(without_cables):
    base = uncabled(bare(3 if without_cables == ["sw1"] else 4), *without_cables)
    listed = unlisted(base, "hv2")
    sim = rebuilt([guest("v", "hv2", "flat", "10.0.0.2")], dark=["hv2"], base=base, listed=listed)
    sim.agents["hv1"].kill()
    sim.clock.run(1)
    sim.destroy("hv1")
    sim.clock.run(3)
    assert (sim.read("host", "hv1"), sim.read("vm", "v")) == ("absent", "unknown unconfirmed")
    assert any("roster confirm" in command for item in sim.reader().queue() for command in item.commands)
    sim.recover()


def test_a_vm_that_vanished_and_was_back_between_two_reports_and_then_lost_its_port_needs_no_human():
    sim = rebuilt([guest("v", "hv1", "wide", "10.0.0.2")])
    depart(sim, "v", "hv1", why="")
    land(sim, "v", "hv1")
    sim.clock.run(2)
    box = sim.truth.boxes["hv1"]
    sim.truth.change(box, Change(removed={table: box.vm("v")[table] for table in ("ports", "ips")}, why="deleted"), "v")
    sim.clock.run(2)
    sim.decide(requests.RollCall())  # After any decision the search for traces starts afresh.
    sim.clock.run(2)
    assert (sim.read("vm", "v"), sim.read("port", "v-port")) == ("live hv1", "absent")
    assert not any("rollcall abandon v" in item.commands for item in sim.reader().queue())
    sim.recover()


def test_a_release_spares_an_address_that_left_in_the_entry_of_the_last_call():
    release = Release(index=9, proof=Proof(), round=7)
    world = SimpleNamespace(state=SimpleNamespace(operator=SimpleNamespace(releases={"s": release}, released={})))
    rows = {end: [Claim(0, ("s", "10.0.0.5", "p"), None, "claim", Ending(end, "deleted", 0, 0))] for end in (6, 7, 8)}
    assert [absences.last_left(world, ("s", "10.0.0.5"), each) for each in rows.values()] == [0, 7, 8]


def test_a_registrar_that_lost_its_events_is_not_distrusted_on_an_older_answer_of_a_host_that_is_gone():
    sim = rebuilt()
    sim.agents["sw1"].kill()
    sim.plane.create(guest("v", "hv1", "wide", "10.0.0.2"))
    sim.clock.run(3)
    sim.agents["hv1"].kill()
    sim.plane.delete("v", sim.truth.boxes["hv1"])
    sim.truth.change(box := sim.truth.boxes["sw1"], Change(removed={"ips": box.table("ips")}))
    sim.agents["sw1"].lose_events()
    sim.agents["sw1"].start()
    sim.clock.run(3)
    sim.recover()
    assert sim.provision(subnet="wide").proof == "registrar"
