"""Faults that the simulation found, each cut down to the few entries that show it. Seeds drift as code changes."""

from itertools import pairwise

import pytest

from rollcall.core.ledger import entries, history, jobs
from rollcall.core.store.planner import is_settled
from rollcall.model import requests
from rollcall.model.machine import Change
from rollcall.protocol import agent, gateway
from tests.ledger.desk import Desk, merged, rows, vm
from tests.ledger.test_rules import listed, pair, registered
from tests.sim import chaos
from tests.sim.chaos import roll_back
from tests.sim.estates import guest
from tests.sim.stage import rebuilt, shift


def export(client):
    return rows(exports=[{"volume": "vol", "host": "st", "client": client}])


def test_an_attachment_is_not_absent_on_answers_older_than_its_volumes_clients():
    desk = Desk(merged(listed("a", "st", dark=["dark"]), vm("v", "dark", volume="vol")))
    desk.join("a")
    desk.join("st", rows(volumes=[{"volume": "vol", "host": "st"}]), export("dark"))
    desk.settle()
    desk.report("st", added=export("a"), removed=export("dark"))
    assert desk.read("attachment", "v", "vol") == "unknown unconfirmed"
    desk.roll_call()
    assert desk.read("attachment", "v", "vol") == "absent"


def test_a_deletion_is_remembered_until_the_host_that_the_vm_left_has_spoken():
    desk = pair(vm("v", "a"))
    desk.report("b", passed=vm("v", "b"), why="deleted")
    desk.commit(entries.Forget(desk.world.state.index + 1))
    desk.report("a", removed=vm("v", "a"), why="migrated")
    desk.roll_call()
    assert desk.read("vm", "v") == "absent"


def test_attesting_a_host_proves_nothing_until_the_others_have_answered_again():
    """A VM may have moved from it to one of them just before it went off."""
    desk = pair(dark=["dark"])
    desk.decide(requests.Attest(hosts=["dark"]))
    assert desk.read("vm", "v") == "unknown unconfirmed"
    assert desk.decide(requests.Seal(subnets=["s"])).code == "subnet-blocked"
    desk.run(1)
    assert desk.read("vm", "v") == "absent"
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
    desk.say(name, agent.Proof(desk.world.state.gateways["g"].connections[desk.connections[name]].challenge))


def test_a_deletion_that_a_restart_hides_costs_one_decision_and_no_wrong_answer():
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
    assert sim.read("vm", "gone") == "unknown moving"
    sim.decide(requests.Abandon(vm="gone"))
    assert sim.read("vm", "gone") == "absent"


def test_what_came_and_went_is_told_again_to_a_store_that_was_rolled_back():
    sim = rebuilt([guest("v", "hv1")])
    copy = ([replica.folder.copy() for replica in sim.replicas], sim.clock.now, sim.world.state.index)
    shift(sim, "v", "hv1", "hv2", "migrated")
    sim.plane.delete("v", sim.truth.boxes["hv2"])
    sim.clock.run(3)
    roll_back(sim, *copy)
    sim.recover()
    assert sim.read("vm", "v") == "absent"


def test_a_restarted_agent_does_not_revive_a_finished_migration():
    desk = pair(vm("v", "a"))
    running, leaving = vm("v", "a"), vm("v", "a", "migrating-out")
    desk.report("a", added={"vms": leaving["vms"]}, removed={"vms": running["vms"]})
    desk.report("a", removed=leaving, why="migrated")
    desk.report("b", passed=vm("v", "b"), why="deleted")
    desk.roll_call()
    desk.cut("a")
    desk.connect("a", boot="next")
    desk.report("a", passed=merged({"vms": running["vms"]}, leaving), why="migrated")
    desk.roll_call()
    assert desk.read("vm", "v") == "absent"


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


def migrated_and_trimmed():
    desk = pair(vm("v", "a"))
    desk.report("a", removed=vm("v", "a"), why="migrated")
    desk.report("b", added=vm("v", "b"))
    desk.roll_call()
    desk.commit(entries.Forget(desk.world.state.index))
    return desk


def test_a_migration_that_is_told_again_after_trimming_does_not_revive_a_deleted_vm():
    desk = migrated_and_trimmed()
    desk.report("b", removed=vm("v", "b"), why="deleted")
    desk.roll_call()
    desk.cut("a")
    desk.connect("a", "restarted")
    desk.report("a", passed=vm("v", "a"), why="migrated")
    desk.roll_call()
    assert desk.read("vm", "v") == "absent"


def test_a_migration_is_forgotten_once_its_agent_would_no_longer_tell_it(monkeypatch):
    monkeypatch.setattr(history, "RETOLD_S", -1)
    assert [claim.row[1] for claim in migrated_and_trimmed().world.claims.find("vms", ("v",))] == ["b"]


def test_forgetting_changes_no_verdict_on_an_address_that_stays_reserved():
    desk = pair()
    desk.report("b", passed={"ips": vm("v", "b", ip="10.0.0.5")["ips"]}, why="deleted")
    desk.report("a", passed=vm("v", "a", ip="10.0.0.5"), why="migrated")
    desk.roll_call()
    desk.commit(entries.Forget(desk.world.state.index))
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
    assert jobs.outcome(desk.world.state, request).outcome == "refused"
    assert not desk.world.claims.find("vms", ("v",))


def test_a_late_hello_of_a_dead_process_does_not_keep_the_rebuild_from_settling():
    desk = pair()
    desk.connect("a", boot="dead", name="dead")
    assert not is_settled(desk.world)
    desk.send(gateway.Quiet(desk.connections["dead"], True))
    assert is_settled(desk.world)


def test_a_release_spares_an_address_that_may_have_moved_a_moment_ago():
    desk = pair(vm("v", "a", ip="10.0.0.5"), vm("w", "a", ip="10.0.0.6"))
    desk.decide(requests.Seal())
    desk.report("a", removed=vm("v", "a", ip="10.0.0.5"))
    desk.report("a", removed=vm("w", "a", ip="10.0.0.6"), why="deleted")
    assert [desk.read("ip", ip, "s") for ip in ("10.0.0.5", "10.0.0.6")] == ["unknown unconfirmed", "reserved"]
    desk.decide(requests.Release())
    desk.cut("b")
    assert desk.provision("one", ip="10.0.0.5").problem.code == "ip-taken"
    assert desk.provision("two", ip="10.0.0.6").outcome == "created"


def test_a_departure_is_not_forgotten_before_a_roll_call_has_followed_it():
    desk = pair(vm("v", "a"))
    desk.report("a", removed=vm("v", "a"))
    desk.commit(entries.Forget(desk.world.state.index + 1))
    assert desk.read("vm", "v") == "unknown unconfirmed"


@pytest.mark.parametrize(("why", "reading"), [("deleted", "unknown unconfirmed"), ("", "unknown moving")])
def test_a_subnet_is_not_complete_while_an_address_that_left_is_unconfirmed(why, reading):
    desk = pair(vm("v", "a", ip="10.0.0.5"))
    desk.report("b", vm("v", "b", ip="10.0.0.5"))
    desk.report("a", removed=vm("v", "a", ip="10.0.0.5"), why=why)
    desk.roll_call("a")
    desk.report("b", removed=vm("v", "b", ip="10.0.0.5"), why="migrated", round=desk.world.state.round)
    assert desk.read("ip", "10.0.0.5", "s") == reading
    assert desk.read("scope", "subnet:s") == "open"


def test_a_roll_call_follows_by_itself_when_a_volume_changes_clients():
    desk = Desk(merged(listed("a", "b", "st"), vm("v", "a", volume="vol")))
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
    assert len(desk.world.claims.find("vms", ("v",))) == 3


def test_a_registrar_must_have_answered_since_an_address_vanished_to_call_it_unbound():
    desk = registered()
    desk.report("a", vm("v", "a", ip="10.0.0.5"))
    desk.report("a", removed=vm("v", "a", ip="10.0.0.5"))
    assert desk.read("ip", "10.0.0.5", "s") == "unknown unconfirmed"
    desk.roll_call()
    assert desk.read("ip", "10.0.0.5", "s") == "reserved"


@pytest.mark.parametrize("retired_first", [True, False])
def test_retiring_the_host_of_an_earlier_copy_does_not_end_a_migration(retired_first):
    desk = pair(vm("v", "a", ip="10.0.0.5"))
    desk.report("b", vm("v", "b", ip="10.0.0.5"))
    desk.roll_call()
    desk.cut("a")
    steps = [
        lambda: desk.report("b", removed=vm("v", "b", ip="10.0.0.5"), why="migrated", round=desk.world.state.round),
        lambda: desk.decide(requests.Retire(hosts=["a"])),
    ]
    for step in reversed(steps) if retired_first else steps:
        step()
        desk.world.catch_up()
    desk.roll_call()
    assert desk.read("vm", "v") == desk.read("ip", "10.0.0.5", "s") == "unknown moving"


def test_a_retired_host_that_returns_with_a_migration_leaves_the_vm_moving():
    """What the seed below once drew."""
    desk = pair(vm("v", "a"))
    desk.cut("a")
    desk.decide(requests.Retire(hosts=["a"]))
    desk.join("a", passed=vm("v", "a"), why="migrated")
    desk.roll_call()
    assert desk.read("vm", "v") == desk.read("port", "v-port") == "unknown moving"


def test_retiring_an_agents_former_self_does_not_end_a_migration_that_its_successor_reports():
    chaos.run(6330503, "medium")


def test_an_address_in_flight_is_not_reserved_on_late_word_of_its_former_holder():
    chaos.run(8100433, "losses")


def test_a_second_migration_from_one_host_is_not_taken_for_a_repeat():
    chaos.run(9400343, "losses")
