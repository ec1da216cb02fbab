"""The operator's word on a volume's kind counts where no machine tells, and shows in every answer."""

import io
import sqlite3
from contextlib import closing

import pytest

from rollcall.export.archive import Archive
from rollcall.export.sqlite import write_sqlite
from rollcall.model import requests
from rollcall.replica.queries import readings
from rollcall.replica.store import archive
from tests.ledger.desk import rows, vm
from tests.ledger.test_backup_doubts import SHARED, VOLUME, holder, is_given, with_volume

MULTI = requests.VolumeKind(kind="multi", volumes=["data"])


def test_a_refusal_names_the_command_that_lifts_it():
    desk = with_volume(SHARED, on_a=holder())
    assert "rollcall volume kind multi data" in desk.provision("first", volume="data").problem.next_step
    desk.decide(MULTI)
    desk.restart()
    assert is_given(desk, volume="data", host="b")


@pytest.mark.parametrize("listed", [[], [VOLUME]], ids=["newer than the backup", "retyped"])
def test_the_word_ends_a_conflict_and_is_exported(tmp_path, listed):
    desk = with_volume(*listed, on_a=holder())
    desk.report("b", vm("other", "b", volume="data"))
    assert desk.read("volume", "data") == "unknown conflict"
    desk.decide(MULTI)
    reading = readings.read(desk.world, requests.Ref(kind="volume", id="data"))
    assert (reading.state, reading.fields["multiattach"]) == ("live", "true")
    archive.write(desk.world, exported := io.BytesIO())
    write_sqlite(Archive([exported.getvalue()]), tmp_path / "cloud.db")  # It refuses a single-attach one with two VMs.
    with closing(sqlite3.connect(tmp_path / "cloud.db")) as database:
        assert database.execute("SELECT volume, multiattach FROM volumes").fetchall() == [("data", 1)]


@pytest.mark.parametrize("shown", [{"unseen": ""}, {"on_a": holder(shareable="false")}], ids=["node", "disk"])
def test_it_is_refused_against_a_machines(shown):
    assert with_volume(SHARED, **shown).decide(MULTI).code == "kind-reported"


def test_and_for_a_volume_that_nothing_names():
    assert with_volume().decide(requests.VolumeKind(kind="multi", volumes=["data", "typo"])).code == "volume-unknown"


def test_a_machine_that_disagrees_later_ends_the_sharing():
    desk = with_volume(SHARED)
    desk.decide(MULTI)
    desk.report("a", holder(shareable="false"))
    assert not is_given(desk, volume="data", host="b")


def test_the_backups_flag_hides_no_conflict_from_a_disk_that_is_exclusive():
    desk = with_volume(SHARED, on_a=holder(shareable="false"))
    desk.report("b", vm("other", "b") | rows(attachments=[{"volume": "data", "vm": "other", "host": "b"}]))
    assert desk.read("volume", "data") == "unknown conflict"
