"""A pytest plugin that keeps each history of the ledger's tests in which a stored field gets its first value.

    HARVEST=FOLDER pytest -p tests.formats.harvest tests/ledger

`tests.formats.histories` then chooses among them.
"""

import io
import os
import uuid
from pathlib import Path

import pytest
from msgspec import msgpack

from rollcall.replica.formats import snapshot
from tests.formats import fields
from tests.ledger.desk import Desk

MOST_ENTRIES, MOST_BYTES = 400, 40_000
_seen = set()


@pytest.fixture(autouse=True)
def _harvest(request, monkeypatch):
    append = Desk._append

    def append_and_keep(desk, kind, data):
        append(desk, kind, data)
        world = desk.world
        if len(desk.log) > MOST_ENTRIES or world.claims.rows > 1000:
            return
        if (used := fields.used((world.state, world.claims.notes))) - _seen:
            snapshot.write(world, file := io.BytesIO())
            if file.tell() < MOST_BYTES:
                _seen.update(used)
                kept = msgpack.encode((request.node.nodeid, sorted(used), desk.log, file.getvalue()))
                Path(os.environ["HARVEST"], uuid.uuid4().hex).write_bytes(kept)

    if not request.node.get_closest_marker("xfail"):  # Its answers would be wrong.
        monkeypatch.setattr(Desk, "_append", append_and_keep)
