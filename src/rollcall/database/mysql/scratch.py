"""A MariaDB server of our own, in a temporary folder that only we can enter. It has no network."""

import getpass
import os
import pwd
import subprocess
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import psutil

from rollcall.common.forks import cores
from rollcall.database.mysql import sql
from rollcall.database.mysql.client import TRANSFER, Server, program
from rollcall.database.mysql.restoring import restore
from rollcall.database.processes import serving
from rollcall.model.errors import BadInput, RollcallError

READY = "ready for connections"
_MAX_CONNECTIONS = 16
_PLACE = ("table_schema", "table_name")
_SETTINGS = (
    *("--skip-networking", "--max-allowed-packet=1G"),
    *("--innodb-flush-log-at-trx-commit=0", "--innodb-doublewrite=0", "--innodb-flush-method=nosync"),
)


class Scratch(Server):
    def __init__(self, folder: Path) -> None:
        login = [f"--user={_user()}"] if _has_system_tables(folder) else []
        super().__init__(("--no-defaults", f"--socket={folder / 'socket'}", *login), "a scratch server")
        self.folder = folder

    def restore(self, *dumps: Path) -> None:
        """The repair has checked the tables that it reads."""
        restore(dumps, self, connections(), unchecked=True, routines=False)

    def dump(self, *options: str) -> Path:
        stored = ("--routines", "--events") * _has_system_tables(self.folder)
        every = ("--all-databases", "--ignore-database=mysql", "--skip-lock-tables")
        return self._dump(self.folder / "repaired.sql", *every, *stored, *options)

    def broken_views(self) -> list[str]:
        """Those that name a table or column that is gone. Each would end a dump."""
        views = "information_schema.tables WHERE table_type = 'VIEW' AND table_schema NOT IN ('mysql', 'sys')"
        broken = []
        for database, view in sorted(self.select(["table_schema", "table_name"], views)):
            try:
                self.execute([f"SHOW FIELDS FROM {sql.name(database)}.{sql.name(view)};"], "reading a view")
            except BadInput as error:
                if ": ERROR 1356 " not in error.message:
                    raise
                broken.append(f"{database}.{view}")
        return broken

    def columns(self) -> dict[tuple[str, str], set[str]]:
        """Returns the columns of every table, by its database and its name."""
        listed = "information_schema.tables WHERE table_type NOT LIKE '%VIEW'"
        tables = {(database, table): set[str]() for database, table in self.select(_PLACE, listed)}
        for database, table, column in self.select([*_PLACE, "column_name"], "information_schema.columns"):
            tables.get((database, table), set()).add(column)
        return tables

    def _dump(self, path: Path, *what: str) -> Path:
        options = (*self.options, *TRANSFER, f"--result-file={path}", *what)
        done = subprocess.run([program("mariadb-dump"), *options], capture_output=True, text=True)
        if done.returncode:
            raise RollcallError(f"cannot dump the scratch server: {done.stderr.strip()}", code="no-scratch-server")
        return path


def connections() -> int:
    return min(cores(), _MAX_CONNECTIONS)


def _has_system_tables(folder: Path) -> bool:
    return (folder / "data/mysql/proc.frm").exists()


def _way_in(folder: Path) -> str:
    """A server that skips its accounts shows no events. So a copy of a real one gets an account for us."""
    if not _has_system_tables(folder):
        return "--skip-grant-tables"
    us = f"{sql.literal(_user())}@localhost"
    (folder / "init.sql").write_text(
        f"CREATE OR REPLACE USER {us} IDENTIFIED VIA unix_socket;\nGRANT ALL ON *.* TO {us};\n"
    )
    return f"--init-file={folder}/init.sql"


def _user() -> str:
    return pwd.getpwuid(os.geteuid()).pw_name


def _sizes(dump_bytes: int) -> list[str]:
    """Tables take about 25 times their dump in gzip. A pool takes memory only as it fills, but a log is made whole."""
    pool = max(min(dump_bytes * 30, psutil.virtual_memory().available // 4), 2 << 30)
    log = max(min(dump_bytes * 8, 2 << 30), 96 << 20)
    return [f"--innodb-buffer-pool-size={pool >> 20}M", f"--innodb-log-file-size={log >> 20}M"]


def settings(folder: Path, dump_bytes: int) -> list[str]:
    """Returns the options that keep a server of either make in this folder, off the network, and quick."""
    places = (f"--datadir={folder}/data", f"--socket={folder}/socket", f"--secure-file-priv={folder}")
    temporary = f"--tmpdir={folder}"  # A starting server deletes any other's temporary tables that it finds there.
    return ["--no-defaults", *places, temporary, *_SETTINGS, *_sizes(dump_bytes)]


@contextmanager
def scratch_server(
    fill: Callable[[Path], Sequence[str] | None] = lambda _: None, dump_bytes: int = 0
) -> Iterator[Scratch]:
    """`fill` may put a server's files into the folder from which it starts, and return the options that they need.

    `dump_bytes` are what it is to load."""
    with tempfile.TemporaryDirectory(prefix="rollcall-") as name:
        (folder := Path(name)).joinpath("data").mkdir()
        needed = fill(folder / "data") or ()
        command = [program("mariadbd"), *settings(folder, dump_bytes), f"--user={getpass.getuser()}", *needed]
        with serving([*command, "--character-set-server=utf8mb3", _way_in(folder)], folder, READY):
            yield Scratch(folder)
