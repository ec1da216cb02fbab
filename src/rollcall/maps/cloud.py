"""A cloud's rows, as a map reads them from a database, or as an export has them."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import chain, compress
from operator import itemgetter
from pathlib import Path
from sys import intern

import msgspec

from rollcall.export.rows import csv_rows

NAMED = {"projects": "project", "hosts": "host", "subnets": "subnet", "vms": "vm", "ports": "port", "volumes": "volume"}
Pair = tuple[str, str]


class Row(dict[str, str]):
    """A column that it lacks reads as empty."""

    __slots__ = ()

    def __missing__(self, column: str) -> str:
        return ""

    def but(self, **changes: str) -> "Row":
        return Row(self, **changes)

    def is_made_up(self, column: str) -> bool:
        """Returns whether an agent has made this id up, and the store knows no other."""
        return column in self["made_up"].split() and not self[f"reported_{column}"]


class Holder(msgspec.Struct, frozen=True, gc=False):
    """A row of ips. There are millions, so it is no `Row`."""

    port: str
    shared: bool = False
    state: str = ""  # An export's `state`, or `conflict`.
    spelling: str = ""  # The database's own of the address, if that is not the canonical one.
    is_unshown: bool = False  # Only the backup has it.


@dataclass(slots=True)
class Cloud:
    rows: dict[str, dict[str, Row]] = field(default_factory=lambda: {table: {} for table in NAMED})
    ips: dict[Pair, tuple[Holder, ...]] = field(default_factory=dict)  # By subnet and address.
    attachments: dict[Pair, Row] = field(default_factory=dict)  # By volume and VM.

    def add_holder(self, subnet: str, ip: str, holder: Holder) -> None:
        key = intern(subnet), ip
        self.ips[key] = (*self.ips.get(key, ()), holder)


@dataclass(slots=True)
class Reading(Cloud):
    """What a map's queries give."""

    columns: dict[str, list[str]] = field(default_factory=dict)  # Of each read that the map has.
    withheld: list[Row] = field(default_factory=list)
    pool: dict[Pair, str] = field(default_factory=dict)  # The free addresses, each with its `spelling`.

    def has(self, table: str, column: str) -> bool:
        return column in self.columns.get(table, ())


@dataclass(slots=True)
class Evidence(Cloud):
    """What runs."""

    index: int = 0
    generation: int = 0
    in_use: set[Pair] = field(default_factory=set)  # Further addresses, such as routers' and leases.
    rivals: dict[Pair, set[str]] = field(default_factory=dict)  # Further ports that claim an address.
    exported: set[str] = field(default_factory=set)  # Volumes that are served to a host where no VM has them.
    may_hide_volumes: bool = False
    leaps: dict[str, int] = field(default_factory=dict)  # Of earlier repairs, as the store has them.
    strangers_generation: int = 0  # Agents remember it, and the store does not.


class _Manifest(msgspec.Struct):
    index: int
    generation: int
    hosts_whole: bool = False
    leaps: dict[str, int] = {}
    strangers_generation: int = 0
    unshown: dict[str, list[dict[str, str]]] = {}


def read_export(folder: Path) -> Evidence:
    """Returns the evidence in a folder of CSV files that the store has exported."""
    manifest = msgspec.json.decode((folder / "manifest.json").read_bytes(), type=_Manifest)
    evidence = Evidence(index=manifest.index, generation=manifest.generation, leaps=manifest.leaps)
    evidence.strangers_generation = manifest.strangers_generation
    for table in NAMED.keys() - {"projects"}:
        evidence.rows[table] = {row[NAMED[table]]: row for row in _rows(folder, table)}
    # An agent reports a migrated volume a second time, under its image's id.
    attachments = (row for row in _rows(folder, "attachments") if not row["alias_of"])
    evidence.attachments = {(row["volume"], row["vm"]): row for row in attachments}
    header = next(rows := csv_rows(folder, "ips"))
    wanted = itemgetter(*map(header.index, ("subnet", "ip", "port", "shared", "state", "reason", "source")))
    for subnet, ip, port, shared, state, reason, source in map(wanted, rows):
        standing = intern(reason if reason == "conflict" else state)
        evidence.add_holder(subnet, ip, Holder(intern(port), shared == "true", standing, is_unshown=source == "backup"))
    further = map(Row, chain.from_iterable(manifest.unshown.values()))
    evidence.in_use = {(row["subnet"], row["ip"]) for row in further if row["subnet"] and row["ip"]}
    for row in map(Row, manifest.unshown.get("ips", ())):
        evidence.rivals.setdefault((row["subnet"], row["ip"]), set()).add(row["port"])
    evidence.exported = {row["volume"] for row in manifest.unshown.get("exports", ())}
    hypervisors = (host for host in evidence.rows["hosts"].values() if host["kind"] in ("hypervisor", ""))
    is_dark = any(host["state"] == "unknown" or "vms" in host["unsure"].split() for host in hypervisors)
    evidence.may_hide_volumes = is_dark or not manifest.hosts_whole
    return evidence


def _rows(folder: Path, table: str) -> Iterable[Row]:
    header = next(rows := csv_rows(folder, table))
    return (Row(compress(zip(header, map(intern, row), strict=True), row)) for row in rows)


def grouped(rows: Iterable[Row], column: str) -> defaultdict[str, list[Row]]:
    groups = defaultdict(list)
    for row in rows:
        groups[row[column]].append(row)
    return groups
