"""The moments at which roll calls proved things absent."""

import msgspec


class Proof(msgspec.Struct, frozen=True, order=True, array_like=True, gc=False):
    """A moment at which everyone who could hold a kind of thing had answered."""

    round: int = 0  # The last call that they had all answered.
    index: int = 0
    at: float = 0


NO_PROOF = Proof()


class Proofs(msgspec.Struct):
    """What roll calls have proved, kept so that a host which falls silent later does not undo it.

    The rules derive these as the log goes by, and a snapshot saves them. They are no part of `State`.
    """

    tables: dict[str, Proof] = {}  # The last that the whole fleet gave.
    subnets: dict[str, Proof] = {}  # Later ones, from a subnet's own reach.
    sought: tuple[int, int, int] = (0, 0, 0)  # The last occasion on which they were looked for.
    subnets_due: tuple[int, int] = (0, 0)  # The place of the next subnet to look at, and how many are left.
    handed_back: "Proofs | None" = None  # Those of the last incident. They serve only its reports.

    def of(self, table: str) -> Proof:
        return self.tables.get(table, NO_PROOF)


class Evidence(msgspec.Struct):
    proved: int = 0  # The last call that the leader has found every hypervisor to have answered.
    lost: int = 0  # When a rollback was last accepted. The entries that were lost may have undone any proof.
    given_up: int = 0  # When the cloud was last handed back. No proof outlasts that either.
    # By subnet: what has shown its registrar, or its reach, to be false. That lasts for the generation.
    untrusted_registrars: dict[str, str] = {}
    untrusted_reaches: dict[str, str] = {}
