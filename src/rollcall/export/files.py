"""The export as JSON Lines, and as CSV for spreadsheets."""

import codecs
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from rollcall.backup.folder import MANIFEST, SPREADSHEET_MARK
from rollcall.backup.text import join, text, text_bytes
from rollcall.export.archive import Archive, replacing
from rollcall.export.tables import ATTRIBUTES, json_objects, json_text, tables_of, typed

_FORMULA = r"\A(\s*[=+\-@]|[\t\r\n])"
# Where the separator is no comma, our quotes do not hold, and a cell or a row begins inside the field.
_LATER_FORMULA = r"""([;\t\r\n])([ "]*[=+\-@])"""
_WARNING = (
    "These files are for reading in a spreadsheet. Text that would run as a formula has an apostrophe in front,\n"
    "so they are not exact. For a backup or a script, use `rollcall export --format csv`.\n"
)


def write_jsonl(archive: Archive, out: Path) -> None:
    with replacing(out, archive) as staged:
        for table in tables_of(archive):
            with (staged / f"{table.name}.jsonl").open("wb") as file:
                file.writelines(table.convert(partial(_json_lines, table.name)))
        (staged / MANIFEST).write_bytes(archive.manifest_text)


def write_spreadsheet(archive: Archive, out: Path) -> None:
    with replacing(out, archive) as staged:
        for table in tables_of(archive):
            with (staged / f"{table.name}.csv").open("wb") as file:
                file.write(codecs.BOM_UTF8)  # Without it, Excel reads the text in a legacy code page.
                file.write(_inert_lines(pa.record_batch([[name] for name in table.names], table.names)))
                file.writelines(table.convert(_inert_lines))
        (staged / MANIFEST).write_bytes(archive.manifest_text)
        (staged / SPREADSHEET_MARK).write_text(_WARNING, "utf-8")


def lines(fields: list[pa.StringArray], separator: str, end: str) -> bytes:
    return text_bytes(join(join(*fields, separator=separator), end)).tobytes()


def _json_lines(table: str, batch: pa.RecordBatch) -> bytes:
    members = [
        (name, values if name == ATTRIBUTES else json_text(values).fill_null("null"))
        for name, values in typed(table, batch).items()
    ]
    return lines([json_objects(members, len(batch))], "", "\n")


def _inert_lines(batch: pa.RecordBatch) -> bytes:
    fields = []
    for column in batch.columns:
        column = pc.replace_substring_regex(column, _LATER_FORMULA, r"\1'\2")
        opening = pc.if_else(pc.match_substring_regex(column, _FORMULA), text("\"'"), text('"'))
        fields.append(join(opening, pc.replace_substring(column, '"', '""'), '"'))
    return lines(fields, ",", "\r\n")
