"""What is stored of the history that may be lost.

When all replicas start at once, every disk may be an old copy. The store does not try to tell that from a power cut.
Each such cold start begins an *era*, with a random name, so no two histories have one era in common.
"""

import msgspec

BY_AN_OPERATOR = "*"  # In place of a host in `rolled_back`.


class Suspension(msgspec.Struct):
    """What counts again once enough agents have vouched. See `suspension`."""

    witnesses: dict[str, int]  # By host: the position that it remembers must be before this.
    needed: int
    vouched: set[str] = set()
    attested: set[str] = set()
    of_the_list: bool = False


class Gaps(msgspec.Struct):
    era: str = ""
    cold: int = 0  # Where it began.
    may_hide_grants: bool = False  # The rebuild was ordered before that, so a lost history may have made VMs.
    rolled_back: str = ""  # The host that remembers a later history, until the epoch is advanced.
    unvouched: set[int] = set()  # Sources that were reachable before the era, and for which provisions still wait.
    suspension: Suspension | None = None
    list_in_doubt: bool = False  # The list of hosts rests on a roster or a retirement that is suspended.
    retired_in_doubt: bool = False  # On a retirement, for which no cables make up.
    returned: dict[str, int] = {}  # Hosts that were said to be off, gone or not to exist: when each came back.
    last_return: int = 0
    # Where each era since the rebuild ended, and under "" the rebuild's own. Only there can a lost history branch off.
    ended: dict[str, int] = {}
