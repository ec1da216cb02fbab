"""libvirt's log of each QEMU domain. Unlike events and states, it outlasts the agent, libvirtd and the domain."""

import contextlib
import os
import re
from functools import partial
from pathlib import Path

from rollcall.agent.machines.hypervisor import home
from rollcall.common import disk

FOLDER = Path("/var/log/libvirt/qemu")
_TAIL_BYTES = 1 << 20
_EVENT = re.compile(rb"^[0-9-]{10} [0-9:.+]+: (?:starting up|shutting down, reason=(\w+))", re.MULTILINE)
_BEGUN = b"rollcall: this domain has not run before this line\n"


def _path(name: str) -> Path:
    return Path(home.path(FOLDER), f"{name}.log")


def _tail(name: str) -> bytes:
    """Empty if it cannot be read."""
    try:
        with _path(name).open("rb") as file:
            file.seek(max(0, file.seek(0, os.SEEK_END) - _TAIL_BYTES))
            return file.read()
    except OSError:
        return b""


def _last_run(log: bytes) -> str | None:
    endings: list[str] = []  # Of each start, oldest first. Empty where the log does not say.
    for reason in _EVENT.findall(log):
        if reason and endings[-1:] == [""]:
            endings.pop()
        endings.append(reason.decode())
    return next((ending for ending in reversed(endings) if ending != "failed"), None)


def last_run(name: str) -> str | None:
    """Why it ended, or "" if the log does not say. None if it shows no run. A start that failed is none."""
    return _last_run(_tail(name))


def has_stayed(name: str) -> bool:
    """Whether the log proves that no migration to another host has begun since the domain was last started."""
    _, started, since = _tail(name).rpartition(b": starting up")
    return bool(started) and b": initiating migration" not in since


def begin(uri: str, name: str) -> None:
    """Begin the log of a domain that is yet to be made. One that is later deleted, emptied or rotated lacks this line,
    and so proves nothing. Neither does one that cannot be written."""
    if home.is_system(uri) and _BEGUN not in _tail(name):
        with contextlib.suppress(OSError), open(_path(name), "ab", opener=partial(os.open, mode=0o600)) as file:
            file.write(_BEGUN)
        sync(name)


def sync(name: str) -> None:
    """libvirt does not, and a power cut could take a start out of the log."""
    with contextlib.suppress(OSError):
        disk.sync(_path(name))
        disk.sync(home.path(FOLDER))


def never_ran(uri: str, name: str) -> bool:
    """Only if the log proves it."""
    return home.is_system(uri) and _BEGUN in (log := _tail(name)) and _last_run(log) is None
