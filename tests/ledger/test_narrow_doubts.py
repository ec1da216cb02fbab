"""An everyday fault closes only what it could touch. See journal/narrow-doubts.md."""

import pytest

from rollcall.model import requests
from rollcall.model.protocol import agent, gateway
from rollcall.replica.queries import census, queue
from rollcall.replica.queries.scopes import Scopes
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.sim.truth import merged

IP = "10.0.0.5"
WEB = vm("web", "hv1", ip=IP)
PLAIN = rows(subnets=[{"subnet": "plain", "network": "m", "cidr": "10.1.0.0/24"}])
SERVED = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24", "racks": "r1", "registrar": "sw1"}])
BINDING = rows(ips=[{"subnet": "s", "ip": IP, "port": "web-port", "host": "sw1"}])
EXPORT = rows(exports=[{"volume": "used", "host": "st1", "client": "hv1"}])
RACKS = {"hv1": "r1", "hv2": "r1", "hv3": "r2", "sw1": "r1", "st1": "r1"}
UNSURE = agent.Holding(300, is_unsure=True)


def volume(name, **more):
    return rows(volumes=[{"volume": name, "host": "st1", "multiattach": "false"} | more])


def start(desk, host, kernel):
    number = desk.connections[host] = 1000 + desk.state.index
    hello = agent.Hello(host, f"boot-{number}", 1, 100, 0, f"{kernel}/7/board-{host}")
    desk.send(gateway.Opened(number, hello, "serial"))


def cloud(roster=True, polled="", gap_s=0, watched_s=0, **of_free):
    desk = Desk(merged(PLAIN, rows(hosts=[host_row(*each) for each in RACKS.items()])), roster=roster)
    held = {"hv1": WEB, "sw1": SERVED | BINDING, "st1": merged(volume("used"), volume("free", **of_free), EXPORT)}
    for host, rack in RACKS.items():
        start(desk, host, "first")
        own = host_row(host, rack) | {"polled": polled * (host == "st1")}
        holding = agent.Holding(gap_s * host.startswith("hv"))
        desk.report(host, merged(rows(hosts=[own]), held.get(host, {})), holding=holding, watched_s=watched_s)
    desk.settle()
    return desk


def reboot(desk, host, lost):
    desk.cut(host)
    start(desk, host, "second")
    desk.report(host, removed=lost)


def outcome(desk, **terms):
    found = desk.provision(f"new-{desk.state.index}", **terms)
    return found.problem.code if found.problem else found.outcome


def is_to_abandon(desk, host):
    return [f"rollcall abandon {host}"] in [item.commands for item in queue.queue(desk.world)]


def test_a_reboot_that_loses_only_unused_rows_needs_nobody():
    desk = cloud()
    desk.report("hv1", attached := rows(attachments=[{"volume": "used", "vm": "web", "host": "hv1"}]))
    desk.report("hv1", removed=WEB | attached, why="deleted")
    reboot(desk, "sw1", BINDING)
    reboot(desk, "st1", EXPORT)
    desk.roll_call()
    desk.restart()
    assert (desk.read("scope", "cloud"), desk.read("ip", IP, "s")) == ("complete", "reserved")
    assert {outcome(desk), outcome(desk, subnet="plain"), outcome(desk, volume="free")} == {"created"}


@pytest.mark.parametrize("is_attested", [False, True])
@pytest.mark.parametrize(("host", "lost", "silent"), [("sw1", BINDING, "hv2"), ("st1", EXPORT, "hv3")])
def test_a_list_that_lost_a_row_waits_for_every_host_that_could_use_another(host, lost, silent, is_attested):
    desk = cloud()
    desk.cut(silent)
    if is_attested:
        desk.decide(requests.Attest(hosts=[silent]))
    reboot(desk, host, lost)
    desk.run(1)
    assert outcome(desk, volume="free") in ("subnet-blocked", "volume-unknown")


def test_a_doubt_that_waited_only_for_the_list_of_hosts_ends_with_the_roster():
    desk = cloud(roster=False)
    reboot(desk, "sw1", BINDING)
    desk.roll_call()
    assert desk.read("ip", "10.0.0.7", "s") == "unknown unconfirmed"
    desk.decide(requests.Roster())
    assert desk.read("ip", "10.0.0.7", "s") == "absent"


def test_a_registrar_waits_for_no_host_outside_its_reach_and_only_once():
    desk = cloud()
    desk.cut("hv3")
    reboot(desk, "sw1", BINDING)
    desk.roll_call()
    desk.cut("hv2")
    assert outcome(desk) == "created"


@pytest.mark.parametrize("vanishes_first", [False, True])
def test_a_vm_whose_trace_was_lost_stays_unknown_and_closes_nothing(vanishes_first):
    desk = cloud()
    if vanishes_first:
        desk.report("hv1", removed=WEB)
    reboot(desk, "sw1", BINDING)
    desk.roll_call()
    if not vanishes_first:
        desk.report("hv1", removed=WEB)
    assert {outcome(desk), outcome(desk, subnet="plain")} == {"created"}
    desk.roll_call()
    assert desk.read("vm", "web") == desk.read("ip", IP, "s") == "unknown unconfirmed"
    assert is_to_abandon(desk, "sw1")
    desk.decide(requests.Abandon(vm="sw1"))
    assert desk.read("vm", "web") == "absent"


def test_rows_that_a_vm_may_still_await_are_held_by_name():
    desk = cloud()
    desk.report("sw1", awaiting := rows(ips=[{"subnet": "s", "ip": "10.0.0.6", "port": "to-come", "host": "sw1"}]))
    reboot(desk, "sw1", awaiting)
    reboot(desk, "st1", EXPORT)
    desk.roll_call()
    desk.restart()
    desk.decide(requests.Release())
    asked = {"ip": "10.0.0.6"}, {"volume": "used"}, {"volume": "free"}
    assert [outcome(desk, **terms) for terms in asked] == ["ip-taken", "volume-unknown", "created"]
    assert desk.read("ip", "10.0.0.6", "s") == "unknown unconfirmed"
    assert [census.LABELS[label][0] for label in census.take(desk.world, "ips").label].count("unknown") == 1


@pytest.mark.parametrize(("client", "is_exported_anew"), [("hv1", True), ("hv2", True), ("hv2", False)])
def test_an_earlier_vms_deletion_explains_no_export_that_was_made_for_another(client, is_exported_anew):
    desk, awaiting = cloud(), rows(exports=[{"volume": "used", "host": "st1", "client": client}])
    desk.report("hv1", attached := rows(attachments=[{"volume": "used", "vm": "web", "host": "hv1"}]))
    if not is_exported_anew:
        desk.report("st1", awaiting)
    desk.roll_call()
    desk.report("hv1", removed=WEB | attached, why="deleted")
    desk.report("st1", removed=EXPORT, why="deleted")
    desk.roll_call()
    if is_exported_anew:
        desk.report("st1", awaiting)
    reboot(desk, "st1", awaiting)
    desk.roll_call()
    assert (outcome(desk, volume="free"), outcome(desk, volume="used")) == ("created", "volume-unknown")


def test_a_subnet_with_a_lost_binding_is_not_complete():
    desk = cloud()
    desk.report("sw1", awaiting := rows(ips=[{"subnet": "s", "ip": "10.0.0.6", "port": "to-come", "host": "sw1"}]))
    desk.roll_call()
    assert Scopes(desk.world).get("subnet:s").state == "complete"
    reboot(desk, "sw1", awaiting)
    desk.roll_call()
    assert desk.read("ip", "10.0.0.6", "s") == "unknown unconfirmed"
    assert [Scopes(desk.world).get(f"subnet:{name}").state for name in ("s", "plain")] == ["open", "complete"]


def test_a_missing_volume_blocks_only_itself():
    desk = cloud()
    reboot(desk, "st1", volume("used") | EXPORT)
    desk.roll_call()
    assert (outcome(desk, volume="free"), outcome(desk, volume="used")) == ("created", "volume-unknown")
    assert desk.read("volume", "used") == "unknown unconfirmed" and is_to_abandon(desk, "st1")


@pytest.mark.parametrize(("host", "has_rebooted"), [("hv1", False), ("hv2", False), ("hv1", True)])
def test_a_host_that_went_unwatched_holds_up_no_volume_that_lay_unexported(host, has_rebooted):
    desk = cloud()
    if has_rebooted:
        reboot(desk, "st1", EXPORT)
        desk.roll_call()
    desk.report("hv2", holding=UNSURE)
    desk.restart()
    request = desk.ask("new", volume="free", host=host)
    for _ in range(20):
        desk.run(0.05, obey=False)
        for name in desk.connections:
            for order in [task.order for task in desk.source(name).tasks]:
                added = {table: listed for table, listed in order.rows.items() if table != "volumes"}
                desk.report(name, added, outcomes=[agent.Outcome(order.id, True)], holding=desk.source(name).holding)
    assert desk.source("hv2").holding.is_unsure and desk.read("attachment", request.vm, "free") == "live"


def exported_meanwhile(desk):
    export = rows(exports=[{"volume": "free", "host": "st1", "client": "hv2"}])
    desk.report("st1", passed=export)


def unwatched_too(desk):
    desk.cut("st1")
    start(desk, "st1", "first")
    desk.report("st1")


def outran_its_journal(desk):
    desk.report("st1", watched_s=10)


def paused(desk):
    for is_quiet in (True, False):
        desk.send(gateway.Quiet(desk.connections["st1"], is_quiet))


@pytest.mark.parametrize(
    "story",
    [exported_meanwhile, unwatched_too, paused, outran_its_journal, {"exports": "open-only"}, {"polled": "true"}],
)
def test_a_host_that_went_unwatched_holds_up_a_volume_that_a_vm_could_have_taken(story):
    desk = cloud() if callable(story) else cloud(**story)
    if callable(story):
        story(desk)
    desk.report("hv2", holding=UNSURE)
    desk.roll_call()
    assert outcome(desk, volume="free", host="hv1") == "volume-unknown"


GAP_S = 40
TO_HV2 = rows(exports=[{"volume": "free", "host": "st1", "client": "hv2"}])


def seen_to_end(desk):
    desk.report("st1", TO_HV2)
    desk.report("st1", removed=TO_HV2)


def node_restarts(desk, watched_s=0):
    desk.cut("st1")
    start(desk, "st1", "first")
    desk.report("st1", watched_s=watched_s)


# By what became of the export: the node, and what happens while hv2 is silent.
UNREPORTED = {
    "was seen to end": ({}, seen_to_end),
    "was told as a change": ({}, exported_meanwhile),
    "fell between two scans": ({"polled": "true"}, lambda desk: None),
    "came while the node's agent was down": ({}, node_restarts),
    "came before the node's journal begins": ({}, lambda desk: node_restarts(desk, GAP_S - 15)),
    "came in a pause that outlasted that journal": ({}, outran_its_journal),
}


def beside_a_silent_hypervisor(node, story, gap_s=GAP_S):
    desk = cloud(gap_s=gap_s, watched_s=GAP_S, **node)
    desk.run(1.1)
    desk.cut("hv2")
    story(desk)
    desk.roll_call()
    desk.restart()
    return desk


@pytest.mark.parametrize("export", UNREPORTED)
def test_a_volume_that_a_vm_took_from_a_silent_hypervisor_is_not_given_out(export):
    """The VM was born on hv2 after that fell silent, and is on its way to another host."""
    desk = beside_a_silent_hypervisor(*UNREPORTED[export])
    found = desk.provision("new", volume="free", host="hv1")
    assert (found.problem.code, found.problem.evidence) == ("volume-unknown", ["no answer from hv2"])


@pytest.mark.parametrize("export", UNREPORTED)
@pytest.mark.parametrize("word", [requests.Attest(hosts=["hv2"]), requests.Retire(hosts=["hv2"])])
def test_that_volume_is_given_out_a_gap_after_the_hypervisor_is_written_off(export, word):
    desk = beside_a_silent_hypervisor(*UNREPORTED[export])
    desk.decide(word)
    assert outcome(desk, volume="free", host="hv1") == "volume-unknown"
    desk.run(GAP_S + 2)
    assert outcome(desk, volume="free", host="hv1") == "created"


@pytest.mark.parametrize("export", UNREPORTED)
def test_no_vm_takes_a_volume_away_from_a_hypervisor_with_no_gap(export):
    assert outcome(beside_a_silent_hypervisor(*UNREPORTED[export], gap_s=0), volume="free", host="hv1") == "created"


@pytest.mark.parametrize(
    "story",
    [
        lambda desk: None,
        lambda desk: node_restarts(desk, GAP_S),
        lambda desk: (node_restarts(desk), desk.run(GAP_S + 4)),
        lambda desk: desk.report("st1", passed=rows(exports=[{"volume": "free", "host": "st1", "client": "hv3"}])),
    ],
)
def test_a_silent_hypervisor_holds_up_no_volume_that_was_surely_never_exported_to_it(story):
    assert outcome(beside_a_silent_hypervisor({}, story), volume="free", host="hv1") == "created"


@pytest.mark.parametrize("export", UNREPORTED)
def test_a_hypervisor_that_is_not_yet_known_to_be_silent_must_answer_first(export):
    node, story = UNREPORTED[export]
    desk = cloud(gap_s=GAP_S, watched_s=GAP_S, **node)
    slow = desk.connections.pop("hv2")
    story(desk)
    request = desk.ask("new", volume="free", host="hv1")
    desk.run(1)
    assert desk.read("vm", request.vm) != "live"
    desk.connections["hv2"] = slow
    desk.run(1)
    assert desk.read("attachment", request.vm, "free") == "live"


@pytest.mark.parametrize(
    ("only_stores", "is_covered", "answer"),
    [("true", True, "created"), ("", True, "subnet-blocked"), ("true", False, "subnet-blocked")],
)
def test_a_silent_node_that_can_report_no_address_closes_no_subnet(only_stores, is_covered, answer):
    desk = Desk(merged(PLAIN, rows(hosts=[host_row("hv1"), host_row("st1")])))
    desk.join("hv1")
    desk.connect("st1")
    desk.report("st1", rows(hosts=[host_row("st1") | {"only_stores": only_stores}]))
    if not is_covered:
        desk.cut("st1")
    desk.settle()
    if is_covered:
        desk.cut("st1")
    assert outcome(desk, subnet="plain") == answer
