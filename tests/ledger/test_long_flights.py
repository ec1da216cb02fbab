"""A migration that was seen to begin does not run out of time, whatever copies are deleted meanwhile."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries import queue
from tests.ledger.racks import GAP_S, GONE, LIVE, MOVING, on
from tests.ledger.test_moves import after, retire

DEPARTURES = ["a>#m1", "a>b#m1", "a=migrating-out a?#m1", "a=migrating-out a=stopped#m1 a!", "kill:a a>#m1 start:a"]
COPIES = ["+b#m0 b!", "+b call b!", "call +b=stopped b!", "+b=migrating-in#m1 call b!", "+b wait trim b!"]


class ReadsGone(Exception):
    pass


@pytest.mark.parametrize("pause", ["", "wait", "wait trim", "kill:a wait start:a"])
@pytest.mark.parametrize("copy", COPIES)
@pytest.mark.parametrize("departure", DEPARTURES)
def test_only_its_own_arrival_ends_a_migration_that_has_an_id(departure, copy, pause):
    racks = after(f"{departure} {pause} {copy} wait call trim")
    assert racks.readings() == MOVING
    assert racks.play("+c#m1 call").readings() == LIVE
    assert racks.play("c! wait").readings() == GONE


@pytest.mark.parametrize(
    "story",
    [
        "a>#m1 +b#m1 b!",
        "slow:a a>#m1 +b#m1 b! tell:a",
        "a>#m1 +b#m1 b>#m2 +a#m2 a>#m3 +c#m3 c!",
        "+b=migrating-in#m1 a>#m1 b=running b!",
        "a>#m1 +b#m1 wait trim kill:a start:a b!",
        "kill:b a>#m1 +b start:b call b>#m2 +c#m2 c!",
        "+b=migrating-in kill:b start:b a>#m1 b=running b!",
        "a=migrating-out a=stopped#m1 +b#m1 call trim b! call trim a!",
        "a=migrating-out a=stopped +b call trim b! call trim a!",
        "a=migrating-out a=stopped a=running a=stopped call a!",
    ],
)
def test_one_that_arrived_and_was_deleted_needs_no_operator(story):
    assert after(f"{story} wait call").readings() == GONE


@pytest.mark.parametrize("pause", ["", "wait", "wait trim", "kill:a wait start:a"])
@pytest.mark.parametrize("copy", COPIES)
@pytest.mark.parametrize("departure", ["a>c", "a>c.example", "kill:a a>c start:a", "+c c! call a>c"])
def test_only_its_destination_ends_one_that_has_no_id(departure, copy, pause):
    racks = after(f"{departure} {pause} {copy} wait call trim")
    assert racks.readings() == MOVING
    assert racks.play("+c call").readings() == LIVE
    assert racks.play("c! wait").readings() == GONE


@pytest.mark.parametrize("trim", ["", "call trim", "wait trim call trim"])
@pytest.mark.parametrize(
    "story",
    [
        "a>b +b {} b>c +c {} c!",
        "slow:a a>b +b b>c +c {} tell:a {} c!",
        "slow:b a>b +b b>c +c {} tell:b {} c!",
        "+b call a>b {} b? +c {} c!",
        "a>b +b slow:b b>a +a a>b +b tell:b {} b>c +c {} c!",
    ],
)
def test_one_that_went_on_from_its_destination_and_was_deleted_needs_no_operator(story, trim):
    assert after(f"{story.format(trim, trim)} wait {trim} call").readings() == GONE


@pytest.mark.parametrize("id", ["", "#m1"])
@pytest.mark.parametrize("late", ["", "slow:a"])
@pytest.mark.parametrize(("sequel", "expected"), [("b>c +c call c!", GONE), ("b>c", MOVING), ("", MOVING)])
def test_no_word_is_awaited_from_a_destination_that_is_retired(id, late, sequel, expected):
    retire(racks := after(f"{late} slow:b a>b{id} +b{id} {sequel}"), "b")
    assert racks.play("tell:a wait wait trim").readings() == expected


@pytest.mark.xfail(strict=True, raises=ReadsGone, reason="journal/bugs/flight-outlasts-its-hold.md")
@pytest.mark.parametrize(("story", "gap_s"), [("a> +b b! wait", GAP_S), ("+b b! a>", 0), ("a> call +b=stopped b!", 0)])
def test_one_with_no_id_that_has_yet_to_arrive_is_moving(story, gap_s):
    if (readings := after(f"{story} call", gap_s=gap_s).readings()) == GONE:
        raise ReadsGone
    assert readings == MOVING


@pytest.mark.parametrize("pause", ["", "wait", "wait trim"])
@pytest.mark.parametrize("copy", ["+b b!", "+b call b!", "call +b=stopped b!", "+b wait trim b!"])
@pytest.mark.parametrize("departure", ["a>", "a=migrating-out a?", "kill:a a> start:a"])
def test_no_deleted_copy_ends_one_that_nothing_but_a_default_gap_bounds(departure, copy, pause):
    racks = after(f"{departure} {pause} {copy} wait call trim", gap_is_assumed=True)
    assert racks.readings() == MOVING
    assert racks.play("+c call").readings() == LIVE


@pytest.mark.parametrize("story", ["a>b +b b!", "a>#m1 +b#m1 b!", "a!"])
def test_an_id_or_a_destination_needs_no_gap(story):
    assert after(f"{story} wait call", gap_is_assumed=True).readings() == GONE


ROUND_TRIP = "a=migrating-out +b=migrating-in#m1 call slow:a b=running a>#m1 b=stopped b>a#m2 +a=stopped#m2 tell:a"


@pytest.mark.parametrize("pause", ["call", "wait", "wait trim call trim"])
def test_a_stopped_vm_that_came_back_between_two_reports_and_was_deleted_needs_no_operator(pause):
    racks = after(f"{ROUND_TRIP} {pause}")
    assert racks.readings() == LIVE
    assert racks.play("a! wait call").readings() == GONE
    assert racks.play("trim call trim").readings() == GONE


@pytest.mark.parametrize(
    "story",
    [
        "a>#m1 +b#m1 b>a#m2 +a#m2 a=migrating-out a=stopped#m3",
        f"{ROUND_TRIP} a=migrating-out a=stopped#m3",
        ROUND_TRIP.replace("tell:a", "a=migrating-out a=stopped#m3 tell:a"),
        f"{ROUND_TRIP} a=migrating-out a=stopped#m3 +b#m3 b>#m4",
    ],
)
def test_a_definition_that_is_deleted_where_the_vm_once_landed_ends_no_later_flight(story):
    assert after(f"{story} wait a! wait call").readings() == MOVING


def test_the_queue_soon_names_what_moves_only_with_a_living_vms_unended_flight():
    racks = after("kill:a +b call b>#m1 start:a call")
    racks.change("a", removed={"attachments": on("a")["attachments"]}, why="detached")
    racks.play("wait")
    assert racks.readings()[::2] == ["live", "unknown moving"]
    assert "rollcall abandon v" in [command for item in queue.queue(racks.desk.world) for command in item.commands]
    racks.desk.decide(requests.Abandon(vm="v"))
    assert racks.play("call").readings()[::2] == ["live", "absent"]
