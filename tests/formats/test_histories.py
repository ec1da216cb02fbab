"""Every field that 0.4.0 stored comes through the conversion, from whichever snapshot a replica has."""

import io
from pathlib import Path

import pytest

from rollcall.model.protocol import log
from rollcall.replica.formats.conversion import Conversion
from rollcall_v04.ledger import snapshot as frozen
from rollcall_v04.ledger.column import view
from rollcall_v04.ledger.reported import FORGOTTEN, Notes
from rollcall_v04.ledger.state import State
from rollcall_v04.replay import Replay
from tests.formats import fields, histories
from tests.formats.test_formats import finish

HISTORIES = histories.load(Path(__file__).parent / "0.4.0")
each_history = pytest.mark.parametrize("history", HISTORIES, ids=lambda history: history.name.rpartition("::")[2][:60])


def starts(history):
    """0 is no snapshot."""
    return [*history.snapshots, *([0] if history.entries else [])]


def stored(data):
    world = frozen.read(io.BytesIO(data))
    claims, backup = world.claims, world.backup.columns
    kept = {table: (view(status) != FORGOTTEN).nonzero()[0].tolist() for table, status in claims.status.items()}
    rows = [(*each[1:], claims.provenance(table, each)) for table in kept for each in claims.at(table, kept[table])]
    listed = {table: backup.rows(table, slice(0, len(backup.keys[table]))) for table in kept}
    return world.state, claims.notes.horizon, claims.notes.dropped, rows, listed, world.backup.parts


def as_the_release_showed(answers, world):
    """It showed no kind or rack for a retired host, and kept no volume for a VM that nobody saw deleted."""
    for host in answers["hosts"]:
        host[1:3] = ["", ""] if host[0] in world.state.map.retired else host[1:3]
    for name, shown in answers["states"].items():
        shown[:] = ["absent", ""] if name.startswith("attachment ") and shown[0] == "reserved" else shown
    return answers


def test_between_them_they_give_every_field_a_value():
    worlds = [frozen.read(io.BytesIO(history.snapshots[max(history.snapshots)])) for history in HISTORIES]
    assert fields.used([(world.state, world.claims.notes) for world in worlds]) >= fields.declared(State, Notes)


@each_history
def test_the_frozen_ledger_ends_where_the_release_did(history):
    for start in starts(history):
        replay = Replay(io.BytesIO(history.snapshots[start]) if start else None)
        for entry in history.entries[start:]:
            replay.apply(*entry)
        assert stored(replay.result()) == stored(history.snapshots[max(history.snapshots)])


@each_history
def test_the_answers_after_the_upgrade_are_those_of_the_release(history, tmp_path):
    for start in starts(history):
        conversion = Conversion()
        if start:
            (tmp_path / "snapshot").write_bytes(history.snapshots[start])
            assert conversion.takes_snapshot(str(tmp_path / "snapshot"))
        for entry in history.entries[start:]:
            conversion.takes_entry(log.Entry(*entry))
        assert conversion.takes_entry(history.cold)
        world = finish(conversion)
        assert as_the_release_showed(histories.answers(world, history), world) == history.answers
