"""What is stored of the rebuild's order, and of who may take part in it."""

import msgspec

from rollcall.model.signed import Signed


class Epoch(msgspec.Struct):
    ordered: bool = False  # A rebuild or an observation.
    signed: Signed | None = None  # The operator's signature on the generation. None: only observing.
    generation: int = 0
    last_generation: int = 0  # That was given up at a hand-back.
    highest_generation: int = 0  # That the backup or any agent has told of. The next one must be above it.
    has_settled: bool = False  # Every agent that could answer has done so, once in this generation.
    secret: bytes = b""  # See `gateway.core.receipts`. Empty until there is a generation.
    revoked: set[str] = set()  # Serial numbers of certificates.
    revocations: list[Signed] = []  # Those that the operator signed, and changes of members that a new key has.
    first_generation: int = 0  # That this store has ordered, as far as it knows.
    strangers_generation: int = 0  # The highest that agents remember, and that another store or history has ordered.

    def hear_of(self, generation: int) -> None:
        """Notes a generation that somebody remembers."""
        if generation > self.highest_generation or generation < self.first_generation:
            self.strangers_generation = max(self.strangers_generation, generation)
        self.highest_generation = max(self.highest_generation, generation)
