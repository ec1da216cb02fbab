"""No read returns to an earlier observation, also when history is trimmed or a retired host comes back."""

import csv
import io
from random import Random

import pytest

from rollcall.backup import read_backup
from rollcall.export import unpack
from rollcall.model import blocks, requests
from rollcall.model.protocol import agent, gateway
from rollcall.replica.decide import history
from rollcall.replica.queries import diff, explain, lists, readings
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.store import archive
from tests.ledger.desk import vm
from tests.ledger.racks import GAP_S, GONE, Racks, on

NAMES = [("vm", "v", ""), ("port", "v-port", ""), ("attachment", "v", "vol"), ("ip", "10.0.0.5", "s")]


def shown(racks):
    refs = (requests.Ref(kind=kind, id=id, within=within) for kind, id, within in NAMES)
    return [readings.read(racks.desk.world, ref).host for ref in refs]


def test_trimming_the_stay_between_two_others_does_not_bring_back_the_earlier():
    racks = Racks({"a": on("a")}).play("+b call slow:b b? +c c? call")
    before = racks.desk.world.state.index
    racks.play("kill:b call start:b")
    assert shown(racks) == ["a"] * 4
    racks.desk.forget(before)
    assert shown(racks) == ["a"] * 4


def retired_and_forgotten(story, first="a", **options):
    racks = Racks({first: on(first)}, **options).play(story)
    racks.desk.decide(requests.Retire(hosts=["a"]))
    return racks.play("call call trim")


@pytest.mark.parametrize("migration", ["", "#m1"])
def test_a_retired_host_that_repeats_its_journal_shows_no_old_row(migration):
    racks = retired_and_forgotten(f"a>{migration} +b{migration} call b! call kill:a")
    assert not racks.desk.world.claims.find("vms", ("v",))
    assert racks.play("start:a call").readings() == GONE
    assert not readings.read(racks.desk.world, requests.Ref(kind="vm", id="v")).host


def test_a_departure_that_a_retired_host_tells_late_still_finds_its_arrival():
    racks = retired_and_forgotten("kill:a c> +a a> +b call b! call", first="c")
    assert racks.play("start:a call").readings() == GONE


def test_a_departure_that_a_retired_host_had_not_told_is_new():
    racks = retired_and_forgotten("a> +b call b> +a call kill:a a>", gap_s=GAP_S)
    assert racks.play("start:a call").readings()[0] == "unknown moving"


def test_a_store_that_was_rolled_back_relies_on_no_proof_of_absence():
    """What it has lost may have shown the VM again."""
    racks = Racks({}, on("a")).play("kill:b")
    desk = racks.desk
    assert diff.diff(desk.world, "", 0).totals["vm"] == {"gone": 1}
    desk.say("a", agent.Declined(desk.source("a").session, "continuity", desk.world.state.epoch.generation))
    assert diff.diff(desk.world, "", 0).totals["vm"] == {"unknown": 1}


def test_a_round_trip_told_late_does_not_replace_a_current_copy_that_outlasted_another():
    racks = Racks({"a": on("a")}).play("+b call b? slow:b +b b? a=stopped call slow:a")
    assert shown(racks)[0] == "a"
    assert shown(racks.play("tell:b"))[0] == "a"


def next_step(racks, random):
    host = random.choice("abc")
    held = racks.machines[host].own_rows().get("vms")
    changes = [f"{host}?", f"{host}>", f"{host}=stopped", f"{host}=running"] if held else [f"+{host}"] * 3
    step = random.choice([*changes, "call", "call", f"tell:{host}" if host in racks.quiet else f"slow:{host}"])
    return "call" if held and step.endswith(f"={held[0][6]}") else step


@pytest.mark.parametrize("seed", range(60))
def test_a_shown_row_was_there_after_every_row_shown_before_it_began(seed):
    random, racks, story, before = Random(seed), Racks({"a": on("a")}), [], {}
    for _ in range(40):
        story.append(next_step(racks, random))
        world = racks.play(story[-1]).desk.world
        (claim,) = verdicts.judge(world, "vms", ("v",)).shown
        told, host = world.claims.provenance("vms", claim).log_index, claim.source.host
        seen = claim.ending.after if claim.ending else claim.source.round
        assert told >= before.get(host, 0), " ".join(story)
        before[host] = told
        assert all(seen > index for other, index in before.items() if other != host), " ".join(story)


def told_after_trimming(story, trim="trim"):
    """It was on a and then on b, where reads showed it. Only after b's rows have been dropped is a heard."""
    racks = Racks({}).play(f"slow:a {story}")
    connection = racks.desk.source("a").connection
    racks.desk.send(gateway.Quiet(connection, True))
    assert shown(racks.play("+b call")) == ["b"] * 4
    racks.play(f"b! call call {trim}")
    assert bool(racks.desk.world.claims.find("vms", ("v",))) != bool(trim)
    racks.desk.send(gateway.Quiet(connection, False))
    return racks.play("tell:a")


def exported(racks, folder):
    archive.write(racks.desk.world, file := io.BytesIO())
    unpack([file.getvalue()], folder)
    return list(csv.DictReader((folder / "vms.csv").read_text().splitlines()))


def test_a_stay_told_after_history_dropped_a_later_one_shows_no_row(tmp_path):
    racks = told_after_trimming("+a")
    world, ref = racks.desk.world, requests.Ref(kind="vm", id="v")
    assert shown(racks) == ["", "", "", "b"]  # History keeps the last row of an address that is reserved.
    assert racks.readings() == told_after_trimming("+a", trim="").readings()
    explained = explain.explain(world, ref)
    assert (explained.reading.fields, explained.reading.source, explained.field_sources) == ({}, "", {})
    assert [claim.fields["host"] for claim in explained.claims] == ["a"]
    for kind, id, within in NAMES[:3]:
        reading = readings.read(world, requests.Ref(kind=kind, id=id, within=within))
        assert lists.listing(world, requests.Filter(kind=kind)).readings == [reading]
        assert lists.listing(world, requests.Filter(kind=kind, host="a")).total == 0
    changes = [(each.change, each.after) for each in diff.diff(world, "", 10).differences if each.kind != "ip"]
    assert changes == [("unknown", {})] * 3

    (row,) = exported(racks, tmp_path / "out")
    assert {name for name, value in row.items() if value} == {"vm", "state", "reason"}
    assert (row["state"], row["reason"]) == (explained.reading.state, explained.reading.reason)
    assert [row[:2] for row in blocks.decode(read_backup([tmp_path / "out"]).blocks)["vms"]] == [("v", "")]


def test_a_stay_told_after_trimming_is_shown_once_its_host_has_answered_a_call():
    assert shown(told_after_trimming("+a").play("call")) == ["a"] * 4


def test_trimming_does_not_hide_what_a_silent_host_had_when_it_last_answered():
    racks = Racks({"a": on("a")}).play("kill:a call call trim")
    assert racks.desk.world.claims.notes.horizon > racks.desk.world.topology.sources["a"][0].round
    assert shown(racks) == ["a"] * 4


def churn(racks, count):
    """Other VMs come and go on b, and history drops them."""
    for number in range(count):
        racks.change("b", added=vm(f"other-{number}", "b"))
        racks.change("b", removed=vm(f"other-{number}", "b"), why="deleted")
    racks.play("call call trim")
    assert not racks.desk.world.claims.find("vms", ("other-0",))


@pytest.mark.parametrize("kept", [1, 1000])
@pytest.mark.parametrize("story", ["+a kill:a", "+a a=stopped kill:a", "+a a> kill:a"])
def test_what_a_host_told_just_before_it_went_dark_is_exported_whole(monkeypatch, tmp_path, story, kept):
    monkeypatch.setattr(history, "KEPT_ROWS", kept)
    racks = Racks({}).play(story)
    before = exported(racks, tmp_path / "before")
    churn(racks, 5)
    assert exported(racks, tmp_path / "after") == before and before[0]["host"] == "a"


@pytest.mark.parametrize("kept", [1, 1000])
def test_what_a_host_brings_back_from_the_dark_keeps_its_fields(monkeypatch, tmp_path, kept):
    monkeypatch.setattr(history, "KEPT_ROWS", kept)
    racks = Racks({}).play("kill:a +a")
    churn(racks, 5)
    assert shown(racks.play("start:a kill:a")) == ["a"] * 4
    assert [row["host"] for row in exported(racks, tmp_path / "out")] == ["a"]


@pytest.mark.parametrize(("kept", "host"), [(1000, "a"), (1, "")])
def test_a_late_row_is_shown_if_the_ledger_knows_that_it_dropped_none_like_it(monkeypatch, kept, host):
    monkeypatch.setattr(history, "KEPT_ROWS", kept)
    racks = Racks({}).play("slow:a +a")
    connection = racks.desk.source("a").connection
    racks.desk.send(gateway.Quiet(connection, True))
    churn(racks, 5)
    assert 0 < len(racks.desk.world.claims.notes.dropped) <= 2 * kept
    racks.desk.send(gateway.Quiet(connection, False))
    assert shown(racks.play("tell:a kill:a")) == [host] * 4


def test_an_outdated_row_stays_withheld_through_later_trimming_and_restarts():
    racks = told_after_trimming("+a").play("kill:a")
    churn(racks, 3)
    assert shown(racks)[:3] == [""] * 3


def test_dropped_resources_are_remembered_only_while_a_host_has_yet_to_answer():
    churn(racks := Racks({}), 5)
    assert not racks.desk.world.claims.notes.dropped


@pytest.mark.parametrize("seed", range(40))
def test_nor_does_trimming_beside_silent_hosts_show_an_older_row(monkeypatch, seed):
    monkeypatch.setattr(history, "KEPT_ROWS", 1 + seed % 2 * 1000)
    random, racks, story, before = Random(seed), Racks({}), [], {}
    for _ in range(60):
        host = random.choice("abc")
        held = racks.machines[host].own_rows().get("vms")
        changes = [f"{host}!", f"{host}!", f"{host}?"] if held else [f"+{host}"]
        story.append(
            random.choice([*changes, "call", "call trim", ("tell:" if host in racks.quiet else "slow:") + host])
        )
        if ":" in story[-1]:
            racks.desk.send(gateway.Quiet(racks.desk.source(host).connection, host not in racks.quiet))
        world = racks.play(story[-1]).desk.world
        if readings.read(world, requests.Ref(kind="vm", id="v")).fields:
            (claim,) = verdicts.judge(world, "vms", ("v",)).shown
            seen, host = claim.ending.after if claim.ending else claim.source.round, claim.source.host
            before[host] = world.claims.provenance("vms", claim).log_index
            assert all(seen > index for other, index in before.items() if other != host), " ".join(story)


def test_a_state_that_no_report_had_is_not_shown_when_a_restarted_agent_retells_the_deletion():
    """Another VM's end lies between the two states, so they are told in separate departures."""
    racks = Racks({"a": vm("other", "a")}).play("slow:a +a=migrating-in a=running")
    racks.change("a", removed=vm("other", "a"), why="migrated")
    racks.play("tell:a call a! call kill:a start:a")
    assert [claim.row.power for claim in racks.desk.world.claims.find("vms", ("v",))] == ["running"]


def test_a_state_that_ended_in_a_return_to_the_reported_one_is_not_told_with_the_deletion():
    racks = Racks({"a": on("a")}).play("slow:a a=migrating-out a=running a! tell:a")
    assert [claim.row.power for claim in racks.desk.world.claims.find("vms", ("v",))] == ["running"]


def test_a_late_row_does_not_replace_one_that_outlasted_a_row_that_was_never_shown():
    """The VM may have left a, passed through d and come back, all between two of a's reports."""
    racks = Racks({"c": on("c")}).play("+b +a c=stopped slow:a slow:c call b! c> tell:c tell:a call call")
    assert shown(racks)[0] == "a"
    assert shown(racks.play("+d=migrating-in"))[0] == "a"
