"""The `ovs` source: the ports of DHCP servers and routers, which hold addresses that no VM and no host file shows."""

import json
from collections import defaultdict
from pathlib import Path
from typing import Any

from rollcall.agent.machines import settings
from rollcall.agent.machines.network import witnesses
from rollcall.agent.machines.network.addresses import addresses_in
from rollcall.agent.machines.network.ovs import DEAD_VLAN, Plug, Switch, SwitchView
from rollcall.agent.machines.programs import ProgramFailed, run
from rollcall.agent.machines.source import Reading, Source, flag
from rollcall.model.ids import subnet_id
from rollcall.model.tables import ANY_SUBNET

_NAMESPACES = Path("/run/netns")
_NEUTRON_NAMESPACES = ("qdhcp-", "qrouter-", "snat-", "fip-")


class ServicePorts(Source):
    def __init__(self, host: str, described: settings.Ovs) -> None:
        self._host = host
        self._switch = Switch(described.database, described.timeout_s)
        self._timeout_s = described.timeout_s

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
    plugs = [plug for plug in switch.plugs if plug.internal and plug.port]
    addresses = _addresses(timeout_s) if plugs else {}
    for plug in plugs:
        _add(reading, plug, addresses.get(plug.name, []), may_claim=not reads_guests)


def _addresses(timeout_s: float) -> dict[str, list[str]]:
    """By device. A router's gateway device also carries its floating addresses.

    A distributed router's are on no device: each is a route in the `fip-` namespace, whose `fg-` device answers for it.
    """

    def ask(namespace: str, what: str) -> list[dict[str, Any]]:
        try:
            inside = ["-netns", namespace] if namespace else []
            return list(json.loads(run(["ip", *inside, "-json", what], timeout_s)))
        except ProgramFailed:
            if (_NAMESPACES / namespace).exists():
                raise
            return []  # Removed since the listing.

    found: dict[str, list[str]] = defaultdict(list)
    for name in ["", *(path.name for path in _NAMESPACES.glob("*") if path.name.startswith(_NEUTRON_NAMESPACES))]:
        routes = ask(name, "route") if name.startswith("fip-") else []
        floating = [route["dst"] for route in routes if route.get("dev", "").startswith("fpr-")]
        for device in ask(name, "address"):
            own = [each.get("local", "") for each in device["addr_info"]]
            found[device["ifname"]] += addresses_in(own + floating if device["ifname"].startswith("fg-") else own)
    return found


def _add(reading: Reading, plug: Plug, addresses: list[str], *, may_claim: bool) -> None:
    # A DHCP port lives on one host. A distributed or standby router's port is rightly on several, so a claim on it
    # would read as a conflict. One without an address is left over from a namespace that is gone.
    is_dhcp = may_claim and plug.name.startswith("tap") and bool(plug.network and addresses)
    if is_dhcp:
        about = {"device": plug.name, "bridge": plug.bridge, "owner": "dhcp", "cut_off": flag(plug.tag == DEAD_VLAN)}
        reading.add("ports", {"port": plug.port, "network": plug.network, "mac": plug.mac} | about | plug.segment)
    for ip in addresses:
        subnet = subnet_id(plug.network, ip) if plug.network else ANY_SUBNET
        if is_dhcp:
            reading.add("ips", {"subnet": subnet, "ip": ip, "port": plug.port})
        else:
            reading.hold(subnet, ip, port=plug.port, mac=plug.mac, device=plug.name)
