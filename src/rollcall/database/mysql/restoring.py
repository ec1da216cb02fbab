"""Reads the dumps to their end, checks that the server lacks their databases, and only then loads them."""

import re
import shlex
import tempfile
from collections.abc import Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from rollcall.common.display import one_line
from rollcall.database.mysql import sql
from rollcall.database.mysql.client import Server
from rollcall.database.mysql.parts import Parts, Portion
from rollcall.database.mysql.statements import SeemsLimited, never
from rollcall.model.errors import BadInput, Refused

UNFINISHED = "rollcall_unfinished_restore"  # A table that `backup restore` keeps in each database until all are whole.
_ATTEMPTS = 5
_OF_MYSQL = re.compile(r"\butf8mb4_(?:\w+_)?0900_\w+")
_GAVE_WAY = re.compile(r": ERROR (1205|1213) ")  # To another connection's lock. Nothing of the portion was kept.


@dataclass(frozen=True, slots=True)
class Restored:
    databases: list[str]
    left_out: list[str]
    collations: dict[str, str] = field(default_factory=dict)  # Those that the server lacks, with their stand-ins.


def restore(
    dumps: Iterable[Path],
    server: Server,
    connections: int,
    only: Collection[str] = (),
    prefix: str = "",
    *,
    unchecked: bool = False,
    routines: bool = True,
    seems_limited: SeemsLimited = never,
) -> Restored:
    """With a `prefix` for their names, the databases stay marked as unfinished. `unchecked` dumps may lack rows."""
    server.execute([], "logging in")
    with tempfile.TemporaryFile() as spool:
        parts = Parts(spool, only, prefix)
        for dump in dict.fromkeys(dumps):
            parts.add(dump, unchecked=unchecked, seems_limited=seems_limited)
        if not routines:
            parts.keep_only_triggers()
        if (lacking := sorted(set(only) - parts.databases.keys())) or not parts.databases:
            raise BadInput(one_line(f"the dumps have no database {' or '.join(lacking) or 'to restore'}"))
        return load(parts, server, connections, prefix)


def load(parts: Parts, server: Server, connections: int, prefix: str = "") -> Restored:
    """Loads dumps that have been read to their end."""
    require_vacant(server, parts.databases)
    replaced = _replace_collations(parts, server)
    marks = [f"{sql.name(prefix + database)}.{UNFINISHED}" for database in parts.databases]
    marking = (f"CREATE TABLE {mark} (n INT PRIMARY KEY);\n" for mark in marks)
    _run(server, [*parts.databases.values(), *marking], "creating the databases")
    keying = _keying(server)
    for path, script in parts.definitions.items():
        _run(server, [*keying, *script], str(path))
    with ThreadPoolExecutor(connections) as pool:
        list(pool.map(partial(_load, server, parts), sorted(parts.portions, key=lambda each: -each.size)))
    for path, script in parts.routines.items():
        _run(server, script, f"a view, trigger or routine of {path}")
    if not prefix:
        _run(server, [f"DROP TABLE {', '.join(marks)};"], "ending the restore")
    return Restored(list(parts.databases), sorted(parts.left_out), replaced)


def _keying(server: Server) -> list[str]:
    """Returns what has a server that requires primary keys give an invisible one to each table that has none."""
    names = "'sql_require_primary_key', 'sql_generate_invisible_primary_key'"
    said = server.execute([f"SHOW VARIABLES WHERE Variable_name IN ({names});"], "reading the settings")
    is_needed = "sql_require_primary_key\tON" in said and "sql_generate_invisible_primary_key\tOFF" in said
    return ["SET SESSION sql_generate_invisible_primary_key = ON;\n"] * is_needed


def _replace_collations(parts: Parts, server: Server) -> dict[str, str]:
    """Gives each of MySQL 8's collations that the server lacks the nearest one that it has, and returns those."""
    known = {name for (name,) in server.select(["collation_name"], "information_schema.collations")}
    replaced: dict[str, str] = {}

    def nearest(found: re.Match[str]) -> str:
        if found[0] in known:
            return found[0]
        # Unlike general_ci, these tell one emoji from another, so values that were unique stay so.
        choices = ("unicode_520_nopad_ci", "unicode_520_ci") if found[0].endswith("_ai_ci") else ("nopad_bin", "bin")
        return replaced.setdefault(found[0], f"utf8mb4_{choices[f'utf8mb4_{choices[0]}' not in known]}")

    parts.rewrite(partial(_OF_MYSQL.sub, nearest))
    return replaced


def require_vacant(server: Server, databases: Collection[str]) -> None:
    """An empty database will do, since installers make those."""
    ours = sql.condition({"table_schema": list(databases)})
    tables = set(server.select(["table_schema", "table_name"], f"information_schema.tables WHERE {ours}"))
    if not (held := {name: (name, UNFINISHED) in tables for name, _ in sorted(tables)}):
        return
    if all(held.values()):
        drop = shlex.join(["mariadb", "-e", " ".join(f"DROP DATABASE {sql.name(name)};" for name in held)])
        raise Refused(
            "an earlier restore of these databases has not finished. Nothing was changed",
            code="restore-unfinished",
            next_step=one_line(f"If it is not still running, remove what it left and begin again: {drop}"),
        )
    raise Refused(
        "the server already holds some of these databases. Nothing was changed",
        code="databases-exist",
        evidence=[one_line(name + ", from a restore that has not finished" * held[name]) for name in held],
        next_step="Check that this is the right server. Name the lost databases with --only, or drop these yourself.",
    )


def _load(server: Server, parts: Parts, portion: Portion) -> None:
    for left in reversed(range(_ATTEMPTS)):
        try:
            return _run(server, parts.script(portion), f"{portion.database}.{portion.table} of {portion.path}")
        except BadInput as error:
            if not (left and _GAVE_WAY.search(error.message)):
                raise


def _run(server: Server, script: Iterable[str], what: str) -> None:
    try:
        server.execute(script, one_line(what))
    except BadInput as error:  # The client's count of lines is not the dump's.
        raise BadInput(re.sub(r" at line \d+", "", error.message), code=error.code) from None
