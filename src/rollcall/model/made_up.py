"""Ids that a source made up because its machine does not know the cloud's own.

A row names such columns in its `made_up` attribute. The store keeps the row under the backup's ids if it can tell
which those are, and notes each id that it replaced in `reported_COLUMN`. So the agent's row can always be had back.
"""

from collections.abc import Mapping

from rollcall.model.tables import ATTRIBUTE_SEPARATOR, COLUMNS, VALUE_SEPARATOR, Row, Tables

MADE_UP = "made_up"
CARD = "card"  # The `card_id` of the row's port, if the port's own id is not that.
# The columns that may be made up, each with its place.
ID_COLUMNS = {
    table: {column: COLUMNS[table].index(column) for column in columns}
    for table, columns in {
        "vms": ("vm",),
        "ports": ("port", "vm"),
        "ips": ("subnet", "port"),
        "attachments": ("volume", "vm"),
    }.items()
}
_REPORTED = "reported_"
_PUNCTUATION = str.maketrans("", "", "-:.{} ")
MARKS = frozenset({MADE_UP, CARD, *(_REPORTED + column for columns in ID_COLUMNS.values() for column in columns)})


def digits(text: str) -> str:
    """A MAC or a UUID, however it was spelled."""
    return text.lower().translate(_PUNCTUATION)


def card_id(vm: str, mac: str) -> str:
    return f"{vm}-{digits(mac)}"


def attribute(row: Row, name: str) -> str:
    """One attribute, without the cost of unpacking all."""
    found = (ATTRIBUTE_SEPARATOR + row[-1]).partition(ATTRIBUTE_SEPARATOR + name + VALUE_SEPARATOR)[2]
    return found.partition(ATTRIBUTE_SEPARATOR)[0]


def made_up_columns(row: Row) -> list[str]:
    return attribute(row, MADE_UP).split() if MADE_UP in row[-1] else []


def any_made_up(tables: Tables) -> bool:
    """An address's port is among the ports, so the largest table need not be searched."""
    return any(MADE_UP in row[-1] for table in ("vms", "ports", "attachments") for row in tables.get(table, ()))


def reported_id(table: str, row: Row, column: str) -> str:
    return attribute(row, _REPORTED + column) or row[ID_COLUMNS[table][column]]


def has_true_port(row: Row) -> bool:
    """If not, another id that a registrar has may be that of the very same card."""
    return "port" not in made_up_columns(row) or bool(attribute(row, _REPORTED + "port"))


def renamed(table: str, row: Row, ids: Mapping[str, str]) -> Row:
    """An agent's row with other ids, by column."""
    cells, pairs = list(row), row[-1].split(ATTRIBUTE_SEPARATOR)
    for column, id in ids.items():
        at = ID_COLUMNS[table][column]
        pairs.append(_REPORTED + column + VALUE_SEPARATOR + row[at])
        cells[at] = id
    cells[-1] = ATTRIBUTE_SEPARATOR.join(sorted(pairs))
    return tuple(cells)


def as_reported(table: str, row: Row) -> Row:
    """The inverse of `renamed`."""
    if _REPORTED not in row[-1] or MADE_UP not in row[-1]:
        return row
    cells, pairs = list(row), []
    places = {_REPORTED + column: at for column, at in ID_COLUMNS.get(table, {}).items()}
    for pair in row[-1].split(ATTRIBUTE_SEPARATOR):
        name, _, value = pair.partition(VALUE_SEPARATOR)
        if name in places:
            cells[places[name]] = value
        else:
            pairs.append(pair)
    cells[-1] = ATTRIBUTE_SEPARATOR.join(pairs)
    return tuple(cells)


def all_as_reported(tables: Tables) -> Tables:
    return {table: [as_reported(table, row) for row in rows] for table, rows in tables.items()}
