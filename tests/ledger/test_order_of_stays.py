"""What the beginning of a stay or a departure's id adds to the count. See `Racks.play`."""

import pytest

from rollcall.model import requests
from rollcall.replica.facts.moves import stays
from tests.ledger.racks import GONE, LIVE, MOVING
from tests.ledger.test_moves import after, items, retire

MIDWAY = "b=migrating-out b?"
EARLIER = {
    "its former host tells late": ("b", f"b? +a call slow:a a? +b {MIDWAY} call tell:a"),
    "with no roll call between": ("b", f"slow:a b? +a a? +b {MIDWAY} call tell:a"),
    "and of a deletion": ("", f"+a call slow:a a! +b {MIDWAY} call tell:a"),
    "and restarts": ("", f"+a call kill:a a? +b {MIDWAY} call start:a"),
    "a twin that was there all along is deleted": ("ab", f"{MIDWAY} call a!"),
    "so is one that was seen to begin": ("b", f"+a call {MIDWAY} call a!"),
    "and the definition that it left behind": ("a", f"a=stopped +b call {MIDWAY} call a!"),
    "an aborted copy is told late": ("b", f"slow:a b=migrating-out +a=migrating-in a! b=running {MIDWAY} call tell:a"),
    "its retry is told late": ("b", f"slow:b b=migrating-out +a=migrating-in a! b=running {MIDWAY} call tell:b"),
    "an aborted copy is removed late": ("b", f"b=migrating-out +a=migrating-in b=running {MIDWAY} call a!"),
    "or stops first": ("b", f"b=migrating-out +a=migrating-in b=running a=stopped {MIDWAY} call a!"),
    "or may have been aborted": ("b", "b=migrating-out call +a=migrating-in call b? call a!"),
    "or is told late as well": ("b", f"slow:a b=migrating-out +a=migrating-in b=running {MIDWAY} call tell:a call a!"),
    "a definition is told late": ("b", f"slow:a +a=stopped {MIDWAY} call tell:a call a!"),
    "it came back while no agent ran": ("b", f"slow:a kill:b b? +a a? +b start:b {MIDWAY} call tell:a"),
    "a long itinerary is told late": ("b", "slow:a b? " + "+a a? +c c? " * 40 + f"+b {MIDWAY} call tell:a"),
}


@pytest.mark.parametrize("journal", ["numbered", "none"])
@pytest.mark.parametrize("name", EARLIER)
def test_a_stay_that_may_be_earlier_does_not_end_a_midway_flight(name, journal):
    holders, story = EARLIER[name]
    racks = after(f"{story} call", holders, journal=journal)
    assert racks.readings() == MOVING
    assert racks.play("trim").readings() == MOVING
    assert racks.play("+d call").readings() == LIVE
    assert racks.play("d? call").readings() == GONE


def test_nor_does_one_on_a_host_that_is_then_retired():
    racks = after(f"+a call slow:a a? +b {MIDWAY} call", "")
    retire(racks, "a")
    assert racks.readings() == MOVING


LATE_TWIN = f"slow:a +a {MIDWAY} call tell:a call a! call"


def test_a_twin_that_ran_and_is_told_late_gives_the_log_of_an_arrival():
    arrived = after(f"slow:a {MIDWAY} +a call tell:a call a! call", "b")
    assert after(LATE_TWIN, "b").desk.log == arrived.desk.log
    assert arrived.readings() == GONE


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/earlier-copy-ends-midway.md")
def test_a_twin_that_ran_and_is_told_late_does_not_end_a_midway_flight():
    assert after(LATE_TWIN, "b").readings() == MOVING


UNORDERED = [
    ("b", f"{MIDWAY} +a", "a?"),
    ("b", f"slow:b {MIDWAY} +a", "a! call tell:b"),
    ("b", f"slow:a {MIDWAY} +a", "a? call tell:a"),
    ("b", f"{MIDWAY} kill:a +a start:a", "a?"),
    ("b", "b=migrating-out +a=migrating-in a=running call b?", "a?"),
    ("b", "b=migrating-out call +a=migrating-in call b? a=running", "a!"),
    ("b", f"+a=stopped call {MIDWAY} a=running", "a!"),
    ("a", f"a? +b call slow:b {MIDWAY} +c", "c? call tell:b"),
]


@pytest.mark.parametrize(("holders", "start", "end"), UNORDERED)
def test_only_a_roll_call_between_the_two_ends_shows_which_was_the_last(holders, start, end):
    assert after(f"{start} {end} call", holders).readings() == MOVING
    racks = after(f"{start} tell:a tell:b call {end} call", holders)
    assert racks.readings() == GONE
    assert racks.play("trim").readings() == GONE


@pytest.mark.parametrize(
    ("holders", "story"),
    [
        ("b", f"slow:b {MIDWAY} +b b? tell:b"),
        ("b", f"{MIDWAY} +a a=migrating-out a? +c call c?"),
        ("b", f"{MIDWAY} " + f"+a call a=migrating-out a? +b call {MIDWAY} " * 20 + "+c call c?"),
        ("", f"+b {MIDWAY} +a call a?"),
    ],
)
def test_one_that_is_surely_later_ends_it(holders, story):
    racks = after(f"{story} call", holders)
    assert racks.readings() == GONE
    assert racks.play("trim").readings() == GONE


def test_stays_that_end_midway_are_bounded():
    racks = after(f"{MIDWAY} " + f"+a a=migrating-out a? +b {MIDWAY} " * 40 + "call", "b")
    assert racks.readings() == MOVING
    assert len(racks.desk.world.state.moves.itineraries["vms"]["v"].stays) <= stays.MOST_STAYS


@pytest.mark.parametrize(
    "story",
    [
        "+c=migrating-in kill:c c? start:c +b a> b!",
        "+c=migrating-in call kill:c c? start:c a=migrating-out a=running +b a> b!",
        "a=migrating-out +c=migrating-in +d=migrating-in d? a=running kill:c c? start:c +b a> b!",
        "a=migrating-out +c=migrating-in a=running c=running kill:c c? start:c call +b a> b!",
        "a=migrating-out +c=migrating-in a=stopped kill:c c? start:c +b a> b!",
        "a=migrating-out +c=migrating-in a=running kill:c a> c? start:c",
        "a=migrating-out +c=migrating-in a=running kill:c a> c=running c? start:c +b b!",
        "a=migrating-out +c=migrating-in a=running kill:c c=running c? start:c +b a> b!",
    ],
)
def test_a_copy_that_nobody_saw_go_may_have_landed_and_left(story):
    assert after(f"{story} call", journal="none").readings() == MOVING


def aborted_at_a_retired_host(start):
    racks = after(f"{start} b=migrating-out +c=migrating-in call slow:c b=running call", journal="none")
    retire(racks, "c")
    assert racks.readings() == LIVE
    return racks.play("b! call")


def test_an_aborted_migration_whose_destination_is_retired_needs_abandon_after_a_move_with_no_id():
    """A retry may have landed there and left unseen, and what was deleted may be a twin."""
    racks = aborted_at_a_retired_host("a> +b call")
    assert racks.readings() == racks.play("trim").readings() == MOVING
    racks.desk.now += 400
    assert {item.commands[-1] for item in items(racks.play("call"))} == {"rollcall abandon v"}
    racks.desk.decide(requests.Abandon(vm="v"))
    assert racks.readings() == GONE


def test_but_not_after_one_with_an_id():
    assert aborted_at_a_retired_host("a>#m1 +b#m1 call").readings() == GONE


FORGOTTEN = "a>#m1 +b#m1 call b>#m2 +c#m2 call c! call"


def forgotten(story=FORGOTTEN):
    racks = after(story, journal="unnumbered")
    racks.desk.decide(requests.Release())
    racks.play("call call trim")
    assert not racks.desk.world.state.moves.itineraries["vms"]
    return racks


@pytest.mark.parametrize("hosts", ["a", "b", "abc", "cba", "aa"])
def test_a_departure_whose_id_is_retold_does_not_bring_back_a_forgotten_vm(hosts):
    racks = forgotten()
    for host in hosts:
        assert racks.play(f"kill:{host} start:{host} call").desk.read("vm", "v") == "absent"
    assert not racks.play("call trim").desk.world.state.moves.itineraries["vms"]


@pytest.mark.parametrize("story", ["kill:a +a a>#m3 start:a", "+a a>#m1", "+a kill:a a>#m1 start:a", "+d d>#m1"])
def test_but_a_departure_that_may_be_new_is_new(story):
    assert forgotten().play(f"{story} call").readings() == MOVING


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/retold-departures.md")
def test_nor_does_it_keep_a_vm_moving_that_was_back_on_that_host():
    assert forgotten().play("+a call kill:a start:a call a! call").readings() == GONE


def test_but_what_is_back_may_be_a_twin_of_a_vm_that_left_under_the_same_id():
    assert forgotten().play("+a call kill:a a>#m1 +a start:a call a! call").readings() == MOVING


def test_and_a_flight_that_is_retold_stays_open():
    assert after("a>#m1 call trim kill:a start:a call trim", journal="unnumbered").readings() == MOVING
