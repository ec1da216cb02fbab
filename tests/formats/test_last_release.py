"""The log of 0.5.0 needs no conversion. So each entry must mean what it did, from whichever snapshot a replica has."""

import io
from pathlib import Path

import pytest

from rollcall.model.protocol import log
from rollcall.replica.control.follow import follow
from rollcall.replica.formats import snapshot
from rollcall.replica.rules.world import World
from tests.formats import histories

HISTORIES = histories.load(Path(__file__).parent / "0.5.0")


@pytest.mark.parametrize("history", HISTORIES, ids=lambda history: history.name.rpartition("::")[2][:60])
def test_the_answers_after_the_upgrade_are_those_of_the_release(history):
    for start in [*history.snapshots, *([0] if history.entries else [])]:
        world = snapshot.read(io.BytesIO(history.snapshots[start])) if start else World()
        for entry in history.entries[start:]:
            follow(world, log.Entry(*entry))
        follow(world, history.cold)
        snapshot.write(world, todays := io.BytesIO())
        for each in (snapshot.read(io.BytesIO(todays.getvalue())), world):
            assert histories.answers(each, history) == history.answers, f"from the snapshot at {start}"
