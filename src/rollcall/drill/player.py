"""A parent process: forks its share of a site's agents from preloaded code, and plays the events on their hosts.

It runs no event loop and no thread, so forking stays safe. Each line on stdin is one step, and each is answered with
a line on stdout: `zero` plays the events at 0, and `play ORIGIN WAITED` the rest, saying when each took effect.
`hit FAULT` plays one more. The first line says that all agents are forked.
"""

import gc
import os
import signal
import socket
import ssl
import sys
import time
import traceback
from collections import Counter
from pathlib import Path

import msgspec
import uvloop

from rollcall.agent.memory import MEMORY_FILE, write_memory
from rollcall.common import logs
from rollcall.common.net import tls
from rollcall.drill import resident
from rollcall.drill.board import Board, Field
from rollcall.drill.events import AgentFault, Disk, HostChange, HostEvent
from rollcall.drill.files import SiteFiles
from rollcall.drill.machine import Subnets
from rollcall.drill.progress import PARENTS, Progress
from rollcall.drill.zombie import old_memory
from rollcall.model.machine import Change
from rollcall.model.tables import Tables

_SWITCHES = {"cut": (Field.CUT, 1), "heal": (Field.CUT, 0), "blind": (Field.BLIND, 1), "unblind": (Field.BLIND, 0)}


class Player:
    def __init__(self, files: SiteFiles, number: int) -> None:
        plan = files.read_plan()
        self._files, self._plan, self._board = files, plan, Board(files.board)
        zombie_tls = tls.context(files.zombie, server=True)
        zombie_tls.verify_mode = ssl.CERT_NONE  # The zombie commands whoever connects. The agent still checks it.
        self._zombie_port = socket.socket()  # Only held, so that no other drill chooses the same.
        self._zombie_port.bind(("127.0.0.1", 0))
        subnets, port = Subnets(plan.layout.subnets), self._zombie_port.getsockname()[1]
        self._shared = resident.Shared(files, plan, self._board, subnets, zombie_tls, port)
        self._processes = range(number, len(plan.processes), plan.parents)
        self._process_of = {agent: process for process in self._processes for agent in plan.processes[process]}
        self._agents_on: dict[str, list[int]] = {}
        for agent in self._process_of:
            self._agents_on.setdefault(plan.host(agent), []).append(agent)
        # A machine changes at the hands of its agent's parent, so that the events for one host keep their order.
        parent_of = {plan.agents[a]: at % plan.parents for at, agents in enumerate(plan.processes) for a in agents}
        machines = enumerate(plan.layout.machines)
        self._machine_of = {host: machine for machine, host in machines if parent_of.get(machine, 0) == number}
        self._running: dict[int, int] = {}  # Process number to pid.
        self._dying: dict[int, int] = {}
        self._pauses: Counter[int] = Counter()
        self._progress, self._place = Progress(files.progress), PARENTS + number
        self._timed = [event for event in plan.events if event.at > 0 and self._is_mine(event)]

    def start(self) -> None:
        for event in self._plan.events:
            if event.at == 0 and isinstance(event, AgentFault) and event.fault == "cut":
                self._apply(event)
        signal.pthread_sigmask(signal.SIG_BLOCK, [resident.WAKE])  # Until each child has its handler.
        gc.freeze()
        for process in self._processes:
            self._fork(process)

    def play_zero(self) -> None:
        for event in self._plan.events:
            if event.at == 0:
                self._apply(event)
        if self._timed:
            self._progress.owes(self._place, self._timed[0].at)

    def play(self, origin: float, waited_s: float) -> dict[int, float]:
        """Returns when each line of events.jsonl took effect."""
        played = {event.line: 0.0 for event in self._plan.events if event.at == 0}
        for event in self._timed:
            self._progress.owes(self._place, event.at)
            time.sleep(max(0, origin + waited_s + event.at - time.monotonic()))
            self._progress.wait_for_earlier(event.at)
            self._apply(event)
            if isinstance(event, AgentFault) or event.host in self._machine_of:
                played.setdefault(event.line, time.monotonic() - origin)
        self._progress.owes(self._place)
        return played

    def _is_mine(self, event: HostEvent) -> bool:
        if isinstance(event, AgentFault):
            return True
        return event.host in self._machine_of or "subnets" in (*event.change.removed, *event.change.added)

    def hit(self, fault: str) -> None:
        self._apply(msgspec.json.decode(fault, type=AgentFault))

    def _apply(self, event: HostEvent) -> None:
        if isinstance(event, HostChange):
            return self._change(event.host, event.change)
        agents = [agent for host in event.hosts for agent in self._agents_on.get(host, ())]
        processes = dict.fromkeys(self._process_of[agent] for agent in agents)
        for agent in agents:
            self._mark(agent, event)
        for process in processes:
            self._hit(process, event)
        return None

    def _change(self, host: str, change: Change) -> None:
        if host in self._machine_of:
            self._files.machine(self._machine_of[host]).append(change)
        if "subnets" in change.removed or "subnets" in change.added:  # They belong to no host, so all must hear.
            shared = Change(_subnets(change.removed), _subnets(change.added))
            for other, number in self._machine_of.items():
                if other != host:
                    self._files.machine(number).append(shared)

    def _mark(self, agent: int, event: AgentFault) -> None:
        numbers = self._board[agent]
        if event.fault in _SWITCHES:
            field, value = _SWITCHES[event.fault]
            numbers[field] = value
        elif event.fault == "slow":
            numbers[Field.SLOW] = event.seconds
        elif event.fault == "zombie":
            numbers[Field.HAUNT_UNTIL] = max(numbers[Field.HAUNT_UNTIL], time.monotonic() + event.seconds)

    def _hit(self, process: int, event: AgentFault) -> None:
        if event.fault == "kill_agent" and process in self._running:
            self._signal(process, signal.SIGKILL)
            self._dying[process] = self._running.pop(process)
        elif event.fault == "start_agent" and process not in self._running:
            self._restart(process, event.disk)
        elif event.fault in ("pause_agent", "resume_agent"):
            self._pauses[process] += 1 if event.fault == "pause_agent" else -1
            self._signal(process, signal.SIGSTOP if self._pauses[process] else signal.SIGCONT)
        elif event.fault in ("heal", "slow", "zombie"):
            self._signal(process, resident.WAKE)

    def _signal(self, process: int, number: int) -> None:
        if process in self._running:
            os.kill(self._running[process], number)

    def _restart(self, process: int, disk: Disk) -> None:
        os.waitpid(self._dying.pop(process), 0)
        for agent in self._plan.processes[process]:
            numbers, state = self._board[agent], self._files.agent(agent).state
            numbers[Field.CONNECTED] = numbers[Field.SAVED] = numbers[Field.IN_SESSION] = False
            if numbers[Field.HAUNT_UNTIL] < time.monotonic():
                numbers[Field.HAUNTED_UNTIL] = numbers[Field.HAUNT_UNTIL]
            if disk == "empty":
                (state / MEMORY_FILE).unlink(missing_ok=True)
            elif disk == "old":
                write_memory(state, old_memory(self._plan.old), sync=False)
        self._fork(process)
        if self._pauses[process]:
            self._signal(process, signal.SIGSTOP)

    def _fork(self, process: int) -> None:
        if pid := os.fork():
            self._running[process] = pid
            return
        try:
            agents = self._plan.processes[process]
            os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
            log = os.open(self._files.agent(agents[0]).log, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
            os.dup2(log, 1)
            os.dup2(log, 2)
            os.nice(self._plan.niceness)  # Agents stand for other machines, so they give way to the store.
            uvloop.run(resident.live(self._shared, agents))
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)


def _subnets(tables: Tables) -> Tables:
    return {"subnets": tables["subnets"]} if "subnets" in tables else {}


def main() -> None:
    logs.setup("agent")
    player = Player(SiteFiles(Path(sys.argv[1])), int(sys.argv[2]))
    player.start()
    print("forked", flush=True)
    for line in sys.stdin:
        if line.startswith("zero"):
            player.play_zero()
            print("done", flush=True)
        elif line.startswith("hit"):
            player.hit(line.removeprefix("hit"))
            print("done", flush=True)
        else:
            print(msgspec.json.encode(player.play(*map(float, line.split()[1:]))).decode(), flush=True)


if __name__ == "__main__":
    main()
