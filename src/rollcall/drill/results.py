"""What a site leaves behind: the data plane at the end, the commands received, and the rows sent twice."""

import csv
import io
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.csv

from rollcall.backup import read_backup
from rollcall.drill.board import Board
from rollcall.drill.estate import backup_paths, has_spaced_ids
from rollcall.drill.files import Layout, Plan, SiteFiles, read_lines
from rollcall.drill.machine import Machine, Subnets
from rollcall.drill.recorder import PHASES, Dropped, Received, Traced, rows_resent
from rollcall.drill.workers import in_batches
from rollcall.model import blocks
from rollcall.model.errors import BadInput
from rollcall.model.machine import Change
from rollcall.model.tables import COLUMNS, Row, unpack_attributes

_RANKS = {"first": 0, "p50": 0.5, "p90": 0.9, "p99": 0.99, "last": 1}


class Command(msgspec.Struct, frozen=True):
    at: float
    host: str
    sender: str
    action: str
    resource: str
    accepted: bool
    reason: str


class SiteResult(msgspec.Struct, frozen=True):
    """Small enough to copy from machine to machine: the base rows can be had again from the estate."""

    journals: dict[str, list[Change]]
    commands: list[Command]
    rows_resent: int
    phases: dict[str, list[float]]  # When agents first reached each, in seconds from the order.
    drops: list[Dropped]  # Of the agents' connections. Here their clock counts from the order.


def collect(files: SiteFiles, plan: Plan, origin: float) -> SiteResult:
    decode_command, decode_traced = msgspec.json.Decoder(Received).decode, msgspec.json.Decoder(Traced).decode

    def read(batch: range) -> tuple[list[Command], int]:
        commands, resent = [], 0
        for agent in batch:
            for got in map(decode_command, read_lines(files.agent(agent).commands)):
                at, host = round(got.clock - origin, 4), plan.host(agent)
                commands.append(Command(at, host, got.sender, got.action, got.resource, got.accepted, got.reason))
            resent += rows_resent(map(decode_traced, read_lines(files.agent(agent).reports)))
        return commands, resent

    drops = (line for agent in range(len(plan.agents)) for line in read_lines(files.agent(agent).drops))
    batches = list(in_batches(read, len(plan.agents)))
    journals = {host: files.machine(number).read_journal()[0] for number, host in enumerate(plan.layout.machines)}
    numbers = list(map(Board(files.board).__getitem__, range(len(plan.agents))))
    return SiteResult(
        {host: changes for host, changes in journals.items() if changes},
        [command for commands, _ in batches for command in commands],
        sum(resent for _, resent in batches),
        {field.name.lower(): [each[field] - origin for each in numbers if each[field]] for field in PHASES.values()},
        [Dropped(each.clock - origin, each.reason) for each in map(msgspec.json.Decoder(Dropped).decode, drops)],
    )


def timings(sites: Sequence[SiteResult], ended_s: float) -> dict[str, object]:
    """Connections that end after `ended_s` do so because the replicas are stopped."""
    drops = (each.reason for site in sites for each in site.drops if 0 <= each.clock <= ended_s)
    phases = {name: sorted(at for site in sites for at in site.phases[name]) for name in sites[0].phases}
    return {
        "rows_resent": sum(site.rows_resent for site in sites),
        "agents_dropped": dict(Counter(drops)),
        "agents_s": {
            name: {rank: round(times[int(share * (len(times) - 1))], 3) for rank, share in _RANKS.items()}
            for name, times in phases.items()
            if times
        },
    }


def write_lines(path: Path, records: Iterable[object]) -> None:
    path.write_bytes(msgspec.json.Encoder().encode_lines(records))


def write_commands(path: Path, commands: Iterable[Command]) -> None:
    write_lines(path, sorted(commands, key=lambda command: command.at))


def write_after(folder: Path, files: SiteFiles, layout: Layout, journals: Mapping[str, Sequence[Change]]) -> None:
    """Each machine's base with its journal applied, shaped like live/."""
    attributes = _attributes(layout, journals)
    no_subnets = Subnets()

    def render(batch: range) -> dict[str, bytes]:
        rows: dict[str, list[Row]] = {}
        for number in batch:
            machine = Machine(layout.machines[number], files.machine(number).read_base(), no_subnets)
            for change in journals.get(machine.host, ()):
                machine.apply(change)
            for table, own in machine.own_rows().items():
                rows.setdefault(table, []).extend(own)
        return {table: _csv(_spread(own, attributes[table])) for table, own in rows.items()}

    subnets = Subnets(layout.subnets)
    for change in next(iter(journals.values()), ()):  # Every journal has every change of the subnets.
        subnets = subnets.after(change)
    folder.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        out = {table: stack.enter_context((folder / f"{table}.csv").open("wb", buffering=0)) for table in COLUMNS}
        for table, file in out.items():
            file.write(_csv([(*COLUMNS[table], *attributes[table])]))
        out["subnets"].write(_csv(_spread(subnets.rows, attributes["subnets"])))
        for piece in in_batches(render, len(layout.machines)):
            for table, text in piece.items():
                out[table].write(text)


def append_cells(path: Path, cells: pa.Table) -> None:
    """To a file of `write_after`. No generated value needs quotes."""
    with path.open("r+b") as file:
        names = next(csv.reader([file.readline().decode()]))
        columns = [cells[name] if name in cells.column_names else pa.repeat("", len(cells)) for name in names]
        file.seek(0, io.SEEK_END)
        plain = pyarrow.csv.WriteOptions(include_header=False, quoting_style="none")
        pyarrow.csv.write_csv(pa.table(columns, names), file, plain)


def write_backup(folder: Path, estate: Path) -> None:
    """The backup as the rebuild reads it, in an estate's plain form. Nothing, if the rebuild refuses it."""
    try:
        tables = blocks.decode(read_backup(backup_paths(estate), exact_ids=has_spaced_ids(estate)).blocks)
    except BadInput:
        return
    folder.mkdir(exist_ok=True)
    for table, rows in tables.items():
        attributes = sorted({name for packed in {row[-1] for row in rows} for name in unpack_attributes(packed)})
        (folder / f"{table}.csv").write_bytes(_csv([(*COLUMNS[table], *attributes), *_spread(rows, attributes)]))


def _attributes(layout: Layout, journals: Mapping[str, Sequence[Change]]) -> dict[str, list[str]]:
    names = {table: dict.fromkeys(layout.attributes[table]) for table in COLUMNS}
    for change in (change for changes in journals.values() for change in changes):
        for table, rows in change.added.items():
            for row in rows:
                names[table].update(dict.fromkeys(unpack_attributes(row[-1])))
    return {table: list(found) for table, found in names.items()}


def _spread(rows: Iterable[Row], attributes: Sequence[str]) -> Iterable[Row]:
    if not attributes:
        return (row[:-1] for row in rows)
    unpacked = ((row, unpack_attributes(row[-1])) for row in rows)
    return ((*row[:-1], *(values.get(name, "") for name in attributes)) for row, values in unpacked)


def _csv(rows: Iterable[Row]) -> bytes:
    """Lines end in LF. The writer quotes only the characters of its own line ending, so that has a CR too."""
    text = io.StringIO()
    csv.writer(text, lineterminator="\0\r\n").writerows(rows)
    return text.getvalue().replace("\0\r\n", "\n").encode()
