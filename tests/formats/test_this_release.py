"""The logs and snapshots of 0.7.0, which are in today's formats, and so are read with no conversion."""

import io
import json
from pathlib import Path

import pytest

from rollcall.model.protocol import log
from rollcall.replica.control.follow import follow
from rollcall.replica.facts.rows.reported import Notes
from rollcall.replica.facts.state import State
from rollcall.replica.formats import snapshot
from rollcall.replica.rules.world import World
from tests.formats import fields, histories

FOLDER = Path(__file__).parent / "0.7.0"
FIELDS = set(json.loads((FOLDER / "fields.json").read_text()))


def test_no_field_has_been_dropped_or_renamed():
    assert fields.declared(State, Notes) >= FIELDS


@pytest.mark.parametrize("history", histories.load(FOLDER), ids=lambda each: each.name.rpartition("::")[2][:60])
def test_a_replay_stores_and_answers_what_the_release_did(history):
    """If it stores something else, a change to how entries are applied lacks its `Switch`."""
    saved = fields.stored(snapshot.read(io.BytesIO(history.snapshots[max(history.snapshots)])), FIELDS)
    for start in [*history.snapshots, *([0] if history.entries else [])]:
        world = snapshot.read(io.BytesIO(history.snapshots[start])) if start else World()
        for entry in history.entries[start:]:
            follow(world, log.Entry(*entry))
        snapshot.write(world, file := io.BytesIO())
        assert fields.stored(snapshot.read(io.BytesIO(file.getvalue())), FIELDS) == saved, f"from {start}"
        follow(world, history.cold)
        assert histories.answers(world, history) == history.answers, f"from {start}"
