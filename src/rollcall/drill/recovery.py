"""Times how long the store takes to be settled again after a replica fault.

A store lists a dead gateway's agents until its lease ends, and an agent can take seconds to notice that its gateway is
paused or cut off. So the store may look settled before the fault has had its effect. A sighting stands only once every
agent has shown that its session outlived the fault, by a lease that cannot have been granted before it.
"""

import asyncio

from rollcall.drill.board import Field
from rollcall.drill.events import ReplicaFault
from rollcall.drill.monitor import Watch
from rollcall.drill.reach import Reach
from rollcall.drill.waiting import Clock
from rollcall.model.protocol.gateway import LEASE_S

Agent = tuple[str, "memoryview[float]"]
_EVERY_S, _AGENTS_AT_FULL_PACE = 0.05, 2000


class Recovery:
    def __init__(self, event: ReplicaFault, at: float, watch: Watch, agents: list[Agent], clock: Clock) -> None:
        """The fault was played between `at` and `watch.since`."""
        self._event, self._at, self._watch, self._clock = event, at, watch, clock
        self._unproved = agents

    @property
    def over(self) -> bool:
        return self._watch.seen is not None and not self._unproved

    async def follow(self, reach: Reach) -> None:
        """Each review goes over the agents, and must leave the conductor time to upload the backup."""
        while self._unproved:
            await asyncio.sleep(_EVERY_S * max(1, len(self._unproved) / _AGENTS_AT_FULL_PACE))
            self.review(reach.at(self._clock.in_script()))

    def review(self, reachable: frozenset[str]) -> None:
        """Withdraws the sighting if an agent has lost its session since, and the monitor then looks again."""
        watch, origin, unproved = self._watch, self._clock.origin, []
        for host, numbers in self._unproved:
            if host not in reachable:
                continue
            # Read in this order, so that a lease is never credited to the session before its own.
            proved = numbers[Field.LEASED_UNTIL] - origin > watch.since + LEASE_S
            in_session = numbers[Field.IN_SESSION]
            if watch.seen is not None and (not in_session or numbers[Field.SESSION_SINCE] - origin > watch.seen):
                watch.seen = None
            if not (proved and in_session):
                unproved.append((host, numbers))
        self._unproved = unproved

    def timing(self) -> dict[str, object]:
        again = round(self._watch.seen - self._at, 3) if self._watch.seen is not None and self.over else None
        return {"at": round(self._at, 3), "fault": self._event.fault, "settled_again_after_s": again}
