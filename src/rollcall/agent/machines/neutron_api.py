"""neutron's API inside a web server, as every release since 2025.1 runs it. No program there has neutron's name."""

import re
from pathlib import Path

from rollcall.agent.machines import apache
from rollcall.agent.machines.processes import Process, text_of

_WEB_SERVER = re.compile(rf"uwsgi.*|{apache.PROGRAM.pattern}|gunicorn.*")
_CONFIGURATION = re.compile(r"(?:--\w+=)?(\S+\.(?:ini|ya?ml|json|xml))(?::\w+)?")
# In uwsgi's file. nova's and others' may mention neutron too, in a comment or a path.
_APPLICATION = re.compile(r"^\W*(?:module|wsgi|wsgi-file)\W.*neutron", re.MULTILINE)


def is_neutron_api(process: Process) -> bool:
    """By its title, its user, or the application that its file names. Apache's own processes have none of those."""
    folder = Path(f"/proc/{process.pid}")
    if not _WEB_SERVER.fullmatch(text_of(folder / "comm").strip()):
        return False
    line = " ".join(process.arguments)
    found = filter(None, map(_CONFIGURATION.fullmatch, line.split()))
    files = (folder / "root" / each[1][1:] if each[1][0] == "/" else folder / "cwd" / each[1] for each in found)
    return "neutron" in line or _runs_as_neutron(folder) or any(_APPLICATION.search(text_of(file)) for file in files)


def mounts_neutron_api(process: Process) -> bool:
    """Whether it is an Apache that is set up to run it, in processes that may have no sign of that."""
    return any("neutron" in script for script in apache.wsgi_scripts(process))


def _runs_as_neutron(folder: Path) -> bool:
    """A container has users of its own."""
    own = re.search(r"^Uid:\s+(\d+)", text_of(folder / "status"), re.MULTILINE)
    neutrons = re.search(r"^neutron:[^:]*:(\d+):", text_of(folder / "root/etc/passwd"), re.MULTILINE)
    return bool(own and neutrons and own[1] == neutrons[1])
