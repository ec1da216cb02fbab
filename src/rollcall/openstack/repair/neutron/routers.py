"""When neutron's L3 agent starts, it makes its routers as the database has them.

No machine tells enough to restore a router, so each difference only stops the repair. journal/bugs/newer-routers.md.
"""

import ipaddress
from collections import defaultdict
from collections.abc import Iterator

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.conversion import L3_AGENT
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.neutron.addresses import Addresses
from rollcall.openstack.repair.work import Topic, Work

_DISTRIBUTED = "network:router_interface_distributed"  # Such a router is on no host until something there needs it.
_GATEWAY = "network:router_gateway"
_ROUTERS_OWN = (_GATEWAY, _DISTRIBUTED, "network:router_interface", "network:ha_router_replicated_interface")


def compare_routers(work: Work, addresses: Addresses) -> None:
    """Comes after every address has found its port."""
    evidence, neutron = work.evidence, work.databases.one("neutron")
    owners = {port.id: port.device_id for port in neutron.rows(schema.Port)} if evidence.on_routers else {}
    seen: dict[str, list[Fact]] = defaultdict(list)
    floating = {ip for _, ip in addresses.routed}
    for each in evidence.on_routers:
        port, ip = each["port"], each["ip"]
        is_own = any(ip == own for _, own in addresses.of_port.get(port, ()))
        # One `fg-` port answers for the floating IPs of all its host's distributed routers.
        is_routed = ip in floating if each["device"].startswith("fg-") else (owners.get(port), ip) in addresses.routed
        if port in owners and not each["device"].startswith("fg-"):
            seen[owners[port]].append(each)
        if not (is_own or is_routed or each["dynamic"]):  # The agent leaves what router advertisements gave.
            why = f"it would remove {ip} from the router's port {port}, unless that router or floating IP is made anew"
            work.keep_stopped(f"{each['host']}, its L3 agent: {why}", each["host"])
    if not any(agent.agent_type == L3_AGENT for agent in neutron.rows(schema.Agent)):
        return
    dumped = _Dumped(work, addresses)
    for router in sorted(dumped.routers):
        hosts = ", ".join(sorted({each["host"] for each in seen[router]}))
        for why in dumped.differences(router, seen[router]):
            who = f"{hosts}, its L3 agent" if hosts else "every host with an L3 agent"
            work.keep_stopped(f"{who}: on router {router}, {why}", daemon="neutron-l3-agent")
    # Not `floating`, of which some have just been dissociated.
    if released := {ip for _, ip in addresses.routed} - {each["ip"] for each in evidence.on_routers}:
        leased = {address.ip for address in evidence.addresses if address.mac and address.state == "unknown"}
        for ip in sorted(released if evidence.has_blind_spot else released & leased):
            why = f"it would take {ip}, which an unseen guest may have, unless that floating IP is deleted first"
            work.keep_stopped(f"every host with an L3 agent: {why}", daemon="neutron-l3-agent")


class _Dumped:
    """The routers that the L3 agent would make after the repair, in the words of Rollcall's agents."""

    def __init__(self, work: Work, addresses: Addresses) -> None:
        self._work, self._addresses = work, addresses
        neutron = work.databases.one("neutron")
        self.routers = {row.id: row for row in neutron.rows(schema.Router)}
        self._ports: dict[str, list[schema.Port]] = defaultdict(list)
        self._disabled: set[str] = set()  # Interfaces. The L3 agent keeps a gateway that is disabled.
        for port in neutron.rows(schema.Port) if self.routers else ():
            if port.device_owner in _ROUTERS_OWN and port.device_owner != _GATEWAY and port.admin_state_up == "0":
                self._disabled.add(port.id)
            if port.device_owner in _ROUTERS_OWN and port.admin_state_up != "0" and addresses.of_port.get(port.id):
                self._ports[port.device_id].append(port)
        self._routes: dict[str, set[tuple[str, str]]] = defaultdict(set)
        for route in neutron.rows(schema.Route):
            self._routes[route.router_id].add(_route(route.destination, route.nexthop))
        self._translations: dict[str, dict[str, str]] = defaultdict(dict)  # By router. Each with the port it leads to.
        floating = {row.id: row for row in neutron.rows(schema.FloatingIp)}
        for row in floating.values():
            self._translate(row, row.fixed_port_id, row.fixed_ip_address)
        for rule in neutron.rows(schema.Forwarding):
            outer = _span(rule.external_port_start, rule.external_port_end)
            inner = _span(rule.internal_port_start, rule.internal_port_end)
            if own := floating.get(rule.floatingip_id):
                self._translate(
                    own, rule.internal_neutron_port_id, rule.internal_ip_address, rule.protocol, outer, inner
                )

    def _translate(self, floating: schema.FloatingIp, port: str, ip: str, *ports: str) -> None:
        """Unless the repair has ended it, with either of its addresses."""
        router, outside = floating.router_id, floating.floating_ip_address
        has_address = any(ip == own for _, own in self._addresses.of_port.get(port, ()))
        if has_address and (router, outside) in self._addresses.routed:
            self._translations[router][",".join((outside, ip, *ports)).lower()] = port

    def differences(self, router: str, seen: list[Fact]) -> Iterator[str]:
        """`seen` are the addresses that it has now, on all its hosts."""
        if self.routers[router].admin_state_up == "0":
            if seen:
                yield "it would remove everything, unless that router is enabled first"
            return
        present = {each["port"] for each in seen}
        for disabled in sorted(present & self._disabled):
            yield f"it would remove port {disabled}, unless that is enabled first"
        for port in self._ports[router]:
            if port.id not in present and (seen or port.device_owner != _DISTRIBUTED):
                yield f"it would bring back port {port.id}, which no host has, unless that is removed first"
        if not all(each["router_read"] for each in seen):
            yield (
                "it may change translations or routes that are unread. An agent reads them "
                "within minutes, with iptables-save: export again then"
            )
            return
        yield from self._of_translations(router, {word for each in seen for word in each["nat"].split()}, present)
        routes = {_route(*word.split(",")) for each in seen for word in each["routes"].split()}
        yield from self._of_routes(router, routes, present)

    def _of_translations(self, router: str, running: set[str], present: set[str]) -> Iterator[str]:
        dumped = self._translations[router]
        for word in sorted(running - dumped.keys() - {"snat"}):
            yield f"it would end {_translation(word)}, unless that is made anew"
        for word in sorted(dumped.keys() - running):
            # Deleting a VM ends its translations. The repair keeps that port, so a forwarding leads to nobody else.
            guest = self._work.evidence.ports.get(dumped[word], Fact())
            if guest["vm"] and not guest.reported and word.count(",") == 1:
                self._dissociate(router, word.partition(",")[0])
            elif not guest.absent:
                yield f"it would bring back {_translation(word)}, unless that is removed first"
        gateways = [port.id for port in self._ports[router] if port.device_owner == _GATEWAY and port.id in present]
        has_v4 = any("." in ip for port in gateways for _, ip in self._addresses.of_port[port])
        if has_v4 and (is_on := "snat" in running) != (self.routers[router].enable_snat != "0"):
            yield f"it would switch source NAT {'off' if is_on else 'on'}, unless `enable_snat` is corrected first"

    def _dissociate(self, router: str, outside: str) -> None:
        work, unset = self._work, dict.fromkeys(("fixed_port_id", "fixed_ip_address", "router_id"))
        work.change(Topic.CORRECTED, f"floating IP {outside} leads nowhere: its router does not translate it")
        where = {"router_id": router, "floating_ip_address": outside}
        work.writer(work.databases.one("neutron")).update("floatingips", where, {**unset, "status": "DOWN"})
        self._addresses.routed.discard((router, outside))

    def _of_routes(self, router: str, running: set[tuple[str, str]], present: set[str]) -> Iterator[str]:
        subnets = {subnet for port in present for subnet, _ in self._addresses.of_port.get(port, ())}
        gateways = [port.id for port in self._ports[router] if port.device_owner == _GATEWAY]
        exits = {subnet.gateway for port in gateways for subnet, _ in self._addresses.of_port[port]}
        # The kernel takes no route whose next hop is on none of the router's networks.
        dumped = {route for route in self._routes[router] if any(route[1] in subnet for subnet in subnets)}
        for destination, hop in sorted(running - dumped):
            if not (destination.endswith("/0") and hop in exits):
                yield f"it would lose the route to {destination} via {hop}, unless that is made anew"
        for destination, hop in sorted(dumped - running):
            yield f"it would bring back the route to {destination} via {hop}, unless that is removed first"


def _route(destination: str, hop: str) -> tuple[str, str]:
    return str(ipaddress.ip_network(destination, strict=False)), str(ipaddress.ip_address(hop))


def _span(first: str, last: str) -> str:
    return first if first == last else f"{first}-{last}"


def _translation(word: str) -> str:
    outside, inside, *ports = word.split(",")
    if not ports:
        return f"the translation of floating IP {outside} to {inside}"
    return f"the forwarding from {outside} to {inside} ({' '.join(ports)})"
