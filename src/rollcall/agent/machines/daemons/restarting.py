"""Daemons that have no process now, and that something is about to start. One that exits while its database is gone
spends most of its time like that."""

import re
import time
from collections.abc import Collection, Mapping

from rollcall.agent.machines import daemon_names, processes
from rollcall.agent.machines.daemons import killing, systemd
from rollcall.agent.machines.daemons.recollection import Known, Life, Recollection
from rollcall.agent.machines.daemons.supervisors import Intent, Supervisors, named_by
from rollcall.agent.machines.processes import Process

_BETWEEN = ("auto-restart", "auto-restart-queued", "condition", "start-pre")  # Phases with no daemon in the service.
_LAUNCH_S = 15  # A script or a container engine may take this long to come to the daemon.
_LONGEST_PAUSE_S = 70  # Docker's between two tries is a minute.
_NEW_PER_SCAN = 100  # Services whose commands are read, so that systemd answers in time.


class Restarting:
    def __init__(self, names: Collection[str], recollection: Recollection) -> None:
        self._names, self._recollection, self._supervisors = names, recollection, Supervisors(names)
        self.sure: dict[str, str] = {}  # Those of the last found that a supervisor's word or files say it will start.
        self._homes: dict[str, set[str]] = {}  # The daemons that each service has been seen to run.
        self._launches: dict[str, set[str]] = {}  # Those that the commands of each listed service name.
        self._seen: dict[Life, float] = dict.fromkeys(recollection.kept.lives, time.monotonic())

    def find(self, running: Mapping[int, str], everyone: list[Process]) -> dict[str, str]:
        """Returns what is about to start each such daemon. `running` has the others' names by process."""
        if not self._names:
            return {}
        intents = self._supervisors.intents(everyone, set(self._names).difference(running.values()))
        told = {each.daemon: _described(each.supervisor) for each in intents if each.is_due}
        self.sure = told | self._under_systemd(running)
        return self._lately_ended(running, intents) | self.sure

    def forget_ends(self) -> None:
        """Keeps an end that the agent itself has caused from passing for a pause."""
        self._seen.clear()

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
        own = re.sub(r"(-container)?(@.*)?\.service$", "", unit)
        words: set[str] = set()
        for line in re.findall(r"argv\[\]=(.+?) ; ", commands):
            words |= daemon_names.of_daemon(Process(0, line.split()))
            words |= {word.rpartition("/")[2].replace("_", "-") for word in re.split(r"[\s='\"]", line)}
        return words.intersection(self._names) | named_by(own, self._names) | self._homes.get(unit, set())

    def _lately_ended(self, running: Mapping[int, str], intents: list[Intent]) -> dict[str, str]:
        """Returns the daemons that have just ended under a supervisor which has not said that it leaves them down."""
        now, present = time.monotonic(), list[Life]()
        for pid, name in running.items():
            if processes.parent_of(pid) not in running:
                present += (Life(name, keeper, Known.of(pid)) for keeper in _keepers(pid))
        over = {life[:2] for life in present}
        over |= {(each.daemon, each.container or Known.of(each.supervisor.pid)) for each in intents if not each.is_due}
        ended = {
            life: seen
            for life, seen in self._seen.items()
            if life[:2] not in over
            and now < seen + _LONGEST_PAUSE_S
            and life.process.pid not in running  # A daemon may leave its parent.
            and (isinstance(life.keeper, str) or life.keeper.lives())
        }
        self._seen = ended | dict.fromkeys(present, now)
        self._recollection.kept.lives = list(self._seen)
        return {
            name: f"the engine of container {keeper[:12]}" if isinstance(keeper, str) else f"process {keeper.pid}"
            for name, keeper, _ in ended
        }


def _keepers(pid: int) -> list[Known | str]:
    """Returns its container, or else the processes that may start it again."""
    if (container := processes.container_of(pid)) and container != processes.container_of("self"):
        return [container]
    return list(map(Known.of, killing.keepers(pid)))


def _described(supervisor: Process) -> str:
    return f"process {supervisor.pid} ({min(daemon_names.of_daemon(supervisor), default=supervisor.program)})"
