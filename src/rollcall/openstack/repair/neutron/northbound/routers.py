"""Routers, floating IPs and port forwardings as OVN has them. Comes when every port has its addresses."""

from collections.abc import Iterator
from typing import Any

from rollcall.backup.openstack import schema
from rollcall.model.ids import mac_for
from rollcall.openstack.ovn import records, wiring
from rollcall.openstack.ovn.recorded import grouped, unrolled
from rollcall.openstack.repair import entries
from rollcall.openstack.repair.neutron.bindings import UNBOUND
from rollcall.openstack.repair.neutron.networks import delete_resource, insert_resource
from rollcall.openstack.repair.neutron.northbound.ports import OvnPorts
from rollcall.openstack.repair.sql import Writer, label
from rollcall.openstack.repair.work import Topic, derived_id


class Routers:
    def __init__(self, ports: OvnPorts) -> None:
        self.ports, self.work, self.sql, self.revision = ports, ports.work, ports.sql, ports.networks.revision
        self.running, self.recorded = ports.running, ports.recorded
        neutron = self.work.databases.one("neutron")
        self._floating = set(neutron.column(schema.FloatingIp, "id"))  # Also those that lead nowhere.
        self._forwardings = grouped(neutron.rows(records.Forwarding), lambda row: row.floatingip_id)
        self._kept: dict[str, set[wiring.Forwarding]] = {}

    def repair(self) -> None:
        """All that ends goes first, since something newer may have taken its place."""
        running, recorded = self.running, self.recorded
        for floating, dumped in sorted(recorded.floating_ips.items()):
            if running.floating_ips.get(floating) != dumped:
                self._dissociate(floating)
        for router in sorted(recorded.routers):
            self._unplug(router)
        for router, wired in sorted(running.routers.items()):
            if changes := wired.unlike(recorded.routers.get(router)):
                self._follow_router(router, wired, changes)
        for floating, seen in sorted(running.floating_ips.items()):
            if changes := seen.unlike(recorded.floating_ips.get(floating)):
                self._associate(floating, seen, changes)
        for floating in sorted(self._floating - running.floating_ips.keys()):
            self.work.note(
                Topic.UNCONFIRMED,
                f"floating IP {floating}, which leads nowhere",
                entries.dumped("floatingip", floating),
            )

    def _dissociate(self, floating: str) -> None:
        if seen := self.running.floating_ips.get(floating):
            self.work.script.about(f"Floating IP {floating} has changed")
        else:
            self.work.change(Topic.CORRECTED, f"floating IP {floating}, from ovn: it leads nowhere, or was deleted")
        unset = dict.fromkeys(("fixed_port_id", "fixed_ip_address", "router_id"))
        self.sql.update("floatingips", {"id": floating}, {**unset, "status": "DOWN"})
        for row in self._forwardings[floating]:
            has_its_port = (
                seen and self._port_with(row.internal_ip_address, seen.router) == row.internal_neutron_port_id
            )
            if seen and has_its_port and unrolled(row) <= seen.forwardings:
                self._kept.setdefault(floating, set()).update(unrolled(row))
                continue
            self.work.note(Topic.CORRECTED, f"port forwarding {row.id} is deleted, from ovn")
            delete_resource(self.sql, "portforwardings", row.id)

    def _unplug(self, router: str) -> None:
        dumped, wired = self.recorded.routers[router], self.running.routers.get(router, wiring.Router())
        for port in sorted(dumped.ports - wired.ports):
            self.work.change(Topic.CORRECTED, f"router {router}, from ovn: it has port {port} no more")
            self.sql.update("routers", {"gw_port_id": port}, {"gw_port_id": None})
            self.sql.delete("routerports", {"port_id": port})
            if port not in self.running.ports:
                self.ports.delete(self.ports.rows[port])
        if router not in self.running.routers:
            self.work.change(Topic.CORRECTED, f"router {router} is deleted, from ovn")
            self.sql.update("floatingips", {"router_id": router}, {"router_id": None})
            self.sql.delete("providerresourceassociations", {"resource_id": router})
            delete_resource(self.sql, "routers", router)

    def _follow_router(self, router: str, wired: wiring.Router, changes: dict[str, Any]) -> None:
        about, key = self.running.about[router], {"router_id": router}
        if dumped := self.recorded.routers.get(router):
            self.work.change(Topic.CORRECTED, f"router {router}, from ovn: {', '.join(changes)}")
        else:
            self._insert_router(router)
        state = {"admin_state_up": wired.enabled, "gw_port_id": wired.gateway or None}
        self.sql.update("routers", {"id": router}, state | ({"enable_snat": wired.snat} if "snat" in changes else {}))
        if changes.get("snat") is False and router in self.running.idle_routers:
            effect = (
                f"router {router} has no source NAT: OVN has no rule for it, though it has no IPv4 interface either"
            )
            self.work.note(Topic.SAFE, effect, entries.made_safe("router", router, enable_snat=False))
            self.work.undo.about(f"Undo: {effect}")
            Writer(self.work.undo, self.sql.database).update("routers", {"id": router}, {"enable_snat": 1})
        for port in sorted(wired.ports - (dumped.ports if dumped else frozenset())):
            self.sql.insert("routerports", {**key, "port_id": port, "port_type": self.running.about[port].owner})
        if "probes" in changes and (dumped or wired.probes):  # Older releases lack the column.
            self.sql.update("router_extra_attributes", key, {"enable_default_route_bfd": wired.probes})
        if "routes" in changes:
            self.sql.delete("routerroutes", key)
            for destination, hop in sorted(wired.routes):
                self.sql.insert("routerroutes", {**key, "destination": destination, "nexthop": hop})
        if wired.gateway and changes.keys() & {"gateway", "limits"}:
            outside = self.running.ports[wired.gateway].network
            self.sql.insert("externalnetworks", {"network_id": outside}, unless={"network_id": outside})
            self.ports.policies.bind("router_id", router, outside, about.project, wired.limits)

    def _insert_router(self, router: str) -> None:
        about = self.running.about[router]
        self.work.change(Topic.ADDED, f"router {router}, from ovn", entries.seen("router", router, exists=True))
        owner = f"is given to project {about.project}, which has its ports" if about.project else "has no owner"
        self.work.note(
            Topic.LOST, f"Router {router} {owner}.", entries.lost("router", router, project_id=about.project)
        )
        row = {"id": router, "project_id": about.project, "name": label(about.name), "status": "ACTIVE"}
        insert_resource(self.sql, "routers", row, self.revision)
        has_providers = self.recorded.release != "Zed"
        extra = {"router_id": router, "ha": has_providers, "availability_zone_hints": "[]"}
        self.sql.insert("router_extra_attributes", extra)
        if has_providers:
            self.sql.insert("providerresourceassociations", {"provider_name": "ovn", "resource_id": router})

    def _associate(self, floating: str, seen: wiring.FloatingIp, changes: dict[str, Any]) -> None:
        gateway = self.running.routers[seen.router].gateway
        if not gateway or (seen.port and seen.port not in self.running.ports):
            return  # neutron cannot have it so, and `verify` will say that it differs.
        network = self.running.ports[gateway].network
        behind = {each.inside: self._port_with(each.inside, seen.router) for each in seen.forwardings}
        project = self.running.project_of([seen.port, *behind.values()])
        if floating in self._floating:
            self.work.change(Topic.CORRECTED, f"floating IP {floating}, from ovn: {', '.join(changes)}")
        else:
            self._insert_floating(floating, seen.address, network, project)
        inside = {"fixed_port_id": seen.port or None, "fixed_ip_address": seen.inside or None}
        self.sql.update("floatingips", {"id": floating}, {**inside, "router_id": seen.router, "status": "ACTIVE"})
        for first, last in _spans(seen.forwardings - self._kept.get(floating, set())):
            if port := behind[first.inside]:
                self._insert_forwarding(floating, port, first, last)
        if "limits" in changes:
            self.ports.policies.bind("fip_id", floating, network, project, seen.limits)

    def _insert_floating(self, floating: str, address: str, network: str, project: str) -> None:
        """OVN has nothing of the port that holds its address."""
        own = derived_id("port", floating)
        self.work.change(
            Topic.ADDED,
            f"floating IP {floating} ({address}), from ovn",
            entries.seen("floatingip", floating, exists=True),
        )
        self.work.note(
            Topic.LOST,
            f"Floating IP {floating} is given to project {project}, with the new port {own}.",
            entries.lost("floatingip", floating, project_id=project, floating_port_id=own),
        )
        port = schema.Port(own, network, self.running.about[floating].mac or mac_for(own), floating, wiring.FLOATING)
        self.ports.insert(port, "", "N/A")
        self.ports.bindings.write(own, UNBOUND)
        self.sql.insert("portsecuritybindings", {"port_id": own, "port_security_enabled": 0})
        if not self.ports.addresses.give(port, address, take=True):
            why = "OVN does not show its range. Add it with `verify --mend`"
            self.work.note(Topic.LOST, f"The subnet of floating IP {address} is missing from network {network}: {why}.")
        row = {"id": floating, "project_id": project, "floating_ip_address": address, "floating_port_id": own}
        insert_resource(self.sql, "floatingips", {**row, "floating_network_id": network}, self.revision)

    def _insert_forwarding(self, floating: str, port: str, first: wiring.Forwarding, last: wiring.Forwarding) -> None:
        uuid = derived_id(floating, *map(str, (*first, *last)))
        self.work.note(Topic.ADDED, f"port forwarding {uuid} of floating IP {floating}, from ovn: its own id is lost")
        row: dict[str, object] = {"id": uuid, "floatingip_id": floating, "protocol": first.protocol}
        row |= {"internal_neutron_port_id": port, "internal_ip_address": first.inside}
        row |= {"external_port_start": first.outer_port, "external_port_end": last.outer_port}
        row |= {"internal_port_start": first.inner_port, "internal_port_end": last.inner_port}
        insert_resource(self.sql, "portforwardings", row, self.revision)

    def _port_with(self, ip: str, router: str) -> str:
        networks = sorted(self.running.ports[port].network for port in self.running.routers[router].ports)
        subnets = filter(None, (self.ports.networks.subnet_of(network, ip) for network in networks))
        return next(filter(None, (self.ports.addresses.holders[subnet.id].get(ip) for subnet in subnets)), "")


def _spans(forwardings: frozenset[wiring.Forwarding]) -> Iterator[tuple[wiring.Forwarding, wiring.Forwarding]]:
    """The first and the last of each. A range of outer ports leads to one inner port, or to a range that is as long."""
    rest = sorted(forwardings, reverse=True)
    while rest:
        first = last = rest.pop()
        while rest and first.is_in_a_range:
            steps = (0, 1) if first == last else (int(first.inner_port != last.inner_port),)
            outer = last.outer_port + 1
            if rest[-1] not in (last._replace(outer_port=outer, inner_port=last.inner_port + step) for step in steps):
                break
            last = rest.pop()
        yield first, last
