"""Cover, moves, proofs and decisions, one rule at a time."""

import pytest

from rollcall.model import requests
from rollcall.model.protocol import agent, gateway
from rollcall.replica.facts import entries
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.queries import diff, explain, lists, plans, queue
from tests.ledger.desk import Desk, host_row, merged, rows, vm

PLAIN = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}
BOUND = PLAIN | {"registrar": "sw"}


def listed(*hosts, subnet=PLAIN, dark=()):
    return rows(hosts=[*map(host_row, hosts), *(host_row(host, "r2") for host in dark)], subnets=[subnet])


def pair(*on_a, dark=(), backup=None):
    desk = Desk(merged(listed("a", "b", dark=dark), backup or {}))
    desk.join("a", *on_a)
    desk.join("b")
    desk.settle()
    return desk


def registered(*on_a, bindings=()):
    desk = Desk(listed("a", "sw", subnet=BOUND, dark=["dark"]))
    desk.join("a", *on_a)
    ips = [{"subnet": "s", "ip": ip, "port": port, "host": "sw"} for ip, port in bindings]
    desk.join("sw", rows(subnets=[BOUND], ips=ips))
    desk.settle()
    return desk


def test_one_scan_each_proves_no_absence():
    desk = Desk(merged(listed("a", "b"), vm("v", "a")))
    desk.join("b")
    desk.roll_call("b")
    desk.join("a")
    desk.roll_call("a")
    assert desk.read("vm", "v") == "unknown unconfirmed"
    desk.roll_call()
    assert desk.read("vm", "v") == "absent"


def test_a_removal_needs_a_later_round():
    desk = pair(vm("v", "a", ip="10.0.0.5"))
    desk.report("a", removed=vm("v", "a", ip="10.0.0.5"), why="deleted")
    assert (desk.read("vm", "v"), desk.read("scope", "cloud")) == ("unknown unconfirmed", "open")
    desk.roll_call()
    assert (desk.read("vm", "v"), desk.read("scope", "cloud")) == ("absent", "complete")
    assert desk.read("ip", "10.0.0.5", "s") == "reserved"


def test_a_migrated_vm_is_moving_until_it_arrives_or_is_abandoned():
    desk = pair(vm("v", "a", ip="10.0.0.5"))
    desk.report("a", removed=vm("v", "a", ip="10.0.0.5"), why="migrated")
    desk.roll_call()
    assert {desk.read("vm", "v"), desk.read("port", "v-port"), desk.read("ip", "10.0.0.5", "s")} == {"unknown moving"}
    desk.decide(requests.Abandon(vm="v"))
    assert (desk.read("vm", "v"), desk.read("ip", "10.0.0.5", "s")) == ("absent", "reserved")


@pytest.mark.parametrize("order", ["ab", "ba"])
def test_a_vm_deleted_after_its_migration_is_absent_in_either_order(order):
    desk = pair(vm("v", "a"))
    for host in order:
        if host == "a":
            desk.report("a", removed=vm("v", "a"), why="migrated")
        else:
            desk.report("b", passed=vm("v", "b"), why="deleted")
    desk.roll_call()
    assert desk.read("vm", "v") == "absent"


def test_a_report_on_the_wrong_base_ends_the_session_and_changes_nothing():
    desk = pair(vm("v", "a"))
    desk.say("a", agent.Report(desk.source("a").session, 2, b"other", b"new"))
    assert desk.read("vm", "v") == "unknown unreachable"


def test_an_agent_that_spoke_again_counts_only_after_a_fresh_scan():
    desk = pair(vm("v", "a"))
    desk.send(gateway.Quiet(desk.connections["a"], True), gateway.Quiet(desk.connections["a"], False))
    assert desk.read("vm", "v") == "unknown unreachable"
    desk.roll_call()
    assert desk.read("vm", "v") == "live"


def test_a_witness_makes_a_host_expected_and_only_its_rack_waits():
    desk = Desk(listed("a", "sw"))
    desk.join("a")
    desk.join("c", rack="r3")
    desk.join("sw", rows(links=[{"host": "sw", "peer": "new"}]))
    desk.settle()
    assert [desk.read("scope", name) for name in ("rack:r1", "rack:r3", "subnet:s")] == ["open", "complete", "blocked"]
    desk.decide(requests.Retire(hosts=["new"]))
    desk.roll_call()
    assert desk.read("scope", "cloud") == "complete"


def test_observing_proves_nothing():
    desk = Desk(order=False)
    desk.order(merged(listed("a"), vm("gone", "a")), observe=True)
    desk.join("a", vm("v", "a"))
    desk.roll_call()
    assert (desk.read("vm", "v"), desk.read("vm", "gone")) == ("live", "unknown unconfirmed")
    assert desk.provision("new").problem.code == "not-rebuilt"


def test_a_dark_host_blocks_a_subnet_until_attested_and_a_seal_outlasts_that():
    desk = pair(dark=["dark"], backup=vm("there", "dark"))
    assert desk.provision("one").problem.evidence == ["no answer from dark"]
    desk.decide(requests.Attest(racks=["r2"]))
    assert desk.provision("two").proof == "attested"
    assert desk.read("vm", "there") == "unknown unconfirmed"
    desk.decide(requests.Seal())
    assert desk.provision("three").proof == "sealed"
    desk.decide(requests.Readmit(racks=["r2"]))
    assert desk.provision("four").problem.evidence == ["no answer from dark"]
    desk.join("dark", rack="r2")
    desk.roll_call()
    desk.cut("dark")
    assert desk.provision("five").proof == "sealed"


def test_a_registrar_keeps_a_subnet_open_until_an_address_is_used_without_it():
    desk = registered(vm("v", "a", ip="10.0.0.5"), bindings=[("10.0.0.5", "v-port")])
    assert desk.provision("one").proof == "registrar"
    desk.report("a", vm("rogue", "a", ip="10.0.0.1"))
    desk.run(1)
    desk.report("a", removed=vm("rogue", "a", ip="10.0.0.1"), why="deleted")
    assert desk.provision("two").problem.code == "subnet-blocked"


def test_a_claim_that_only_ran_ahead_of_its_binding_withdraws_nothing():
    desk = registered()
    desk.report("a", vm("v", "a", ip="10.0.0.5"))
    assert desk.read("scope", "subnet:s") == "blocked"
    desk.report(
        "sw", rows(ips=[{"subnet": "s", "ip": f"10.0.0.{n}", "port": "v-port", "host": "sw"} for n in range(200)])
    )
    assert desk.provision("one").proof == "registrar"


def test_a_claim_from_outside_the_reach_widens_it():
    desk = Desk(listed("a", dark=["dark"]))
    desk.join("a", rows(subnets=[PLAIN | {"racks": "r1"}]))
    desk.decide(requests.Roster(hosts=[host_row("dark", "r2")]))
    desk.settle()
    assert desk.provision("one").proof == "roll-call"
    desk.join("c", vm("v", "c", ip="10.0.0.1"), rack="r3")
    assert desk.provision("two").problem.code == "subnet-blocked"


def test_every_free_address_is_given_once_and_released_ones_again():
    small = PLAIN | {"cidr": "10.0.0.0/29"}
    desk = Desk(merged(listed("a", subnet=small), vm("gone", "a", ip="10.0.0.3")))
    desk.join("a")
    desk.settle()
    assert sorted(desk.provision(f"v{n}").ip for n in range(5)) == [f"10.0.0.{n}" for n in (1, 2, 4, 5, 6)]
    assert desk.provision("full").problem.code == "subnet-full"
    desk.decide(requests.Release())
    assert desk.provision("last").ip == "10.0.0.3"


def test_a_reservation_stands_until_a_later_baseline_settles_it():
    desk = pair()
    request = desk.ask("v", ip="10.0.0.9", host="a")
    desk.run(1, obey=False)
    desk.cut("a")
    desk.decide(requests.Attest(hosts=["a"]))
    assert desk.provision("rival", ip="10.0.0.9").problem.code == "ip-taken"
    desk.run(30)
    assert outcomes.outcome(desk.world.state, request) is None
    desk.connect("a")
    desk.report("a")
    desk.run(1)
    assert outcomes.outcome(desk.world.state, request).outcome == "refused"
    assert desk.provision("rival", ip="10.0.0.9").outcome == "created"


def test_a_refusal_is_final_for_its_request_even_if_that_arrives_again():
    desk = pair(dark=["dark"])
    request = desk.ask("v")
    desk.run(1)
    desk.decide(requests.Attest(hosts=["dark"]))
    desk.commit(entries.Ask(request))
    desk.run(1)
    assert outcomes.outcome(desk.world.state, request).outcome == "refused"
    assert [desk.provision("v").outcome for _ in range(2)] == ["created", "refused"]
    assert desk.provision("v", vcpus=4).problem.code == "vm-exists"


def test_a_lasting_conflict_is_one_queue_item_with_a_plan_for_each_side():
    desk = pair(vm("v", "a", ip="10.0.0.5"))
    desk.report("b", vm("v", "b", "stopped", ip="10.0.0.5"))
    assert queue.queue(desk.world) == []
    desk.run(11)
    (item,) = queue.queue(desk.world)
    assert item.commands[1:] == [f"rollcall resolve vm v --keep {host} --out plan.json" for host in "ab"]
    ref = requests.Ref(kind="vm", id="v")
    (step,) = plans.draft(desk.world, requests.Goal(goal="resolve", ref=ref, keep="a")).steps
    expected = {table: found for table, found in vm("v", "b", "stopped", ip="10.0.0.5").items() if found}
    assert (step.host, step.action, step.rows) == ("b", "delete", expected)
    assert [claim.source for claim in explain.explain(desk.world, ref).claims] == ["agent:b", "agent:a"]


def test_lists_and_diff():
    named = rows(vms=[{"vm": "n", "host": "a", "name": "web", "project": "p"}])
    desk = pair(
        vm("moved", "a"), vm("same", "a"), named, backup=merged(vm("moved", "b"), vm("same", "a"), vm("gone", "b"))
    )
    found = lists.listing(desk.world, requests.Filter(kind="vm", state="live", host="a"))
    assert [reading.id for reading in found.readings] == ["moved", "n", "same"]
    changes = diff.diff(desk.world, "", 100)
    assert changes.totals["vm"] == {"changed": 1, "created": 1, "gone": 1}
    assert changes.projects["p"] == {"vm created": 1}


@pytest.mark.parametrize("seen", [False, True])
def test_a_deleted_vms_address_is_gone_from_the_diff_whether_or_not_it_was_ever_reported(seen):
    held = vm("v", "a", ip="10.0.0.5")
    desk = pair(held if seen else {}, backup=held)
    if seen:
        desk.report("a", removed=held, why="deleted")
    desk.roll_call()
    changes = diff.diff(desk.world, "", 100)
    assert [changes.totals[kind] for kind in ("vm", "port", "ip")] == [{"gone": 1}] * 3


@pytest.mark.parametrize(
    ("switches", "state"),
    [(["sw"], "unknown unconfirmed"), (["sw", "sw2"], "unknown unconfirmed"), (["sw2"], "absent")],
)
def test_a_silent_host_also_counts_in_each_rack_that_a_cable_leads_to(switches, state):
    desk = Desk(listed("a", "sw", dark=["moved", "sw2"]))
    desk.join("a", rows(subnets=[PLAIN | {"racks": "r1"}]))
    for switch in ("sw", "sw2"):
        links = [{"host": switch, "peer": "moved"}] if switch in switches else []
        desk.join(switch, rows(links=links), rack="r1" if switch == "sw" else "r2")
    desk.settle()
    assert desk.read("ip", "10.0.0.9", "s") == state


def test_a_host_that_only_a_vm_of_the_backup_names_is_waited_for():
    desk = pair(backup=vm("v", "unlisted"))
    assert (desk.read("vm", "v"), desk.read("scope", "subnet:s")) == ("unknown unconfirmed", "blocked")


def test_a_request_waits_for_a_host_in_reach_that_answers_late():
    desk = pair()
    request, slow = desk.ask("new", host="a"), desk.connections.pop("b")
    desk.run(15)
    desk.connections["b"] = slow
    desk.run(1)
    assert outcomes.outcome(desk.world.state, request).outcome == "created"


def test_with_no_list_of_hosts_only_a_switch_can_say_that_a_rack_has_answered():
    desk = Desk()
    desk.join("a", rows(subnets=[PLAIN | {"racks": "r1"}]))
    desk.settle()
    assert (desk.read("scope", "rack:r1"), desk.read("scope", "subnet:s")) == ("open", "blocked")
    desk.join("sw", rows(links=[{"host": "sw", "peer": "a"}]))
    desk.roll_call()
    assert (desk.read("scope", "rack:r1"), desk.read("scope", "subnet:s")) == ("complete", "complete")


def test_nothing_is_absent_while_an_old_daemon_could_put_it_back():
    desk = pair(backup=vm("rebooting", "a"))
    desk.report("a", legacy=["nova-compute"])
    assert (desk.read("vm", "rebooting"), desk.read("scope", "cloud")) == ("unknown unconfirmed", "blocked")
    desk.report("a")
    assert (desk.read("vm", "rebooting"), desk.read("scope", "cloud")) == ("absent", "complete")


@pytest.mark.parametrize("power", ["running", "paused"])
def test_the_first_plan_offered_keeps_the_copy_that_is_not_stopped(power):
    desk = pair(vm("v", "a", "stopped", ip="10.0.0.5"))
    desk.report("b", vm("v", "b", power, ip="10.0.0.5"))
    desk.run(11)
    (item,) = queue.queue(desk.world)
    assert item.commands[1:] == [f"rollcall resolve vm v --keep {host} --out plan.json" for host in "ba"]
