"""When the roll is called, how many entries a provision takes, and how long a request waits."""

from random import Random

from rollcall.model import requests
from rollcall.model.protocol import agent, gateway
from rollcall.replica.decide.planner import STRAGGLER_S, Planner
from rollcall.replica.decide.provision.placement import FEW_JOBS, PATIENCE_S, Placement
from rollcall.replica.facts import effects, entries
from rollcall.replica.facts.requests import outcomes
from tests.ledger.desk import ERA, Desk, effects_in, host_row, new_id, rows

HOSTS = [f"hv-{n}" for n in range(30)]
SUBNET = {"subnet": "s", "cidr": "10.0.0.0/24"}


def connected(hosts=HOSTS):
    desk = Desk(rows(hosts=map(host_row, hosts), subnets=[SUBNET]))
    for host in hosts:
        desk.connect(host)
    return desk


def report(desk, host):
    desk.report(host, rows(hosts=[host_row(host)]))


def calls_everyone(planner, desk, now):
    planned = planner.plan(desk.world, now)
    for entry in planned:
        desk.commit(entry)
    return entries.CallRound(None) in planned


def test_the_roll_is_called_with_the_last_baseline_and_not_before():
    desk, planner, calls = connected(), Planner(Random(1), 0), []
    for number, host in enumerate(HOSTS):
        report(desk, host)
        calls.append(calls_everyone(planner, desk, number * STRAGGLER_S / 2))
    assert calls == [False] * (len(HOSTS) - 1) + [True]


def test_a_straggler_holds_the_call_up_for_a_while_and_gets_the_next_at_once():
    desk, planner = connected(), Planner(Random(1), 0)
    for host in HOSTS[1:]:
        report(desk, host)
    assert not calls_everyone(planner, desk, 0) and calls_everyone(planner, desk, STRAGGLER_S)
    report(desk, HOSTS[0])
    assert calls_everyone(planner, desk, STRAGGLER_S + 0.001)


def test_a_trickle_of_the_last_few_reports_holds_the_call_up_only_once():
    hosts = [f"hv-{n}" for n in range(500)]
    desk, planner = connected(hosts), Planner(Random(1), 0)
    for host in hosts[5:]:
        report(desk, host)
    calls = []
    for number, host in enumerate(hosts[:4]):
        report(desk, host)
        calls.append(calls_everyone(planner, desk, number * STRAGGLER_S / 2))
    assert calls == [False, False, True, False]


def test_a_host_that_keeps_coming_back_gets_four_calls_a_second():
    desk, planner, calls = connected(HOSTS[:1]), Planner(Random(1), 0), 0
    for step in range(300):
        desk.connect(HOSTS[0])
        report(desk, HOSTS[0])
        calls += calls_everyone(planner, desk, step / 100)
    assert 12 <= calls <= 14


def test_a_request_outwaits_a_long_storm():
    desk = connected()
    request = desk.ask("early")
    for host in HOSTS:
        report(desk, host)
        desk.run(PATIENCE_S / 10)
    assert outcomes.outcome(desk.world.state, request).outcome == "created"


def test_a_request_waits_for_the_report_that_brings_its_subnet_although_a_host_is_dark():
    desk = Desk(rows(hosts=map(host_row, ["hv-0", "dark"])))
    desk.connect("sw-new")
    desk.join("hv-0")
    request = desk.ask("early")
    desk.run(2)
    desk.report("sw-new", rows(hosts=[host_row("sw-new")], subnets=[SUBNET | {"registrar": "sw-new"}]))
    desk.run(1)
    assert outcomes.outcome(desk.world.state, request).outcome == "created"


def test_a_request_outwaits_a_late_answer_to_its_call():
    desk, planner = connected(HOSTS[:1]), Planner(Random(1), 0)
    report(desk, HOSTS[0])
    desk.settle()
    request = desk.ask("late")
    for step in range(400):
        calls_everyone(planner, desk, step / 10)
    desk.run(0.5)
    assert outcomes.outcome(desk.world.state, request).outcome == "created"


def settled_with_choice():
    desk = connected(HOSTS[:2])
    for host in HOSTS[:2]:
        report(desk, host)
    desk.settle()
    desk.decide(requests.Seal())
    request = requests.Provision(request=f"{ERA}-r", vm=new_id("v"), vcpus=1, ram_mb=1, subnet="s")
    return desk, request, Placement(Random(1)).choose(desk.world, request)


def test_a_provision_with_a_choice_takes_four_entries():
    desk, request, choice = settled_with_choice()
    desk.commit(entries.Ask(request, "", choice))
    first, source = desk.world.state.index, desk.source(choice.host)
    assert source.called == first and not source.tasks
    desk.send(gateway.Answered(first, [source.connection]))
    desk.plan()
    order = source.tasks[0].order
    desk.report(choice.host, order.rows, outcomes=[agent.Outcome(order.id, True)])
    made = outcomes.outcome(desk.world.state, request)
    assert (made.outcome, made.host, desk.world.state.index) == ("created", choice.host, first + 3)


def test_an_answer_from_before_the_request_does_not_count():
    desk, request, choice = settled_with_choice()
    desk.commit(entries.CallRound([choice.host]))
    earlier = desk.world.state.index
    desk.commit(entries.Ask(request, "", choice))
    desk.send(gateway.Answered(earlier, list(desk.connections.values())))
    assert not desk.source(choice.host).tasks


def test_two_requests_with_one_choice_get_two_addresses():
    desk, request, choice = settled_with_choice()
    other = requests.Provision(request=f"{ERA}-r2", vm=new_id("w"), vcpus=1, ram_mb=1, subnet="s")
    desk.commit(entries.Ask(request, "", choice))
    desk.commit(entries.Ask(other, "", choice))
    desk.run(0.5)
    made = [outcomes.outcome(desk.world.state, each) for each in (request, other)]
    assert [each.outcome for each in made] == ["created"] * 2 and made[0].ip != made[1].ip


def test_another_host_is_chosen_if_the_first_falls_silent():
    desk, request, choice = settled_with_choice()
    desk.commit(entries.Ask(request, "", choice))
    desk.cut(choice.host)
    desk.run(0.5)
    made = outcomes.outcome(desk.world.state, request)
    assert made.outcome == "created" and made.host != choice.host


def test_of_a_crowd_of_requests_one_plan_looks_at_some_and_none_is_passed_over():
    desk = connected(HOSTS[:1])
    report(desk, HOSTS[0])
    desk.settle()
    asked = {desk.ask(f"vm-{number}", ip="10.9.9.9").vm for number in range(2 * FEW_JOBS + 50)}
    planner, refused = Planner(Random(1), 0), []
    for now in (0, 0.001, 0.002, 0.003):
        planned = planner.plan(desk.world, now)
        refused.append([effect.vm for effect in effects_in(planned) if isinstance(effect, effects.Failed)])
        for entry in planned:
            desk.commit(entry)
    assert list(map(len, refused)) == [FEW_JOBS, FEW_JOBS, 50, 0] and set().union(*refused) == asked
