"""An agent that remembers more than the store stops all provisioning, so it must be able to show what it remembers.

Each position that an agent is told carries a receipt, made with a secret that only the store and its gateways have.
A store's copy has the same secret, and so knows a receipt from the history that it has lost. A receipt names its
generation, so it is of no use once the operator has advanced the epoch.
"""

import hmac
from functools import lru_cache

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from rollcall.model.protocol.agent import Declined, Position
from rollcall.model.signed import past_generation

RECEIPT_BYTES = 16


@lru_cache(16)  # Every agent is told the same few.
def with_receipt(position: Position, generation: int, secret: bytes) -> Position:
    if not secret:
        return position
    text = b"%d %d %b" % (generation, position.index, position.nonce)
    return Position(position.index, position.nonce, hmac.digest(secret, text, "sha256")[:RECEIPT_BYTES])


def shows_lost_position(declined: Declined, index: int, nonce: bytes, secret: bytes) -> bool:
    """`nonce` is what the store's own history has at `index`."""
    shown = declined.position
    if not secret or shown.index != index or shown.nonce == nonce:
        return False
    return hmac.compare_digest(shown.receipt, with_receipt(shown, declined.generation, secret).receipt)


def shows_later_generation(
    declined: Declined, current: int, operator: Ed25519PublicKey, ended: list[Ed25519PublicKey]
) -> bool:
    shown = past_generation(declined.signed, operator, ended)
    return bool(shown and shown.number > current)
