"""Whether a database has had a verified repair, whose transaction leaves a stamp in it."""

import re
from pathlib import Path

import msgspec

from rollcall.database.mysql import sql
from rollcall.database.mysql.client import operators_server
from rollcall.model.errors import BadInput, Refused

_NO_SUCH_TABLE = re.compile(r"ERROR (1049|1146) ")  # Or no such database.
_TABLE_EXISTS = {
    "sqlite": "SELECT 1 FROM sqlite_master WHERE name = {}",
    "postgresql": "SELECT 1 WHERE to_regclass({}) IS NOT NULL",
}


class Stamp(msgspec.Struct, frozen=True):
    """What a verified script leaves in a database. By default it is a row of the table that OpenStack's repair uses."""

    database: str
    name: str
    engine: str = "mariadb"
    table: str = "users"
    column: str = "external_id"


class Stamps(msgspec.Struct, frozen=True, tag="stamps/1"):
    """Those that the database had when a release was signed. The store keeps this signed, since it goes into SQL."""

    stamps: list[Stamp]


def require_applied(stamp: Stamp, database: str, defaults_file: Path | None) -> None:
    """Refuses unless the operator's database has the stamp. `database` says where that is, if not as in the dump."""
    try:
        is_applied, evidence = is_shown(stamp, database, defaults_file), []
    except BadInput as error:
        is_applied, evidence = False, [str(error)]
    if not is_applied:
        option = "--defaults-file" if stamp.engine in ("mariadb", "mysql") else "--database"
        raise Refused(
            "the database server does not show that this repair has been applied. Nothing was released.",
            code="database-differs",
            evidence=evidence,
            next_step=f"Apply its verified.sql to the restored dump. {option} says how to reach the server.",
        )


def is_shown(stamp: Stamp, database: str, defaults_file: Path | None) -> bool:
    """Returns whether the database has the stamp. Raises `BadInput` if it cannot be asked."""
    return _has(stamp, database or stamp.database, defaults_file)


def _has(stamp: Stamp, database: str, defaults_file: Path | None) -> bool:
    from rollcall.database import sqlite
    from rollcall.database.postgres import session as postgres

    source = f"{stamp.table} WHERE {stamp.column} = {sql.literal(stamp.name)}"
    if stamp.engine in ("mariadb", "mysql"):
        try:
            return bool(operators_server(defaults_file).select([stamp.column], f"{sql.name(database)}.{source}"))
        except BadInput as error:
            if _NO_SUCH_TABLE.search(error.message):
                return False
            raise
    if not database:
        raise BadInput("nothing says where the database is")
    with (
        sqlite.connected(Path(database), "ro") if stamp.engine == "sqlite" else postgres.connected(database) as session
    ):
        exists = _TABLE_EXISTS[stamp.engine].format(session.literal(stamp.table))
        return bool(session.texts(exists) and session.texts(f"SELECT 1 FROM {source}"))
