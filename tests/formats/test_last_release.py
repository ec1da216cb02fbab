"""Each entry of 0.5.0 must mean what it did, from whichever snapshot a replica has."""

import io
from pathlib import Path

import pytest

from rollcall.model.protocol import log
from rollcall.replica.formats import snapshot
from rollcall.replica.formats.conversion import Conversion
from tests.formats import histories

HISTORIES = histories.load(Path(__file__).parent / "0.5.0")


@pytest.mark.parametrize("history", HISTORIES, ids=lambda history: history.name.rpartition("::")[2][:60])
def test_the_answers_after_the_upgrade_are_those_of_the_release(history):
    for start in [*history.snapshots, *([0] if history.entries else [])]:
        conversion = Conversion()
        assert not start or conversion.begins_with(io.BytesIO(history.snapshots[start]), "saved")
        for entry in history.entries[start:]:
            conversion.takes_entry(log.Entry(*entry))
        assert conversion.takes_entry(history.cold)
        world = snapshot.read(io.BytesIO(conversion.finish()))
        assert histories.answers(world, history) == history.answers, f"from the snapshot at {start}"
