"""Starts a drill's processes, and sees that none outlives it, however it ends.

Each child leads a session, and so a process group. A separate watcher is told their ids over a pipe, and when that pipe
closes it kills every group and removes the working folder. That works after a SIGKILL too, and on paused processes.
A negative id makes it forget a group, since any new process may be given an ended one's number.
"""

import contextlib
import ctypes
import os
import resource
import selectors
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import IO, Any, Self

Child = subprocess.Popen[bytes]
_PR_SET_CHILD_SUBREAPER = 36
_MEMORY = "/dev/shm"


class Janitor:
    def __init__(self) -> None:
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        with contextlib.suppress(ValueError, OSError):
            resource.setrlimit(resource.RLIMIT_NOFILE, (min(most, 1 << 20), most))
        # Orphans come to us, since a container's first process may never reap them.
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
        # Not under OUT: the path of a Unix socket may have only about 100 bytes.
        parent = tempfile.gettempdir()
        self.folder = Path(tempfile.mkdtemp(prefix="rollcall-", dir=parent if len(parent) < 50 else "/tmp"))
        # For the drill's own bookkeeping, which should not load the disk that is under test.
        roomy = os.access(_MEMORY, os.W_OK) and shutil.disk_usage(_MEMORY).free > 2 << 30
        self.scratch = Path(tempfile.mkdtemp(prefix="rollcall-", dir=_MEMORY if roomy else self.folder))
        command = [sys.executable, "-m", __name__, str(self.scratch), str(self.folder)]
        self._watcher = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0, start_new_session=True)
        self._children: set[Child] = set()
        self._killed_groups: list[int] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for child in list(self._children):
            self.kill(child)
        self.reap()
        pipe(self._watcher.stdin).close()
        self._watcher.wait()

    def start(self, module: str, *arguments: object, **options: Any) -> Child:
        options.setdefault("stdin", subprocess.DEVNULL)
        command = [sys.executable, "-m", module, *map(str, arguments)]
        child = subprocess.Popen(command, start_new_session=True, **options)
        self._children.add(child)
        self._tell(child.pid)
        return child

    def run(self, module: str, arguments: list[str], limit_s: float, **options: Any) -> tuple[int, str, str]:
        """Run a child to its end, or kill it after `limit_s`. Returns its exit code, stdout and stderr."""
        child = self.start(module, *arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, **options)
        try:
            out, err = child.communicate(timeout=limit_s)
        except subprocess.TimeoutExpired:
            self.kill(child)
            out, err = child.communicate()
        self._forget(child)
        return child.returncode, out.decode(errors="replace"), err.decode(errors="replace")

    def kill(self, child: Child) -> None:
        """SIGKILL its whole group, and wait for its leader."""
        if child in self._children:
            signal_group(child.pid, signal.SIGKILL)
            self._forget(child)
            self._killed_groups.append(child.pid)
            child.wait()

    def reap(self) -> None:
        """Wait until the killed groups are gone, which frees their process ids."""
        while self._killed_groups:
            group = self._killed_groups.pop()
            with contextlib.suppress(ChildProcessError):
                while True:
                    os.waitpid(-group, 0)

    def is_gone(self, group: int) -> bool:
        """Whether every process of a killed group has ended. One that waits for a stalled disk can take long."""
        try:
            while os.waitpid(-group, os.WNOHANG)[0]:
                pass
        except ChildProcessError:
            return True
        return False

    def _forget(self, child: Child) -> None:
        self._children.discard(child)
        self._tell(-child.pid)

    def _tell(self, group: int) -> None:
        pipe(self._watcher.stdin).write(b"%d\n" % group)


def pipe(stream: IO[bytes] | None) -> IO[bytes]:
    if stream is None:
        raise TypeError("the process was started without that pipe")
    return stream


def signal_group(group: int, number: int) -> bool:
    """Whether anything of the group was left."""
    try:
        os.killpg(group, number)
    except (ProcessLookupError, PermissionError):
        return False
    return True


def _watch(folders: list[str]) -> None:
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)
    groups: set[int] = set()
    with selectors.DefaultSelector() as selector:
        selector.register(0, selectors.EVENT_READ)
        while True:
            if selector.select(0.5):
                if not (told := os.read(0, 1 << 16)):
                    break
                for group in map(int, told.split()):
                    groups = groups | {group} if group > 0 else groups - {-group}
            groups = {group for group in groups if signal_group(group, 0)}  # An ended group's id may be reused.
    groups = {group for group in groups if signal_group(group, signal.SIGKILL)}
    deadline = time.monotonic() + 5  # A killed process stays in its group until something reaps it.
    while (groups := {group for group in groups if signal_group(group, 0)}) and time.monotonic() < deadline:
        time.sleep(0.02)
    for folder in folders:
        shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    _watch(sys.argv[1:])
