"""SQL text for MariaDB and MySQL. Every value is quoted here, and nowhere else."""

import json
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cache


@dataclass(frozen=True, slots=True)
class Raw:
    """An expression. It may hold outside text only by way of `literal`."""

    sql: str
    reads: str = ""  # The table of its subquery.


# A value is text, a whole number, None or `Raw`. Lists and dicts are stored as JSON; in a condition, a list means IN.
Columns = Mapping[str, object]

NOW = Raw("UTC_TIMESTAMP()")
# The script sets a character set and a mode under which these escapes hold, whatever the server's defaults are.
SESSION = ("SET NAMES utf8mb4;", "SET SESSION sql_mode = 'STRICT_ALL_TABLES';")
_ESCAPES = (("\\", "\\\\"), ("'", "''"), ("\0", "\\0"), ("\n", "\\n"), ("\r", "\\r"), ("\x1a", "\\Z"))


def literal(value: object) -> str:
    if isinstance(value, Raw):
        return value.sql
    if value is None:
        return "NULL"
    if isinstance(value, int):
        return str(int(value))
    text = value if isinstance(value, str) else json.dumps(value)
    for character, escape in _ESCAPES:  # The backslash comes first, since the others add some.
        if character in text:
            text = text.replace(character, escape)
    return f"'{text}'"


@cache
def name(identifier: str) -> str:
    return "`" + identifier.replace("`", "``") + "`"


def condition(where: Columns) -> str:
    return " AND ".join(map(_test, where, where.values()))


def _test(column: str, value: object) -> str:
    if isinstance(value, list):
        return f"{name(column)} IN ({', '.join(literal(str(item)) for item in value)})"
    return f"{name(column)} = {literal(value)}"
