"""The `libvirt` preset keeps every promise, and the checker sees the mistakes that such a cloud invites."""

import csv
import shutil
import subprocess
import sys

import pytest

from rollcall.drill import generate
from rollcall.drill.check import Promise, check


@pytest.fixture(scope="module")
def played(tmp_path_factory):
    folder = tmp_path_factory.mktemp("plain")
    generate.write(folder / "estate", "libvirt", 1, 0.1, "default:seconds=6")
    drill = [sys.executable, "-m", "rollcall", "drill", "--estate", folder / "estate", "--out", folder / "out"]
    done = subprocess.run(drill, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    return folder


def read(path):
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def broken(played, folder, table, chosen, **wrong):
    """The promises that fail if the first such row of the export is changed."""
    shutil.copytree(played / "out", folder / "out")
    rows = read(path := folder / "out" / "export" / f"{table}.csv")
    next(filter(chosen, rows)).update(wrong)
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)
    return {Promise(verdict.promise) for verdict in check(played / "estate", folder / "out") if not verdict.ok}


def is_joined(row):
    return row["state"] == "live" and (row.get("reported_port") or row.get("reported_vm"))


def test_no_machine_knows_an_id_or_an_owner_that_the_export_has(played, tmp_path):
    for table, column in (("vms", "vm"), ("ports", "port")):
        guests = [row for row in read(played / "estate" / "live" / f"{table}.csv") if row["vm"]]
        joined = {row[column] for row in read(played / "out" / "export" / f"{table}.csv") if is_joined(row)}
        assert len(joined) > len(guests) / 2 and joined.isdisjoint(row[column] for row in guests)
    assert broken(played, tmp_path / "1", "vms", is_joined, project="") == {Promise.REPORTS_WIN}
    assert broken(played, tmp_path / "2", "vms", is_joined, name="i-1") == {Promise.REPORTS_WIN}
    assert Promise.ONCE in broken(played, tmp_path / "3", "ports", is_joined, port="made-up")
