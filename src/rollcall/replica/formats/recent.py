"""Replays the log of 0.5.0 or a later release, and fills in what that release did not store.

Today's code reads its files. It may record more of each entry, so the result depends on where the snapshot was taken.
"""

from io import BytesIO
from typing import BinaryIO, Literal

from rollcall.model.protocol import log
from rollcall.replica.control.follow import follow
from rollcall.replica.facts.facts import Effects
from rollcall.replica.facts.history import losses
from rollcall.replica.facts.requests.state import ERA_ENDED, Phase
from rollcall.replica.facts.state import State
from rollcall.replica.formats import snapshot
from rollcall.replica.rules.world import World

FORMAT_OF_0_5 = 3


class Replay:
    """The state of the release that wrote entries in `entry_format`, from its snapshot or from nothing."""

    def __init__(self, entry_format: int, start: BinaryIO | None = None) -> None:
        self.entry_format = entry_format
        self._world = snapshot.read(start) if start else World()
        self._tail: list[log.Entry] = []  # Since the last data. One may be the upgrade's cold start.
        self.index = self._world.state.index
        if entry_format == FORMAT_OF_0_5:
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
        """Returns a snapshot of today's format."""
        if self.entry_format == FORMAT_OF_0_5:
            _doubt_begun_creates(self._world.state)
        self._catch_up()
        losses.note_upgrade(self._world.state, self.entry_format)
        snapshot.write(self._world, file := BytesIO())
        return file.getvalue()


def _doubt_begun_creates(state: State) -> None:
    """Makes each create that had leave uncertain, since an agent of 0.5.0 keeps no record of having begun one."""
    for job in state.requests.jobs.values():
        if job.phase is Phase.ORDERED and job.had_leave:
            job.enter(Phase.UNCERTAIN, ERA_ENDED)


def _fill_last_generation(state: State) -> None:
    """Sets the last generation, which 0.5.0 did not store, to the highest that it can have been."""
    if state.evidence.given_up:
        epoch = state.epoch
        epoch.last_generation = epoch.generation - 1 if epoch.signed else epoch.highest_generation
