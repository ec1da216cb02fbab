"""The files as nova-compute sees them, which may be from inside a container."""

import configparser
import contextlib
import os
import re
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from string import Template

from rollcall.agent.machines import daemon_names, processes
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

    def path(self, path: Path | str) -> Path:
        return Path(f"/proc/{self.pid}/root{path}" if Path(path).is_absolute() else f"/proc/{self.pid}/cwd/{path}")

    def is_local(self, folder: Path) -> bool:
        return is_local_file(str(folder / "disk"), self.pid)

    def compute_id(self) -> str:
        """The id of its compute node, which it keeps in a file since 2023.1."""
        for home in self.homes:
            with contextlib.suppress(OSError, UnicodeError), self.path(f"{home}/compute_id").open() as file:
                if re.fullmatch(UUID, found := file.read(100).strip()):
                    return found
        return ""


def views() -> list[View]:
    """One for each nova-compute here, or else the agent's own, by nova's usual files."""
    daemons = processes.find(lambda each: DAEMON in daemon_names.of_daemon(each))
    return [view_of(each) for each in daemons or [processes.Process(os.getpid(), [DAEMON])]]


def view_of(process: processes.Process) -> View:
    """Later files win, as with oslo.config."""
    files = View(str(process.pid))
    words = [word for argument in process.arguments for word in argument.split("=", 1)]
    named = [value for option, value in pairwise(words) if option in ("--config-file", "--config-dir")]
    parser = configparser.ConfigParser(_DEFAULTS, strict=False, interpolation=None)
    try:
        for path in map(files.path, named or _USUAL):
            parser.read(sorted(path.glob("*.conf")) if path.is_dir() else path, "utf-8")
        values = {name: value.strip("\"'") for name, value in parser.defaults().items()}
        instances = Template(values["instances_path"]).safe_substitute(values)
    except (configparser.Error, UnicodeError):
        return View(files.pid, None)
    homes = (*map(os.path.dirname, named or _USUAL[:1]), values["state_path"])
    return View(files.pid, Path(instances) if instances.startswith("/") and "$" not in instances else None, homes)
