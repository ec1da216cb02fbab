"""Rollcall's own exports as backups: whether a copy is whole, and the column into which SQL packs the attributes."""

import re
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from rollcall.backup.folder import MANIFEST, TABLES, table_of
from rollcall.backup.sheet import ORIGIN, Piece, Sheet
from rollcall.model.errors import BadInput
from rollcall.model.tables import check_text

_PACKED = "attributes"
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
            next_step="Copy the export again. To do without a table, give each other file as a --backup of its own.",
        )
    if not (folder / MANIFEST).exists() and not any(map(_is_from_sql, own)):
        raise BadInput(
            f"{folder} is a part of an export: it lacks {MANIFEST}, which would show whether its tables are whole",
            next_step="Copy the export again. If they are whole, give each table and epoch.txt its own --backup.",
        )


def _may_end_in_its_header(sheet: Sheet) -> bool:
    """Then its columns do not say whether it is an export's."""
    return not is_exported(sheet) and not re.search(rb"[\r\n]", sheet.data)


def _is_from_sql(sheet: Sheet) -> bool:
    return _PACKED in sheet.names


def check_rows(path: Path, sheet: Sheet | None, records: int) -> None:
    """Rows may have been added. `sheet` is None for a blank file."""
    if not (manifest := path.with_name(MANIFEST)).exists():
        if sheet and is_exported(sheet) and not _is_from_sql(sheet):
            _check_end(sheet)
        return
    if sheet and not (is_exact(path) or is_exported(sheet) or _may_end_in_its_header(sheet)):
        return
    try:
        written = msgspec.json.decode(manifest.read_bytes(), type=_Manifest).rows.get(table_of(path), 0)
    except (OSError, msgspec.DecodeError) as error:
        if not sheet:  # Nothing says that the manifest is ours.
            return
        raise BadInput(f"{manifest} cannot be read: {error}", next_step="Copy the export again.") from None
    if records < written:
        raise BadInput(
            f"{path} seems to be cut off: it has {records:,} rows, and {MANIFEST} counts {written:,}",
            next_step=f"Copy the export again. If you removed rows on purpose, correct the count in {MANIFEST}.",
        )
    if sheet and written and records == written:
        _check_end(sheet)


def _check_end(sheet: Sheet) -> None:
    if sheet.data[-1:] not in b"\r\n":
        raise BadInput(
            f"{sheet.path} seems to be cut off: its last line has no end",
            next_step="Copy the export again. If that row is whole, add a line break after it.",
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
