"""Databases loaded under other names, where no service finds them. So the load need not wait for the hold."""

import hashlib
import shlex
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Protocol

from rollcall.common.display import one_line
from rollcall.database.mysql import sql
from rollcall.database.mysql.client import Server
from rollcall.database.mysql.parts import NOT_FOR_ASIDE
from rollcall.database.mysql.restoring import UNFINISHED, Restored, require_vacant, restore
from rollcall.database.mysql.statements import SeemsLimited, never
from rollcall.model.errors import BadInput, Refused

PREFIX = "rollcall_aside_"
_CHANGING = "rollcall_unfinished_change"  # A table that only one command can create, and that is never moved.


class Change(Protocol):
    """Of the databases that are aside. It need not be one transaction."""

    def check(self, server: Server) -> None:
        """Raises an error unless it fits them. It changes nothing."""

    def apply(self, server: Server) -> None:
        """Makes it."""


def load_aside(
    dumps: list[Path],
    server: Server,
    connections: int,
    only: Collection[str] = (),
    *,
    unchecked: bool = False,
    seems_limited: SeemsLimited = never,
) -> Restored:
    """Each database keeps the mark of an unfinished restore. Once all are whole, its comment says what they hold."""
    if not all(dump.is_file() for dump in dumps):
        raise BadInput("--aside takes only files, since it must know them again", code=NOT_FOR_ASIDE)
    if earlier := databases_aside(server):
        raise _unusable(earlier, "a dump is already loaded aside, or is being loaded")
    origin = _origin(dumps, only)
    restored = restore(dumps, server, connections, only, PREFIX, unchecked=unchecked, seems_limited=seems_limited)
    seal = sql.literal(_seal(origin, _tables(server)))
    marks = (f"{sql.name(PREFIX + name)}.{UNFINISHED}" for name in restored.databases)
    server.execute((f"ALTER TABLE {mark} COMMENT {seal};\n" for mark in marks), "ending the load")
    return restored


def move_into_place(
    dumps: list[Path], server: Server, only: Collection[str] = (), change: Change | None = None
) -> Restored | None:
    """Renames all tables in one statement, after making the change. Returns None if nothing is loaded aside."""
    if not (databases := databases_aside(server)):
        return None
    tables = _tables(server)
    marks = sql.condition({"table_schema": [PREFIX + name for name in databases], "table_name": UNFINISHED})
    seals = [seal for (seal,) in server.select(["table_comment"], f"information_schema.tables WHERE {marks}")]
    if len(seals) < len(databases) or not all(seals):
        raise _unusable(databases, "the load with --aside has not finished")
    if any(table == _CHANGING for _, table in tables):
        raise _unusable(databases, "a repair of what is loaded aside has not finished")
    if set(seals) != {_seal(_origin(dumps, only), tables)}:
        raise _unusable(
            databases, "what is loaded aside is of other dumps or another --only, or its tables have changed"
        )
    require_vacant(server, databases)
    if change:
        change.check(server)
        lock = f"CREATE TABLE {sql.name(PREFIX + min(databases))}.{_CHANGING} (n INT PRIMARY KEY);"
        server.execute([*sql.SESSION, lock], "beginning the repair")
        change.apply(server)
        tables = [(name, table) for name, table in _tables(server) if table != _CHANGING]
    moves = (f"{sql.name(PREFIX + db)}.{sql.name(table)} TO {sql.name(db)}.{sql.name(table)}" for db, table in tables)
    script = [
        *(f"CREATE DATABASE IF NOT EXISTS {sql.name(db)} COLLATE {sql.name(kind)};" for db, kind in databases.items()),
        f"RENAME TABLE {', '.join(moves)};",
        *(f"DROP DATABASE {sql.name(PREFIX + name)};" for name in databases),
        f"DROP TABLE {', '.join(f'{sql.name(name)}.{UNFINISHED}' for name in databases)};",
    ]
    server.execute([*sql.SESSION, *script], "moving the databases into place")
    return Restored(list(databases), [])


def databases_aside(server: Server) -> dict[str, str]:
    """Returns their true names, each with its collation."""
    rows = server.select(["schema_name", "default_collation_name"], "information_schema.schemata")
    return {name.removeprefix(PREFIX): collation for name, collation in sorted(rows) if name.startswith(PREFIX)}


def _tables(server: Server) -> list[tuple[str, str]]:
    rows = server.select(["table_schema", "table_name"], "information_schema.tables")
    return sorted((name.removeprefix(PREFIX), table) for name, table in rows if name.startswith(PREFIX))


def _origin(dumps: list[Path], only: Collection[str]) -> list[str]:
    words = set(only)
    for dump in dumps:
        with dump.open("rb") as file:
            words.add(hashlib.file_digest(file, "sha256").hexdigest())
    return sorted(words)


def _seal(origin: list[str], tables: list[tuple[str, str]]) -> str:
    return hashlib.sha256(ascii(("aside/1", origin, tables)).encode()).hexdigest()


def _unusable(databases: Iterable[str], why: str) -> Refused:
    drop = shlex.join(["mariadb", "-e", " ".join(f"DROP DATABASE {sql.name(PREFIX + name)};" for name in databases)])
    next_step = one_line(f"Let a command that is running end. Or remove it and begin again: {drop}")
    return Refused(f"{why}. Nothing was changed", code="restore-unfinished", next_step=next_step)
