"""A storage node's volume is the backup's that has its path."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries.scopes import Scopes
from tests.handback.compared import findings
from tests.ledger.desk import rows
from tests.ledger.plain import PLACES, cloud, exported, guest, listed, load, refusal, states, uuid
from tests.sim.truth import merged

PATH = "volumes/vm-1-disk-0"
TOLD = {
    "source": {"volume": "vm-1-disk-0", "source": PATH},
    "path": {"volume": "9f", "path": PATH},
    "id": {"volume": PATH},
    "name": {"volume": "vm-1-disk-0"},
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
