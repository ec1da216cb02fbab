"""Replays the log of 0.5.0, and fills in what that release did not store.

Today's code reads its files. But it records more of each entry, so the result depends on where the snapshot was taken.
"""

from io import BytesIO
from typing import BinaryIO, Literal

from rollcall.model.protocol import log
from rollcall.replica.control.follow import follow
from rollcall.replica.facts.facts import Effects
from rollcall.replica.facts.requests.state import ERA_ENDED, Phase
from rollcall.replica.facts.state import State
from rollcall.replica.formats import snapshot
from rollcall.replica.rules.world import World


class Replay:
    def __init__(self, start: BinaryIO | None = None) -> None:
        self._world = snapshot.read(start) if start else World()
        self._tail: list[log.Entry] = []  # Since the last data. One may be the upgrade's cold start.
        self.index = self._world.state.index
        _fill_last_generation(self._world.state)

    def apply(self, index: int, term: int, kind: Literal["lead", "cold", "data", "member"], data: bytes) -> None:
        self._tail.append(log.Entry(index, term, kind, bytes(data)))
        self.index = index
        if kind == "data":
            self._catch_up()

    def _catch_up(self) -> None:
        for entry in self._tail:
            follow(self._world, entry)
            self._world.effects = Effects()
        self._tail.clear()

    def result(self) -> bytes:
        """A snapshot of today's format."""
        for job in self._world.state.requests.jobs.values():
            if job.phase is Phase.ORDERED and job.had_leave:  # Its agent keeps no record of a create that it has begun.
                job.enter(Phase.UNCERTAIN, ERA_ENDED)
        self._catch_up()
        snapshot.write(self._world, file := BytesIO())
        return file.getvalue()


def _fill_last_generation(state: State) -> None:
    """With the highest that it can have been."""
    if state.evidence.given_up:
        epoch = state.epoch
        epoch.last_generation = epoch.generation - 1 if epoch.signed else epoch.highest_generation
