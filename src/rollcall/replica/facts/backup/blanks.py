"""A blank is no report. What a machine cannot know of a thing comes from the backup's row for it."""

from typing import Any

import numpy as np

from rollcall.model.made_up import attribute
from rollcall.model.tables import COLUMNS, Row
from rollcall.replica.columns.column import Numbers
from rollcall.replica.columns.hashing import BLANK
from rollcall.replica.columns.tables import Columns, Rows
from rollcall.replica.facts.rows.chains import Flags

# Everything has these, so an empty one is not known. Elsewhere it is an answer, such as a port that has no VM.
NEVER_EMPTY = {
    "hosts": ("vcpus", "ram_mb"),
    "vms": ("name", "project", "vcpus", "ram_mb"),
    "ports": ("network", "mac"),
    "volumes": ("size_gb", "project"),
}


def unseen(row: Row) -> list[str]:
    """Returns what the row's source says that it cannot see. A value that it gives for such a column only stands in."""
    return attribute(row, "unseen").split()


def lacking(table: str, row: Row) -> list[str]:
    """Returns the columns that the row does not report."""
    if not row[-1] and all(row[:-1]):
        return []
    said, blank = unseen(row), NEVER_EMPTY.get(table, ())
    return [
        name for name, cell in zip(COLUMNS[table], row, strict=False) if name in said or (name in blank and not cell)
    ]


def supplied(table: str, row: Row, backup: Row | None) -> dict[str, str]:
    """Returns the backup's values for the columns that the row does not report."""
    old = dict(zip(COLUMNS[table], backup or (), strict=False))
    return {name: old[name] for name in lacking(table, row) if old.get(name)} if backup else {}


def completed(table: str, row: Row, backup: Row | None) -> Row:
    """Returns the row with what it does not report filled in from the backup's."""
    found = supplied(table, row, backup)
    return (*(found.get(name, cell) for name, cell in zip(COLUMNS[table], row, strict=False)), row[-1])


def naming_owners(reported: list[Any], listed: list[Any]) -> list[Any]:
    """Returns those of a VM's or volume's reported rows whose project does not merely stand in for the backup's."""
    return [row for row in reported if "project" not in unseen(row) or not any(old.project for old in listed)]


def are_empty(side: Columns, table: str, column: str, rows: Rows) -> Flags:
    return np.asarray(side.hashes(table, COLUMNS[table].index(column), rows) == np.uint64(BLANK))


def each_lacking(side: Columns, table: str, rows: Numbers) -> dict[str, Flags]:
    """Returns, by column, which of these rows do not report it."""
    texts, places = side.values(table, len(COLUMNS[table]), rows)
    said, found = [unseen((text,)) if "unseen" in text else () for text in texts], {}
    for column in COLUMNS[table]:
        found[column] = np.array([column in each for each in said], np.bool_)[places]
        if column in NEVER_EMPTY.get(table, ()):
            found[column] |= are_empty(side, table, column, rows)
    return found
