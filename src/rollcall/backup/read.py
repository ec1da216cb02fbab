"""From files to blocks or rows. Nothing is returned unless every file is sound."""

import hashlib
import os
import resource
import tempfile
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

import pyarrow as pa

from rollcall.backup.columns import canonical_columns, encode_part
from rollcall.backup.exported import check_files, check_rows, counted_rows, is_exact, unpack_json
from rollcall.backup.folder import TABLES, Contents, refuse_marked
from rollcall.backup.leftovers import drop_unfinished, strip_total, strip_verdicts
from rollcall.backup.limits import check_pools
from rollcall.backup.nulls import resolve_nulls
from rollcall.backup.sheet import Piece, Sheet, open_sheet
from rollcall.database.files import table_of
from rollcall.model.disabled import DISABLED
from rollcall.model.errors import BadInput
from rollcall.model.tables import COLUMNS, Row

T = TypeVar("T")

# Writes dumps as tables in a folder, and returns notes on them.
Converter = Callable[[list[Path], Path], list[str]]

SMALL_BYTES = 8 << 20  # Reading this much takes less time than an order does.


@dataclass(frozen=True, slots=True)
class Backup:
    id: str  # A digest of the epoch and the blocks, so equal ids mean that the parts of an upload are the same.
    epoch: int
    blocks: list[bytes]
    rows: dict[str, int]
    notes: list[str]
    is_a_dump: bool = False  # So its repair can be tried.
    has_disabled: bool = False  # Its hosts have that column, whose blanks the blocks leave out.


class Head(NamedTuple):
    """What an order needs of a backup."""

    epoch: int
    hosts: list[str]
    rows: dict[str, int]  # By table, roughly.


class _Encoded(NamedTuple):
    table: str
    rows: int
    blocks: list[bytes]
    digests: bytes
    remarks: Counter[tuple[str, str]]
    sheet: int  # Its `id`.
    records: int


def read_backup(
    paths: list[Path],
    meanwhile: Callable[[Head], None] = lambda head: None,
    on_block: Callable[[bytes], None] = lambda block: None,
    *,
    unchecked: bool = False,
    exact_ids: bool = False,
    converter: Converter | None = None,
) -> Backup:
    """Each path is a folder of tables, one table, or a SQL dump of OpenStack's databases.

    `meanwhile` is called while a large backup is being read, once each file's header, quotes and end prove sound.
    After that, `on_block` gets the blocks in order, as they are made. A later one may yet show that a file is unsound.

    `unchecked` takes an export's tables with no manifest, and dumps that lack rows.
    `exact_ids` keeps spaces around ids. With a `converter`, a dump may be of any database.
    """
    contents = Contents(takes_any_dump=bool(converter))
    for path in paths:
        contents.add(path)
    with ExitStack() as stack, _threads() as pool:
        converted = None
        if contents.dumps or converter:
            from rollcall.backup.openstack import convert  # Most backups have no dump, and start-up is on the clock.

            converted = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="rollcall-backup-")))
            contents.notes += (
                converter(contents.dumps, converted)
                if converter
                else convert(contents.dumps, converted, unchecked=unchecked).notes
            )
            contents.add(converted)
        sheets, notes, epoch = _open(contents.tables, pool, exact_ids), contents.notes, max(contents.epochs, default=0)
        if paths and not sheets and not contents.epochs:
            raise BadInput(f"every table in {', '.join(map(str, paths))} is blank, without even a header")
        for folder in filter(Path.is_dir, paths):
            check_files(folder, sheets)
        read = {sheet.path: sheet for sheet in sheets}
        counts = {path: counted_rows(path, read.get(path), unchecked=unchecked) for _, path in contents.tables}
        notes += [f"{path.name} is blank: read as an empty table" for _, path in contents.tables if path not in read]
        notes += [note for sheet in sheets for note in _missing_columns(sheet)]
        saved = [sheet for sheet in sheets if not is_exact(sheet.path) and sheet.path.parent != converted]
        notes += [sheet.note for sheet in saved if sheet.note]

        def begun() -> None:
            if sum(len(sheet.data) for sheet in sheets) > SMALL_BYTES:
                pieces = (sheet.parse(number) for sheet in sheets if sheet.table == "hosts" for number in sheet.pieces)
                hosts = [host for piece in pieces for host in piece.cells["host"].to_pylist()]
                meanwhile(Head(epoch, hosts, _guess_rows(sheets)))

        encoded = []
        for each in _each_piece(sheets, saved, list, _encode, pool, begun):
            encoded.append(each)
            for block in each.blocks:
                on_block(block)
        for path, count in counts.items():
            sheet = read.get(path)
            check_rows(path, sheet, sum(each.records for each in encoded if each.sheet == id(sheet)), count)
    rows, remarks = dict.fromkeys(TABLES, 0), Counter[tuple[str, str]]()
    for each in encoded:
        rows[each.table] += each.rows
        remarks.update(each.remarks)
    notes += [f"{before} {count} {after}" for (before, after), count in remarks.items()]
    name = hashlib.sha256(b"%d:%s" % (epoch, b"".join(each.digests for each in encoded))).hexdigest()[:32]
    blocks = [block for each in encoded for block in each.blocks]
    has_disabled = any(sheet.table == "hosts" and DISABLED in sheet.names for sheet in sheets)
    return Backup(name, epoch, blocks, rows, notes, bool(contents.dumps), has_disabled)


def _guess_rows(sheets: list[Sheet]) -> dict[str, int]:
    """By the lines at sixteen places in each file."""
    rows = Counter[str]()
    for sheet in sheets:
        step = len(sheet.data) // 16 + 1
        sample = b"".join(sheet.data[at : at + min(step, 4096)] for at in range(0, len(sheet.data), step))
        rows[sheet.table] += len(sheet.data) * sample.count(b"\n") // len(sample)
    return dict(rows)


def _encode(piece: Piece) -> _Encoded:
    drop_unfinished(piece)
    if piece.sheet.table == "subnets":
        check_pools(piece)
    blocks = encode_part(piece, piece.cells) if len(piece.cells) else []
    digests = b"".join(hashlib.sha256(block).digest() for block in blocks)
    return _Encoded(piece.sheet.table, len(piece.cells), blocks, digests, piece.remarks, id(piece.sheet), piece.records)


def _each_piece(
    sheets: list[Sheet],
    saved: list[Sheet],
    siblings: Callable[[], list[Sheet]],
    finish: Callable[[Piece], T],
    pool: Executor,
    begun: Callable[[], None] = lambda: None,
) -> Iterator[T]:
    """One thread takes a piece from its bytes to its result, so that the next piece can use the same memory. Only a
    piece with a word for null waits, if it is of a `saved` sheet: the word's meaning depends on the other tables."""

    def tidy_and_finish(piece: Piece) -> T:
        strip_total(piece)
        unpack_json(piece)
        strip_verdicts(piece)
        return finish(piece)

    def take(sheet: Sheet, number: int) -> Piece | T:
        piece = ends.pop(id(sheet)) if number == sheet.pieces[-1] else sheet.parse(number)
        return piece if piece.null_words and any(sheet is each for each in saved) else tidy_and_finish(piece)

    # The ends come first, since that is where a file that is cut off is wrong.
    ends = dict(zip(map(id, sheets), pool.map(lambda sheet: sheet.parse(sheet.pieces[-1]), sheets), strict=True))
    begun()  # Before the threads are busy, since the whole fleet waits for it.
    taking = pool.map(take, *zip(*((sheet, n) for sheet in sheets for n in sheet.pieces), strict=True))
    taken: list[Piece | T] = []  # From the first that waits.
    for each in taking:
        if taken or isinstance(each, Piece):
            taken.append(each)
        else:
            yield each
    if waiting := [each for each in taken if isinstance(each, Piece)]:
        others = siblings()
        around = [piece for sheet in others for piece in pool.map(sheet.parse, sheet.pieces) if piece.null_words]
        resolve_nulls(waiting, saved + others, waiting + around)
    finished = pool.map(tidy_and_finish, waiting)
    yield from (next(finished) if isinstance(each, Piece) else each for each in taken)


def read_table(path: Path, table: str, *, exact_ids: bool = False) -> pa.Table:
    """One file's canonical rows as columns of text: the table's own, then "attributes", packed as in a row."""
    names = [*COLUMNS[table], "attributes"]
    parts = _columns(path, table, unchecked=True, exact_ids=exact_ids)
    batches = [pa.record_batch([field.dictionary_decode() for field in part], names) for part in parts]
    return pa.Table.from_batches(batches, pa.schema(dict.fromkeys(names, pa.string())))


def read_rows(path: Path, table: str, *, unchecked: bool = True, exact_ids: bool = False) -> list[Row]:
    """One file's canonical rows, in order. Unlike in a backup, unfinished work is kept.

    The options are those of `read_backup`."""
    rows: list[Row] = []
    for part in _columns(path, table, unchecked=unchecked, exact_ids=exact_ids):
        fields = (field.dictionary.to_numpy(zero_copy_only=False)[field.indices.to_numpy()].tolist() for field in part)
        rows += zip(*fields, strict=True)
    return rows


def _columns(path: Path, table: str, *, unchecked: bool, exact_ids: bool) -> list[list[pa.DictionaryArray]]:
    with _threads() as pool:
        sheets = _open([(table, path)], pool, exact_ids)
        sheet = sheets[0] if sheets else None
        count = counted_rows(path, sheet, unchecked=unchecked)
        saved, siblings = [] if is_exact(path) else sheets, partial(_siblings, path, table, pool, exact_ids)

        def finish(piece: Piece) -> tuple[list[pa.DictionaryArray], int]:
            return canonical_columns(piece, piece.cells), piece.records

        parts = list(_each_piece(sheets, saved, siblings, finish, pool))
        check_rows(path, sheet, sum(records for _, records in parts), count)
        return [part for part, _ in parts if len(part[0])]


@contextmanager
def _threads() -> Iterator[Executor]:
    """Each thread reserves room that it may never use, but that `ulimit -v` counts."""
    cap = resource.getrlimit(resource.RLIMIT_AS)[0]
    most = 16 if cap == resource.RLIM_INFINITY else min(16, max(1, cap >> 30))
    pool = ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), most), thread_name_prefix="backup")
    try:
        yield pool
    finally:
        pool.shutdown(cancel_futures=True)


def _open(files: list[tuple[str, Path]], pool: Executor, exact_ids: bool) -> list[Sheet]:
    def open_one(file: tuple[str, Path]) -> Sheet | None:
        table, path = file
        return open_sheet(path, table, pool, exact_ids=exact_ids or is_exact(path), is_exact=is_exact(path))

    files = sorted(files, key=lambda file: list(COLUMNS).index(file[0]))
    for _, path in files:
        refuse_marked(path.parent)
    with ThreadPoolExecutor(len(COLUMNS)) as readers:  # These wait on `pool`, so they cannot run in it.
        return [sheet for sheet in readers.map(open_one, files) if sheet]


def _siblings(path: Path, table: str, pool: Executor, exact_ids: bool) -> list[Sheet]:
    """The other tables in its folder, if it is named as one of a set."""
    files = [(table_of(other), other) for other in path.parent.iterdir()] if table_of(path) else []
    return _open([file for file in files if file[0] not in ("", table)], pool, exact_ids)


def _missing_columns(sheet: Sheet) -> list[str]:
    missing = [
        name for name in COLUMNS[sheet.table] if name not in sheet.names and (sheet.table, name) != ("ips", "host")
    ]
    return [f"{sheet.path.name} has no column {', '.join(missing)}: read as empty"] if missing else []
