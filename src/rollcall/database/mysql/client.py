"""A server, reached through the usual client, which knows the operator's option files and every way to log in."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

from rollcall.common.display import one_line
from rollcall.database.mysql import sql
from rollcall.model.errors import BadInput, RollcallError

TRANSFER = ("--default-character-set=utf8mb4", "--max-allowed-packet=1G")
# They come last, so that no option file undoes them. In binary mode it runs none of its own commands, such as `system`.
_OPTIONS = (
    *TRANSFER,
    *("--binary-mode", "--local-infile=0"),
    *("--batch", "--column-names", "--skip-table", "--skip-force", "--skip-reconnect", "--skip-safe-updates"),
)
_PORTION_BYTES = 1 << 20


class Server:
    def __init__(self, options: Sequence[str], title: str, client: str = "") -> None:
        self.options = options
        self._title, self._client = title, client

    def execute(self, script: Iterable[str], what: str) -> str:
        """Returns what the client prints."""
        with self._printed(script, what) as output:
            return output.read().decode(errors="replace")

    def read_table(self, database: str, table: str, columns: Sequence[str]) -> Iterator[list[list[str]]]:
        """Yields the rows in portions, in the order of their key. NULL is empty, and so is a column with no name."""
        values = (f"CONCAT_WS('', {sql.name(column)}) AS v" if column else "'' AS v" for column in columns)
        query = f"SELECT {', '.join(values)} FROM {sql.name(database)}.{sql.name(table)} USE INDEX ();"
        with self._printed([*sql.SESSION, query], f"reading {table}", "--quick", "--skip-column-names") as output:
            while text := (output.read(_PORTION_BYTES) + output.readline()).decode(errors="replace"):
                rows = [line.split("\t") for line in text[:-1].split("\n")]
                yield [list(map(_unescape, row)) for row in rows] if "\\" in text else rows

    @contextmanager
    def _printed(self, script: Iterable[str], what: str, *options: str) -> Iterator[IO[bytes]]:
        client_program = self._client or find("mariadb") or find("mysql") or program("mariadb")
        command = [client_program, *self.options, *_OPTIONS, *options]
        with tempfile.TemporaryFile() as output, tempfile.TemporaryFile() as errors:
            client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, stderr=errors)
            assert client.stdin
            with suppress(BrokenPipeError), client:
                client.stdin.writelines(part.encode(errors="surrogateescape") for part in script)
            output.seek(0)
            errors.seek(0)
            if client.wait():
                said = errors.read().decode(errors="replace").strip().rpartition("\n")[2]
                raise BadInput(f"{what} fails on {self._title}: {one_line(said[:500])}", code="sql-failed")
            yield output

    def select(self, columns: Sequence[str], source: str, database: str = "") -> list[tuple[str, ...]]:
        """For columns of text that are never NULL. They travel in hex, so the client escapes nothing."""
        query = f"USE {sql.name(database)};\n" * bool(database)
        query += f"SELECT {', '.join(f'HEX({column})' for column in columns)} FROM {source};"
        lines = self.execute([*sql.SESSION, query], "listing the tables").splitlines()[1:]
        return [tuple(bytes.fromhex(value).decode() for value in line.split("\t")) for line in lines]


def _unescape(value: str) -> str:
    """Returns the text that the client has printed as this value."""
    parts = value.split("\\\\")
    return "\\".join([part.replace("\\n", "\n").replace("\\t", "\t").replace("\\0", "\0") for part in parts])


def operators_server(defaults_file: Path | None) -> Server:
    return Server([f"--defaults-file={defaults_file}"] if defaults_file else [], "the database server")


def find(name: str) -> str | None:
    """Returns the path of a program, which may be where only root's PATH looks."""
    return shutil.which(name, path=os.pathsep.join((os.environ.get("PATH", ""), "/usr/sbin", "/usr/libexec")))


def is_mysql(path: str) -> bool:
    """Returns whether a program is MySQL's own. MariaDB installs its programs under MySQL's names too."""
    return b"MariaDB" not in subprocess.run([path, "--no-defaults", "--version"], capture_output=True).stdout


def program(name: str) -> str:
    """Returns the path of one of MariaDB's programs."""
    if path := find(name):
        return path
    step = "Install MariaDB's server and client on this machine. The service need not run."
    if any(map(is_mysql, filter(None, map(find, ("mysqld", "mysql"))))):
        step = (
            "This machine has MySQL, which MariaDB's packages would remove. Run this on another machine, "
            "or unpack MariaDB's binary tarball and add its bin folder to PATH."
        )
    raise RollcallError(f"{name} is not installed", code="no-mariadb", next_step=step)
