"""An earlier export may be the operator's only backup."""

import asyncio
import io
import json
import sqlite3
from contextlib import closing, nullcontext

import pytest
import zstandard

from rollcall.export.archive import Archive, unpack
from rollcall.export.files import write_jsonl
from rollcall.export.sqlite import write_sqlite
from rollcall.model import requests
from rollcall.model.errors import BadInput, Refused
from rollcall.replica.facts import entries
from rollcall.replica.formats import snapshot
from rollcall.replica.store import archive
from rollcall.replica.store.surveys import Surveys
from tests.export import sample
from tests.export.test_archive import contents
from tests.ledger.desk import Desk, host_row, merged, rows, vm


@pytest.mark.parametrize("ordered", [False, True])
def test_a_store_exports_nothing_until_its_backup_is_in(ordered):
    desk = Desk(order=False)
    if ordered:
        desk.commit(entries.Begin("order", "operator", requests.Rebuild(generation=None, backup="b", parts=2)))

    async def world():
        return desk.world

    async def export():
        return [chunk async for chunk in Surveys(world, lambda: 0).export()]

    with pytest.raises(Refused, match="nothing whole to export"):
        asyncio.run(export())


def write(form, out, **changes):
    manifest = {"format": 1, "index": 9, "generation": 12, "store": "first", "backup": ""} | changes
    chunks = [zstandard.compress(sample.tar(sample.members() | {"manifest.json": json.dumps(manifest).encode()}))]
    return unpack(chunks, out) if form == "csv" else write_jsonl(Archive(chunks), out)


@pytest.mark.parametrize("form", ["csv", "jsonl"])
@pytest.mark.parametrize(
    "poorer", [{"index": 8}, {"store": "observing", "generation": 0, "backup": "b"}, {"store": "new", "generation": 13}]
)
def test_a_poorer_export_replaces_nothing(tmp_path, form, poorer):
    write(form, out := tmp_path / "out")
    earlier = contents(out)
    with pytest.raises(Refused, match="Nothing was changed"):
        write(form, out, **poorer)
    assert contents(out) == earlier


@pytest.mark.parametrize("later", [{"generation": 13}, {"store": "new", "generation": 13, "index": 1, "backup": "b"}])
def test_a_later_export_does(tmp_path, later):
    write("csv", tmp_path / "out")
    assert write("csv", tmp_path / "out", **later).generation == 13


def test_a_backup_that_no_report_has_borne_out_replaces_no_export(tmp_path):
    write("csv", out := tmp_path / "out")
    desk = Desk(rows(hosts=[host_row("hv")]))
    early = export(desk, tmp_path / "early")
    with pytest.raises(Refused, match="have yet to show"):
        write("csv", out, store="new", generation=13, backup=early.backup, backup_unchecked=early.backup_unchecked)
    export(desk, tmp_path / "early")
    desk.join("hv")
    desk.settle()
    assert not export(desk, tmp_path / "early").backup_unchecked


def test_a_database_with_a_write_ahead_log_is_not_replaced(tmp_path):
    write_sqlite(Archive([sample.archive()]), out := tmp_path / "out.db")
    with closing(sqlite3.connect(out, isolation_level=None)) as tool:
        tool.execute("PRAGMA journal_mode = WAL")
        tool.execute("UPDATE vms SET name = 'checked'")
        with pytest.raises(BadInput, match=r"out\.db-wal"):
            write_sqlite(Archive([sample.archive()]), out)
    write_sqlite(Archive([sample.archive()]), out)


@pytest.mark.parametrize(
    ("terms", "index", "replaces"),
    [
        ([(1, "a"), (5, "b"), (10, "c")], 20, True),
        ([(1, "a"), (5, "b"), (8, "c")], 20, False),
        ([(1, "a"), (5, "c")], 20, False),
        ([(1, "a"), (5, "b")], 7, False),
    ],
)
def test_the_same_store_replaces_only_an_export_that_its_history_holds(tmp_path, terms, index, replaces):
    write("csv", out := tmp_path / "out", terms=[(1, "a"), (5, "b")])
    with nullcontext() if replaces else pytest.raises(Refused, match="this store has lost"):
        write("csv", out, generation=13, index=index, terms=terms)


def export(desk, out):
    archive.write(desk.world, stream := io.BytesIO())
    return unpack([stream.getvalue()], out)


def add_subnet(desk, name):
    desk.run(1)
    desk.decide(requests.AddSubnet(subnet=name, network=name, cidr="10.9.0.0/24"))


def provision(desk, name):
    desk.run(1)
    assert desk.provision(name, subnet="first").outcome == "created"


@pytest.mark.parametrize("change", [add_subnet, provision])
def test_a_store_that_was_resumed_from_memory_replaces_no_newer_export(tmp_path, change):
    """It is in the same term, and its log has grown past the export's index."""
    desk = Desk(rows(hosts=[host_row("hv")]))
    desk.join("hv")
    desk.settle()
    add_subnet(desk, "first")
    snapshot.write(desk.world, memory := io.BytesIO())
    export(desk, out := tmp_path / "out")
    change(desk, "lost")
    newer = export(desk, out)
    resumed = Desk(order=False)
    resumed.world, resumed.now = snapshot.read(io.BytesIO(memory.getvalue())), desk.now + 60
    while resumed.world.state.index < newer.index:
        resumed.decide(requests.RollCall())
    with pytest.raises(Refused, match="this store has lost"):
        export(resumed, out)
    desk.restart()
    change(desk, "later")
    export(desk, out)


def test_a_store_replaces_an_export_that_is_older_than_its_recent_changes(tmp_path, monkeypatch):
    monkeypatch.setattr(archive, "MOST_RECENT", 2)
    desk = Desk()
    for count in range(5):
        export(desk, tmp_path / "out")
        for _ in range(count):
            desk.decide(requests.RollCall())


@pytest.mark.parametrize("theirs", [vm("theirs", "hv"), rows(subnets=[{"subnet": "theirs", "cidr": "10.9.0.0/24"}])])
def test_nor_does_a_backup_that_only_its_hosts_names_tie_to_a_small_cloud(tmp_path, theirs):
    first = Desk()
    first.join("hv", vm("ours", "hv"))
    first.state.store, first.state.epoch.generation = "first", 12
    export(first, out := tmp_path / "out")
    desk = Desk(merged(rows(hosts=[host_row("hv")]), theirs))
    desk.join("hv", vm("ours", "hv"))
    desk.settle()
    with pytest.raises(Refused, match="have yet to show") as refusal:
        export(desk, out)
    assert "--trust-backup" in refusal.value.next_step
    order = requests.Rebuild(generation=desk.world.state.epoch.signed, backup="b", parts=1, trust=True)
    desk.commit(entries.Begin("trust", "operator", order))
    export(desk, out)
