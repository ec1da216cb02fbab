"""A restored store does not say that nothing happened where the history that it has lost may have done it."""

from random import Random

import pytest

from rollcall.model import requests
from rollcall.model.tables import COLUMNS
from rollcall.replica.decide.provision.placement import Placement
from rollcall.replica.facts import entries
from rollcall.replica.facts.requests.state import Phase
from rollcall.replica.queries.queue import queue
from rollcall.replica.rules.grants.proofs import port_id
from tests.ledger import test_grants as grants
from tests.ledger import test_grounds as plans
from tests.ledger.desk import Desk, host_row, new_id, rows, vm
from tests.ledger.test_grants import IP, advance, cloud, come_back, decline, new_term, parts, said, sent
from tests.sim.truth import merged

TOO_LARGE = {"ram_mb": 10**9}


def restored(noticed=True):
    """`a` stays silent."""
    desk = cloud("sw")
    new_term(desk, "cold")
    if noticed:
        decline(desk, "b", "continuity", 100)
    else:
        come_back(desk, "b")
    come_back(desk, "sw", "st")
    return desk


def ending(desk, name="web", **terms):
    answer = desk.provision(name, **terms)
    return answer.outcome, answer.problem.code


def test_no_request_is_refused_while_the_store_is_rolled_back():
    desk = restored()
    request = desk.ask("web")
    desk.run(1)
    assert said(desk, request) == "uncertain history-lost"
    advance(desk)
    desk.restart()
    desk.ask("web", request=request.request)
    desk.run(5)
    assert said(desk, request) == "uncertain history-lost" and not desk.world.state.requests.created


@pytest.mark.parametrize("noticed", [True, False])
@pytest.mark.parametrize("until", ["it reports", "it is retired"])
def test_nor_while_a_host_that_could_have_its_vm_has_not_reported_since(noticed, until):
    desk = restored(noticed)
    advance(desk)
    desk.run(12)
    assert ending(desk, **TOO_LARGE) == ending(desk, host="a") == ("uncertain", "history-lost")
    assert ending(desk, host="b", **TOO_LARGE) == ("uncertain", "history-lost")  # Its VM may have moved to `a`.
    if noticed:  # It may be a repeat whose binding the registrar has dropped. See test_lost_request.py.
        assert ending(desk, "other") == ("uncertain", "history-lost") and not desk.world.state.requests.created
    else:
        assert desk.provision("other").outcome == "created"
    if until == "it reports":
        come_back(desk, "a")
        desk.run(1)
        desk.cut("a")
    else:
        desk.decide(requests.Retire(hosts=["a"]))
    assert ending(desk, **TOO_LARGE)[0] == "refused"
    assert desk.provision("third").outcome == "created"


def never_heard(*events):
    """`a` has been dark since the rebuild."""
    machines = parts("sw")
    desk = Desk(rows(hosts=map(host_row, machines)))
    for host in ("b", "sw", "st"):
        desk.join(host, machines[host])
    desk.settle()
    for event in events:
        if event == "advance":
            advance(desk)
        else:
            new_term(desk, event)
            come_back(desk, "b", "sw", "st")
        desk.restart()
    desk.run(12)
    return desk


@pytest.mark.parametrize("events", ["cold advance", "cold advance cold"])
@pytest.mark.parametrize("until", ["it reports", "it is retired"])
def test_nor_if_the_copy_had_never_heard_from_that_host(events, until):
    desk = never_heard(*events.split())
    assert ending(desk, **TOO_LARGE) == ending(desk, host="a") == ("uncertain", "history-lost")
    assert desk.provision("other").outcome == "created"
    if until == "it reports":
        desk.join("a", parts("sw")["a"])
        desk.run(1)
        desk.cut("a")
    else:
        desk.decide(requests.Retire(hosts=["a"]))
    assert ending(desk, **TOO_LARGE)[0] == "refused"


@pytest.mark.parametrize("events", ["", "cold", "advance", "advance cold"])
def test_a_host_that_was_always_dark_changes_no_other_refusal(events):
    assert ending(never_heard(*events.split()), **TOO_LARGE)[0] == "refused"


def test_nor_does_a_cold_start_before_the_order():
    desk = Desk(order=False)
    desk.order(backup := rows(hosts=map(host_row, parts("sw"))), observe=True)
    new_term(desk, "cold")
    desk.order(backup)
    desk.join("b", parts("sw")["b"])
    advance(desk)
    desk.run(12)
    assert ending(desk, **TOO_LARGE)[0] == "refused"


def test_a_refusal_waits_for_hosts_that_are_about_to_report():
    desk = restored()
    advance(desk)
    desk.connect("a")
    request = desk.ask("web", subnet="wide", volume="none")
    desk.run(3)
    desk.report("a")
    desk.run(12)
    assert said(desk, request).startswith("refused")


@pytest.mark.parametrize("event", ["a power cut", "an advance"])
def test_a_silent_host_alone_changes_no_refusal(event):
    if event == "a power cut":
        desk = restored(noticed=False)
    else:
        (desk := cloud("sw")).cut("a")
        advance(desk)
    desk.run(12)
    assert ending(desk, **TOO_LARGE)[0] == "refused"


def test_a_request_that_was_open_in_the_copy_ends_by_itself_once_every_hypervisor_has_answered():
    desk = cloud("sw")
    request = desk.ask("web", host="a", ip=IP)
    sent(desk, "sw")
    new_term(desk, "cold")
    decline(desk, "a", "continuity", 100)
    come_back(desk, "sw", "st")
    desk.run(1, obey=False)
    come_back(desk, "a")
    advance(desk)
    desk.run(40, obey=False)
    assert said(desk, request) is None and desk.world.state.requests.jobs[request.vm].doubt
    desk.restart()
    come_back(desk, "b")
    desk.run(5)
    assert said(desk, request) == "uncertain history-lost" and not desk.world.state.requests.created
    assert not [item for item in queue(desk.world) if item.cause == "uncertain-provisions"]
    assert ending(desk, host="a") == ("refused", "vm-exists")
    assert desk.provision("other", ip=IP).outcome == "created"


@pytest.mark.parametrize("vouching", [(), ("b",), ("a", "b", "st")])
@pytest.mark.parametrize("was_sent", [False, True])
def test_nor_does_it_go_on_after_an_advance_that_came_before_every_agent_had_vouched(vouching, was_sent):
    """The lost history may have refused it."""
    desk = cloud("sw")
    request = desk.ask("web", host="a", ip=IP)
    if was_sent:
        sent(desk, "sw")
    new_term(desk, "cold")
    come_back(desk, *vouching)
    advance(desk)
    desk.restart()
    come_back(desk, "a", "b", "sw", "st")
    desk.run(12)
    assert said(desk, request) == "uncertain history-lost" and not desk.world.state.requests.created
    assert desk.provision("other").outcome == "created"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/power-cut-passes-for-a-restore.md")
def test_a_request_that_was_open_through_a_power_cut_and_a_prompt_advance_is_decided():
    """The log is that of the test above, so no rule can pass both."""
    desk = cloud("sw")
    request = desk.ask("web", host="a", ip=IP)
    new_term(desk, "cold")
    advance(desk)
    come_back(desk, "a", "b", "sw", "st")
    desk.run(12)
    assert said(desk, request) != "uncertain history-lost"


@pytest.mark.parametrize("story", ["an agent objects", "the epoch advances first", "every agent vouches"])
def test_nor_is_its_create_sent_again_to_an_agent_that_has_restarted(story):
    """It had leave to begin. The lost history may have refused it, or made a VM that has been deleted since."""
    desk, request, order = grants.ordered_of_an_agent_that_asks()
    under_libvirt = rows(hosts=[host_row("a") | {"migrations": "overlap"}])
    desk.report("a", under_libvirt, rows(hosts=[host_row("a")]), intent=order.id)
    desk.cut("b")
    grants.restart(desk, "a", intent="")
    assert desk.world.state.requests.jobs[request.vm].phase is Phase.UNHEARD
    new_term(desk, "cold")
    if story == "an agent objects":
        decline(desk, "b", "continuity", 100)
    elif story == "every agent vouches":
        come_back(desk, "a", "b", "sw", "st")
    advance(desk)
    desk.restart()
    come_back(desk, "b", "sw", "st")
    desk.connect("a")
    desk.report("a", intent="")
    desk.run(5, obey=False)
    orders = [task.order for task in desk.source("a").tasks]
    if story == "every agent vouches":  # It was only a power cut.
        assert [each.again for each in orders] == [True]
    else:
        assert not orders and said(desk, request) == "uncertain history-lost"


@pytest.mark.parametrize("since", ["nobody answers", "an agent objects", "the epoch advances", "the agents vouch"])
def test_a_plan_that_was_open_in_the_copy_does_not_say_that_its_steps_were_not_sent(since):
    doubles = merged(vm("v", "b", "stopped"), vm("w", "b", "stopped"))
    desk = plans.cloud(a=merged(vm("v", "a"), vm("w", "a")), b=doubles)
    plans.start(desk, file := plans.approved(desk, plans.resolving(None, "running")))
    new_term(desk, "cold")
    desk.restart()
    if since == "an agent objects":
        decline(desk, "b", "continuity", 100)
    elif since != "nobody answers":
        if since == "the epoch advances":
            advance(desk)
        come_back(desk, "b")
    desk.run(62, obey=False)
    problem = desk.world.state.plans.runs[file.id].progress.problem
    if since == "the agents vouch":
        assert problem.message.startswith("Step 1 was not sent") and not problem.evidence
    else:
        assert "not sent" not in problem.message
        assert problem.evidence == ["Steps that may have been carried out: 1-2."]


@pytest.mark.parametrize("terms", [{}, {"host": "b"}, TOO_LARGE])
@pytest.mark.parametrize("has_choice", [False, True])
@pytest.mark.parametrize("overlapping", ["ab", "a", "b", ""])
def test_a_vm_whose_port_is_bound_already_is_not_made_while_a_hypervisor_is_silent(terms, has_choice, overlapping):
    """The store has never heard from `a`, and knows of no cold start. Nor is it made while it may be between hosts."""

    def join(host):
        about = {"migrations": "overlap"} if host in overlapping else {}
        desk.connect(host)
        desk.report(host, merged(rows(hosts=[host_row(host) | about]), machines[host]))

    machines = parts("sw")
    desk = Desk(rows(hosts=map(host_row, machines)))
    join("b")
    desk.join("st")
    desk.join("sw", machines["sw"], rows(ips=[{"subnet": "s", "ip": IP, "port": port_id(new_id("web")), "host": "sw"}]))
    desk.settle()
    request = requests.Provision(
        **{"request": "r", "vm": new_id("web"), "subnet": "s", "vcpus": 1, "ram_mb": 1} | terms
    )
    desk.commit(entries.Ask(request, "", Placement(Random(1)).choose(desk.world, request) if has_choice else None))
    desk.run(12)
    assert said(desk, request) == "uncertain history-lost"
    assert desk.provision("other").outcome == "created"
    join("a")
    if overlapping == "ab":
        assert desk.provision("web").ip == IP
    else:
        assert ending(desk) == ("uncertain", "history-lost") and request.vm not in desk.world.state.requests.created


def test_nor_if_the_binding_is_in_the_copy():
    """An earlier request left it, and the lost history may have had another for that VM."""
    desk = cloud("sw")
    desk.report("sw", rows(ips=[{"subnet": "s", "ip": IP, "port": port_id(new_id("web")), "host": "sw"}]))
    new_term(desk, "cold")
    come_back(desk, "b", "sw", "st")
    desk.run(12)
    assert ending(desk) == ("uncertain", "history-lost") and not desk.world.state.requests.created


def test_nor_by_a_choice_that_a_replica_made_from_the_copy():
    desk = cloud("sw")
    request = requests.Provision(request="r", vm=new_id("web"), subnet="s", vcpus=1, ram_mb=1, host="b")
    early = entries.Ask(request, "", Placement(Random(1)).choose(desk.world, request), desk.world.state.index)
    assert early.choice
    new_term(desk, "cold")
    desk.commit(early)
    advance(desk)
    desk.connect("sw")
    desk.report("sw", rows(ips=[{"subnet": "s", "ip": early.choice.ip, "port": port_id(request.vm), "host": "sw"}]))
    come_back(desk, "b", "st")
    desk.commit(entries.Waited(desk.world.state.gaps.cold))
    desk.roll_call()
    desk.run(20)
    assert said(desk, request) == "uncertain history-lost" and not desk.world.state.requests.created


def attested_after(*events, registrar=""):
    """`a` is silent from the first event on."""
    desk = cloud(registrar)
    desk.cut("a")
    for event in events:
        if event == "advance":
            advance(desk)
        elif event == "objection":
            decline(desk, "b", "continuity", 100)
        elif event == "add":
            desk.decide(requests.AddSubnet(subnet="t", network="m", cidr="10.9.0.0/24"))
        else:
            new_term(desk, event)
    come_back(desk, "b", "sw", "st")
    desk.decide(requests.Attest(hosts=["a"]))
    desk.restart()
    desk.run(12)
    return desk


@pytest.mark.parametrize("events", ["cold objection advance", "cold advance", "cold advance cold advance"])
@pytest.mark.parametrize("until", ["it reports", "it is retired"])
def test_nor_while_a_host_that_may_have_its_vm_is_attested(events, until):
    desk = attested_after(*events.split())
    request = requests.Provision(request="r", vm=new_id("web"), subnet="s", vcpus=1, ram_mb=1)
    assert not Placement(Random(1)).choose(desk.world, request)
    assert ending(desk) == ("uncertain", "history-lost") and not desk.world.state.requests.created
    if until == "it reports":
        desk.decide(requests.Readmit(hosts=["a"]))
        come_back(desk, "a")
        desk.run(1)
        desk.cut("a")
        desk.decide(requests.Attest(hosts=["a"]))
    else:
        desk.decide(requests.Retire(hosts=["a"]))
    assert desk.provision("web").outcome == "created"


def test_nor_once_the_subnet_is_sealed():
    desk = attested_after("cold", "advance")
    desk.decide(requests.Seal(subnets=["s"]))
    assert "s" in desk.world.state.operator.sealed and ending(desk) == ("uncertain", "history-lost")


def test_nor_in_a_range_that_the_copy_had():
    assert ending(attested_after("add", "cold", "advance"), subnet="t") == ("uncertain", "history-lost")


@pytest.mark.parametrize("events", ["cold advance add", "cold advance add advance"])
def test_a_range_that_was_added_since_is_open(events):
    assert attested_after(*events.split()).provision("web", subnet="t").outcome == "created"


@pytest.mark.parametrize(("events", "registrar"), [("cold", ""), ("advance", ""), ("cold advance", "sw")])
def test_an_attested_host_holds_up_no_other_request(events, registrar):
    assert attested_after(*events.split(), registrar=registrar).provision("web").outcome == "created"


def made_meanwhile(noticed=True, **reported):
    """A request is open in the copy. Afterwards `a` has a VM with its id, which differs in these cells."""
    desk = cloud("sw")
    first = requests.Provision(request="first", vm=new_id("web"), subnet="s", vcpus=2, ram_mb=1024)
    desk.commit(entries.Ask(first))
    new_term(desk, "cold")
    if noticed:
        decline(desk, "b", "continuity", 100)
        assert ending(desk, vcpus=3) == ("uncertain", "history-lost")
        advance(desk)
    cells = {"vm": first.vm, "port": port_id(first.vm), "host": "a", "subnet": "s", "ip": IP, "power": "running"}
    cells |= {"vcpus": "2", "ram_mb": "1024"} | reported
    desk.connect("a")
    desk.report(
        "a", rows(**{table: [{c: cells.get(c, "") for c in COLUMNS[table]}] for table in ("vms", "ports", "ips")})
    )
    come_back(desk, "b", "sw", "st")
    desk.restart()
    desk.run(12)
    return desk, first


@pytest.mark.parametrize("cell", [{"subnet": "t"}, {"vcpus": "3"}, {"ram_mb": "1"}, {"name": "n"}, {"project": "p"}])
def test_a_request_that_was_open_in_the_copy_is_not_credited_with_anothers_vm(cell):
    desk, first = made_meanwhile(**cell)
    assert said(desk, first) == "uncertain made-before"
    assert ending(desk, vcpus=3) == ("uncertain", "made-before")


def test_if_the_vm_is_as_it_asked_another_request_may_still_have_made_it():
    desk, first = made_meanwhile()
    assert said(desk, first) == f"created {IP}"
    assert ending(desk, host="a") == ("uncertain", "history-lost")


def test_a_vm_that_it_never_ordered_is_anothers_although_no_agent_has_objected():
    desk, first = made_meanwhile(noticed=False, vcpus="3")
    assert said(desk, first) == "uncertain made-before"
    assert ending(desk, vcpus=3) == ("uncertain", "made-before")
