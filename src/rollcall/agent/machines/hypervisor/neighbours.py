"""The other machines that this host's kernel knows on each of its devices."""

import json
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from rollcall.agent.machines.network.addresses import addresses_in
from rollcall.agent.machines.programs import run


class Neighbour(NamedTuple):
    ip: str
    device: str
    mac: str  # Empty for the next hop of a route.


def read(timeout_s: float, *, with_routes: bool) -> Iterator[Neighbour]:
    """An entry of the cache with no MAC was only asked for."""
    for entry in json.loads(run(["ip", "-json", "neighbour"], timeout_s)):
        for ip in addresses_in([entry["dst"]] if entry.get("lladdr") else ()):
            yield Neighbour(ip, entry["dev"], entry["lladdr"])
    for version in ("-4", "-6") if with_routes else ():
        # A host that speaks BGP may have a million other routes.
        for route in json.loads(run(["ip", version, "-json", "route", "show", "default"], timeout_s) or "[]"):
            for hop in route.get("nexthops", [route]):
                yield from (Neighbour(ip, hop.get("dev", ""), "") for ip in addresses_in([hop.get("gateway", "")]))


def by_mac(neighbours: Iterable[Neighbour]) -> dict[str, list[str]]:
    """Those of IPv4 come first, since a guest may go through many of IPv6."""
    found = defaultdict(list)
    for each in sorted(neighbours, key=lambda each: ":" in each.ip):
        if each.mac:
            found[each.mac].append(each.ip)
    return dict(found)
