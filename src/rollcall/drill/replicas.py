"""The store under test: real `rollcall server` processes, and the faults that hit them."""

import asyncio
import contextlib
import random
import shutil
import signal
import socket
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from pathlib import Path

import psutil

from rollcall.agent.machines.processes import is_stopped
from rollcall.common import config
from rollcall.common.config import Peer, ServerConfig
from rollcall.drill import stall
from rollcall.drill.events import Disk, ReplicaFault, Which
from rollcall.drill.janitor import Child, Janitor, signal_group
from rollcall.drill.members import Members
from rollcall.drill.partition import Partitions
from rollcall.drill.waiting import DrillFailed, last_lines, wait_for
from rollcall.replica.server.layout import LOOPBACK, Addresses

_BLOCK = 64  # Ports.
_DYING_S = 120


@contextlib.contextmanager
def free_addresses(replicas: int) -> Iterator[list[Addresses]]:
    """Ports below the ephemeral range, so that no outgoing connection takes that of a killed replica.

    Holding the first port of a block keeps other drills off the rest of it.
    """
    for base in random.sample(range(10_240, 32_000, _BLOCK), 100):
        try:
            lock = socket.create_server((LOOPBACK, base))
        except OSError:
            continue
        with lock:
            if all(map(_is_free, range(base + 1, base + 1 + 6 * replicas))):
                yield [Addresses.on(LOOPBACK, base + 1 + 6 * number) for number in range(replicas)]
                return
    raise DrillFailed("found no free ports on loopback")


def _is_free(port: int) -> bool:
    try:
        socket.create_server((LOOPBACK, port)).close()
    except OSError:
        return False
    return True


class Replicas:
    def __init__(
        self, janitor: Janitor, configs: Mapping[int, Path], logs: Path, members: Members | None = None
    ) -> None:
        self._janitor, self._configs, self._logs, self._members = janitor, dict(configs), logs, members
        self._running: dict[int, Child] = {}
        self._killed: list[int] = []  # Those that are down, the latest last.
        self._dying: dict[int, int] = {}  # Their process groups.
        self._pauses: Counter[int] = Counter()
        self._partitions = Partitions()
        self._stallable = False
        self._stalls: Counter[int] = Counter()
        self._undoing: list[asyncio.Task[None]] = []
        self._stopped = threading.Event()
        self.peak_bytes = dict.fromkeys(configs, 0)

    async def start(self, *, partitionable: bool, stallable: bool = False) -> None:
        self._stallable = stallable
        for number, path in self._configs.items():
            if partitionable:
                await self._route_through_proxies(number, path)
            self._start(number)
        threading.Thread(target=self._watch_memory, daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()
        self._partitions.close()
        for number in list(self._running):
            self._kill(number)

    def check_alive(self) -> None:
        for number, child in self._running.items():
            if (code := child.poll()) is not None:
                raise DrillFailed(f"replica {number} ended by itself ({code})", evidence=last_lines(self._log(number)))

    def keep_old_disks(self) -> None:
        """Copy each disk while its replica stands still, as a snapshot of the volume would."""
        for number, child in self._running.items():
            data = self._data(number)
            shutil.rmtree(data.with_name("old"), ignore_errors=True)
            _stand_still(child.pid)
            shutil.copytree(data, data.with_name("old"), ignore=shutil.ignore_patterns("*.sock", "scratch"))
            if not self._is_paused(number):
                signal_group(child.pid, signal.SIGCONT)

    async def play(self, event: ReplicaFault, leader: int) -> list[int]:
        """Returns the replicas that it hit."""
        hit = self._to_start(event.replica) if event.fault == "start_replica" else self._named(event.replica, leader)
        if self._members:
            hit = await self._operate(self._members, event, hit)
        for number in hit:
            match event.fault:
                case "kill_replica":
                    self._kill(number)
                case "start_replica":
                    await self._wait_until_gone(number)
                    self._swap_disk(number, event.disk)
                    self._start(number)
                case "cut_replica":
                    self._partitions.cut(number)
                    self._later(event.seconds, partial(self._partitions.heal, number))
                case "pause_replica":
                    self._pause(number, event.seconds)
                case "stall_replica":
                    self._stall(number, event.seconds)
                case "kill_gateway" | "pause_gateway":
                    self._hit_gateway(number, event)
        return hit

    async def _operate(self, members: Members, event: ReplicaFault, hit: list[int]) -> list[int]:
        """The part of an event that takes an operator's commands."""
        match event.fault:
            case "add_replica" | "add_spare_replica":
                return [await self._admit(members, "add", *["--spare"] * (event.fault == "add_spare_replica"))]
            case "replace_replica" if hit:
                await self._admit(members, "replace", old := hit[0])
                self._kill(old)
                self._killed.remove(old)
                del self._configs[old]
            case "snapshot_replica":
                await members.save()
                return list(self._running)
            case "start_replica" if event.disk == "snapshot":
                for number in hit:
                    await self._wait_until_gone(number)
                await asyncio.gather(*(members.restore(self._configs[number]) for number in hit))
        return hit

    async def _admit(self, members: Members, *command: object) -> int:
        number, path = await members.admit(*command)
        self._configs[number], self.peak_bytes[number] = path, 0
        self._data(number).with_name("old").mkdir()
        self._start(number)
        await members.wait()
        return number

    async def faults_over(self) -> None:
        await asyncio.gather(*self._undoing)

    def _named(self, which: Which, leader: int) -> list[int]:
        if which == "all":
            return list(self._configs)
        if which == "follower":
            followers = [number for number in self._configs if number != leader]
            return sorted(followers, key=self._trouble)[:1]
        return [number for number in self._configs if number == (leader if which == "leader" else which)]

    def _trouble(self, number: int) -> tuple[bool, bool]:
        hindered = self._is_paused(number) or self._partitions.cuts[number] > 0 or self._stalls[number] > 0
        return number not in self._running, hindered

    def _is_paused(self, number: int) -> bool:
        return number in self._running and self._pauses[self._running[number].pid] > 0

    def _to_start(self, which: Which) -> list[int]:
        if which == "all":
            return list(self._killed)
        return [number for number in self._killed if number == which] if isinstance(which, int) else self._killed[-1:]

    def _start(self, number: int) -> None:
        with self._log(number).open("ab") as log:
            program = (stall.__name__, str(self._gate(number))) if self._stallable else ("rollcall",)
            arguments = ("server", "--config", self._configs[number])
            self._running[number] = self._janitor.start(*program, *arguments, stdout=log, stderr=log)
        if number in self._killed:
            self._killed.remove(number)

    def _kill(self, number: int) -> None:
        if child := self._running.pop(number, None):
            self._janitor.kill(child)
            self._killed.append(number)
            self._dying[number] = child.pid

    async def _wait_until_gone(self, number: int) -> None:
        """Until then, its processes hold the ports and the lock on the disk."""
        group = self._dying[number]
        if await wait_for(lambda: "" if self._janitor.is_gone(group) else "gone", _DYING_S, every_s=0.005):
            raise DrillFailed(f"the processes of replica {number} are still there {_DYING_S} s after SIGKILL")

    def _swap_disk(self, number: int, disk: Disk) -> None:
        data = self._data(number)
        if disk in ("empty", "old"):
            shutil.rmtree(data, ignore_errors=True)
        if disk == "old":
            shutil.copytree(data.with_name("old"), data)

    def _pause(self, number: int, seconds: float) -> None:
        if not (child := self._running.get(number)):
            return

        def resume() -> None:
            self._pauses[child.pid] -= 1
            if not self._pauses[child.pid] and child.returncode is None:
                signal_group(child.pid, signal.SIGCONT)

        self._pauses[child.pid] += 1
        signal_group(child.pid, signal.SIGSTOP)
        self._later(seconds, resume)

    def _stall(self, number: int, seconds: float) -> None:
        """The fault is the disk's, so it outlasts a restart of the replica."""
        gate = stall.hold(self._gate(number))

        def release() -> None:
            self._stalls[number] -= 1
            gate.close()

        self._stalls[number] += 1
        self._later(seconds, release)

    def _hit_gateway(self, number: int, event: ReplicaFault) -> None:
        def resume() -> None:
            if not self._is_paused(number):
                with contextlib.suppress(psutil.Error):
                    gateway.resume()

        with contextlib.suppress(psutil.Error):
            family = _family(self._running[number].pid) if number in self._running else []
            if gateways := [process for process in family if process.name().startswith("rollcall-gate")]:
                gateway = gateways[event.line % len(gateways)]
                if event.fault == "kill_gateway":
                    gateway.kill()
                else:
                    gateway.suspend()
                    self._later(event.seconds, resume)

    def _later(self, seconds: float, undo: Callable[[], None]) -> None:
        async def wait() -> None:
            await asyncio.sleep(seconds)
            undo()

        self._undoing.append(asyncio.create_task(wait()))

    async def _route_through_proxies(self, number: int, path: Path) -> None:
        server = config.load(path, ServerConfig)
        for other, peer in enumerate(server.peers):
            if other != number:
                log, store = [await self._partitions.proxy(number, other, to) for to in (peer.log, peer.store)]
                server.peers[other] = Peer(log=log, store=store)
        config.save(server, path)

    def _watch_memory(self) -> None:
        """Resident sizes, added up. Pages that a replica's processes share count once for each, so this errs high."""
        while not self._stopped.wait(0.1):
            for number, child in list(self._running.items()):
                with contextlib.suppress(psutil.Error):
                    size = sum(process.memory_info().rss for process in _family(child.pid))
                    self.peak_bytes[number] = max(self.peak_bytes[number], size)

    def _data(self, number: int) -> Path:
        return config.load(self._configs[number], ServerConfig).data

    def _gate(self, number: int) -> Path:
        return self._janitor.scratch / f"disk-{number}.gate"

    def _log(self, number: int) -> Path:
        return self._logs / f"replica-{number}.log"


def _stand_still(pid: int) -> None:
    """SIGSTOP only begins that. A thread first ends its call, which may be to rename or remove a file."""
    signal_group(pid, signal.SIGSTOP)
    deadline = time.monotonic() + _DYING_S
    while time.monotonic() < deadline:
        with contextlib.suppress(psutil.NoSuchProcess):
            if all(is_stopped(process.pid) for process in _family(pid)):
                return
        time.sleep(0.001)
    raise DrillFailed(f"a replica still runs {_DYING_S} s after SIGSTOP")


def _family(pid: int) -> list[psutil.Process]:
    """A process and its children. psutil would read every process on the machine, thousands of agents included."""
    try:
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except OSError:
        return [psutil.Process(pid), *psutil.Process(pid).children()]
    return list(map(psutil.Process, [pid, *map(int, children)]))
