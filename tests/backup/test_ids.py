"""A stray space around an id must not make a second thing of it."""

import pytest

from rollcall.backup import read_backup
from rollcall.client.rebuild import read_roster
from rollcall.export.archive import unpack
from rollcall.model.blocks import decode
from rollcall.model.errors import BadInput
from tests.backup.test_files import save
from tests.drill.handmade import backup_of, cloud, drill, guest, read
from tests.export import sample

# Each <…> is an id.
TABLES = {
    "hosts": "host,kind,rack\n<hv1>,hypervisor,<r1>\n",
    "subnets": "subnet,network,cidr,racks,registrar\n<s>,<net>,10.0.0.0/24,r1,<sw>\n",
    "vms": "vm,host,name,project\n<web>,<hv1>, web ,<shop>\n",
    "ports": "port,host,vm,network,mac\n<p>,<hv1>,<web>,<net>,<fa:16:3e:00:00:01>\n",
    "ips": "subnet,ip,port,host\n<s>,10.0.0.5,<p>,<NULL>\n",
    "volumes": "volume,host,project,backend_id\n<disk>,<st>,<shop>,<disk-2>\n",
    "attachments": "volume,vm,host\n<disk>,<web>,<hv1>\n",
}


def spaced(text, before="", after=""):
    return text.replace("<", before).replace(">", after)


@pytest.mark.parametrize(
    ("before", "after"),
    [("", " "), ("  ", ""), ("\t", "\xa0"), ("\ufeff", "\u200b"), ('"', '\n"'), ("\x1b[01;31m\x1b[K", "\x1b[m")],
)
@pytest.mark.parametrize("table", TABLES)
def test_spaces_around_ids_give_the_clean_files_rows(tmp_path, table, before, after):
    clean = {name: spaced(text) for name, text in TABLES.items()}
    backup = read_backup([save(tmp_path / "a", **clean | {table: spaced(TABLES[table], before, after)})])
    assert backup.id == read_backup([save(tmp_path / "b", **clean)]).id
    assert any(note.startswith(f"{table}.csv: dropped spaces around") for note in backup.notes)
    assert decode(backup.blocks)["vms"][0][2] == " web "


@pytest.mark.parametrize(
    ("id", "is_noted"), [("12.0", True), ("1.23457E+11", True), ("12", False), ("10.0.0.0", False)]
)
def test_an_id_that_was_saved_as_a_number_is_kept_and_noted(tmp_path, id, is_noted):
    backup = read_backup([save(tmp_path, attachments=f"volume,vm,host\ndisk,{id},a\n")])
    assert decode(backup.blocks)["attachments"][0][1] == id
    assert any("vm looks like a number" in note for note in backup.notes) == is_noted


def test_a_roster_has_one_host_for_one_name(tmp_path):
    (path := tmp_path / "roster.csv").write_text("host,kind,rack\nhv1 ,hypervisor,r1\xa0\n", "utf-8")
    assert [(host["host"], host["rack"]) for host in read_roster(path).hosts] == [("hv1", "r1")]


def test_spaces_alone_are_no_id(tmp_path):
    with pytest.raises(BadInput, match="line 2: vm: it is empty"):
        read_backup([save(tmp_path, attachments="volume,vm\ndisk,\xa0\n")])


def test_an_export_keeps_ids_as_the_machines_spelled_them(tmp_path):
    unpack([sample.archive(sample.tables() | {"vms": [sample.live(vm="a"), sample.live(vm="a ")]})], tmp_path / "out")
    assert [row[0] for row in decode(read_backup([tmp_path / "out"]).blocks)["vms"]] == ["a", "a "]


def test_a_drill_keeps_spaces_that_its_machines_have_too(tmp_path):
    live = cloud()
    for table, rows in guest("vm-a ", "hv-b", "10.0.0.77").items():
        live[table] += rows
    out = drill(tmp_path, [read(2, "spaced", vm="vm-a ")], live=live, backup=backup_of(live))
    assert out.history["spaced"]["state"] == "live"
    assert "vm-a " in [row["vm"] for row in out.table("backup-as-read/vms")]
