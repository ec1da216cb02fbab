"""What follows when a held daemon is killed: whether guests may end with it, and whether anything starts it again."""

from collections.abc import Collection, Iterator
from itertools import takewhile
from pathlib import Path

from rollcall.agent.machines import daemon_names, keeper, processes
from rollcall.agent.machines.daemon_names import WRAPPERS
from rollcall.agent.machines.daemons import systemd
from rollcall.agent.machines.processes import Process


def launchers(pid: int) -> list[int]:
    """Returns the wrappers and shells just above it."""
    return list(takewhile(lambda each: _program(each) in (*WRAPPERS, *daemon_names.SHELLS), processes.ancestors(pid)))


def stopped_with(pid: int) -> list[Process]:
    """Returns the wrappers that have stopped themselves with it. Until they are woken, they miss its end."""
    wrappers = (each for each in launchers(pid) if _program(each) in WRAPPERS and processes.is_stopped(each))
    return [Process(each, processes.arguments_of(each)) for each in wrappers]


def service_for(pid: int) -> str:
    """Returns the service that exists to run it, and not one that only contains it, as a supervisor's does."""
    unit = processes.unit_of(pid)
    return unit if unit and systemd.main_process(unit) in (pid, *launchers(pid)) else ""


def is_unsupervised(pid: int) -> bool:
    """Returns whether it is an orphan, or was started from a terminal. Any other parent may be a supervisor."""
    for parent in processes.ancestors(pid):
        if _program(parent) not in WRAPPERS:
            if _is_systemd(parent):
                return not ((unit := processes.unit_of(pid)) and systemd.main_process(unit))
            return _is_a_terminal(parent)
    return False


def keepers(pid: int) -> list[int]:
    """Returns the processes above it that may start it again, other than systemd: its scripts, and what runs those."""
    above = processes.ancestors(pid)[: len(launchers(pid)) + 1]
    able = takewhile(lambda each: each != 1 and not _is_systemd(each) and not _is_a_terminal(each), above)
    return [each for each in able if _program(each) not in WRAPPERS]


def _is_a_terminal(pid: int) -> bool:
    program, *rest = daemon_names.words(Process(pid, processes.arguments_of(pid)))
    return program.lstrip("-") in daemon_names.SHELLS and set(rest) <= {"-i", "-l", "--login"}


def guests_at_stake(daemons: Collection[int]) -> Iterator[tuple[int, str]]:
    """Yields each guest that may end if these are killed, and with what. A container counts as a guest."""
    others = [each.pid for each in processes.everywhere(lambda each: each.pid not in daemons)]
    own_tables = {processes.namespace(pid, "pid") for pid in daemons} | {processes.namespace("self", "pid"), ""}
    guests = [pid for pid in others if keeper.is_guest(pid) or processes.namespace(pid, "pid") not in own_tables]
    above = {guest: processes.ancestors(guest) for guest in guests}
    for daemon in daemons if guests else ():
        groups, first = _groups_that_end(daemon), _first_of_container(daemon)
        table = processes.namespace(first, "pid") if first else None
        for guest in guests:
            if daemon in above[guest]:  # Nothing shows whether it has asked to die with its parent.
                yield guest, f"its parent, process {daemon}"
            elif group := next((each for each in groups if _is_within(processes.group_of(guest), each)), ""):
                yield guest, group.rpartition("/")[2] if group.endswith(".service") else f"the control group {group}"
            elif first in above[guest] or processes.namespace(guest, "pid") == table:
                yield guest, f"the container of process {daemon}"


def _groups_that_end(pid: int) -> list[str]:
    """Returns the control groups that may be emptied once it has ended: its service's, or its container's."""
    own, unit = processes.group_of(pid), processes.unit_of(pid)
    groups = systemd.killed_with(unit) if unit else {}
    ending = [group for group, is_emptied in groups.items() if is_emptied]
    is_known = any(_is_within(own, group) for group in groups) or own == processes.group_of("self")
    return ending + [own] * bool(not is_known and (unit or processes.container_of(pid)))


def _first_of_container(pid: int) -> int:
    """Returns the process with which its own process table ends, or 0. A systemd outlives its services."""
    first = next((each for each in (pid, *processes.ancestors(pid)) if processes.inner_pids(each)[-1:] == ["1"]), 0)
    return 0 if not first or _is_systemd(first) else first


def _is_within(group: str, outer: str) -> bool:
    return f"{group}/".startswith(f"{outer}/")


def _is_systemd(pid: int) -> bool:
    return processes.text_of(Path(f"/proc/{pid}/comm")).strip() == "systemd"


def _program(pid: int) -> str:
    return daemon_names.words(Process(pid, processes.arguments_of(pid)))[0]
