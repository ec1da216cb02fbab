"""Paths as another process sees them. Under /proc/PID/root, the kernel would follow an absolute link from our root."""

import contextlib
import os
from collections.abc import Callable

_MAX_STEPS = 500  # Links may form a loop.


def resolved(root: str, path: str, stops_at: Callable[[str], bool] = lambda _: False) -> str:
    """Where it leads for a process with that root. No link is followed below a folder that it `stops_at`."""
    reached, rest = "/", path.split("/")[::-1]
    for _ in range(_MAX_STEPS):
        if not rest:
            break
        above, reached = reached, os.path.normpath(os.path.join(reached, rest.pop()))
        if stops_at(reached):
            break
        with contextlib.suppress(OSError):  # It is no link.
            target = os.readlink(root + reached)
            reached, rest = "/" if target.startswith("/") else above, rest + target.split("/")[::-1]
    return os.path.normpath(os.path.join(reached, *rest[::-1]))


def seen_by(pid: int | str, path: object) -> str:
    """Our name for the file that the process knows by this absolute path."""
    root = f"/proc/{pid}/root"
    return root + resolved(root, str(path))
