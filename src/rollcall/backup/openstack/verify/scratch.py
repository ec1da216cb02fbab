"""A MariaDB server of our own, in a temporary folder that only we can enter. It has no network."""

import getpass
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import chain
from pathlib import Path

from rollcall.backup.openstack.dump.unpacking import DAMAGE, texts
from rollcall.backup.openstack.repair import sql
from rollcall.model.errors import BadInput, RollcallError

_START_S = 600
_SETTINGS = (
    *("--skip-networking", "--skip-grant-tables", "--character-set-server=utf8mb3", "--max-allowed-packet=1G"),
    *("--innodb-buffer-pool-size=2G", "--innodb-flush-log-at-trx-commit=0", "--innodb-doublewrite=0"),
    "--innodb-flush-method=nosync",
)


class Scratch:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._options = (
            "--no-defaults",
            f"--socket={folder / 'socket'}",
            "--default-character-set=utf8mb4",
            "--max-allowed-packet=1G",
        )

    def restore(self, dump: Path) -> None:
        """A dump that names no database is of the one that its file is named after."""
        try:
            for path, text in texts(dump):
                name = sql.name(path.name.partition(".")[0][:64].strip() or "dump")
                use = f"CREATE DATABASE IF NOT EXISTS {name}; USE {name}; "
                self.execute(chain([use], _for_any_server(text)), str(path))
        except (EOFError, *DAMAGE) as error:
            raise BadInput(f"cannot read {dump}: {error}") from error

    def execute(self, script: Iterable[str], what: str) -> str:
        """Returns what the client prints. In binary mode it runs none of its own commands, such as `system`."""
        command = [_program("mariadb"), *self._options, "--batch", "--binary-mode", "--local-infile=0"]
        with tempfile.TemporaryFile(dir=self.folder) as output, tempfile.TemporaryFile(dir=self.folder) as errors:
            client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, stderr=errors)
            assert client.stdin
            with suppress(BrokenPipeError), client:
                client.stdin.writelines(part.encode(errors="surrogateescape") for part in script)
            output.seek(0)
            errors.seek(0)
            if client.wait():
                said = errors.read().decode(errors="replace").strip().rpartition("\n")[2]
                raise BadInput(f"{what} fails on a scratch server: {sql.one_line(said[:500])}", code="sql-failed")
            return output.read().decode(errors="replace")

    def dump(self) -> Path:
        path = self.folder / "repaired.sql"
        options = ("--all-databases", "--ignore-database=mysql", f"--result-file={path}")
        done = subprocess.run([_program("mariadb-dump"), *self._options, *options], capture_output=True, text=True)
        if done.returncode:
            raise RollcallError(f"cannot dump the scratch server: {done.stderr.strip()}", code="no-scratch-server")
        return path


@contextmanager
def scratch_server() -> Iterator[Scratch]:
    with tempfile.TemporaryDirectory(prefix="rollcall-") as name:
        folder, log = Path(name), Path(name, "log")
        (folder / "data").mkdir()
        places = (f"--datadir={folder}/data", f"--socket={folder}/socket", f"--secure-file-priv={folder}")
        command = [_program("mariadbd"), "--no-defaults", f"--user={getpass.getuser()}", *places, *_SETTINGS]
        with log.open("w") as output:  # It ends with us, however we end.
            server = subprocess.Popen(["setpriv", "--pdeathsig=KILL", *command], stdout=output, stderr=output)
        try:
            deadline = time.monotonic() + _START_S
            while "ready for connections" not in (said := log.read_text(errors="replace")):
                if server.poll() is not None or time.monotonic() > deadline:
                    raise RollcallError(
                        "the scratch server did not start",
                        code="no-scratch-server",
                        evidence=said.splitlines()[-5:],
                        next_step="Set TMPDIR to a short path with room for the restored databases.",
                    )
                time.sleep(0.05)
            yield Scratch(folder)
        finally:
            server.kill()
            server.wait()


def _for_any_server(lines: Iterable[str]) -> Iterator[str]:
    """Without the old server's own tables and place in its log, and MySQL's default collation, which MariaDB lacks."""
    is_servers_own = is_position = False
    for line in lines:
        if line.startswith("USE "):
            is_servers_own = line.startswith(("USE `mysql`", "USE `sys`"))
        is_servers_own &= not line.startswith("CREATE DATABASE ")
        is_position |= line.startswith(("SET @@GLOBAL.GTID_PURGED", "SET GLOBAL gtid_slave_pos", "CHANGE "))
        if is_servers_own or is_position:
            is_position &= not line.endswith(";\n")
            yield "\n"  # Errors name lines by their number.
        else:
            yield line if line.startswith(("INSERT", "(")) else line.replace("utf8mb4_0900_ai_ci", "utf8mb4_general_ci")


def _program(name: str) -> str:
    if not (
        path := shutil.which(name, path=os.pathsep.join((os.environ.get("PATH", ""), "/usr/sbin", "/usr/libexec")))
    ):
        step = "Install MariaDB's server and client on this machine. The service need not run."
        raise RollcallError(f"{name} is not installed", code="no-scratch-server", next_step=step)
    return path
