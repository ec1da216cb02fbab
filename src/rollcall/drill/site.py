"""A running site, as its conductor sees it."""

import asyncio
import subprocess
from collections.abc import Collection

import msgspec

from rollcall.drill.board import Board, Field
from rollcall.drill.events import AgentFault
from rollcall.drill.files import Plan, SiteFiles
from rollcall.drill.janitor import Child, Janitor, pipe
from rollcall.drill.waiting import DrillFailed, in_thread, last_lines


class Site:
    def __init__(self, janitor: Janitor, files: SiteFiles, plan: Plan) -> None:
        self.files, self.plan = files, plan
        self.played: dict[int, float] = {}
        self._janitor = janitor
        self._players: list[Child] = []
        board = Board(files.board)
        self._machines = [files.machine(number) for number in range(len(plan.layout.machines))]
        self._agents = [(plan.host(n), self._machines[machine], board[n]) for n, machine in enumerate(plan.agents)]

    async def start(self) -> None:
        """Returns once every agent's process is forked."""
        with self.files.log.open("ab") as log:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": log}
            for number in range(self.plan.parents):
                self._players.append(self._janitor.start("rollcall.drill.player", self.files.root, number, **pipes))
        await self._answers()

    def stop(self) -> None:
        for player in self._players:
            self._janitor.kill(player)
        self._janitor.reap()

    async def play_zero(self) -> None:
        self._tell("zero")
        await self._answers()

    def play(self, origin: float, waited_s: float = 0) -> "asyncio.Task[None]":
        async def finish() -> None:
            for answer in await self._answers():
                for line, at in msgspec.json.decode(answer, type=dict[int, float]).items():
                    self.played[line] = max(at, self.played.get(line, 0))

        self._tell(f"play {origin!r} {waited_s!r}")
        return asyncio.create_task(finish())

    async def hit(self, fault: AgentFault) -> None:
        """One that is no event of the estate."""
        self._tell(f"hit {msgspec.json.encode(fault).decode()}")
        await self._answers()

    def unconnected(self) -> list[str]:
        """Agents that no gateway has spoken to, leaving out those that are cut off."""
        return [host for host, _, numbers in self._agents if not (numbers[Field.CONNECTED] or numbers[Field.CUT])]

    def connected(self) -> int:
        return len({host for host, _, numbers in self._agents if numbers[Field.CONNECTED]})

    def haunted(self, running: Collection[str]) -> list[str]:
        return [
            host
            for host, _, numbers in self._agents
            if host in running and numbers[Field.HAUNT_UNTIL] > numbers[Field.HAUNTED_UNTIL]
        ]

    def unreported(self, among: Collection[str]) -> list[str]:
        """Agents that have not scanned their machine's last change, or whose last report is not acknowledged."""
        return [
            host
            for host, machine, numbers in self._agents
            if host in among and not (numbers[Field.SAVED] and numbers[Field.SCANNED] >= machine.size())
        ]

    def in_session(self, among: Collection[str]) -> bool:
        return all(numbers[Field.IN_SESSION] or host not in among for host, _, numbers in self._agents)

    def agents(self) -> "list[tuple[str, memoryview[float]]]":
        return [(host, numbers) for host, _, numbers in self._agents]

    def changes(self) -> int:
        """Grows whenever any machine changes."""
        return sum(machine.size() for machine in self._machines)

    def _tell(self, step: str) -> None:
        for player in self._players:
            pipe(player.stdin).write(f"{step}\n".encode())
            pipe(player.stdin).flush()

    async def _answers(self) -> list[bytes]:
        if not all(lines := [await in_thread(pipe(player.stdout).readline) for player in self._players]):
            raise DrillFailed("a parent of the agents' processes ended", evidence=last_lines(self.files.log))
        return lines
