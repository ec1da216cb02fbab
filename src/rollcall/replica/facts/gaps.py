"""What is stored of the stretches of history that may be lost.

When all replicas start at once, every disk may be an old copy. The store cannot tell that from a power cut: only an
agent that remembers a later position can. Each index here is that of such a cold start.
"""

import msgspec

BY_AN_OPERATOR = "*"  # In place of a host in `rolled_back`.


class Gaps(msgspec.Struct):
    cold: int = 0  # The last one.
    cold_before_advance: int = 0  # The last one that an advance of the epoch followed, as it does a restore.
    # The same, leaving out advances by which every agent had vouched. None: there was no such advance.
    cold_in_doubt: int | None = None
    cold_before_loss: int = 0  # The last one after which the store proved to be rolled back.
    rolled_back: str = ""  # The host that has proved so, until the epoch is advanced.
    unvouched: set[int] = set()  # Sources that were reachable before the last one, and for which provisions still wait.
    never_heard: dict[str, int] = {}  # Hosts that had not reported by one after the order, each with the first such.
    added_before_loss: list[str] = []  # The subnets that an operator had added by `cold_before_advance`'s advance.
