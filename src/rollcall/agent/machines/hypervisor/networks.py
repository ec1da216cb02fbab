"""What the definition of a libvirt network says."""

import re
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from xml.etree.ElementTree import Element

from rollcall.agent.machines import processes
from rollcall.agent.machines.hypervisor import vlans
from rollcall.agent.machines.network.addresses import Range, addresses_in, mentioned_in

_NEW_CARD = re.compile(r"vnet\d+|tap[0-9a-f]{8}-[0-9a-f]{2}")  # Of a guest that has started since the scan began.


@dataclass(frozen=True)
class Layout:
    """Where a libvirt network puts its guests' cards."""

    devices: list[str]  # Its bridge, or the host's cards that its guests share.
    tags: dict[str, str]  # By portgroup. A card that names none gets that of "".
    dhcp_ranges: list[str]  # `FIRST-LAST@SERVER`, which it leases to any card.

    def entries(self, tag: str) -> list[str]:
        """As the `networks` table would name the place of a card with that tag."""
        return [vlans.entry(device, tag) for device in self.devices]


def layout_of(network: Element) -> Layout:
    cards = [each.get("dev", "") for each in network.iterfind("forward/*[@dev]")]
    tags = {"": (own := vlans.tag_of(network))}
    for group in network.iterfind("portgroup"):
        names = [group.get("name", ""), *[""] * (group.get("default") == "yes")]
        tags |= dict.fromkeys(names, vlans.tag_of(group) or own)
    ranges = [
        f"{each.get('start')}-{each.get('end')}@{ip.get('address')}"
        for ip in network.iterfind("ip")
        for each in ip.iterfind("dhcp/range")
    ]
    return Layout([each.get("name", "") for each in network.iterfind("bridge[@name]")] or cards, tags, ranges)


def with_their_places(named: Mapping[str, str], layouts: Mapping[str, Layout]) -> dict[str, str]:
    """The `networks` table, with an entry also for the bridge, VLAN or cards of each libvirt network in it."""
    found = ((layouts[name], network) for name, network in named.items() if name in layouts)
    return {entry: network for layout, network in found for entry in layout.entries(layout.tags[""])} | dict(named)


def dhcp_ranges(named: Mapping[str, str], layouts: Mapping[str, Layout], cards: Collection[str]) -> list[str]:
    """Those on the networks of the `networks` table, as `NETWORK/FIRST-LAST@SERVER`. A stopped one may start any time.

    Hosts may share a wire and a server's address, as with an anycast gateway. So SERVER also names this machine if its
    bridge has more than the guests' `cards`.
    """
    found = set[str]()
    for name, layout in layouts.items():
        own = f"~{processes.machine()}" if any(_has_uplink(each, cards) for each in layout.devices) else ""
        for entry in named.keys() & {name, *layout.entries(layout.tags[""])}:
            found.update(f"{named[entry]}/{each}{own}" for each in layout.dhcp_ranges)
    return sorted(found)


def _has_uplink(bridge: str, cards: Collection[str]) -> bool:
    ports = (path.name for path in Path("/sys/class/net", bridge, "brif").glob("*"))
    return any(port not in cards and port != f"{bridge}-nic" and not _NEW_CARD.fullmatch(port) for port in ports)


def addresses_named_by(network: Element) -> Iterator[str]:
    """Those of its own ranges. The ends of its DHCP range and a route's destination are nobody's."""
    ranges = [
        Range(
            f"{ip.get('address')}/{ip.get('prefix') or ip.get('netmask') or (64 if ip.get('family') == 'ipv6' else 8)}"
        )
        for ip in network.iterfind("ip[@address]")
    ]
    parts = (each for each in network.iter() if each.tag not in ("ip", "range"))
    texts = (value for each in parts for name, value in each.items() if (each.tag, name) != ("route", "address"))
    return (ip for ip in addresses_in(mentioned_in(texts)) if any(ip in each for each in ranges))
