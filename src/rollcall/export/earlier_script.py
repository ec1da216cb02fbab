"""Reads a PostgreSQL script of ours again, so that no poorer one replaces it."""

import mmap
import re
import sqlite3
from contextlib import closing
from itertools import takewhile
from pathlib import Path

import msgspec

from rollcall.export.archive import TABLES, Manifest, why_poorer_than
from rollcall.export.lost_rows import first_lost_in_sql
from rollcall.export.tables import ATTRIBUTES, columns_of
from rollcall.model.errors import Refused

_LABEL = b"-- manifest "
_COPY = re.compile(rb"COPY (\w+) \(([\w, ]+)\) FROM STDIN")
_OLD_MANIFEST = re.compile(rb"^INSERT INTO manifest VALUES \(\d+, (\d+), (\d+)", re.MULTILINE)
_ESCAPED = re.compile(r"\\(.)")


def label(manifest: Manifest) -> bytes:
    """A comment for the script's end. JSON escapes every line break."""
    return _LABEL + msgspec.json.encode(manifest) + b"\n"


def check_loses_nothing(staged: Path, out: Path, new: Manifest) -> None:
    def compare_rows() -> str:
        with closing(sqlite3.connect("")) as database:
            database.execute("ATTACH '' AS earlier")
            _load(staged, database, "main")
            _load(out, database, "earlier")
            lost = first_lost_in_sql(database)
        return lost and f"with rows that this one lacks, such as {lost}"

    try:
        why = why_poorer_than(_manifest(out, new), new, compare_rows)
    except (sqlite3.Error, msgspec.DecodeError, UnicodeError) as error:
        why = f"that cannot be compared with this one ({error})"
    if why:
        message = f"{out} holds an export {why}. Nothing was changed."
        raise Refused(message, code="poorer-export", next_step="Export to another file.")


def _manifest(script: Path, new: Manifest) -> Manifest:
    with script.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as text:
        tail = text[text.rfind(b"\n\\.\n") + 1 :]  # After the last row, which could spell anything.
    if labelled := tail.partition(b"\n" + _LABEL)[2]:
        return msgspec.json.decode(labelled.partition(b"\n")[0], type=Manifest)
    # Up to 0.5.0, a script names neither its store nor its backup.
    index, generation = map(int, found.groups()) if (found := _OLD_MANIFEST.search(tail)) else (0, -1)
    return Manifest(new.format, index, generation, backup=new.backup)


def _load(script: Path, database: sqlite3.Connection, name: str) -> None:
    for table in TABLES:
        database.execute(f"CREATE TABLE {name}.{table} ({', '.join((*columns_of(table), ATTRIBUTES))})")
    with script.open("rb") as file:
        for copy in filter(None, map(_COPY.match, file)):
            table, columns = (each.decode() for each in copy.groups())
            lines = takewhile(b"\\.\n".__ne__, file)
            rows = ([*map(_value, line.decode().removesuffix("\n").split("\t"))] for line in lines)
            places = ", ".join("?" for _ in columns.split(","))
            database.executemany(f"INSERT INTO {name}.{table} ({columns}) VALUES ({places})", rows)


def _value(field: str) -> str | None:
    if "\\" not in field:
        return field
    if field == "\\N":
        return None
    return _ESCAPED.sub(lambda found: {"t": "\t", "n": "\n", "r": "\r"}.get(found[1], found[1]), field)
