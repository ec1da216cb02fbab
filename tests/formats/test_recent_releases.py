"""Each entry of 0.5.0 and of later releases must mean what it did, from whichever snapshot a replica has."""

import io
import json
from pathlib import Path

import pytest

from rollcall.model.protocol import log
from rollcall.replica.control.follow import follow
from rollcall.replica.facts import entries
from rollcall.replica.facts.rows.reported import Notes
from rollcall.replica.facts.state import State
from rollcall.replica.facts.switches import Switch
from rollcall.replica.formats import snapshot
from rollcall.replica.formats.conversion import Conversion
from rollcall.replica.rules.world import World
from tests.formats import fields, histories

HERE = Path(__file__).parent
HISTORIES = {release: histories.load(HERE / release) for release in ("0.5.0", "0.6.0")}
# `sync_from` only tells agents what to sync, so no entry rests on it. 0.6.0 also raised it for ids with no era.
FIELDS_OF_0_6 = fields.as_named_today(json.loads((HERE / "0.6.0/fields.json").read_text())) - {"HistoryState.sync_from"}
WHOLE_OF_0_6 = [history for history in HISTORIES["0.6.0"] if history.entries]


def named(history):
    return history.name.rpartition("::")[2][:60]


@pytest.mark.parametrize(
    "history",
    [pytest.param(each, id=f"{release} {named(each)}") for release in HISTORIES for each in HISTORIES[release]],
)
def test_the_answers_after_the_upgrade_are_those_of_the_release(history):
    for start in [*history.snapshots, *([0] if history.entries else [])]:
        conversion = Conversion()
        assert not start or conversion.begins_with(io.BytesIO(history.snapshots[start]), "saved")
        for entry in history.entries[start:]:
            conversion.takes_entry(log.Entry(*entry))
        assert conversion.takes_entry(history.cold)
        world = snapshot.read(io.BytesIO(conversion.finish()))
        assert histories.answers(world, history) == history.answers, f"from the snapshot at {start}"


def replayed_and_saved(history):
    """What today's code stores after the history's entries, and what the release stored."""
    world = World()
    for entry in history.entries:
        follow(world, log.Entry(*entry))
    snapshot.write(world, file := io.BytesIO())
    saved = file.getvalue(), history.snapshots[len(history.entries)]
    return [fields.stored(snapshot.read(io.BytesIO(each)), FIELDS_OF_0_6) for each in saved]


def test_no_field_of_0_6_0_escapes_the_comparison_by_a_new_name():
    dropped = {"HistoryState.untold", "HistoryState.may_have_lost"}
    assert FIELDS_OF_0_6 - fields.declared(State, Notes) == dropped


@pytest.mark.parametrize("history", WHOLE_OF_0_6, ids=named)
def test_a_replay_of_0_6_0_stores_what_that_release_did(history):
    """If it does not, a change to how entries are applied lacks its `Switch`."""
    replayed, saved = replayed_and_saved(history)
    assert replayed == saved


@pytest.mark.parametrize("switch", [each for each in Switch if each.first_format == 4], ids=lambda each: each.name)
def test_a_history_of_0_6_0_rests_on_each_of_its_switches(switch, monkeypatch):
    monkeypatch.setattr(switch, "first_format", 5)
    assert any(replayed != saved for replayed, saved in map(replayed_and_saved, WHOLE_OF_0_6))


def test_no_switch_is_of_a_format_that_is_yet_to_come():
    assert max(switch.first_format for switch in Switch) <= entries.FORMAT[0]
