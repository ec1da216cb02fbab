"""SQLite, whose scratch server is a copy of the database's file."""

import hashlib
import io
import shutil
import sqlite3
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path

from rollcall.database.session import Cells, Column, Counter, Scratch, Session, SqlError, Table, as_text
from rollcall.database.splitting import Lexis, up_to
from rollcall.database.unpacking import NeedsRows, cut_off, opened
from rollcall.model.errors import BadInput

LEXIS = Lexis(r"""['"`[]""", {"[": up_to("]")})
_FILE = b"SQLite format 3\0"
SIGNS = (_FILE, b"PRAGMA foreign_keys=OFF;", b"BEGIN TRANSACTION;", b"/* WARNING: Script requires that SQLITE_")
_PRAGMAS = ("foreign_keys", "writable_schema", "quick_check", "table_info", "index_list", "index_info")
_TABLES = "SELECT name FROM sqlite_master WHERE type = 'table' AND name NOT LIKE 'sqlite~_%' ESCAPE '~'"


class Sqlite(Session):
    client_opening = ".bail on\n"
    opening = ("PRAGMA foreign_keys = ON",)

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection

    def execute(self, statement: str, data: str | None = None) -> None:
        with _refusals():
            self._connection.execute(statement).fetchall()

    def rows(self, query: str) -> Iterator[Cells]:
        with _refusals():
            for row in self._connection.execute(query):
                yield tuple(map(as_text, row))

    def columns(self, query: str) -> list[str]:
        with _refusals():
            return [each[0] for each in self._connection.execute(f"SELECT * FROM ({query}) LIMIT 0").description]

    def tables(self) -> dict[str, Table]:
        return {name: self._table(name) for (name,) in self.texts(f"{_TABLES} ORDER BY name")}

    def _table(self, name: str) -> Table:
        table, own = Table(self.name(name)), self.literal(name)
        needed = "\"notnull\" AND dflt_value IS NULL AND NOT (pk AND upper(type) = 'INTEGER')"
        columns = self.texts(f"SELECT name, type, {needed}, pk FROM pragma_table_info({own})")
        table.columns = {column: Column(type.lower(), is_required == "1") for column, type, is_required, _ in columns}
        keys = [tuple(column for column, *_, place in columns if place != "0")]
        for (index,) in self.texts(f'SELECT name FROM pragma_index_list({own}) WHERE "unique" AND NOT partial'):
            keys.append(
                tuple(row[0] for row in self.texts(f"SELECT name FROM pragma_index_info({self.literal(index)})"))
            )
        table.keys = [key for key in keys if key and all(key)]
        single = f'SELECT "from", "table" FROM pragma_foreign_key_list({own}) GROUP BY id HAVING count(*) = 1'
        table.references = {row[0]: row[1] for row in self.texts(single)}
        triggers = f"SELECT name FROM sqlite_master WHERE type = 'trigger' AND tbl_name = {own}"
        table.triggers = [trigger for (trigger,) in self.texts(triggers)]
        return table

    def counters(self) -> list[Counter]:
        counters = []
        for (name,) in self.texts(f"{_TABLES} AND sql LIKE '%KEY%AUTOINCREMENT%' ORDER BY name"):
            last = self.value(f"SELECT coalesce(max(seq), 0) FROM sqlite_sequence WHERE name = {self.literal(name)}")
            counters.append(Counter(name, name, self._table(name).keys[0][0], int(last), 2**63 - 1))
        return counters

    def advancing(self, counter: Counter, last: int) -> list[str]:
        name = self.literal(counter.name)
        return [
            f"DELETE FROM sqlite_sequence WHERE name = {name} AND seq < {last}",
            f"INSERT INTO sqlite_sequence SELECT {name}, {last} WHERE {name} NOT IN (SELECT name FROM sqlite_sequence)",
        ]

    def fingerprint(self, source: str, columns: Iterable[str]) -> str:
        row = " || ',' || ".join(f"quote({self.name(column)})" for column in columns)
        hashes = f"SELECT hex(substr(sha3({row}), 1, 8)) AS h FROM {source} r ORDER BY h"
        return f"SELECT hex(sha3(coalesce(group_concat(h), ''))) FROM ({hashes})"

    def type_of(self, query: str, column: str) -> str:
        others = f"SELECT count(*) > 0 AND count(*) = sum(typeof({column}) = 'integer') FROM ({query})"
        return "integer" if self.value(f"{others} WHERE {column} IS NOT NULL") == "1" else "text"

    def _encoded(self, text: str) -> str:
        return f"CAST(X'{text.encode().hex()}' AS text)"


@contextmanager
def _refusals() -> Iterator[None]:
    try:
        yield
    except (sqlite3.Error, ValueError) as error:
        raise SqlError(error) from error


def _permit(action: int, subject: str | None, detail: str | None, *_: str | None) -> int:
    """Keeps a dump's statements from reaching any other file."""
    is_pragma = action == sqlite3.SQLITE_PRAGMA and bool(detail) and subject not in (*_PRAGMAS, "foreign_key_list")
    return sqlite3.SQLITE_DENY if is_pragma or action == sqlite3.SQLITE_ATTACH else sqlite3.SQLITE_OK


def _open(path: Path, mode: str) -> sqlite3.Connection:
    with _refusals():
        connection = sqlite3.connect(f"{path.absolute().as_uri()}?mode={mode}", uri=True, isolation_level=None)
    # As in the sqlite3 program, which runs the same script later.
    connection.create_function("sha3", 1, lambda text: hashlib.sha3_256(text.encode()).digest(), deterministic=True)
    connection.set_authorizer(_permit)
    return connection


@contextmanager
def connected(path: Path, mode: str = "rw") -> Iterator[Sqlite]:
    """Yields a session on a file that exists."""
    with closing(_open(path, mode)) as connection:
        session = Sqlite(connection)
        for statement in session.opening:
            session.execute(statement)
        yield session


@contextmanager
def restored(dump: Path, database: str, needs_rows: NeedsRows) -> Iterator[Scratch]:
    """Yields a copy of a database's file, or what the text of `.dump` makes."""
    with tempfile.TemporaryDirectory(prefix="rollcall-") as folder:
        path = Path(folder, "scratch.db")
        try:
            with opened(dump) as stream:
                (_copy if stream.peek().startswith(_FILE) else _replay)(dump, stream, path)
            with connected(path) as session:
                if (found := session.texts("PRAGMA quick_check(1)")[0][0]) != "ok":
                    raise SqlError(found.replace("\n", " "))
        except SqlError as error:
            raise BadInput(f"{dump} is cut off or damaged: {error.message}") from error
        environment = {"ROLLCALL_DATABASE": str(path), "ROLLCALL_DATABASE_URL": f"sqlite:///{path}"}
        yield Scratch("", partial(connected, path), environment)


def _copy(dump: Path, stream: io.BufferedReader, path: Path) -> None:
    with path.open("wb") as file:
        shutil.copyfileobj(stream, file)
    for suffix in ("-wal", "-journal"):  # A copy of a database in use is whole only with these.
        if (beside := dump.with_name(dump.name + suffix)).is_file():
            shutil.copyfile(beside, path.with_name(path.name + suffix))


def _replay(dump: Path, stream: io.BufferedReader, path: Path) -> None:
    pending, last = "", ""
    with closing(_open(path, "rwc")) as connection, _refusals():
        for line in io.TextIOWrapper(stream, "utf-8-sig", newline=""):
            pending += line
            if line.rstrip().endswith(";") and sqlite3.complete_statement(pending):
                connection.execute(pending)
                pending, last = "", pending
    if pending.strip() or last.strip() != "COMMIT;":
        raise cut_off(dump, "the COMMIT that sqlite3 writes last")
