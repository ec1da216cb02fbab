"""The export as one SQLite file.

A database takes one writer. So threads write each batch to a small one of its own, and the rows are copied from there,
which SQLite does without decoding them. Arrow's driver writes those, since it makes no Python object of a value.
"""

import os
import sqlite3
import uuid
from contextlib import closing
from functools import partial
from pathlib import Path

import msgspec
import pyarrow as pa
from adbc_driver_sqlite import dbapi as adbc

from rollcall.export import schema
from rollcall.export.archive import Archive, Manifest, why_poorer_than
from rollcall.export.lost_rows import first_lost_in_sql
from rollcall.export.staging import staged_file
from rollcall.export.tables import tables_of, typed
from rollcall.model.errors import BadInput, Refused

_APPLICATION_ID = b"RCAL"  # At offset 68 of the file, it tells our export from somebody's own database.
# No journal: the staged file is synced, or thrown away, as a whole.
_SETTINGS = ("PRAGMA page_size = 16384", "PRAGMA journal_mode = OFF", "PRAGMA synchronous = OFF")
# An index is sorted in runs of the cache's size, a thread to each. A large cache would leave the threads idle.
_SORTING = ("PRAGMA threads = 8", "PRAGMA cache_size = -16000")


def write_sqlite(archive: Archive, out: Path) -> None:
    with staged_file(out, _APPLICATION_ID, offset=68) as staged:
        try:
            with closing(sqlite3.connect(staged, isolation_level=None)) as database:
                _load(archive, database, staged.parent)
            _check_no_journal(out.resolve())
            if out.exists() and out.stat().st_size:
                _check_loses_nothing(staged, out, archive.manifest)
        except sqlite3.IntegrityError as error:
            raise schema.recheck_failed(error) from error
        except (sqlite3.Error, adbc.Error, msgspec.DecodeError) as error:
            raise BadInput(f"cannot write {out}: {error}", code="write-failed") from error


def _check_loses_nothing(staged: Path, out: Path, new: Manifest) -> None:
    with closing(sqlite3.connect(staged, isolation_level=None)) as database:

        def compare_rows() -> str:
            lost = first_lost_in_sql(database)
            return lost and f"with rows that this one lacks, such as {lost}"

        if (earlier := _attach_earlier(database, out, new)) and (why := why_poorer_than(earlier, new, compare_rows)):
            message = f"{out} holds an export {why}. Nothing was changed."
            raise Refused(message, code="poorer-export", next_step="Export to another file.")


def _attach_earlier(database: sqlite3.Connection, out: Path, new: Manifest) -> Manifest | None:
    """Its manifest, or None for a file that is too damaged to open, such as one that was cut short."""
    try:
        database.execute("ATTACH ? AS earlier", [os.fsencode(out.resolve())])
        found = database.execute("SELECT * FROM earlier.manifest")
    except sqlite3.DatabaseError as error:
        if error.sqlite_errorcode not in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
            raise
        return None
    row = dict(zip((column[0] for column in found.description), found.fetchone() or (), strict=False))
    if "json" in row:
        return msgspec.json.decode(row["json"] or "", type=Manifest)
    # Up to 0.5.0, a file names neither its store nor its backup.
    return Manifest(new.format, row.get("log_index", 0), row.get("generation", -1), backup=new.backup)


def _check_no_journal(out: Path) -> None:
    """SQLite would lay the earlier file's changes over the new one."""
    for journal in (out.with_name(out.name + suffix) for suffix in ("-wal", "-journal")):
        if journal.exists():
            message = f"{journal} exists: a program has {out.name} open, or did not close it. Nothing was changed."
            raise BadInput(message, code="in-use", next_step="Close that program, or export to another file.")


def _load(archive: Archive, database: sqlite3.Connection, scratch: Path) -> None:
    def run(*statements: str) -> None:
        for statement in statements:
            database.execute(statement)

    run(*_SETTINGS, *_SORTING, f"PRAGMA application_id = {int.from_bytes(_APPLICATION_ID)}", *schema.create_tables({}))
    for table in tables_of(archive):
        for part in table.convert(partial(_write_part, table.name, scratch)):
            database.execute("ATTACH ? AS part", [os.fsencode(part)])
            run(f"INSERT INTO main.{table.name} SELECT * FROM part.{table.name}", "DETACH part")
            part.unlink()
        run(*schema.indexes(table.name))
    run(schema.insert_manifest(archive.manifest), *schema.rechecks("json_extract(attributes, '$.shareable')"))
    run("ALTER TABLE manifest ADD COLUMN json text")
    database.execute("UPDATE manifest SET json = ?", [archive.manifest_text.decode()])


def _write_part(table: str, scratch: Path, batch: pa.RecordBatch) -> Path:
    part = scratch / f"{uuid.uuid4()}.part"
    with adbc.connect(part.as_uri(), autocommit=True) as database, database.cursor() as cursor:
        for statement in (*_SETTINGS, schema.create_table(table, {})):
            cursor.execute(statement)
            cursor.fetchall()
        cursor.adbc_ingest(table, pa.table(typed(table, batch)), mode="append")
    return part
