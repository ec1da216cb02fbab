"""What the log has sent and the store has yet to apply, entry by entry.

Entries come as soon as they are committed, so that their rows can be indexed. They are applied once they are released.
"""

from collections import deque
from collections.abc import Iterator

from rollcall.model.protocol import log


class Inbox:
    def __init__(self) -> None:
        self._waiting: deque[log.Committed | log.Restore] = deque()
        self.released = 0

    def __iter__(self) -> Iterator[log.Committed | log.Restore]:
        return iter(self._waiting)

    def __len__(self) -> int:
        return len(self._waiting)

    @property
    def due(self) -> bool:
        if not self._waiting:
            return False
        first = self._waiting[0]
        return isinstance(first, log.Restore) or first.entries[0].index <= self.released

    def put(self, message: log.Committed | log.Restore | log.Released) -> None:
        if isinstance(message, log.Committed):
            self._waiting += (log.Committed([entry]) for entry in message.entries)
            return
        self.released = max(self.released, message.index)
        if isinstance(message, log.Restore):
            self._waiting.append(message)

    def take(self) -> log.Committed | log.Restore:
        return self._waiting.popleft()
