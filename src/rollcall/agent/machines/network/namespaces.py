"""The network devices of this machine, in whichever namespace they are."""

import contextlib
import json
import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from rollcall.agent.machines import processes
from rollcall.agent.machines.programs import ProgramFailed, run

_MOUNTED = re.compile(r"^(?:\S+ ){3}(net:\[\d+\]) (\S+) ", re.MULTILINE)


@dataclass(frozen=True)
class Namespace:
    name: str = ""  # As `ip netns` has it.
    path: str = ""  # Empty for the agent's own.

    def ask(self, what: str, timeout_s: float) -> list[dict[str, Any]]:
        enter = ["nsenter", f"--net={self.path}"] if self.path else []
        try:
            return list(json.loads(run([*enter, "ip", "-json", what], timeout_s)))
        except ProgramFailed:
            if not self.path or os.path.exists(self.path):
                raise
            return []  # Removed since the listing.


def named() -> list[Namespace]:
    """The agent's own, and those that `ip netns` lists. A file there with nothing mounted on it is none."""
    return [Namespace(), *dict(_mounted_for("self")).values()]


def others() -> list[Namespace]:
    """Those that only a container has a name for, and those that only a process keeps."""
    found, mounts = dict[str, Namespace](), set[str]()
    for process in processes.everywhere(lambda _: True):
        with contextlib.suppress(OSError):
            found.setdefault(os.readlink(path := f"/proc/{process.pid}/ns/net"), Namespace("", path))
            if (table := os.readlink(f"/proc/{process.pid}/ns/mnt")) not in mounts:
                mounts.add(table)
                found.update(_mounted_for(process.pid))
    known = {os.readlink("/proc/self/ns/net"), *dict(_mounted_for("self"))}
    return [namespace for identity, namespace in found.items() if identity not in known]


def _mounted_for(pid: int | str) -> Iterator[tuple[str, Namespace]]:
    root = "" if pid == "self" else f"/proc/{pid}/root"
    for identity, point in _MOUNTED.findall(Path(f"/proc/{pid}/mountinfo").read_text("utf-8", "replace")):
        yield identity, Namespace(os.path.basename(point), root + point)
