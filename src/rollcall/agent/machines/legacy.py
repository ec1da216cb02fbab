"""Old management daemons, which act on a machine without asking its agent.

Holding one is SIGSTOP. The kernel keeps that state, so it outlasts the agent and its disk, and a service manager sees
no exit to restart. Only the daemons are signalled: QEMU, dnsmasq, the switch and the metadata proxy run on.
"""

import contextlib
import errno
import os
import signal
import time
from collections.abc import Collection
from pathlib import Path

from rollcall.agent.machines import daemon_names, processes, programs, unread
from rollcall.agent.machines.neutron_api import is_neutron_api, mounts_neutron_api
from rollcall.agent.machines.processes import Process
from rollcall.model.errors import BadInput
from rollcall.model.machine import NEUTRON_API, NEUTRON_SERVERS, ActionFailed
from rollcall.model.tables import KINDS

# Looked for on every machine, whatever its agent's kind: a controller often runs cinder-volume beside neutron's agents.
_OPENSTACK = (
    "nova-compute",
    "cinder-volume",
    "neutron-openvswitch-agent",
    "neutron-linuxbridge-agent",
    "neutron-sriov-nic-agent",
    "neutron-macvtap-agent",
    "neutron-dhcp-agent",
    "neutron-l3-agent",
    *NEUTRON_SERVERS,
)
DAEMONS = dict.fromkeys(KINDS, _OPENSTACK)

_HOLD_WITHIN_S = 3
_WRAPPERS = ("sudo", "su", "runuser")
_INACTIVE = (3, 4)  # What `systemctl is-active` answers for a service that is stopped, and for one that it lacks.


class Legacy:
    def __init__(self, names: Collection[str]) -> None:
        if odd := [name for name in names if len(name.split()) != 1]:
            raise BadInput(
                f"no process can be known as {odd[0]!r}, which `legacy` names",
                next_step="Give one word: a program, a script, a Java class or a systemd service.",
            )
        self._names = frozenset(os.path.basename(name.strip()).removesuffix(".service") for name in names)

    def survey(self) -> tuple[list[str], list[str]]:
        """The names of the daemons that could act, and of those that are held."""
        daemons, unmatched = self._find()
        found = [(self._name_of(process), processes.is_stopped(process.pid)) for process in daemons]
        free = {name for name, held in found if not held}
        return sorted(free | unmatched.keys()), sorted({name for name, held in found if held})

    def pids(self) -> list[int]:
        return [process.pid for process in self._find()[0]]

    def hold(self) -> None:
        if unmatched := self._find()[1]:
            name, process = next(iter(unmatched.items()))
            if not processes.is_here(process.pid):
                raise ActionFailed(
                    f"{name} runs, as process {process.pid}, in a container that may serve another cloud; stop it, "
                    "give that container an agent, or leave the name out of `legacy`"
                )
            raise ActionFailed(
                f"{name} runs, as process {process.pid} ({process.program}), but nothing tells which of its "
                "processes is the daemon, and others may be guests; stop it, or add the daemon's program to `legacy`"
            )
        deadline = time.monotonic() + _HOLD_WITHIN_S
        # A daemon may fork a worker between our look and our signal, so look until none is left.
        while running := [process for process in self._find()[0] if not processes.is_stopped(process.pid)]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self._name_of(running[0])} (process {running[0].pid}) has not stopped")
            for process in running:
                _signal(process, signal.SIGSTOP)
            time.sleep(0.01)

    def unhold(self) -> None:
        """All or none. A daemon that is woken carries out what reached it while it was held."""
        daemons = {process.pid: process for process in self._find()[0]}
        for pid, place in unread.find(daemons) if any(map(processes.is_stopped, daemons)) else ():
            if processes.is_stopped(pid):
                raise ActionFailed(
                    f"{self._name_of(daemons[pid])} (process {pid}) may carry out an old order that waits in {place}, "
                    "so no daemon was woken; start it anew, as `rollcall handback` does without --resume"
                )
        self.wake()

    def wake(self) -> None:
        for process in self._find()[0]:
            _signal(process, signal.SIGCONT)

    def restart(self) -> None:
        """Kill the held daemons, so that no old order or half-done work goes on. Those that are a systemd service's
        main process are started anew. Any other is left to its own supervisor, such as a container engine."""
        held = [process for process in self._find()[0] if processes.is_stopped(process.pid)]
        pids = {process.pid for process in held}
        services = sorted(name for name in {processes.service_of(pid) for pid in pids} if name and _main(name) in pids)
        for guest in processes.find(lambda each: each.program.startswith(("qemu-system", "qemu-kvm", "kvm"))):
            if (service := processes.service_of(guest.pid)) in services:
                raise ActionFailed(f"systemd may end process {guest.pid}, a guest, with {service}; use --resume")
        for process in held:
            if _is_unsupervised(process):
                raise ActionFailed(
                    f"nothing would start {self._name_of(process)} (process {process.pid}) again, so no daemon was "
                    "killed; kill it and start it as a service"
                )
        for process in held:
            _signal(process, signal.SIGKILL)
        deadline = time.monotonic() + _HOLD_WITHIN_S  # Or the next scan could take a dying daemon for a new one.
        while any(processes.arguments_of(each.pid) == each.arguments for each in held) and time.monotonic() < deadline:
            time.sleep(0.01)
        if services:
            programs.run(["systemctl", "restart", "--no-block", "--", *(f"{name}.service" for name in services)], 10)

    def _name_of(self, process: Process) -> str:
        name = min(daemon_names.of_daemon(process) & self._names, default="")
        return name or (NEUTRON_API if NEUTRON_API in self._names and is_neutron_api(process) else "")

    def _find(self) -> tuple[list[Process], dict[str, Process]]:
        """The daemons. And by name, each service, shell script or Apache that runs with none of them in it,
        and each daemon in a container that has nothing of this machine's and no agent."""
        contained = []
        daemons, launchers, services = [], list[tuple[str, Process]](), dict[str, Process]()
        for process in processes.everywhere(lambda _: True) if self._names else ():
            names = daemon_names.of_launcher(process) & self._names
            service = processes.service_of(process.pid)
            is_daemon = bool(self._name_of(process))
            if NEUTRON_API in self._names and not is_daemon and mounts_neutron_api(process):
                names.add(NEUTRON_API)
            if (is_daemon or names or service in self._names) and processes.is_here(process.pid):
                daemons += [process] * is_daemon
                launchers += [(name, process) for name in names]
                services |= {service: process} if service in self._names and service not in services else {}
            elif (is_daemon or names) and processes.is_contained(process.pid):
                contained.append((self._name_of(process) or min(names), process))
        above = {pid for daemon in daemons for pid in processes.ancestors(daemon.pid)} if launchers else set()
        served = {processes.service_of(daemon.pid) for daemon in daemons}
        unmatched = {name: process for name, process in services.items() if name not in served and _is_active(name)}
        unwatched = processes.without_agent([process for _, process in contained])
        unmatched |= {name: process for name, process in contained if process in unwatched}
        return daemons, unmatched | {name: process for name, process in launchers if process.pid not in above}


def _is_unsupervised(process: Process) -> bool:
    """Whether it is an orphan, or was started from a terminal. Any other parent may be a supervisor."""
    for pid in processes.ancestors(process.pid):
        program, *rest = daemon_names.words(Process(pid, processes.arguments_of(pid)))
        if program not in _WRAPPERS:
            if processes.text_of(Path(f"/proc/{pid}/comm")).strip() == "systemd":
                return not ((service := processes.service_of(process.pid)) and _main(service))
            return program.lstrip("-") in daemon_names.SHELLS and set(rest) <= {"-i", "-l", "--login"}
    return False


def _is_active(service: str) -> bool:
    """What a stopped service had started, such as a dnsmasq, stays in its control group."""
    try:
        programs.run(["systemctl", "is-active", "--quiet", "--", f"{service}.service"], 2)
    except programs.ProgramFailed as error:
        return error.status not in _INACTIVE
    return True


def _main(service: str) -> int:
    """Its main process, or 0 if systemd does not say."""
    with contextlib.suppress(programs.ProgramFailed, ValueError):
        return int(programs.run(["systemctl", "show", "--value", "-p", "MainPID", "--", f"{service}.service"], 2))
    return 0


def _signal(process: Process, number: signal.Signals) -> None:
    """Through a handle on /proc/PID, so that the signal cannot reach a guest that was given the same number."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        handle = os.open(f"/proc/{process.pid}", os.O_DIRECTORY)
        try:
            if processes.arguments_of(process.pid) == process.arguments:
                _send(handle, process.pid, number)
        finally:
            os.close(handle)


def _send(handle: int, pid: int, number: signal.Signals) -> None:
    try:
        signal.pidfd_send_signal(handle, number)
    except OSError as error:
        if error.errno != errno.ENOSYS:
            raise
        os.kill(pid, number)  # Linux before 5.1.
