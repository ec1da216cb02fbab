"""The `ovs` source: the ports of DHCP servers and routers, which hold addresses that no VM and no host file shows."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from rollcall.agent.machines import settings
from rollcall.agent.machines.network import namespaces, routers, witnesses
from rollcall.agent.machines.network.addresses import addresses_in
from rollcall.agent.machines.network.ovs import DEAD_VLAN, Plug, Switch, SwitchView
from rollcall.agent.machines.source import Fields, Reading, Source, flag
from rollcall.model.ids import subnet_id
from rollcall.model.tables import ANY_SUBNET

_ROUTER_NAMESPACES = ("qrouter-", "snat-")


@dataclass
class _Device:
    name: str
    namespace: str
    path: str  # Of that namespace.
    mac: str
    ends: tuple[int, int]  # Its index, and its peer's if that is in another namespace, or else 0.
    addresses: dict[str, Fields] = field(default_factory=dict)  # Each with the further attributes of its row.


class ServicePorts(Source):
    may_act_late = False

    def __init__(self, host: str, described: settings.Ovs) -> None:
        self._host = host
        self._switch = Switch(described.database, described.timeout_s)
        self._timeout_s = described.timeout_s

    def reread(self) -> None:
        routers.reread()

    def read(self) -> Reading:
        reading = Reading(self._host)
        switch = self._switch.read()
        add_switch(reading, switch, self._timeout_s)
        return reading


def add_switch(reading: Reading, switch: SwitchView, timeout_s: float, *, reads_guests: bool = False) -> None:
    """All that a switch tells, apart from guests. A hypervisor only holds these addresses, and claims no port."""
    witnesses.add_surroundings(reading, switch.tunnels, switch.known_as, timeout_s, reads_guests=reads_guests)
    if switch.under_ovn:
        witnesses.add_links(reading, "chassis", [witnesses.OVN])
    plugs = [plug for plug in switch.plugs if plug.port and not _is_known_otherwise(plug, switch)]
    found = _devices_of(plugs, timeout_s) if plugs else {}
    _describe_routers([device for devices in found.values() for device in devices], timeout_s)
    reading.rereading += routers.outdated()
    for plug in plugs:
        for device in found[plug.name]:
            _add(reading, plug, device, may_claim=not reads_guests)
        if not found[plug.name] and (plug.number or 0) > 0:  # Or else the switch cannot find it either.
            why = f"The device behind switch port {plug.name} is in no namespace that the agent can find"
            reading.doubt("ips", f"{why}, so its addresses are not known. Remove the port if it is left over.")


def _is_known_otherwise(plug: Plug, switch: SwitchView) -> bool:
    """A guest's port, or that of OVN's metadata proxy, which the northbound database lists. Or one with no device."""
    return not plug.internal and bool(plug.vm or not plug.is_device or (switch.under_ovn and plug.name[:3] == "tap"))


def _describe_routers(devices: list[_Device], timeout_s: float) -> None:
    """The lists go with one address of each namespace. A standby router says nothing: only its `ha-` device has one."""
    rows: dict[str, list[tuple[str, Fields]]] = defaultdict(list)
    for device in devices:
        if device.namespace.startswith(_ROUTER_NAMESPACES) and device.addresses and not device.name.startswith("ha-"):
            rows[device.path] += sorted(device.addresses.items())
    for name, about in routers.read({name: [ip for ip, _ in own] for name, own in rows.items()}, timeout_s).items():
        for _, row in rows[name]:
            row["router_read"] = flag(about)
        rows[name][0][1].update(about)


def _devices_of(plugs: list[Plug], timeout_s: float) -> dict[str, list[_Device]]:
    """By port: the device of that name, or the far end if that is one of a pair. Containers are searched last."""
    by_name, by_ends = defaultdict[str, list[_Device]](list), defaultdict[tuple[int, int], list[_Device]](list)

    def behind(plug: Plug) -> list[_Device]:
        near = [each for each in by_name[plug.name] if not each.namespace]
        found = by_name[plug.name] if plug.internal else near
        if near and near[0].ends[1]:
            found = [each for each in by_ends[near[0].ends[1], near[0].ends[0]] if each.namespace]
        return [each for each in found if each.mac == plug.mac] or found  # Names and indexes are not unique.

    for listing in (namespaces.named, namespaces.others):
        for device in _devices_in(listing(), timeout_s):
            by_name[device.name].append(device)
            by_ends[device.ends].append(device)
        if all(map(behind, plugs)):
            break
    return {plug.name: behind(plug) for plug in plugs}


def _devices_in(places: Iterable[namespaces.Namespace], timeout_s: float) -> Iterator[_Device]:
    """A router's gateway device also carries its floating addresses.

    A distributed router's are on no device: each is a route in the `fip-` namespace, whose `fg-` device answers for it.
    """
    for place in places:
        name = place.name or place.path
        routes = place.ask("route", timeout_s) if name.startswith("fip-") else []
        floating = [route["dst"] for route in routes if route.get("dev", "").startswith("fpr-")]
        for device in place.ask("address", timeout_s):
            ends = device.get("ifindex", 0), device.get("link_index", 0)
            own = _Device(device["ifname"], name, place.path, device.get("address", ""), ends)
            for each in device["addr_info"]:
                learnt = flag(each.get("dynamic") and name.startswith(("fip-", *_ROUTER_NAMESPACES)))
                own.addresses |= {ip: {"dynamic": learnt} for ip in addresses_in([each.get("local", "")])}
            if own.name.startswith("fg-"):
                own.addresses |= {ip: {} for ip in addresses_in(floating)}
            yield own


def _add(reading: Reading, plug: Plug, device: _Device, *, may_claim: bool) -> None:
    # A DHCP port lives on one host. A distributed or standby router's port is rightly on several, so a claim on it
    # would read as a conflict. One without an address is left over from a namespace that is gone.
    is_dhcp = may_claim and device.name.startswith(("tap", "ns-")) and bool(plug.network and device.addresses)
    if is_dhcp:
        about = {"device": plug.name, "bridge": plug.bridge, "owner": "dhcp", "cut_off": flag(plug.tag == DEAD_VLAN)}
        reading.add("ports", {"port": plug.port, "network": plug.network, "mac": plug.mac} | about | plug.segment)
    for ip, more in device.addresses.items():
        subnet = subnet_id(plug.network, ip) if plug.network else ANY_SUBNET
        if is_dhcp:
            reading.add("ips", {"subnet": subnet, "ip": ip, "port": plug.port})
        else:
            reading.hold(subnet, ip, port=plug.port, mac=plug.mac, device=device.name, **more)
