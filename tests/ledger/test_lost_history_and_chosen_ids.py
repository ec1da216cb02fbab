"""Every kind of id against every history that may be lost. See journal/witnesses.md.

The subnet has a registrar on a, so only the ids can stand in a request's way. Host d is dark until a test says so.
"""

import pytest
from msgspec.structs import replace

from rollcall.model import requests
from rollcall.model.protocol import gateway
from rollcall.model.request_ids import vm_for
from rollcall.replica.facts import entries
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.ledger.order import give_up_the_generation
from rollcall.replica.queries import provisions
from rollcall.replica.rules.cover import proving
from tests.ledger.desk import new_id, vm, wanted
from tests.ledger.test_grants import advance, decline, new_term
from tests.ledger.test_restored_from_observing import OLD_CONTROLLER, greet, obeyed, rebuild, with_a_registrar


def serving(dark="d", hosts="abcd"):
    rebuild(desk := with_a_registrar(hosts), 100)
    for host in dark:
        desk.cut(host)
    desk.run(2)
    return desk


def cold_start(desk, hosts="abc", **memories):
    kept = obeyed(desk, 100)
    desk.restart()
    new_term(desk, "cold")
    for host in hosts:
        greet(desk, host, memories.get(host, kept))
    desk.decide(requests.Roster())
    return desk


def first_rebuild():
    (desk := with_a_registrar("abcd")).cut("d")
    rebuild(desk, 100)
    return desk


def power_cut():
    return cold_start(serving())


def two_power_cuts():
    return cold_start(power_cut())


def power_cut_and_an_early_advance():
    kept = obeyed(desk := serving(), 100)
    advance(cold_start(desk, ""))
    for host in "abc":
        greet(desk, host, kept)
    return desk


def next_incident():
    """The last one was restored, and then heard every host."""
    greet(desk := snapshot_restore(), "d", None)
    desk.run(2)
    desk.cut("d")
    give_up_the_generation(desk.world)
    proving.remember(desk.world)
    rebuild(desk, 300)
    return desk


def unnoticed_restore():
    """The only agent that could tell is d's."""
    return cold_start(serving(dark=""))


def unnoticed_restore_and_a_power_cut():
    (desk := unnoticed_restore()).run(3)
    return cold_start(desk)


def restore_and_an_empty_disk():
    return cold_start(serving(), c=None)


def restore_and_an_old_disk():
    return cold_start(serving(), c=OLD_CONTROLLER)


def noticed_restore_or_override():
    decline(desk := cold_start(serving(), "ab"), "c", "continuity", 100)
    return advanced(desk)


def snapshot_restore():
    (desk := serving()).log_only(entries.Restored("operator", snapshot=desk.state.index))
    return advanced(cold_start(desk))


def advanced(desk):
    assert desk.state.gaps.rolled_back
    advance(desk)
    for host in desk.connections:
        desk.report(host)
    return desk


def restore_and_an_early_advance():
    (lost := serving()).run(1)
    advance(desk := cold_start(serving(), ""))
    for host in "abc":
        greet(desk, host, obeyed(lost, 100))
    return desk


def override_onto_a_longer_log_and_an_early_advance():
    kept = obeyed(desk := serving(), 100)
    advance(cold_start(desk, ""))
    for host in "abc":
        greet(desk, host, replace(kept, position=replace(kept.position, nonce=b"of a later term")))
    return desk


def remembering(store):
    new_term(desk := with_a_registrar("abcd"), "cold")
    for host in "abc":
        greet(desk, host, obeyed(desk, 100, store) if host == "c" else None)
    rebuild(desk, 200)
    return desk


def restore_from_before_the_rebuild():
    return remembering("")


def new_store():
    return remembering("replaced")


def send(desk, request_kind, vm_kind, **terms):
    name = f"order-{desk.state.index}"
    id = (
        name
        if request_kind == "chosen"
        else new_id(name)
        if request_kind == "uuid"
        else f"{desk.state.gaps.era}-{name}"
    )
    given = {"chosen": name, "uuid": new_id(name), "derived": ""}[vm_kind]
    request = wanted(name, **{"request": id, "vm": given, "host": "a"} | terms)
    desk.commit(entries.Ask(request := replace(request, vm=vm_for(request))))
    return request


def told(desk, request):
    answer = provisions.to_tell(desk.world, request)
    return f"{answer.outcome} {answer.problem.code}" if answer.problem else answer.outcome


def ask(desk, *kinds, **terms):
    request = send(desk, *kinds, **terms)
    while outcomes.is_in_hand(desk.state, request):
        desk.run(0.5)
    desk.run(0.1)
    return told(desk, request)


YES, NO = "created", "refused vm-id-unproven"
WAIT, NEVER = "uncertain vm-may-exist", "uncertain request-id-unproven"
# For each history: a random UUID as `vm` while d is dark, and a request id with no era once d has answered.
HISTORIES = {
    first_rebuild: (YES, YES),
    power_cut: (YES, YES),
    two_power_cuts: (YES, YES),
    power_cut_and_an_early_advance: (YES, YES),
    next_incident: (YES, NEVER),
    unnoticed_restore: (NO, NEVER),
    unnoticed_restore_and_a_power_cut: (NO, NEVER),
    restore_and_an_empty_disk: (NO, NEVER),
    restore_and_an_old_disk: (NO, NEVER),
    noticed_restore_or_override: (NO, NEVER),
    snapshot_restore: (NO, NEVER),
    restore_and_an_early_advance: (NO, NEVER),
    override_onto_a_longer_log_and_an_early_advance: (NO, NEVER),
    restore_from_before_the_rebuild: (NO, NEVER),
    new_store: (NO, NEVER),
}


@pytest.mark.parametrize("vm_kind", ["derived", "uuid", "chosen"])
@pytest.mark.parametrize("request_kind", ["era", "uuid", "chosen"])
@pytest.mark.parametrize("history", HISTORIES)
def test_an_id_is_served_only_if_it_is_known_to_be_new(history, request_kind, vm_kind):
    desk, (of_a_uuid, with_no_era) = history(), HISTORIES[history]
    beside_d = {"derived": YES, "uuid": of_a_uuid, "chosen": NO}[vm_kind]
    assert ask(desk, request_kind, vm_kind) == (beside_d if request_kind == "era" else WAIT)
    greet(desk, "d", None)
    desk.decide(requests.Roster())
    assert ask(desk, request_kind, vm_kind) == (YES if request_kind == "era" else with_no_era)


@pytest.mark.parametrize("history", HISTORIES)
def test_nor_is_a_chosen_id_refused_any_sooner(history):
    desk = history()
    assert ask(desk, "chosen", "derived", vcpus=1000) == WAIT
    greet(desk, "d", None)
    desk.decide(requests.Roster())
    assert ask(desk, "chosen", "derived", vcpus=1000) == HISTORIES[history][1].replace(YES, "refused no-room")


def test_a_first_store_refuses_a_chosen_id_that_names_a_strangers_vm():
    (desk := serving(dark="")).report("b", vm("theirs", "b"))
    assert ask(desk, "chosen", "chosen", vm="theirs") == "refused vm-exists"


def test_a_host_that_was_slow_to_vouch_has_cost_only_time():
    kept = obeyed(desk := serving(dark=""), 100)
    assert ask(cold_start(desk), "chosen", "uuid") == WAIT
    greet(desk, "d", kept)
    assert ask(desk, "chosen", "uuid") == YES


def test_a_vm_that_has_lost_its_mark_and_its_card_is_not_made_again_and_its_caller_is_told_what_helps():
    greet(desk := snapshot_restore(), "d", None)
    desk.report("b", vm(new_id("first"), "b"))
    request = send(desk, "chosen", "uuid")
    desk.run(2)
    assert told(desk, request) == NEVER and "ERA-RANDOM" in provisions.answer(desk.world, request).problem.next_step


def test_to_retire_the_host_that_did_not_vouch_frees_random_uuids():
    (desk := unnoticed_restore()).cut("c")
    desk.decide(requests.Retire(hosts=["d"]))
    assert ask(desk, "era", "uuid") == YES


@pytest.mark.parametrize("remedy", ["return", "retire"])
def test_but_not_beside_a_host_of_whose_return_only_that_one_may_have_known(remedy):
    (desk := cold_start(serving(dark="e", hosts="abcde"))).decide(requests.Retire(hosts=["d"]))
    assert ask(desk, "era", "uuid") == NO
    if remedy == "return":
        greet(desk, "e", obeyed(desk, 100))
    else:
        desk.decide(requests.Retire(hosts=["e"]))
    assert ask(desk, "era", "uuid") == YES


def test_and_it_ends_the_hope_for_chosen_ids():
    (desk := unnoticed_restore()).decide(requests.Retire(hosts=["d"]))
    assert ask(desk, "chosen", "derived") == NEVER


def answer_a_call(desk, host):
    desk.commit(entries.CallRound([host]))
    desk.send(gateway.Answered(desk.source(host).called, [desk.connections[host]]))


@pytest.mark.parametrize("is_a_rival", [False, True])
def test_a_chosen_ids_refusal_is_told_only_once_a_witness_has_synced_it(is_a_rival):
    desk = serving(dark="")
    first = desk.provision("first", host="a")
    request = send(desk, "chosen", "derived", **({"vm": first.vm} if is_a_rival else {"vcpus": 1000}))
    desk.plan()
    assert outcomes.outcome(desk.state, request).outcome == "refused"
    assert told(desk, request) == "uncertain unanswered"
    assert desk.state.gaps.sync_from == desk.state.gaps.untold[request.request]
    answer_a_call(desk, "b")
    assert told(desk, request).startswith("refused")
    desk.run(2)
    assert not desk.state.gaps.untold and told(desk, request).startswith("refused")


@pytest.mark.parametrize("word", [None, requests.Attest, requests.Retire])
def test_a_host_that_comes_back_with_no_witness_gets_no_vm_that_a_restore_could_hide(word):
    """A copy from before has only b, c and d to ask, and lacks the operator's word on them."""
    desk = serving(dark="a")
    for host in "bcd":
        desk.cut(host)
    greet(desk, "a", obeyed(desk, 100))
    assert desk.state.gaps.sync_from == desk.source("a").baseline
    assert (ask(desk, "era", "uuid"), ask(desk, "era", "derived")) == (NO, YES)
    if word:
        desk.decide(word(hosts=[*"bcd"]))
        desk.run(2)
        assert ask(desk, "era", "uuid") == NO
    greet(desk, "c", obeyed(desk, 100))
    assert ask(desk, "era", "uuid") == YES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/chosen-id-stays-uncertain.md")
@pytest.mark.parametrize("history", [snapshot_restore, new_store])
def test_a_chosen_id_that_nothing_has_used_ends_once_every_host_has_answered(history):
    greet(desk := history(), "d", None)
    desk.decide(requests.Roster())
    assert ask(desk, "chosen", "derived") != NEVER


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/no-record-of-an-id-is-left.md")
def test_a_refused_id_is_not_granted_after_the_agents_disks_went_back_with_the_stores():
    lost, desk = serving(dark=""), cold_start(serving(dark=""), "abcd")
    lost.cut("b")
    if ask(lost, "chosen", "derived", request="order-78", host="b") != "refused host-unreachable":
        raise RuntimeError("the lost history was to refuse it")
    assert ask(desk, "chosen", "derived", request="order-78", host="b") != YES
