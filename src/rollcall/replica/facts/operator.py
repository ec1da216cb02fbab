"""What is stored of the operator's decisions."""

from typing import Literal

import msgspec

from rollcall.model.requests import Rebuild
from rollcall.replica.facts.proofs import Proof


class Release(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An operator's last release of a subnet's reserved addresses."""

    index: int
    proof: Proof  # The last one for its reach, by then.
    round: int = 1 << 62  # The last call that those in its reach who can answer had answered.


class Chore(msgspec.Struct):
    """See `chores`."""

    kind: Literal["grant", "seal", "release", "retire", "check-roster", "roster", "observed-roster"]
    items: list[str]  # Subnets, hosts, the ids of sources, or pieces of a roster.
    next: int = 0
    done: list[str] = []  # Those on which it took effect.
    id: str = ""  # Of the decision that waits for it,
    who: str = ""
    why: str = ""
    racks: list[str] = []  # To be retired with the last slice.
    order: Rebuild | None = None  # It came with a roster, and is carried out with the last slice.
    secret: bytes = b""  # Of the decision's entry.
    observed: bool = False  # The roster is only to be looked at.
