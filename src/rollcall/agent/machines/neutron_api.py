"""neutron's API inside a web server, as every release since 2025.1 runs it. No program there has neutron's name."""

import contextlib
import os
import re
from pathlib import Path

from rollcall.agent.machines.processes import Process

_WEB_SERVER = re.compile(r"uwsgi.*|apache2|httpd(\.worker)?|gunicorn.*")
_CONFIGURATION = re.compile(r"(?:--\w+=)?(\S+\.(?:ini|ya?ml|json|xml))(?::\w+)?")
# In uwsgi's file. nova's and others' may mention neutron too, in a comment or a path.
_APPLICATION = re.compile(r"^\W*(?:module|wsgi|wsgi-file)\W.*neutron", re.MULTILINE)
_MAX_BYTES = 1 << 20


def is_neutron_api(process: Process) -> bool:
    """By its title, its user, or the application that its file names. Apache's own processes have none of those."""
    folder = Path(f"/proc/{process.pid}")
    if not _WEB_SERVER.fullmatch(_text(folder / "comm").strip()):
        return False
    line = " ".join(process.arguments)
    found = filter(None, map(_CONFIGURATION.fullmatch, line.split()))
    files = (folder / "root" / each[1][1:] if each[1][0] == "/" else folder / "cwd" / each[1] for each in found)
    return "neutron" in line or _runs_as_neutron(folder) or any(_APPLICATION.search(_text(file)) for file in files)


def _runs_as_neutron(folder: Path) -> bool:
    """A container has users of its own."""
    own = re.search(r"^Uid:\s+(\d+)", _text(folder / "status"), re.MULTILINE)
    neutrons = re.search(r"^neutron:[^:]*:(\d+):", _text(folder / "root/etc/passwd"), re.MULTILINE)
    return bool(own and neutrons and own[1] == neutrons[1])


def _text(path: Path) -> str:
    """Empty if the process has ended, or the file is not ours to see."""
    with contextlib.suppress(OSError), open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), errors="replace") as file:
        return file.read(_MAX_BYTES)
    return ""
