"""The database is lost again while the daemons are being released. It is a real one, of SQLite."""

import sqlite3
from contextlib import closing
from types import SimpleNamespace

import pytest

from rollcall.client import control_plane, stamps
from rollcall.database.applied import Stamp, Stamps
from rollcall.model.handback import OTHER_DATABASE
from rollcall.model.signed import sign
from tests.handback.served import Plane, Served
from tests.ledger.desk import KEY

STAMP = Stamp("", "repaired", "sqlite", "stamps", "stamp")
TERMS = {
    "no control plane": {},
    "by the clock": {"control_plane": "script"},
    "by evidence": {"control_plane": "script", "by_evidence": True},
}


class Stamped(Served):
    watch = None

    def work(self, seconds):
        for _ in range(seconds):
            super().work(1)
            if self.watch and self.progress.stage == "releasing":
                self.watch.attend(self.client, self.progress, self.pool, self.said.append)

    def execute(self, script):
        with closing(sqlite3.connect(self.path)) as database:
            database.executescript(script)


@pytest.fixture(params=TERMS)
def desk(request, tmp_path, monkeypatch):
    """Its first batch is being watched."""
    desk, terms = Stamped(), TERMS[request.param]
    for module in (control_plane, stamps):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: desk.now))
    desk.path = tmp_path / "panel.db"
    desk.execute("CREATE TABLE stamps (stamp); INSERT INTO stamps VALUES ('repaired')")
    desk.watch = stamps.StampWatch([STAMP], str(desk.path), None)
    desk.start_command(Plane() if terms else None, desk.watch.require)
    desk.hand_back(watch_s=20, stamps=sign(Stamps([STAMP]), KEY), **terms)
    desk.work_until(lambda progress: progress.watch_left_s)
    return desk


def released(desk):
    return {host for action, host in desk.acts if action == "restart"}


def test_with_the_repaired_database_every_host_passes(desk):
    assert desk.finish().left == {} and not desk.held


@pytest.mark.parametrize("dump", ["DROP TABLE stamps", "UPDATE stamps SET stamp = 'of an earlier repair'"])
def test_on_a_bare_dump_the_batch_is_held_again_and_no_other_begins(desk, dump):
    desk.execute(dump)
    assert desk.finish().stop.why == OTHER_DATABASE
    assert released(desk) == {"hv00"} and desk.held == set(desk.daemons)


def test_while_the_database_does_not_answer_no_batch_begins(desk):
    away = desk.path.rename(desk.path.with_name("away"))
    desk.work(100)
    assert released(desk) == {"hv00"} and not desk.progress.stop
    assert not desk.plane or desk.plane.closed == set(desk.daemons)
    away.rename(desk.path)
    assert desk.finish().left == {} and not desk.held


def test_nor_while_no_command_looks_at_it(desk):
    watch, liaison, desk.watch, desk.liaison = desk.watch, desk.liaison, None, None
    desk.work(100)
    assert released(desk) == {"hv00"}
    desk.watch, desk.liaison = watch, liaison
    assert desk.finish().left == {}
