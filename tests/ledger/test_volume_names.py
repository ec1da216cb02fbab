"""A volume that storage knows by the backup's `backend_id` is one volume."""

import csv
import io
import tarfile
from functools import partial

import pytest
import zstandard

from rollcall.model import blocks, requests
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.queries import diff
from rollcall.replica.store import archive
from tests.ledger.desk import KEY, Desk, host_row, rows, vm
from tests.ledger.test_addresses import WIDE, items, refusal
from tests.ledger.test_model import everything

HOSTS = [host_row(host) for host in ("a", "b", "st")]
BACKUP = rows(hosts=HOSTS, subnets=[WIDE], volumes=[{"volume": "data", "host": "st", "backend_id": "image"}])


def stored(*clients, volumes=("image",)):
    exports = [{"volume": "image", "host": "st", "client": client} for client in clients]
    return rows(volumes=[{"volume": volume, "host": "st"} for volume in volumes], exports=exports)


def cloud(late=False, **reports):
    """With `late`, the reports are judged before the backup comes."""
    desk, parts = Desk(order=False), blocks.encode(BACKUP)
    signed = sign(Generation(100, desk.world.state.store, 0), KEY)
    desk.commit(entries.Begin("order", "operator", requests.Rebuild(generation=signed, backup="b", parts=1)))
    steps = [partial(desk.join, host, reports.get(host, {})) for host in ("a", "b", "st")]
    steps.insert(len(steps) * late, partial(desk.commit, entries.BackupPart("b", 0, *parts)))
    for step in steps:
        step()
    desk.decide(requests.Roster(hosts=HOSTS))
    desk.settle()
    return desk


def exported(desk, table):
    archive.write(desk.world, file := io.BytesIO())
    file.seek(0)
    with tarfile.open(fileobj=zstandard.ZstdDecompressor().stream_reader(file), mode="r|") as tar:
        member = next(member for member in tar if member.name == f"{table}.csv")
        return [
            (row["volume"], row["state"])
            for row in csv.DictReader(io.StringIO(tar.extractfile(member).read().decode()))
        ]


@pytest.mark.parametrize("clients", [(), ("a",)])
@pytest.mark.parametrize("attached_as", ["data", "image"])
def test_it_reads_and_is_exported_as_one_and_goes_to_no_second_vm(attached_as, clients):
    desk = cloud(a=vm("v", "a", "stopped", volume=attached_as), st=stored(*clients))
    for name in ("data", "image"):
        assert (desk.read("volume", name), desk.read("attachment", "v", name)) == ("live", "live")
        assert refusal(desk, volume=name) == "volume-taken"
    assert exported(desk, "volumes") == exported(desk, "attachments") == [("data", "live")]
    assert (diff.diff(desk.world, "", 10).totals["volume"], items(desk)) == ({}, [])


def test_a_free_one_is_ordered_by_the_id_that_storage_knows_and_given_once():
    desk = cloud(st=stored())
    desk.ask("first", volume="data")
    desk.run(1, obey=False)
    assert [task.order.resource for task in desk.source("st").tasks] == ["image"]
    assert refusal(desk, volume="image") == "volume-taken"
    assert exported(desk, "attachments") == [("data", "live")]


@pytest.mark.parametrize("late", [False, True])
def test_two_vms_that_have_it_under_different_ids_are_one_conflict(late):
    second = vm("w", "b", volume="image")
    desk = cloud(late, a=vm("v", "a", volume="data"), b=second, st=stored())
    for _ in range(2):
        assert {desk.read("volume", "image"), desk.read("attachment", "v", "data")} == {"unknown conflict"}
        assert [item.id for item in items(desk)] == ["conflict:volume data"]
        assert everything(desk.world)[0]["volumes", ("data",)] == ("unknown", "conflict")
        desk.restart()
    desk.report("b", removed=second, why="deleted")
    assert (desk.read("volume", "data"), items(desk)) == ("live", [])


def test_two_images_for_one_volume_are_a_conflict():
    desk = cloud(st=stored(volumes=("image", "data")))
    assert (desk.read("volume", "data"), refusal(desk, volume="image")) == ("unknown conflict", "volume-unknown")
