"""From files to blocks or rows. Nothing is returned unless every file is sound."""

import hashlib
import os
import tempfile
from concurrent.futures import Executor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from rollcall.backup.columns import canonical_columns, encode_part
from rollcall.backup.folder import MANIFEST, TABLES, Contents, table_of
from rollcall.backup.leftovers import drop_unfinished, strip_total, strip_verdicts
from rollcall.backup.nulls import DEFINED_IN, resolve_nulls
from rollcall.backup.sheet import Sheet, read_sheet
from rollcall.model.blocks import BLOCK_ROWS
from rollcall.model.errors import BadInput
from rollcall.model.tables import COLUMNS, Row

PART_ROWS = 4 * BLOCK_ROWS


@dataclass(frozen=True, slots=True)
class Backup:
    id: str  # A digest of the epoch and the blocks, so equal ids mean that the parts of an upload are the same.
    epoch: int
    blocks: list[bytes]
    rows: dict[str, int]
    notes: list[str]


def read_backup(paths: list[Path]) -> Backup:
    """Each path is a folder of tables, one table, or a SQL dump of OpenStack's databases."""
    contents = Contents()
    for path in paths:
        contents.add(path)
    with tempfile.TemporaryDirectory(prefix="rollcall-backup-") as converted, _threads() as pool:
        if contents.dumps:
            from rollcall.openstack import convert  # Most backups have no dump, and start-up is on the clock.

            contents.notes += convert(contents.dumps, Path(converted)).notes
            contents.add(Path(converted))
        sheets, notes = _read_sheets(contents.tables, pool), contents.notes
        if paths and not sheets and not contents.epochs:
            raise BadInput(f"every table in {', '.join(map(str, paths))} is blank, without even a header")
        read = {sheet.path for sheet in sheets}
        notes += [f"{path.name} is blank: read as an empty table" for _, path in contents.tables if path not in read]
        saved = [sheet for sheet in sheets if not _is_exact(sheet.path) and sheet.path.parent != Path(converted)]
        notes += resolve_nulls(saved, lambda: saved)
        rows = dict.fromkeys(TABLES, 0)
        for sheet in sheets:
            strip_total(sheet)
            strip_verdicts(sheet)
            notes += drop_unfinished(sheet) + _missing_columns(sheet)
            rows[sheet.table] += len(sheet.cells)
        padded = pool.map(_padded_ids, sheets)
        encoded = [pool.submit(encode_part, sheet, part) for sheet in sheets for part in _parts(sheet)]
        notes += [note for found in padded for note in found]
        blocks = [block for part in encoded for block in part.result()]
        epoch = max(contents.epochs, default=0)
        digests = b"".join(pool.map(lambda block: hashlib.sha256(block).digest(), blocks))
    return Backup(hashlib.sha256(b"%d:%s" % (epoch, digests)).hexdigest()[:32], epoch, blocks, rows, notes)


def read_table(path: Path, table: str) -> pa.Table:
    """One file's canonical rows as columns of text: the table's own, then "attributes", packed as in a row."""
    names = [*COLUMNS[table], "attributes"]
    batches = [pa.record_batch([field.dictionary_decode() for field in part], names) for part in _columns(path, table)]
    return pa.Table.from_batches(batches, pa.schema(dict.fromkeys(names, pa.string())))


def read_rows(path: Path, table: str) -> list[Row]:
    """One file's canonical rows, in order. Unlike in a backup, unfinished work is kept."""
    rows: list[Row] = []
    for part in _columns(path, table):
        fields = (field.dictionary.to_numpy(zero_copy_only=False)[field.indices.to_numpy()].tolist() for field in part)
        rows += zip(*fields, strict=True)
    return rows


def _columns(path: Path, table: str) -> list[list[pa.DictionaryArray]]:
    with _threads() as pool:
        if (sheet := read_sheet(path, table, pool)) is None:
            return []
        if not _is_exact(path):
            resolve_nulls([sheet], lambda: [sheet, *_siblings(sheet, pool)])
        strip_total(sheet)
        strip_verdicts(sheet)
        return list(pool.map(lambda part: canonical_columns(sheet, part), _parts(sheet)))


def _threads() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(min(os.cpu_count() or 1, 16), thread_name_prefix="backup")


def _read_sheets(files: list[tuple[str, Path]], pool: Executor) -> list[Sheet]:
    files = sorted(files, key=lambda file: list(COLUMNS).index(file[0]))
    with ThreadPoolExecutor(len(COLUMNS)) as readers:  # These wait on `pool`, so they cannot run in it.
        return [sheet for sheet in readers.map(lambda file: read_sheet(file[1], file[0], pool), files) if sheet]


def _siblings(sheet: Sheet, pool: Executor) -> list[Sheet]:
    """The other tables in its folder, if it is named as one of a set."""
    files = [(table_of(path), path) for path in sheet.path.parent.iterdir()] if table_of(sheet.path) else []
    return _read_sheets([(table, path) for table, path in files if table not in ("", sheet.table)], pool)


def _is_exact(path: Path) -> bool:
    """Our own export writes nothing as an empty field, so every word in it is meant."""
    return path.with_name(MANIFEST).exists() and path.with_name("scopes.csv").exists()


def _parts(sheet: Sheet) -> list[pa.Table]:
    return [sheet.cells.slice(start, PART_ROWS) for start in range(0, len(sheet.cells), PART_ROWS)]


def _missing_columns(sheet: Sheet) -> list[str]:
    missing = [
        name for name in COLUMNS[sheet.table] if name not in sheet.names and (sheet.table, name) != ("ips", "host")
    ]
    return [f"{sheet.path.name} has no column {', '.join(missing)}: read as empty"] if missing else []


def _padded_ids(sheet: Sheet) -> list[str]:
    """Ids stay exact, but a stray space is more often a slip than a name."""
    notes = []
    for name in sheet.names:
        if name in COLUMNS[sheet.table] and name in {COLUMNS[sheet.table][0], "rack", *DEFINED_IN} - {"racks"}:
            column = sheet.cells[name]
            if count := pc.sum(pc.or_(pc.starts_with(column, " "), pc.ends_with(column, " "))).as_py():
                notes.append(f"{sheet.path.name}: {name} starts or ends with a space in {count} rows; ids stay exact")
    return notes
