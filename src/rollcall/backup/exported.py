"""Rollcall's own exports as backups: whether a copy is whole, and the column into which SQL packs the attributes."""

import csv
import re
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from rollcall.backup.folder import MANIFEST, SQL_MANIFEST, TABLES
from rollcall.backup.header import DELIMITERS
from rollcall.backup.sheet import ORIGIN, Piece, Sheet
from rollcall.database.files import table_of
from rollcall.model.errors import BadInput
from rollcall.model.tables import check_text

_PACKED = "attributes"
_COPY_AGAIN = "Copy the export again."
_decode = msgspec.json.Decoder(dict[str, str]).decode


class _Manifest(msgspec.Struct):
    rows: dict[str, int] = {}


def is_exact(path: Path) -> bool:
    """Our own export writes nothing as an empty field, so every word in it is meant."""
    return path.with_name(MANIFEST).exists() and path.with_name("scopes.csv").exists()


def is_exported(sheet: Sheet) -> bool:
    """In any format."""
    return {"state", "reason", "source", "report", "from_backup"} <= set(sheet.names)


def check_files(folder: Path, sheets: list[Sheet]) -> None:
    """An export has every table, so here a missing file is no empty table. It may be given beside the folder."""
    own = [sheet for sheet in sheets if sheet.path.parent == folder and not _may_end_in_its_header(sheet)]
    found = {*map(table_of, folder.iterdir()), *(sheet.table for sheet in sheets)}
    if not (own and all(map(is_exported, own))):
        return
    if missing := [f"{table}.csv" for table in TABLES if table not in found]:
        raise BadInput(
            f"{folder} is a part of an export: it lacks {', '.join(missing)}",
            next_step=f"{_COPY_AGAIN} To do without a table, give each other file as a --backup of its own.",
        )


def _may_end_in_its_header(sheet: Sheet) -> bool:
    """Then its columns do not say whether it is an export's."""
    return not is_exported(sheet) and not re.search(rb"[\r\n]", sheet.data)


def counted_rows(path: Path, sheet: Sheet | None, *, unchecked: bool) -> int | None:
    """How many rows the export wrote to this table, by the manifest beside it. `sheet` is None for a blank file.

    A table that is cut at the end of a line looks whole, so one with an export's columns needs that count."""
    exported = sheet is not None and is_exported(sheet)
    if sheet and not (exported or (table_of(path) and is_exact(path)) or _may_end_in_its_header(sheet)):
        return None
    try:
        count = _counts(path.parent).get(sheet.table if sheet else table_of(path))
    except (OSError, ValueError, csv.Error) as error:
        if not sheet:  # Nothing says that the manifest is ours.
            return None
        raise BadInput(f"the manifest beside {path} cannot be read: {error}", next_step=_COPY_AGAIN) from None
    if count is None and exported and not unchecked:
        raise BadInput(
            f"{path} is a table of an export, but no {MANIFEST} or {SQL_MANIFEST} beside it counts its rows, "
            "so it may be cut off",
            next_step="Copy the export again, with its manifest. If you know the table to be whole, add --unchecked.",
        )
    return count


def _counts(folder: Path) -> dict[str, int]:
    if (path := folder / MANIFEST).exists():
        return msgspec.json.decode(path.read_bytes(), type=_Manifest).rows
    if not (path := folder / SQL_MANIFEST).exists():
        return {}
    lines = path.read_text("utf-8-sig").splitlines(keepends=True)
    if len(lines) < 2 or not lines[1].endswith("\n"):  # Cut in its last count, it would ask for too few rows.
        raise ValueError(f"{path.name} needs a header, and a row that ends in a line break")
    cells = next(csv.DictReader(lines, delimiter=max(DELIMITERS, key=lines[0].count), restval=""), {})
    return {table: int(cells[count_column(table)]) for table in TABLES if count_column(table) in cells}


def count_column(table: str) -> str:
    """Its name in a SQL export's `manifest`."""
    return f"{table}_rows"


def check_rows(path: Path, sheet: Sheet | None, records: int, count: int | None) -> None:
    """`count` is from `counted_rows`. Rows may have been added."""
    if count and records < count:
        raise BadInput(
            f"{path} seems to be cut off: it has {records:,} rows, and the export's manifest counts {count:,}",
            next_step=f"{_COPY_AGAIN} If you removed rows on purpose, correct the count in the manifest.",
        )
    if sheet and sheet.data[-1:] not in b"\r\n" and (records == count > 0 if count is not None else is_exported(sheet)):
        raise BadInput(
            f"{path} seems to be cut off: its last line has no end",
            next_step=f"{_COPY_AGAIN} If that row is whole, add a line break after it.",
        )


def unpack_json(piece: Piece) -> None:
    """Give a table that was saved from a SQL export the columns of a CSV export."""
    sheet = piece.sheet
    if _PACKED not in piece.names or not is_exported(sheet) or is_exact(sheet.path):
        return
    packed = pc.dictionary_encode(piece.cells[_PACKED].combine_chunks())
    copied = ["multiattach"] if sheet.table == "attachments" and "multiattach" in piece.names else []  # Its volume's.
    cells, objects = piece.cells.drop_columns([_PACKED, *copied]), []
    taken = {"", *cells.column_names}
    for text in packed.dictionary.to_pylist():
        try:
            objects.append(_decode(text or "{}"))
            if twice := taken.intersection(map(check_text, objects[-1])):
                raise BadInput(f"{min(twice)!r} cannot be the name of an attribute")
        except (msgspec.DecodeError, BadInput) as error:
            origin = piece.cells[ORIGIN][pc.index(piece.cells[_PACKED], text).as_py()].as_py()
            raise sheet.error(origin, f"{_PACKED} is not the JSON object that a SQL export has: {error}") from None
    for name in sorted({name for each in objects for name in each}):
        values = pa.array([each.get(name, "") for each in objects], pa.string())
        cells = cells.append_column(name, values.take(packed.indices))
    piece.cells = cells
