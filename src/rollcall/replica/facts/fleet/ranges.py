"""What a subnet's row says of its addresses: ranges, allocation pools and gateways. Spans are ranges of numbers."""

import ipaddress
from bisect import bisect_left, bisect_right, insort
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache
from itertools import product
from typing import Generic, TypeVar

from rollcall.model.addresses import GATEWAYS, address_words, canonical_ip, pool_ends
from rollcall.model.errors import BadInput
from rollcall.model.rows import SubnetRow
from rollcall.model.tables import Row, gathered, unpack_attributes

Network = ipaddress.IPv4Network | ipaddress.IPv6Network
Name = TypeVar("Name")

_IPV6 = 1 << 128  # Added to an IPv6 address's number, so that spans of the two versions never meet.
WHOLE = {4: range(1 << 32), 6: range(_IPV6, 2 * _IPV6)}
MAPPED = range(_IPV6 + (0xFFFF << 32), _IPV6 + (1 << 48))  # ::ffff:0:0/96 only spells IPv4 addresses another way.


@lru_cache(maxsize=16384)
def parse_range(cidr: str) -> Network:
    return ipaddress.ip_network(cidr, strict=False)


@lru_cache(maxsize=1024)
def number(ip: str) -> int:
    address = ipaddress.ip_address(ip)
    return int(address) + _IPV6 * (address.version == 6)


def spell(number: int) -> str:
    address = ipaddress.IPv4Address(number) if number < _IPV6 else ipaddress.IPv6Address(number - _IPV6)
    return canonical_ip(str(address))


def version(ip: str) -> int:
    return 6 if ":" in ip else 4


def span(cidr: str) -> range:
    network = parse_range(cidr)
    first = int(network.network_address) + _IPV6 * (network.version == 6)
    return range(first, first + network.num_addresses)


def usable(cidr: str) -> range:
    """Returns the range without the network's own address, or IPv4's broadcast address."""
    whole = span(cidr)
    return whole if whole.stop - whole.start <= 2 else range(whole.start + 1, whole.stop - (version(cidr) == 4))


def listed(row: Row, *names: str) -> list[str]:
    """Returns the words of these attributes."""
    attributes = unpack_attributes(row[-1])
    return [word for name in names for word in attributes.get(name, "").split()]


def _addresses(row: Row, *names: str) -> list[str]:
    return address_words(" ".join(listed(row, *names)))


def extent(row: SubnetRow) -> list[range]:
    """Returns the subnet's range, and the further ones that a real network lists in `cidrs`."""
    spans = [span(row.cidr)]
    for cidr in _addresses(row, "cidrs"):
        with suppress(ValueError):
            spans.append(span(cidr))
    return united(spans)


@lru_cache(maxsize=1024)
def pool(word: str) -> range:
    """Returns the addresses of one allocation pool. One that cannot be read holds no address."""
    if not (ends := pool_ends(word)):
        return range(0)
    first, last = (int(end) + _IPV6 * (end.version == 6) for end in ends)
    return range(first, last + 1)


def pools(row: SubnetRow) -> list[range] | None:
    """Returns the subnet's allocation pools, or None if the row names none."""
    return united(map(pool, words)) if (words := _addresses(row, "allocation_pools")) else None


def kept_back(row: SubnetRow) -> list[range]:
    """Returns the addresses that the subnet's DHCP server or registrar has another use for."""
    return united(map(pool, gathered(unpack_attributes(row.attributes), "kept_back")))


def gateways(row: SubnetRow) -> Iterator[str]:
    for word in _addresses(row, *GATEWAYS):
        with suppress(BadInput):
            yield canonical_ip(word.partition("/")[0])


def united(spans: Iterable[range]) -> list[range]:
    """Returns the same addresses as sorted spans, with none twice."""
    found: list[range] = []
    for each in sorted(filter(None, spans), key=lambda each: each.start):
        if found and each.start <= found[-1].stop:
            found[-1] = range(found[-1].start, max(found[-1].stop, each.stop))
        else:
            found.append(each)
    return found


def common(ours: list[range], theirs: list[range]) -> list[range]:
    theirs = united(theirs)
    starts, stops = [each.start for each in theirs], [each.stop for each in theirs]
    return [
        range(max(a.start, b.start), min(a.stop, b.stop))
        for a in united(ours)
        for b in theirs[bisect_right(stops, a.start) : bisect_left(starts, a.stop)]
    ]


def without(ours: list[range], theirs: list[range]) -> list[range]:
    ends = [0, *(end for hole in united(theirs) for end in (hole.start, hole.stop)), WHOLE[6].stop]
    return common(ours, list(map(range, ends[::2], ends[1::2])))


def holds(spans: Iterable[range], ip: str) -> bool:
    return any(number(ip) in each for each in spans)


def size(spans: list[range]) -> int:
    return sum(each.stop - each.start for each in spans)


def nth(spans: list[range], place: int) -> str:
    for each in spans:
        if place < each.stop - each.start:
            return spell(each.start + place)
        place -= each.stop - each.start
    raise IndexError(place)


class Extents(Generic[Name]):
    """Names, by their spans. Spans of about one size are sorted together, so that a search looks at few others."""

    def __init__(self, spans: dict[Name, list[range]]) -> None:
        self.spans: dict[Name, list[range]] = {}
        self._names = defaultdict[tuple[int, int], list[Name]](list)  # By start and stop.
        self._sorted = defaultdict[int, list[tuple[int, int]]](list)  # By a power of two that exceeds their size.
        for name, own in spans.items():
            self.add(name, own)

    def add(self, name: Name, spans: list[range]) -> None:
        """Adds the name, unless it is there."""
        if name not in self.spans:
            self.spans[name] = spans
            for each in spans:
                if not (names := self._names[each.start, each.stop]):
                    insort(self._sorted[1 << (each.stop - each.start).bit_length()], (each.start, each.stop))
                names.append(name)

    def meeting(self, spans: list[range]) -> Iterator[Name]:
        """Yields the names that have an address among these spans, some perhaps twice."""
        for each, (size, ours) in product(spans, self._sorted.items()):
            for start, stop in ours[bisect_left(ours, (each.start - size,)) : bisect_left(ours, (each.stop,))]:
                yield from self._names[start, stop] if stop > each.start else ()


def overlapping(extents: dict[str, list[range]]) -> Iterator[tuple[str, str]]:
    """Yields the pairs of names that have an address in common."""
    open_: list[tuple[int, str]] = []
    for start, stop, name in sorted((each.start, each.stop, key) for key in extents for each in extents[key]):
        open_ = [(end, other) for end, other in open_ if end > start]
        yield from ((other, name) for _, other in open_)
        open_.append((stop, name))
