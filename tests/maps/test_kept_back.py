"""Rollcall gives out no address that a map's application would not."""

import csv
import sqlite3
from contextlib import closing, nullcontext
from pathlib import Path

import pytest

from rollcall.maps import ranges
from rollcall.maps.checks import read_back
from rollcall.maps.cloud import Reading, Row
from rollcall.maps.mapfile import Map, read_map
from rollcall.maps.plan import Plan
from rollcall.maps.reading import convert
from rollcall.model.errors import Refused
from tests.ledger.desk import Desk, host_row, rows

READS = """-- rollcall: map 1 sqlite
-- rollcall: read vms
SELECT ip AS vm FROM pool WHERE false;
-- rollcall: read ips
SELECT 's' AS subnet, ip FROM pool WHERE state = 'used';
-- rollcall: read subnets
SELECT 's' AS subnet, 'n' AS network, '10.0.0.0/29' AS cidr, '10.0.0.6' AS kept_back, {} AS pooled;
-- rollcall: read {};
"""
STATES = {1: "blocked", 2: "blocked", 3: "used", 4: "free", 5: "blocked", 6: "free"}


@pytest.mark.parametrize(
    ("pooled", "read", "given"),
    [
        ("true", "pool\nSELECT 's' AS subnet, ip FROM pool WHERE state = 'free'", {"10.0.0.4"}),
        (
            "false",
            "withheld\nSELECT 's' AS subnet, ip AS first_ip, ip AS last_ip FROM pool WHERE state = 'blocked'",
            {"10.0.0.4"},
        ),
        ("false", "withheld\nSELECT 's' AS subnet", set()),
        ("false", "withheld\nSELECT 's' AS subnet WHERE false", {f"10.0.0.{n}" for n in (1, 2, 4, 5)}),
    ],
)
def test_the_store_gives_out_only_what_the_application_would(tmp_path, pooled, read, given):
    with closing(sqlite3.connect(dump := tmp_path / "dump")) as database, database:
        database.execute("CREATE TABLE pool (ip text, state text)")
        database.executemany("INSERT INTO pool VALUES (?, ?)", ((f"10.0.0.{n}", it) for n, it in STATES.items()))
    (map := tmp_path / "map.sql").write_text(READS.format(pooled, read))
    convert(read_map(map), [dump], tmp_path)
    tables = {name: csv.DictReader((tmp_path / f"{name}.csv").read_text().splitlines()) for name in ("subnets", "ips")}
    desk = Desk(rows(hosts=[host_row("a")], **tables))
    desk.join("a", {})
    desk.settle()
    assert {desk.provision(f"vm-{n}", subnet="s", vcpus=1).ip for n in range(6)} - {""} == given


@pytest.mark.parametrize(
    ("free", "said"),
    [
        (("old", "10.0.0.3"), None),
        (("old", "10.0.0.2"), "was not released"),
        (("new", "10.8.0.1"), None),
        (("new", "10.8.0.0"), "no port can have it"),
    ],
)
def test_a_repair_may_free_only_what_it_releases_or_adds(free, said):
    def reading(**cidrs):
        found = Reading(columns={"subnets": ["subnet", "cidr"]})
        found.rows["subnets"] = {id: Row(subnet=id, cidr=cidr, pooled="true") for id, cidr in cidrs.items()}
        return found

    plan, repaired = Plan(), reading(old="10.0.0.0/29", new="10.8.0.0/29")
    plan.released["old"] = [ranges.span(("10.0.0.3", "10.0.0.3"))]
    repaired.pool = {("old", "10.0.0.3"): "", free: ""}
    with pytest.raises(Refused) if said else nullcontext() as caught:
        read_back.check(Map(Path("map.sql"), ""), plan, {}, reading(old="10.0.0.0/29"), repaired)
    assert not said or said in caught.value.evidence[0]
