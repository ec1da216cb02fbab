"""While no replica answers, a few calls keep asking and the others sleep.

Calls pile up in an outage. If each went on asking every replica, the client would soon have no time left to finish a
handshake, and would stay that way once the replicas were back.
"""

from asyncio import Event
from itertools import islice

SCOUTS = 8


class Outage:
    """Of one kind of call. A call is known by the event that wakes it."""

    def __init__(self) -> None:
        self._scouts: set[Event] = set()
        self._sleepers: dict[Event, None] = {}

    def failed_everywhere(self, call: Event) -> None:
        if len(self._scouts) < SCOUTS:
            self._scouts.add(call)

    def puts_to_sleep(self, call: Event) -> bool:
        if len(self._scouts) < SCOUTS or call in self._scouts:
            self._sleepers.pop(call, None)
            return False
        self._sleepers[call] = None
        return True

    def ended(self, call: Event, answered: bool) -> None:
        self._sleepers.pop(call, None)
        self._scouts.discard(call)
        if answered:
            self._scouts.clear()
        for sleeper in list(islice(self._sleepers, None if answered else SCOUTS - len(self._scouts))):
            del self._sleepers[sleeper]
            sleeper.set()
