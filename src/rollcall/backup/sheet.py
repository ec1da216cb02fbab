"""Parsing one CSV file into columns of text, with a way back from each row to its line.

The file is cut between records into pieces, which any thread may parse. Every value comes from Arrow. It forgives
broken quoting and knows no line numbers, so a pattern checks the quotes first, and the `csv` module finds the place.
"""

import csv
import mmap
import re
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import reduce
from itertools import islice, pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from rollcall.backup import escapes
from rollcall.backup.header import SEARCH_BYTES, Header, decode, find_header, malformed
from rollcall.backup.ids import ids_as_numbers, spaced_ids, trimmed
from rollcall.backup.text import text
from rollcall.model.errors import BadInput
from rollcall.model.tables import COLUMNS

PIECE_BYTES = 8 << 20  # Smaller ones cost more waits for the interpreter's lock than they save in memory.
MAX_LINE_BYTES = 16 << 20
ORIGIN = "\0origin"  # A further column: the piece's number, times 2**32, plus the record's number in it.
COUNTS = ("vcpus", "ram_mb", "size_gb")
NULL_WORDS = ("\\N", "NULL", "null", "Null")
_LINE = re.compile(rb"(?!\Z)[^\r\n]{0,%d}(?:\r\n?|\n)?" % (MAX_LINE_BYTES + 1))
_MARK = "\ufeff"
_TOO_LONG = f"the line is over {MAX_LINE_BYTES} bytes, so a field is huge or this is no table"

Handler = Callable[[pyarrow.csv.InvalidRow], str]


@dataclass(slots=True)
class Sheet:
    path: Path
    table: str
    header: Header
    data: mmap.mmap | bytes
    bounds: list[int]  # Piece n is data[bounds[n] : bounds[n + 1]].
    exact_ids: bool  # Spaces around an id are a part of it.
    note: str = ""

    @property
    def names(self) -> list[str]:
        return [name for name in self.header.names if name]

    @property
    def pieces(self) -> range:
        return range(len(self.bounds) - 1)

    def parse(self, number: int) -> "Piece":
        """Nothing is kept, so a large file never lies in memory as columns."""
        columns, plain = _parse(self, self.bounds[number], self.bounds[number + 1])
        cells = _tidy(self, number, columns, plain)
        _check_no_row_is_swallowed(self, cells)
        piece, spaced = Piece(self, number, cells, {}, len(cells)), spaced_ids(cells)
        for name, rows in spaced.items():
            piece.remark(f"{'kept' if self.exact_ids else 'dropped'} spaces around {name} in", rows, "rows")
            piece.cells = piece.cells if self.exact_ids else trimmed(piece.cells, name)
        for name, rows in ids_as_numbers(piece.cells).items():
            piece.remark(f"{name} looks like a number, such as 12.0, in", rows, "rows; save that column as text")
        if spaced or not plain:
            piece.null_words = _null_words(piece.cells)
        return piece

    def error(self, origin: int, cause: str) -> BadInput:
        piece, record = divmod(origin, 1 << 32)
        line, _, _ = next(islice(self.records(self.bounds[piece]), record, None))
        return malformed(self.path, line, cause)

    def line_at(self, offset: int) -> int:
        parts = (self.data[start : min(start + PIECE_BYTES + 1, offset)] for start in range(0, offset, PIECE_BYTES))
        # Each part overlaps the next by a byte, so that a CRLF is seen whole.
        return 1 + sum(
            p.count(b"\n", 0, PIECE_BYTES) + p.count(b"\r", 0, PIECE_BYTES) - p.count(b"\r\n") for p in parts
        )

    def records(self, start: int) -> Iterator[tuple[int, list[str], int]]:
        """Each record but empty lines from that offset on, with the line on which it starts and the offset after it."""
        line = first = self.line_at(start)
        end = start

        def lines() -> Iterator[str]:
            nonlocal end
            for number, found in enumerate(_LINE.finditer(self.data, start), first):
                end = found.end()
                if end - found.start() > MAX_LINE_BYTES:
                    raise malformed(self.path, number, _TOO_LONG)
                yield decode(self.path, found[0], number)

        reader = csv.reader(lines(), delimiter=self.header.delimiter, skipinitialspace=self.header.padded, strict=True)
        try:
            for record in reader:
                if record and not (self.header.padded and record == [""]):  # Without its spaces, that line is empty.
                    yield line, record, end
                line = first + reader.line_num
        except csv.Error as error:
            raise malformed(
                self.path, line, f"a quote is misplaced or never closed, or a field is huge ({error})"
            ) from None


@dataclass(slots=True)
class Piece:
    sheet: Sheet
    number: int
    cells: pa.Table
    null_words: dict[str, set[str]]  # Those that occur, by column.
    records: int  # Before any row was left out.
    remarks: Counter[tuple[str, str]] = field(default_factory=Counter)  # Rows, by the words before and after that.

    @property
    def names(self) -> list[str]:
        return [name for name in self.cells.column_names if name != ORIGIN]

    def replace(self, name: str, where: pa.ChunkedArray, value: str) -> None:
        column = pc.if_else(where, text(value), self.cells[name])
        self.cells = self.cells.set_column(self.cells.column_names.index(name), name, column)

    def first(self, where: pa.ChunkedArray) -> int:
        return int(self.cells[ORIGIN].filter(where)[0].as_py())

    def remark(self, before: str, where: pa.ChunkedArray, after: str) -> None:
        if count := pc.sum(where).as_py():
            self.remarks[f"{self.sheet.path.name}: {before}", after] += count


def open_sheet(path: Path, table: str, pool: Executor, *, exact_ids: bool, is_exact: bool = False) -> Sheet | None:
    """None: the file is blank, without even a header. One that `is_exact` is an export, and has no escapes."""
    try:
        with path.open("rb") as file:
            mappable = path.is_file() and path.stat().st_size > 0  # A roster may come through a pipe.
            data = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) if mappable else file.read()
    except OSError as error:
        raise BadInput(f"cannot read {path}: {error.strerror}") from error
    if (header := find_header(path, table, data[:SEARCH_BYTES], whole=len(data) <= SEARCH_BYTES)) is None:
        return None
    sheet = Sheet(path, table, header, data, [header.end], exact_ids)
    if not is_exact and (at := escapes.first_escape(data, header.end, header.delimiter)) >= 0:
        sheet = _with_escapes_read(sheet, f"{path.name}, line {sheet.line_at(at)}")
    _cut(sheet, pool)
    return sheet


def _with_escapes_read(sheet: Sheet, place: str) -> Sheet:
    """For a file in which each backslash may be an escape. It is read so only if it is no table otherwise."""
    header = sheet.header
    if _is_a_table(sheet):
        advice = """If it is an escape of MySQL's, save the file with ENCLOSED BY '"' ESCAPED BY '"'"""
        return replace(sheet, note=f"{place}: read this and each later backslash as text. {advice}")
    if rows := escapes.unescaped(sheet.data[header.end :], header.delimiter):
        note = f"{place}: read this and each later backslash as an escape, as MySQL writes them"
        if _is_a_table(other := replace(sheet, data=sheet.data[: header.end] + rows, note=note)):
            return other
    return sheet


def _is_a_table(sheet: Sheet) -> bool:
    try:
        return not any(_misfits(sheet, record) for _, record, _ in sheet.records(sheet.header.end))
    except BadInput:
        return False


def _misfits(sheet: Sheet, record: list[str]) -> bool:
    """Returns whether it is not blank, and has too few fields or too many."""
    surplus = "".join(record[len(sheet.header.names) :]).strip()
    return bool("".join(record).strip() and (len(record) < sheet.header.named or surplus))


def _cut(sheet: Sheet, pool: Executor) -> None:
    """Fill in the bounds. A piece's quotes must be regular, which also shows that it was cut between records."""
    while True:
        spans = list(pairwise(_line_ends(sheet, sheet.bounds[-1])))
        for (start, end), is_regular in zip(
            spans, pool.map(lambda span: _is_regular(sheet, *span), spans), strict=True
        ):
            if not is_regular:  # A quote is broken, which `records` refuses, or the cut is inside a field.
                sheet.bounds.append(next(after for _, _, after in sheet.records(start) if after >= end))
                break
            sheet.bounds.append(end)
        if sheet.bounds[-1] == len(sheet.data):
            return


def _line_ends(sheet: Sheet, start: int) -> list[int]:
    """The last piece is short, since an order waits for it, but long enough to have the last row."""
    ends, last = [start], len(sheet.data) - PIECE_BYTES * 3 // 8
    while rest := _LINE.match(sheet.data, min(ends[-1] + PIECE_BYTES, max(last, ends[-1]))):
        if rest.end() - rest.start() > MAX_LINE_BYTES:
            raise malformed(sheet.path, sheet.line_at(rest.start()), _TOO_LONG)
        if last - ends[-1] < PIECE_BYTES // 4 or len(sheet.data) - rest.end() <= PIECE_BYTES // 4:
            break
        ends.append(rest.end())
    return [*ends, len(sheet.data)]


def _patterns(header: Header) -> tuple[str, str]:
    """A field, and what ends one."""
    ends = re.escape(header.delimiter) + r"\r\n"
    space, first = (" *", '" ') if header.padded else ("", '"')
    return rf'{space}("(?:[^"]|"")*"|[^{first}{ends}][^{ends}]*|)', f"[{ends}]"


def _bytes(sheet: Sheet, start: int, end: int) -> pa.BinaryArray:
    """The piece as one value, without a copy."""
    offsets = pa.py_buffer(np.array([0, end - start], np.int32))
    return pa.Array.from_buffers(pa.binary(), 1, [None, offsets, pa.py_buffer(sheet.data).slice(start, end - start)])


def _is_regular(sheet: Sheet, start: int, end: int) -> bool:
    if not pc.match_substring_regex(_bytes(sheet, start, end), '"')[0].as_py():  # `find` would hold the lock.
        return True
    cell, ending = _patterns(sheet.header)
    return bool(pc.match_substring_regex(_bytes(sheet, start, end), rf"\A{cell}(?:{ending}{cell})*\z")[0].as_py())


def _parse(sheet: Sheet, start: int, end: int) -> tuple[list[pa.ChunkedArray], bool]:
    """Also says whether it is plain: with no blank row, repeated header or word for null."""
    header, piece = sheet.header, _bytes(sheet, start, end)
    if header.padded:  # Arrow cannot skip the spaces, and would not see a quote after one.
        cell, ending = _patterns(header)
        piece = pc.replace_substring_regex(piece, rf"{cell}({ending}|\z)", r"\1\2")
    key = header.names.index(COLUMNS[sheet.table][0])
    data = piece[0].as_buffer() if header.padded else piece.buffers()[2]
    try:
        # Arrow spots these words at no cost while it parses, but forgets which was which.
        with suppress(pa.ArrowInvalid):
            marked = [_MARK + header.cells[key], f'{_MARK}"{header.cells[key]}"']
            columns = _read(header, data, nulls=[*NULL_WORDS, header.cells[key], *marked]).columns
            if not any(column.null_count for column in columns):
                return columns, (pc.min(columns[key]).as_py() or "")[:1] > " "
        return _read_ragged(header, data).columns, False
    except (pa.ArrowInvalid, UnicodeDecodeError) as error:
        raise _locate(sheet, start, end, str(error)) from None


def _read(header: Header, data: pa.Buffer, nulls: Sequence[str] = (), on_ragged: Handler | None = None) -> pa.Table:
    places = [str(place) for place in range(len(header.names))]
    types = dict.fromkeys(places, pa.string())
    return pyarrow.csv.read_csv(
        pa.BufferReader(data if data.size else b"\n"),
        pyarrow.csv.ReadOptions(column_names=places, use_threads=False, block_size=data.size + 2),
        pyarrow.csv.ParseOptions(delimiter=header.delimiter, newlines_in_values=True, invalid_row_handler=on_ragged),
        pyarrow.csv.ConvertOptions(column_types=types, null_values=nulls, strings_can_be_null=bool(nulls)),
    )


def _read_ragged(header: Header, data: pa.Buffer) -> pa.Table:
    """Also takes rows that are blank, or that differ from the header only in their trailing delimiters."""
    str(data, "utf-8")  # Arrow would print its failure to decode a ragged row, and not raise it.
    width, evened = len(header.names), {}
    spare = rf'(?:{re.escape(header.delimiter)}(?: *|""))'

    def even(row: pyarrow.csv.InvalidRow) -> str:
        if not row.text.strip(f' \t"{header.delimiter}'):
            evened[row.number - 1] = '""' + header.delimiter * (width - 1)
        elif header.named <= row.actual_columns < width:
            evened[row.number - 1] = row.text + header.delimiter * (width - row.actual_columns)
        elif row.actual_columns > width and (
            extra := re.search(rf"{spare}{{{row.actual_columns - width}}}\Z", row.text)
        ):
            evened[row.number - 1] = row.text[: extra.start()]
        else:
            return "error"
        return "skip"

    table = _read(header, data, on_ragged=even)
    if not evened:
        return table
    table = pa.concat_tables([table, _read(header, pa.py_buffer("\n".join(evened.values()).encode()))])
    places = np.fromiter(evened, np.int64)
    return table.take(np.argsort(np.concatenate([np.delete(np.arange(len(table)), places), places])))


def _locate(sheet: Sheet, start: int, end: int, complaint: str) -> BadInput:
    width = len(sheet.header.names)
    for line, record, after in sheet.records(start):
        if _misfits(sheet, record):
            is_cut_off = after == len(sheet.data) and sheet.data[-1:] not in b"\r\n" and len(record) < width
            cause = f"the row has {len(record)} fields, but the header has {width}"
            return malformed(sheet.path, line, cause + "; the file seems to be cut off" * is_cut_off)
        if after >= end:
            break
    return malformed(sheet.path, sheet.line_at(start), f"this or a later line cannot be read: {complaint[:200]}")


def _tidy(sheet: Sheet, number: int, columns: list[pa.ChunkedArray], plain: bool) -> pa.Table:
    """Name the columns, and drop blank rows and repeats of the header."""
    header = sheet.header
    numbers = np.arange(number << 32, (number << 32) + len(columns[0]), dtype=np.int64)
    origins = pa.Array.from_buffers(pa.int64(), len(numbers), [None, pa.py_buffer(numbers)])
    piece = pa.table([*columns, origins], names=[*header.names, ORIGIN])
    key = header.names.index(COLUMNS[sheet.table][0])
    for filler in ([""] * len(columns), header.cells) if len(columns) > 1 else ([""],):
        if not plain and pc.any(_spelled(piece.column(key), filler[key])).as_py():
            piece = piece.filter(pc.invert(reduce(pc.and_, map(_spelled, piece.columns, filler))))
    for place, name in enumerate(header.names):
        # An unnamed first column is the row number that data frames write.
        if place and not name and len(stray := piece[ORIGIN].filter(pc.invert(_spelled(piece.column(place), "")))):
            raise sheet.error(stray[0].as_py(), f"field {place + 1} has a value, but the header gives it no name")
    return piece.select([place for place, name in enumerate(piece.column_names) if name])


def _check_no_row_is_swallowed(sheet: Sheet, cells: pa.Table) -> None:
    """Databases write tabs and bars with no quoting. There a quote may be a part of a name, and so may a later one."""
    delimiter, in_a_row = sheet.header.delimiter, len(sheet.header.names) - 1
    for name in sheet.names if delimiter in "\t|" and in_a_row else ():
        for row in cells.select([name, ORIGIN]).filter(pc.match_substring(cells[name], "\n")).to_pylist():
            if row[name].count(delimiter) == row[name].count("\n") * in_a_row:
                cause = f"{name} begins with a quote, and what that encloses looks like rows; save the file with commas"
                raise sheet.error(row[ORIGIN], cause)


def _spelled(column: pa.ChunkedArray, value: str) -> pa.ChunkedArray:
    """Files that were joined have a byte-order mark before each header, and a quote after that is taken for text."""
    spellings = [value.strip(), *([_MARK + value.strip(), f'{_MARK}"{value}"'] if value else [])]
    return pc.is_in(pc.ascii_trim_whitespace(column), pa.array(spellings, pa.string()))


def _null_words(cells: pa.Table) -> dict[str, set[str]]:
    words, columns = pa.array(NULL_WORDS, pa.string()), zip(cells.column_names[:-1], cells.columns, strict=False)
    found = {name: set(pc.unique(column.filter(pc.is_in(column, words))).to_pylist()) for name, column in columns}
    return {name: used for name, used in found.items() if used}
