"""Compares a database with a desk's store."""

import io

from rollcall.model import blocks
from rollcall.replica.formats import snapshot
from rollcall.replica.queries.comparison import compare
from tests.sim.truth import merged


def findings(desk, *parts):
    snapshot.write(desk.world, file := io.BytesIO())
    file.seek(0)
    found = compare(snapshot.read(file), blocks.encode(merged(*parts)))
    assert found.count == len(found.differences)
    return {f"{each.kind} {each.id}": each.change for each in found.differences}
