"""One process of a site: production agents, each with a simulated machine below it and a faulty network above."""

import asyncio
import contextlib
import math
import os
import signal
import ssl
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from rollcall.agent.driver import Agent, Route, Savers
from rollcall.common.config import AgentConfig
from rollcall.drill import sizing
from rollcall.drill.board import Board, Daemon, Field
from rollcall.drill.files import MachineFiles, Plan, SiteFiles
from rollcall.drill.machine import Machine, Subnets, effect
from rollcall.drill.recorder import Recorder
from rollcall.drill.zombie import Zombie, lair
from rollcall.model.machine import ActionFailed, Blind, Scan
from rollcall.model.made_up import attribute
from rollcall.model.signed import ON_DAEMONS, Action
from rollcall.model.tables import Tables, make_row, row_fields

DAEMON = "old-daemon"
WAKE = signal.SIGUSR1  # The board has changed.


@dataclass(frozen=True)
class Shared:
    """Built once in the parent, and inherited by every process."""

    files: SiteFiles
    plan: Plan
    board: Board
    subnets: Subnets
    zombie_tls: ssl.SSLContext
    zombie_port: int


class SimulatedHost:
    """The collector and the actuator."""

    blocking = False

    def __init__(
        self, host: str, files: MachineFiles, subnets: Subnets, numbers: "memoryview[float]", gap_s: float = 0
    ) -> None:
        self._gap_s = gap_s
        self.machine = Machine(host, rows := files.read_base(), subnets)
        self._cannot = [action for row in rows.get("hosts", ()) for action in attribute(row, "cannot").split()]
        self._files, self._numbers = files, numbers
        self._journal = os.open(files.journal, os.O_RDONLY)
        self._offset = 0
        self._daemon = 0.0  # As last scanned.
        self._needs_whole = True

    def stale(self) -> bool:
        self._needs_whole |= self._daemon != self._numbers[Field.DAEMON]
        return self._needs_whole or bool(self._numbers[Field.BLIND]) or self._has_changed()

    def scan(self) -> Scan:
        if self._numbers[Field.BLIND]:
            self._needs_whole = True
            raise Blind("the simulated machine does not answer")
        changes = []
        if self._has_changed():
            entries, self._offset = self._files.read_journal(self._offset)
            age_s = self._files.quiet_s()
            changes = [replace(self.machine.apply(entry), age_s=age_s) for entry in entries]
        was, self._daemon = self._daemon, self._numbers[Field.DAEMON]
        whole = self.machine.whole() if self._needs_whole or was != self._daemon else None
        if whole and self._daemon == Daemon.HELD:
            whole["hosts"] = [make_row("hosts", row_fields("hosts", row) | {"held": DAEMON}) for row in whole["hosts"]]
        self._needs_whole = False
        self._numbers[Field.SCANNED] = self._offset
        changes = [change for change in changes if change.removed or change.added]
        legacy = [DAEMON] if self._daemon == Daemon.RUNNING else []
        return Scan(whole, changes, legacy=legacy, gap_s=self._gap_s, recalls_s=math.inf)

    def act(self, action: Action, rows: Tables) -> None:
        if self._numbers[Field.BLIND]:
            raise ActionFailed("the simulated machine does not answer")
        if action in self._cannot:
            raise ActionFailed(f"the simulated machine cannot {action}")
        self._files.append(effect(action, rows))
        if action in ON_DAEMONS and self._daemon:
            self._numbers[Field.DAEMON] = Daemon.HELD if action == "hold" else Daemon.RUNNING
        if action == "restart" and self._numbers[Field.HARMFUL]:
            running = [row for row in self.machine.own_rows()["vms"] if row_fields("vms", row)["power"] == "running"]
            self._files.append(effect("stop", {"vms": running[:1]}))
            self._numbers[Field.HARMFUL] = False

    def _has_changed(self) -> bool:
        return os.lseek(self._journal, 0, os.SEEK_END) > self._offset


class FaultyRoute(Route):
    """A cut holds everything, closes included, as TCP would until the path returns. Slowness delays what is sent."""

    def __init__(self, numbers: "memoryview[float]") -> None:
        self._numbers = numbers
        self._outbound: deque[tuple[float, Callable[[], None]]] = deque()
        self._inbound: deque[Callable[[], None]] = deque()
        self._woken = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None

    async def dialling(self) -> None:
        while self._numbers[Field.CUT]:
            self._woken.clear()
            await self._woken.wait()

    def outbound(self, deliver: Callable[[], None]) -> None:
        if self._outbound or self._numbers[Field.CUT] or self._numbers[Field.SLOW]:
            self._outbound.append((time.monotonic(), deliver))
            self._send_due()
        else:
            deliver()

    def inbound(self, deliver: Callable[[], None]) -> None:
        if self._inbound or self._numbers[Field.CUT]:
            self._inbound.append(deliver)
        else:
            deliver()

    def wake(self) -> None:
        self._woken.set()
        self._send_due()
        while self._inbound and not self._numbers[Field.CUT]:
            self._inbound.popleft()()

    def _send_due(self) -> None:
        if self._timer:
            self._timer.cancel()
        while self._outbound and not self._numbers[Field.CUT]:
            wait = self._outbound[0][0] + self._numbers[Field.SLOW] - time.monotonic()
            if wait > 0:
                self._timer = asyncio.get_running_loop().call_later(wait + 0.001, self._send_due)
                return
            self._outbound.popleft()[1]()


class Resident:
    def __init__(self, shared: Shared, number: int, savers: Savers) -> None:
        plan, files = shared.plan, shared.files.agent(number)
        machine = plan.agents[number]
        host = plan.host(number)
        self._numbers = shared.board[number]
        self._route = FaultyRoute(self._numbers)
        gap_s = plan.layout.gaps_s.get(host, 0)
        simulated = SimulatedHost(host, shared.files.machine(machine), shared.subnets, self._numbers, gap_s)
        config = AgentConfig(host=host, gateways=plan.gateways, credentials=files.credentials, state=files.state)
        recorder = Recorder(files, self._numbers)
        self.agent = Agent(config, simulated, simulated, observer=recorder, route=self._route, savers=savers)
        address = lair(number, shared.zombie_port)
        self._raise_zombie = partial(Zombie, plan.old, files, simulated.machine, shared.zombie_tls, address)
        self._haunting: asyncio.Task[None] | None = None

    def wake(self) -> None:
        self._route.wake()
        if self._numbers[Field.HAUNT_UNTIL] > self._numbers[Field.HAUNTED_UNTIL] and not self._haunting:
            self._haunting = asyncio.create_task(self._haunt())

    async def _haunt(self) -> None:
        until = self._numbers[Field.HAUNT_UNTIL]
        await self._raise_zombie().haunt(self.agent, until)
        self._numbers[Field.HAUNTED_UNTIL] = until
        self._haunting = None
        self.wake()


def _weigh_as_one(parents: int) -> None:
    """Linux may share the cores out by session, and then niceness counts only within one. Each parent leads a session,
    so several of them would outweigh the replicas. A step of niceness is a factor of 1.25."""
    if parents > 1:
        with contextlib.suppress(OSError):
            Path("/proc/self/autogroup").write_text(str(min(round(math.log(parents, 1.25)), 19)))


async def live(shared: Shared, numbers: list[int]) -> None:
    _weigh_as_one(shared.plan.parents)
    residents, savers = [], Savers(sizing.savers(len(numbers)))
    for number in numbers:
        residents.append(Resident(shared, number, savers))
        residents[-1].agent.start()
        await asyncio.sleep(0)

    def wake() -> None:
        for resident in residents:
            resident.wake()

    asyncio.get_running_loop().add_signal_handler(WAKE, wake)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [WAKE])
    wake()
    await asyncio.gather(*(resident.agent.wait() for resident in residents))
