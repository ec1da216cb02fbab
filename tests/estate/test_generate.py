import csv
import ipaddress
import json
from collections import Counter

import pytest

from rollcall.drill import generate

TABLES = ("hosts", "vms", "ports", "ips", "volumes", "attachments", "exports", "links")


def rows(folder, table):
    with (folder / f"{table}.csv").open(newline="") as file:
        return list(csv.DictReader(file))


def lines(path):
    return path.read_text().splitlines()


@pytest.fixture(scope="module")
def small(tmp_path_factory):
    folder = tmp_path_factory.mktemp("small")
    generate.write(folder, "small", 5)
    return folder


def test_counts_are_exact(small):
    live = small / "live"
    assert Counter(row["kind"] for row in rows(live, "hosts")) == {"hypervisor": 200, "switch": 5, "storage": 5}
    assert len({row["vm"] for row in rows(live, "vms")}) == 6000
    assert len({row["port"] for row in rows(live, "ports")}) == 15_000
    assert len({(row["subnet"], row["ip"]) for row in rows(live, "ips")}) == 100_000
    assert len(rows(live, "volumes")) == 4500


def test_the_backup_gets_fifteen_percent_of_the_vms_wrong(small):
    split = {each["id"] for each in json.loads((small / "planted.json").read_text())["conflicts"]}
    live = {row["vm"]: row for row in reversed(rows(small / "live", "vms"))}
    backup = {
        row["vm"]: {name: row[name] for name in live[min(split & set(live))]} for row in rows(small / "backup", "vms")
    }
    assert sum(live.get(vm) != backup.get(vm) for vm in live.keys() | backup.keys()) == 900


def test_addresses_lie_in_their_subnet_and_its_reach(small):
    racks = {row["host"]: row["rack"] for row in rows(small / "live", "hosts")}
    subnets = {
        row["subnet"]: row | {"cidr": ipaddress.ip_network(row["cidr"])} for row in rows(small / "live", "subnets")
    }
    for row in rows(small / "live", "ips"):
        subnet = subnets[row["subnet"]]
        assert ipaddress.ip_address(row["ip"]) in subnet["cidr"]
        assert subnet["racks"] in ("", racks[row["host"]])


@pytest.mark.parametrize("script", generate.SCRIPTS)
def test_events_remove_only_rows_that_exist(tmp_path, script):
    generate.write(tmp_path, "small", 2, 0.2, script)
    present = {(table, frozenset(row.items())) for table in TABLES for row in rows(tmp_path / "live", table)}
    events = [json.loads(line) for line in lines(tmp_path / "events.jsonl")]
    assert [event["at"] for event in events] == sorted(event["at"] for event in events)
    for event in events:
        for table, gone in event.get("remove", {}).items():
            for row in gone:
                present.remove((table, frozenset(row.items())))
        present |= {(table, frozenset(row.items())) for table, new in event.get("add", {}).items() for row in new}


@pytest.mark.parametrize("parts", [3, 7])
def test_the_parts_add_up_to_the_whole(tmp_path, small, parts):
    folders = [tmp_path / str(part) for part in range(parts)]
    for part, folder in enumerate(folders):
        generate.write_part(folder, "small", 5, 1.0, part, parts)
    for table in TABLES:
        shares = [line for folder in folders for line in lines(folder / "live" / f"{table}.csv")[1:]]
        assert sorted(shares) == sorted(lines(small / "live" / f"{table}.csv")[1:])
    generate.write_control(tmp_path / "control", "small", 5)
    changes = [line for folder in folders for line in lines(folder / "events.jsonl") if "fault" not in json.loads(line)]
    assert sorted(changes + lines(tmp_path / "control" / "events.jsonl")) == sorted(lines(small / "events.jsonl"))
    assert lines(tmp_path / "control" / "backup" / "ips.csv") == lines(small / "backup" / "ips.csv")


@pytest.mark.parametrize(
    ("preset", "scale", "script", "cause"),
    [
        ("huge", 1, "default", "preset"),
        ("small", 26, "default", "scale"),
        ("small", 1, "x", "script"),
        ("small", 0.1, "load:rate=5", "NAME=NUMBER"),
    ],
)
def test_bad_arguments_are_named(tmp_path, preset, scale, script, cause):
    with pytest.raises(ValueError, match=cause):
        generate.write(tmp_path, preset, 1, scale, script)


@pytest.mark.parametrize("script", ["default", "load"])
@pytest.mark.parametrize(("none", "other"), [("read", "provision"), ("provision", "read")])
def test_a_rate_of_nought_means_none(tmp_path, script, none, other):
    generate.write(tmp_path, "small", 2, 0.2, f"{script}:seconds=3,{none}s=0")
    streamed = [event for event in map(json.loads, lines(tmp_path / "events.jsonl")) if event.get("id", " ")[0] == "q"]
    assert streamed and all(other in event and none not in event for event in streamed)
