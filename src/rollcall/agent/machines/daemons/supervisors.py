"""What supervisors other than systemd are about to start, by their own word or their own files."""

import contextlib
import os
import re
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from rollcall.agent.machines import daemon_names, processes
from rollcall.agent.machines.daemons import shell, traces
from rollcall.agent.machines.daemons.recollection import Known
from rollcall.agent.machines.processes import Process

_OF_ONE_SERVICE = ("runsv", "supervise", "s6-supervise")  # Each works in its service's folder.
_CRONTABS = {"etc/crontab": 6, "etc/cron.d/*": 6, "var/spool/cron/*": 5, "var/spool/cron/crontabs/*": 5}


class Intent(NamedTuple):
    """A supervisor's word on one daemon that it has in its charge."""

    daemon: str
    supervisor: Process
    is_due: bool  # Otherwise it has been told to leave that down, or has given up.
    container: str = ""


class Supervisors:
    def __init__(self, names: Collection[str]) -> None:
        self._names = frozenset(names)
        self._loops: dict[tuple[Known, str], set[str]] = {}  # The daemons that each shell starts in a loop.
        self._mentions: dict[Known, set[str]] = {}  # Those that any other program is set up to run.

    def intents(self, everyone: Iterable[Process], absent: Collection[str]) -> list[Intent]:
        """Returns what they say of these daemons, which have no process."""
        found, known, self._loops = [], self._loops, {}
        self._mentions = {key: names for key, names in self._mentions.items() if key.lives()}
        for process in everyone if absent else ():
            program = daemon_names.words(process)[0]
            if program in daemon_names.SHELLS:
                key = Known.of(process.pid), "\0".join(process.arguments)
                self._loops[key] = known[key] if key in known else _in_loops(process) & self._names
                found += [Intent(name, process, True) for name in self._loops[key]]
            elif program in _OF_ONE_SERVICE:
                found += _of_a_service(process, self._names)
            elif program in ("cron", "crond"):
                found += [Intent(name, process, True) for name in _in_crontabs(process) & self._names]
            elif server := {"supervisord", "dockerd"} & daemon_names.of_daemon(process):
                found += self._ask(process, min(server)) if processes.is_here(process.pid) else ()
            else:
                found += [Intent(name, process, True) for name in self._of_any_other(process)]
        return [each for each in found if each.daemon in absent and processes.is_here(each.supervisor.pid)]

    def _of_any_other(self, process: Process) -> set[str]:
        """Returns the daemons that it may be supervising. It must have outlived a child, and be able to act."""
        if process.pid == os.getpid() or not (started := processes.started_if_bereaved(process.pid)):
            return set()
        if (key := Known(process.pid, started)) not in self._mentions:
            self._mentions[key] = traces.given_to(process, self._names)
        return set() if self._mentions[key] and processes.is_stopped(process.pid) else self._mentions[key]

    def _ask(self, process: Process, server: str) -> Iterator[Intent]:
        from rollcall.agent.machines.daemons import asking  # Few hosts need an HTTP client.

        for job in (asking.docker if server == "dockerd" else asking.supervisord)(process.pid):
            for name in self._names.intersection(shell.programs(job.command)) | named_by(job.name, self._names):
                yield Intent(name, process, job.is_due, job.container)


def named_by(service: str, names: Iterable[str]) -> set[str]:
    """Returns the daemons whose name a service's or a container's ends with, as `kolla-nova_compute` does."""
    return {name for name in names if f"-{service}".replace("_", "-").endswith("-" + name.replace("_", "-"))}


def _in_loops(process: Process) -> set[str]:
    _, *rest = daemon_names.words(process)
    first = next((at for at, word in enumerate(rest) if not word.startswith("-")), len(rest))
    options, operands = rest[:first], rest[first:]
    if not operands:
        return set()
    if any(re.fullmatch(r"-[a-z]*c[a-z]*", option) for option in options):
        return shell.programs(operands[0], operands[2:], only_in_loops=True)
    script = Path(f"/proc/{process.pid}/{'root' if operands[0].startswith('/') else 'cwd'}/{operands[0]}")
    return shell.programs(_text_of(script), operands[1:], only_in_loops=True)


def _of_a_service(process: Process, names: frozenset[str]) -> list[Intent]:
    """runit and daemontools show in their status whether a service is wanted up. s6's form has changed often."""
    folder, wanted = Path(f"/proc/{process.pid}/cwd"), b""
    if process.program != "s6-supervise":
        with contextlib.suppress(OSError):
            wanted = (folder / "supervise/status").read_bytes()[17:18]
    is_due = wanted == b"u" if wanted else not (folder / "down").exists()
    own = names.intersection(shell.programs(_text_of(folder / "run")))
    return [Intent(name, process, is_due) for name in own | named_by(Path(process.arguments[-1]).name, names)]


def _in_crontabs(process: Process) -> set[str]:
    found: set[str] = set()
    for pattern, fields in _CRONTABS.items():  # So many come before the command.
        with contextlib.suppress(OSError):
            for path in Path(f"/proc/{process.pid}/root").glob(pattern):
                for line in re.findall(r"(?m)^[ \t]*((?:[\d*]|@(?!reboot)).*)", _text_of(path)):
                    found |= shell.programs(" ".join(line.split()[fields - 4 * line.startswith("@") :]))
    return found


def _text_of(path: Path) -> str:
    """Returns nothing of a pipe or a terminal, whose input is its shell's."""
    with contextlib.suppress(OSError):
        return processes.text_of(path) if path.is_file() else ""
    return ""
