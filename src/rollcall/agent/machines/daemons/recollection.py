"""What an agent has seen of old daemons and done to them, kept for the next agent in the same boot."""

import contextlib
from pathlib import Path
from typing import NamedTuple

import msgspec

from rollcall.agent.machines import processes

FILE = "daemons-1.json"


class Known(NamedTuple):
    """A process, told from any later one that gets its number."""

    pid: int
    started: int

    @classmethod
    def of(cls, pid: int) -> "Known":
        return cls(pid, processes.started_at(pid))

    def lives(self) -> bool:
        return bool(processes.arguments_of(self.pid)) and processes.started_at(self.pid) == self.started


class KnownWorker(NamedTuple):
    process: Known
    daemon: str
    likeness: str  # It changes if the process turns into something else.


class Life(NamedTuple):
    """A daemon's latest process under something that may start it again."""

    daemon: str
    keeper: Known | str  # An ancestor, or the id of its container.
    process: Known


class _Kept(msgspec.Struct, omit_defaults=True):
    machine: str = ""
    workers: list[KnownWorker] = []
    lives: list[Life] = []
    holds_scripts: bool | None = (
        None  # The last hold told scripts to hold their daemons too. None if that is not known.
    )


class Recollection:
    """Only processes outlast a restart of the agent, so the file is not synced. With no folder there is no file."""

    def __init__(self, folder: Path | None) -> None:
        self._path, self.kept = folder and folder / FILE, _Kept()
        with contextlib.suppress(OSError, msgspec.DecodeError):
            found = msgspec.json.decode(self._path.read_bytes(), type=_Kept) if self._path else None
            if found and found.machine == processes.machine():
                self.kept = msgspec.structs.replace(found, machine="")
        self._saved = msgspec.json.encode(self.kept)

    def save(self) -> None:
        """Writes what has changed. A full disk must not bar a hold, so a failure only leaves it for the next call."""
        if self._path and (text := msgspec.json.encode(self.kept)) != self._saved:
            with contextlib.suppress(OSError):
                fresh = self._path.with_suffix(".new")
                fresh.write_bytes(msgspec.json.encode(msgspec.structs.replace(self.kept, machine=processes.machine())))
                fresh.replace(self._path)
                self._saved = text
