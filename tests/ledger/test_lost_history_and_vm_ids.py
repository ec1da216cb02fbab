"""Every kind of VM id against every history that may be lost. See journal/witnesses.md.

The subnet has a registrar on a, so only the ids can stand in a request's way. Host d is dark until a test says so.
"""

import pytest
from msgspec.structs import replace

from rollcall.model import requests
from rollcall.model.errors import BadInput
from rollcall.model.request_ids import vm_for
from rollcall.replica.facts import entries
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.ledger.handback import give_up_the_generation
from rollcall.replica.queries import provisions
from rollcall.replica.rules.cover import proving
from tests.ledger.desk import new_id, wanted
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
    assert desk.state.history.rolled_back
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


def send(desk, vm_kind, **terms):
    name = f"order-{desk.state.index}"
    given = {"chosen": name, "uuid": new_id(name), "derived": ""}[vm_kind]
    request = wanted(name, **{"request": f"{desk.state.history.era}-{name}", "vm": given, "host": "a"} | terms)
    desk.commit(entries.Ask(request := replace(request, vm=vm_for(request))))
    return request


def told(desk, request):
    answer = provisions.to_tell(desk.world, request)
    return f"{answer.outcome} {answer.problem.code}" if answer.problem else answer.outcome


def ask(desk, vm_kind, **terms):
    request = send(desk, vm_kind, **terms)
    while outcomes.is_in_hand(desk.state, request):
        desk.run(0.5)
    desk.run(0.1)
    return told(desk, request)


YES, NO = "created", "refused vm-id-unproven"
# For each history: a random UUID as `vm` while d is dark.
HISTORIES = {
    first_rebuild: YES,
    power_cut: YES,
    two_power_cuts: YES,
    power_cut_and_an_early_advance: YES,
    next_incident: YES,
    unnoticed_restore: NO,
    unnoticed_restore_and_a_power_cut: NO,
    restore_and_an_empty_disk: NO,
    restore_and_an_old_disk: NO,
    noticed_restore_or_override: NO,
    snapshot_restore: NO,
    restore_and_an_early_advance: NO,
    override_onto_a_longer_log_and_an_early_advance: NO,
    restore_from_before_the_rebuild: NO,
    new_store: NO,
}


@pytest.mark.parametrize("vm_kind", ["derived", "uuid", "chosen"])
@pytest.mark.parametrize("history", HISTORIES)
def test_an_id_is_served_only_if_it_is_known_to_be_new(history, vm_kind):
    desk = history()
    assert ask(desk, vm_kind) == {"derived": YES, "uuid": HISTORIES[history], "chosen": NO}[vm_kind]
    greet(desk, "d", None)
    desk.decide(requests.Roster())
    assert ask(desk, vm_kind) == YES


@pytest.mark.parametrize("id", ["order-77", new_id("order")])
@pytest.mark.parametrize("history", HISTORIES)
def test_a_request_id_with_no_era_is_turned_down_at_once(history, id):
    request = (desk := history()).ask("web", request=id, host="a")
    assert not desk.state.requests.jobs
    with pytest.raises(BadInput) as raised:
        provisions.to_tell(desk.world, request)
    assert raised.value.code == "request-id-has-no-era" and "rollcall request-id" in raised.value.next_step


def test_a_host_that_was_slow_to_vouch_has_cost_only_time():
    kept = obeyed(desk := serving(dark=""), 100)
    assert ask(cold_start(desk), "uuid") == NO
    greet(desk, "d", kept)
    assert ask(desk, "uuid") == YES


def test_to_retire_the_host_that_did_not_vouch_frees_random_uuids():
    (desk := unnoticed_restore()).cut("c")
    desk.decide(requests.Retire(hosts=["d"]))
    assert ask(desk, "uuid") == YES


@pytest.mark.parametrize("remedy", ["return", "retire"])
def test_but_not_beside_a_host_of_whose_return_only_that_one_may_have_known(remedy):
    (desk := cold_start(serving(dark="e", hosts="abcde"))).decide(requests.Retire(hosts=["d"]))
    assert ask(desk, "uuid") == NO
    if remedy == "return":
        greet(desk, "e", obeyed(desk, 100))
    else:
        desk.decide(requests.Retire(hosts=["e"]))
    assert ask(desk, "uuid") == YES


@pytest.mark.parametrize("word", [None, requests.Attest, requests.Retire])
def test_a_host_that_comes_back_with_no_witness_gets_no_vm_that_a_restore_could_hide(word):
    """A copy from before has only b, c and d to ask, and lacks the operator's word on them."""
    desk = serving(dark="a")
    for host in "bcd":
        desk.cut(host)
    greet(desk, "a", obeyed(desk, 100))
    assert desk.state.history.sync_from == desk.source("a").baseline
    assert (ask(desk, "uuid"), ask(desk, "derived")) == (NO, YES)
    if word:
        desk.decide(word(hosts=[*"bcd"]))
        desk.run(2)
        assert ask(desk, "uuid") == NO
    greet(desk, "c", obeyed(desk, 100))
    assert ask(desk, "uuid") == YES
