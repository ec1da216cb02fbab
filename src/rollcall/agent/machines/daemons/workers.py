"""A daemon's workers that lack its name, as those do that it starts anew instead of forking, or that take a title."""

import contextlib
import os
import re
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from functools import cache
from pathlib import Path

from rollcall.agent.machines import daemon_names, keeper, processes
from rollcall.agent.machines.daemons.recollection import Known, KnownWorker
from rollcall.agent.machines.daemons.supervisors import named_by
from rollcall.agent.machines.processes import Process


@dataclass(frozen=True, slots=True)
class Worker(Process):
    daemon: str


def find(everyone: list[Process], daemons: Mapping[int, str], with_helpers: Collection[str]) -> list[Worker]:
    """Returns the descendants of these daemons that run their daemon's own executable, and are no guests.

    One that runs another script may serve guests. It is left out if it has a session of its own, or if its daemon is
    one of those `with_helpers`, whose workers are known to run none."""
    programs, parent_of = {pid: _executable(pid) for pid in daemons}, cache(processes.parent_of)
    wanted, found = set(programs.values()) - {""}, []

    def above(pid: int) -> Iterator[int]:
        seen = {0, pid}  # A number may be given again while we look.
        while (pid := parent_of(pid)) not in seen:
            seen.add(pid)
            yield pid

    for process in everyone if wanted else ():
        if process.pid in daemons or process.pid == os.getpid() or (own := _executable(process.pid)) not in wanted:
            continue
        if daemon := next((pid for pid in above(process.pid) if programs.get(pid) == own), 0):
            may_serve = daemons[daemon] in with_helpers or _session(process.pid) != _session(daemon)
            if not ((may_serve and daemon_names.of_daemon(process)) or _is_guest(process.pid, daemon)):
                found.append(Worker(process.pid, process.arguments, daemons[daemon]))
    return found


def recalled(everyone: list[Process], known: list[KnownWorker]) -> list[Worker]:
    """Returns those that were seen as workers, and are the same still. They may have outlived their daemon."""
    by_pid = {each.process.pid: each for each in known}
    same = (Worker(each.pid, each.arguments, by_pid[each.pid].daemon) for each in everyone if each.pid in by_pid)
    return [each for each in same if as_known(each) == by_pid[each.pid] and not keeper.is_guest(each.pid)]


def as_known(worker: Worker) -> KnownWorker:
    likeness = repr((_executable(worker.pid), _session(worker.pid), daemon_names.is_nameless(worker)))
    return KnownWorker(Known.of(worker.pid), worker.daemon, likeness)


def strays(everyone: list[Process], names: frozenset[str]) -> list[Worker]:
    """Returns the nameless processes that bear a daemon's mark, which they keep even if no agent saw that run."""
    found = []
    for process in filter(daemon_names.is_nameless, everyone):
        if (marks := _marks(process, names)) and not (_is_guest(process.pid, "self") or process.pid == os.getpid()):
            found += [Worker(process.pid, process.arguments, min(marks))] * processes.is_here(process.pid)
    return found


def _marks(process: Process, names: frozenset[str]) -> set[str]:
    """Returns the daemons that its service is named after, that a shell started it under, or whose script it loads."""
    environment = processes.text_of(Path(f"/proc/{process.pid}/environ"))
    services = re.findall(r"(?:^|\0)SUPERVISOR_GROUP_NAME=([^\0]+)", environment)
    services.append(processes.unit_of(process.pid).removesuffix(".service"))
    paths = re.findall(r"(?:^|\0)_=([^\0]+)", environment) + re.findall(r"'main_path': '(.+?)'", process.arguments[-1])
    started = {name for path in paths for name in daemon_names.of_daemon(Process(0, ["python", path]))}
    return started.intersection(names).union(*(named_by(service, names) for service in services))


def _is_guest(pid: int, daemon: int | str) -> bool:
    """Returns whether it is a guest's monitor, or in a container that its daemon is not in."""
    return keeper.is_guest(pid) or processes.namespace(pid, "pid") != processes.namespace(daemon, "pid")


def _executable(pid: int) -> str:
    """Returns its path, which an upgrade does not change, or nothing if it has ended or is not ours to see."""
    with contextlib.suppress(OSError):
        return os.readlink(f"/proc/{pid}/exe").removesuffix(" (deleted)")
    return ""


def _session(pid: int) -> int:
    with contextlib.suppress(OSError):
        return os.getsid(pid)
    return 0
