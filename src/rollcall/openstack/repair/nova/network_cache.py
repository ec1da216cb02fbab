"""nova's own copy of each VM's ports. A hard reboot builds the domain from it, so a port missing here is unplugged.

Every copy is made anew from neutron's repaired rows. Since 2025.1, nova refreshes one only when neutron tells it to.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cached_property, partial
from itertools import islice, pairwise
from typing import Any

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.aside import is_large
from rollcall.backup.openstack.dump.databases import Database
from rollcall.common.forks import cores
from rollcall.openstack.repair.entries import withheld
from rollcall.openstack.repair.neutron.networks import TUNNELS, Subnet
from rollcall.openstack.repair.neutron.ports import Plugged, Ports
from rollcall.openstack.repair.nova.instances import GONE
from rollcall.openstack.repair.nova.order import in_order
from rollcall.openstack.repair.sql import Writer
from rollcall.openstack.repair.work import Topic, Work

Entry = dict[str, Any]

_COPIES = msgspec.json.Decoder(list[Entry])
_SHARES = 4  # Each copies most pages of the ports' objects, so more would take more memory than they save time.


def cache_rules(work: Work, ports: Ports) -> list[Callable[[Work], None]]:
    """Return rules, each for some VMs, that write every copy which would act otherwise than the dump's."""
    shares = min(_SHARES, cores()) if is_large(work.databases.size) else 1
    edges = [len(work.servers) * share // shares for share in range(shares)]
    return [partial(_repair, ports, first, last) for first, last in pairwise([*edges, None])]


def _repair(ports: Ports, first: int | None, last: int | None, work: Work) -> None:
    copies = _Copies(work, ports)
    for cell, vm, dumped in islice(_dumped(work), first, last):
        copies.repair(work.writer(cell), vm, _COPIES.decode(dumped or "[]"))


def _dumped(work: Work) -> Iterator[tuple[Database, str, str]]:
    """Yield each VM's cell, id and copy. No host ever refreshes a shelved VM's."""
    done = set(work.deleted)
    for cell in work.databases.all("nova"):
        for row in cell.rows(schema.InfoCache):
            if row.instance_uuid not in done and (row.deleted in ("0", "") or row.instance_uuid in work.servers):
                done.add(row.instance_uuid)
                yield cell, row.instance_uuid, row.network_info
    yield from ((work.servers[vm].cell, vm, "") for vm in sorted(work.servers.keys() - done))


class _Copies:
    def __init__(self, work: Work, ports: Ports) -> None:
        self.work, self.ports = work, ports
        self._alike: dict[Subnet, Entry] = {}  # What all of a subnet's ports are told.
        if work.northbound:
            leading = {(each.port, each.inside, each.address) for each in work.northbound.floating_ips.values()}
        else:
            leading = {
                (row.fixed_port_id, row.fixed_ip_address, row.floating_ip_address)
                for row in work.databases.one("neutron").rows(schema.FloatingIp)
                if (row.router_id, row.floating_ip_address) in ports.addresses.routed
            }
        self._floating: dict[tuple[str, str], list[str]] = defaultdict(list)  # By port and fixed address.
        for port, inside, outside in sorted(leading):
            self._floating[port, inside].append(outside)

    def repair(self, sql: Writer, vm: str, dumped: list[Entry]) -> None:
        old = {str(entry["id"]): entry for entry in dumped}
        plugged = in_order(self.ports.plugged.get(vm, []))
        new = {port.row.id: self._of_plugged(port, old.get(port.row.id, {})) for port in plugged}
        is_in_order = list(new) == [port for port in old if port in new]
        for port in (port for port in old if port not in new):
            if self.ports.is_still_of(port, vm):
                new[port] = self._of_unseen(port, old[port])
            elif vm not in self.work.servers:  # Deleting a VM unbinds or deletes each port in its copy.
                self.work.change(Topic.CORRECTED, f"VM {vm} has port {port} no more")
                sql.update("virtual_interfaces", {"uuid": port, "instance_uuid": vm, "deleted": 0}, GONE)
        entries = [new[port] for port in (old if is_in_order else new) if port in new]
        if list(map(_effect, entries)) != list(map(_effect, dumped)):
            self.work.script.about(f"nova's copy of the ports of VM {vm}")
            sql.update("instance_info_caches", {"instance_uuid": vm}, {"network_info": entries})
        if vm not in self.work.servers and (newer := sorted(self._in_ovn.get(vm, set()) - new.keys())):
            about = f"VM {vm} is unseen, so nova lacks its port {' and '.join(newer)} until a later repair."
            self.work.note(Topic.LOST, about, withheld("server", vm, addresses=_listed(entries)))

    @cached_property
    def _in_ovn(self) -> dict[str, set[str]]:
        """By unseen VM, the ports that OVN gives it."""
        found, northbound = defaultdict(set), self.work.northbound
        for port, about in northbound.about.items() if northbound else ():
            if about.device not in self.work.servers and about.owner.startswith("compute:"):
                found[about.device].add(port)
        return found

    def _of_unseen(self, port: str, old: Entry) -> Entry:
        row, network = self.ports.rows[port], old.get("network")
        if not isinstance(network, dict):
            return old
        meta = (network.get("meta") or {}) | {"mtu": int(self.ports.networks.by_id[row.network_id].row.mtu or 1500)}
        return old | {"address": row.mac_address, "network": network | {"subnets": self._subnets(port), "meta": meta}}

    def _of_plugged(self, port: Plugged, old: Entry) -> Entry:
        network, before = self.ports.networks.by_id[port.row.network_id], old.get("network") or {}
        segment = network.segment_of(port.fact) or schema.Segment("", "", "", "", "")
        details = msgspec.json.decode(port.binding.vif_details or "{}", type=Entry)
        meta = {"injected": False, "tenant_id": network.row.project_id} | (before.get("meta") or {})
        meta |= {"physical_network": segment.physical_network or None, "tunneled": segment.network_type in TUNNELS}
        about = {"id": network.row.id, "label": network.row.name, "subnets": self._subnets(port.row.id)}
        about |= {"bridge": details.get("bridge_name", before.get("bridge", "br-int"))}
        novas_own = {
            "devname": f"tap{port.row.id[:11]}",
            "ovs_interfaceid": port.row.id,
            "active": True,
            "profile": {},
            # Nothing tells whether nova or the user made the port, and nova deletes only its own with the VM.
            "preserve_on_delete": True,
            "delegate_create": True,
            "meta": {},
        }
        neutrons = {
            "id": port.row.id,
            "address": port.row.mac_address,
            "type": port.binding.vif_type,
            "vnic_type": port.binding.vnic_type,
            "details": (old.get("details") or {}) | details,  # neutron's API adds some that its row lacks.
            "network": about | {"meta": meta | {"mtu": int(network.row.mtu or 1500)}},
        }
        return novas_own | old | neutrons

    def _subnets(self, port: str) -> list[Entry]:
        held: dict[Subnet, list[str]] = {}
        for subnet, ip in self.ports.addresses.of_port.get(port, ()):
            held.setdefault(subnet, []).append(ip)
        return [self._subnet(port, subnet, ips) for subnet, ips in held.items()]

    def _subnet(self, port: str, subnet: Subnet, ips: list[str]) -> Entry:
        def fixed(ip: str) -> Entry:
            floating = [_address(each, "floating") for each in self._floating.get((port, ip), ())]
            return _address(ip, "fixed") | {"floating_ips": floating}

        if subnet not in self._alike:
            self._alike[subnet] = self._without_addresses(subnet)
        return self._alike[subnet] | {"ips": list(map(fixed, ips))}

    def _without_addresses(self, subnet: Subnet) -> Entry:
        """nova tells the guest from this, in its metadata, whether to use DHCP, and else its DNS servers and routes."""
        settings = self.ports.networks.settings[subnet.id]
        meta: Entry = {"enable_dhcp": settings.has_dhcp}
        if settings.ipv6_mode:
            meta["ipv6_address_mode"] = settings.ipv6_mode
        servers = (ip for _, ip in self.work.evidence.dhcp_servers.get(subnet.network, ()) if ip in subnet)
        if settings.has_dhcp and (server := min(servers, default=subnet.gateway)):  # Zed goes by this alone.
            meta["dhcp_server"] = server
        return {
            "cidr": str(subnet.range),
            "version": subnet.range.version,
            "gateway": _address(subnet.gateway, "gateway") if subnet.gateway else None,
            "ips": [],
            "dns": [_address(ip, "dns") for ip in settings.dns],
            "routes": [
                {"cidr": cidr, "gateway": _address(hop, "gateway"), "interface": None, "meta": {}}
                for cidr, hop in sorted(settings.routes)
            ],
            "meta": meta,
        }


def _address(ip: str, kind: str) -> Entry:
    return {"address": ip, "type": kind, "version": 6 if ":" in ip else 4, "meta": {}}


def _listed(cards: list[Entry]) -> list[list[str]]:
    """Return each address that nova lists for these cards, after its card's MAC."""
    return [
        [card["address"], each["address"]]
        for card in cards
        for subnet in (card.get("network") or {}).get("subnets", ())
        for fixed in subnet.get("ips", ())
        for each in (fixed, *fixed.get("floating_ips", ()))
    ]


def _effect(card: Entry) -> tuple[object, ...]:
    """Return all of a card that goes into a domain, a guest's metadata or a listing, but for its network's name."""
    network = card.get("network") or {}
    plug = [card.get(name) for name in ("id", "address", "type", "vnic_type", "details")]
    place = network.get("id"), network.get("bridge"), (network.get("meta") or {}).get("mtu")
    return *plug, *place, {subnet.get("cidr"): _told(subnet) for subnet in network.get("subnets", ())}


def _told(subnet: Entry) -> tuple[object, ...]:
    def ip(address: Entry | None) -> str | None:
        return address["address"] if address else None

    meta = subnet.get("meta") or {}
    return (
        {ip(fixed): set(map(ip, fixed.get("floating_ips", ()))) for fixed in subnet.get("ips", ())},
        ip(subnet.get("gateway")),
        list(map(ip, subnet.get("dns", ()))),
        {(route["cidr"], ip(route["gateway"])) for route in subnet.get("routes", ())},
        bool(meta.get("dhcp_server") or meta.get("enable_dhcp")),
    )
