"""A replica's processes <-> its log process, over a Unix socket. The log never looks inside an entry.

The store subscribes. Any number of others join: they may propose and ask for read indexes, and get no entries.
"""

from typing import TYPE_CHECKING, Literal

import msgspec

# An entry's bytes inside the log process. Decoding gives a view of the frame: a copy of a large entry would stall it.
if TYPE_CHECKING:
    Opaque = bytes | memoryview
else:
    Opaque = memoryview


class Entry(msgspec.Struct, frozen=True, array_like=True):
    index: int
    term: int
    # lead: a term's first entry; `data` is its random nonce. cold: the same, after a cold start or an override.
    # data: a proposal. member: the log's own business, and the lists of `rollcall_v04.model.protocol.leases`.
    kind: Literal["lead", "cold", "data", "member"]
    data: bytes  # In the store, that of a proposal may be a view.
