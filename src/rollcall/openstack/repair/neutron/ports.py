"""neutron's ports: which VM each belongs to, where it is bound, and its addresses."""

import re
from collections import defaultdict
from itertools import chain, filterfalse
from operator import attrgetter
from typing import NamedTuple

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Databases
from rollcall.model.ids import UUID, mac_for
from rollcall.openstack.repair import understood
from rollcall.openstack.repair.entries import dumped, lost, seen, withheld
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.neutron.addresses import Addresses
from rollcall.openstack.repair.neutron.assignments import Assignments
from rollcall.openstack.repair.neutron.bindings import UNBOUND, Bindings
from rollcall.openstack.repair.neutron.networks import Networks, delete_resource, insert_resource
from rollcall.openstack.repair.neutron.security import Security
from rollcall.openstack.repair.nova.instances import GONE, NEW
from rollcall.openstack.repair.work import MARK, Doubt, Server, Topic, Work, derived_id, is_provisioned, stand_in_id

PROVISIONED = "rollcall:vm"  # The owner of a port whose VM Rollcall made.


class Plugged(msgspec.Struct, frozen=True):
    """A VM's port as it stands after the repair."""

    fact: Fact
    row: schema.Port
    binding: schema.Binding


class _Dumped(NamedTuple):
    rows: dict[str, schema.Port]
    withheld: set[str]  # By an earlier repair. Their rows are as before that.
    by_mac: dict[tuple[str, str], str]  # With the network.
    by_nic: dict[tuple[str, str], str]  # The device and the MAC.


def dumped_ports(databases: Databases) -> _Dumped:
    rows = {port.id: port for port in databases.one("neutron").rows(schema.Port)}
    withheld = {port.id for port in rows.values() if port.device_id == MARK}
    rows |= {port: msgspec.structs.replace(rows[port], device_id="") for port in withheld}
    by_mac = {(port.network_id, port.mac_address.lower()): port.id for port in rows.values()}
    by_nic = {(port.device_id, port.mac_address.lower()): port.id for port in rows.values()}
    return _Dumped(rows, withheld, by_mac, by_nic)


class Ports:
    def __init__(self, work: Work, networks: Networks, addresses: Addresses) -> None:
        self.work, self.networks, self.addresses, self.sql = work, networks, addresses, networks.sql
        self.rows, self._withheld_before, self._by_mac, self._by_nic = work.databases.take(dumped_ports)
        self._leases = {  # Of the guests' ports that a silent host may have.
            port.id: leases
            for port in self.rows.values()
            if (leases := work.evidence.leases_if_unseen(port.id, port.network_id, port.mac_address))
            and port.device_owner.partition(":")[0] in ("", "compute")
        }
        self.bindings, self.assignments = Bindings(work, networks), Assignments(work, addresses)
        self.security = Security(work, addresses, self.assignments.pairs)
        self.plugged: dict[str, list[Plugged]] = defaultdict(list)  # By VM.
        self.added: dict[str, schema.Port] = {}
        self._stand_ins: set[str] = set()
        self._unplugged: set[tuple[str, str]] = set()

    def repair(self) -> None:
        reported = {self._id(fact): fact for fact in self.work.evidence.ports.values() if fact.reported}
        for port in sorted(self._withheld_before):
            self.work.script.about(f"Forget that an earlier repair withheld port {port}")
            self.sql.update("ports", {"id": port}, {"device_id": ""})
        for row in list(self.rows.values()):
            if row.device_owner == MARK:
                self.work.change(Topic.LIFTED, f"stand-in port {row.id}")
                self.delete(row)
            elif row.id not in reported:
                self._unreported(row)
        for port in sorted(reported):
            if server := self.work.servers.get((fact := reported[port])["vm"]):
                self._of_server(port, fact, server)
            elif fact["vm"] in self.work.doubts and port not in self.rows:
                self.work.keep_stopped(f"{fact['host']}: port {port} of VM {fact['vm']} is not added", fact["host"])
                self.work.state(f"Its VM {fact['vm']} is locked", lost("port", port, exists=False))
            elif fact["vm"] and port not in self.rows:
                self._outside_nova(port, fact)
            elif fact["owner"] == "dhcp" and port in self.rows:
                self.work.script.about(f"Corrected: DHCP port {port}")
                self.assignments.repair(self.rows[port], fact, is_new=False)
            elif fact["owner"] == "dhcp":
                self._of_dhcp_server(port, fact)
        self._follow_network(reported)
        for port, fact in reported.items():
            self._guard(port, fact)
        self._add_stand_ins([fact for port, fact in reported.items() if port not in self.rows and self._is_novas(fact)])
        self.security.compare(self.rows | self.added, self._stand_ins)
        self._keep_networks()
        self._withhold_spare(reported)

    def _withhold_spare(self, reported: dict[str, Fact]) -> None:
        """nova gives a VM any port that has no device. OVN shows each port's."""
        plugged, held = {each.row.id for ports in self.plugged.values() for each in ports}, set()
        for row in self.rows.values() if not self.work.is_all_in_ovn else ():
            if row.id in plugged or row.device_owner.startswith(("network:", "trunk:", PROVISIONED)):
                continue
            is_spare = not row.device_id or not self.is_still_of(row.id, row.device_id)
            if is_spare and (
                self._is_novas(reported[row.id]) if row.id in reported else self.work.evidence.has_blind_spot
            ):
                held.add(row.id)
                self.work.change(Topic.HELD_PORTS, f"port {row.id}", withheld("port", row.id, device_id=MARK))
                self.sql.update("ports", {"id": row.id, "device_id": ""}, {"device_id": MARK})
        for port in sorted(self._withheld_before - held):
            self.work.note(Topic.LIFTED, f"port {port}")

    def _follow_network(self, reported: dict[str, Fact]) -> None:
        """For what the network's own servers tell of ports. DHCP has the addresses of unseen ones."""
        for port, leases in self._leases.items():
            if port in self.rows and port not in reported:
                self.assignments.follow_unseen(self.rows[port], leases, self._is_vacant)

    def is_still_of(self, port: str, vm: str) -> bool:
        return port in self.rows and self.rows[port].device_id == vm and (port, vm) not in self._unplugged

    def _guard(self, port: str, fact: Fact) -> None:
        """Deleting a VM unbinds or deletes each port in its record, whoever uses that now."""
        former = self.rows[port].device_id if port in self.rows else ""
        is_anothers = former and fact["vm"] not in ("", former) and self.is_still_of(port, former)
        if is_anothers and former not in self.work.servers and former not in self.work.deleted:
            self.work.doubt(former, Doubt.UNKNOWN, f"its record has port {port}, which another VM uses")

    def _is_novas(self, port: Fact) -> bool:
        return self.work.evidence.vms.get(port["vm"], Fact())["manager"] == "nova"

    def _id(self, fact: Fact) -> str:
        """A hypervisor makes up a name for a port whose UUID it cannot tell."""
        port = fact["port"]
        return (
            port if port in self.rows or re.fullmatch(UUID, port) else self._by_nic.get((fact["vm"], fact["mac"]), port)
        )

    def _unreported(self, row: schema.Port) -> None:
        fact = self.work.evidence.ports.get(row.id, Fact())
        vm = row.device_id if row.device_owner.startswith("compute:") else ""
        is_orphan = vm in self.work.deleted
        # A hypervisor cannot name the port of a passed-through card, so its silence shows nothing.
        has_left = self.work.is_settled(vm, "ports") and self.bindings.of(row.id).vnic_type == "normal"
        is_released = fact.absent and bool(fact["vm"]) and self._is_released(row.id)
        if not (is_orphan or has_left or (is_released and not row.device_id)):
            return
        about = f"no longer on VM {vm}" if vm else "its addresses have been released"
        # Until it is absent, an unseen host may have it.
        if not is_orphan and not (fact.absent and self.work.gone.is_approved("port", row.id, about=about)):
            self.work.state(f"It seems gone: {about}", dumped("port", row.id))
            if vm:
                self.work.doubt(vm, Doubt.LEFTOVER, f"port {row.id} seems to have left it")
        elif is_released:
            self.work.change(Topic.DELETED, f"port {row.id}, whose addresses have been released")
            self.delete(row)
        else:
            self.work.change(
                Topic.CORRECTED,
                f"port {row.id} has left VM {row.device_id}, and keeps its addresses",
                withheld("port", row.id, exists=True, device_id=""),
            )
            self.sql.update("ports", {"id": row.id}, {"device_id": "", "device_owner": "", "status": "DOWN"})
            self.bindings.write(row.id, UNBOUND)
            self._unplug(row)

    def _is_released(self, port: str) -> bool:
        held = {(subnet.space, ip) for subnet, ip in self.addresses.of_port.get(port, ())}
        return bool(held) and held <= self.work.evidence.released

    def delete(self, row: schema.Port) -> None:
        self.addresses.free_all_of(row.id)
        self.sql.update("floatingips", {"fixed_port_id": row.id}, dict.fromkeys(("fixed_port_id", "fixed_ip_address")))
        delete_resource(self.sql, "ports", row.id)
        self._unplug(row)
        del self.rows[row.id], self._by_mac[row.network_id, row.mac_address.lower()]

    def _unplug(self, row: schema.Port) -> None:
        """Tell nova that the VM which the dump names has the port no more."""
        self._unplugged.add((row.id, row.device_id))
        if server := self.work.servers.get(row.device_id):
            where = {"uuid": row.id, "instance_uuid": row.device_id, "deleted": 0}
            self.work.writer(server.cell).update("virtual_interfaces", where, GONE)

    def _of_server(self, port: str, fact: Fact, server: Server) -> None:
        vm, owner = fact["vm"], f"compute:{server.zone}"
        about = f"port {port} of VM {vm} on {server.host}"
        row = self.rows.get(port)
        if why := self._why_not(port, fact, server):
            self._leave(port, fact, server, why)
            return
        if row is None:
            row = schema.Port(port, self._network(fact), fact["mac"], vm, owner)
            if why := self._add(row, server.project, about):
                self._leave(port, fact, server, why)
                return
            if fact["features"]:
                self.work.doubt(vm, Doubt.INEXACT, f"not restored on port {port}: {fact['features']}")
            self._secure(port, fact, server)
        else:
            self.work.script.about(f"Corrected: {about}")
        changes = self.work.script.changes
        if has_new_mac := _has_new_mac(row, fact):
            row = self._change_mac(row, fact["mac"])
        if fact.is_subport:  # It belongs to its trunk, and nova does not know of it.
            self.bindings.bind(row, fact, server.host)
            return
        is_plugged_anew = has_new_mac or row.device_id != vm or port not in self.rows
        is_plugged_anew |= server.is_new or server.is_half_built
        if row.device_id != vm:
            self.sql.update("ports", {"id": port}, {"device_id": vm, "device_owner": owner})
            self._unplug(row)
        if is_plugged_anew:
            key = {"address": f"{row.mac_address}/{port}", "deleted": 0}
            nova = self.work.writer(server.cell)
            nova.update("virtual_interfaces", key, GONE)
            nova.insert("virtual_interfaces", {**NEW, **key, "uuid": port, "instance_uuid": vm})
        binding = self.bindings.bind(row, fact, server.host)
        self._follow_host(row, fact, server)
        if port in self.rows and self.work.script.changes > changes:
            self.work.note(Topic.CORRECTED, about)
        self.plugged[vm].append(Plugged(fact, row, binding))

    def _follow_host(self, row: schema.Port, fact: Fact, server: Server) -> None:
        """For the port's link, firewall and addresses."""
        if self.work.evidence.is_in_use(fact):
            self._keep_link(row, fact, server)
        if row.id in self.rows:
            self.security.keep(row.id, fact, server)
        self.assignments.repair(row, fact, is_new=row.id not in self.rows)

    def _keep_link(self, row: schema.Port, fact: Fact, server: Server) -> None:
        """neutron's agent wires a port, or cuts it off, by `admin_state_up`."""
        is_cut_off, is_disabled = fact["cut_off"] == "true", row.admin_state_up == "0"
        if is_disabled and not is_cut_off and fact["network_type"]:
            self.sql.update("ports", {"id": row.id}, {"admin_state_up": 1})
        elif is_cut_off and not is_disabled:
            # One with no network was never wired: nova plugs every port in cut off.
            if fact.live and fact["network_type"] and not server.is_behind:
                self.sql.update("ports", {"id": row.id}, {"admin_state_up": 0, "status": "DOWN"})
                outcome = "so it is disabled. If nobody meant that, run `openstack port set --enable`"
            else:
                outcome = "and will be connected. If it was disabled, run `openstack port set --disable`"
            self.work.note(Topic.LOST, f"Port {row.id} of VM {fact['vm']} is cut off on {server.host}, {outcome}.")

    def _change_mac(self, row: schema.Port, mac: str) -> schema.Port:
        """neutron's firewall and DHCP go by it."""
        self.work.note(Topic.CORRECTED, f"port {row.id} has the MAC address {mac}")
        self.sql.update("ports", {"id": row.id}, {"mac_address": mac})
        if server := self.work.servers.get(row.device_id):
            self.work.writer(server.cell).update("virtual_interfaces", {"uuid": row.id, "deleted": 0}, GONE)
        del self._by_mac[row.network_id, row.mac_address.lower()]
        self._by_mac[row.network_id, mac] = row.id
        self.rows[row.id] = msgspec.structs.replace(row, mac_address=mac)
        return self.rows[row.id]

    def _why_not(self, port: str, fact: Fact, server: Server) -> str:
        """Why the port cannot be written as it is seen."""
        if fact.disputed:
            return "reports of it disagree"
        if (row := self.rows.get(port)) and _has_new_mac(row, fact):
            if rival := self._by_mac.get((row.network_id, fact["mac"])):
                return f"it has the MAC address of port {rival}"
            if not self.work.evidence.is_in_use(fact):
                return f"only its stopped VM's definition gives it the MAC address {fact['mac']}"
        strange = self.bindings.obstacles(port, fact, server.host)
        return f"it has {' and '.join(strange)}" if strange else ""

    def _leave(self, port: str, fact: Fact, server: Server, why: str) -> None:
        vm, outcome = fact["vm"], "stays as in the dump" if port in self.rows else "is not added"
        self.work.doubt(vm, Doubt.UNKNOWN, f"port {port} {outcome}: {why}")
        self.work.state(why, dumped("port", port) if port in self.rows else lost("port", port, exists=False))
        is_bound = port in self.rows and self.bindings.is_bound_to(port, server.host)
        if not is_bound or (_has_new_mac(self.rows[port], fact) and self.work.evidence.is_in_use(fact)):
            self.work.keep_stopped(f"{server.host}: port {port} of VM {vm} {outcome}: {why}", server.host)
        if fact["vif"] not in understood.PLAIN_VIFS or not fact["mac"]:
            self.work.crowded[server.host] = f"port {port} has a card that nova counts as free"

    def _outside_nova(self, port: str, fact: Fact) -> None:
        """neutron's agent cuts off any port that neutron lacks. One of Rollcall's is plain and has no firewall."""
        row, host = schema.Port(port, fact["network"], fact["mac"], "", PROVISIONED), self._host(fact)
        about, is_ours = f"port {port} of VM {fact['vm']}", is_provisioned(port)
        is_wired = fact["network_type"] and fact["cut_off"] != "true"
        if row.network_id not in self.networks.by_id or not (is_ours or is_wired):
            return
        if not is_ours:
            why = "nova did not make that VM"
        elif fact.disputed:
            why = "reports of it disagree"
        elif strange := self.bindings.obstacles(port, fact, host):
            why = f"it has {' and '.join(strange)}"
        else:
            why = self._add(row, "", f"{about} on {host}, which Rollcall made")
        if why:
            self.work.keep_stopped(f"{host}: {about} is not added: {why}", host)
            return
        self.sql.insert("portsecuritybindings", {"port_id": port, "port_security_enabled": 0})
        self.bindings.bind(row, fact, host)
        for address in self.work.evidence.addresses_by_port.get(port, ()):
            if address.claimed and not address.disputed:
                self.addresses.give(row, address.ip, take=False)

    def _host(self, fact: Fact) -> str:
        return self.work.evidence.hosts.get(fact["host"], Fact())["openstack_host"] or fact["host"]

    def _of_dhcp_server(self, port: str, fact: Fact) -> None:
        """neutron's DHCP agent takes over a reserved port, and so keeps the address that guests renew at."""
        row = schema.Port(port, fact["network"], fact["mac"], "reserved_dhcp_port", "network:dhcp")
        network = self.networks.by_id.get(row.network_id)
        host = self._host(fact)
        if not network:
            return
        if why := self._add(row, network.row.project_id, f"DHCP port {port}"):
            self.work.note(Topic.LOST, f"DHCP port {port} is not added: {why}.", lost("port", port, exists=False))
        else:
            if not network.row.project_id:
                self.work.state("Its network has no owner", lost("port", port, project_id=""))
            self.sql.insert("portsecuritybindings", {"port_id": port, "port_security_enabled": 0})
            if self.bindings.obstacles(port, fact, host):
                self.bindings.write(port, UNBOUND)  # The agent has it bound when it takes it over.
            else:
                self.bindings.bind(row, fact, host)
            self.assignments.repair(row, fact, is_new=True)

    def _network(self, fact: Fact) -> str:
        return fact["network"] or self.assignments.leased_network(fact)

    def _add(self, row: schema.Port, project: str, about: str, status: str = "ACTIVE") -> str:
        """Returns why not, if it cannot be added."""
        rival = self.rows.get(self._by_mac.get((row.network_id, row.mac_address), ""))
        if row.network_id not in self.networks.by_id or not re.fullmatch(UUID, row.id):
            return "its network or its id is unknown"
        if rival and not (
            self.work.evidence.ports.get(rival.id, Fact()).absent
            and self.work.gone.is_approved("port", rival.id, about=f"the newer port {row.id} has its MAC address")
        ):
            return f"port {rival.id} has its MAC address"
        if rival:
            self.work.change(Topic.DELETED, f"port {rival.id}, whose MAC address a newer port has")
            self.delete(rival)
        self.work.change(Topic.ADDED, about, seen("port", row.id, exists=True))
        self.insert(row, project, status)
        return ""

    def insert(self, row: schema.Port, project: str, status: str) -> None:
        usual = {"name": "", "admin_state_up": 1, "status": status, "ip_allocation": "immediate"}
        columns = msgspec.structs.asdict(row) | usual | {"project_id": project}
        insert_resource(self.sql, "ports", columns, self.networks.revision)
        self.added[row.id] = msgspec.structs.replace(row, status=status)
        self._by_mac[row.network_id, row.mac_address] = row.id

    def _secure(self, port: str, fact: Fact, server: Server) -> None:
        if self.security.secure(port, fact, server):
            return
        # Too closed can be seen and mended; too open goes unnoticed. The host keeps its rules while the agent rests.
        why = f"port {port} of VM {fact['vm']} has its project's default security group, as its own cannot be read"
        self.work.note(Topic.LOST, f"The {why}.", lost("port", port, security_groups=msgspec.UNSET))
        if self.work.evidence.is_in_use(fact):
            self.work.keep_stopped(f"{server.host}: {why}", server.host)
            self.work.doubt(fact["vm"], Doubt.INEXACT, f"not restored: the security groups of port {port}")

    def _add_stand_ins(self, newer: list[Fact]) -> None:
        """DHCP serves only ports that neutron has. Any other guest would lose its address when it renews."""
        macs = {fact["port"]: fact["mac"] for fact in newer}
        addresses = [each for each in self.work.evidence.addresses if each.state != "live" or each.port in macs]
        # Of two guests that claim an address, it is for the one that DHCP gives it to.
        for address in chain(filter(attrgetter("mac"), addresses), filterfalse(attrgetter("mac"), addresses)):
            # One that is on no host may be that of a machine which no agent sees.
            mac = macs.get(address.port) or (address.mac if address.state in ("unknown", "reserved") else "")
            if address.state == "absent" or not mac or address.subnet not in self.networks.subnets:
                continue
            network = self.networks.subnets[address.subnet][0].network
            row = schema.Port(stand_in_id(network, mac), network, mac, "", MARK)
            if self._by_mac.get((network, mac), row.id) != row.id or not self._is_vacant(row, address.ip):
                continue
            if (network, mac) not in self._by_mac:
                self._add_stand_in(row, mac)
            self.addresses.give(row, address.ip, take=True)

    def _keep_networks(self) -> None:
        """Without DHCP nothing shows an unseen VM's port. Deleting its network would free the segment for another."""
        if self.work.evidence.has_blind_spot and not self.work.northbound:
            subnets = self.addresses.subnets.values()
            for network in sorted({each.network for each in subnets if not self.networks.settings[each.id].has_dhcp}):
                port = derived_id("stand-in", network)
                about = f"any unseen VM on network {network}, so that it cannot be deleted"
                self._add_stand_in(schema.Port(port, network, mac_for(port), "", MARK), about)

    def _add_stand_in(self, row: schema.Port, about: str) -> None:
        self.work.change(Topic.STAND_INS, f"port {row.id} for {about}", withheld("port", row.id, exists=True))
        self.insert(row, "", "DOWN")
        self.bindings.write(row.id, UNBOUND)
        self._stand_ins.add(row.id)

    def _is_vacant(self, stand_in: schema.Port, ip: str) -> bool:
        """DHCP's word is newer than the dump's, so it counts against a guest's port that no host reports."""
        if not (holder := self.addresses.holder(stand_in, ip)):
            return self.networks.subnet_of(stand_in.network_id, ip) is not None
        old, is_leased = self.rows.get(holder), self.assignments.is_leased
        if not old or old.device_owner.partition(":")[0] not in ("", "compute"):
            return False
        is_reported = self.work.evidence.ports.get(holder, Fact()).reported
        return is_leased(stand_in, ip) and not is_leased(old, ip) and not is_reported


def _has_new_mac(row: schema.Port, fact: Fact) -> bool:
    return fact["mac"] not in ("", row.mac_address.lower())
