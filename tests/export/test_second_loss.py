"""A store that is rebuilt from an export, or has trimmed or aged its history, refuses what the first one refused."""

import io
from contextlib import nullcontext

import pytest

from rollcall.backup import read_backup
from rollcall.export.archive import Archive, unpack
from rollcall.export.files import write_jsonl, write_spreadsheet
from rollcall.export.sqlite import write_sqlite
from rollcall.model import blocks, requests
from rollcall.model.errors import Refused
from rollcall.replica.rules.grants import owners
from rollcall.replica.store import archive
from tests.ledger.desk import merged, rows, vm
from tests.ledger.plain import SUBNET, cloud, guest, listed, refusal, uuid
from tests.standby.nights import Nights

VOLUME = rows(volumes=[{"volume": "data", "host": "st"}])
USER = rows(
    vms=[{"vm": "db", "host": "a", "project": "acme ltd", "power": "running"}],
    attachments=[{"volume": "data", "vm": "db", "host": "a"}],
)
WRITERS = {
    "csv": unpack,
    "jsonl": lambda chunks, out: write_jsonl(Archive(chunks), out),
    "spreadsheet": lambda chunks, out: write_spreadsheet(Archive(chunks), out),
}


def streamed(desk):
    archive.write(desk.world, stream := io.BytesIO())
    return [stream.getvalue()]


def export(desk, out, form="csv"):
    WRITERS[form](streamed(desk), out)


def from_its_export(desk, out, **held):
    export(desk, out)
    return cloud(blocks.decode(read_backup([out]).blocks), places={}, **held)


def test_a_disk_that_is_known_by_its_path_keeps_its_volume(tmp_path):
    disk = {"volume": uuid(9), "vm": "db", "host": "a", "source": "pool/disk", "made_up": "volume"}
    held = {"a": USER | rows(attachments=[disk]), "st": VOLUME}
    desk = cloud(merged(USER, rows(volumes=[{"volume": "data", "host": "st", "source": "pool/disk"}])), **held)
    for name in ("first", "second"):
        desk = from_its_export(desk, tmp_path / name, **held)
        assert desk.read("attachment", "db", "data") == "live"
        assert refusal(desk, volume="data")


def test_a_likeness_lasts_until_it_is_matched(tmp_path):
    desk = cloud(listed(17, id="i-17"), a=guest(17, "a"))
    for name in ("first", "second"):
        desk = from_its_export(desk, tmp_path / name, a=guest(17, "a"))
        desk.decide(requests.Release())
        assert desk.read("vm", "i-17").startswith("unknown")
        assert refusal(desk, ip="10.0.0.17")
    desk.decide(requests.Match())
    for each in (desk, from_its_export(desk, tmp_path / "matched", a=guest(17, "a"))):
        assert (each.read("vm", "i-17"), each.read("port", "port-17")) == ("live", "live")


def only_its_id(desk, _):
    desk.report("a", removed=USER, passed=rows(vms=[{"vm": "db"}]))
    return desk


def trimmed(desk, _):
    desk.report("a", removed=USER, why="deleted")
    for _ in range(2):
        desk.run(1)
        desk.roll_call()
        desk.forget(desk.state.index)
    return desk


def exported_twice(desk, folder):
    desk = from_its_export(trimmed(desk, folder), folder / "first", st=VOLUME)
    return from_its_export(desk, folder / "second", st=VOLUME)


@pytest.mark.parametrize("loss", [only_its_id, trimmed, exported_twice])
def test_a_volume_stays_its_last_vms_projects(tmp_path, loss):
    desk = loss(cloud({}, a=USER, st=VOLUME), tmp_path)
    assert owners.of_volume(desk.world, "data") == ["acme ltd"]
    if loss is not only_its_id:
        assert refusal(desk, "one", volume="data", project="rival") == "volume-of-other-project"
        assert refusal(desk, "two", volume="data", project="acme ltd") == ""


def test_a_standby_remembers_the_owner_for_as_long_as_the_volume():
    desk = Nights(USER, VOLUME, hosts=("a", "st"))
    desk.join("a", USER)
    desk.join("st", VOLUME)
    desk.roll_call()
    desk.report("a", removed=USER, why="deleted")
    desk.roll_call()
    desk.nights(4, VOLUME)
    assert owners.of_volume(desk.world, "data") == ["acme ltd"]
    desk.report("st", removed=VOLUME, why="deleted")
    desk.roll_call()
    desk.nights(4)
    assert not desk.world.claims.find("vms", ("db",))


@pytest.mark.parametrize("form", WRITERS)
@pytest.mark.parametrize("backup", [{}, vm("web", "a", ip="10.0.0.6", subnet=SUBNET)], ids=["new", "moved"])
@pytest.mark.parametrize("is_dark", [True, False])
def test_another_store_replaces_an_export_only_if_it_has_all_its_rows(tmp_path, form, backup, is_dark):
    held = {"c": vm("web", "c", ip="10.0.0.6", subnet=SUBNET)}
    backup = merged(backup, rows(hosts=[{"host": "c", "kind": "hypervisor", "rack": "r1"}]))
    export(cloud(backup, **held), out := tmp_path / "out", form)
    second = cloud(backup, **({} if is_dark else held))
    second.state.store, second.state.epoch.generation = "another", 200
    with pytest.raises(Refused, match=r"'web' in vms\.") if is_dark else nullcontext():
        export(second, out, form)


@pytest.mark.parametrize("is_dark", [True, False])
def test_so_does_a_sqlite_export_of_another_store(tmp_path, is_dark):
    backup, held = rows(hosts=[{"host": "c", "kind": "hypervisor", "rack": "r1"}]), {"c": vm("web", "c")}
    write_sqlite(Archive(streamed(cloud(backup, **held))), out := tmp_path / "out.db")
    second = cloud(backup, **({} if is_dark else held))
    second.state.store, second.state.epoch.generation = "another", 200
    with pytest.raises(Refused, match="'web' in vms") if is_dark else nullcontext():
        write_sqlite(Archive(streamed(second)), out)
