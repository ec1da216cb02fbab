"""The store's side of an export, against the same ledger read one resource at a time."""

import csv
import io
import tarfile
from random import Random

import pytest
import zstandard

from rollcall.model.requests import Ref
from rollcall.replica.queries import readings
from rollcall.replica.store import archive
from tests.export.sample import NASTY
from tests.ledger.desk import Desk, host_row, rows


def exported(desk):
    """Read as a program would that knows only that it is a tar.zst."""
    archive.write(desk.world, out := io.BytesIO())
    with tarfile.open(fileobj=zstandard.ZstdDecompressor().stream_reader(out.getvalue()), mode="r|") as tar:
        return {member.name: tar.extractfile(member).read().decode() for member in tar}


def records(text):
    return list(csv.DictReader(io.StringIO(text, newline="")))


def cloud(reported, listed):
    desk = Desk(rows(hosts=[host_row("hv1")], vms=listed))
    desk.join("hv1", rows(vms=reported))
    desk.settle()
    return desk


@pytest.mark.parametrize("slice_rows", [1, 7, 1 << 15])
def test_every_row_says_what_a_read_says_however_the_table_is_sliced(monkeypatch, slice_rows):
    monkeypatch.setattr(archive, "SLICE_ROWS", slice_rows)
    random, texts = Random(slice_rows), [*NASTY, "plain", "", "ends,", '"', "a\rb"]

    def vm(number, *attributes):
        own = {name: random.choice(texts) for name in ("name", "project", *random.sample(attributes, 2))}
        return {"vm": f"v{number}", "host": "hv1", "power": "running"} | own

    reported = [
        vm(n, "a", 'b,"', "c\n") | {"unseen": random.choice(["", "project", "name project"])} for n in range(60)
    ]
    desk = cloud(reported, [vm(n, "a", "d", "é") for n in range(30, 90)])
    found = records(exported(desk)["vms.csv"])
    assert sorted(row["vm"] for row in found) == sorted(f"v{n}" for n in range(90))
    for row in found:
        reading = readings.read(desk.world, Ref(kind="vm", id=row["vm"]))
        said = reading.fields | {"state": reading.state, "reason": reading.reason, "source": reading.source}
        shown = {name: text for name, text in row.items() if text and name not in ("report", "from_backup")}
        assert shown == {name: text for name, text in said.items() if text}


@pytest.mark.parametrize("names", [("old", "new"), ("new", "old")])
def test_a_vm_that_the_backup_lacks_borrows_nothing_from_one_that_it_has(names):
    reported = [{"vm": name, "host": "hv1", "unseen": "project"} for name in names]
    files = exported(cloud(reported, [{"vm": "old", "host": "hv1", "project": "p"}]))
    found = {row["vm"]: (row["project"], row["from_backup"]) for row in records(files["vms.csv"])}
    assert found == {"old": ("p", "project"), "new": ("", "")}


def test_only_the_values_that_need_quotes_have_them():
    reported = [{"vm": "a", "host": "hv1", "name": 'x,"y'}, {"vm": "b", "host": "hv1", "name": "plain"}]
    lines = sorted(exported(cloud(reported, []))["vms.csv"].splitlines())
    assert [line.partition("live")[0] for line in lines[:2]] == ['a,hv1,"x,""y",,,,,', "b,hv1,plain,,,,,"]


def test_the_backups_attributes_are_named_as_its_own_whether_or_not_the_vm_is_reported():
    listed = [{"vm": name, "host": "hv1", "labels": name} for name in ("here", "gone")]
    found = records(exported(cloud([{"vm": "here", "host": "hv1"}], listed))["vms.csv"])
    assert {(row["labels"], row["from_backup"]) for row in found} == {("here", "labels"), ("gone", "labels")}
