"""A cloud small enough to read, and a way to drill it through the real command."""

import csv
import json
import os
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import psutil

from rollcall.model.tables import COLUMNS
from tests import drills


def row(table, *values, **further):
    return dict(zip(COLUMNS[table], values, strict=True)) | further


def vm(name, host, power="running"):
    return row("vms", name, host, name, "shop", "2", "2048", power)


def guest(name, host, ip):
    """A VM with its port and address, as the `add` or `remove` of an event."""
    return {
        "vms": [vm(name, host)],
        "ports": [row("ports", f"{name}-port", host, name, "net", "fa:16:3e:00:00:" + ip.split(".")[-1].zfill(2))],
        "ips": [row("ips", "front", ip, f"{name}-port", host, "false")],
    }


def cloud():
    """Two racks. Each has a switch and two hypervisors with a VM apiece; the first VM has a volume."""
    live = {table: [] for table in COLUMNS}
    live["subnets"] = [row("subnets", "front", "net", "10.0.0.0/24", "", "")]
    for rack, names in (("r1", "ab"), ("r2", "cd")):
        live["hosts"].append(row("hosts", f"sw-{rack}", "switch", rack, "", ""))
        for name in names:
            live["hosts"].append(row("hosts", f"hv-{name}", "hypervisor", rack, "32", "65536"))
            live["links"].append(row("links", f"sw-{rack}", f"hv-{name}"))
            for table, rows in guest(f"vm-{name}", f"hv-{name}", f"10.0.0.{10 + 'abcd'.index(name)}").items():
                live[table] += rows
    live["hosts"].append(row("hosts", "st", "storage", "r1", "", ""))
    live["volumes"] = [row("volumes", "disk", "st", "10", "shop", "false")]
    live["exports"] = [row("exports", "disk", "st", "hv-a")]
    live["attachments"] = [row("attachments", "disk", "vm-a", "hv-a")]
    return live


def backup_of(live):
    backup = {table: list(rows) for table, rows in live.items() if table not in ("exports", "links")}
    return backup | {"ips": [each | {"host": ""} for each in live.get("ips", ())]}


def write_estate(folder, live, backup, events=()):
    for name, tables in (("live", live), ("backup", backup)):
        if tables is not None:
            (folder / name).mkdir(parents=True)
        for table, rows in (tables or {}).items():
            columns = list(dict.fromkeys([*COLUMNS[table], *(column for each in rows for column in each)]))
            with (folder / name / f"{table}.csv").open("w", encoding="utf-8", newline="") as file:
                writer = csv.DictWriter(file, columns)
                writer.writeheader()
                writer.writerows(rows)
    (folder / "events.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
    return folder


def start(tmp_path, *arguments, **options):
    """Every process that it starts inherits a mark, by which `leftovers` finds it."""
    command = [sys.executable, "-m", "rollcall", *map(str, arguments)]
    environment = os.environ | {"ROLLCALL_TEST_MARK": str(tmp_path)}
    return subprocess.Popen(
        command,
        env=environment,
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        **{"start_new_session": True} | options,
    )


def leftovers(tmp_path):
    processes = psutil.process_iter(["environ"])
    return [each for each in processes if (each.info["environ"] or {}).get("ROLLCALL_TEST_MARK") == str(tmp_path)]


@dataclass
class Out:
    folder: Path

    def table(self, name):
        with (self.folder / f"{name}.csv").open(encoding="utf-8", newline="") as file:
            return list(csv.DictReader(file))

    def lines(self, name):
        return [json.loads(line) for line in (self.folder / f"{name}.jsonl").read_bytes().splitlines()]

    def states(self, table="vms"):
        return {each[COLUMNS[table][0]]: (each["state"], each["reason"]) for each in self.table(f"export/{table}")}

    @property
    def history(self):
        return {line["id"]: line for line in self.lines("history")}

    @property
    def timings(self):
        return json.loads((self.folder / "timings.json").read_text())


def drill(tmp_path, events=(), *options, live=None, backup="same", out="out"):
    """Runs a drill that must keep every promise and leave nothing running."""
    live = cloud() if live is None else live
    estate = write_estate(
        tmp_path / "estate", live, backup_of(live) if backup == "same" else backup, drills.by_cause(events)
    )
    process = start(tmp_path, "drill", "--estate", estate, "--out", tmp_path / out, *options)
    stdout, stderr = process.communicate()
    assert process.returncode == 0, drills.failure(stdout + stderr)
    assert leftovers(tmp_path) == []
    return Out(tmp_path / out)


def read(at, name, **what):
    return {"at": at, "id": name, "read": what}


def provision(at, name, **more):
    return {"at": at, "id": name, "provision": {"vm": name, "vcpus": 1, "ram_mb": 512, "subnet": "front", **more}}
