"""How many calls of one kind have requests out, and how many of those requests may be copies.

A call that waits for its turn sends nothing and times nothing, so a backlog cannot add to the load that caused it.
"""

import threading
from collections import OrderedDict
from collections.abc import Callable

# Requests out at one replica. Each needs a connection, so with no bound a short stall would set off enough handshakes
# to cause the next. Writes take long, and have their own so as not to hold reads up.
AT_ONCE = {"point": 32, "GET": 64, "POST": 512, "PUT": 32}
MOST_WAITING = 20_000
OLDEST_EVERY = 4
ANSWERS_PER_COPY, MOST_COPIES_SAVED = 20, 10


class Turns:
    """Most turns go to the newest call, so that a backlog does not delay the calls that come after it. The others go to
    the oldest, so that none starves. Safe to share between threads."""

    def __init__(self, most: Callable[[], int]) -> None:
        self._most, self._lock = most, threading.Lock()
        self._holders: set[object] = set()
        self._waiting: OrderedDict[object, Callable[[], None]] = OrderedDict()
        self._passed_on = 0
        self._credit = ANSWERS_PER_COPY * MOST_COPIES_SAVED

    @property
    def is_full(self) -> bool:
        return len(self._waiting) >= MOST_WAITING

    def take(self, call: object, wake: Callable[[], None]) -> bool:
        """Whether the call has its turn. If not, it is woken when it has."""
        with self._lock:
            if call in self._holders or (not self._waiting and len(self._holders) < self._most()):
                self._holders.add(call)
                return True
            self._waiting[call] = wake
            return False

    def leave(self, call: object) -> None:
        """Gives up its turn, or its place in the queue."""
        with self._lock:
            self._waiting.pop(call, None)
            self._holders.discard(call)
            while self._waiting and len(self._holders) < self._most():
                self._passed_on += 1
                following, wake = self._waiting.popitem(last=self._passed_on % OLDEST_EVERY > 0)
                self._holders.add(following)
                wake()

    def answered(self) -> None:
        with self._lock:
            self._credit = min(self._credit + 1, ANSWERS_PER_COPY * MOST_COPIES_SAVED)

    def take_copy(self) -> bool:
        """Whether a call may go to a further replica although one that has it is answering others."""
        with self._lock:
            allowed = self._credit >= ANSWERS_PER_COPY
            self._credit -= ANSWERS_PER_COPY * allowed
            return allowed
