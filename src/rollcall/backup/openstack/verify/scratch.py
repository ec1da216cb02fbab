"""A MariaDB server of our own, in a temporary folder that only we can enter. It has no network."""

import getpass
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from rollcall.backup.openstack.restore.client import TRANSFER, Server, program
from rollcall.backup.openstack.restore.steps import restore
from rollcall.model.errors import RollcallError

_START_S = 600
_MAX_CONNECTIONS = 8
_SETTINGS = (
    *("--skip-networking", "--skip-grant-tables", "--character-set-server=utf8mb3", "--max-allowed-packet=1G"),
    *("--innodb-buffer-pool-size=2G", "--innodb-flush-log-at-trx-commit=0", "--innodb-doublewrite=0"),
    "--innodb-flush-method=nosync",
)


class Scratch(Server):
    def __init__(self, folder: Path) -> None:
        super().__init__(("--no-defaults", f"--socket={folder / 'socket'}"), "a scratch server")
        self.folder = folder

    def restore(self, *dumps: Path) -> None:
        restore(dumps, self, min(len(os.sched_getaffinity(0)), _MAX_CONNECTIONS))

    def dump(self) -> Path:
        path = self.folder / "repaired.sql"
        options = (*self.options, *TRANSFER, "--all-databases", "--ignore-database=mysql", f"--result-file={path}")
        done = subprocess.run([program("mariadb-dump"), *options], capture_output=True, text=True)
        if done.returncode:
            raise RollcallError(f"cannot dump the scratch server: {done.stderr.strip()}", code="no-scratch-server")
        return path


@contextmanager
def scratch_server(fill: Callable[[Path], None] = lambda _: None) -> Iterator[Scratch]:
    """`fill` may put a server's files into the folder from which it starts."""
    with tempfile.TemporaryDirectory(prefix="rollcall-") as name:
        folder, log = Path(name), Path(name, "log")
        (folder / "data").mkdir()
        fill(folder / "data")
        places = (f"--datadir={folder}/data", f"--socket={folder}/socket", f"--secure-file-priv={folder}")
        command = [program("mariadbd"), "--no-defaults", f"--user={getpass.getuser()}", *places, *_SETTINGS]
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
