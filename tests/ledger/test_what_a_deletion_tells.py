"""Billing and DNS need a deleted VM's project and addresses."""

import pytest

from tests.ledger.desk import rows
from tests.ledger.test_feed import IP, LISTED, following
from tests.ledger.test_second_thoughts import cloud


def test_a_deletion_that_is_told_by_the_id_alone_has_its_project():
    reader = following(desk := cloud(a=LISTED))
    desk.report("a", removed=LISTED, why="deleted", passed=rows(vms=[{"vm": "v"}]))
    desk.run(4)
    assert [each.project for each in reader.read(desk.world) if each.state == "deleted"] == ["acme"]


@pytest.mark.parametrize("trimmed", ["never", "before the proof", "after it"])
def test_a_deletion_that_is_proven_late_has_its_addresses(trimmed):
    desk = cloud(a=LISTED)
    desk.report("a", removed=LISTED, why="deleted")
    desk.report("a")
    reader, cursor = following(desk), desk.state.index
    if trimmed == "before the proof":
        desk.roll_call()
        desk.forget(cursor)
        desk.restart()
    desk.run(40)
    if trimmed != "never":
        desk.forget(cursor)
        assert not desk.world.claims.children_of("ports", "v")
        desk.restart()
    (deletion,) = (each for each in reader.read(desk.world) if each.state == "deleted")
    assert [each.ip for each in deletion.addresses] == [IP]
