"""What the definition of a libvirt network says."""

from collections.abc import Iterator
from xml.etree.ElementTree import Element

from rollcall.agent.machines.network.addresses import Range, addresses_in, mentioned_in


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
