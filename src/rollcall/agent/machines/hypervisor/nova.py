"""The files as nova-compute sees them, which may be from inside a container."""

import contextlib
import os
import re
from dataclasses import dataclass
from pathlib import Path

from rollcall.agent.machines import oslo, processes
from rollcall.agent.machines.hypervisor import home
from rollcall.agent.machines.hypervisor.disks import is_local_file
from rollcall.model.ids import UUID

DAEMON = "nova-compute"
INSTANCES = Path("/var/lib/nova/instances")
_DEFAULTS = {"state_path": str(INSTANCES.parent), "instances_path": "$state_path/instances"}  # As packages have them.
_USUAL = [f"/etc/nova/{name}.conf{folder}" for folder in ("", ".d") for name in ("nova", DAEMON)]


@dataclass(frozen=True)
class View:
    pid: str = "self"
    instances: Path | None = INSTANCES  # None if its configuration cannot be read.
    homes: tuple[str, ...] = ()  # The folders in which it looks for its id.
    message_bus: str = ""  # Hosts that share one are in the same cell.
    image_cache: str = "_base"  # Its name in `instances`.

    def path(self, path: Path | str) -> Path:
        return oslo.seen_by(self.pid, path)

    def is_local(self, folder: Path) -> bool:
        return is_local_file(str(folder / "disk"), self.pid)

    def compute_id(self) -> str:
        """The id of its compute node, which it keeps in a file since 2023.1."""
        for folder in self.homes:
            with contextlib.suppress(OSError, UnicodeError), self.path(f"{folder}/compute_id").open() as file:
                if re.fullmatch(UUID, found := file.read(100).strip()):
                    return found
        return ""


def views() -> list[View]:
    """One for each nova-compute here, or else libvirt's, by nova's usual files."""
    stand_in = processes.Process(os.getpid() if home.pid == "self" else int(home.pid), [DAEMON])
    return [view_of(each) for each in oslo.masters(DAEMON) or [stand_in]]


def view_of(process: processes.Process) -> View:
    named = oslo.named_files(process)
    files = [oslo.seen_by(process.pid, file) for file in named or _USUAL]
    try:
        values, of_cache = _DEFAULTS | oslo.section("DEFAULT", files), oslo.section("image_cache", files)
    except oslo.UNREADABLE:
        return View(str(process.pid), None)
    homes = (*map(os.path.dirname, named or _USUAL[:1]), values["state_path"])
    cache = of_cache.get("subdirectory_name") or values.get("image_cache_subdirectory_name") or View.image_cache
    bus = _bus(values.get("transport_url", ""))
    return View(str(process.pid), oslo.folder(values, "instances_path"), homes, bus, cache)


def _bus(url: str) -> str:
    """Its servers and virtual host, without users or passwords. Empty if those could be mistaken for each other."""
    server = r"(?:[^@/?]*@)?(?:[\w.-]+|\[[\da-f:]+\])(?::\d+)?"
    if not (found := re.fullmatch(rf"\w+://({server}(?:,{server})*+)(?:/([\w%./-]*))?(?:\?[^@]*)?", url)):
        return ""
    servers = (each.rpartition("@")[2] for each in re.findall(rf"({server})(?:,|$)", found[1]))
    return f"{','.join(sorted(servers))}/{found[2] or ''}"
