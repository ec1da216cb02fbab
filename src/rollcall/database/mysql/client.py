"""A server, reached through the usual client, which knows the operator's option files and every way to log in."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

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


class Server:
    def __init__(self, options: Sequence[str], title: str, client: str = "") -> None:
        self.options = options
        self._title, self._client = title, client

    def execute(self, script: Iterable[str], what: str) -> str:
        """Returns what the client prints."""
        command = [self._client or find("mariadb") or find("mysql") or program("mariadb"), *self.options, *_OPTIONS]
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
            return output.read().decode(errors="replace")

    def select(self, columns: Sequence[str], source: str, database: str = "") -> list[tuple[str, ...]]:
        """For columns of text that are never NULL. They travel in hex, so the client escapes nothing."""
        query = f"USE {sql.name(database)};\n" * bool(database)
        query += f"SELECT {', '.join(f'HEX({column})' for column in columns)} FROM {source};"
        lines = self.execute([*sql.SESSION, query], "listing the tables").splitlines()[1:]
        return [tuple(bytes.fromhex(value).decode() for value in line.split("\t")) for line in lines]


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
