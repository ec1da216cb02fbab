"""What the gateway's state machine asks its driver to do. A *peer* is one agent's TLS connection."""

from dataclasses import dataclass

from rollcall.protocol.agent import ToAgent
from rollcall.protocol.gateway import FromGateway


@dataclass(frozen=True, slots=True)
class Tell:
    peer: int
    message: ToAgent


@dataclass(frozen=True, slots=True)
class Limit:
    """The largest frame to accept from this peer from now on. It starts at `SLOT_BYTES`."""

    peer: int
    max_bytes: int


@dataclass(frozen=True, slots=True)
class Drop:
    """Close the peer's connection, and tell the state machine nothing more about it."""

    peer: int
    reason: str


@dataclass(frozen=True, slots=True)
class Accept:
    """Start or stop taking new agents. Those refused try another gateway."""

    open: bool


@dataclass(frozen=True, slots=True)
class DialStore:
    """Close any connection or dial to a store, then dial this one. Answer with `store_connected` or `store_lost`."""

    address: str
    reason: str


@dataclass(frozen=True, slots=True)
class ProbeStore:
    """Shake hands with this store and hang up, leaving the current connection alone. If it works, call `probed`."""

    address: str


@dataclass(frozen=True, slots=True)
class Knock:
    """Open a plain TCP connection to this store and close it. If it is accepted or refused, call `knock_answered`."""

    address: str


@dataclass(frozen=True, slots=True)
class Submit:
    """Send this to the store."""

    message: FromGateway


Effect = Tell | Limit | Drop | Accept | DialStore | ProbeStore | Knock | Submit
