"""What libvirt's DHCP servers have leased or reserved to a guest, running or not, and what else they keep."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from xml.etree.ElementTree import fromstring

import libvirt
import psutil

from rollcall.agent.machines.hypervisor import networks
from rollcall.agent.machines.hypervisor.domain import Domain
from rollcall.agent.machines.network.addresses import addresses_in

_NO_SERVER = (libvirt.VIR_ERR_NO_NETWORK, libvirt.VIR_ERR_NO_SUPPORT)


def of(handle: libvirt.virDomain, domain: Domain) -> dict[str, list[str]]:
    """By MAC."""
    found, connection = defaultdict[str, list[str]](list), handle.connect()
    for nic in domain.nics + domain.next_nics:
        if name := nic.bridge if nic.leased else nic.bridge and network_on(connection, nic.bridge):
            found[nic.mac] += addresses_in(_on_network(connection, name, nic.mac, domain.fields.get("name", "")))
    return dict(found)


def network_on(connection: libvirt.virConnect, bridge: str) -> str:
    """The name of libvirt's network that serves addresses on this bridge, if any does."""
    with _if_served():
        for network in connection.listAllNetworks():
            described = fromstring(network.XMLDesc())
            if described.find("ip/dhcp") is not None and any(b.get("name") == bridge for b in described.iter("bridge")):
                return str(network.name())
    return ""


def running_networks(connection: libvirt.virConnect) -> set[str]:
    with _if_served():
        return set(connection.listNetworks())
    return set()


def layouts(connection: libvirt.virConnect) -> dict[str, networks.Layout]:
    with _if_served():
        found = {}
        for network in connection.listAllNetworks():
            with _if_served():
                found[network.name()] = networks.layout_of(fromstring(network.XMLDesc()))
        return found
    return {}


def kept_addresses(connection: libvirt.virConnect) -> dict[str, dict[str, str]]:
    """By device and by libvirt network, each address with its role: the host's own, and those that a network leases
    or names for any purpose. A network that is not running has its own in its definition alone."""
    found = defaultdict[str, dict[str, str]](dict)
    for label, addresses in psutil.net_if_addrs().items():
        found[label.partition(":")[0]] |= dict.fromkeys(addresses_in(each.address for each in addresses), "gateway")
    with _if_served():
        for network in connection.listAllNetworks():
            described, kept = fromstring(network.XMLDesc()), dict[str, str]()
            with _if_served():
                kept |= dict.fromkeys(addresses_in(lease["ipaddr"] for lease in network.DHCPLeases()), "leased")
            kept |= dict.fromkeys(networks.addresses_named_by(described), "reserved")
            kept |= dict.fromkeys(addresses_in(ip.get("address", "") for ip in described.iterfind("ip")), "gateway")
            layout = networks.layout_of(described)
            for name in (network.name(), *layout.entries(layout.tags[""])):
                found[name] = kept | found[name]
    return dict(found)


def _on_network(connection: libvirt.virConnect, name: str, mac: str, guest: str) -> Iterator[str]:
    """A reservation with no MAC goes by the name that the guest sends, which is usually its domain's."""
    with _if_served():
        network = connection.networkLookupByName(name)
        for host in fromstring(network.XMLDesc()).iterfind("ip/dhcp/host"):
            if host.get("mac", "").lower() == mac or ("mac" not in host.attrib and host.get("name") == guest):
                yield host.get("ip", "")
        yield from (lease["ipaddr"] for lease in network.DHCPLeases(mac))


@contextmanager
def _if_served() -> Iterator[None]:
    try:
        yield
    except libvirt.libvirtError as error:
        if error.get_error_code() not in _NO_SERVER:
            raise
