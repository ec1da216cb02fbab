"""Work for the disk. The driver does jobs in order, and reports each result only once its effect is synced.

Only reading may overtake, while the disk is full. It asks for nothing that is not synced already.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

import msgspec

from rollcall.model.protocol.log import Opaque
from rollcall.replica.log.core.configuration import Configuration, Version
from rollcall.replica.log.core.messages import ColdStart, Override, Record, Snapshot

NO_ROOM, HUNG = "no room", "a sync does not return"


class State(msgspec.Struct, frozen=True):
    cluster: str
    replica: int
    size: int  # How many replicas the cluster began with.
    term: int = 0
    vote: int | None = None
    empty: bool = False  # Stays set across restarts until a rejoin, since half a copy of the log vouches for nothing.
    overrides: tuple[Override, ...] = ()  # Those that this log went through, oldest first.
    changed: Configuration | None = None  # None until the members are first changed.
    # From a restore until it rejoins: the overrides of the log before. No other state has it on disk.
    restored_over: tuple[int, ...] | msgspec.UnsetType = msgspec.UNSET
    cold_starts: tuple[ColdStart, ...] = ()  # The last few, oldest first. Each is saved before its entry.

    @property
    def is_restored(self) -> bool:
        return self.restored_over is not msgspec.UNSET

    @property
    def configuration(self) -> Configuration:
        return self.changed or Configuration.first(self.size)


@dataclass(slots=True)
class Stored:
    """What a replica finds on its disk."""

    state: State
    snapshot: Snapshot | None = None
    entries: list[tuple[int, int]] = field(default_factory=list)  # Stamp and length of each one after the snapshot.
    recorded: Version = (0, 0)  # Of the configuration in the `members_file`.


@dataclass(frozen=True, slots=True)
class Save:
    state: State


@dataclass(frozen=True, slots=True)
class Write:
    """Replaces every entry from `first` on."""

    first: int
    records: list[Record]


@dataclass(frozen=True, slots=True)
class Read:
    """Gives the records."""

    first: int
    last: int


@dataclass(frozen=True, slots=True)
class ReadChunk:
    """Gives the bytes."""

    snapshot: Snapshot
    offset: int
    size: int


@dataclass(frozen=True, slots=True)
class WriteChunk:
    offset: int
    data: Opaque


@dataclass(frozen=True, slots=True)
class Install:
    """Replaces the whole log with the chunks written, if they are this snapshot. Gives whether they were."""

    snapshot: Snapshot


@dataclass(frozen=True, slots=True)
class Verify:
    """Ends only if the snapshot's file is still intact."""

    snapshot: Snapshot


@dataclass(frozen=True, slots=True)
class Trim:
    """Records the newest snapshot, and lets go of entries up to `base` and of older snapshots not `in_use`."""

    snapshot: Snapshot
    base: int
    in_use: list[Snapshot]


@dataclass(frozen=True, slots=True)
class SaveOutside:
    """Writes the `members_file`."""

    configuration: Configuration


@dataclass(frozen=True, slots=True)
class TryOutside:
    """Tries the folder of the `members_file`. Gives "" if it can be written, or else `NO_ROOM` or another reason."""


@dataclass(frozen=True, slots=True)
class Adopt:
    """Takes over the store's file and checksums it. That is slow, so it runs beside the other jobs."""

    index: int
    stamp: int
    path: str


Job = Save | Write | Read | ReadChunk | WriteChunk | Install | Verify | Trim
OutsideJob = SaveOutside | TryOutside
J = TypeVar("J")
Reading = Read | ReadChunk | Verify


@dataclass(frozen=True, slots=True)
class Overtook:
    """The result of a job that was not the first in line."""

    place: int
    result: Any


class Jobs(Generic[J]):
    def __init__(self) -> None:
        self._new: list[J] = []
        self._waiting: deque[Callable[[Any], None] | None] = deque()

    def submit(self, job: J, then: Callable[[Any], None] | None = None) -> None:
        self._new.append(job)
        self._waiting.append(then)

    @property
    def busy(self) -> bool:
        return bool(self._waiting)

    def take(self) -> list[J]:
        jobs, self._new = self._new, []
        return jobs

    def finish(self, results: list[Any]) -> None:
        for result in results:
            place, value = (result.place, result.result) if isinstance(result, Overtook) else (0, result)
            then = self._waiting[place]
            del self._waiting[place]
            if then:
                then(value)


class OutsideJobs(Jobs[OutsideJob]):
    """The `members_file` may be on another file system. Its jobs stand in a line of their own, and hold up no entry."""

    trouble = ""
    _busy_since: float | None = None

    def finish(self, results: list[Any]) -> None:
        self.trouble, self._busy_since = "", None
        super().finish(results)

    def fail(self, reason: str) -> None:
        """The driver keeps trying the same job."""
        self.trouble = reason

    def watch(self, now: float, patience_s: float) -> None:
        if not self.busy or self._busy_since is None:
            self._busy_since = now
        elif now > self._busy_since + patience_s:
            self.trouble = self.trouble or HUNG
