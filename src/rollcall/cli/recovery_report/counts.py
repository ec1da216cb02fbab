"""Counts over an export's tables, a batch at a time."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

import pyarrow as pa
import pyarrow.compute as pc

from rollcall.export.tables import Table

MAX_LISTED = 10_000
_OF_UNKNOWN_VMS = ("vm", "name", "project", "host", "reason", "disputed")
# Columns that a running machine usually knows, but that nothing forces it to.
_WANTED = {"vms": ("name", "project"), "volumes": ("project",)}


@dataclass
class Counts:
    states: Counter[str] = field(default_factory=Counter)
    reasons: Counter[str] = field(default_factory=Counter)  # Of the unknown rows.
    backup_only: Counter[str] = field(default_factory=Counter)  # By state: rows that no agent has reported.
    filled: Counter[str] = field(default_factory=Counter)  # By field: live rows that have it from the backup.
    blank: Counter[str] = field(default_factory=Counter)  # By column: live rows with no value.
    unknown_vms: list[dict[str, str]] = field(default_factory=list)  # At most `MAX_LISTED`.


def _tally(values: pa.Array) -> Counter[str]:
    return Counter({each["values"]: each["counts"] for each in pc.value_counts(values).to_pylist()})


def _count_batch(table: str, batch: pa.RecordBatch) -> Counts:
    live, unknown = (pc.equal(batch["state"], state) for state in ("live", "unknown"))
    counts = Counts(
        states=_tally(batch["state"]),
        reasons=_tally(batch["reason"].filter(unknown)),
        backup_only=_tally(batch["state"].filter(pc.equal(batch["source"], "backup"))),
    )
    for names, rows in _tally(batch["from_backup"].filter(live)).items():
        counts.filled.update(dict.fromkeys(names.split(), rows))
    for column in _WANTED.get(table, ()):
        counts.blank[column] = pc.sum(pc.and_(live, pc.equal(batch[column], ""))).as_py()
    if table == "vms":
        shown = batch.select([name for name in _OF_UNKNOWN_VMS if name in batch.column_names])
        counts.unknown_vms = list(map(_undisputed, shown.filter(unknown).slice(0, MAX_LISTED).to_pylist()))
    return counts


def _undisputed(vm: dict[str, str]) -> dict[str, str]:
    disputed = {"name", "project", "host"}.intersection(vm.get("disputed", "").split())
    return vm | dict.fromkeys(disputed, "(disputed)")


def _count_parts(table: Table) -> Iterator[Counts]:
    """A shared address has a row for each holder, and counts once."""

    def split(batch: pa.RecordBatch) -> tuple[Counts, list[dict[str, str]]]:
        if table.name != "ips":
            return _count_batch(table.name, batch), []
        shared = pc.equal(batch["shared"], "true")
        return _count_batch("ips", batch.filter(pc.invert(shared))), batch.filter(shared).to_pylist()

    addresses: dict[tuple[str, str], dict[str, str]] = {}
    for counts, holders in table.convert(split):
        addresses.update(((row["subnet"], row["ip"]), row) for row in holders)
        yield counts
    if addresses:
        yield _count_batch("ips", pa.RecordBatch.from_pylist(list(addresses.values())))


def count(table: Table) -> Counts:
    total = Counts()
    for counts in _count_parts(table):
        total.states += counts.states
        total.reasons += counts.reasons
        total.backup_only += counts.backup_only
        total.filled += counts.filled
        total.blank += counts.blank
        total.unknown_vms += counts.unknown_vms[: MAX_LISTED - len(total.unknown_vms)]
    return total
