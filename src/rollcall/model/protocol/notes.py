"""What the log tells the ledger of a change of members, for the audit log. The entry is of kind `member`.

Format 1 is a prefix, then MessagePack of `Note`. A new leader may write the last one again.
"""

import msgspec

_PREFIX = b"members 1\n"


class Note(msgspec.Struct, frozen=True, array_like=True):
    configuration: int  # The number of the one that it tells of.
    who: str  # Empty if the cluster did it by itself.
    what: str
    why: str = ""
    at: float = 0  # Unix time.


def encode(note: Note) -> bytes:
    return _PREFIX + msgspec.msgpack.encode(note)


def decode(data: bytes) -> Note | None:
    """None for the log's other business."""
    return msgspec.msgpack.decode(data[len(_PREFIX) :], type=Note) if data[: len(_PREFIX)] == _PREFIX else None
