"""Reads an estate's folder. live/ is the ground truth, so it is read exactly, without the backup reader's leniency."""

import codecs
import csv
from collections.abc import Collection, Sequence
from functools import cached_property
from itertools import pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from rollcall.backup import read_rows
from rollcall.backup.folder import TABLES, Contents, is_dump
from rollcall.backup.ids import spaced_ids
from rollcall.database.files import table_of
from rollcall.drill import events, gaps
from rollcall.model.errors import BadInput
from rollcall.model.tables import CANONICAL, COLUMNS, KEY_WIDTH, Row, Tables, check_text, pack_attributes

HOSTED = [table for table in COLUMNS if table != "subnets"]


def backup_paths(estate: Path) -> list[Path]:
    """What to give the rebuild: nothing if the folder is missing or holds only blank files."""
    folder = estate / "backup"
    files = [path for path in folder.glob("*") if table_of(path) in TABLES or path.name == "epoch.txt"]
    files += filter(is_dump, folder.glob("*"))
    return [folder] if any(path.stat().st_size > 8 or path.read_bytes().strip() for path in files) else []


def is_generated(estate: Path) -> bool:
    return (estate / "planted.json").exists()


def has_spaced_ids(estate: Path) -> bool:
    """Whether its machines have ids with spaces around them, so that its operator would give `--exact-ids`."""
    tables = (LiveTable(estate / "live" / f"{table}.csv", table) for table in COLUMNS)
    return not is_generated(estate) and any(table.has_spaced_ids() for table in tables)


class Estate:
    def __init__(self, folder: Path, replicas: int | None = None) -> None:
        if not any((folder / name).exists() for name in ("live", "backup", "events.jsonl")):
            raise BadInput(f"{folder} is not an estate: it has no live/, backup/ or events.jsonl")
        self.folder = folder
        self.hosts = self.live("hosts").rows()
        path = folder / "events.jsonl"
        text = path.read_bytes().removeprefix(codecs.BOM_UTF8) if path.exists() else b""
        self.script = events.parse(text.splitlines(), self.hosts, replicas)
        changes = (event for event in self.script.on_hosts if isinstance(event, events.HostChange))
        self.gaps_s = gaps.declared(self.hosts, changes)

    def live(self, table: str) -> "LiveTable":
        return LiveTable(self.folder / "live" / f"{table}.csv", table)

    def live_bytes(self) -> int:
        return sum(path.stat().st_size for path in self.folder.glob("live/*.csv"))

    @property
    def backup(self) -> list[Path]:
        return backup_paths(self.folder)

    @cached_property
    def exact_ids(self) -> bool:
        return has_spaced_ids(self.folder)

    def backup_epoch(self) -> int:
        contents = Contents()
        if (path := self.folder / "backup" / "epoch.txt").exists():
            contents.add(path)
        return max(contents.epochs, default=0)

    def believed(self, tables: Sequence[str]) -> dict[str, Tables]:
        """The backup's rows of these tables, by host."""
        found: dict[str, Tables] = {}
        for table in tables:
            if (path := self.folder / "backup" / f"{table}.csv").exists():
                place = COLUMNS[table].index("host")
                for row in read_rows(path, table, exact_ids=self.exact_ids):
                    found.setdefault(row[place], {}).setdefault(table, []).append(row)
        return found


class LiveTable:
    def __init__(self, path: Path, table: str) -> None:
        self._path, self._table = path, table
        try:
            cells = _read_csv(path)
        except (pa.ArrowInvalid, csv.Error, UnicodeDecodeError, OSError) as error:
            raise BadInput(f"cannot read {path}: {error}") from error
        _check_header(path, table, cells)
        for column in COLUMNS[table]:
            if column not in cells.column_names:
                cells = cells.append_column(column, pa.repeat("", len(cells)))
        self._cells = cells
        self.attributes = [name for name in cells.column_names if name and name not in COLUMNS[table]]

    def hosts(self) -> list[str]:
        return list(pc.unique(self._cells["host"]).to_pylist())

    def has_spaced_ids(self) -> bool:
        return bool(spaced_ids(self._cells))

    def keep_only(self, hosts: Collection[str]) -> pa.Table:
        """Returns the cells of all other hosts, as they are in the file."""
        cells, kept = self._cells, pc.is_in(self._cells["host"], pa.array(hosts, pa.string()))
        self._cells = cells.filter(kept)
        return cells.filter(pc.invert(kept))

    def group(self, hosts: Sequence[str]) -> None:
        """Prepare for `rows_of`. `hosts` must have every host that a row names."""
        places = pc.index_in(self._cells["host"], pa.array(hosts, pa.string())).to_numpy()
        self._order = np.argsort(places, kind="stable")
        self._bounds = np.searchsorted(places[self._order], np.arange(len(hosts) + 1))
        self._cells = self._cells.combine_chunks()

    def rows_of(self, hosts: range) -> list[list[Row]]:
        bounds = self._bounds[hosts.start : hosts.stop + 1]
        rows = self._canonical(self._cells.take(self._order[bounds[0] : bounds[-1]]))
        return [rows[start - bounds[0] : end - bounds[0]] for start, end in pairwise(bounds)]

    def rows(self) -> list[Row]:
        return self._canonical(self._cells)

    def _canonical(self, cells: pa.Table) -> list[Row]:
        """Gives what `make_row` would, but checks each distinct value once."""
        if not len(cells):
            return []
        try:
            columns = [self._column(cells, name) for name in COLUMNS[self._table]]
            further = zip(*(cells[name].to_pylist() for name in self.attributes), strict=True)
            packed = [pack_attributes(dict(zip(self.attributes, values, strict=True))) for values in further]
        except BadInput as error:
            raise BadInput(f"{self._path}: {error}") from error
        return list(zip(*columns, packed or [""] * len(cells), strict=True))

    def _column(self, cells: pa.Table, name: str) -> list[str]:
        coded = cells[name].combine_chunks().dictionary_encode()
        values = list(map(CANONICAL.get(name, check_text), coded.dictionary.to_numpy(zero_copy_only=False)))
        if name in COLUMNS[self._table][: KEY_WIDTH[self._table]] and not all(values):
            raise BadInput(f"a row has no {name}")
        return list(map(values.__getitem__, coded.indices.to_numpy().tolist()))


def _check_header(path: Path, table: str, cells: pa.Table) -> None:
    """Refuses a header that lacks the table's first column, or spells one otherwise, which would read as empty."""
    columns, names = COLUMNS[table], cells.column_names
    missing = set(columns) - set(names)
    if len(cells) and (columns[0] in missing or missing & {"_".join(name.lower().split()) for name in names}):
        raise BadInput(f"{path}, line 1: the header must spell its columns exactly, as in {','.join(columns)}")


def _read_csv(path: Path) -> pa.Table:
    if not path.exists():
        return pa.table({})
    with path.open(encoding="utf-8-sig", newline="") as file:
        records = filter(None, csv.reader(file))
        names, first = next(records, []), next(records, None)
    if len(set(names)) < len(names):
        raise csv.Error("the header names a column twice")
    if first is None:
        return pa.table({name: pa.array([], pa.string()) for name in names})
    return pyarrow.csv.read_csv(
        path,
        pyarrow.csv.ReadOptions(block_size=4 << 20),
        pyarrow.csv.ParseOptions(newlines_in_values=True),
        pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string())),
    )
