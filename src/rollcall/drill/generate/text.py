"""Whole columns of ids and addresses as text, each a pure function of its index."""

from functools import cache
from ipaddress import IPv4Address

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

Ints = NDArray[np.int64]
Mask = NDArray[np.bool_]

_HEX_PAIRS = np.frombuffer(bytes(range(256)).hex().encode(), np.uint16)


def _mix(values: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """The SplitMix64 finaliser. It is a bijection, so distinct indexes give distinct ids."""
    values = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return values ^ (values >> np.uint64(31))


def _fill(template: bytes, octets: NDArray[np.uint8]) -> pa.Array:
    """Put each row of octets, in hexadecimal, where the template has an x."""
    pattern = np.frombuffer(template, np.uint8)
    cells = np.tile(pattern, (len(octets), 1))
    cells[:, pattern == ord("x")] = _HEX_PAIRS[octets].view(np.uint8)
    offsets = np.arange(len(octets) + 1, dtype=np.int32) * len(template)
    return pa.StringArray.from_buffers(len(octets), pa.py_buffer(offsets), pa.py_buffer(cells))


def uuids(salt: int, indexes: Ints) -> pa.Array:
    high = _mix(indexes.astype(np.uint64) + np.uint64(salt))
    octets = np.stack([high, _mix(~high)], axis=1).astype("<u8").view(np.uint8)
    return _fill(b"xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx", octets)


def macs(indexes: Ints) -> pa.Array:
    return _fill(b"fa:16:xx:xx:xx:xx", indexes.astype(">u4").view(np.uint8).reshape(-1, 4))


def join(*columns: pa.Array | str) -> pa.Array:
    return pc.binary_join_element_wise(*columns, "")


def numbers(values: Ints) -> pa.Array:
    return pa.array(values).cast(pa.string())


def choose(options: list[str], picks: Ints | Mask) -> pa.Array:
    return pa.array(options, pa.string()).take(picks.astype(np.int64))


@cache
def _halves() -> pa.Array:
    """Each 16-bit number as half of an IPv4 address, then as a group of an IPv6 one."""
    return pa.array([f"{n >> 8}.{n & 255}" for n in range(65536)] + [f"{n:x}" for n in range(65536)])


def addresses(prefixes: pa.Array, ipv6: Mask, low_bits: Ints) -> pa.Array:
    """`prefixes` spell all but the last 32 bits, so they are empty for IPv4."""
    shift = ipv6 * 65536
    high, low = _halves().take((low_bits >> 16) + shift), _halves().take((low_bits & 65535) + shift)
    return join(prefixes, high, choose([".", ":"], ipv6), low)


def address(prefix: str, low_bits: int) -> str:
    """One of `addresses`, without Arrow's cost for each call."""
    return f"{prefix}{low_bits >> 16:x}:{low_bits & 65535:x}" if prefix else str(IPv4Address(low_bits))


def expand(firsts: Ints, counts: Ints) -> Ints:
    """The ranges first, first + 1, ... of the given lengths, end to end."""
    return np.asarray(np.repeat(firsts - (np.cumsum(counts) - counts), counts) + np.arange(counts.sum()))
