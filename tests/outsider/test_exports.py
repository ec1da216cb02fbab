"""Every format of export holds what the CSV files do."""

import contextlib
import csv
import json
import sqlite3
import subprocess

import pytest

from tests.export.conftest import postgres_bin, postgres_url  # noqa: F401
from tests.outsider.cloud import Cloud, slow
from tests.outsider.estate import KEYS, read_lines
from tests.outsider.test_bulk import PATIENCE, SIZES, SUBNETS, Model

pytestmark = slow


@pytest.fixture(scope="module")
def cloud(tmp_path_factory):
    model = Model(33)
    for host, count in SIZES.items():
        model.grow(host, count // 2)
    backup = model.whole()
    backup["ips"] = [cells | {"host": ""} for cells in backup["ips"]]
    backup["vms"] = [cells | {"labels": "back\\slash\t\\N \\."} for cells in backup["vms"]]
    model.churn("few")
    with Cloud(tmp_path_factory.mktemp("exports"), **PATIENCE) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({host: ("hypervisor", model.tables(host)) for host in SIZES})
        cloud.rebuild(backup | {"subnets": SUBNETS})
        cloud.cli("call")
        yield cloud


def plain(rows):
    """As text, with the attributes among the other columns, and without what is empty."""
    flat = ({k: v for k, v in cells.items() if k != "attributes"} | (cells.get("attributes") or {}) for cells in rows)
    spelt = ({k: v if isinstance(v, str) else json.dumps(v) for k, v in r.items() if v not in ("", None)} for r in flat)
    return sorted(sorted(cells.items()) for cells in spelt)


def agrees(cloud, rows_of, spelling=lambda text: text):
    exported = cloud.export(0)
    assert len(exported["vms"]) > 30_000
    for table in KEYS:
        assert plain(rows_of(table)) == plain({k: spelling(v) for k, v in cells} for cells in exported[table]), table


def test_json_lines(cloud):
    cloud.cli("export", "--format", "jsonl", "--out", "lines")
    agrees(cloud, lambda table: read_lines(cloud.folder / f"lines/{table}.jsonl"))


def test_spreadsheets(cloud):
    def rows_of(table):
        with (cloud.folder / f"sheets/{table}.csv").open(newline="", encoding="utf-8-sig") as file:
            return list(csv.DictReader(file))

    cloud.cli("export", "--format", "spreadsheet", "--out", "sheets")
    agrees(cloud, rows_of, lambda text: "'" * text.startswith(tuple("=+-@\t\r\n")) + text)


def test_sqlite(cloud):
    def rows_of(table):
        for cells in map(dict, database.execute(f"SELECT * FROM {table}")):
            flags = {name: bool(cells[name]) for name in ("shared", "multiattach") if cells.get(name) is not None}
            yield cells | flags | {"attributes": json.loads(cells["attributes"] or "{}")}

    cloud.cli("export", "--format", "sqlite", "--out", "cloud.db")
    with contextlib.closing(sqlite3.connect(cloud.folder / "cloud.db")) as database:
        database.row_factory = sqlite3.Row
        agrees(cloud, rows_of)


@pytest.mark.parametrize("way", ["direct", "script"])
def test_postgres(cloud, postgres_bin, postgres_url, way):  # noqa: F811
    def psql(*arguments):
        return subprocess.check_output([postgres_bin / "psql", "-XAtq", "-vON_ERROR_STOP=1", postgres_url, *arguments])

    def rows_of(table):
        return map(json.loads, psql("-c", f"SELECT to_jsonb(t) FROM {way}.{table} t").splitlines())

    if way == "direct":
        cloud.cli("export", "--format", "postgres", "--schema", way, "--url", postgres_url)
    else:
        cloud.cli("export", "--format", "postgres", "--schema", way, "--out", "cloud.sql")
        psql("-f", cloud.folder / "cloud.sql")
    agrees(cloud, rows_of)
