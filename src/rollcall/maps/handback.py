"""A map's `handback` sections, which speak for the application through its live database."""

from collections.abc import Sequence
from pathlib import Path

from rollcall.client.scripted_plane import Item
from rollcall.database import sqlite
from rollcall.database.mysql import sql
from rollcall.database.mysql.client import operators_server
from rollcall.database.postgres import session as postgres
from rollcall.database.session import Value
from rollcall.maps.mapfile import MARK, VERBS, Map
from rollcall.model.errors import BadInput

_TEXT, _NUMBER = "varchar(1000)", "integer"
_OF_HOSTS = {"host": _TEXT, "within_s": _NUMBER}
_OF_CHANGES = {"id": _NUMBER, **dict.fromkeys(("host", "kind", "how", "fields", "vm", "power"), _TEXT)}
_OF_CHANGES |= dict.fromkeys(("lasts", "within_s"), _NUMBER)


class MapSpeaker:
    def __init__(self, map: Map, database: str, defaults_file: Path | None) -> None:
        """`database` says where the live one is, if not as in the map."""
        self._engine, self._database, self._defaults_file = map.engine_name, database or map.database, defaults_file
        self._statements = {section.name: section.statements for section in map.all("handback")}
        require_sections(map)
        if not self._database:
            raise BadInput(f"nothing says where the database of {map.path} is", next_step="Add --database.")

    def __call__(self, verb: str, items: list[Item]) -> set[str]:
        """Returns the first column of what the verb's section selects. A map may lack the last two."""
        if not (statements := self._statements.get(verb)):
            return set()
        table, types, rows, creating = given_to(verb, items)
        if self._engine in ("mariadb", "mysql"):
            filling = (f"INSERT INTO {table} VALUES ({', '.join(map(sql.literal, row))})" for row in rows)
            steps = [f"USE {sql.name(self._database)}", creating, "BEGIN", *filling, *statements, "COMMIT"]
            script = [*sql.SESSION, *(f"{each}\n;\n" for each in steps)]
            printed = operators_server(self._defaults_file).execute(script, f"`handback {verb}`")
            return {line.partition("\t")[0] for line in printed.splitlines()[1:]}
        is_file = self._engine == "sqlite"
        with sqlite.connected(Path(self._database)) if is_file else postgres.connected(self._database) as session:
            is_query = verb not in VERBS[:2]
            session.execute(creating)
            for statement in session.filling(table, types, rows):
                session.execute(*statement)
            for step in () if is_query else ("BEGIN", *statements, "COMMIT"):
                session.execute(step)
            return {row[0] for row in session.texts(statements[0])} if is_query else set()


def require_sections(map: Map) -> None:
    """Refuses a map that lacks one of the sections that every hand-back needs."""
    if lacking := [verb for verb in VERBS[:3] if all(section.name != verb for section in map.all("handback"))]:
        raise BadInput(f"{map.path} has no section `{MARK} handback {lacking[0]}`", code="bad-map")


def given_to(verb: str, items: list[Item]) -> tuple[str, dict[str, str], list[Sequence[Value]], str]:
    """Returns the table that a section gets: its name, its columns' types, its rows, and the SQL that makes it."""
    table, types, rows = ("rc_changes", _OF_CHANGES, _changes(items)) if verb == "asked" else _hosts(items)
    return table, types, rows, f"CREATE TEMPORARY TABLE {table} ({', '.join(map(' '.join, types.items()))})"


def _hosts(items: list[Item]) -> tuple[str, dict[str, str], list[Sequence[Value]]]:
    return "rc_batch", _OF_HOSTS, [(each["host"], each.get("within_s")) for each in items]


def _changes(items: list[Item]) -> list[Sequence[Value]]:
    """Returns a row for each VM that has the thing, or one with none."""
    return [
        (
            *(int(each["id"]), each["host"], each["table"], each["change"], " ".join(each["fields"])[:1000]),
            *(vm, each["row"].get("power"), int(each["lasts"]), each["within_s"]),
        )
        for each in items
        for vm in each["vms"] or [None]
    ]
