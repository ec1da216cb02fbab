"""A volume goes only to its own project."""

import pytest

from tests.ledger.desk import new_id, rows
from tests.ledger.plain import cloud, fields, refusal

VOLUME = {"volume": "data", "host": "st"}
SOURCES = {
    "its node": ({}, {"project": "bolt"}),
    "its node, over the backup": (rows(volumes=[VOLUME | {"project": "acme"}]), {"project": "bolt"}),
    "the backup": (rows(volumes=[VOLUME | {"project": "bolt"}]), {"unseen": "project"}),
    "its last VM": (
        rows(vms=[{"vm": "old", "host": "a", "project": "bolt"}], attachments=[{"volume": "data", "vm": "old"}]),
        {},
    ),
}


def owned(backup, reported):
    return cloud(backup, st=rows(volumes=[VOLUME | reported]))


@pytest.mark.parametrize("source", SOURCES)
def test_another_projects_volume_is_refused_and_a_request_with_none_takes_the_volumes(source):
    desk = owned(*SOURCES[source])
    assert refusal(desk, "one", volume="data", project="acme") == "volume-of-other-project"
    assert refusal(desk, "two", volume="data") == ""
    assert fields(desk, "vm", new_id("two"))["project"] == "bolt"


def test_a_backup_that_gives_it_two_owners_gives_it_to_neither():
    desk = owned(rows(volumes=[VOLUME | {"project": name} for name in ("acme", "bolt")]), {})
    assert {refusal(desk, name, volume="data", project=name) for name in ("", "acme")} == {"volume-of-other-project"}


def test_a_volume_that_nobody_owns_goes_to_anyone():
    assert refusal(owned({}, {}), volume="data", project="acme") == ""
