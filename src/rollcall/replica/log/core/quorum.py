"""Which of one set of voters may decide.

Whatever was committed is on a majority's disks. A set may decide if it must hold one of those copies, intact. Its
members answer from memory, so one that cannot write still counts. What they decide must reach a majority's disks too.
"""

from collections.abc import Collection
from enum import IntEnum


class Standing(IntEnum):
    EMPTY = 0  # Its disk was empty or set aside, and it has not rejoined since.
    RESTARTED = 1  # Its disk may be an old copy.
    CURRENT = 2  # It has rejoined during this boot, or has resumed from one that had.


def majority(size: int) -> int:
    return size // 2 + 1


def cold_size(size: int) -> int:
    """How many need their disks. An empty one is known to be bad, and this leaves room for one that is not known."""
    return min(majority(size) + 1, size)


def warm(size: int, members: Collection[Standing]) -> bool:
    return sum(standing is Standing.CURRENT for standing in members) >= majority(size)


def cold(size: int, members: Collection[Standing], rolled_back: int) -> bool:
    """`rolled_back` counts the members that are known to have an old disk.

    Nobody may be absent. It could hold the only copy left of a write whose other holders, a minority, were rolled back.
    """
    if len(members) < size:
        return False
    empty = sum(standing is Standing.EMPTY for standing in members)
    if size - empty - max(0, rolled_back - 1) >= cold_size(size):
        return True
    # With every replica here, waiting can turn up no better copy, and one is intact unless a majority of disks went
    # bad. That is taken on trust only if some replica stayed up, since it can catch the others' disks going back.
    return Standing.CURRENT in members and empty + rolled_back < majority(size)
