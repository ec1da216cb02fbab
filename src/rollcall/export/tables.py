"""An export's tables as batches of typed columns, which every other format is written from."""

import csv
import io
from collections.abc import Callable, Iterator
from itertools import chain, starmap
from typing import BinaryIO, TypeVar

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from rollcall.backup.leftovers import PROVENANCE
from rollcall.backup.sheet import COUNTS
from rollcall.backup.text import EMPTY, join, text_bytes
from rollcall.export.archive import Archive
from rollcall.export.threads import map_ahead
from rollcall.model.errors import BadInput
from rollcall.model.tables import COLUMNS

FLAGS = ("shared", "multiattach")
ATTRIBUTES = "attributes"
BATCH_BYTES = 4 << 20

T = TypeVar("T")


def columns_of(table: str) -> tuple[str, ...]:
    """The columns that every export has. Any others are attributes."""
    if table == "scopes":
        return ("scope", "state", "because")
    return (*COLUMNS[table], *(name for name in PROVENANCE if name != "proof" or table == "subnets"))


class Table:
    """One CSV file, which can be read once."""

    def __init__(self, name: str, file: BinaryIO) -> None:
        self.name, self._file = name, file
        self._header = b"".join(_rest_of_row(file, b""))
        self.names = next(csv.reader(io.StringIO(self._header.decode(errors="replace"), newline="")), [])

    def convert(self, function: Callable[[pa.RecordBatch], T]) -> Iterator[T]:
        """Apply `function` to the batches of text, a few at a time, and yield the results in order."""
        as_text = pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(self.names, pa.string()))

        def parse_and_apply(text: bytes) -> list[T]:
            whole = pyarrow.csv.ReadOptions(use_threads=False, block_size=len(text) + 1)
            parsing = pyarrow.csv.ParseOptions(newlines_in_values=True)
            rows = pyarrow.csv.read_csv(pa.py_buffer(text), whole, parsing, as_text)
            return [function(batch) for batch in rows.to_batches() if len(batch)]

        try:
            yield from chain.from_iterable(map_ahead(parse_and_apply, self._pieces()))
        except pa.ArrowInvalid as error:
            raise BadInput(f"the export's {self.name}.csv is malformed: {error}") from error

    def _pieces(self) -> Iterator[bytes]:
        """Whole rows, each lot under the header. Arrow's own streaming reader parses on one thread."""
        yield self._header  # So that an empty file is refused.
        while start := self._file.read(BATCH_BYTES):
            yield b"".join([self._header, start, *_rest_of_row(self._file, start)])


def tables_of(archive: Archive) -> Iterator[Table]:
    return starmap(Table, archive.tables())


def _rest_of_row(file: BinaryIO, start: bytes) -> Iterator[bytes]:
    """A line break is inside a value exactly if an odd number of quotes come before it."""
    quotes = start.count(b'"') if b'"' in start else 0
    for line in file:
        yield line
        if not (quotes := quotes + line.count(b'"')) % 2:
            return


def typed(table: str, batch: pa.RecordBatch) -> dict[str, pa.Array]:
    """Numbers and flags get their types, empty text becomes null, and attributes become one JSON object.

    So an attribute's name is only ever data, never the name of a column in SQL.
    """
    rest = list(zip(batch.column_names, batch.columns, strict=True))
    columns = {}
    for name in columns_of(table):
        place = next((place for place, (found, _) in enumerate(rest) if found == name), None)
        text = pa.nulls(len(batch), pa.string()) if place is None else _or_null(rest.pop(place)[1])
        columns[name] = text.cast(pa.int64() if name in COUNTS else pa.bool_() if name in FLAGS else pa.string())
    members = [(name, json_text(_or_null(text))) for name, text in rest if len(text_bytes(text))]
    return columns | {ATTRIBUTES: json_objects(members, len(batch))}


def _or_null(text: pa.StringArray) -> pa.StringArray:
    empty = pc.equal(text, EMPTY)
    return pc.if_else(empty, pa.scalar(None, pa.string()), text) if empty.true_count else text


def json_text(values: pa.Array) -> pa.StringArray:
    """Each value as JSON. Nulls stay null."""
    if values.type != pa.string():
        return values.cast(pa.string())
    quoted, data = join('"', values, '"'), text_bytes(values)
    if not ((data < 0x20) | (data == ord('"')) | (data == ord("\\"))).any():  # Far quicker than a match for each value.
        return quoted
    special = pc.match_substring_regex(values, r'["\\\x00-\x1f]').fill_null(False)
    escaped = [msgspec.json.encode(value).decode() for value in values.filter(special).to_pylist()]
    return pc.replace_with_mask(quoted, special, pa.array(escaped, pa.string()))


def json_objects(members: list[tuple[str, pa.StringArray]], rows: int) -> pa.StringArray:
    """One object a row, from names and their values in JSON. A null leaves its member out."""
    pairs = [join(f",{msgspec.json.encode(name).decode()}:", values).fill_null(EMPTY) for name, values in members]
    joined = join(*pairs, pa.repeat(EMPTY, rows))
    return join("{", pc.ascii_ltrim(joined, ","), "}")
