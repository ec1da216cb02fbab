"""What the name of a file in a backup says that it is."""

from pathlib import Path
from typing import NoReturn

from rollcall.model.errors import BadInput
from rollcall.model.tables import COLUMNS

SUFFIXES = (".csv", ".tsv", ".txt")
EPOCH = "epoch.txt"
NEEDS_A_MAP = "A dump of any database but OpenStack's needs --map: see docs/own-database.md."


def is_database_file(path: Path) -> bool:
    return path.suffix == ".ibd" or path.name in ("ibdata1", "aria_log_control", "backup-my.cnf")


def refuse_physical(path: Path) -> NoReturn:
    raise BadInput(
        f"{path} is a copy of the database's own files, as mariadb-backup or xtrabackup makes, and no SQL dump",
        next_step="Turn a stream or folder of mariadb-backup into a dump with `rollcall backup dump`. "
        "Restore any other on a spare server, and dump that.",
    )


def table_of(path: Path) -> str:
    stem = path.stem.lower()
    return stem if stem in COLUMNS and path.suffix.lower() in SUFFIXES else ""
