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
