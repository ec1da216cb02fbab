"""libvirt's log of each QEMU domain. Unlike events and states, it outlasts the agent, libvirtd and the domain."""

import os
import re
from pathlib import Path

FOLDER = Path("/var/log/libvirt/qemu")
_TAIL_BYTES = 1 << 20
_EVENT = re.compile(rb"^[0-9-]{10} [0-9:.+]+: (?:starting up|shutting down, reason=(\w+))", re.MULTILINE)


def last_run(name: str) -> str | None:
    """Why it ended, or "" if the log does not say. None if it shows no run. A start that failed is none."""
    try:
        with (FOLDER / f"{name}.log").open("rb") as file:
            file.seek(max(0, file.seek(0, os.SEEK_END) - _TAIL_BYTES))
            events = _EVENT.findall(file.read())
    except OSError:
        return None
    endings: list[str] = []
    for reason in events:
        if reason and endings[-1:] == [""]:
            endings.pop()
        endings.append(reason.decode())
    return next((ending for ending in reversed(endings) if ending != "failed"), None)


def never_tried(uri: str, name: str) -> bool:
    """Whether nobody has ever tried to start it. Only the system's QEMU driver logs in this folder."""
    is_logged = uri.startswith("qemu") and uri.partition("?")[0].endswith("/system") and os.access(FOLDER, os.X_OK)
    return is_logged and not (FOLDER / f"{name}.log").exists()
