"""A connection to PostgreSQL."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import TYPE_CHECKING, Any

from rollcall.database.session import Cells, Column, Counter, Session, SqlError, Statement, Table, Value
from rollcall.model.errors import RollcallError

if TYPE_CHECKING:
    import psycopg

# For the text format of COPY. The backslash comes first. With these, no value can end the data and go on as SQL.
ESCAPES = {"\\": "\\\\", "\t": "\\t", "\n": "\\n", "\r": "\\r"}
_ESCAPING = str.maketrans(ESCAPES)
_LIMITS = {"smallint": 2**15 - 1, "integer": 2**31 - 1}
_TABLES = """(
    SELECT c.oid, CASE n.nspname WHEN 'public' THEN '' ELSE n.nspname || '.' END || c.relname AS name,
        format('%I.%I', n.nspname, c.relname) AS sql
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition AND n.nspname !~ '^(pg_|information_schema$)')"""
_FOR_EACH_FORCED = (
    "DO $$DECLARE t regclass; BEGIN FOR t IN SELECT name FROM rc_forced LOOP"
    " EXECUTE format('ALTER TABLE %s {} ROW LEVEL SECURITY', t); END LOOP; END$$"
)


class Postgres(Session):
    client_opening = "\\set ON_ERROR_STOP on\n\\set QUIET on\n"
    opening = (
        "SET client_encoding = 'UTF8'",
        "SET standard_conforming_strings = on",
        "SET statement_timeout = 0",
        "SET row_security = off",  # A statement then fails where a policy would hide rows from it.
    )
    # Row security spares a table's owner unless it is forced. No other session ever sees it unforced.
    unhiding = (
        "CREATE TEMPORARY TABLE rc_forced AS SELECT oid::regclass AS name FROM pg_class"
        " WHERE relforcerowsecurity AND pg_has_role(relowner, 'USAGE')",
        _FOR_EACH_FORCED.format("NO FORCE"),
    )
    hiding = ("SET CONSTRAINTS ALL IMMEDIATE", _FOR_EACH_FORCED.format("FORCE"))  # No check may wait on such a table.

    def __init__(self, connection: "psycopg.Connection[Any]") -> None:
        self._cursor = connection.cursor()

    @property
    def encoding(self) -> str:
        """Python's name for the client's encoding. SQL_ASCII holds any text."""
        return {"ascii": "utf-8"}.get(name := self._cursor.connection.info.encoding, name)

    def execute(self, statement: str, data: str | Iterable[bytes] | None = None) -> None:
        with _refusals():
            if data is None:
                self._cursor.execute(statement.encode(errors="surrogateescape"))
                return
            with self._cursor.copy(statement.encode(errors="surrogateescape")) as copy:
                for part in [data.encode()] if isinstance(data, str) else data:
                    copy.write(part)

    def rows(self, query: str) -> Iterator[Cells]:
        with _refusals(), self._cursor.copy(f"COPY ({query}) TO STDOUT".encode()) as copy:
            yield from copy.rows()

    def columns(self, query: str) -> list[str]:
        self.execute(f"SELECT * FROM ({query}) r LIMIT 0")
        return [column.name for column in self._cursor.description or ()]

    def tables(self) -> dict[str, Table]:
        tables = {name: Table(sql) for name, sql in self.texts(f"SELECT name, sql FROM {_TABLES} t ORDER BY name")}
        for table, column, type, is_required in self.texts(
            "SELECT t.name, attname, format_type(atttypid, atttypmod), "
            "attnotnull AND NOT atthasdef AND attidentity = ''"
            f" FROM {_TABLES} t JOIN pg_attribute ON attrelid = t.oid WHERE attnum > 0 AND NOT attisdropped"
            " ORDER BY attnum"
        ):
            tables[table].columns[column] = Column(type, is_required == "t")
        for table, key in self.texts(
            f"SELECT t.name, string_agg(attname, chr(31) ORDER BY attnum) FROM {_TABLES} t"
            " JOIN pg_index ON indrelid = t.oid JOIN pg_attribute ON attrelid = t.oid AND attnum = ANY (indkey)"
            " WHERE indisunique AND indpred IS NULL AND indexprs IS NULL"
            " GROUP BY t.name, indexrelid, indisprimary ORDER BY indisprimary DESC, indexrelid"
        ):
            tables[table].keys.append(tuple(key.split("\x1f")))
        for table, column, other in self.texts(
            f"SELECT t.name, attname, o.name FROM {_TABLES} t JOIN pg_constraint ON conrelid = t.oid"
            f" JOIN {_TABLES} o ON o.oid = confrelid JOIN pg_attribute ON attrelid = t.oid AND conkey = ARRAY[attnum]"
        ):
            tables[table].references[column] = other
        triggers = f"SELECT t.name, tgname FROM {_TABLES} t JOIN pg_trigger ON tgrelid = t.oid WHERE NOT tgisinternal"
        for table, trigger in self.texts(triggers):
            tables[table].triggers.append(trigger)
        return tables

    def counters(self) -> list[Counter]:
        found = self.texts(
            "SELECT format('%s.%I', relnamespace::regnamespace, relname), t.name, attname, atttypid::regtype, seqmax"
            " FROM pg_sequence JOIN pg_class s ON s.oid = seqrelid"
            " LEFT JOIN pg_depend ON objid = seqrelid AND classid = 'pg_class'::regclass AND deptype IN ('a', 'i')"
            f" LEFT JOIN {_TABLES} t ON t.oid = refobjid"
            " LEFT JOIN pg_attribute ON attrelid = t.oid AND attnum = refobjsubid"
            " WHERE seqincrement > 0 AND NOT seqcycle AND relpersistence <> 't' ORDER BY 1"
        )
        counters = []
        for name, table, column, type, most in found:
            last = int(self.value(f"SELECT last_value FROM {name}"))
            counters.append(Counter(name, table, column, last, min(int(most), _LIMITS.get(type, int(most)))))
        return counters

    def advancing(self, counter: Counter, last: int) -> list[str]:
        leap = f"PERFORM setval(tableoid, greatest({last}, last_value)) FROM {counter.name};"
        return [f"DO '{f'BEGIN {leap} END'.replace(chr(39), chr(39) * 2)}'"]

    def fingerprint(self, source: str, columns: Iterable[str]) -> str:
        text = f"ROW({', '.join(map(self.name, columns))})::text"
        row = f"encode(convert_to({text}, 'UTF8'), 'escape') COLLATE \"C\""  # The same in every encoding.
        return f"SELECT concat(count(*), ':', sum(hashtextextended({row}, 0))) FROM {source} r"

    def type_of(self, query: str, column: str) -> str:
        return self.value(f"SELECT format_type(pg_typeof((SELECT r.{column} FROM ({query}) r LIMIT 0)), -1)")

    def cast(self, expression: str, type: str) -> str:
        return f"CAST({expression} AS {type})"

    def analyzing(self, tables: Iterable[str]) -> list[str]:
        return [f"ANALYZE {table}" for table in tables]

    def filling(self, table: str, columns: Iterable[str], rows: Iterable[Sequence[Value]]) -> Iterator[Statement]:
        if data := "".join("\t".join(map(_field, row)) + "\n" for row in rows):
            yield Statement(f"COPY {table} ({', '.join(columns)}) FROM STDIN", data)

    def _encoded(self, text: str) -> str:
        return f"convert_from(decode('{text.encode().hex()}', 'hex'), 'UTF8')"


def _field(value: Value) -> str:
    return "\\N" if value is None else str(int(value)) if isinstance(value, int) else value.translate(_ESCAPING)


@contextmanager
def _refusals() -> Iterator[None]:
    import psycopg

    try:
        yield
    except psycopg.Error as error:
        key = detail if (detail := error.diag.message_detail or "").startswith("Key ") else ""  # No whole rows.
        raise SqlError(f"{error.diag.message_primary}. {key}" if key else error) from error


def require_driver() -> None:
    try:
        import psycopg  # noqa: F401
    except ImportError:
        next_step = 'Install Rollcall with its `postgres` extra: pip install ".[postgres]"'
        raise RollcallError("psycopg is not installed", code="no-driver", next_step=next_step) from None


@contextmanager
def connected(where: str) -> Iterator[Postgres]:
    """Yields a session. `where` is what psql takes: a database's name, a URL or settings."""
    require_driver()
    import psycopg

    place: Mapping[str, Any] = {"conninfo" if "=" in where or "://" in where else "dbname": where}
    with _refusals():
        connection = psycopg.connect(**place, autocommit=True, prepare_threshold=None, connect_timeout=10)
    try:
        session = Postgres(connection)
        for statement in session.opening:
            session.execute(statement)
        yield session
    finally:
        connection.close()
