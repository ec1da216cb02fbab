"""Old management daemons, which act on a machine without asking its agent.

Holding one is SIGSTOP. The kernel keeps that state, so it outlasts the agent and its disk, and a service manager sees
no exit to restart. Only the daemons are signalled: QEMU, dnsmasq, the switch and the metadata proxy run on.
"""

import contextlib
import errno
import os
import re
import signal
import time
from collections.abc import Collection

from rollcall.agent.machines import processes
from rollcall.agent.machines.processes import Process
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
)
DAEMONS = dict.fromkeys(KINDS, _OPENSTACK)

_PYTHON = re.compile(r"(platform-)?python[\d.]*")
_HOLD_WITHIN_S = 3


def daemon_name(process: Process) -> str:
    """The program, or the script if that is Python. Neutron rewrites its title to `NAME (ORIGINAL COMMAND)`."""
    title = process.arguments[0].split() if len(process.arguments) == 1 else process.arguments
    words = (os.path.basename(word).rstrip(":") for word in title if not word.startswith("-"))
    first = next(words, "")
    return next(words, "") if _PYTHON.fullmatch(first) else first


class Legacy:
    def __init__(self, names: Collection[str]) -> None:
        self._names = frozenset(names)

    def survey(self) -> tuple[list[str], list[str]]:
        """The names of the daemons that could act, and of those that are held."""
        found = [(daemon_name(process), processes.is_stopped(process.pid)) for process in self._find()]
        return sorted({name for name, held in found if not held}), sorted({name for name, held in found if held})

    def hold(self) -> None:
        deadline = time.monotonic() + _HOLD_WITHIN_S
        # A daemon may fork a worker between our look and our signal, so look until none is left.
        while running := [process for process in self._find() if not processes.is_stopped(process.pid)]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{daemon_name(running[0])} (process {running[0].pid}) has not stopped")
            for process in running:
                _signal(process, signal.SIGSTOP)
            time.sleep(0.01)

    def unhold(self) -> None:
        for process in self._find():
            _signal(process, signal.SIGCONT)

    def _find(self) -> list[Process]:
        return processes.find(lambda process: daemon_name(process) in self._names) if self._names else []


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
