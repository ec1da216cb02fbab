"""`rollcall.export.sqlite` with one writer: the driver loads the final file itself."""

import sqlite3
from collections.abc import Iterable
from contextlib import closing
from functools import partial
from pathlib import Path

import pyarrow as pa
from adbc_driver_sqlite import dbapi as adbc

from rollcall.export import schema
from rollcall.export.archive import Archive
from rollcall.export.staging import staged_file
from rollcall.export.tables import tables_of, typed
from rollcall.model.errors import BadInput

_APPLICATION_ID = b"RCAL"  # At offset 68 of the file, it tells our export from somebody's own database.
# The staged file is synced, or thrown away, as a whole.
_UNSAFE = ("PRAGMA journal_mode = OFF", "PRAGMA synchronous = OFF")
# An index is sorted in runs of the cache's size, a thread to each. A large cache would leave the threads idle.
_SORTING = ("PRAGMA threads = 8", "PRAGMA cache_size = -16000")


def write_sqlite(export: Archive, out: Path) -> None:
    header = ("PRAGMA page_size = 16384", f"PRAGMA application_id = {int.from_bytes(_APPLICATION_ID)}")
    with staged_file(out, _APPLICATION_ID, offset=68) as staged:
        try:
            _run(staged, [*header, *schema.create_tables({})])
            _load(export, staged)
            indexes = [statement for table in schema.INDEXES.values() for statement in table]
            _run(staged, [*_SORTING, schema.insert_manifest(export.manifest), *indexes, *schema.RECHECKS])
        except sqlite3.IntegrityError as error:
            raise schema.recheck_failed(error) from error
        except (sqlite3.Error, adbc.Error) as error:
            raise BadInput(f"cannot write {out}: {error}", code="write-failed") from error


def _run(path: Path, statements: Iterable[str]) -> None:
    with closing(sqlite3.connect(path, isolation_level=None)) as database:
        for statement in (*_UNSAFE, *statements):
            database.execute(statement)


def _load(export: Archive, path: Path) -> None:
    """Arrow's driver makes no Python object of a value. It is a second copy of SQLite, so `_run` must not overlap."""
    with adbc.connect(path.as_uri(), autocommit=True) as database, database.cursor() as cursor:
        for statement in _UNSAFE:
            cursor.execute(statement)
            cursor.fetchall()
        for table in tables_of(export):
            for columns in table.convert(partial(typed, table.name)):
                cursor.adbc_ingest(table.name, pa.table(columns), mode="append")
