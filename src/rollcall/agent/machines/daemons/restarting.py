"""Daemons that have no process now, and that something is about to start. One that exits while its database is gone
spends most of its time like that."""

import re
import time
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from math import inf
from pathlib import Path

from rollcall.agent.machines import daemon_names, processes
from rollcall.agent.machines.daemons import systemd
from rollcall.agent.machines.processes import Process

_BETWEEN = ("auto-restart", "auto-restart-queued", "condition", "start-pre")  # Phases with no daemon in the service.
_LAUNCH_S = 15  # A script or a container engine may take this long to come to the daemon.
_LONGEST_PAUSE_S = 70  # Docker's between two tries is a minute.
_NEW_PER_SCAN = 100  # Services whose commands are read, so that systemd answers in time.
_STEADY_S = 300  # A daemon that has run for so long is in no loop.


@dataclass
class _Life:
    """A daemon's latest process under one supervisor."""

    pid: int
    began: float  # If it took the place of another.
    seen: float


class Restarting:
    def __init__(self, names: Collection[str]) -> None:
        self._names = names
        self._homes: dict[str, set[str]] = {}  # The daemons that each service has been seen to run.
        self._launches: dict[str, set[str]] = {}  # Those that the commands of each listed service name.
        self._lives: dict[tuple[str, int | str], _Life] = {}  # By name, and its parent or container.

    def find(self, running: Mapping[int, str]) -> dict[str, str]:
        """Returns what is about to start each such daemon. `running` has the others' names by process."""
        return self._in_loops(running) | self._under_systemd(running) if self._names else {}

    def forget_loops(self) -> None:
        """Keeps a start that the agent itself has caused from passing for a loop."""
        self._lives.clear()

    def _under_systemd(self, running: Mapping[int, str]) -> dict[str, str]:
        serving = {pid: unit for pid in running if (unit := processes.unit_of(pid))}
        for pid, unit in serving.items():
            self._homes.setdefault(unit, set()).add(running[pid])
        listed = {each.unit: each for each in systemd.services() if each.unit not in serving.values()}
        absent = set(self._names).difference(running.values())
        self._launches = {unit: names for unit, names in self._launches.items() if unit in listed}
        # systemd calls a service running from its fork on, when no process has the daemon's name yet.
        begun = [unit for unit, each in listed.items() if each.phase == "running"]
        suspects = {
            *(unit for unit, each in listed.items() if each.is_queued or each.state.endswith("ing")),
            *(unit for unit in begun if absent & self._of(unit).union(self._launches.get(unit, ()))),
            *[unit for unit in begun if unit not in self._launches][:_NEW_PER_SCAN],
        }
        found: dict[str, str] = {}
        properties = ("ExecStart", "Type", "Restart", "ExecMainStartTimestampMonotonic")
        for unit, values in systemd.show(suspects, *properties).items():
            each, names = listed[unit], self._of(unit, values["ExecStart"])
            self._launches[unit] = set(names)
            began = int(values["ExecMainStartTimestampMonotonic"] or 0) / 1e6
            if each.is_queued or each.phase in _BETWEEN:
                is_due = True
            else:  # Its daemon may be in a container, whose processes are not the service's.
                names &= absent
                is_starting = each.phase != "running" or time.monotonic() < began + _LAUNCH_S
                is_due = values["Restart"] != "no" if each.state == "deactivating" else is_starting
            if is_due and values["Type"] != "oneshot":
                found |= dict.fromkeys(names, f"systemd's {unit}")
        return found

    def _of(self, unit: str, commands: str = "") -> set[str]:
        """Returns the daemons that a service runs. Kolla's `kolla-nova_compute-container` starts `nova_compute`."""
        own = "-" + re.sub(r"(-container)?(@.*)?\.service$", "", unit).replace("_", "-")
        words: set[str] = set()
        for line in re.findall(r"argv\[\]=(.+?) ; ", commands):
            words |= daemon_names.of_daemon(Process(0, line.split()))
            words |= {word.rpartition("/")[2].replace("_", "-") for word in re.split(r"[\s='\"]", line)}
        named = {name for name in self._names if name in words or own.endswith("-" + name.replace("_", "-"))}
        return named | self._homes.get(unit, set())

    def _in_loops(self, running: Mapping[int, str]) -> dict[str, str]:
        """No other supervisor can be asked. One that has lately replaced a daemon is taken to do so again."""
        now, present = time.monotonic(), dict[tuple[str, int | str], list[int]]()
        for pid, name in running.items():
            if (parent := processes.parent_of(pid)) not in running and (keeper := _supervisor(pid, parent)):
                present.setdefault((name, keeper), []).append(pid)
        for key, pids in present.items():
            if (life := self._lives.setdefault(key, _Life(pids[0], -inf, now))).pid not in pids:
                life.pid, life.began = pids[0], now
            life.seen = now
        self._lives = {key: life for key, life in self._lives.items() if now < life.seen + _LONGEST_PAUSE_S}
        return {
            name: f"process {keeper}" if isinstance(keeper, int) else f"the engine of container {keeper[:12]}"
            for (name, keeper), life in self._lives.items()
            if (name, keeper) not in present
            and life.seen < life.began + _STEADY_S
            and (isinstance(keeper, str) or processes.arguments_of(keeper))
        }


def _supervisor(pid: int, parent: int) -> int | str:
    """Returns its container, or else its parent, unless that is systemd or has only adopted it."""
    if (container := processes.container_of(pid)) and container != processes.container_of("self"):
        return container
    return 0 if parent == 1 or processes.text_of(Path(f"/proc/{parent}/comm")).strip() == "systemd" else parent
