"""In the `networks` table, `BRIDGE:TAG` is a tagged VLAN of an Open vSwitch bridge."""

import re
from xml.etree.ElementTree import Element

from rollcall.agent.machines.network.ovs import SwitchView

TRUNK = "trunk"  # In place of a tag.
UNTAGGED = 0  # A port with this tag carries only untagged traffic. One with no tag carries every VLAN.


def entry(bridge: str, tag: str) -> str:
    return f"{bridge}:{tag}" if tag not in ("", str(UNTAGGED)) else bridge


def parse(name: str) -> tuple[str, int | None]:
    found = re.fullmatch(r"(.+):([1-9][0-9]{0,3})", name)
    return (found[1], int(found[2])) if found else (name, None)


def tag_of(parent: Element) -> str:
    """Of a card, a libvirt network or a portgroup."""
    if (vlan := parent.find("vlan")) is None:
        return ""
    tags = [tag.get("id") or TRUNK for tag in vlan.iterfind("tag")]
    return tags[0] if len(tags) == 1 and vlan.get("trunk") != "yes" else TRUNK


def devices_on(name: str, switch: SwitchView) -> list[str]:
    """Those through which the host itself may be on that entry's network."""
    bridge, tag = parse(name)
    inside = (each for each in switch.plugs if each.internal and (each.bridge, each.tag or None) == (bridge, tag))
    return [name, *[f"{bridge}.{tag}"] * bool(tag), *(each.name for each in inside)]
