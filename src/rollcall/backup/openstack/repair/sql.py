"""SQL text for MariaDB and MySQL. Every value is quoted here, and nowhere else."""

import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Raw:
    """An expression. It may hold outside text only by way of `literal`."""

    sql: str


# A value is text, a whole number, None or `Raw`. Lists and dicts are stored as JSON; in a condition, a list means IN.
Columns = Mapping[str, object]

NOW = Raw("UTC_TIMESTAMP()")
# The script sets a character set and a mode under which these escapes hold, whatever the server's defaults are.
SESSION = ("SET NAMES utf8mb4;", "SET SESSION sql_mode = 'STRICT_ALL_TABLES';")
_ESCAPES = str.maketrans({"'": "''", "\\": "\\\\", "\0": "\\0", "\n": "\\n", "\r": "\\r", "\x1a": "\\Z"})


def literal(value: object) -> str:
    if isinstance(value, Raw):
        return value.sql
    if value is None:
        return "NULL"
    if isinstance(value, int):
        return str(int(value))
    return "'" + (value if isinstance(value, str) else json.dumps(value)).translate(_ESCAPES) + "'"


def name(identifier: str) -> str:
    return "`" + identifier.replace("`", "``") + "`"


def label(text: str) -> str:
    """A name as OpenStack's columns can hold it: 255 characters of three-byte UTF-8."""
    return "".join(c if c <= "\uffff" else "\N{REPLACEMENT CHARACTER}" for c in text[:255])


def one_line(text: str) -> str:
    return text if text.isprintable() else "".join(c if c.isprintable() else ascii(c)[1:-1] for c in text)


def condition(where: Columns) -> str:
    def test(column: str, value: object) -> str:
        if isinstance(value, list):
            return f"{name(column)} IN ({', '.join(literal(str(item)) for item in value)})"
        return f"{name(column)} = {literal(value)}"

    return " AND ".join(test(column, value) for column, value in where.items())


def _member(path: Sequence[str]) -> str:
    return literal("$" + "".join(f'."{step}"' for step in path))


class Script:
    def __init__(self) -> None:
        self.lines: list[str] = []
        self.statements = 0
        self._heading = ""

    def about(self, heading: str) -> None:
        """Explain the statements that follow, if any do."""
        self._heading = heading

    def add(self, statement: str) -> None:
        if self._heading:
            self.lines.append(f"\n-- {one_line(self._heading)}")
            self._heading = ""
        self.lines.append(f"{statement};")
        self.statements += 1


@dataclass(frozen=True, slots=True)
class Writer:
    """Adds statements on one database to a script."""

    script: Script
    database: str

    def table(self, table: str) -> str:
        return f"{name(self.database)}.{name(table)}"

    def select(self, table: str, column: str, where: Columns) -> Raw:
        return Raw(f"(SELECT {name(column)} FROM {self.table(table)} WHERE {condition(where)})")

    def insert(self, table: str, row: Columns, *, unless: Columns | None = None) -> None:
        """With `unless`, do nothing if a row matches it."""
        into = f"INSERT INTO {self.table(table)} ({', '.join(map(name, row))})"
        values = ", ".join(map(literal, row.values()))
        if unless is None:
            self.script.add(f"{into} VALUES ({values})")
        else:
            existing = f"SELECT 1 FROM {self.table(table)} WHERE {condition(unless)}"
            self.script.add(f"{into} SELECT {values} FROM DUAL WHERE NOT EXISTS ({existing})")

    def update(self, table: str, where: Columns, changes: Columns) -> None:
        assignments = ", ".join(f"{name(column)} = {literal(value)}" for column, value in changes.items())
        rows = f" WHERE {condition(where)}" if where else ""
        self.script.add(f"UPDATE {self.table(table)} SET {assignments}{rows}")

    def merge_json(self, table: str, where: Columns, column: str, path: Sequence[str], value: object) -> None:
        """Replace one member of a JSON document."""
        member = _member(path)
        self.update(
            table, where, {column: Raw(f"JSON_SET({name(column)}, {member}, JSON_EXTRACT({literal(value)}, '$'))")}
        )

    def remove_json(self, table: str, where: Columns, column: str, path: Sequence[str]) -> None:
        self.update(table, where, {column: Raw(f"JSON_REMOVE({name(column)}, {_member(path)})")})

    def reorder(self, table: str, where: Columns, column: str, values: list[str]) -> None:
        """The rows with these values exchange their ids, so that those rise in this order. Some may be missing."""
        rows, place = condition({**where, column: values}), f"FIELD({name(column)}, {', '.join(map(literal, values))})"
        wanted, present = (
            f"SELECT id, ROW_NUMBER() OVER (ORDER BY {order}) AS place FROM {self.table(table)} WHERE {rows}"
            for order in (f"{place}, id", "id")
        )
        # By way of negative ids, since no two rows may have the same one meanwhile.
        self.script.add(
            f"UPDATE {self.table(table)} AS moved JOIN ({wanted}) AS wanted ON wanted.id = moved.id "
            f"JOIN ({present}) AS present ON present.place = wanted.place SET moved.id = -present.id"
        )
        self.update(table, {**where, column: values}, {"id": Raw("ABS(id)")})

    def delete(self, table: str, where: Columns) -> None:
        self.script.add(f"DELETE FROM {self.table(table)} WHERE {condition(where)}")
