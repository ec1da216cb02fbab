"""A finding's line tells of all that is wrong with its thing, since the operator signs for that line."""

import io

from rollcall.cli.differences import details
from rollcall.model import blocks
from rollcall.replica.formats import snapshot
from rollcall.replica.queries.comparison import compare
from tests.ledger.plain import PLACES, cloud, guest, listed
from tests.sim.truth import merged


def told(**values):
    desk = cloud(listed(1), a=guest(1, "a", pinned=True))
    snapshot.write(desk.world, file := io.BytesIO())
    file.seek(0)
    found = compare(snapshot.read(file), blocks.encode(merged(PLACES, listed(1, **values))))
    (line,) = (details(each) for each in found.differences if each.kind == "vm")
    return line


def test_a_wrong_power_hides_no_wrong_owner():
    line = told(power="stopped", project="bolt")
    assert "power: stopped" in line and "project acme" in line


def test_a_line_for_one_wrong_owner_does_not_sign_for_another():
    assert told(project="bolt") != told(project="cogs")
