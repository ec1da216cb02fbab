"""When a flight is over, when only the operator can say, and that no read goes backwards. See `Racks.play`."""

from itertools import pairwise
from random import Random
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from rollcall.model import requests
from rollcall.replica.facts.moves import stays
from rollcall.replica.queries import queue
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.verdicts import verdicts
from tests.ledger.desk import host_row, merged, rows, vm
from tests.ledger.racks import GONE, LIVE, MOVING, Racks, on


def after(story, holders="a", **options):
    return Racks({host: on(host) for host in holders}, **options).play(story)


def retire(racks, host):
    racks.kill(host)
    racks.desk.decide(requests.Retire(hosts=[host]))
    racks.play("call")


def items(racks):
    racks.desk.world.judge()
    return [item for item in queue.queue(racks.desk.world) if item.cause == "moving"]


OPEN = {
    "it has not arrived": ("a", "a>"),
    "a copy is deleted before": ("ab", "b! a>"),
    "a copy outlasts a roll call": ("ab", "a> call b!"),
    "a copy changes its power": ("ab", "a> b=stopped b=running call trim b!"),
    "a definition that never ran is deleted": ("a", "a> +b=stopped call b!"),
    "so is one of a VM that left stopped": ("a", "a=stopped a> +b=stopped call b!"),
    "a stopped VM moves twice, and a copy runs": ("a", "a=stopped a> +b=stopped b> +d call d!"),
    "a twin that vanished may be what arrived": ("ad", "d? +b a> b!"),
    "a destination gives up": ("a", "a=migrating-out +b=migrating-in a> b!"),
    "what came vanishes with no cause": ("a", "a> +b call b?"),
    "an earlier stay is deleted": ("b", "slow:a b! +a a> tell:a"),
    "an earlier stay was seen to begin": ("", "+b b! call +a a>"),
    "it was born in view and moved twice": ("", "+a a> +b b>"),
    "it was made again on one host": ("", "+a a! +a a> +b b>"),
    "it came back and left again": ("a", "slow:a a> +b b> +a a> tell:a"),
    "it left twice, once with no agent": ("a", "a> +b call kill:a b! +a a> start:a"),
    "its arrival is told twice": ("a", "slow:a a> +b b! +a a> reconnect:b kill:b start:b tell:a"),
    "only its own host saw a stay begin": ("a", "a> +a a!"),
    "another migration arrived": ("a", "a>#m1 +b#m0 b!"),
    "something came with no id": ("a", "a>#m1 +b b!"),
    "something came to another host": ("a", "a>c +b b!"),
}


@pytest.mark.parametrize("name", OPEN)
def test_a_flight_stays_open_until_its_own_arrival(name):
    holders, story = OPEN[name]
    racks = after(f"{story} call", holders)
    assert racks.readings() == MOVING
    assert racks.play("trim").readings() == MOVING
    assert racks.play("+c#m1 call").readings() == LIVE
    assert racks.play("c! call").readings() == GONE


@pytest.mark.parametrize("told", ["a> +b b! call", "slow:a a> +b b! call"])
@pytest.mark.parametrize("known", ["by its report", "by the backup"])
def test_what_arrived_may_have_come_from_a_host_that_is_then_retired(known, told):
    listed = merged(rows(hosts=[host_row("e")]), on("e")) if known == "by the backup" else {}
    racks = Racks({"a": on("a")} | ({} if listed else {"d": on("d")}), listed).play(f"kill:d {told}")
    racks.desk.world.judge()
    racks.desk.decide(requests.Retire(hosts=["d", "e"] if listed else ["d"]))
    assert racks.play("tell:a call").readings() == MOVING
    racks.desk.now += 400
    assert racks.play("call trim").readings() == MOVING
    assert items(racks)[0].commands[-1] == "rollcall abandon v"
    racks.desk.decide(requests.Abandon(vm="v"))
    assert racks.readings() == GONE


@pytest.mark.parametrize("before", ["", "a=migrating-out"])
def test_what_stopped_unseen_may_be_a_definition_that_was_left_behind(before):
    story = f"+a {before} kill:a a> +a=stopped +b start:a b> +c c> a! call"
    racks = after(story, holders="", journal="none")
    assert racks.readings()[0] == "unknown moving"
    assert racks.play("+d call").readings() == LIVE


def test_a_flight_with_no_row_outlasts_history():
    racks = after("kill:d a! call trim")  # A silent host keeps its past stays waiting to be forgotten.
    say = racks.desk.say
    with patch.object(racks.desk, "say", lambda host, report: say(host, replace(report, departures=[]))):
        racks.play("slow:b +b b>#m1 tell:b")
    assert racks.play("start:d call trim").desk.read("vm", "v") == "unknown moving"
    assert racks.play("+c#m1 call c! call trim").readings() == GONE


def test_a_vm_that_was_evacuated_from_a_retired_host_is_still_counted():
    racks = after("")
    retire(racks, "a")
    assert racks.play("+b b> +c c! call").readings() == GONE


@pytest.mark.parametrize("moves", range(13, 19))
def test_dropping_finished_flights_does_not_make_a_copy_an_arrival(moves):
    racks, hosts = after(""), ["ab"[n % 2] for n in range(moves + 1)]
    for here, there in pairwise(hosts):
        racks.play(f"{here}> +{there} call")
    retire(racks.play(f"{hosts[-1]}> +c call"), "c")
    assert racks.readings() == MOVING


OVER = {
    "cold": "a> +b b!",
    "cold, and stopped": "a=stopped a> +b=stopped b=running b=stopped b!",
    "cold, and stopped, by id": "a=stopped a>#m1 +b=stopped#m1 b!",
    "defined first": "+b=stopped a> b=running b=stopped b!",
    "live": "a=migrating-out +b=migrating-in b=running call a> b!",
    "it arrived before it left": "+b call a> b!",
    "the departure is told last": "slow:a a> +b call b! call tell:a",
    "by way of a third, told in any order": "slow:a slow:b a> +b b> +c c! tell:b tell:a",
    "there and back in one report": "slow:a a> +b call slow:b b> +a tell:a a! call tell:b",
    "it moved on with no cause": "a> +b +c b? c!",
    "the agents reconnect": "a> +b b! call trim reconnect:a reconnect:b",
    "the agents restart": "a> +b b> +a a! call trim kill:a start:a kill:b start:b",
    "it arrived while no agent ran": "kill:b a> +b start:b b!",
    "by id": "a>#m1 +b=migrating-in#m1 b=running b!",
    "by id, and then it vanished": "a>#m1 +b#m1 b?",
    "by id, back to where it was": "a>#m1 +a#m1 a!",
    "by an alias of the destination": "a>b.example +b b!",
}


@pytest.mark.parametrize("name", OVER)
def test_a_vm_that_arrived_and_was_deleted_is_absent(name):
    racks = after(f"{OVER[name]} call")
    assert racks.readings() == GONE
    assert racks.play("trim").readings() == GONE


def test_the_store_sees_an_arrival_in_the_rows_of_a_machine_with_no_journal():
    assert after("kill:b a> +b start:b b! call", journal="none").readings() == GONE


@pytest.mark.parametrize(("story", "expected"), [("a> +b b!", MOVING), ("a>#m1 +b#m1 b!", GONE)])
def test_a_departure_that_may_be_new_is_new(story, expected):
    assert after(f"{story} call kill:a start:a call", journal="unnumbered").readings() == expected


def test_a_destination_is_expected():
    racks = after("a>elsewhere call")
    assert racks.desk.read("vm", "other") == "unknown unconfirmed"


@pytest.mark.parametrize("seed", range(20))
def test_a_long_itinerary_is_bounded_and_still_counted(seed):
    random, racks, here = Random(seed), after(""), "a"
    for _ in range(60):
        there = random.choice([host for host in "abcd" if host != here])
        racks.play(random.choice([f"{here}> +{there}", f"+{there} {here}>"]) + random.choice([" call", ""]))
        here = there
    assert len(racks.desk.world.state.moves.itineraries["vms"]["v"].stays) <= stays.MOST_STAYS
    assert racks.play(f"{here}{'!>'[seed % 2]} call").readings() == (GONE, MOVING)[seed % 2]


@pytest.mark.parametrize(("holders", "story"), [("a", "a> +b call"), ("ab", "a> call"), ("b", "b=migrating-out")])
def test_a_retirement_ends_no_flight(holders, story):
    racks = after(story, holders)
    retire(racks, "b")
    assert racks.play("trim").readings() == MOVING
    (item,) = items(racks)
    assert item.commands == ["rollcall explain vm v", "rollcall abandon v"]
    assert any(line.startswith("The retired b had it.") for line in item.evidence)
    racks.desk.decide(requests.Abandon(vm="v"))
    assert racks.readings() == GONE
    assert racks.play("+c call").readings() == LIVE


def test_a_flight_that_stays_open_does_not_keep_a_live_vms_history():
    racks = after("a=stopped a> +b=stopped b> +a" + " a> +b b> +a call trim" * 10 + " call call trim")
    assert racks.readings() == LIVE and racks.desk.world.claims.count("ports") == 1
    assert len(racks.desk.world.claims.find("ports", ("v-port",))) <= 4
    assert racks.play("a! call trim").readings() == MOVING


def test_a_vm_that_arrived_by_id_goes_with_its_host():
    racks = after("a>#m1 +b#m1 call")
    retire(racks, "b")
    assert racks.readings() == GONE


def test_an_open_flight_never_bars_live_but_bars_what_the_copy_lacks():
    racks = Racks({"a": on("a"), "b": {"vms": on("b")["vms"]}}).play("a> call trim")
    assert racks.readings() == ["live", *MOVING[1:]]
    racks.desk.now += 400
    racks.play("call")
    assert {item.commands[-1] for item in items(racks)} == {"rollcall abandon v"}
    racks.desk.decide(requests.Abandon(vm="v"))
    assert racks.readings() == ["live", *GONE[1:]]


def test_what_was_detached_before_does_not_fly():
    racks = after("a> +b call")
    racks.change("b", removed={"attachments": on("b")["attachments"]}, why="detached")
    assert racks.play("b> call").readings() == [*MOVING[:2], "absent", MOVING[3]]


def test_a_port_that_migrates_alone_is_moving_until_it_is_abandoned():
    port = {host: rows(ports=[{"port": "p", "host": host}]) for host in "ab"}
    racks = Racks(port)
    racks.change("a", removed=port["a"], why="migrated")
    assert racks.play("call").desk.read("port", "p") == "live"
    racks.change("b", removed=port["b"], why="deleted")
    assert racks.play("call").desk.read("port", "p") == "unknown moving"
    racks.desk.decide(requests.Abandon(vm="p"))
    assert racks.desk.read("port", "p") == "absent"


@pytest.mark.parametrize("why", ["", "deleted"])
@pytest.mark.parametrize("trim", ["", "trim"])
def test_late_word_of_the_former_holder_of_an_address_does_not_end_its_flight(why, trim):
    old = vm("old", "b", ip="10.0.0.5")
    racks = Racks({"a": on("a"), "b": old}).play(f"a> {trim}")
    racks.desk.world.judge()
    racks.change("b", removed=old, why=why)
    assert racks.play("call").readings() == MOVING


@pytest.mark.parametrize(
    "story",
    [
        "slow:a a> +b b! call tell:a call",
        "slow:a a> +b call b> call +c tell:a c! call",
        "slow:a a> +b b> tell:a call +c call",
        "slow:a a=migrating-out +b=migrating-in a> tell:a b=running call",
        "+b call a=stopped a> call",
        "slow:b a> +b b> +c call tell:b c! call",
        "slow:a slow:b a> +b b> +c c> tell:b tell:a call +d call",
    ],
)
def test_no_read_goes_back_to_an_earlier_host(story):
    racks, shown = after(""), []
    for step in story.split():
        racks.play(step).desk.world.judge()
        shown.append(
            [verdicts.judge(racks.desk.world, *name).row[1] for name in [("vms", ("v",)), ("ports", ("v-port",))]]
        )
    assert shown == sorted(shown) and shown[-1] != ["a", "a"]


def test_nor_does_a_quick_return_show_first_and_then_give_way():
    racks, shown = after("a> +b"), []
    for step in ("+a", "b>", "call"):
        racks.play(step).desk.world.judge()
        shown.append(verdicts.judge(racks.desk.world, "vms", ("v",)).row[1])
    assert shown == ["b", "b", "a"]


@pytest.mark.parametrize(("start", "shown"), [("call slow:b a=stopped", "a"), ("call a=stopped call slow:b", "b")])
@pytest.mark.parametrize("end", ["", "trim"])
def test_trimming_does_not_change_which_host_is_shown(start, shown, end):
    """Only a call after the VM was stopped shows that the slow host's copy is the later row."""
    racks = after(f"{start} tell:b +b=stopped a> b! {end}")
    assert verdicts.judge(racks.desk.world, "vms", ("v",)).row[1] == shown


def test_a_retired_hosts_row_is_not_shown_once_the_later_one_is_old():
    racks = after("kill:a +b b! call")
    racks.desk.decide(requests.Retire(hosts=["a"]))
    racks.play("call call trim")
    assert verdicts.judge(racks.desk.world, "vms", ("v",)).row[1] == "b"


def test_an_arrival_outlasts_its_rows_while_a_host_is_silent():
    racks = after("kill:a +a a> +b b! call", holders="")
    racks.desk.decide(requests.Release())
    racks.play("call trim")
    assert not racks.desk.world.claims.find("vms", ("v",))
    assert racks.play("start:a call").desk.read("vm", "v") == "absent"


def test_a_journal_that_is_told_again_brings_back_nothing_that_history_has_dropped():
    racks = after("a> +b b! call call trim kill:b start:b kill:a start:a call")
    assert racks.desk.read("vm", "v") == "absent" and not racks.desk.world.claims.find("vms", ("v",))


@pytest.mark.parametrize("listed_again", [False, True])
def test_nor_does_that_of_a_host_that_returns_from_retirement(listed_again):
    racks = after("a> +b b! call call trim")
    retire(racks, "a")
    if listed_again:
        racks.desk.decide(requests.Roster(hosts=[host_row("a")]))
    assert racks.play("start:a call").desk.read("vm", "v") == "absent"


def test_the_host_that_a_vm_may_have_left_must_answer_before_its_row_counts_again():
    racks = after("+b b!")
    assert racks.readings() == MOVING
    assert Scopes(racks.desk.world).get("rack:r1").state == "open"
    racks.desk.restart()
    racks.desk.run(0.35)
    assert racks.readings() == LIVE


def test_an_overtaken_row_of_a_silent_host_is_unreachable():
    assert after("kill:a +b b! call").readings() == ["unknown unreachable"] * 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/moves-that-never-end.md")
def test_a_vm_that_passed_through_a_retired_host_and_was_deleted_is_absent():
    racks = after("a>b#m1 slow:b +b#m1 b>c#m2 +c#m2")
    retire(racks, "b")
    assert racks.play("c! call").readings() == GONE


@pytest.mark.parametrize(
    "story",
    [
        "a> +b b=migrating-out +c=migrating-in c? b=running b!",
        "+b=migrating-in b? +b=migrating-in a> b=running b!",
        "slow:b slow:c a>b +b +c=migrating-in c? b! call tell:c tell:b",
    ],
)
def test_an_aborted_migration_does_not_keep_a_deleted_vm_moving(story):
    assert after(f"{story} call trim").readings() == GONE


@pytest.mark.parametrize(
    ("holders", "story"),
    [
        ("ad", "+c=migrating-in d? c? +b a> b!"),
        ("ad", "+c=migrating-in d> c? +b a> b!"),
        ("a", "+c=migrating-in c=running c? call +b a> b!"),
        ("a", "+b=migrating-in a> b?"),
        ("ad", "d? " + "+c=migrating-in c? " * 40 + "+b a> b!"),
    ],
)
def test_nor_does_it_hide_a_twin_or_end_a_flight(holders, story):
    assert after(f"{story} call", holders).readings() == MOVING
