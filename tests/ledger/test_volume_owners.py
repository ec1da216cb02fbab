"""A volume goes only to its own project."""

import msgspec
import pytest
from xxhash import xxh3_128_digest

from rollcall.model import requests
from rollcall.replica.facts.requests import terms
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
    desk = cloud(backup, st=rows(volumes=[VOLUME | reported]))
    if "attachments" in backup:
        desk.decide(requests.ReleaseVolumes(volumes=["data"]))
    return desk


@pytest.mark.parametrize("source", SOURCES)
def test_another_projects_volume_is_refused_and_a_request_with_none_takes_the_volumes(source):
    desk = owned(*SOURCES[source])
    assert refusal(desk, "one", volume="data", project="acme") == "volume-of-other-project"
    assert refusal(desk, "two", volume="data") == ""
    assert fields(desk, "vm", new_id("two"))["project"] == "bolt"


def test_a_request_may_name_the_volumes_owner_and_must_be_right():
    desk = owned(*SOURCES["its node"])
    assert refusal(desk, "one", volume="data", project="bolt", volume_project="cork") == "volume-of-other-project"
    assert refusal(desk, "two", volume="data", project="acme", volume_project="bolt") == ""
    assert fields(desk, "vm", new_id("two"))["project"] == "acme"


def test_a_backup_that_gives_it_two_owners_gives_it_to_neither():
    desk = owned(rows(volumes=[VOLUME | {"project": name} for name in ("acme", "bolt")]), {})
    assert {refusal(desk, name, volume="data", project=name) for name in ("", "acme")} == {"volume-of-other-project"}


def test_a_volume_with_no_known_owner_goes_to_a_project_only_once_the_request_names_one():
    desk = owned({}, {})
    assert refusal(desk, "one", volume="data", project="acme") == "volume-owner-unknown"
    assert refusal(desk, "two", volume="data", project="acme", volume_project="acme") == ""


def test_nor_does_it_go_to_the_project_of_another_volume():
    desk = cloud({}, st=rows(volumes=[VOLUME, {"volume": "other", "host": "st", "project": "bolt"}]))
    assert refusal(desk, "one", volumes=["other", "data"]) == "volume-owner-unknown"
    assert refusal(desk, "two", volumes=["other", "data"], volume_project="bolt") == ""


def test_a_cloud_with_no_projects_needs_no_owners():
    assert refusal(owned({}, {}), volume="data") == ""


def test_the_terms_of_a_request_that_an_earlier_release_could_send_have_the_same_digest():
    request = requests.Provision(request="r", vm="v", vcpus=1, ram_mb=2, subnet="s", volume="data", project="acme")
    released = xxh3_128_digest(msgspec.msgpack.encode(("v", 1, 2, "s", "", "", "data", "", "acme")))
    assert terms.digest(request) == released != terms.digest(msgspec.structs.replace(request, volume_project="bolt"))
