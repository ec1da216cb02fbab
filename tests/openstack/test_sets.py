"""Statements that make many changes leave the tables that one statement for each change would."""

import gzip
import random
import re
import sqlite3
from contextlib import closing

import pytest

from rollcall.openstack.repair import sets
from rollcall.openstack.repair.sql import Raw, Script, Writer
from tests.openstack.samples import DATA

SCHEMA = """
PRAGMA foreign_keys = ON;
CREATE VIEW DUAL AS SELECT 1;
CREATE TABLE ports (id TEXT PRIMARY KEY, name TEXT);
CREATE TABLE ipallocations (
    id INTEGER PRIMARY KEY AUTOINCREMENT, ip_address TEXT, subnet_id TEXT, port_id REFERENCES ports ON DELETE CASCADE,
    note TEXT, UNIQUE (ip_address, subnet_id)
);
CREATE TABLE floatingips (id INTEGER PRIMARY KEY AUTOINCREMENT, port_id REFERENCES ports, note TEXT);
"""


def draw(choose):
    port, other, ip, subnet, note = choose("abcdef"), choose("abcdef"), choose("1234"), choose("st"), choose("x'yz")
    address, table = {"ip_address": ip, "subnet_id": subnet}, choose(["ipallocations", "floatingips"])
    changes = [
        *[lambda sql: sql.insert("ports", {"id": port, "name": note})] * 3,
        *[lambda sql: sql.insert("ipallocations", address | {"port_id": port})] * 3,
        lambda sql: sql.insert("ports", {"id": port}, unless={"id": port}),
        lambda sql: sql.insert("ipallocations", address | {"note": note}),
        lambda sql: sql.insert("floatingips", {"port_id": port}),
        lambda sql: sql.insert(table, {"note": sql.select("ports", "name", {"id": port})}),
        lambda sql: sql.update("ports", {"id": port}, {"name": note}),
        lambda sql: sql.update("ports", {"id": port}, {"name": Raw("name || '+'")}),
        lambda sql: sql.update("ipallocations", address, {"port_id": port, "note": note}),
        lambda sql: sql.update("ipallocations", address, {"ip_address": "1"}),
        lambda sql: sql.update(table, {"port_id": port}, {"port_id": other}),
        lambda sql: sql.update(table, {"port_id": [port, other]}, {"note": note}),
        lambda sql: sql.delete("ipallocations", address),
        lambda sql: sql.delete(table, {"port_id": port}),
        lambda sql: sql.delete("ports", {"id": port}),
    ]
    return choose(changes)


def apply(database, changes, **options):
    sql = Writer(Script(**options), "main")
    for change in changes:
        change(sql)
    database.executescript("\n".join(sql.script.lines))
    return len(sql.script.lines)


@pytest.mark.parametrize("most", [3, 50])
def test_random_changes_have_the_same_result_in_sets(monkeypatch, most):
    monkeypatch.setattr(sets, "MAX_ROWS", most)
    saved = 0
    for seed in range(300):
        choose, possible = random.Random(seed).choice, []
        with closing(sqlite3.connect(":memory:")) as singly, closing(sqlite3.connect(":memory:")) as together:
            singly.executescript(SCHEMA)
            together.executescript(SCHEMA)
            for change in (draw(choose) for _ in range(80)):
                try:
                    apply(singly, [change])
                except sqlite3.IntegrityError:
                    continue
                possible.append(change)
            saved += len(possible) - apply(together, possible)
            rows = [{line for line in each.iterdump() if line.startswith("INSERT")} for each in (singly, together)]
            assert rows[0] == rows[1], seed
    assert saved > 1000


@pytest.mark.parametrize(("is_for_editing", "lines"), [(False, 3), (True, 120)])
def test_only_a_script_for_editing_has_a_line_for_each_change(monkeypatch, is_for_editing, lines):
    monkeypatch.setattr(sets, "MAX_ROWS", 50)
    with closing(sqlite3.connect(":memory:")) as database:
        database.executescript(SCHEMA)
        changes = [lambda sql, n=n: sql.insert("ports", {"id": n}) for n in range(120)]
        assert apply(database, changes, is_for_editing=is_for_editing) == lines


@pytest.mark.parametrize("dump", ["zed", "2025.1-ovn", "2026.2-ovs"])
def test_rows_of_different_owners_meet_in_no_unique_key(dump):
    """But for their names, which pass from no row to another."""
    text = gzip.decompress((DATA / f"{dump}.sql.gz").read_bytes()).decode()
    definitions = dict(re.findall(r"CREATE TABLE `(\w+)` \((.*?)\n\)", text, re.DOTALL))
    for table, owner in sets.OWNERS.items():
        for key in re.findall(r"(?:PRIMARY|UNIQUE) KEY[^(]*\((.*)\)", definitions[table]):
            assert f"`{owner}`" in key or key.strip("`") in sets.NAMING, table
