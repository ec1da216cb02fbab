import csv
import io
import json
import resource
import sqlite3
import subprocess
import threading
import uuid
from contextlib import closing, nullcontext
from itertools import chain
from types import SimpleNamespace

import pytest
import typer
import zstandard
from typer.testing import CliRunner

from rollcall.backup import read_backup
from rollcall.cli import export as command
from rollcall.export import files, postgres, unpack
from rollcall.export.archive import Archive
from rollcall.export.sqlite import write_sqlite
from rollcall.export.tables import tables_of
from rollcall.export.threads import read_ahead
from rollcall.model.errors import BadInput, Refused, RollcallError, Unavailable
from tests.export import sample
from tests.export.sample import NASTY, ODD_ATTRIBUTE, live


def arriving(content=None):
    return Archive([sample.archive(content)])


def test_json_lines_are_typed_and_exact(tmp_path):
    files.write_jsonl(arriving(), tmp_path / "out")
    vms = [json.loads(line) for line in (tmp_path / "out/vms.jsonl").read_bytes().splitlines()]
    assert [vm["name"] for vm in vms[: len(NASTY)]] == NASTY
    assert vms[0] == {
        "vm": "v0",
        "host": "hv1",
        "name": "=1+1",
        "project": "007",
        "vcpus": 2,
        "ram_mb": 512,
        "power": None,
        "state": "live",
        "reason": None,
        "source": "agent:hv1",
        "report": "1.1@7",
        "from_backup": "project",
        "attributes": {ODD_ATTRIBUTE: "=2", "Name": "other"},
    }
    assert json.loads((tmp_path / "out/volumes.jsonl").read_bytes().splitlines()[0])["multiattach"] is True


def test_no_spreadsheet_cell_is_a_formula_and_the_result_is_no_backup(tmp_path):
    files.write_spreadsheet(arriving(), tmp_path / "out")
    with (tmp_path / "out/vms.csv").open(encoding="utf-8-sig", newline="") as file:
        rows = list(csv.DictReader(file))
    assert [row["name"] for row in rows[: len(NASTY)]] == [
        "'=1+1",
        "'+x",
        "'-x",
        "'@x",
        "'); DROP TABLE vms;' --",
        *NASTY[5:],
    ]
    assert rows[0]["'=a\"; DROP TABLE vms;' --%s"] == "'=2"
    with pytest.raises(BadInput, match="for spreadsheets"):
        read_backup([tmp_path / "out"])
    unpack([sample.archive()], tmp_path / "exact")
    with pytest.raises(BadInput, match="another format"):
        files.write_spreadsheet(arriving(), tmp_path / "exact")


@pytest.fixture(params=["sqlite", "postgres-url", "postgres-script"])
def database(request, tmp_path):
    """A function that loads an export, and one that runs SQL on the result."""
    if request.param == "sqlite":

        def query(sql):
            with closing(sqlite3.connect(tmp_path / "out.db")) as connection:
                return connection.execute(sql).fetchall()

        return lambda export: write_sqlite(export, tmp_path / "out.db"), query
    psycopg = pytest.importorskip("psycopg")
    url, schema = request.getfixturevalue("postgres_url"), f"s{uuid.uuid4().hex}"

    def run_script(export):
        postgres.write_script(export, tmp_path / "out.sql", schema)
        psql = [request.getfixturevalue("postgres_bin") / "psql", "-X", "-f", tmp_path / "out.sql", url]
        if (done := subprocess.run(psql, capture_output=True, text=True)).returncode:
            raise RollcallError("live twice" if "unique" in done.stderr or "check" in done.stderr else done.stderr)

    def query(sql):
        with psycopg.connect(url, options=f"-c search_path={schema}") as connection:
            return connection.execute(sql).fetchall()

    return run_script if request.param == "postgres-script" else lambda export: postgres.load(
        export, url, schema
    ), query


def test_sql_holds_every_row_with_its_provenance(database):
    load, query = database
    load(arriving())
    names = dict(query("SELECT vm, name FROM vms"))
    assert [names[f"v{n}"] for n in range(len(NASTY))] == NASTY
    for table, rows in sample.tables().items():
        assert query(f"SELECT count(*) FROM {table}") == [(len(rows),)]
    [(*fields, attributes)] = query(
        "SELECT project, vcpus, source, report, from_backup, CAST(attributes AS text) FROM vms WHERE vm = 'v0'"
    )
    assert fields == ["007", 2, "agent:hv1", "1.1@7", "project"]
    assert json.loads(attributes) == {ODD_ATTRIBUTE: "=2", "Name": "other"}
    assert query("SELECT vm FROM ports ORDER BY port") == [("NULL",), (None,)]
    assert query("SELECT log_index, generation, ips_rows FROM manifest") == [(9, 12, 5)]


def test_an_empty_cloud_loads(database):
    load, query = database
    load(arriving({table: [] for table in sample.tables()} | {"scopes": [{"scope": "cloud", "state": "blocked"}]}))
    assert query("SELECT count(*) FROM vms") == [(0,)]


@pytest.mark.parametrize(
    ("table", "row"),
    [
        ("vms", live(vm="v1", host="hv2")),
        ("ports", live(port="p1", host="hv2")),
        ("ips", live(subnet="a", ip="10.0.0.5", port="p9", shared="false")),
        ("ips", live(subnet="a", ip="10.0.0.5", port="p9", shared="true")),
        ("ips", live(subnet="a", ip="10.0.0.9", port="p1", shared="true")),
        ("attachments", live(volume="one", vm="v2")),
        ("attachments", live(volume="many", vm="v1")),
    ],
)
def test_something_live_twice_fails_the_whole_load(database, table, row):
    load, query = database
    content = sample.tables()
    content[table].append(row)
    with pytest.raises(RollcallError, match="live twice"):
        load(arriving(content))
    with pytest.raises(Exception, match=r"no such table|does not exist"):
        query("SELECT * FROM hosts")


def test_ids_of_any_length_load(database):
    load, query = database
    content, long = sample.tables(), "".join(chr(0x4E00 + n * 7919 % 20_000) for n in range(1500))
    for id in (f"{long}1", f"{long}2"):
        content["vms"].append(live(vm=id, host="hv2"))
        content["attachments"].append(live(volume=id, vm=id))
    load(arriving(content))
    assert query("SELECT count(*) FROM vms") == [(len(content["vms"]),)]


def test_postgres_tables_are_never_replaced(postgres_url):
    pytest.importorskip("psycopg")
    postgres.load(arriving(), postgres_url, "public")
    with pytest.raises(Refused, match="already exists"):
        postgres.load(arriving(), postgres_url, "public")
    with pytest.raises(BadInput, match="lower-case"):
        postgres.load(arriving(), postgres_url, 'a"b')
    with pytest.raises(BadInput) as refusal:
        postgres.load(arriving(), "user:secret@host", "public")
    assert "secret" not in refusal.value.message


def test_only_an_earlier_export_file_is_replaced(tmp_path):
    for _ in range(2):
        write_sqlite(arriving(), tmp_path / "ours.db")
        postgres.write_script(arriving(), tmp_path / "ours.sql", "rollcall")
    with closing(sqlite3.connect(tmp_path / "mine.db")) as connection:
        connection.execute("CREATE TABLE mine (a)")
    (tmp_path / "dump.sql").write_text("-- the only dump")
    with pytest.raises(BadInput, match="not an export"):
        write_sqlite(arriving(), tmp_path / "mine.db")
    with pytest.raises(BadInput, match="not an export"):
        postgres.write_script(arriving(), tmp_path / "dump.sql", "rollcall")


@pytest.mark.parametrize(
    ("form", "written"),
    [("csv", "vms.csv"), ("spreadsheet", "vms.csv"), ("jsonl", "vms.jsonl"), ("sqlite", ""), ("postgres", "")],
)
def test_the_command_writes_each_format(tmp_path, monkeypatch, form, written):
    result = run_command(monkeypatch, "--format", form, "--out", str(tmp_path / "out"), "--json")
    assert json.loads(result.stdout)["index"] == 9
    assert b"=1+1" in (tmp_path / "out" / written).read_bytes()
    assert isinstance(run_command(monkeypatch, "--format", form).exception, BadInput)


def test_the_command_hands_the_export_and_the_dumps_to_the_repair(tmp_path, monkeypatch):
    def write_from(inputs, export, out, delete, isolated, lock_all):
        dumps, northbound = inputs
        assert (str(delete), isolated, lock_all, northbound) == (__file__, ["hv2", "hv3"], True, None)
        return {"given": len(dumps), "bytes": len((export() / "vms.csv").read_bytes())}

    monkeypatch.setattr("rollcall.openstack.repair.steps.write_from", write_from)
    monkeypatch.setattr("rollcall.openstack.repair.inputs.reading", lambda *files: nullcontext(files))
    monkeypatch.setattr("rollcall.client.rereading.Rereading", lambda *_: SimpleNamespace(wait=bool, covers=bool))
    dumps = ["--dump", __file__] * 2 + ["--delete", __file__, "--isolated", "hv2", "--isolated=hv3", "--lock-all"]
    result = run_command(monkeypatch, "--format", "openstack", "--out", str(tmp_path), *dumps, "--json")
    assert json.loads(result.stdout)["repair"] == {"given": 2, "bytes": len(sample.members()["vms.csv"])}


def run_command(monkeypatch, *arguments):
    monkeypatch.setattr(command, "connect", lambda config: SimpleNamespace(export=lambda: [sample.archive()]))
    (app := typer.Typer()).command()(command.export)
    return CliRunner().invoke(app, arguments)


@pytest.mark.parametrize("room", [100_000, 400_000, 1_000_000, 2_000_000])
def test_sqlite_with_too_little_room_says_so_and_writes_nothing(tmp_path, room):
    content = sample.tables()
    content["vms"] += [live(vm=f"{number:0100}", host="hv1") for number in range(10_000)]
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (room, before[1]))
    try:
        with pytest.raises(BadInput, match="cannot write"):
            write_sqlite(arriving(content), tmp_path / "odd ?name#%41.db")
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, before)
    assert not list(tmp_path.iterdir())
    write_sqlite(arriving(content), tmp_path / "odd ?name#%41.db")
    with closing(sqlite3.connect(tmp_path / "odd ?name#%41.db")) as database:
        assert database.execute("SELECT count(*) FROM vms").fetchall() == [(len(content["vms"]),)]


@pytest.mark.parametrize("size", [1, 2, 3, 50, 333])
def test_a_table_is_cut_only_between_rows(monkeypatch, size):
    content = sample.tables()
    content["vms"] += [live(vm=f"\ufeff{name}", name=f'"\n{name}\r\n"') | {'a\n"b': name} for name in NASTY]
    monkeypatch.setattr("rollcall.export.tables.BATCH_BYTES", size)
    tables = tables_of(arriving(content))
    found = {table.name: list(chain(*table.convert(lambda batch: batch.to_pylist()))) for table in tables}
    assert found["vms"] == list(csv.DictReader(io.StringIO(sample.members(content)["vms.csv"].decode(), newline="")))


def broken_streams():
    """Each goes wrong only after rows have been converted."""
    members, whole = sample.members(), sample.archive()
    plain = sample.tar(members)
    checked = zstandard.ZstdCompressor(write_checksum=True).compress(plain)

    def cut_connection():
        yield whole[:-1]
        raise Unavailable("the export broke off")

    yield read_ahead(cut_connection())
    yield [checked[:-1] + bytes([checked[-1] ^ 1])]
    for text in (b"10.0.0.9", b"epoch.txt", b'"generation"'):
        yield [zstandard.compress(plain[: plain.index(text) + 3])]


def test_a_stream_that_breaks_late_leaves_nothing_in_a_database(database):
    load, query = database
    for chunks in broken_streams():
        with pytest.raises(Unavailable, match="broke off"):
            load(Archive(chunks))
    with pytest.raises(BadInput, match="format 2"):
        newer = sample.members() | {"manifest.json": b'{"format": 2, "index": 1, "generation": 1}'}
        load(Archive([zstandard.compress(sample.tar(newer))]))
    with pytest.raises(Exception, match=r"no such table|does not exist"):
        query("SELECT * FROM hosts")


@pytest.mark.parametrize("write", [files.write_jsonl, files.write_spreadsheet])
def test_a_stream_that_breaks_late_leaves_no_files(tmp_path, write):
    for chunks in broken_streams():
        with pytest.raises(Unavailable, match="broke off"):
            write(Archive(chunks), tmp_path / "out")
    assert not list(tmp_path.iterdir())


def test_the_store_never_waits_for_a_slow_reader():
    sent = threading.Event()

    def chunks():
        yield from (bytes([n]) for n in range(100))
        sent.set()

    ahead = read_ahead(chunks())
    assert next(ahead) == bytes(1) and sent.wait(30)
    assert b"".join(ahead) == bytes(range(1, 100))


def test_postgres_loads_where_transactions_are_serializable(postgres_url):
    psycopg = pytest.importorskip("psycopg")
    postgres.load(arriving(), f"{postgres_url}&options=-c%20default_transaction_isolation%3Dserializable", "strict")
    with psycopg.connect(postgres_url) as connection:
        assert connection.execute("SELECT count(*) FROM strict.vms").fetchall() == [(len(sample.tables()["vms"]),)]
