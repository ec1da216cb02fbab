"""Generates estates from a seed: whole, or one machine's share at a time.

`script` is a name from `SCRIPTS`, optionally with options, as in `load:provisions=200,kill=1`.
"""

import json
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv

from rollcall.drill.generate.cloud import Cloud
from rollcall.drill.generate.plain import PlainLibvirt
from rollcall.drill.generate.planted import Planted
from rollcall.drill.generate.presets import PLAIN, PRESETS, Options, Size
from rollcall.drill.generate.scripts import SCRIPTS
from rollcall.drill.generate.stage import Event, Rows, Stage
from rollcall.drill.generate.tables import Piece, Tables
from rollcall.drill.generate.text import Mask

__all__ = ["PRESETS", "SCRIPTS", "options", "write", "write_control", "write_part"]

BACKUP_EPOCH = 7
Rewrite = Callable[[str, pa.Table], pa.Table]  # Of a part of the table with this name.


def options(preset: str, seed: int, scale: float, script: str) -> str:
    """Those of `rollcall drill` that generate this estate."""
    return f"--preset {preset} --scale {scale:g} --seed {seed} --script {script}"


def write(directory: Path, preset: str, seed: int, scale: float = 1.0, script: str = "default") -> None:
    estate = _Estate(directory, preset, seed, scale, script)
    estate.write_backup()
    estate.write_live(estate.everyone)
    estate.write_events(estate.events)


def write_part(
    directory: Path, preset: str, seed: int, scale: float, part: int, parts: int, script: str = "default"
) -> None:
    """The live rows of one part's hosts, their changes and their faults. Parts are numbered from 0."""
    if not 0 <= part < parts:
        raise ValueError(f"With {parts} parts, a part's number is from 0 to {parts - 1}.")
    estate = _Estate(directory, preset, seed, scale, script)
    hosts = _share(estate.cloud, part, parts)
    estate.write_live(hosts)
    estate.write_events([share for event in estate.events if (share := estate.narrowed(event, hosts))])


def write_control(directory: Path, preset: str, seed: int, scale: float = 1.0, script: str = "default") -> None:
    """What the machine that drives a fleet needs: the backup, the list of hosts, and every event but the changes."""
    estate = _Estate(directory, preset, seed, scale, script)
    estate.write_backup()
    _write_tables(directory / "live", {"hosts": estate.stage.tables.pieces(estate.everyone)["hosts"]}, {}, _unchanged)
    estate.write_events([event for event in estate.events if "host" not in event])


def _share(cloud: Cloud, part: int, parts: int) -> Mask:
    """Whole racks, unless there are more parts than racks."""
    if parts <= cloud.size.racks:
        return np.asarray(cloud.host_rack * parts // cloud.size.racks == part)
    place = np.argsort(np.argsort(cloud.host_rack, kind="stable"))
    return np.asarray(place * parts // len(place) == part)


class _Estate:
    def __init__(self, directory: Path, preset: str, seed: int, scale: float, script: str) -> None:
        name, _, settings = script.partition(":")
        if name not in SCRIPTS:
            raise ValueError(f"{name!r} is not a script. Choose from {', '.join(SCRIPTS)}.")
        self.directory = directory
        self.cloud = Cloud(Size.of(preset, scale), seed, hidden_hosts=name == "chaos", plain=preset == PLAIN)
        self.stage = Stage(self.cloud, seed)
        self.planted = Planted(self.stage)
        SCRIPTS[name](self.stage, self.planted, Options.parse(settings))
        self.events = sorted(self.stage.events, key=lambda event: event["at"])
        self._as_live: Rewrite = _unchanged
        self._as_backup: Rewrite = _unchanged
        if self.cloud.plain:
            plain = PlainLibvirt(self.stage, self.planted)
            self.events, self._as_live, self._as_backup = plain.events(self.events), plain.live, plain.backup
        self.everyone = np.ones(len(self.cloud.host_rack), bool)
        self._numbers = {host: number for number, host in enumerate(self.stage.tables.host_names)}
        (directory / "backup").mkdir(parents=True, exist_ok=True)
        (directory / "backup" / "epoch.txt").write_text(f"{BACKUP_EPOCH}\n")

    def write_backup(self) -> None:
        pieces = Tables(self.cloud, backup=True).pieces(~self.cloud.host_is_new)
        _write_tables(self.directory / "backup", pieces, self.planted.backup, self._as_backup)
        causes = {
            "format": 1,
            "conflicts": self.planted.conflicts,
            "leftover_kinds": ["reserved addresses", "bindings", "exports"],
            "kept_columns": ["labels"],
            "pending_columns": ["task_state"],
        }
        (self.directory / "planted.json").write_text(json.dumps(causes, indent=2) + "\n")
        if self.stage.handback:
            (self.directory / "handback.json").write_text(json.dumps(self.stage.handback, indent=2) + "\n")

    def write_live(self, hosts: Mask) -> None:
        extra = {
            table: [row for row in rows if hosts[self._numbers[row["host"]]]]
            for table, rows in self.planted.live.items()
        }
        _write_tables(self.directory / "live", self.stage.tables.pieces(hosts), extra, self._as_live)

    def write_events(self, events: list[Event]) -> None:
        (self.directory / "events.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(events))

    def narrowed(self, event: Event, hosts: Mask) -> Event | None:
        """What these hosts have to do for the event, if anything."""
        if "host" in event:
            return event if hosts[self._numbers[event["host"]]] else None
        if "fault" not in event or event["fault"].endswith(("_replica", "_gateway")):
            return None
        tables = self.stage.tables
        if "rack" in event:
            hosts = hosts & (self.cloud.host_rack == tables.rack_names.index(event["rack"]))
        named = [host for host in event.get("hosts", tables.host_names) if hosts[self._numbers[host]]]
        return {key: value for key, value in event.items() if key != "rack"} | {"hosts": named} if named else None


def _unchanged(name: str, table: pa.Table) -> pa.Table:
    return table


def _csv(rewrite: Callable[[pa.Table], pa.Table], piece: Piece) -> pa.Buffer:
    # No generated value holds a comma, a quote or a line break.
    sink = pa.BufferOutputStream()
    pyarrow.csv.write_csv(rewrite(piece()), sink, pyarrow.csv.WriteOptions(include_header=False, quoting_style="none"))
    return sink.getvalue()


def _write_tables(directory: Path, tables: dict[str, list[Piece]], extra: Rows, rewrite: Rewrite) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    workers = min(16, os.cpu_count() or 1)
    with ThreadPoolExecutor(workers) as pool:
        for table, pieces in tables.items():
            schema, rewritten = pieces[0]().schema, partial(rewrite, table)
            pieces = [*pieces, partial(pa.Table.from_pylist, extra.get(table, []), schema)]
            with (directory / f"{table}.csv").open("wb") as file:
                file.write(",".join(rewritten(schema.empty_table()).column_names).encode() + b"\n")
                for start in range(0, len(pieces), workers):  # A batch at a time bounds the memory.
                    file.writelines(pool.map(partial(_csv, rewritten), pieces[start : start + workers]))
