"""In the `networks` table, `BRIDGE:TAG` is a tagged VLAN of an Open vSwitch bridge."""

import re
from xml.etree.ElementTree import Element

from rollcall.agent.machines.network.ovs import SwitchView


def entry(bridge: str, tag: str) -> str:
    return f"{bridge}:{tag}" if tag else bridge


def parse(name: str) -> tuple[str, int | None]:
    found = re.fullmatch(r"(.+):([1-9][0-9]{0,3})", name)
    return (found[1], int(found[2])) if found else (name, None)


def tag_of(interface: Element) -> str:
    if (vlan := interface.find("vlan")) is None:
        return ""
    tags = [tag.get("id") or "trunk" for tag in vlan.iterfind("tag")]
    return tags[0] if len(tags) == 1 and vlan.get("trunk") != "yes" else "trunk"


def devices_on(name: str, switch: SwitchView) -> list[str]:
    """Those through which the host itself may be on that entry's network."""
    bridge, tag = parse(name)
    inside = (plug.name for plug in switch.plugs if plug.internal and (plug.bridge, plug.tag) == (bridge, tag))
    return [name, f"{bridge}.{tag}", *inside] if tag else [name]
