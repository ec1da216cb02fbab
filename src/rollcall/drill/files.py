"""A site is the simulated machines and agents on one real machine. These are its files, and what they hold."""

import os
import time
from pathlib import Path

import msgspec

from rollcall.drill.events import HostEvent
from rollcall.model import blocks
from rollcall.model.machine import Change
from rollcall.model.signed import Signed
from rollcall.model.tables import Row, Tables


class OldController(msgspec.Struct, frozen=True):
    """What the agents obeyed before the rebuild."""

    generation: int
    signed: Signed


class Layout(msgspec.Struct, frozen=True):
    machines: list[str]  # Host names. Files are named by place in this list, since a name may be any text.
    subnets: list[Row]
    attributes: dict[str, list[str]]  # The further columns of each table in live/.
    gaps_s: dict[str, float] = {}  # By host. See `gaps`.


class Plan(msgspec.Struct, frozen=True):
    layout: Layout
    agents: list[int]  # Each agent's machine.
    processes: list[list[int]]  # The agents of each process.
    events: list[HostEvent]
    gateways: list[str]
    old: OldController
    niceness: int
    parents: int  # Process number N is forked by parent N % parents.

    def host(self, agent: int) -> str:
        return self.layout.machines[self.agents[agent]]


class MachineFiles:
    """A base that never changes, and a journal that both the events and the agent's actuator append to."""

    def __init__(self, folder: Path, number: int) -> None:
        self.base = folder / f"{number}.base"
        self.journal = folder / f"{number}.journal"

    def create(self, rows: Tables) -> None:
        self.base.write_bytes(msgspec.msgpack.encode(blocks.encode(rows)))
        self.journal.touch()

    def read_base(self) -> Tables:
        return blocks.decode(msgspec.msgpack.decode(self.base.read_bytes()))

    def append(self, change: Change) -> None:
        append_line(self.journal, change)

    def size(self) -> int:
        return os.stat(self.journal).st_size

    def quiet_s(self) -> float:
        """Every change is at least this old."""
        return max(time.time() - os.stat(self.journal).st_mtime - 1, 0)

    def read_journal(self, offset: int = 0) -> tuple[list[Change], int]:
        """The changes from `offset` on, and the offset after them."""
        with self.journal.open("rb") as file:
            file.seek(offset)
            data = file.read()
        data = data[: data.rfind(b"\n") + 1]
        return [msgspec.json.decode(line, type=Change) for line in whole_lines(data)], offset + len(data)


class AgentFiles:
    def __init__(self, folder: Path, state: Path) -> None:
        self.credentials = folder / "credentials"
        self.state = state  # The agent's own disk. The others are the drill's records.
        self.commands = folder / "commands"
        self.reports = folder / "reports"
        self.drops = folder / "drops"
        self.log = folder / "log"  # Of its process, if it is the first agent there.
        self.haunting = folder / "haunting"  # This host's rows in the backup, for the zombie.


class SiteFiles:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.machines = root / "machines"
        self.board = root / "board"
        self.progress = root / "progress"
        self.zombie = root / "zombie"
        self.log = root / "parents.log"

    @classmethod
    def create(cls, scratch: Path, disk: Path) -> "SiteFiles":
        """The agents' state goes on `disk`, and all else under `scratch`."""
        files = cls(scratch / "site")
        files.root.mkdir()
        (disk / "agents").mkdir()
        (files.root / "disks").symlink_to(disk / "agents")
        return files

    def machine(self, number: int) -> MachineFiles:
        return MachineFiles(self.machines, number)

    def agent(self, number: int) -> AgentFiles:
        return AgentFiles(self.root / "agents" / str(number), self.root / "disks" / str(number))

    def copy_logs(self, target: Path) -> None:
        """Each process has a log of its own, since thousands of writers to one file would queue for its lock."""
        with target.open("wb") as joined:
            for path in (*self.root.glob(self.log.name), *self.root.glob("agents/*/log")):
                joined.write(path.read_bytes())

    def write_plan(self, plan: Plan) -> None:
        (self.root / "plan").write_bytes(msgspec.msgpack.encode(plan))

    def read_plan(self) -> Plan:
        return msgspec.msgpack.decode((self.root / "plan").read_bytes(), type=Plan)


_END = b"\t\n"  # Compact JSON holds no tab, so this shows that the line is whole.


def append_line(path: Path, record: msgspec.Struct) -> None:
    """One write, so that writers never interleave. The leading newline ends any line that a SIGKILL tore."""
    with open(path, "ab", buffering=0) as file:
        file.write(b"\n" + msgspec.json.encode(record) + _END)


def whole_lines(data: bytes) -> list[bytes]:
    return [line for line in data.splitlines(keepends=True) if line.endswith(_END)]


def read_lines(path: Path) -> list[bytes]:
    return whole_lines(path.read_bytes()) if path.exists() else []
