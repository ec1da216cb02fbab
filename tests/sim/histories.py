"""The store's histories. A restore ends one, and begins the next from a copy of any earlier one."""

from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple


class Issue(NamedTuple):
    """When and where an order was committed."""

    at: float
    history: "History"
    era: bytes


@dataclass(eq=False)
class History:
    number: int = 0
    began_at: float = 0.0
    copied_at: float = inf  # When the copy that it began with was made,
    parent: "History | None" = None  # and of which history.
    era: bytes = b""  # The nonce of its last cold start,
    era_began_at: float = 0.0  # and when that was committed.
    log: dict = field(default_factory=dict)
    committed_at: dict = field(default_factory=dict)
    known_lost: bytes | None = None  # The era in which the store last found that it had been rolled back.
    reused: set = field(default_factory=set)  # The request ids for which it has objected to other terms.
    issued: dict = field(default_factory=dict)  # By the id of an order.

    def entry(self, index):
        """A restored store may start from a snapshot, which holds only what its parent had committed."""
        return self.log.get(index) or (self.parent and self.parent.entry(index))

    def commit(self, index, now):
        entry = self.log[index] = self.entry(index)
        self.committed_at[index] = self._first_committed(entry, now)
        if entry.kind == "cold":
            self.era, self.era_began_at = entry.data, self.committed_at[index]
        return entry

    def _first_committed(self, entry, now):
        earlier = self.parent._first_committed(entry, now) if self.parent else now
        return self.committed_at.get(entry.index, earlier) if self.log.get(entry.index) == entry else earlier
