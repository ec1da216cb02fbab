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
_BROKEN_OFF = "broken-off"  # The word of no change.


class Change(Protocol):
    """Of the databases that are aside. It need not be one transaction."""

    def check(self, server: Server) -> None:
        """Raises an error unless it fits them. It changes nothing."""

    def begin(self, server: Server) -> str:
        """Makes the part that can be made ahead, and returns a word by which that is known again."""

    def apply(self, server: Server) -> None:
        """Makes it, or what is left of it."""


def load_aside(
    dumps: list[Path],
    server: Server,
    connections: int,
    only: Collection[str] = (),
    *,
    unchecked: bool = False,
    seems_limited: SeemsLimited = never,
) -> Restored:
    """Each database keeps the mark of an unfinished restore. Once all are whole, its comment says what they hold.

    An earlier load that has finished is kept if it is of these dumps and unchanged, and is otherwise replaced."""
    if not all(dump.is_file() for dump in dumps):
        raise BadInput("--aside takes only files, since it must know them again", code=NOT_FOR_ASIDE)
    origin = _origin(dumps, only)
    if earlier := databases_aside(server):
        if _comment(server, earlier) == _seal(origin, _tables(server)):
            return Restored(list(earlier), [])
        discard(server)
    restored = restore(dumps, server, connections, only, PREFIX, unchecked=unchecked, seems_limited=seems_limited)
    _set_comment(server, restored.databases, _seal(origin, _tables(server)))
    return restored


def change_ahead(dumps: list[Path], server: Server, only: Collection[str], change: Change) -> None:
    """Begins a change of what is loaded aside. That can then be moved only with the rest of the same change."""
    databases, origin, word = databases_aside(server), _origin(dumps, only), _BROKEN_OFF
    comment = _require_origin(server, databases, origin, "")
    change.check(server)
    _lock(server, databases, comment)
    try:
        word = change.begin(server)
    finally:  # After an error or an interruption too, so that the next command loads the dumps again by itself.
        _set_comment(server, databases, f"{_seal(origin, _tables(server))} {word}")
        server.execute([*sql.SESSION, f"DROP TABLE {_lock_of(databases)};"], "ending the repair")


def changed_ahead(server: Server) -> str:
    """Returns the word of the change that has been begun, if any has."""
    databases = databases_aside(server)
    return _comment(server, databases).partition(" ")[2] if databases else ""


def discard(server: Server) -> None:
    """Drops what is loaded aside, unless a command may be at work on it."""
    databases = databases_aside(server)
    _lock(server, databases, _comment(server, databases))
    last_first = sorted(databases, reverse=True)  # The first has the lock.
    drops = (f"DROP DATABASE {sql.name(PREFIX + name)};" for name in last_first)
    server.execute([*sql.SESSION, *drops], "dropping what was loaded aside")


def move_into_place(
    dumps: list[Path], server: Server, only: Collection[str] = (), change: Change | None = None, begun: str = ""
) -> Restored | None:
    """Renames all tables in one statement, after making the change. Returns None if nothing is loaded aside.

    `begun` is the word of its part that was made ahead. Databases that have any other change are dropped."""
    if changed_ahead(server) not in ("", begun):
        discard(server)
    if not (databases := databases_aside(server)):
        return None
    comment = _require_origin(server, databases, _origin(dumps, only), begun)
    require_vacant(server, databases)
    if change:
        change.check(server)
    _lock(server, databases, comment)
    if change:
        change.apply(server)
    moves = (
        f"{sql.name(PREFIX + db)}.{sql.name(table)} TO {sql.name(db)}.{sql.name(table)}"
        for db, table in _tables(server)
    )
    script = [
        *(f"CREATE DATABASE IF NOT EXISTS {sql.name(db)} COLLATE {sql.name(kind)};" for db, kind in databases.items()),
        f"RENAME TABLE {', '.join(moves)};",
        *(f"DROP DATABASE {sql.name(PREFIX + name)};" for name in databases),
        f"DROP TABLE {', '.join(f'{sql.name(name)}.{UNFINISHED}' for name in databases)};",
    ]
    server.execute([*sql.SESSION, *script], "moving the databases into place")
    return Restored(list(databases), [])


def _comment(server: Server, databases: Collection[str], *, is_locked_by_us: bool = False) -> str:
    """Returns their seal, and after a space the word of any change. It refuses those that a command has not left."""
    marks = sql.condition(
        {"table_schema": [PREFIX + name for name in databases], "table_name": [UNFINISHED, _CHANGING]}
    )
    found = server.select(["table_name", "table_comment"], f"information_schema.tables WHERE {marks}")
    comments = [comment for table, comment in found if table == UNFINISHED]
    if len(comments) < len(databases) or not all(comments):
        raise _unusable(databases, "the load with --aside has not finished")
    if len(set(comments)) > 1 or (len(found) > len(comments) and not is_locked_by_us):
        raise _unusable(databases, "a repair of what is loaded aside has not finished")
    return comments[0]


def _set_comment(server: Server, databases: Iterable[str], comment: str) -> None:
    marks = (f"{sql.name(PREFIX + name)}.{UNFINISHED}" for name in databases)
    changes = (f"ALTER TABLE {mark} COMMENT {sql.literal(comment)};" for mark in marks)
    server.execute([*sql.SESSION, *changes], "noting what is loaded aside")


def _require_origin(server: Server, databases: Collection[str], origin: list[str], word: str) -> str:
    """Returns their comment, if they are these dumps with that change."""
    if (comment := _comment(server, databases)) != f"{_seal(origin, _tables(server))} {word}".strip():
        why = "what is loaded aside is of other dumps or another --only, or its tables have changed"
        raise _unusable(databases, why)
    return comment


def _lock_of(databases: Iterable[str]) -> str:
    return f"{sql.name(PREFIX + min(databases))}.{_CHANGING}"


def _lock(server: Server, databases: Collection[str], comment: str) -> None:
    """Keeps other commands from them, if they still are as this comment says."""
    server.execute([*sql.SESSION, f"CREATE TABLE {_lock_of(databases)} (n INT PRIMARY KEY);"], "taking the lock")
    if _comment(server, databases, is_locked_by_us=True) != comment:
        raise _unusable(databases, "another command has just changed what is loaded aside")


def databases_aside(server: Server) -> dict[str, str]:
    """Returns their true names, each with its collation."""
    rows = server.select(["schema_name", "default_collation_name"], "information_schema.schemata")
    return {name.removeprefix(PREFIX): collation for name, collation in sorted(rows) if name.startswith(PREFIX)}


def _tables(server: Server) -> list[tuple[str, str]]:
    rows = server.select(["table_schema", "table_name"], "information_schema.tables")
    ours = ((name, table) for name, table in rows if name.startswith(PREFIX) and table != _CHANGING)
    return sorted((name.removeprefix(PREFIX), table) for name, table in ours)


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
