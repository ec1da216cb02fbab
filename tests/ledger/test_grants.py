"""A provision's outcome is never guessed, and what allowed it must hold at each of its steps."""

from random import Random

import pytest

from rollcall.model import requests
from rollcall.model.machine import UNCERTAIN, UNSTARTED
from rollcall.model.protocol import agent, gateway, log
from rollcall.model.signed import Generation, sign
from rollcall.model.tables import row_fields
from rollcall.replica.control.follow import follow
from rollcall.replica.decide.planner import VOUCH_S, Planner
from rollcall.replica.facts import entries
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import KEY, Desk, host_row, new_id, rows, vm
from tests.sim.truth import merged

IP = "10.0.0.9"


def parts(registrar="", **volume):
    subnet = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/16", "registrar": registrar}])
    return {"a": subnet, "b": subnet, "sw": subnet, "st": rows(volumes=[{"volume": "v", "host": "st"} | volume])}


def cloud(registrar="", **volume):
    machines = parts(registrar, **volume)
    desk = Desk(rows(hosts=[host_row(host) for host in machines]))
    for host, own in machines.items():
        desk.join(host, own)
    desk.settle()
    return desk


def sent(desk, host):
    desk.run(1, obey=False)
    (task,) = desk.source(host).tasks
    return task.order


def begin(desk, host):
    """Its agent asks for leave to begin the create that it was sent."""
    desk.report(host, intent=(order := sent(desk, host)).id)
    return order


def obey(desk, host, order):
    desk.report(host, order.rows, outcomes=[agent.Outcome(order.id, True)])


def restart(desk, host, *added, **extra):
    desk.cut(host)
    desk.connect(host, boot=f"boot-{desk.world.state.index}")
    desk.report(host, merged(*added), **extra)


def new_term(desk, kind, mark=b""):
    state = desk.world.state
    follow(desk.world, log.Entry(state.index + 1, state.term + 1, kind, mark + b"nonce-%d" % state.index))
    if kind == "cold":
        del state.fleet.expired["g"]  # The desk has one name for its gateway.
        desk.connections.clear()
        desk.commit(gateway.Renew("g", 1, agent.Position()))
    desk._planner = Planner(Random(1), desk.now)


def come_back(desk, *hosts):
    for host in hosts:
        desk.connect(host)
        desk.report(host)


def decline(desk, host, code, generation):
    desk.connect(host)
    desk.say(host, agent.Declined(desk.source(host).session, code, generation))


def advance(desk):
    desk.decide(requests.Epoch(generation=sign(Generation(200, desk.world.state.store, 0), KEY)))
    if desk.state.history.list_in_doubt:
        desk.decide(requests.Roster())
    for host in desk.connections:
        desk.report(host)


def moved(tables):
    return {table: [tuple("b" if cell == "a" else cell for cell in row) for row in tables[table]] for table in tables}


def said(desk, request):
    answer = outcomes.outcome(desk.world.state, request)
    return answer and f"{answer.outcome} {answer.problem.code if answer.problem else answer.ip}"


def assert_in_doubt(desk, request):
    desk.restart()
    desk.run(40, obey=False)
    assert said(desk, request) is None and not any(source.tasks for source in desk.world.state.fleet.sources.values())
    (item,) = (item for item in queue(desk.world) if item.cause == "uncertain-provisions")
    assert f"rollcall abandon {request.vm}" in item.commands


@pytest.mark.parametrize("tables", [(), ("vms",), ("vms", "ports")])
def test_a_create_that_broke_off_keeps_its_address_until_it_is_abandoned(tables):
    desk = cloud()
    request = desk.ask("web", host="a", ip=IP)
    order = sent(desk, "a")
    half = {table: order.rows[table] for table in tables}
    desk.report("a", half, outcomes=[agent.Outcome(order.id, False, f"{UNCERTAIN}it broke off")])
    assert_in_doubt(desk, request)
    assert desk.provision("other", ip=IP).problem.code == "ip-taken"
    desk.decide(requests.Abandon(vm=request.vm))
    assert said(desk, request) == "uncertain abandoned"
    assert desk.provision("web").problem.code == "vm-exists"
    assert desk.provision("other", ip=IP).outcome == "created"


@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_a_vm_that_left_while_its_agent_was_down_is_not_made_again(disk):
    desk = cloud()
    request = desk.ask("web", host="a", ip=IP)
    order = begin(desk, "a")
    begun = [agent.Outcome(order.id, False, f"{UNCERTAIN}it was begun")]
    restart(desk, "a", **{"outcomes": begun} if disk == "kept" else {"creates_from": desk.world.state.index})
    assert_in_doubt(desk, request)
    desk.report("b", moved(order.rows))
    desk.run(1)
    assert said(desk, request) == f"created {IP}" and not desk.world.reserved.addresses


def test_a_create_that_its_restarted_agent_never_began_is_sent_again():
    desk = cloud()
    request = desk.ask("web", host="a", ip=IP)
    sent(desk, "a")
    restart(desk, "a", creates_from=desk.source("a").session)
    desk.run(2)
    assert said(desk, request) == f"created {IP}"


@pytest.mark.parametrize("went_there", [True, False])
def test_a_restarted_agents_disk_may_be_old_so_its_create_waits_for_a_silent_hypervisor(went_there):
    desk = cloud("sw")
    desk.report("a", rows(hosts=[host_row("a") | {"migrations": "overlap"}]), rows(hosts=[host_row("a")]))
    request = desk.ask("web", host="a", ip=IP)
    obey(desk, "sw", sent(desk, "sw"))
    order = begin(desk, "a")
    desk.cut("b")
    restart(desk, "a")
    desk.run(5)
    assert said(desk, request) is None and desk.world.reserved.addresses
    desk.connect("b")
    desk.report("b", moved(order.rows) if went_there else {})
    desk.run(2)
    assert said(desk, request) == f"created {IP}" and desk.read("vm", request.vm) == "live"


@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_where_migrations_overlap_a_roll_call_shows_that_a_begun_create_made_nothing(disk):
    desk = cloud()
    desk.report("a", rows(hosts=[host_row("a") | {"migrations": "overlap"}]), rows(hosts=[host_row("a")]))
    request = desk.ask("web", host="a", ip=IP)
    begun = [agent.Outcome(begin(desk, "a").id, False, f"{UNCERTAIN}it was begun")]
    desk.cut("b")
    restart(desk, "a", **{"outcomes": begun} if disk == "kept" else {"creates_from": desk.world.state.index})
    desk.run(5)
    assert said(desk, request) is None
    come_back(desk, "b")
    desk.run(2)
    assert said(desk, request) == f"created {IP}"


def ordered_of_an_agent_that_asks(**terms):
    desk = cloud()
    desk.report("a", intent="")
    request = desk.ask("web", host="a", ip=IP, **terms)
    if terms:
        obey(desk, "st", sent(desk, "st"))
    return desk, request, sent(desk, "a")


@pytest.mark.parametrize(
    ("host", "news", "code"),
    [
        ("b", vm("other", "b", ip=IP), "ip-taken"),
        ("b", vm("other", "b", volume="v"), "volume-taken"),
        ("b", vm(new_id("web"), "b"), "vm-exists"),
        ("a", rows(vms=[{"vm": "big", "host": "a", "vcpus": "16", "power": "running"}]), "no-room"),
    ],
)
def test_a_create_that_has_waited_gets_no_leave_to_begin_once_its_grant_has_gone(host, news, code):
    desk, request, order = ordered_of_an_agent_that_asks(volume="v")
    session = desk.source("a").session
    desk.report(host, news, intent="")
    desk.report("a", intent=order.id)
    assert desk.source("a").session != session
    desk.report("a", intent="")
    desk.run(20, obey=False)
    assert said(desk, request) == f"refused {code}"


@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_a_create_that_never_had_leave_goes_on_whatever_its_agent_remembers(disk):
    desk, request, order = ordered_of_an_agent_that_asks()
    begun = [agent.Outcome(order.id, False, f"{UNCERTAIN}it was begun")]
    restart(desk, "a", **{"outcomes": begun} if disk == "kept" else {"creates_from": desk.world.state.index})
    desk.run(2)
    assert said(desk, request) == f"created {IP}"


def test_a_create_that_had_leave_is_in_doubt_if_an_old_disk_knows_nothing_of_it():
    desk, request, order = ordered_of_an_agent_that_asks()
    desk.report("a", intent=order.id)
    restart(desk, "a")
    assert_in_doubt(desk, request)


def test_a_create_that_had_leave_goes_on_if_its_restarted_agent_knows_that_it_made_nothing():
    desk, request, order = ordered_of_an_agent_that_asks()
    desk.report("a", intent=order.id)
    restart(desk, "a", outcomes=[agent.Outcome(order.id, False, "failed")])
    desk.run(2)
    assert said(desk, request) == f"created {IP}"


def test_a_vm_that_was_defined_but_has_never_run_is_not_created():
    desk = cloud()
    request = desk.ask("web", host="a")
    order = begin(desk, "a")
    stopped = [tuple("stopped" if cell == "running" else cell for cell in order.rows["vms"][0])]
    desk.report("a", order.rows | {"vms": stopped}, outcomes=[agent.Outcome(order.id, False, f"{UNCERTAIN}it broke")])
    assert_in_doubt(desk, request)


def left_stopped_by_a_killed_agent(**about):
    desk = cloud()
    if about:
        desk.report("a", rows(hosts=[host_row("a") | about]), rows(hosts=[host_row("a")]))
    request = desk.ask("web", host="a", ip=IP)
    order = begin(desk, "a")
    stopped = [tuple("stopped" if cell == "running" else cell for cell in order.rows["vms"][0])]
    restart(desk, "a", order.rows | {"vms": stopped})
    desk.run(2)
    return desk, request


def test_a_whole_vm_that_was_stopped_while_its_agent_was_down_exists_if_its_machine_marks_unstarted_ones():
    assert said(*left_stopped_by_a_killed_agent(migrations="overlap")) == f"created {IP}"
    assert_in_doubt(*left_stopped_by_a_killed_agent())


def begun_under_libvirt(is_defined):
    desk, request, order = ordered_of_an_agent_that_asks()
    desk.report(
        "a", rows(hosts=[host_row("a") | {"migrations": "overlap"}]), rows(hosts=[host_row("a")]), intent=order.id
    )
    unstarted = rows(vms=[row_fields("vms", order.rows["vms"][0]) | {"power": "stopped", UNSTARTED: "true"}])
    restart(desk, "a", order.rows | unstarted if is_defined else {}, intent="")
    desk.run(2, obey=False)
    again = sent(desk, "a")
    assert again.again and again.rows == order.rows and again.id != order.id and said(desk, request) is None
    return desk, request, again, unstarted


def test_a_vm_that_a_killed_agent_had_yet_to_start_is_started():
    desk, request, again, unstarted = begun_under_libvirt(is_defined=True)
    desk.report("a", intent=again.id)
    assert desk.source("a").tasks[0].intent == "saved"
    desk.report("a", {"vms": again.rows["vms"]}, unstarted, outcomes=[agent.Outcome(again.id, True)])
    assert said(desk, request) == f"created {IP}"
    assert [claim.row[6] for claim in desk.world.claims.current("vms", (request.vm,))] == ["running"]


@pytest.mark.parametrize("is_defined", [False, True])
def test_a_begun_create_is_not_finished_once_another_host_has_its_address(is_defined):
    desk, request, again, _ = begun_under_libvirt(is_defined)
    desk.report("b", vm("other", "b", ip=IP))
    desk.report("a", intent=again.id)
    assert not desk.source("a").baseline
    desk.report("a", intent="")
    assert_in_doubt(desk, request)


@pytest.mark.parametrize(("is_defined", "reason"), [(False, f"{UNCERTAIN}it has run"), (True, "failed")])
def test_a_begun_create_that_its_host_will_not_finish_is_not_refused(is_defined, reason):
    desk, request, again, _ = begun_under_libvirt(is_defined)
    desk.report("a", outcomes=[agent.Outcome(again.id, False, reason)], intent="")
    assert_in_doubt(desk, request)


def test_a_port_that_came_and_went_does_not_outweigh_a_failure():
    desk = cloud()
    request = desk.ask("web", host="a")
    order = sent(desk, "a")
    desk.report("a", passed={"ports": order.rows["ports"]}, why="deleted", outcomes=[agent.Outcome(order.id, False)])
    assert said(desk, request) == "refused create-failed"


def test_only_the_request_that_made_a_vm_is_told_created():
    desk = cloud()
    request = desk.ask("web", host="a", ip=IP)
    obey(desk, "a", order := sent(desk, "a"))
    desk.report("a", removed=order.rows, why="deleted")
    assert desk.provision("web", host="a", ip=IP).problem.code == "vm-exists"
    assert said(desk, request) == f"created {IP}"


def test_a_refusal_names_what_it_leaves_which_the_next_request_does_not_get():
    desk = cloud("sw")
    request = desk.ask("web", host="a", volume="v")
    obey(desk, "sw", bind := sent(desk, "sw"))
    obey(desk, "st", export := sent(desk, "st"))
    desk.report("a", outcomes=[agent.Outcome(sent(desk, "a").id, False, "no")])
    problem = outcomes.outcome(desk.world.state, request).problem
    assert "plan leftovers" in problem.next_step
    assert all(any(order.resource in line for line in problem.evidence) for order in (bind, export))
    desk.ask("web")
    assert sent(desk, "sw").resource != bind.resource


def test_a_request_whose_registrar_is_retired_is_not_left_uncertain():
    desk = cloud("sw")
    request = desk.ask("web")
    sent(desk, "sw")
    desk.cut("sw")
    desk.decide(requests.Retire(hosts=["sw"]))
    desk.run(15)
    assert said(desk, request).split()[0] in ("created", "refused")


@pytest.mark.parametrize(
    ("host", "meanwhile", "code"),
    [
        ("b", vm(new_id("web"), "b"), "vm-exists"),
        ("b", vm("db", "b", volume="v"), "volume-taken"),
        ("a", merged(*(vm(f"guest-{n}", "a") for n in range(8))), "no-room"),
    ],
)
def test_what_is_taken_between_two_steps_ends_the_provision(host, meanwhile, code):
    desk = cloud()
    request = desk.ask("web", host="a", volume="v")
    order = sent(desk, "st")
    desk.report(host, meanwhile)
    obey(desk, "st", order)
    assert not desk.source("a").tasks
    desk.run(1)
    assert said(desk, request) == f"refused {code}"


def test_a_vm_may_take_the_last_room_on_its_host():
    assert cloud("sw").provision("web", host="a", vcpus=16, volume="v").outcome == "created"


def test_a_volume_that_shows_only_open_clients_needs_a_roll_call_of_every_hypervisor():
    desk = cloud("sw", exports="open-only")
    late = desk.connections.pop("b")  # It is reachable, but slow to answer.
    request = desk.ask("web", host="a", volume="v")
    desk.run(1)
    assert said(desk, request) is None
    desk.connections["b"] = late
    desk.report("b", vm("db", "b", "stopped", volume="v"))
    desk.run(1)
    assert said(desk, request) == "refused volume-taken"


def test_a_seal_needs_answers_to_its_own_roll_call():
    desk = cloud()
    desk.commit(entries.CallRound(None, for_seal=True))
    desk.send(gateway.Answered(desk.world.state.index, [desk.connections[host] for host in ("a", "sw", "st")]))
    assert desk.decide(requests.Seal(subnets=["s"])).code == "subnet-blocked"
    desk.decide(requests.Seal())
    assert not desk.world.state.operator.sealed
    desk.run(0.1)
    desk.decide(requests.Seal(subnets=["s"]))
    assert "s" in desk.world.state.operator.sealed


@pytest.mark.parametrize(("host", "code"), [("a", "older-generation"), ("newcomer", "continuity")])
def test_an_agent_that_has_gone_on_to_a_later_generation_stops_provisioning(host, code):
    desk = cloud("sw")
    decline(desk, host, code, 101)
    answer = desk.provision("web", host="b")
    assert (answer.outcome, answer.problem.code) == ("refused", "rolled-back")
    assert not (desk.world.state.requests.jobs or desk.world.state.requests.created)


def test_an_agent_that_never_obeyed_and_remembers_another_store_stops_nothing():
    desk = cloud("sw")
    decline(desk, "newcomer", "older-generation", 101)
    assert not desk.world.state.history.rolled_back


@pytest.mark.parametrize("reported", [True, False])
def test_a_request_that_was_open_in_a_restored_copy_is_never_refused(reported):
    desk = cloud("sw")
    request = desk.ask("web", host="a", ip=IP)
    sent(desk, "sw")
    create = desk.world.state.requests.jobs[request.vm].orders[-1][1]
    new_term(desk, "cold")
    decline(desk, "a", "continuity", 100)
    come_back(desk, "b", "sw", "st")
    desk.run(1, obey=False)
    come_back(desk, "a")
    advance(desk)
    if not reported:
        desk.run(40)
        assert said(desk, request) == "lapsed lapsed" and not desk.world.state.requests.created
        return
    desk.report("a", create.rows)
    desk.run(1)
    assert said(desk, request) == f"created {IP}"


def test_a_request_for_an_older_vms_id_is_not_taken_to_have_made_that_vm():
    desk = cloud("sw")
    desk.report("a", vm(new_id("web"), "a"))
    request = desk.ask("web")
    new_term(desk, "cold")
    advance(desk)
    come_back(desk, "a", "sw", "st")
    assert_in_doubt(desk, request)
    assert not [command for item in queue(desk.world) for command in item.commands if "delete" in command]
    come_back(desk, "b")
    desk.run(10)
    assert said(desk, request) == "lapsed lapsed"


def test_an_election_does_not_end_the_wait_for_agents_to_vouch_nor_begin_it_again():
    desk = cloud("sw")
    new_term(desk, "cold")
    come_back(desk, "a", "sw", "st")
    new_term(desk, "lead")
    request = desk.ask("web", vm="", host="a", ip=IP)
    desk.run(VOUCH_S - 1)
    assert said(desk, request) is None
    desk.run(2)
    assert said(desk, request) == f"created {IP}"
    new_term(desk, "lead")
    request = desk.ask("other", vm="", host="a")
    desk.run(1)
    assert said(desk, request).startswith("created")


@pytest.mark.parametrize("silent_in_the_copy", [False, True])
def test_after_a_cold_start_a_seal_counts_only_once_its_hosts_have_vouched_or_are_attested(silent_in_the_copy):
    desk = cloud()
    desk.decide(requests.Seal(subnets=["s"]))
    if silent_in_the_copy:
        desk.cut("b")
    new_term(desk, "cold")
    come_back(desk, "a", "sw", "st")
    desk.run(30)
    assert desk.read("ip", IP, "s").startswith("unknown")
    assert "the list of hosts" in desk.provision("web", vm="", host="a", ip=IP).problem.evidence[-1]
    desk.decide(requests.Roster())  # A lost history may have told only b of a new host.
    assert desk.provision("web", vm="", host="a", ip=IP).problem.evidence == ["no answer from b"]
    desk.decide(requests.AddSubnet(subnet="new", network="m", cidr="10.9.0.0/24"))
    assert desk.provision("early", vm="", host="a", subnet="new").outcome == "created"
    desk.decide(requests.Attest(hosts=["b"]))
    assert desk.provision("web", vm="", host="a", ip=IP).proof == "sealed"
