"""Work for the disk. The driver does jobs in order, and reports each result only once its effect is synced.

Only reading may overtake, while the disk is full. It asks for nothing that is not synced already.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import msgspec

from rollcall.model.protocol.log import Opaque
from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.core.messages import Override, Record, Snapshot

NO_ROOM = "no room"


class State(msgspec.Struct, frozen=True):
    cluster: str
    replica: int
    size: int  # How many replicas the cluster began with.
    term: int = 0
    vote: int | None = None
    empty: bool = False  # Stays set across restarts until a rejoin, since half a copy of the log vouches for nothing.
    overrides: tuple[Override, ...] = ()  # Those that this log went through, oldest first.
    changed: Configuration | None = None  # None until the members are first changed.

    @property
    def configuration(self) -> Configuration:
        return self.changed or Configuration.first(self.size)


@dataclass(slots=True)
class Stored:
    """What a replica finds on its disk."""

    state: State
    snapshot: Snapshot | None = None
    entries: list[tuple[int, int]] = field(default_factory=list)  # Stamp and length of each one after the snapshot.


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
class TryOutside:
    """Tries the folder of the `members_file`. Gives "" if it can be written, or else `NO_ROOM` or another reason."""


@dataclass(frozen=True, slots=True)
class Adopt:
    """Takes over the store's file and checksums it. That is slow, so it runs beside the other jobs."""

    index: int
    stamp: int
    path: str


Job = Save | Write | Read | ReadChunk | WriteChunk | Install | Verify | Trim | TryOutside
Reading = Read | ReadChunk | Verify


@dataclass(frozen=True, slots=True)
class Overtook:
    """The result of a job that was not the first in line."""

    place: int
    result: Any


class Jobs:
    def __init__(self) -> None:
        self._new: list[Job] = []
        self._waiting: deque[Callable[[Any], None] | None] = deque()

    def submit(self, job: Job, then: Callable[[Any], None] | None = None) -> None:
        self._new.append(job)
        self._waiting.append(then)

    @property
    def busy(self) -> bool:
        return bool(self._waiting)

    def take(self) -> list[Job]:
        jobs, self._new = self._new, []
        return jobs

    def finish(self, results: list[Any]) -> None:
        for result in results:
            place, value = (result.place, result.result) if isinstance(result, Overtook) else (0, result)
            then = self._waiting[place]
            del self._waiting[place]
            if then:
                then(value)
