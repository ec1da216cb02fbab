"""A storage node's volume is the backup's that has its path."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.grants import owners
from tests.handback.compared import findings
from tests.ledger.desk import rows
from tests.ledger.plain import PLACES, cloud, exported, guest, listed, load, refusal, states, uuid
from tests.sim.truth import merged
from tests.standby.nights import Nights

PATH = "volumes/vm-1-disk-0"
TOLD = {
    "source": {"volume": "vm-1-disk-0", "source": PATH},
    "path": {"volume": "9f", "path": PATH},
    "id": {"volume": PATH},
    "name": {"volume": "vm-1-disk-0"},
    "file": {"volume": "1", "file": "vm-1-disk-0", "source": "/export/vm-1-disk-0"},
}


def backup(volume="7", **more):
    own = {"volume": volume, "host": "st", "size_gb": "1", "project": "acme", "path": PATH} | more
    return rows(volumes=[own], hosts=[{"host": "st", "kind": "storage"}])


def stored(told):
    return rows(volumes=[{"host": "st", "size_gb": "1", "multiattach": "false"} | told])


@pytest.mark.parametrize("backup_first", [True, False])
@pytest.mark.parametrize("told", TOLD.values(), ids=TOLD)
def test_it_is_listed_once_and_goes_only_to_its_owner(told, backup_first):
    desk = cloud(backup(), backup_first, st=stored(told))
    for _ in range(2):
        assert states(desk, "volume") == {"7": "live"}
        assert [(row["volume"], row["project"]) for row in exported(desk, "volumes")] == [("7", "acme")]
        for name in ("7", told["volume"]):
            assert refusal(desk, name, volume=name, project="bolt") == "volume-of-other-project"
        desk.restart()
    assert Scopes(desk.world).get("cloud").state == "complete"
    assert findings(desk, PLACES, backup(multiattach="false")) == {}
    assert refusal(desk, volume="7", project="acme") == ""


def test_it_is_kept_for_its_vm_that_no_host_has():
    old = merged(backup(), listed(1), rows(attachments=[{"volume": "7", "vm": uuid(1), "host": "a"}]))
    desk = cloud(merged(old, listed(2)), a=guest(2, "a"), st=stored(TOLD["source"]))
    assert refusal(desk, "one", volume="vm-1-disk-0", project="acme") == "volume-taken"
    desk.decide(requests.ReleaseVolumes(volumes=["7"]))
    assert refusal(desk, "two", volume="vm-1-disk-0", project="acme") == ""


def test_one_that_is_reported_later_is_joined_and_the_next_backup_decides_anew():
    desk = cloud(backup(), st={})
    desk.report("st", stored(TOLD["source"]))
    assert states(desk, "volume") == {"7": "live"}
    load(desk, backup("8"), name="next")
    assert states(desk, "volume") == {"8": "live"}


@pytest.mark.parametrize("told", [{"volume": "vm-1-disk-0", "source": "other/vm-1-disk-0"}, {"volume": "disk-0"}])
def test_one_at_another_path_is_another_volume(told):
    assert states(cloud(backup(), st=stored(told)), "volume") == {"7": "absent", told["volume"]: "live"}


@pytest.mark.parametrize(("file", "code"), [("vm-1-disk-0", "volume-unknown"), ("other/vm-1-disk-0", "")])
def test_a_shared_folders_file_that_may_be_the_backups_goes_to_nobody(file, code):
    desk = cloud(backup(host=""), st=stored({"volume": "1", "file": file}))
    assert refusal(desk, volume="1") == code


IMAGES = rows(volumes=[{"volume": f"img{n}", "host": "st", "multiattach": "false", "source": f"p/{n}"} for n in "12"])


def two(*places, column="path", ids="78"):
    own = zip(ids, ("acme", "bolt"), places, strict=True)
    alike = {"host": "st", "multiattach": "false"}
    return rows(volumes=[{"volume": id, "project": project, column: place} | alike for id, project, place in own])


@pytest.mark.parametrize(("column", "places"), [("path", ["p/1", "p/2"]), ("backend_id", ["img1", "img2"])])
def test_a_database_that_gives_a_volume_the_image_of_another_does_not_match(column, places):
    node = rows(hosts=[{"host": "st", "kind": "storage"}])
    desk = cloud(merged(node, two(*places, column=column)), st=IMAGES)
    assert findings(desk, PLACES, node, two(*places, column=column)) == {}
    assert set(findings(desk, PLACES, node, two(*places[::-1], column=column))) == {"volume 7", "volume 8"}


@pytest.mark.parametrize("ids", [("5", "6"), ("img2", "img1")])
def test_nor_does_one_that_gives_the_image_to_another_project_under_another_id(ids):
    node = rows(hosts=[{"host": "st", "kind": "storage"}])
    desk = cloud(merged(node, two("p/1", "p/2")), st=IMAGES)
    assert {"volume 7", "volume 8"} <= set(findings(desk, PLACES, node, two("p/2", "p/1", ids=ids)))


def standing_by(images=IMAGES):
    desk = Nights(two("p/1", "p/2"), hosts=("a", "st"))
    desk.join("a")
    desk.join("st", images)
    return desk


@pytest.mark.parametrize(("images", "places"), [(IMAGES, ["", ""]), (IMAGES, ["", "p/2"]), ({}, ["", ""])])
def test_a_standby_refuses_a_backup_that_has_lost_a_path(images, places):
    desk = standing_by(images)
    before = desk.state.backup.id
    desk.night(two(*places))
    assert desk.state.backup.id == before and "path" in desk.state.backup.next.lacks[0]


@pytest.mark.parametrize(("path", "trust"), [("", True), ("elsewhere/1", False)])
def test_an_image_stays_its_owners_when_the_next_backup_no_longer_leads_to_it(path, trust):
    desk = standing_by()
    desk.night(two(path, "p/2"), trust=trust)
    assert not desk.state.backup.next
    desk.rebuild()
    assert owners.of_volume(desk.world, "img1") == ["acme"]


@pytest.mark.parametrize("stale", ["6", "8"])
@pytest.mark.parametrize("told", TOLD.values(), ids=TOLD)
def test_a_stale_row_with_the_same_path_frees_no_disk(told, stale):
    old = merged(
        backup(), backup(stale, project="bolt"), rows(attachments=[{"volume": "7", "vm": uuid(1), "host": "a"}])
    )
    desk = cloud(merged(old, listed(1), listed(2)), a=guest(2, "a"), st=stored(told))
    assert set(states(desk, "attachment").values()) == {"reserved"}
    assert states(desk, "volume") == {"7": "unknown", stale: "unknown", told["volume"]: "live"}
    for name in ("7", stale, told["volume"]):
        for project in ("", "acme", "bolt"):
            assert refusal(desk, name + project, volume=name, project=project)


@pytest.mark.parametrize("stale", ["6", "8"])
def test_nor_does_one_with_the_same_backend_id(stale):
    old = merged(
        backup(path="", backend_id="img"),
        backup(stale, path="", backend_id="img", project="bolt"),
        rows(attachments=[{"volume": "7", "vm": uuid(1), "host": "a"}]),
    )
    desk = cloud(merged(old, listed(1), listed(2)), a=guest(2, "a"), st=stored({"volume": "img"}))
    assert desk.read("attachment", uuid(1), "7") == "reserved"
    assert set(states(desk, "attachment").values()) == {"reserved"}
    assert owners.of_volume(desk.world, "img") == ["acme", "bolt"]
    ((volume,), (attachment,)) = (exported(desk, table) for table in ("volumes", "attachments"))
    assert (attachment["volume"], attachment["state"]) == (volume["volume"], "reserved")
    for name in ("7", stale, "img"):
        for project in ("", "acme", "bolt"):
            assert refusal(desk, name + project, volume=name, project=project)


def test_one_path_on_two_nodes_is_two_volumes():
    desk = cloud(merged(backup(), backup("8", host="b")), st=stored(TOLD["source"]))
    assert states(desk, "volume")["7"] == "live" and desk.world.claims.names.all("8") == ("8",)
