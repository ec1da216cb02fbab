"""The feed of changes to VMs, as the API has it."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from rollcall.model.requests import Request


class FeedQuery(Request, frozen=True, kw_only=True):
    cursor: Annotated[str, Meta(max_length=100)] = ""  # The last page's. Empty: begin with a listing of every VM.
    limit: Annotated[int, Meta(ge=1, le=10_000)] = 1000


class VmAddress(Struct, kw_only=True):
    subnet: str
    ip: str
    port: str
    from_backup: bool = False  # No machine shows it.


class VmChange(Struct, kw_only=True):
    """All that the feed says of one VM at one log position. It replaces the last one for that VM, and may equal it.

    present: by its hosts' last reports, even if they are silent now.
    unknown: no host reports it. It may be moving, or on a silent host. The other fields are the last known, or empty.
    deleted: it has left its last host, and is proven to be on none.
    absent: only the backup has it, and it is proven to be on no host. It was deleted or shelved.
    """

    index: int
    at: float  # Unix time. It orders nothing.
    vm: str
    state: Literal["present", "unknown", "deleted", "absent"]
    project: str = ""
    name: str = ""
    hosts: list[str] = []  # Several while it migrates or is in conflict.
    power: str = ""
    vcpus: int = 0
    ram_mb: int = 0
    addresses: list[VmAddress] = []
    left_at: float = 0  # When its last host reported that it had gone. 0: no host ever reported it, or one still does.


class FeedPage(Struct, kw_only=True):
    changes: list[VmChange]
    cursor: str  # Save it once you have handled these. Any replica takes it.
    more: bool  # Ask again at once.
    listing: bool  # These are part of the listing with which a reader begins. All its pages are of one log position.
