"""The addresses that an application must not give out, although it has no row that says so."""

import ipaddress
import socket
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cache

from rollcall.maps.cloud import Evidence, Pair, Reading, Row
from rollcall.model.addresses import GATEWAYS, address_words, pool_ends

Span = tuple[int, int]  # The first and last.
_IPV6 = 1 << 128  # Added to each such address, so that one line of numbers holds both families.


def number(ip: str) -> int:
    if ":" in ip:
        return int.from_bytes(socket.inet_pton(socket.AF_INET6, ip)) + _IPV6
    return int.from_bytes(socket.inet_aton(ip))


def address(number: int) -> str:
    return str(ipaddress.IPv6Address(number - _IPV6) if number >= _IPV6 else ipaddress.IPv4Address(number))


def span(ends: Pair) -> Span:
    return number(ends[0]), number(ends[1])


@cache
def usable(cidr: str) -> Span:
    """Returns the addresses of a range that a port can have."""
    network = ipaddress.ip_network(cidr)
    first, last = number(str(network.network_address)), number(str(network.broadcast_address))
    return (first, last) if network.num_addresses <= 2 else (first + 1, last - (network.version == 4))


def without(spans: Iterable[Span], taken: Iterable[Span]) -> list[Span]:
    """Returns what is left of the spans, in order."""
    holes, left = _joined(taken), []
    for first, last in _joined(spans):
        for at in range(max(bisect_right(holes, (first, first)) - 1, 0), len(holes)):
            start, end = holes[at]
            if start > last:
                break
            left += [(first, start - 1)] * (start > first)
            first = max(first, end + 1)
        left += [(first, last)] * (first <= last)
    return left


def holds(spans: list[Span], point: int) -> bool:
    """Returns whether spans that are in order, and apart, include a number."""
    return overlap(spans, (point, point))


def overlap(spans: list[Span], other: Span) -> bool:
    """Returns whether spans that are in order, and apart, include any number of another."""
    at = bisect_right(spans, other[1], key=lambda span: span[0])
    return at > 0 and spans[at - 1][1] >= other[0]


def _joined(spans: Iterable[Span]) -> list[Span]:
    joined: list[Span] = []
    for first, last in sorted(spans):
        if joined and first <= joined[-1][1] + 1:
            joined[-1] = joined[-1][0], max(last, joined[-1][1])
        else:
            joined.append((first, last))
    return joined


def points(keys: Iterable[Pair], subnets: Iterable[str]) -> dict[str, list[Span]]:
    """Returns, for each of these subnets, its addresses among the keys."""
    found: dict[str, list[Span]] = {subnet: [] for subnet in subnets}
    for subnet, ip in keys if found else ():
        if subnet in found:
            found[subnet].append((at := number(ip), at))
    return found


def _listed(text: str) -> list[Span]:
    ends = filter(None, map(pool_ends, address_words(text)))
    return [(number(str(first)), number(str(last))) for first, last in ends]


def gateways(subnet: Row) -> list[str]:
    """Returns those that are in the subnet's range."""
    found = (first for column in GATEWAYS for first, _ in _listed(subnet[column]))
    return [address(at) for at in dict.fromkeys(found) if holds([usable(subnet["cidr"])], at)]


def _ruled_out(subnet: Row) -> list[Span]:
    """Returns what a subnet's row keeps back, or leaves out of its pools."""
    whole = [usable(subnet["cidr"])]
    allowed = _listed(subnet["allocation_pools"]) if subnet["allocation_pools"] else whole
    return without(whole, without(allowed, _listed(subnet["kept_back"])))


def not_free(evidence: Evidence, subnets: dict[str, Row]) -> dict[str, list[Span]]:
    """Returns, of the database's subnets, what is not proven free, but for the addresses that their own rows name.

    That is all of a subnet with no proof, and any address that is in use under another subnet's name."""
    spans: defaultdict[str, list[Span]] = defaultdict(list)
    for id, row in subnets.items():
        if not evidence.rows["subnets"].get(id, Row())["proof"]:
            spans[id].append(usable(row["cidr"]))
        elif row["action"] == "add" and (ruled_out := _ruled_out(row)):  # Of the others, the database knows.
            spans[id] += ruled_out
    by_network = defaultdict(list)
    for id, row in subnets.items():
        by_network[row["network"]].append(id)

    @cache
    def sharers(subnet: str) -> list[str]:
        row = subnets.get(subnet) or evidence.rows["subnets"].get(subnet, Row())
        if not row["cidr"]:  # Nothing tells its network, so it may be any.
            return list(subnets)
        first, last = usable(row["cidr"])
        others = (id for id in by_network[row["network"]] if id != subnet)
        return [
            id for id in others if usable(subnets[id]["cidr"])[0] <= last and usable(subnets[id]["cidr"])[1] >= first
        ]

    def taken() -> Iterator[tuple[str, list[str]]]:
        for (subnet, ip), holders in evidence.ips.items():
            if (others := sharers(subnet)) and any(holder.state != "absent" for holder in holders):
                yield ip, others
        for subnet, ip in evidence.in_use:
            yield ip, sharers(subnet) + [subnet] * (subnet in subnets)

    for ip, ids in taken():
        at = number(ip)
        for id in ids:
            if holds([usable(subnets[id]["cidr"])], at):
                spans[id].append((at, at))
    return {id: _joined(each) for id, each in spans.items()}


def unguarded(reading: Reading, spans: dict[str, list[Span]], named: Iterable[Pair] = ()) -> dict[str, list[Span]]:
    """Returns those of these addresses that the application might give out, unless they are `named`.

    Of a pooled subnet that is each free address by itself."""
    taken = points([*reading.ips, *named], spans)
    for row in reading.withheld:
        if row["subnet"] in taken:
            is_range = row["first_ip"] and row["last_ip"]
            taken[row["subnet"]].append(
                (number(row["first_ip"]), number(row["last_ip"])) if is_range else (0, 2 * _IPV6)
            )
    left = {id: without(each, taken[id]) for id, each in spans.items()}
    pooled = [id for id in spans if reading.rows["subnets"].get(id, Row())["pooled"] == "true"]
    for id, free in points(reading.pool, pooled).items():
        left[id] = [span for span in sorted(free) if holds(left[id], span[0])]
    return {id: each for id, each in left.items() if each}


def never_offered(reading: Reading) -> dict[str, list[Span]]:
    """Returns, of each subnet, what the application would not give out although it is not taken.

    That is what it withholds, and what a pooled subnet has no free row for."""
    subnets = reading.rows["subnets"]
    whole = {id: [usable(row["cidr"])] for id, row in subnets.items()}
    offered, taken = unguarded(reading, whole), points(reading.ips, subnets)
    return {id: without(whole[id], [*offered.get(id, ()), *taken[id]]) for id in subnets}
