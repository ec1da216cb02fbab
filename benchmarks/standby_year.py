"""A year of Larkspur's churn and nightly backups, on a standby of three real replicas: `-m benchmarks.standby_year`.

Days pass as fast as they can. VMs migrate, stop and start, and are replaced by ones with new ids, addresses and
volumes. Prints a JSON line a day, and then each quarter's figures. At the end the database is lost. Exits with 1 if
churn has counted as drift, or if the rebuild gives other states than readiness foretold.
"""

import argparse
import contextlib
import ipaddress
import json
import statistics
import tempfile
import time
from collections import defaultdict, deque
from itertools import islice
from pathlib import Path

import msgspec

from rollcall.backup import Backup, read_backup
from rollcall.backup.folder import TABLES
from rollcall.client import rebuild
from rollcall.client.standby import stand_by
from rollcall.drill import events
from rollcall.drill.generate import churn
from rollcall.drill.generate.cloud import Cloud
from rollcall.drill.generate.planted import Planted
from rollcall.drill.generate.presets import Size
from rollcall.drill.generate.stage import Stage
from rollcall.model import blocks
from rollcall.model.requests import Filter, RollCall
from rollcall.model.tables import make_row, row_fields
from tests.faults import rig as rigs

SEED = 1
BACKUP_DAYS = 5  # Larkspur's backup is this old, and gets `Size.differing` VMs wrong.
SPARE_ADDRESSES = 20_000  # Of each subnet. They are used in turn, so that few are used again soon.


def listed(table, row):
    return (*row[:3], "", *row[4:]) if table == "ips" else row


class Year:
    def __init__(self, rig, folder, size):
        self.rig, self.client, self.changes = rig, rig.client, size.differing // BACKUP_DAYS
        self.stage = stage = Stage(Cloud(size, SEED, hidden_hosts=False), SEED)
        Planted(stage)  # Keeps the VMs with planted conflicts out of the cast.
        self.guests = stage.cast(stage.cloud.vm_live, 3 * self.changes)
        self.machines = {host: number for number, host in enumerate(rig.site.plan.layout.machines)}
        live = blocks.decode(read_backup([folder / "live" / f"{table}.csv" for table in TABLES]).blocks)
        self.volumes = {row[0]: row for row in live["volumes"]}
        self.records = list(map(self.record, self.guests))
        cast = {(table, row[:2]) for record in self.records for table, row in record}
        rest = {t: {listed(t, row) for row in rows if (t, row[:2]) not in cast} for t, rows in live.items()}
        self.steady = [block for table, rows in rest.items() for block in blocks.encode({table: sorted(rows)})]
        self.rows = {table: len(rows) for table, rows in rest.items()}
        used, self.spare = {row[:2] for row in live["ips"]}, {}
        for subnet, _, cidr, *_ in live["subnets"]:
            free = (ip for ip in map(str, ipaddress.ip_network(cidr).hosts()) if (subnet, ip) not in used)
            self.spare[subnet] = deque(islice(free, SPARE_ADDRESSES))

    def record(self, guest):
        rows = [(table, listed(table, make_row(table, row))) for table, own in guest.rows.items() for row in own]
        return rows + [("volumes", self.volumes[row[0]]) for table, row in rows if table == "attachments"]

    def replace(self, stage, guest, at, step):
        churn.delete(stage, guest, at, step)
        volumes = [self.volumes.pop(row["volume"]) for row in guest.rows["attachments"]]
        ids = guest.id, *(row["port"] for row in guest.rows["ports"]), *(row[0] for row in volumes)
        new = {id: stage.new_id() for id in ids}
        for table, rows in (*guest.rows.items(), ("exports", guest.exports)):
            rows = [{column: new.get(value, value) for column, value in row.items()} for row in rows]
            guest.rows[table] = rows
        guest.exports = guest.rows.pop("exports")
        for row in guest.rows["ips"]:
            self.spare[row["subnet"]].append(row["ip"])
            row["ip"] = self.spare[row["subnet"]].popleft()
        made = [(new[row[0]], *row[1:]) for row in volumes]
        self.volumes |= {row[0]: row for row in made}
        before, after = ([row_fields("volumes", row) for row in rows] for rows in (volumes, made))
        stage.change(at + 2 * step, remove={"volumes": before}, add={"volumes": after, "exports": guest.exports})
        churn.create(stage, guest, at + 3 * step, step)

    def day(self, number):
        stage, tables, began = self.stage, defaultdict(list), time.monotonic()
        for at in stage.random.sample(range(len(self.guests)), self.changes):
            stage.random.choice((self.replace, self.replace, churn.migrate, churn.switch_power))(
                stage, self.guests[at], 0, 1
            )
            self.records[at] = self.record(self.guests[at])
        lines, stage.events = map(msgspec.json.encode, sorted(stage.events, key=lambda each: each["at"])), []
        for event in events.parse(lines, [], None).on_hosts:
            self.rig.site.files.machine(self.machines[event.host]).append(event.change)
        for record in self.records:
            for table, row in record:
                tables[table].append(row)
        backup = Backup(f"night-{number}", 0, self.steady + blocks.encode(tables), self.rows, [])
        rebuild.wait_settled(self.client, answered=self.client.decide(RollCall()).index)
        called = time.monotonic()
        stand_by(self.client, backup, time.time())
        saved, self.readiness = time.monotonic(), self.client.readiness()
        figures = {"day": number, "day_s": called - began, "backup_s": saved - called}
        figures |= {"readiness_s": time.monotonic() - saved, "drift": sum(self.readiness.drift.values())}
        figures["reserved"] = self.readiness.forecast.states["ip"].get("reserved", 0)
        for replica in range(3):
            figures[f"memory_mib {replica}"] = sum(self.rig.memory_mib(replica).values())
            figures[f"disk_mib {replica}"] = self.disk(replica) / 2**20
        print(json.dumps({name: round(value, 1) for name, value in figures.items()} | self.readiness.drift), flush=True)
        return figures

    def disk(self, replica):
        size = 0
        for path in self.rig.data(replica).rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                size += path.stat().st_size
        return size

    def is_as_foretold(self):
        earlier = None
        while (forecast := self.client.readiness().forecast) != earlier:  # The last night's sweep is still forgetting.
            earlier = forecast
            time.sleep(5)
        steps = [self.rig.view(replica).longest_step_s for replica in range(3)]
        print(f"Each store's longest step, in seconds: {steps}")
        began = time.monotonic()
        rebuild.rebuild(self.client, timeout_s=rigs.PATIENCE_S)
        print(f"The rebuild settled in {time.monotonic() - began:.1f} s. Foretold: {forecast.states}")
        rebuild.wait_settled(self.client, answered=self.client.decide(RollCall()).index)
        found = {
            kind: {state: self.client.listing(Filter(kind=kind, state=state, limit=1)).total for state in states}
            for kind, states in forecast.states.items()
        }
        print(f"Found: {found}")
        return found == forecast.states


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--scale", type=float, default=1, help="of Larkspur")
    parser.add_argument("--logs", type=Path, default=Path("out/standby-year"))
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = rigs.write_estate(Path(name), "larkspur", SEED, options.scale)
        with rigs.running(folder, options.logs, agents_per_process=500, gateways=1) as rig:
            year = Year(rig, folder, Size.of("larkspur", options.scale))
            stand_by(rig.client, read_backup(list(rig.estate.backup)), time.time())
            days = [year.day(number) for number in range(options.days)]
            quarters = [days[len(days) * n // 4 : len(days) * (n + 1) // 4] for n in range(4)]
            for figure in list(days[0])[1:]:
                values = [[day[figure] for day in quarter] for quarter in quarters if quarter]
                spans = (f"{statistics.median(each):.1f} ({min(each):.1f} to {max(each):.1f})" for each in values)
                print(f"{figure} by quarter: {', '.join(spans)}")
            churned = [cause for cause, count in year.readiness.drift.items() if count and cause != "duplicate"]
            has_failed = not year.is_as_foretold() or any("Traceback" in rig.log(number) for number in range(3))
            raise SystemExit(has_failed or bool(churned))


if __name__ == "__main__":
    main()
