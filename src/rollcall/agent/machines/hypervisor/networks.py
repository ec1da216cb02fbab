"""What the definition of a libvirt network says."""

from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from xml.etree.ElementTree import Element

from rollcall.agent.machines.hypervisor import vlans
from rollcall.agent.machines.network.addresses import Range, addresses_in, mentioned_in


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


def dhcp_ranges(named: Mapping[str, str], layouts: Mapping[str, Layout], running: Collection[str]) -> list[str]:
    """Those on the networks of the `networks` table, as `NETWORK/FIRST-LAST@SERVER`."""
    found = set[str]()
    for name in layouts.keys() & running:
        layout = layouts[name]
        for entry in named.keys() & {name, *layout.entries(layout.tags[""])}:
            found.update(f"{named[entry]}/{each}" for each in layout.dhcp_ranges)
    return sorted(found)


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
