"""A few numbers per agent, in memory that a site's processes share.

A fault written here holds at once, however long the agent's process waits for a core.
"""

import mmap
from enum import IntEnum
from pathlib import Path


class Field(IntEnum):
    # Written by the player of events.
    CUT = 0
    SLOW = 1  # Seconds.
    BLIND = 2
    HAUNT_UNTIL = 3  # On the monotonic clock.
    # Written by the agent's process.
    HAUNTED_UNTIL = 4  # The last HAUNT_UNTIL that it has seen through.
    CONNECTED = 5  # A gateway has spoken to this process.
    SCANNED = 6  # Bytes of the machine's journal that its scans have covered.
    SAVED = 7  # Its session's latest report is acknowledged.
    IN_SESSION = 8  # A report was acknowledged on the connection that it has now.
    SESSION_SINCE = 9  # When that last became so, on the monotonic clock.
    LEASED_UNTIL = 10  # The end of its latest lease, on the same clock.
    # When each first happened, on the same clock.
    WELCOMED = 11
    REPORTED = 12
    ACKNOWLEDGED = 13
    CALLED = 14
    # The machine's old management daemon, in a hand-back.
    DAEMON = 15
    HARMFUL = 16  # It stops a VM when it is next released.


class Daemon(IntEnum):
    NONE = 0
    RUNNING = 1
    HELD = 2


class Board:
    def __init__(self, path: Path) -> None:
        with path.open("r+b") as file:
            self._numbers = memoryview(mmap.mmap(file.fileno(), 0)).cast("d")

    @staticmethod
    def create(path: Path, agents: int) -> None:
        path.write_bytes(bytes(8 * len(Field) * max(agents, 1)))

    def __getitem__(self, agent: int) -> "memoryview[float]":
        """The agent's numbers, indexed by `Field`."""
        return self._numbers[agent * len(Field) : (agent + 1) * len(Field)]
