"""The export in PostgreSQL, loaded directly or written as a script. Both run the same steps in one transaction.

Nothing is ever dropped: a schema that already has one of the tables refuses the load.
"""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from rollcall.backup.text import text, text_bytes
from rollcall.database.postgres.session import ESCAPES
from rollcall.export import earlier_script, schema
from rollcall.export.archive import Archive
from rollcall.export.files import lines
from rollcall.export.staging import staged_file
from rollcall.export.tables import ATTRIBUTES, tables_of, typed
from rollcall.export.threads import read_ahead
from rollcall.model.errors import BadInput, Refused, RollcallError, Unavailable

_TYPES = {"ip": "inet", "cidr": "cidr", ATTRIBUTES: "jsonb"}
# An index's row holds at most 2,704 bytes, and an id may be longer.
_KEY = "(CASE WHEN octet_length({id}) < 1000 THEN {id} ELSE left({id}, 200) || md5({id}) END)"
# For this transaction only. A large index is then sorted in memory by several workers, and ANALYZE takes the small
# sample that is enough to plan the rechecks.
_SETTINGS = {
    "maintenance_work_mem": "'256MB'",
    "max_parallel_maintenance_workers": 6,
    "min_parallel_table_scan_size": "'1MB'",
    "default_statistics_target": 10,
}
_STEPS_AHEAD = 8  # So that the next table's rows are ready once an index is built.
_SCRIPT_HEAD = b"-- A Rollcall export. Load it with: psql -f FILE DATABASE\n"


@dataclass(frozen=True, slots=True)
class Step:
    statement: str
    rows: bytes | None = None  # For a COPY, in its text format.


def write_script(archive: Archive, out: Path, schema_name: str) -> None:
    with staged_file(out, _SCRIPT_HEAD) as staged:
        with staged.open("wb") as file:
            file.write(_SCRIPT_HEAD + b"\\set ON_ERROR_STOP on\nSET client_encoding = 'UTF8';\nBEGIN;\n")
            for step in _steps(archive, schema_name):
                file.write(f"{step.statement};\n".encode())
                if step.rows is not None:
                    file.writelines((step.rows, b"\\.\n"))
            file.write(earlier_script.label(archive.manifest) + b"COMMIT;\n")
        if out.exists() and out.stat().st_size:
            earlier_script.check_loses_nothing(staged, out, archive.manifest)


def load(archive: Archive, url: str, schema_name: str) -> None:
    try:
        import psycopg
    except ImportError:
        next_step = "Install Rollcall with its `postgres` extra, or write a script with --out and run it with psql."
        raise BadInput("--url needs the psycopg package.", next_step=next_step) from None
    try:
        timeout = psycopg.conninfo.conninfo_to_dict(url).get("connect_timeout") or 10
    except psycopg.Error:  # Its message would quote the URL, password and all.
        raise BadInput("--url is not a PostgreSQL URL such as postgresql://USER@HOST/DATABASE") from None
    try:
        with psycopg.connect(url, client_encoding="UTF8", connect_timeout=timeout) as database:
            for step in read_ahead(_steps(archive, schema_name), _STEPS_AHEAD):
                if step.rows is None:
                    database.execute(step.statement.encode())
                    continue
                with database.cursor().copy(step.statement.encode()) as copy:
                    copy.write(step.rows)
    except psycopg.errors.DuplicateTable as error:
        next_step = "Name another schema with --schema, or drop that one yourself."
        raise Refused(f"In schema {schema_name}, {error}. Nothing was changed.", next_step=next_step) from error
    except psycopg.IntegrityError as error:
        raise schema.recheck_failed(error) from error
    except psycopg.Error as error:
        kind = Unavailable if isinstance(error, psycopg.OperationalError) else RollcallError
        raise kind(
            "PostgreSQL did not take the export.", evidence=list(map(str.strip, str(error).splitlines()))
        ) from error


def _steps(archive: Archive, schema_name: str) -> Iterator[Step]:
    if not re.fullmatch(r"[a-z_][a-z0-9_]{0,62}", schema_name):
        raise BadInput(f"the schema {schema_name!r} must be at most 63 lower-case letters, digits and underscores")
    # Even IF NOT EXISTS needs the right to create schemas, which the owner of an existing one may lack.
    yield Step(
        f"DO $$ BEGIN IF to_regnamespace('\"{schema_name}\"') IS NULL"
        f' THEN CREATE SCHEMA "{schema_name}"; END IF; END $$'
    )
    yield Step(f'SET LOCAL search_path = "{schema_name}"')
    yield from (Step(f"SET LOCAL {name} = {value}") for name, value in _SETTINGS.items())
    yield from map(Step, schema.create_tables(_TYPES))
    for table in tables_of(archive):
        attributes = f"ALTER TABLE {table.name} ALTER {ATTRIBUTES}"
        yield Step(f"{attributes} SET DEFAULT '{{}}'")
        yield from table.convert(partial(_copy, table.name))
        yield Step(f"{attributes} DROP DEFAULT")
        yield from map(Step, (f"ANALYZE {table.name}", *schema.indexes(table.name, _KEY)))
    yield from map(
        Step, (schema.insert_manifest(archive.manifest), *schema.rechecks("attributes ->> 'shareable'", _KEY))
    )


def _copy(table: str, batch: pa.RecordBatch) -> Step:
    """The text format escapes line ends and backslashes, so no value can end the data and go on as SQL."""
    columns, fields = typed(table, batch), []
    if pc.equal(columns[ATTRIBUTES], text("{}")).false_count == 0:
        del columns[ATTRIBUTES]  # Parsing even that is a sixth of the server's work.
    for values in columns.values():
        field = values.cast(pa.string())
        present = text_bytes(field).tobytes()
        for character, escaped in ESCAPES.items():
            if character.encode() in present:
                field = pc.replace_substring(field, character, escaped)
        fields.append(field.fill_null("\\N"))
    # Frozen rows need no check of their visibility by each index, and no rewriting by the first vacuum.
    return Step(f"COPY {table} ({', '.join(columns)}) FROM STDIN (FREEZE)", lines(fields, "\t", "\n"))
