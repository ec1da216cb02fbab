"""What is held and for how long, when only the operator can say, and that no read goes backwards. See `Racks.play`."""

from itertools import product

import pytest

from rollcall.model import requests
from rollcall.model.machine import Change
from rollcall.replica.decide.provision.placement import PATIENCE_S
from rollcall.replica.queries import queue
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.verdicts import verdicts
from tests.ledger.desk import host_row, merged, rows, vm
from tests.ledger.racks import GAP_S, GONE, LIVE, MOVING, SUBNET, Racks, on
from tests.sim.reader import Reader


def after(story, holders="a", **options):
    return Racks({host: on(host) for host in holders}, **{"gap_s": GAP_S} | options).play(story)


def retire(racks, host):
    racks.kill(host)
    racks.desk.decide(requests.Retire(hosts=[host]))
    racks.play("call")


def items(racks):
    racks.desk.world.judge()
    return [item for item in queue.queue(racks.desk.world) if item.cause == "moving"]


MIDWAY = "b=migrating-out b?"
UNSEEN = {  # It left by migration, and was never seen again.
    "it has not arrived": ("a", "a>"),
    "it vanished while migrating out": ("b", MIDWAY),
    "a destination gives up": ("a", "+b=migrating-in a> b?"),
    "an earlier stay was deleted": ("", "+b b! call +a a>"),
    "it was born in view and moved twice": ("", "+a a> +b b>"),
    "it was made again on one host": ("", "+a a! +a a> +b b>"),
    "it came back and left again": ("a", "slow:a a> +b b> +a a> tell:a"),
    "it moved on after an end with no cause": ("a", "a? +b call b>"),
    "its arrival was called off before": ("a", "+b=migrating-in b! a>"),
    "and that is told late": ("a", "+b=migrating-in slow:b b! a> call tell:b"),
    "a copy is deleted before": ("ab", "b! a>"),
    "and its host tells late": ("ab", "slow:b b! a> call tell:b"),
    "a destination deletes its copy": ("a", "a=migrating-out +b=migrating-in a> b!"),
    "its own migration began, and never landed": ("a", "+b=migrating-in#m1 a>#m1 b!"),
}
UNLANDED = {  # The same, but only its hold told of that migration.
    "the definition that it left behind is deleted": ("a", "a=migrating-out a=stopped call a!"),
    "another migration arrived": ("a", "a>#m1 +b#m0 b!"),
    "something came with no id": ("a", "a>#m1 +b b!"),
    "something came to another host": ("a", "a>c +b b!"),
    "its own migration outlasts a roll call, and never lands": ("a", "+b=migrating-in#m1 a>#m1 call b!"),
}
HELD = {  # Only its hold tells each from a VM that is gone.
    "it left with no cause": ("a", "a?"),
    "a twin starts and is deleted": ("a", "a> +b b!"),
    "a copy outlasts a roll call": ("ab", "a> call b!"),
    "a copy changes its power": ("ab", "a> b=stopped b=running call trim b!"),
    "a definition that never ran is deleted": ("a", "a> +b=stopped call b!"),
    "so is one of a VM that left stopped": ("a", "a=stopped a> +b=stopped call b!"),
    "a stopped VM moves twice, and a copy runs": ("a", "a=stopped a> +b=stopped b> +d call d!"),
    "a twin that vanished may be what arrived": ("ad", "d? +b a> b!"),
    "a destination deletes its copy after a roll call": ("a", "a=migrating-out +b=migrating-in a> call b!"),
    "what came vanishes with no cause": ("a", "a> +b call b?"),
    "an earlier stay is deleted": ("b", "slow:a b! +a a> tell:a"),
    "it left twice, once with no agent": ("a", "a> +b wait kill:a b! +a a> start:a"),
    "its arrival is told twice": ("a", "slow:a a> +b b! +a a> reconnect:b kill:b start:b tell:a"),
    "only its own host saw a stay begin": ("a", "a> +a a!"),
    "and told of both at once": ("a", "slow:a a> +a a! tell:a"),
    "its own migration left a definition": ("a", "+b=migrating-in#m1 a>#m1 b=stopped b!"),
    "its former host tells late": ("b", f"b? +a call slow:a a? +b {MIDWAY} call tell:a"),
    "an aborted copy is removed late": ("b", f"b=migrating-out +a=migrating-in b=running {MIDWAY} call a!"),
    "a twin that ran is told late": ("b", f"slow:a +a {MIDWAY} call tell:a call a!"),
    "it came back while no agent ran": ("b", f"slow:a kill:b b? +a a? +b start:b {MIDWAY} call tell:a"),
    "a long journey is told late": ("b", "slow:a b? " + "+a a? +c c? " * 40 + f"+b {MIDWAY} call tell:a"),
    "an abort hides a twin": ("ad", "+c=migrating-in d> c? +b a> b!"),
    "its id is used again": ("a", "a>#m1 +b#m1 b! wait +a call kill:a a>#m1 +a start:a call a!"),
}


@pytest.mark.parametrize("name", HELD | UNSEEN | UNLANDED)
def test_what_left_is_moving_whatever_else_is_told(name):
    holders, story = (HELD | UNSEEN | UNLANDED)[name]
    racks = after(f"{story} call", holders)
    assert racks.readings() == MOVING
    assert racks.play("trim").readings() == MOVING
    assert racks.play("+c#m1 call").readings() == LIVE
    assert racks.play("c! wait").readings() == GONE


@pytest.mark.parametrize("name", HELD)
def test_it_is_gone_once_a_roll_call_has_followed_the_last_hold(name):
    holders, story = HELD[name]
    racks = after(f"{story} call lapse", holders)
    assert racks.readings() == ["unknown unconfirmed"] * 4
    assert racks.play("call").readings() == GONE
    assert racks.play("call trim").readings() == GONE


@pytest.mark.parametrize(("name", "gap_s"), [*product(UNSEEN, [0, GAP_S]), *product(UNLANDED, [GAP_S])])
def test_but_what_migrated_and_was_never_seen_again_needs_abandon(name, gap_s):
    holders, story = (UNSEEN | UNLANDED)[name]
    racks = after(f"{story} wait call trim", holders, gap_s=gap_s)
    assert racks.readings() == MOVING
    racks.desk.now += 400
    assert {item.commands[-1] for item in items(racks.play("call"))} == {"rollcall abandon v"}
    racks.desk.decide(requests.Abandon(vm="v"))
    assert racks.readings() == GONE


def test_a_stopped_copy_that_was_there_all_along_is_not_its_being_seen():
    racks = Racks({"a": on("a"), "b": on("b", "stopped")}).play("a> call b! call trim")
    assert racks.readings() == MOVING


def test_a_proof_from_before_its_hold_ended_does_not_account_for_an_address():
    registrar = rows(subnets=[SUBNET | {"registrar": "d"}])
    binding = rows(ips=[{"subnet": "s", "ip": "10.0.0.5", "port": "v-port", "host": "d"}])
    racks = Racks({"a": on("a"), "d": registrar | binding}, gap_s=GAP_S).play("a?")
    racks.change("d", removed=binding)
    assert racks.play("call call kill:b +b wait").readings()[3] == "unknown unconfirmed"


UNWATCHED = [
    "kill:a a> start:a",
    "kill:a a> +a=stopped start:a a!",
    "a? kill:b +b wait b> start:b",
    "a=migrating-out +c=migrating-in a=running kill:c a> c=running +b b! wait c? start:c",
]


@pytest.mark.parametrize("story", UNWATCHED)
def test_an_agent_with_no_journal_is_unsure_after_a_start(story):
    racks = after(f"{story} call trim", journal="none")
    assert racks.readings() == ["unknown unconfirmed"] * 4
    assert racks.desk.read("ip", "10.0.0.77", "s") == "unknown unconfirmed"
    assert Reader(racks.desk.world).status().waits[0].endswith(f"unseen: 1, for at most {GAP_S} s (`gap_s`).")
    assert racks.play("lapse").readings() == ["unknown unconfirmed"] * 4
    assert racks.play("call").readings() == GONE


def test_a_request_does_not_wait_for_it():
    desk = after("kill:a start:a call", journal="none").desk
    asked_at = desk.now
    assert desk.provision("new").problem.code == "subnet-blocked" and desk.now < asked_at + PATIENCE_S / 2


def test_so_is_one_whose_journal_names_the_vm_alone():
    racks = after("kill:b", holders="")
    racks.history["b"].append((racks.desk.now, Change({"vms": on("b")["vms"]}, why="migrated")))
    assert racks.play("start:b call").desk.read("ip", "10.0.0.5", "s") == "unknown unconfirmed"


def test_an_attachment_waits_for_a_host_that_is_unsure_although_it_is_no_client():
    node = rows(volumes=[{"volume": "vol", "host": "d"}])
    racks = Racks({"a": on("a"), "d": node}, journal="none", gap_s=GAP_S).play("kill:a a> start:a call")
    assert racks.readings()[2] == "unknown unconfirmed"
    assert racks.play("wait").readings()[2] == "absent"


@pytest.mark.parametrize("known", ["by its report", "by the backup"])
def test_what_a_retired_host_had_is_gone_only_after_its_gap(known):
    listed = merged(rows(hosts=[host_row("e")]), on("e")) if known == "by the backup" else {}
    racks = Racks({} if listed else {"d": on("d")}, listed, gap_s=GAP_S).play("" if listed else "kill:d")
    racks.desk.decide(requests.Retire(hosts=["e" if listed else "d"]))
    racks.desk.now += GAP_S - 1
    assert racks.play("call call trim").readings() == ["unknown unconfirmed"] * 4
    assert racks.play("lapse").readings() == ["unknown unconfirmed"] * 4
    assert racks.play("call").readings() == GONE


def test_attesting_a_host_opens_its_subnets_only_after_its_gap():
    racks = after("kill:d")
    racks.desk.decide(requests.Attest(hosts=["d"]))
    assert racks.play("call").desk.read("scope", "subnet:s") == "blocked"
    assert "once that time has passed" in racks.desk.provision("new").problem.next_step
    assert racks.play("wait").desk.read("scope", "subnet:s") == "open"
    racks.desk.decide(requests.Retire(hosts=["d"]))
    assert racks.play("call").desk.read("scope", "subnet:s") == "complete"


OVER = {
    "cold": "a> +b b!",
    "cold, and never started": "a=stopped a> +b=stopped b!",
    "defined first": "+b=stopped a> b=running b=stopped b!",
    "live": "a=migrating-out +b=migrating-in b=running call a> b!",
    "it lands and ends in one report": "+b=migrating-in a> slow:b b=running b! tell:b",
    "it arrived before it left": "+b call a> b!",
    "the departure is told last": "slow:a a> +b call b! call tell:a",
    "by way of a third, told in any order": "slow:a slow:b a> +b b> +c c! tell:b tell:a",
    "there and back in one report": "slow:a a> +b call slow:b b> +a tell:a a! call tell:b",
    "it moved on with no cause": "a> +b +c b? c!",
    "the agents reconnect": "a> +b b! call trim reconnect:a reconnect:b",
    "the agents restart": "a> +b b> +a a! call trim kill:a start:a kill:b start:b",
    "it arrived while no agent ran": "kill:b a>#m1 +b#m1 start:b b!",
    "it ended while no agent ran": "a> +b call kill:b b! start:b",
    "by id, and then it vanished": "a>#m1 +b#m1 b?",
    "by id, back to where it was": "a>#m1 +a#m1 a!",
    "by an alias of the destination": "a>b.example +b b!",
    "a migration is aborted": "a> +b b=migrating-out +c=migrating-in c? b=running b!",
    "and tried again": "+b=migrating-in b? +b=migrating-in a> b=running b!",
    "and told late": "slow:b slow:c a>b +b +c=migrating-in c? b! call tell:c tell:b",
    "or while its destination's agent is down": "a> +b +c=migrating-in kill:c c? start:c b!",
    "it passes a host whose agent starts twice": "kill:b a> +b b> +c c! start:b kill:b start:b",
    "it moves often with no id": "slow:a slow:b slow:c " + "a> +b b> +c c> +a " * 20 + "a! tell:c tell:a tell:b",
    "a departure is retold once it is back": "a>#m1 +b#m1 b! wait call trim +a call kill:a start:a call a!",
}


@pytest.mark.parametrize("journal", ["dated", "undated", "none"])
@pytest.mark.parametrize("name", OVER)
def test_a_vm_that_arrived_and_was_deleted_is_absent_with_no_human(name, journal):
    racks = after(f"{OVER[name]} wait", journal=journal)
    assert racks.readings() == GONE
    assert racks.play("call trim").readings() == GONE
    assert not racks.desk.state.moves.holds


def test_an_arrival_that_only_a_retired_host_saw_needs_abandon():
    """Nothing says that it was bound for b, so what came to c could be a twin."""
    retire(racks := after("a>#m1 slow:b +b#m1 b>c#m2 +c#m2"), "b")
    assert racks.play("c! wait").readings() == MOVING
    racks.desk.decide(requests.Abandon(vm="v"))
    assert racks.readings() == GONE


@pytest.mark.parametrize("story", ["a>b slow:b +b b>c +c", "a> +c c=migrating-out +b=migrating-in c=running"])
def test_so_is_one_that_had_been_on_a_host_that_is_retired(story):
    retire(racks := after(story), "b")
    assert racks.play("c! wait").readings() == GONE


@pytest.mark.parametrize(
    "story",
    [
        "a>#m1 +b#m1 b!",
        "a=stopped a>#m1 +b=stopped#m1 b!",
        "+b=migrating-in#m1 b=running a>#m1 b!",
        "slow:a a>#m1 +b#m1 b>#m2 +c#m2 c! tell:a",
    ],
)
def test_an_arrival_with_its_id_cancels_the_hold(story):
    assert after(f"{story} call").readings() == GONE


def test_abandon_ends_a_hold_but_not_the_next():
    racks = after("a? call")
    racks.desk.decide(requests.Abandon(vm="v"))
    assert racks.play("tell:a").readings() == GONE
    assert racks.play("slow:a +a a? tell:a call").readings() == MOVING


def test_a_destination_is_expected():
    racks = after("a>elsewhere call", gap_s=0)
    assert racks.desk.read("vm", "other") == "unknown unconfirmed"


def test_what_was_migrating_out_of_a_retired_host_needs_abandon():
    retire(racks := after("b=migrating-out", "b"), "b")
    assert racks.play("wait trim").readings() == MOVING
    (item,) = items(racks)
    assert item.commands == ["rollcall explain vm v", "rollcall abandon v"]
    assert any(line.startswith("The retired b had it.") for line in item.evidence)
    racks.desk.decide(requests.Abandon(vm="v"))
    assert racks.readings() == GONE
    assert racks.play("+c call").readings() == LIVE


def test_holds_do_not_keep_a_live_vms_history():
    racks = after(" a> +b b> +a call trim" * 10 + " call call trim")
    assert racks.readings() == LIVE and racks.desk.world.claims.count("ports") == 1
    assert len(racks.desk.world.claims.find("ports", ("v-port",))) <= 4
    assert racks.play("a! call trim").readings() == MOVING


def test_a_copy_reads_live_and_what_it_lacks_is_moving():
    racks = Racks({"a": on("a"), "b": {"vms": on("b")["vms"]}}).play("a> b=paused call call trim")
    assert racks.readings() == ["live", *MOVING[1:]]
    racks.desk.now += 400
    racks.play("call")
    assert {item.commands[-1] for item in items(racks)} == {"rollcall abandon v"}
    racks.desk.decide(requests.Abandon(vm="v"))
    assert racks.readings() == ["live", *GONE[1:]]


def test_what_was_detached_before_does_not_fly():
    racks = after("a> +b wait")
    racks.change("b", removed={"attachments": on("b")["attachments"]}, why="detached")
    assert racks.play("b> call").readings() == [*MOVING[:2], "absent", MOVING[3]]


def test_a_port_that_migrates_alone_is_moving_until_it_is_abandoned():
    port = {host: rows(ports=[{"port": "p", "host": host}]) for host in "ab"}
    racks = Racks(port, gap_s=GAP_S)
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
    racks = after("kill:a +b b! call", gap_s=0)
    racks.desk.decide(requests.Retire(hosts=["a"]))
    racks.play("call call trim")
    assert verdicts.judge(racks.desk.world, "vms", ("v",)).row[1] == "b"


def test_a_departure_that_is_told_after_history_has_dropped_its_sequel_needs_no_human():
    racks = after("kill:a +a a> +b b! call", holders="", gap_s=0)
    racks.desk.decide(requests.Release())
    racks.play("call trim")
    assert not racks.desk.world.claims.find("vms", ("v",))
    assert racks.play("start:a call").desk.read("vm", "v") == "absent"


def test_a_journal_that_is_told_again_brings_back_nothing_that_history_has_dropped():
    racks = after("a> +b b! wait call trim kill:b start:b kill:a start:a call")
    reading = Reader(racks.desk.world).read(("vms", ("v",)))
    assert (reading.state, reading.host) == ("absent", "")


@pytest.mark.parametrize("listed_again", [False, True])
def test_nor_does_that_of_a_host_that_returns_from_retirement(listed_again):
    racks = after("a> +b b! call call trim", gap_s=0)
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
def test_an_aborted_migration_ends_no_hold(holders, story):
    assert after(f"{story} call", holders).readings() == MOVING
