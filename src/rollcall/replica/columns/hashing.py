"""The ledger's 64-bit hash of a string. No file holds one, so the function is free to change."""

from collections.abc import Sequence, Set
from itertools import chain
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rollcall.model.tables import Key
from rollcall.replica.columns.column import Hashes, Numbers
from rollcall.replica.native import Errand, hash_bytes

_ODD = 0x9E3779B97F4A7C15
_MASK = (1 << 64) - 1
_WORTH_A_SIEVE, _WORTH_A_KERNEL = 256, 8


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


def hash_keys(keys: Sequence[Key]) -> Hashes:
    """`hash_texts` of each. They must be of one length."""
    text, width = "\0".join([*chain.from_iterable(keys), ""]).encode(errors="replace"), len(keys[0]) if keys else 0
    if len(keys) < _WORTH_A_KERNEL or text.count(0) != width * len(keys):  # Or a text holds NUL.
        return np.fromiter(map(hash_texts, keys), np.uint64, len(keys))
    offsets = np.append(0, np.flatnonzero((pool := np.frombuffer(text, np.uint8)) == 0) + 1)
    codes, hashes, errand = np.arange(len(offsets), dtype=np.uint32), np.empty(len(keys), np.uint64), Errand()
    for place in range(width):
        errand.add("mix_hashes", len(keys), pool, offsets, codes[place:], width, hashes, not place)
    errand.perform()
    return hashes


def followed_by(firsts: Hashes, seconds: Hashes) -> Hashes:
    """Returns the hashes of keys of two texts, from those of the texts."""
    return firsts * np.uint64(_ODD) + seconds


def mix(hashes: Hashes, *traits: NDArray[Any]) -> Hashes:
    """Stirs each of these numbers into its hash, in place."""
    for trait in traits:
        hashes ^= hashes >> np.uint64(29)
        hashes *= np.uint64(_ODD)
        hashes += trait.astype(np.uint64)
    return hashes


def among(hashes: Hashes, few: Set[int]) -> Numbers:
    """The places of `hashes` that are in `few`. A sieve on the top bits leaves Python little to look at."""
    if len(hashes) < _WORTH_A_SIEVE:
        return np.array([place for place, hashed in enumerate(hashes.tolist()) if hashed in few], np.int64)
    sieve = np.zeros(1 << 16, np.bool_)
    sieve[np.fromiter(few, np.uint64, len(few)).view(np.uint16)[3::4]] = True
    likely = np.flatnonzero(sieve[hashes.view(np.uint16)[3::4]])
    return likely[[hashed in few for hashed in hashes[likely].tolist()]] if len(likely) else likely


BLANK = hash_text("")
