"""The one entry that the log writes for the ledger: who holds a lease, and which of their connections are stale.

It is of kind `member`, and comes each second. Format 1 is a prefix, then MessagePack of `Holders`.
"""

import msgspec

from rollcall.model.protocol.gateway import LEASE_S
from rollcall.model.protocol.log import Dates

RUN_OUT_S = LEASE_S + 0.25  # The margin is for clocks that run at different rates.
UNNAMED = ""  # Stands for every gateway that `Holders.dates` does not name.
_PREFIX = b"leases 1\n"


class Holders(msgspec.Struct, frozen=True, array_like=True):
    at: float  # The Unix time of the latest renewal, or 0.
    names: list[str] | None  # None while a new leader waits to hear from everyone.
    # With these the ledger adds up a silence across elections, each of which would otherwise begin it anew.
    silent_s: dict[str, float] = {}  # Of those that this leader has heard from: at least how long ago.
    elapsed_s: float = 0.0  # It has heard from no other for this long, since its last list or its election.
    # From the log's last list until this leader's election. It counts only against those that were silent in that list:
    # the others may have renewed since without an entry.
    leaderless_s: float = 0.0
    stale: dict[str, list[int]] = {}  # By gateway: the connections whose hosts are unreachable from here on.
    # For the next leader. Dates count from when this list was made, so none is above 0.
    dates: dict[str, Dates] = {}
    clocks: dict[int, float] = {}  # By boot: the least that each replica's clock showed then.


def encode(holders: Holders) -> bytes:
    return _PREFIX + msgspec.msgpack.encode(holders)


def is_list(data: bytes | memoryview) -> bool:
    return data[: len(_PREFIX)] == _PREFIX


def decode(data: bytes) -> Holders | None:
    """None for the log's other business."""
    return msgspec.msgpack.decode(data[len(_PREFIX) :], type=Holders) if is_list(data) else None
