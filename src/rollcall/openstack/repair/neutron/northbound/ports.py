"""Ports as OVN has them, also those of silent hosts and of no VM. A hypervisor's word counts for where its own are."""

import json
from typing import Any

from msgspec.structs import replace

from rollcall.backup.openstack import schema
from rollcall.model.ids import mac_for
from rollcall.openstack.ovn import records, wiring
from rollcall.openstack.ovn.recorded import grouped
from rollcall.openstack.repair.entries import dumped, lost, seen
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.neutron.addresses import Addresses
from rollcall.openstack.repair.neutron.bindings import UNBOUND
from rollcall.openstack.repair.neutron.networks import insert_resource
from rollcall.openstack.repair.neutron.northbound.networks import OvnNetworks
from rollcall.openstack.repair.neutron.northbound.policies import Policies
from rollcall.openstack.repair.neutron.ports import PROVISIONED, Ports
from rollcall.openstack.repair.sql import Columns, label
from rollcall.openstack.repair.work import MARK, Server, Topic, derived_id


class OvnPorts(Ports):
    networks: OvnNetworks

    def __init__(self, networks: OvnNetworks, addresses: Addresses) -> None:
        super().__init__(networks.work, networks, addresses)
        self.running, self.recorded, self.policies = networks.running, networks.recorded, Policies(networks)

    def repair(self) -> None:
        for port in sorted(self.rows.keys() - self.running.ports.keys()):  # First: a newer one may have its MAC.
            self._not_in_ovn(self.rows[port])
        super().repair()
        for port in sorted(self.rows.keys() - self.running.ports.keys()):
            if self.rows[port].device_owner.startswith("compute:"):
                self.work.note(Topic.UNCONFIRMED, f"port {port}", dumped("port", port))

    def delete_networks(self) -> None:
        """Those that OVN lacks, with neutron's own ports there. Comes when no router has one of them."""
        gone = self.networks.by_id.keys() - self.running.networks.keys()
        left = grouped(
            (row for row in (self.rows | self.added).values() if row.network_id in gone), lambda row: row.network_id
        )
        for network in sorted(gone):
            if all(row.id in self.rows and row.device_owner.startswith("network:") for row in left[network]):
                for row in left[network]:
                    self.work.change(Topic.CORRECTED, f"port {row.id} is deleted with its network, from ovn")
                    self.delete(row)
                self.networks.delete(network)
            else:
                ports = ", ".join(row.id for row in left[network])
                kept = [dumped("network", network), *(dumped("port", row.id) for row in left[network])]
                kept += (dumped("subnet", each.id) for each in self.networks.dumped[network])
                self.work.note(Topic.LOST, f"Network {network} was deleted, but is kept for its ports: {ports}.", *kept)

    def _of_server(self, port: str, fact: Fact, server: Server) -> None:
        if not (fact.is_subport and port in self.running.ports):  # nova knows nothing of a subport.
            super()._of_server(port, fact, server)

    def _outside_nova(self, port: str, fact: Fact) -> None:
        if port not in self.running.ports:
            super()._outside_nova(port, fact)

    def _secure(self, port: str, fact: Fact, server: Server) -> None:
        if port not in self.running.ports:
            super()._secure(port, fact, server)

    def _follow_host(self, row: schema.Port, fact: Fact, server: Server) -> None:
        if row.id not in self.running.ports:
            super()._follow_host(row, fact, server)

    def _follow_network(self, reported: dict[str, Fact]) -> None:
        plugged = {each.row.id for ports in self.plugged.values() for each in ports}
        # In OVN's order, in which its objects lie in memory, most ports are passed over sooner.
        unsettled = {port for port, wired in self.running.ports.items() if not self._is_as_dumped(port, wired)}
        for port in sorted(self.running.ports):
            if port in unsettled or port in self.addresses.changed or port not in self.rows:
                self._follow_port(port, self.running.ports[port], is_plugged=port in plugged)
        self._follow_trunks()
        self._follow_unseen_vms(reported)

    def _is_as_dumped(self, port: str, wired: wiring.Port) -> bool:
        row, about = self.rows.get(port), self.running.about[port]
        if not row or (row.device_id, row.device_owner) != (about.device, about.owner) or self._new_status(row):
            return False
        return not wired.unlike(self.recorded.ports.get(port))

    def _follow_unseen_vms(self, reported: dict[str, Fact]) -> None:
        """nova-compute binds the ports of each VM on its record to itself, also of one in ERROR that runs elsewhere."""
        hosts: dict[str, set[str]] = {}
        for port in self.running.ports.keys() - reported.keys():
            wired, vm = self.running.ports[port], self.running.about[port].device
            if wired.host and vm in self.work.doubts and vm not in self.work.servers:
                hosts.setdefault(vm, set()).add(wired.host)
        for cell in self.work.databases.all("nova") if hosts else ():
            nodes = {row.host: row.hypervisor_hostname for row in cell.current(schema.ComputeNode)}
            for row in cell.current(schema.Instance):
                is_unseen = not self.work.evidence.vms.get(row.uuid, Fact()).reported
                if is_unseen and row.host and row.host not in (found := hosts.get(row.uuid, {row.host})):
                    host = min(found)
                    self.work.change(Topic.CORRECTED, f"VM {row.uuid} is unseen, and on {host}, from ovn")
                    place = {"host": host, "node": nodes.get(host, host)}
                    self.work.writer(cell).update("instances", {"uuid": row.uuid}, place)

    def _follow_port(self, port: str, wired: wiring.Port, *, is_plugged: bool) -> None:
        about, changes = self.running.about[port], wired.unlike(self.recorded.ports.get(port))
        row = self.rows.get(port) or self.added.get(port)
        if row is None:
            row = schema.Port(port, wired.network, wired.mac or mac_for(port), about.device, about.owner)
            if self._add(row, about.project, f"port {port}, from ovn", "ACTIVE" if about.is_up else "DOWN"):
                return
            if not wired.mac:
                self.work.note(
                    Topic.LOST,
                    f"Port {port} has a new MAC address, since OVN does not tell its own.",
                    lost("port", port, mac_address=row.mac_address),
                )
        # One that has only left its VM stays with it until that is approved.
        elif not is_plugged and (about.device, about.owner) != (row.device_id, row.device_owner):
            changes |= {"device": about.device} if about.owner or not row.device_owner.startswith("compute:") else {}
        if changes and port in self.rows:
            self.work.note(Topic.CORRECTED, f"port {port}, from ovn: {', '.join(changes)}")
        self.work.script.about(f"Port {port} as OVN has it")
        if "device" in changes:
            self.sql.update("ports", {"id": port}, {"device_id": about.device, "device_owner": about.owner})
            if about.device != row.device_id:
                self._unplug(row)
        if not is_plugged:
            self._place(row, wired, changes)
        if port not in self.rows and about.name:
            self.sql.update("ports", {"id": port}, {"name": label(about.name)})
        if "addresses" in changes or port in self.addresses.changed:
            self._follow_addresses(row, {address.partition("/")[0] for address in wired.addresses})
        self._follow_settings(port, wired, changes)
        if status := self._new_status(self.rows.get(port) or self.added[port]):
            self.sql.update("ports", {"id": port}, {"status": status})

    def _new_status(self, row: schema.Port) -> str:
        """neutron sets each port's status anew as it starts, but takes hours to reach the last of a large cloud."""
        about = self.running.about[row.id]
        # OVN can go on saying that a port is up when its guest has gone.
        is_up = about.is_up and self.work.evidence.is_in_use(self.work.evidence.ports.get(row.id, Fact()))
        status = "ACTIVE" if is_up else "DOWN"
        return "" if about.owner.startswith("network:") or row.status == status else status

    def _place(self, row: schema.Port, wired: wiring.Port, changes: dict[str, Any]) -> None:
        if "mac" in changes and (row.network_id, changes["mac"]) not in self._by_mac:
            self._change_mac(row, changes["mac"])
        if row.id in self.rows and not changes.keys() & {"host", "vnic_type"}:
            return
        if wired.host and wired.vnic_type in (None, "normal") and self.bindings.of(row.id).vnic_type == "normal":
            self.bindings.bind(row, Fact(), wired.host)
        else:
            self.bindings.write(row.id, replace(UNBOUND, host=wired.host or "", vnic_type=wired.vnic_type or "normal"))

    def _follow_addresses(self, row: schema.Port, ips: set[str]) -> None:
        held = list(self.addresses.of_port.get(row.id, ()))
        if {ip for _, ip in held} == ips:
            return
        for subnet, ip in held:
            if ip not in ips:
                self.addresses.free(row.id, subnet, ip)
        for ip in sorted(ips):
            self.addresses.give(row, ip, take=True)

    def _follow_settings(self, port: str, wired: wiring.Port, changes: dict[str, Any]) -> None:
        if "enabled" in changes and (port in self.rows or not wired.enabled):
            self.sql.update("ports", {"id": port}, {"admin_state_up": wired.enabled})
        if "secured" in changes or port not in self.rows:
            self._rewrite("portsecuritybindings", port, [{"port_security_enabled": bool(wired.secured)}])
        if "pairs" in changes:
            pairs = sorted(wired.pairs)
            self._rewrite("allowedaddresspairs", port, [{"mac_address": mac, "ip_address": ip} for mac, ip in pairs])
        if "groups" in changes:
            groups = sorted(wired.groups)
            self._rewrite("securitygroupportbindings", port, [{"security_group_id": group} for group in groups])
        if "dhcp_options" in changes:
            self._follow_options(port, wired)
        if "dns_name" in changes and (port in self.rows or wired.dns_name):
            unset = dict.fromkeys((f"{at}_dns_{it}" for at in ("current", "previous") for it in ("name", "domain")), "")
            self.sql.insert("portdnses", {"port_id": port, **unset, "dns_name": ""}, unless={"port_id": port})
            self.sql.update("portdnses", {"port_id": port}, {"dns_name": wired.dns_name})
        if "limits" in changes and wired.secured is not None:  # neutron limits no port of its own.
            self.policies.bind("port_id", port, wired.network, self.running.about[port].project, wired.limits)

    def _follow_options(self, port: str, wired: wiring.Port) -> None:
        """Where DHCP is off they do not show, and stay."""
        held = self.addresses.of_port.get(port, ())
        served = sorted({subnet.range.version for subnet, _ in held if subnet.id in self.running.dhcp})
        if served and port in self.rows:
            self.sql.delete("extradhcpopts", {"port_id": port, "ip_version": served})
        for version, name, value in sorted(each for each in wired.dhcp_options if each[0] in served):
            row = {"id": derived_id(port, str(version), name), "port_id": port, "ip_version": version}
            alias = wiring.DHCP_OPTIONS[version].get(name, name).split()[0]
            self.sql.insert("extradhcpopts", {**row, "opt_name": alias, "opt_value": label(value)})

    def _rewrite(self, table: str, port: str, rows: list[Columns]) -> None:
        if port in self.rows:
            self.sql.delete(table, {"port_id": port})
        for row in rows:
            self.sql.insert(table, {"port_id": port, **row})

    def _follow_trunks(self) -> None:
        trunks = {row.port_id: row.id for row in self.work.databases.one("neutron").rows(records.Trunk)}
        dumped, written = self.recorded.ports, self.rows.keys() | self.added.keys()
        subports = {port for ports in (dumped, self.running.ports) for port, wired in ports.items() if wired.trunk}
        places = ((port, self.running.ports[port].trunk) for port in sorted(subports) if port in self.running.ports)
        changed = [
            (port, trunk)
            for port, trunk in places
            if trunk != (dumped[port].trunk if port in dumped else ()) and {port, *trunk[:1]} <= written
        ]
        self.work.script.about("Trunks as OVN has them")
        for port, _ in changed:  # First, since two may have exchanged their VLANs.
            self.sql.delete("subports", {"port_id": port})
            self.sql.update("ml2_port_bindings", {"port_id": port}, {"profile": ""})
        for port, (parent, vlan) in ((port, trunk) for port, trunk in changed if trunk):
            if parent not in trunks:
                trunks[parent] = trunk = derived_id("trunk", parent)
                self.work.note(Topic.ADDED, f"trunk {trunk} of port {parent}, from ovn: its own id is lost")
                row = {"id": trunk, "port_id": parent, "name": "", "project_id": self.running.about[parent].project}
                insert_resource(self.sql, "trunks", row, self.networks.revision)
            tag = {"segmentation_type": "vlan", "segmentation_id": vlan}
            self.sql.insert("subports", {"port_id": port, "trunk_id": trunks[parent], **tag})
            profile = json.dumps({"parent_name": parent, "tag": vlan})
            self.sql.update("ml2_port_bindings", {"port_id": port}, {"profile": profile})

    def _not_in_ovn(self, row: schema.Port) -> None:
        """It was deleted. It is kept like all that seems gone, but anyone may have its pairs' addresses by now."""
        if self.recorded.ports[row.id].pairs:
            self.work.change(Topic.CORRECTED, f"port {row.id} loses its allowed address pairs: it is not in OVN")
            self.sql.delete("allowedaddresspairs", {"port_id": row.id})
        is_users = not row.device_owner.startswith(("network:", "compute:", PROVISIONED, MARK))
        is_reported = self.work.evidence.ports.get(row.id, Fact()).reported
        if is_users and not is_reported and self.work.gone.is_approved("port", row.id, about="not in OVN"):
            self.work.change(Topic.DELETED, f"port {row.id}, which is not in OVN", seen("port", row.id, exists=False))
            self.delete(row)
        elif is_users:
            self.work.state("It seems gone: it is not in OVN", dumped("port", row.id))
