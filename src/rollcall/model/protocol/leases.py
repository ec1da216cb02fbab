"""The one entry that the log writes for the ledger: who holds a lease. It is of kind `member`, and comes each second.

Format 1 is a prefix, then MessagePack of `Holders`.
"""

import msgspec

_PREFIX = b"leases 1\n"


class Holders(msgspec.Struct, frozen=True, array_like=True):
    at: float  # The Unix time of the latest renewal, or 0.
    names: list[str] | None  # None while a new leader waits to hear from everyone.


def encode(holders: Holders) -> bytes:
    return _PREFIX + msgspec.msgpack.encode(holders)


def decode(data: bytes) -> Holders | None:
    """None for the log's other business."""
    return msgspec.msgpack.decode(data[len(_PREFIX) :], type=Holders) if data[: len(_PREFIX)] == _PREFIX else None
