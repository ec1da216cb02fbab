"""The program that reads the starts of files for `file_servers`. It uses the standard library alone.

Each request is a JSON line of a mount point, a path, a size, the file's last known stamp and who has mounted it.
Each answer is a line: `UNREAD`, or the present stamp, a space, and the bytes in hex unless the stamp is as before.
With `TARGET` as the size, those bytes are the path to which the file's links lead.
"""

import contextlib
import json
import os
import signal
import socket
import stat
import sys
import time
from collections.abc import Sequence
from typing import BinaryIO, cast

UNREAD = "-"
TARGET = -1
_MOST_OWNERS = 8  # Of the folders on the way, and of the file.
_MOST_DEPUTIES = 16
_CLOCK_TICK_S = 2  # Two writes within one tick of a file system leave the same times.
_deputies: dict[tuple[Sequence[int], ...], tuple[int, BinaryIO]] = {}


def _read(path: str, size: int, known: str) -> str:
    """It opens the file each time, since only that makes NFS ask its server."""
    if size == TARGET:
        with contextlib.suppress(FileNotFoundError):
            os.stat(path)  # It raises what `realpath` would pass over.
        return f" {os.fsencode(os.path.realpath(path)).hex()}"
    with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
        found = os.fstat(file.fileno())
        is_settled = stat.S_ISREG(found.st_mode) and time.time() > found.st_mtime + _CLOCK_TICK_S
        stamp = f"{found.st_ino},{found.st_size},{found.st_mtime_ns},{found.st_ctime_ns}" if is_settled else ""
        return f"{stamp} {'' if stamp and stamp == known else file.read(size).hex()}"
    return " "


def _nearest_owner(mount: str, path: str) -> Sequence[int]:
    """Of the file, or else of the folder that bars the way to it. Empty if even the mount point is closed."""
    while len(path) >= len(mount) and path != "/":
        with contextlib.suppress(PermissionError):
            found = os.stat(path)
            return found.st_uid, found.st_gid
        path = os.path.dirname(path)
    return ()


def _try(mount: str, path: str, size: int, known: str) -> str | Sequence[int]:
    """The answer, or the owner who may do better."""
    try:
        try:
            return _read(path, size, known)
        except PermissionError:
            return _nearest_owner(mount, path)
    except (OSError, ValueError):  # The latter for a name that no file can have.
        return UNREAD


def _deputy(owners: tuple[Sequence[int], ...]) -> tuple[int, BinaryIO]:
    """A child that tries as the last, with the groups of all. FUSE refuses a process that could become root again."""
    ours, theirs = socket.socketpair()
    if not (child := os.fork()):
        try:
            ours.close()
            os.setgroups([group for _, group in owners])
            os.setgid(owners[-1][1])
            os.setuid(owners[-1][0])
            for line in theirs.makefile("rb"):  # Not text: this user may be unable to load a codec.
                theirs.sendall(json.dumps(_try(*json.loads(line))).encode() + b"\n")
        finally:
            os._exit(0)
    theirs.close()
    with ours:
        return child, cast(BinaryIO, ours.makefile("rwb"))


def _try_as(owners: tuple[Sequence[int], ...], *request: object) -> str | Sequence[int]:
    if owners not in _deputies:
        if len(_deputies) == _MOST_DEPUTIES:
            child, _ = _deputies.pop(next(iter(_deputies)))
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, 0)
        _deputies[owners] = _deputy(owners)
    _, link = _deputies[owners]
    try:
        link.write(json.dumps(request).encode() + b"\n")
        link.flush()
        answer: str | Sequence[int] = json.loads(link.readline())
    except (OSError, ValueError):  # It could not become that user.
        return UNREAD
    return answer


def _answer(mount: str, path: str, size: int, known: str, mounter: Sequence[int]) -> str:
    """Many servers take root for nobody."""
    owners: tuple[Sequence[int], ...] = ()
    found = _try(mount, path, size, known)
    while not isinstance(found, str):
        if not (owner := tuple(found or mounter)) or owner in owners or len(owners) == _MOST_OWNERS:
            return UNREAD
        owners += (owner,)
        found = _try_as(owners, mount, path, size, known)
    return found


if __name__ == "__main__":
    if root := "".join(sys.argv[1:]):  # libvirt's container. A deputy could not reach it through /proc.
        os.chroot(root)
    for line in sys.stdin:
        print(_answer(*json.loads(line)), flush=True)
