"""The ledger's 64-bit hash of a string. No file holds one, so the function is free to change."""

from collections.abc import Set

import numpy as np

from rollcall_v04.v03.ledger.column import Hashes, Numbers
from rollcall_v04.v03.model.tables import Key
from rollcall_v04.v03.native import hash_bytes

_ODD = 0x9E3779B97F4A7C15
_MASK = (1 << 64) - 1
_WORTH_A_SIEVE = 256


def hash_text(text: str) -> int:
    data = text.encode(errors="replace")
    hashed: int = hash_bytes(data, len(data))
    return hashed


def hash_texts(texts: Key) -> int:
    """What `Columns.hashes` gives for these columns of a row."""
    hashed = 0
    for text in texts:
        hashed = hashed * _ODD + hash_text(text) & _MASK
    return hashed


def among(hashes: Hashes, few: Set[int]) -> Numbers:
    """The places of `hashes` that are in `few`. A sieve on the top bits leaves Python little to look at."""
    if len(hashes) < _WORTH_A_SIEVE:
        return np.array([place for place, hashed in enumerate(hashes.tolist()) if hashed in few], np.int64)
    sieve = np.zeros(1 << 16, np.bool_)
    sieve[np.fromiter(few, np.uint64, len(few)).view(np.uint16)[3::4]] = True
    likely = np.flatnonzero(sieve[hashes.view(np.uint16)[3::4]])
    return likely[[hashed in few for hashed in hashes[likely].tolist()]] if len(likely) else likely


BLANK = hash_text("")
