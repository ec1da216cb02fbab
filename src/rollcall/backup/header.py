"""Finding a table's header, and with it the delimiter and the columns' names."""

import codecs
import csv
import io
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from rollcall.model.errors import BadInput
from rollcall.model.tables import COLUMNS, KEY_WIDTH, check_text

DELIMITERS = ",;\t|"
SEARCH_BYTES = 1 << 20
SEARCH_LINES = 50
# Further columns that the store acts on. Under another spelling, what they rule out would be given out.
_MEANINGFUL = {
    "hosts": ("aliases", "known_as", "roles", "disabled"),
    "subnets": ("allocation_pools", "gateway_ip", "gateways", "cidrs", "kept_back"),
    "vms": ("keeps_domain",),
    "ips": ("held_for",),
    "volumes": ("backend_id", "held_for"),
}


@dataclass(frozen=True, slots=True)
class Header:
    cells: list[str]  # As written.
    names: list[str]  # Ours for the columns that we know; empty for a column without a name.
    delimiter: str
    padded: bool  # Every delimiter is followed by a space, which is then no part of the value.
    end: int  # The offset of the first byte after it.

    @property
    def named(self) -> int:
        """How many fields a row needs: those after the last name may be missing."""
        return max(place for place, name in enumerate(self.names, 1) if name)


def malformed(path: Path, line: int, cause: str) -> BadInput:
    return BadInput(f"{path}, line {line}: {cause}", next_step="Correct the file and run the command again.")


def decode(path: Path, data: bytes, first_line: int = 1) -> str:
    try:
        return data.decode()
    except UnicodeDecodeError as error:
        line = first_line + len((data[: error.start] + b".").splitlines()) - 1
        raise malformed(path, line, "the text is not UTF-8; save the file as CSV in UTF-8") from None


def find_header(path: Path, table: str, head: bytes, *, whole: bool) -> Header | None:
    """The header is the early line that names most of the table's columns. None: the file is blank."""
    lines = head.splitlines(keepends=True)[: None if whole else -1][:SEARCH_LINES]  # The last may be only a part.
    if not lines and not whole:
        raise malformed(path, 1, f"the line is over {SEARCH_BYTES} bytes, so this is no table")
    texts = [decode(path, line.removeprefix(codecs.BOM_UTF8), number) for number, line in enumerate(lines, 1)]
    if whole and not head.removeprefix(codecs.BOM_UTF8).strip():
        return None
    known = {plain(column) for column in COLUMNS[table]}
    place, delimiter, _ = max(splits(texts), key=lambda split: len(known.intersection(map(plain, split[2]))))
    reader = csv.reader(texts[place:], delimiter=delimiter, skipinitialspace=True)  # A name may span lines.
    try:
        names = _names(table, cells := next(reader))
    except (BadInput, csv.Error) as error:
        raise malformed(path, place + 1, str(error)) from None
    if (after := place + reader.line_num) > place + 1 and "".join(texts[place:after]).count('"') % 2:
        raise malformed(path, place + 1, "a quote in the header is never closed")
    for number, text in enumerate(texts[:place], 1):
        if _looks_like_data(table, _split(text, delimiter), names):
            cause = (
                f"this looks like a row, but the header is below it, on line {place + 1}; remove it if it is a title"
            )
            raise malformed(path, number, cause)
    padded = _is_padded("".join(texts[place:]), delimiter)
    return Header(cells, names, delimiter, padded, sum(map(len, lines[:after])))


def plain(name: str) -> str:
    return re.sub(r"[\W_]+", "", name.lower())


def _split(text: str, delimiter: str, *, skip_spaces: bool = True) -> list[str]:
    try:
        return next(csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=skip_spaces), [])
    except csv.Error:
        return []


def splits(texts: list[str]) -> Iterator[tuple[int, str, list[str]]]:
    for place, text in enumerate(texts):
        for delimiter in sorted(DELIMITERS, key=text.count, reverse=True):
            yield place, delimiter, _split(text, delimiter)


def _names(table: str, cells: list[str]) -> list[str]:
    columns = COLUMNS[table]
    written = [check_text(cell.strip()) for cell in cells]
    names = _respelled(written, columns)
    if names != written:  # The header was restyled, and so were the attributes' names.
        names = [re.sub(r"\s+", "_", name.lower()) for name in names]
    names = _respelled(names, _MEANINGFUL.get(table, ()))
    if missing := [column for column in columns[: KEY_WIDTH[table]] if column not in names]:
        raise BadInput(f"no header with the column {' and '.join(missing)}; expected {','.join(columns)}")
    seen: set[str] = set()
    for name in filter(None, names):
        if name in seen:
            raise BadInput(f"the header names the column {name!r} twice")
        seen.add(name)
    return names


def _respelled(names: list[str], ours: tuple[str, ...]) -> list[str]:
    """An exact spelling wins, so an attribute called Name can stand beside the column name."""
    by_plain = {plain(column): column for column in ours if column not in names}
    return [by_plain.get(plain(name), name) for name in names]


def _looks_like_data(table: str, cells: list[str], names: list[str]) -> bool:
    """Sorting a sheet can move the header down. So a line that has one word where an id belongs is no title."""
    filled = [cell.strip() for cell in cells if cell.strip()]
    own_names = (table, COLUMNS[table][0], f"{table}csv", "sep")
    if not filled or (len(filled) == 1 and plain(filled[0]) in own_names):
        return False
    if len(cells) == len(names) and len(filled) >= min(2, len(names)):
        return True
    if len(cells) == 1 and filled[0].isalpha():  # A plain word, which is too narrow to be a row.
        return False
    key = names.index(COLUMNS[table][0])
    return key < len(cells) and len(cells[key].split()) == 1 and (cells[key].strip()[-1] != ":")


def _is_padded(text: str, delimiter: str) -> bool:
    """Whether a space follows every delimiter, in the header or in all of several rows below it."""
    quoted = rf'(?<![^\r\n{re.escape(delimiter)}])( *)"(?:[^"]|"")*+"?'
    lines = re.split(r"[\r\n]+", re.sub(quoted, r"\1q", text))
    rows = [line.split(delimiter)[1:] for line in lines if line.strip(f" {delimiter}")]
    padded = [any(row) and all(cell[:1] in ("", " ") for cell in row) for row in rows]
    return padded[0] or (len(padded) > 2 and all(padded[1:]))
