"""libvirt's log of each QEMU domain. Unlike events and states, it outlasts the agent, libvirtd and the domain."""

import os
import re
from pathlib import Path

FOLDER = Path("/var/log/libvirt/qemu")
_TAIL_BYTES = 1 << 20
_EVENT = re.compile(rb"^[0-9-]{10} [0-9:.+]+: (?:starting up|shutting down, reason=(\w+))", re.MULTILINE)


def _endings(name: str) -> list[str]:
    """Of each start, oldest first. Empty where the log does not say."""
    with (FOLDER / f"{name}.log").open("rb") as file:
        file.seek(max(0, file.seek(0, os.SEEK_END) - _TAIL_BYTES))
        events = _EVENT.findall(file.read())
    endings: list[str] = []
    for reason in events:
        if reason and endings[-1:] == [""]:
            endings.pop()
        endings.append(reason.decode())
    return endings


def last_run(name: str) -> str | None:
    """Why it ended, or "" if the log does not say. None if it shows no run. A start that failed is none."""
    try:
        return next((ending for ending in reversed(_endings(name)) if ending != "failed"), None)
    except OSError:
        return None


def never_ran(uri: str, name: str) -> bool:
    """Only if the logs prove it. The system's QEMU driver alone writes in this folder."""
    if not (uri.startswith("qemu") and uri.partition("?")[0].endswith("/system")):
        return False
    try:
        logs = [each for each in os.listdir(FOLDER) if each.startswith(f"{name}.log")]
        return not logs or (len(logs) == 1 and set(_endings(name)) == {"failed"})
    except OSError:
        return False
