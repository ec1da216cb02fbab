"""The moments at which roll calls proved things absent."""

import msgspec


class Proof(msgspec.Struct, frozen=True, order=True, array_like=True, gc=False):
    """A moment at which everyone who could hold a kind of thing had answered."""

    round: int = 0  # The last call that they had all answered.
    index: int = 0
    at: float = 0


NO_PROOF = Proof()


class Evidence(msgspec.Struct):
    """What roll calls have proved, kept so that a host which falls silent later does not undo it."""

    proofs: dict[str, Proof] = {}  # By table: the last that the whole fleet gave.
    subnet_proofs: dict[str, Proof] = {}  # Later ones, from a subnet's own reach.
    proofs_sought: tuple[int, int, int] = (0, 0, 0)  # The last occasion on which they were looked for.
    subnets_due: tuple[int, int] = (0, 0)  # The place of the next subnet to look at, and how many are left.
    # By subnet: what has shown its registrar, or its reach, to be false. That lasts for the generation.
    untrusted_registrars: dict[str, str] = {}
    untrusted_reaches: dict[str, str] = {}
