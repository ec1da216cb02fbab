"""Which files make up a backup."""

import re
from dataclasses import dataclass, field
from pathlib import Path

from rollcall.backup.header import decode, malformed
from rollcall.database.files import EPOCH, NEEDS_A_MAP, is_database_file, refuse_physical, table_of
from rollcall.database.unpacking import may_hold_a_dump
from rollcall.model.errors import BadInput
from rollcall.model.tables import COLUMNS, LIVE_ONLY

TABLES = tuple(table for table in COLUMNS if table not in LIVE_ONLY)
DUMP_SUFFIXES = (".sql", ".sql.gz", ".sql.bz2", ".sql.xz", ".sql.zst")
MANIFEST = "manifest.json"
SQL_MANIFEST = "manifest.csv"  # The table of that name in a SQL export, saved as its other tables are.
SPREADSHEET_MARK = "for-spreadsheets.txt"
UNFINISHED_MARK = "unfinished-conversion.txt"
MAX_EPOCH = 2**62 - 1
_EXPECTED = ", ".join(f"{table}.csv" for table in TABLES)
# What lies beside a backup and cannot be a part of it: descriptions, checksums and logs.
_ASIDE = re.compile(
    r"readme|notes(\.txt)?|readme.*\.(txt|html|pdf)|.*\.(md|rst|adoc|sig|asc)"
    r"|(.*[._-])?((check|ck|b2|md5|sha\d*)sums?|md5|sha\d+)(\.txt)?"
    r"|(.*[._-])?log([.-][\d-]+)?(\.txt|\.gz)?"
)


@dataclass(slots=True)
class Contents:
    tables: list[tuple[str, Path]] = field(default_factory=list)
    dumps: list[Path] = field(default_factory=list)
    epochs: list[int] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)
    takes_any_dump: bool = False  # Then every file that is given, and is no table, is one.

    def add(self, path: Path) -> None:
        try:
            if self.takes_any_dump and (path.is_file() or (path / "toc.dat").exists()):
                self.dumps += [path] * (not self._add_file(path))
            elif path.is_dir():
                self._add_folder(path)
            elif not path.exists():
                raise BadInput(f"{path} does not exist")
            elif is_dump(path):
                self.dumps.append(path)
            elif not self._add_file(path):
                raise BadInput(f"{path} is not a folder, a SQL dump or one of {_EXPECTED}", next_step=NEEDS_A_MAP)
        except OSError as error:
            raise BadInput(f"cannot read {error.filename or path}: {error.strerror}") from error

    def _add_file(self, path: Path) -> bool:
        if (table := table_of(path)) in TABLES:
            self.tables.append((table, path))
        elif path.name.lower() == EPOCH:
            self.epochs.append(_read_epoch(path))
        else:
            return False
        return True

    def _add_folder(self, folder: Path) -> None:
        files = sorted(path for path in folder.iterdir() if not path.name.startswith((".", "~$", "lost+found")))
        refuse_marked(folder)
        if any(map(is_database_file, files)):
            refuse_physical(folder)
        others = [path for path in files if not self._add_file(path)]
        _check_tables(files)
        dumps = list(filter(is_dump, others))
        if len(others) == len(files) and not dumps:
            inner = f"; did you mean {folder / 'backup'}?" if (folder / "backup").is_dir() else ""
            raise BadInput(f"{folder} holds no table that Rollcall knows ({_EXPECTED}){inner}")
        if dumps and (tables := [path.name for path in files if table_of(path) in TABLES]):
            raise BadInput(
                f"{folder} holds both a dump, {dumps[0].name}, and a table, {tables[0]}",
                next_step="Move one kind away. To read both, give each file as a --backup of its own.",
            )
        self.dumps += dumps
        unread = [
            path for path in others if path not in dumps and path.name not in (MANIFEST, SQL_MANIFEST, "scopes.csv")
        ]
        if strange := [path for path in unread if not (table_of(path) or _ASIDE.fullmatch(path.name.lower()))]:
            raise BadInput(
                f"{strange[0]} would not be read: it is no SQL dump, and none of {_EXPECTED}",
                next_step="Rename or unpack it if it is a part of the backup, and else move it away.",
            )
        if unread:
            self.notes.append(f"not read: {', '.join(path.name for path in unread[:20])}")


def refuse_marked(folder: Path) -> None:
    """No table in such a folder may be read, even if it is named alone."""
    if (folder / SPREADSHEET_MARK).exists():
        raise BadInput(f"{folder} was exported for spreadsheets, which alters text; use an export in csv format")
    if (folder / UNFINISHED_MARK).exists():
        raise BadInput(
            f"{folder} is from a conversion that did not finish", next_step="Convert the dump again, into a new folder."
        )


def is_dump(path: Path) -> bool:
    """A dump may have any name. One called .sql is left to the reader of dumps, which says what is wrong with it."""
    if path.name.lower().endswith(DUMP_SUFFIXES):
        return True
    if table_of(path) or not path.is_file():
        return False
    return may_hold_a_dump(path)


def _check_tables(files: list[Path]) -> None:
    """A missing file is an empty table, so one that is there but unreadable must not pass for missing."""
    for table in TABLES:
        named = [path for path in files if path.name.lower().partition(".")[0] == table]
        readable = [path for path in named if table_of(path)]
        if len(readable) > 1:
            raise BadInput(f"{readable[0]} and {readable[1].name} both hold the table {table}; remove one")
        if named and not readable:
            raise BadInput(f"{named[0]} is not a form that Rollcall reads; save it as {table}.csv, in UTF-8")


def _read_epoch(path: Path) -> int:
    with path.open("rb") as file:
        text = decode(path, file.read(100)).removeprefix("\ufeff").strip()
    if not (text.isascii() and text.isdigit() and int(text) <= MAX_EPOCH):
        raise malformed(path, 1, f"{text[:40]!r} is not a whole number below 2**62")
    return int(text)
