"""What other processes on a replica's machine need of its log."""

import fcntl
import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from rollcall.model.errors import BadInput, Unavailable
from rollcall.replica.log import storage
from rollcall.replica.log.folder import RealFolder

SIZES = (1, 3, 5)
OVERRIDE_REQUEST, KEEP_REQUEST = b"override 1\n", b"override 1 keep\n"
OVERRIDE_DONE, OVERRIDE_REFUSED = "ok: ", "Nothing was changed: "
_LONGEST_SOCKET_PATH = 100
_directories: dict[tuple[int, int], int] = {}


def create(data: Path, replica: int, size: int, cluster: str) -> None:
    """Makes one replica's share of a new cluster. Never do this to replace a lost disk: leave that one empty."""
    check_place(replica, size)
    if not cluster:
        raise BadInput("a cluster needs an id")
    folder = RealFolder(data / "log")
    if folder.names():
        raise BadInput(f"{data / 'log'} already holds a log")
    storage.create(folder, replica, size, cluster)


@contextmanager
def locked(data: Path) -> Iterator[None]:
    data.mkdir(mode=0o700, parents=True, exist_ok=True)
    with open(data / "log.lock", "ab") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise BadInput(f"another log process is using {data}") from error
        yield


def check_place(replica: int, size: int) -> None:
    if size not in SIZES or not 0 <= replica < size:
        raise BadInput(f"a cluster has 1, 3 or 5 replicas, numbered from 0; this is replica {replica} of {size}")


def socket_address(data: Path, name: str = "log.sock") -> str:
    """An address for the socket in `data`, valid in this process only. It works however deep `data` is."""
    path = str(data.absolute() / name)
    if len(os.fsencode(path)) <= _LONGEST_SOCKET_PATH:
        return path
    data.mkdir(mode=0o700, parents=True, exist_ok=True)
    found = data.stat()
    key = found.st_dev, found.st_ino
    if key not in _directories:
        _directories[key] = os.open(data, os.O_RDONLY | os.O_DIRECTORY)
    return f"/proc/self/fd/{_directories[key]}/{name}"


def override(data: Path, keep_own: bool = False) -> str:
    """Tells the running replica to go on without a safe quorum, and says what came of it."""
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(60)
        try:
            connection.connect(socket_address(data, "admin.sock"))
            connection.sendall(KEEP_REQUEST if keep_own else OVERRIDE_REQUEST)
        except OSError as error:
            raise BadInput(f"no running log answers in {data} ({error}); start `rollcall server` here first") from error
        answer = "The log took the override, but gave no answer."
        with suppress(OSError):
            answer = connection.makefile(encoding="utf-8").read() or answer
    if answer.startswith(OVERRIDE_REFUSED):
        raise BadInput(answer)
    if not answer.startswith(OVERRIDE_DONE):
        next_step = "See `rollcall status`. An override lapses after a minute, or when this replica restarts."
        raise Unavailable(answer, code="uncertain", next_step=next_step)
    return answer.removeprefix(OVERRIDE_DONE)
