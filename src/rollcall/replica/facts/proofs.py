"""The moments at which roll calls proved things absent."""

import msgspec


class Proof(msgspec.Struct, frozen=True, order=True, array_like=True, gc=False):
    """A moment at which everyone who could hold a kind of thing had answered."""

    round: int = 0  # The last call that they had all answered.
    index: int = 0
    at: float = 0


NO_PROOF = Proof()
