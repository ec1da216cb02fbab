"""Applies a log as 0.4.0 would have."""

from io import BytesIO
from typing import BinaryIO, Literal

from rollcall_v04.from_v03 import Migration
from rollcall_v04.ledger import snapshot
from rollcall_v04.ledger.apply import apply
from rollcall_v04.ledger.world import Effects, World
from rollcall_v04.model.protocol import log


class Replay:
    """It begins with a snapshot of format 1 to 4, or else with the log's first entry."""

    def __init__(self, start: BinaryIO | None = None) -> None:
        self._earlier = Migration()
        self._world = snapshot.read(start) if start and not self._earlier.takes_snapshot(start) else World()

    @property
    def index(self) -> int:
        return self._earlier.index or self._world.state.index

    def apply(self, index: int, term: int, kind: Literal["lead", "cold", "data", "member"], data: bytes) -> None:
        """The log's next entry. Data must be of format 1 or 2."""
        entry = log.Entry(index, term, kind, data)
        if not self._earlier.takes_entry(entry):
            self._world = self._earlier.finish() or self._world
            apply(self._world, entry)
            self._world.effects = Effects()

    def result(self) -> bytes:
        """A snapshot of format 4, as of the last entry."""
        file = BytesIO()
        snapshot.write(self._earlier.finish() or self._world, file)
        return file.getvalue()
