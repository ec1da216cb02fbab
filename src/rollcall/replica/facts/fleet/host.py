"""One record for each name that is, or may be, a host's. All of it is derived from the state.

A rebuild's cost is mostly waiting for memory, so what a report or an answer needs of its host lies in this one place,
and is reached without looking up the name. See journal/one-record-for-a-host.md.
"""

from itertools import islice
from typing import Literal, TypeVar

import msgspec

from rollcall.model.rows import HostRow
from rollcall.replica.facts.fleet.names import Pairs
from rollcall.replica.facts.fleet.state import Source

Fact = tuple[Pairs, str, str]
KnownFrom = Literal["agent", "operator", "backup", "witness"]
T = TypeVar("T")
_NO_ROW = HostRow("")


class Host(msgspec.Struct, eq=False, gc=False):
    # `Topology` writes these.
    name: str
    place: int  # In the roll's arrays.
    sources: list[Source] = []
    expected: bool = False
    row: HostRow = _NO_ROW
    kind: str = ""
    rack: str = ""
    known_from: KnownFrom = "witness"
    reported: bool = False  # By its agent.
    plugged: tuple[str, ...] = ()  # The switches that have a cable to this name now, sorted.
    # `Roll` writes this: whether it was reachable when last taken in.
    answers: bool = False
    # `Cables` writes these: what it last counted for the host.
    facts: tuple[Fact, ...] = ()
    counted_in: str | None = None  # The rack.

    @property
    def source(self) -> str:
        return f"agent:{self.name}" if self.reported else self.known_from


def take_first(waiting: dict[T, None], most: int) -> list[T]:
    """Removes the first `most` keys, and returns them."""
    taken = list(islice(waiting, most))
    if len(taken) == len(waiting):
        waiting.clear()
    else:
        for each in taken:
            del waiting[each]
    return taken
