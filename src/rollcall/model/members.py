"""The members of a security group as one short word. Every port whose rules name the group reports it."""

import zlib
from base64 import urlsafe_b64decode, urlsafe_b64encode
from collections.abc import Iterable
from functools import lru_cache
from ipaddress import IPv4Network, IPv6Network

MARK = "~"
_MAX_TEXT = 16 << 20

Range = IPv4Network | IPv6Network


def pack(ranges: Iterable[Range]) -> str:
    """They are of one version of IP. Each is written as its distance from the last, and that compresses well."""
    words, last = [], 0
    for first, length in sorted((int(each.network_address), each.prefixlen) for each in ranges):
        words.append(f"{first - last:x}/{length}")
        last = first
    return MARK + urlsafe_b64encode(zlib.compress(" ".join(words).encode())).decode()


def unpack(word: str, version: str) -> list[Range]:
    """Raises ValueError unless the word is whole."""
    stream, ranges, first = zlib.decompressobj(), list[Range](), 0
    try:
        text = stream.decompress(urlsafe_b64decode(word.removeprefix(MARK)), _MAX_TEXT).decode()
    except zlib.error as error:
        raise ValueError(f"a group's members are damaged: {error}") from error
    if not stream.eof:
        raise ValueError("a group's members are cut off")
    for distance, length in (each.split("/") for each in text.split()):
        first += int(distance, 16)
        ranges.append((IPv6Network if version == "6" else IPv4Network)((first, int(length))))
    return ranges


@lru_cache(maxsize=4096)
def listed_members(remote: str, version: str) -> tuple[str, ...]:
    """Every word of a rule's remote side, if that is a group."""
    words = remote[1:].split("+") if remote.startswith("@") else []
    rest = unpack(words.pop(), version) if words and words[-1].startswith(MARK) else []
    return (*words, *(str(each if each.num_addresses > 1 else each.network_address) for each in rest))
