"""What proves that a hypervisor which is unheard since a loss has not made a request's VM."""

from random import Random

import pytest

from rollcall.model import requests
from rollcall.model.protocol.agent import Outcome
from rollcall.model.signed import Generation, sign
from rollcall.replica.decide.provision import jobs
from rollcall.replica.decide.provision.placement import Placement
from rollcall.replica.facts import entries
from rollcall.replica.rules.grants.proofs import port_id
from tests.ledger.desk import KEY, Desk, host_row, new_id, rows
from tests.ledger.test_grants import IP, advance, cloud, come_back, decline, new_term, obey, sent
from tests.sim.truth import merged

LOST = "uncertain history-lost"
SUBNETS = [
    {"subnet": "s", "network": "n", "cidr": "10.0.0.0/16", "registrar": "sw"},
    {"subnet": "far", "network": "f", "cidr": "10.1.0.0/16", "registrar": "sw", "racks": "r2"},
]
BINDING = {"subnet": "s", "ip": IP, "port": port_id(new_id("web")), "host": "sw"}
RACKS = {"a": "r1", "b": "r2", "sw": "r2"}


def after(events, migrations=""):
    """`a` is silent from the first event on."""
    hosts = [host_row(host) | {"rack": rack} for host, rack in RACKS.items()]
    about = {"migrations": migrations} if migrations else {}
    desk = Desk(rows(hosts=hosts))
    for host in hosts:
        desk.connect(host["host"])
        desk.report(host["host"], rows(hosts=[host | about], subnets=SUBNETS))
    desk.decide(requests.Roster(hosts=hosts))
    desk.settle()
    desk.cut("a")
    for event in events.split():
        if event == "advance":
            advance(desk)
        elif event == "objection":
            decline(desk, "b", "continuity", 100)
        else:
            new_term(desk, event)
    come_back(desk, "b", "sw")
    desk.restart()
    desk.run(12)
    return desk


def ending(desk, name="web", **terms):
    answer = desk.provision(name, **terms)
    return f"{answer.outcome} {answer.problem.code}" if answer.problem else answer.outcome


def bind(desk, story):
    desk.report("sw", rows(ips=[BINDING]))
    if story == "changed":
        desk.report("sw", rows(ips=[BINDING | {"note": "renewed"}]), rows(ips=[BINDING]))
    elif story != "late":
        desk.report("sw", {}, rows(ips=[BINDING]))
    if story == "released":
        desk.run(3)
        desk.decide(requests.Release(subnet="s"))
    desk.restart()


def add(desk, *racks):
    desk.decide(requests.AddSubnet(subnet="t", network="m", cidr="10.9.0.0/24", racks=list(racks)))


@pytest.mark.parametrize("events", ["cold advance", "cold objection advance"])
@pytest.mark.parametrize("story", ["late", "changed", "gone", "released"])
@pytest.mark.parametrize("subnet", ["s", "far"])
@pytest.mark.parametrize(("migrations", "at_last"), [("overlap", "created"), ("", LOST)])
def test_a_binding_counts_whenever_it_came_and_whatever_became_of_it(events, story, subnet, migrations, at_last):
    """Every hypervisor's answer rules the VM out only if none can be between two."""
    bind(desk := after(events, migrations), story)
    assert ending(desk, subnet=subnet) == LOST
    assert ending(desk, "other", subnet="far") == "created"
    come_back(desk, "a")
    assert ending(desk, subnet="s") == at_last


@pytest.mark.parametrize("events", ["", "cold", "advance"])
@pytest.mark.parametrize(("migrations", "at_last"), [("overlap", "created"), ("", LOST)])
def test_also_in_a_store_that_was_never_restored(events, migrations, at_last):
    """The store before it may have made the VM on `a`, and the registrar's service may have come up late."""
    bind(desk := after(events, migrations), "late")
    assert ending(desk) == LOST
    assert ending(desk, "other") == "created"
    come_back(desk, "a")
    assert ending(desk) == at_last


@pytest.mark.parametrize("events", ["", "cold", "advance", "cold vouch advance"])
def test_but_not_one_that_such_a_store_ordered_in_vain(events):
    come_back(desk := after(""), "a")
    desk.ask("web", host="b", request="first")
    obey(desk, "sw", sent(desk, "sw"))
    desk.report("b", outcomes=[Outcome(sent(desk, "b").id, False, "no")])
    for event in events.split():
        if event == "cold":
            new_term(desk, "cold")
        elif event == "advance":
            advance(desk)
        come_back(desk, "a", "b", "sw")
    desk.restart()
    desk.run(3)
    if "cold" not in events:
        desk.cut("a")
        desk.run(12)
    assert ending(desk, host="b") == "created"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/retry-after-an-upgrade.md")
def test_nor_one_that_an_earlier_version_ordered_in_vain():
    come_back(desk := after(""), "a")
    desk.ask("web", host="b", request="first")
    obey(desk, "sw", sent(desk, "sw"))
    desk.report("b", outcomes=[Outcome(sent(desk, "b").id, False, "no")])
    desk.world.state.requests.own_bindings.clear()  # As in that version's snapshot.
    desk.restart()
    desk.run(3)
    assert ending(desk, host="b") == "created"


def test_no_choice_is_made_before_the_answer_that_may_bring_the_binding():
    request = requests.Provision(request="r", vm=new_id("web"), subnet="s", vcpus=1, ram_mb=1)
    assert Placement(Random(1)).choose(after("cold").world, request)
    assert not Placement(Random(1)).choose(after("cold advance").world, request)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_a_registrar_that_is_not_trusted_proves_nothing(is_sealed):
    desk = after("cold advance")
    own = {"subnet": "s", "ip": "10.0.0.77", "port": "p", "host": "b"}
    desk.report("b", merged(rows(ports=[{"port": "p", "network": "n", "host": "b"}]), rows(ips=[own])))
    desk.decide(requests.Attest(hosts=["a"]))
    desk.run(5)
    assert "s" in desk.world.state.evidence.untrusted_registrars
    if is_sealed:
        desk.decide(requests.Seal(subnets=["s"]))
    assert ending(desk) == LOST


@pytest.mark.parametrize("events", ["cold objection advance", "cold objection advance cold advance"])
@pytest.mark.parametrize("word", ["", "attest", "seal", "add"])
@pytest.mark.parametrize("until", ["it reports", "it is retired"])
def test_once_a_loss_is_certain_only_the_host_itself_proves_it(events, word, until):
    """The registrar may have dropped the binding unseen, and the range may be one that the lost history had added."""
    desk, subnet = after(events), "t" if word == "add" else "s"
    if word == "add":
        add(desk)
    elif word:
        desk.decide(requests.Attest(hosts=["a"]))
        desk.run(3)
    if word == "seal":
        desk.decide(requests.Seal(subnets=["s"]))
    assert ending(desk, subnet=subnet) == LOST and not desk.world.state.requests.created
    if until == "it reports":
        come_back(desk, "a")
        desk.run(1)
        desk.cut("a")
    else:
        desk.decide(requests.Retire(hosts=["a"]))
    assert ending(desk, subnet=subnet) == "created"


def test_it_holds_up_no_subnet_that_does_not_reach_it():
    add(desk := after("cold objection advance"), "r2")
    assert ending(desk, subnet="t") == ending(desk, "other", subnet="far") == "created"


def test_nor_does_a_later_power_cut_count_as_certain():
    desk = after("cold objection advance")
    come_back(desk, "a")
    new_term(desk, "cold")
    come_back(desk, "b", "sw")
    desk.decide(requests.Epoch(generation=sign(Generation(300, desk.world.state.store, 0), KEY)))
    come_back(desk, "b", "sw")
    desk.run(12)
    assert ending(desk) == "created"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/vm-made-again-beside-a-registrar.md")
@pytest.mark.parametrize("story", ["its binding is gone", "its range is added again", "it names another subnet"])
def test_nor_is_it_made_again_where_the_store_has_no_sign(story):
    """The lost history made it on `a`. In the first two, a mere power cut leaves the same log, and owes a grant."""
    desk = after("cold objection advance" if story == "it names another subnet" else "cold advance")
    add(desk)
    subnet = {"its binding is gone": "s", "its range is added again": "t", "it names another subnet": "far"}[story]
    assert ending(desk, subnet=subnet) != "created"


def named_after(events, *, by="a cable", is_late=False):
    """`x` was put in during the history that is lost, and is silent."""
    desk = cloud()
    new_term(desk, "cold")
    if "objection" in events:
        decline(desk, "b", "continuity", 100)
    advance(desk)
    come_back(desk, "a", "b", "sw", "st")
    if is_late:
        desk.run(12)
    if by == "a cable":
        desk.report("sw", rows(links=[{"host": "sw", "peer": peer} for peer in "abx"]))
    else:
        desk.decide(requests.Roster(hosts=[host_row(host) for host in ("a", "b", "sw", "st", "x")]))
    desk.run(12)
    desk.restart()
    return desk


@pytest.mark.parametrize("by", ["a cable", "a roster"])
@pytest.mark.parametrize("is_late", [False, True])
def test_a_host_that_the_copy_lacks_is_awaited_whenever_it_is_named(by, is_late):
    desk = named_after("objection", by=by, is_late=is_late)
    assert ending(desk) == LOST
    desk.decide(requests.Attest(hosts=["x"]))
    assert ending(desk) == LOST
    desk.decide(requests.Retire(hosts=["x"]))
    assert ending(desk) == "created"
    assert ending(desk, "other", subnet="none").startswith("refused")


def test_a_host_that_is_truly_new_is_awaited_only_until_it_reports():
    desk = named_after("objection", is_late=True)
    desk.join("x")
    desk.run(3)
    desk.cut("x")
    desk.decide(requests.Attest(hosts=["x"]))
    assert ending(desk) == "created"
    assert ending(desk, "other", subnet="none").startswith("refused")


@pytest.mark.parametrize("is_late", [False, True])
def test_but_not_after_a_power_cut(is_late):
    desk = named_after("", is_late=is_late)
    assert ending(desk) == "refused subnet-blocked"
    desk.decide(requests.Attest(hosts=["x"]))
    assert ending(desk) == "created"


@pytest.mark.parametrize("story", ["", "it was bound before", "it is bound elsewhere too", "a second restore"])
def test_a_binding_is_no_sign_if_this_history_ordered_it_and_made_nothing(story):
    desk = after("cold objection advance", "overlap" if story == "it was bound before" else "")
    come_back(desk, "a")
    desk.run(3)
    if story == "it was bound before":
        bind(desk, "gone")
    desk.ask("web", host="b", request="first")
    obey(desk, "sw", sent(desk, "sw"))
    desk.report("b", outcomes=[Outcome(sent(desk, "b").id, False, "no")])
    assert desk.world.state.requests.refused["first"].code == "create-failed"
    if story == "it is bound elsewhere too":
        desk.report("sw", rows(ips=[BINDING | {"ip": "10.0.9.9"}]))
    if story == "a second restore":
        new_term(desk, "cold")
        come_back(desk, "a", "b", "sw")
        desk.decide(requests.Epoch(generation=sign(Generation(300, desk.world.state.store, 0), KEY)))
        come_back(desk, "a", "b", "sw")
        desk.run(3)
    desk.cut("a")
    desk.restart()
    desk.run(12)
    assert ending(desk, host="b") == (LOST if story else "created")


@pytest.mark.parametrize("story", ["late", "changed", "gone", "none"])
def test_a_choice_is_dropped_if_the_answer_brings_a_binding(story):
    desk = after("")
    request = requests.Provision(request="r", vm=new_id("web"), subnet="s", vcpus=1, ram_mb=1)
    choice = Placement(Random(1)).choose(desk.world, request)
    desk.commit(entries.Ask(request, choice=choice))
    assert request.vm in desk.world.state.requests.choices
    if story != "none":
        bind(desk, story)
    desk.roll_call()
    is_granted = story == "none"
    assert (
        bool(desk.world.state.requests.jobs[request.vm].orders) == is_granted and not desk.world.state.requests.choices
    )
    desk.run(12)
    assert jobs.outcome(desk.world.state, request).outcome == ("created" if is_granted else "uncertain")


@pytest.mark.parametrize("story", ["", "a host stays silent", "no roll call", "a new host", "a second cold start"])
def test_after_a_power_cut_its_own_binding_is_no_sign_once_every_hypervisor_has_answered(story):
    come_back(desk := after(""), "a")
    desk.ask("web", host="b", request="first")
    obey(desk, "sw", sent(desk, "sw"))
    desk.report("b", outcomes=[Outcome(sent(desk, "b").id, False, "no")])
    desk.run(3)
    new_term(desk, "cold")
    come_back(desk, "b", "sw", *"a" * (story != "a host stays silent"))
    if story != "no roll call":
        desk.run(12)
    if story == "a new host":
        desk.report("sw", rows(links=[{"host": "sw", "peer": peer} for peer in "abx"]))
    elif story == "a second cold start":
        new_term(desk, "cold")
        come_back(desk, "b", "sw")
    elif story != "a host stays silent":
        desk.cut("a")
    desk.restart()
    desk.run(12)
    assert ending(desk, host="b") == (LOST if story else "created")
