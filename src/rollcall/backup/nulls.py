r"""Telling a database's NULL or \N from an id or a name that is spelled so.

A key is always an id. A number, flag or address is never one. A reference is an id if the table that it refers to has
that id. Free text follows the habit of the files around it.
"""

from enum import Enum, auto

import pyarrow.compute as pc

from rollcall.backup.sheet import Piece, Sheet
from rollcall.backup.text import EMPTY, text
from rollcall.model.tables import CANONICAL, COLUMNS, KEY_WIDTH

ESCAPED_NULL = "\\N"
# Where the ids that a column refers to are defined.
DEFINED_IN = dict.fromkeys(("host", "registrar", "client", "peer"), ("hosts", "host")) | {
    "vm": ("vms", "vm"),
    "port": ("ports", "port"),
    "racks": ("hosts", "rack"),
}
Words = dict[str, dict[str, set[str]]]  # By table and column.


class Meaning(Enum):
    NOTHING = auto()
    ID = auto()
    REFERENCE = auto()
    UNSURE = auto()


def resolve_nulls(pieces: list[Piece], sheets: list[Sheet], around: list[Piece]) -> None:
    """Empty the cells of `pieces` that mean nothing. `around` has every piece of `sheets` with such a word."""
    words: Words = {sheet.table: {} for sheet in sheets}
    for piece in around:
        for column, used in piece.null_words.items():
            words[piece.sheet.table].setdefault(column, set()).update(used)
    meanings = {
        (table, column, word): _meaning(table, column, word, words)
        for table, columns in words.items()
        for column, used in columns.items()
        for word in used
    }
    proven = {word for (_, _, word), meaning in meanings.items() if meaning is Meaning.NOTHING}
    unsure = "NULL" not in proven and Meaning.UNSURE in meanings.values()
    habit = proven | {"NULL"} if unsure and not any(map(_has_empty_cell, sheets)) else proven
    for piece in pieces:
        for column, word in sorted((column, word) for column, used in piece.null_words.items() for word in used):
            meaning, where = meanings[piece.sheet.table, column, word], pc.equal(piece.cells[column], text(word))
            if meaning is Meaning.REFERENCE and word in proven:
                cause = f"{column} is {word}, which these files use both as an id and for an empty value"
                raise piece.sheet.error(piece.first(where), f"{cause}; save empty values as empty fields or as \\N")
            if empty := meaning is Meaning.NOTHING or (meaning is Meaning.UNSURE and word in habit):
                piece.replace(column, where, "")
            if meaning is Meaning.UNSURE:
                piece.remark(f"read {word} in", where, f"rows of {column} as {'empty' if empty else 'text'}")


def _meaning(table: str, column: str, word: str, words: Words) -> Meaning:
    if word == ESCAPED_NULL:
        return Meaning.NOTHING
    if column not in COLUMNS[table]:
        return Meaning.UNSURE
    if column in COLUMNS[table][: KEY_WIDTH[table]]:
        return Meaning.ID
    if column not in DEFINED_IN:
        return Meaning.NOTHING if column in CANONICAL else Meaning.UNSURE
    home, name = DEFINED_IN[column]
    if word in words.get(home, {}).get(name, ()):
        # A rack has no table of its own, so it and the references to it are read alike.
        return Meaning.UNSURE if column == "racks" else Meaning.REFERENCE
    return Meaning.NOTHING if home in words or word == "NULL" else Meaning.UNSURE


def _has_empty_cell(sheet: Sheet) -> bool:
    pieces = map(sheet.parse, sheet.pieces)
    return any(pc.any(pc.equal(piece.cells[name], EMPTY)).as_py() for piece in pieces for name in piece.names)
