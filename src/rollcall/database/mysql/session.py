"""A connection to MariaDB or MySQL."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing, contextmanager
from itertools import groupby
from pathlib import Path
from typing import Any

from rollcall.database.mysql import sql
from rollcall.database.session import Cells, Column, Counter, Session, SqlError, Table, as_text
from rollcall.database.splitting import Lexis, up_to
from rollcall.model.errors import RollcallError

LEXIS = Lexis(r"""['"`]""", {quote: up_to(quote, escapes=True) for quote in "'\""}, r"--\s|#")
_BITS = {"tinyint": 8, "smallint": 16, "mediumint": 24, "int": 32}
_MOST_INDEXED = 255


class Mysql(Session):
    text_type = f"VARCHAR({_MOST_INDEXED}) COLLATE utf8mb4_bin"
    long_text_type = "MEDIUMTEXT COLLATE utf8mb4_bin"
    opening = (*(line.removesuffix(";") for line in sql.SESSION), "SET foreign_key_checks = 1")
    rolls_back_definitions = False

    def __init__(self, connection: Any) -> None:
        self._cursor = connection.cursor()

    def execute(self, statement: str, data: str | None = None) -> None:
        with _refusals():
            self._cursor.execute(statement)
            self._cursor.fetchall()
            while self._cursor.nextset():  # A procedure may fail after its first result.
                self._cursor.fetchall()

    def rows(self, query: str) -> Iterator[Cells]:
        with _refusals():
            self._cursor.execute(query)
            for row in self._cursor:
                yield tuple(map(as_text, row))

    def columns(self, query: str) -> list[str]:
        self.execute(f"SELECT * FROM ({query}) r LIMIT 0")
        return [each[0] for each in self._cursor.description]

    def _catalog(self, columns: str, view: str, rest: str = "", schema: str = "table_schema") -> list[tuple[str, ...]]:
        return self.texts(f"SELECT {columns} FROM information_schema.{view} WHERE {schema} = DATABASE() {rest}")

    def tables(self) -> dict[str, Table]:
        names = self._catalog("table_name", "tables", "AND table_type IN ('BASE TABLE', 'SYSTEM VERSIONED')")
        tables = {name: Table(self.name(name)) for (name,) in sorted(names)}
        needed = "is_nullable = 'NO' AND column_default IS NULL AND extra = ''"
        for table, column, type, is_required in self._catalog(
            f"table_name, column_name, column_type, {needed}", "columns", "ORDER BY ordinal_position"
        ):
            if table in tables:
                tables[table].columns[column] = Column(type, is_required == "1")
        order = "AND non_unique = 0 ORDER BY index_name <> 'PRIMARY', table_name, index_name, seq_in_index"
        parts = self._catalog("table_name, index_name, column_name", "statistics", order)
        for (table, _), rows in groupby(parts, lambda row: row[:2]):
            if set(key := tuple(row[2] for row in rows)) <= tables[table].columns.keys():
                tables[table].keys.append(key)
        for table, column, other in self._catalog(
            "table_name, MIN(column_name), MIN(referenced_table_name)",
            "key_column_usage",
            "AND referenced_table_name IS NOT NULL GROUP BY table_name, constraint_name HAVING COUNT(*) = 1",
        ):
            tables[table].references[column] = other
        for table, trigger in self._catalog("event_object_table, trigger_name", "triggers", schema="trigger_schema"):
            tables[table].triggers.append(trigger)
        return tables

    def counters(self) -> list[Counter]:
        self.execute("/*!80000 SET information_schema_stats_expiry = 0 */")
        following = {row[0]: row[1] for row in self._catalog("table_name, auto_increment", "tables")}
        counters = []
        for table, column, type, is_signed in self._catalog(
            "table_name, column_name, data_type, column_type NOT LIKE '%unsigned%'",
            "columns",
            "AND extra LIKE '%auto_increment%' ORDER BY table_name",
        ):
            limit = 2 ** (_BITS.get(type, 63) - int(is_signed)) - 1
            counters.append(Counter(table, table, column, int(following[table] or 1) - 1, limit))
        for (name,) in self._catalog("table_name", "tables", "AND table_type = 'SEQUENCE' ORDER BY table_name"):
            rising = f"{self.name(name)} WHERE increment >= 0 AND NOT cycle_option"
            found = self.texts(f"SELECT next_not_cached_value - 1, maximum_value FROM {rising}")
            counters += [Counter(name, "", "", int(last), int(limit)) for last, limit in found]
        return counters

    def advancing(self, counter: Counter, last: int) -> list[str]:
        name = self.name(counter.name)
        return [f"ALTER TABLE {name} AUTO_INCREMENT = {last + 1}" if counter.table else f"DO SETVAL({name}, {last})"]

    def fingerprint(self, source: str, columns: Iterable[str]) -> str:
        row = ", ".join(f"IFNULL(HEX(CAST({self.name(column)} AS BINARY)), '-')" for column in columns)
        number = f"CAST(CONV(LEFT(SHA2(CONCAT_WS(',', {row}), 256), 15), 16, 10) AS UNSIGNED)"
        return f"SELECT CONCAT_WS(':', COUNT(*), SUM({number})) FROM {source} r"

    def type_of(self, query: str, column: str) -> str:
        collation = self.value(f"SELECT COLLATION(MAX(r.{column})) FROM ({query}) r WHERE FALSE")
        return "BIGINT" if collation == "binary" else f"VARCHAR({_MOST_INDEXED}) COLLATE {collation}"

    def cast(self, expression: str, type: str) -> str:
        collation = type.partition(" COLLATE ")[2]
        return f"CONVERT({expression} USING {collation.split('_')[0]}) COLLATE {collation}" if collation else expression

    def creating(self, table: str, types: Mapping[str, str]) -> str:
        """MariaDB joins large tables only by an index, and MySQL may insist on a primary key."""
        columns = [*map(" ".join, types.items()), "rc_row INT AUTO_INCREMENT PRIMARY KEY"]
        columns += [f"KEY ({name})" for name, type in types.items() if type.startswith(("VARCHAR", "BIGINT"))]
        return f"CREATE TEMPORARY TABLE {table} ({', '.join(columns)})"

    def name(self, identifier: str) -> str:
        return sql.name(identifier)

    def _encoded(self, text: str) -> str:
        return f"_utf8mb4 X'{text.encode().hex()}'"


@contextmanager
def _refusals() -> Iterator[None]:
    import pymysql

    try:
        yield
    except pymysql.Error as error:
        raise SqlError(error.args[-1]) from error


def require_driver() -> None:
    try:
        import pymysql  # noqa: F401
    except ImportError:
        next_step = 'Install Rollcall with its `mysql` extra: pip install ".[mysql]"'
        raise RollcallError("PyMySQL is not installed", code="no-driver", next_step=next_step) from None


@contextmanager
def connected(socket: Path, user: str, database: str | None) -> Iterator[Mysql]:
    """Yields a session on a scratch server."""
    import pymysql

    with _refusals():
        connection = pymysql.connect(
            unix_socket=str(socket),
            user=user,
            database=database,
            autocommit=True,
            conv={},
            cursorclass=pymysql.cursors.SSCursor,
        )
    with closing(connection):
        session = Mysql(connection)
        for statement in session.opening:
            session.execute(statement)
        yield session
