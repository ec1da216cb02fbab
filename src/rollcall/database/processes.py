"""A database server's programs, run in a temporary folder that no other user can enter."""

import os
import pwd
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from rollcall.common.display import one_line
from rollcall.model.errors import RollcallError

OWNER = "rollcall"  # The account that restores a dump.
_START_S = 600
_ROOM = "Set TMPDIR to a short path that every user can reach, with room for the restored databases."


@contextmanager
def unprivileged_folder() -> Iterator[Path]:
    """Yields a new folder. Root gives it to `nobody`, and programs that run there run as its owner."""
    with tempfile.TemporaryDirectory(prefix="rollcall-") as name:
        if os.geteuid() == 0:
            nobody = pwd.getpwnam("nobody")
            os.chown(name, nobody.pw_uid, nobody.pw_gid)
        yield Path(name)


def set_up(command: Sequence[str], folder: Path) -> None:
    """Runs the program that makes a server's first files."""
    done = subprocess.run(_as_owner(command, folder, signal.SIGKILL), cwd=folder, capture_output=True)
    if done.returncode:
        raise _no_server((done.stdout + done.stderr).decode(errors="replace"))


@contextmanager
def serving(command: Sequence[str], folder: Path, ready: str, stop: signal.Signals = signal.SIGKILL) -> Iterator[None]:
    """Runs a server, and yields once it has logged the words `ready`. It ends with this thread, however that ends."""
    log = folder / "log"
    with log.open("w") as output:
        server = subprocess.Popen(_as_owner(command, folder, stop), cwd=folder, stdout=output, stderr=output)
    try:
        deadline = time.monotonic() + _START_S
        while ready not in (said := log.read_text(errors="replace")):
            if server.poll() is not None or time.monotonic() > deadline:
                raise _no_server(log.read_text(errors="replace") or said)
            time.sleep(0.02)
        yield
    finally:
        server.send_signal(stop)
        server.wait()


def _as_owner(command: Sequence[str], folder: Path, stop: signal.Signals) -> list[str]:
    owner = folder.stat()
    change = [f"--reuid={owner.st_uid}", f"--regid={owner.st_gid}", "--clear-groups"] * (owner.st_uid != os.geteuid())
    return ["setpriv", *change, f"--pdeathsig={stop.name.removeprefix('SIG')}", *command]


def _no_server(log: str) -> RollcallError:
    evidence = list(map(one_line, log.splitlines()[-5:]))
    return RollcallError(
        "the scratch server did not start", code="no-scratch-server", evidence=evidence, next_step=_ROOM
    )
