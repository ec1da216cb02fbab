"""The queue as a CSV file for a team to fill in.

A spreadsheet rewrites whatever looks like a number or a date. So no id is ever read back: a row names its item by a
key, what its reader saw by a version, and the side to keep by a letter.
"""

import csv
import io
import re
from collections.abc import Iterator
from hashlib import sha256
from pathlib import Path
from string import ascii_lowercase
from typing import NamedTuple

from rollcall.backup import header
from rollcall.common.display import plain
from rollcall.model.errors import BadInput
from rollcall.model.requests import ITEM_KEY, MAX_ASSIGNEE, MAX_NOTE, Choice
from rollcall.model.views import QueueItem

MAX_BYTES = 200 << 20
_CELL_CHARACTERS = 16_000  # With its guards, that still fits a cell of Excel's.
_READ = ("item", "version", "assignee", "note", "keep", "how")
_HOW = {"": True, "reversible": True, "remove": False}
# Where semicolons separate fields, a spreadsheet begins a cell after each, even inside our quotes.
_FORMULA = r"""[\s"']*[=+\-@\uff1d\uff0b\uff0d\uff20]"""
_UNGUARDED, _GUARD = (re.compile(rf"(?:\A|(?<=;)){mark}(?={_FORMULA})") for mark in ("", "'"))


class Entry(NamedTuple):
    """A row that was read."""

    line: int
    item: str
    choice: Choice | None
    assignee: str | None  # None: the file lacks the column.
    note: str | None
    exported: str  # The `stamp` of those two when the file was written.

    def has_seen(self, item: QueueItem) -> bool:
        """The item's assignee and note are as they were written to the file, or as its reader has filled them in."""
        return stamp(item.assignee, item.note) in (self.exported, stamp(self.assignee or "", self.note or ""))


def stamp(assignee: str, note: str) -> str:
    return sha256(repr([plain(text).split() for text in (assignee, note)]).encode()).hexdigest()[:8]


def _fitted(text: str) -> str:
    return text if len(text) <= _CELL_CHARACTERS else f"{text[:_CELL_CHARACTERS]} ..."


def write(path: Path, items: list[QueueItem]) -> None:
    sides = [f"side {letter}" for letter in ascii_lowercase[: max([2, *(len(item.sides) for item in items)])]]
    columns = ["item", "title", "projects", "assignee", "note", "keep", "how", *sides, "evidence", "version"]
    with path.open("w", encoding="utf-8-sig", newline="") as file:
        (writer := csv.DictWriter(file, columns, quoting=csv.QUOTE_ALL)).writeheader()
        for item in items:
            row = {"item": item.key, "title": item.title, "projects": " ".join(item.projects)}
            row |= {"assignee": item.assignee, "note": item.note, "evidence": " ".join(item.evidence)}
            row |= dict(zip(sides, item.sides, strict=False))
            row["version"] = f"{item.version or 'v'}-{stamp(item.assignee, item.note)}"
            writer.writerow({name: _UNGUARDED.sub("'", _fitted(plain(text))) for name, text in row.items()})


def read(path: Path) -> list[Entry]:
    entries: dict[str, Entry] = {}
    for line, cells in _records(path):
        first = entries.setdefault((entry := _entry(path, line, cells)).item, entry)
        if first[1:] != entry[1:]:
            raise header.malformed(path, line, f"line {first.line} says something else of {entry.item}")
    return list(entries.values())


def _entry(path: Path, line: int, cells: dict[str, str]) -> Entry:
    item, how = cells["item"].lower(), cells.get("how", "").lower()
    keep = cells.get("keep", "").lower().removeprefix("side").strip()
    version = re.fullmatch(r"(v[0-9a-f]{0,12})-([0-9a-f]{8})", cells["version"].lower())
    assignee, note = (_GUARD.sub("", cells[name]) if name in cells else None for name in ("assignee", "note"))
    if not (re.fullmatch(ITEM_KEY, item) and version):
        raise header.malformed(path, line, "its `item` or its `version` is not as `rollcall queue --csv` wrote it")
    if keep not in ("", *ascii_lowercase):
        raise header.malformed(path, line, f"`keep` is {keep[:40]!r}, and not the letter of a side")
    if how not in _HOW or (how and not keep):
        raise header.malformed(path, line, "`how` is `reversible`, the default, or `remove`, and needs `keep`")
    if len(assignee or "") > MAX_ASSIGNEE or len(note or "") > MAX_NOTE:
        raise header.malformed(path, line, f"`assignee` may have {MAX_ASSIGNEE} characters, and `note` {MAX_NOTE}")
    choice = Choice(item=item, version=version[1], keep=ascii_lowercase.find(keep), reversible=_HOW[how])
    return Entry(line, item, choice if keep else None, assignee, note, version[2])


def _records(path: Path) -> Iterator[tuple[int, dict[str, str]]]:
    """Without titles, repeats of the header, and rows in which nothing is said."""
    with path.open("rb") as file:
        if len(data := file.read(MAX_BYTES + 1)) > MAX_BYTES:
            raise BadInput(f"{path} is over {MAX_BYTES >> 20} MiB")
    lines = [line.removeprefix("\ufeff") for line in io.StringIO(header.decode(path, data), newline="")]
    for start, delimiter, written in header.splits(lines[: header.SEARCH_LINES]):  # noqa: B007
        if {"item", "version"} <= set(names := list(map(header.plain, written))):
            break
    else:
        raise BadInput(f"{path} has no header with `item` and `version`", next_step="See `rollcall queue --csv`.")
    if twice := [name for name in _READ if names.count(name) > 1]:
        raise header.malformed(path, start + 1, f"the header names the column {twice[0]!r} twice")
    reader = csv.reader(lines[start + 1 :], delimiter=delimiter, skipinitialspace=True, strict=True)
    if any(re.search(ITEM_KEY, text) for text in lines[:start]):
        raise header.malformed(path, start + 1, "there are rows above the header, as after sorting it with them")
    line = start + 2
    try:
        for record in reader:
            cells = {name: " ".join(text.split()) for name, text in zip(names, record, strict=False) if name in _READ}
            cells = {name: "" for name in _READ if name in names} | cells
            is_row = re.match(ITEM_KEY, cells["item"].lower()) or any(cells.get(name) for name in _READ[1:])
            if is_row and header.plain(cells["item"]) != "item":
                yield line, cells
            line = start + 2 + reader.line_num
    except csv.Error as error:
        raise header.malformed(path, line, f"a quote is misplaced or never closed ({error})") from None
