"""What the gateway's state machine asks its driver to do. A *peer* is one agent's TLS connection."""

from dataclasses import dataclass

import msgspec

from rollcall.model.protocol.agent import ToAgent
from rollcall.model.protocol.gateway import FromGateway, Renew


class Tell(msgspec.Struct, frozen=True, gc=False):  # One for each heartbeat, and a dataclass takes ten times as long.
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
    """Renew at this store, beside the one in use. If it confirms that, and is not slow, call `probed`."""

    address: str
    renew: Renew


@dataclass(frozen=True, slots=True)
class Knock:
    """Open a plain TCP connection to this store and close it. If it is accepted or refused, call `knock_answered`."""

    address: str


@dataclass(frozen=True, slots=True)
class Submit:
    """Send this to the store: a `Renew` on one connection, and all else on another."""

    message: FromGateway


Effect = Tell | Limit | Drop | Accept | DialStore | ProbeStore | Knock | Submit
