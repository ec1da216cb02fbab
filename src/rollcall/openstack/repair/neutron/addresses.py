"""Which port has each address, and which addresses neutron must not hand out.

neutron records an address twice. `ipallocations` says whose it is, and `ipamallocations` says that it is taken. A row
in the second alone withholds the address: it is never chosen, and a request for it gets 409. That is also how a
later repair finds what an earlier one withheld, however the database has been used in between.
"""

from collections import defaultdict
from collections.abc import Iterable
from functools import cached_property
from itertools import product
from sys import intern

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Databases
from rollcall.model.errors import BadInput
from rollcall.model.tables import ANY_SUBNET
from rollcall.openstack.repair.entries import made_safe, withheld
from rollcall.openstack.repair.evidence import Address, Fact
from rollcall.openstack.repair.neutron.networks import Networks, Subnet, dumped_subnets, unlinked
from rollcall.openstack.repair.sql import Columns, Raw, literal
from rollcall.openstack.repair.work import Topic, Work, is_provisioned

# Within these sizes a range is withheld address by address, which gives users a clear refusal and lets neutron go on to
# the network's next subnet. Any other is cut off from the allocator, so that every request for it fails.
MAX_LISTED_RANGE = 1 << 16
MAX_LISTED_IN_ALL = 1 << 21
OFFSETS = "rollcall_offsets"


class Allocations:
    """The dump's addresses, by subnet and by port."""

    def __init__(self, databases: Databases) -> None:
        neutron = databases.one("neutron")
        self.subnets = {subnet.id: subnet for subnet in dumped_subnets(neutron)}
        self.holders: dict[str, dict[str, str]] = defaultdict(dict)  # subnet -> address -> port
        self.of_port: dict[str, list[tuple[Subnet, str]]] = defaultdict(list)
        for row in neutron.rows(schema.IpAllocation):
            if subnet := self.subnets.get(row.subnet_id):
                port = self.holders[subnet.id][row.ip_address] = intern(row.port_id)
                self.of_port[port].append((subnet, row.ip_address))
            else:
                raise BadInput(f"the dump gives {row.ip_address} to a port, but lacks its subnet {row.subnet_id}")
        by_ipam = {subnet.ipam: subnet.id for subnet in self.subnets.values()}
        self.withheld = {  # The subnets in which an address is taken, and no port has it.
            by_ipam[row.ipam_subnet_id]
            for row in neutron.rows(schema.IpamAllocation)
            if row.ipam_subnet_id in by_ipam and row.ip_address not in self.holders[by_ipam[row.ipam_subnet_id]]
        }


class Addresses:
    def __init__(self, work: Work, networks: Networks) -> None:
        self.work, self.networks, self.sql = work, networks, networks.sql
        database = work.databases.one("neutron")
        self.subnets = {subnet.id: subnet for subnets in networks.subnets.values() for subnet in subnets}
        dumped = work.databases.take(Allocations)
        self.holders, self.of_port = dumped.holders, dumped.of_port
        self.changed: set[str] = set()  # The ports whose addresses may not be the dump's.
        for subnet in dumped.subnets.values():
            if (new := None if subnet.id in networks.deleted else self.subnets[subnet.id]) != subnet:
                self._replace(subnet, new)
        self._withheld_before = {
            uuid for uuid in self.subnets if uuid in dumped.withheld or unlinked(uuid) in networks.links
        }
        self._floating: dict[tuple[str, str], list[schema.FloatingIp]] = defaultdict(list)
        self._floats_on: dict[tuple[str, str], str] = {}  # By each floating IP's own port and address: its router.
        self.routed: set[tuple[str, str]] = set()  # Each router with the floating addresses that it is to have.
        for floating in database.rows(schema.FloatingIp):
            self._floats_on[floating.floating_port_id, floating.floating_ip_address] = floating.router_id
            self._floating[floating.fixed_port_id, floating.fixed_ip_address].append(floating)
            if floating.router_id:
                self.routed.add((floating.router_id, floating.floating_ip_address))
        self.admitted: dict[str, set[str]] = defaultdict(set)  # By project: what rules admit for a former member.
        self._listed = 0

    def _replace(self, old: Subnet, new: Subnet | None) -> None:
        """For a subnet that the repair has changed, or deleted with its addresses."""
        for port in set((self.holders[old.id] if new else self.holders.pop(old.id, {})).values()):
            held = ((new if subnet is old else subnet, ip) for subnet, ip in self.of_port[port])
            self.of_port[port] = [(subnet, ip) for subnet, ip in held if subnet]
            self.changed.add(port)

    def lift(self) -> None:
        """Comes first. `withhold` then puts back what still applies, in the same transaction."""
        for subnet in map(self.subnets.__getitem__, sorted(self._withheld_before)):
            self.work.script.about(f"Forget what an earlier repair withheld in {subnet.range}")
            taken = f"SELECT ip_address FROM {self.sql.table('ipallocations')} WHERE subnet_id = {literal(subnet.id)}"
            self.work.script.add(
                f"DELETE FROM {self.sql.table('ipamallocations')} "
                f"WHERE ipam_subnet_id = {literal(subnet.ipam)} AND ip_address NOT IN ({taken})"
            )
            if unlinked(subnet.id) in self.networks.links:
                self.sql.update("ipamsubnets", {"id": subnet.ipam}, {"neutron_subnet_id": subnet.id})

    def holder(self, port: schema.Port, ip: str) -> str | None:
        """The port that has the address on this port's network."""
        subnet = self.networks.subnet_of(port.network_id, ip)
        return None if subnet is None else self.holders[subnet.id].get(ip)

    def is_floating(self, port: schema.Port, ip: str) -> bool:
        """Whether a floating IP has the address on this port's network."""
        return (self.holder(port, ip), ip) in self._floats_on

    def give(self, port: schema.Port, ip: str, *, take: bool) -> bool:
        """Whether the port has the address afterwards. Only with `take` does another port lose it."""
        subnet = self.networks.subnet_of(port.network_id, ip)
        if subnet is None:
            return False
        holder = self.holders[subnet.id].get(ip)
        if holder == port.id or (holder is not None and not take):
            return holder == port.id
        if holder is None:
            place = {"subnet_id": subnet.id, "network_id": subnet.network}
            self.sql.insert("ipallocations", {"port_id": port.id, "ip_address": ip, **place})
            self._take(subnet, ip)
        else:
            self.work.note(Topic.CORRECTED, f"{ip} passes from port {holder} to port {port.id}")
            self.of_port[holder].remove((subnet, ip))
            self.changed.add(holder)
            self.sql.update("ipallocations", {"subnet_id": subnet.id, "ip_address": ip}, {"port_id": port.id})
            self._stop_forwarding(holder, ip)
        self.holders[subnet.id][ip] = port.id
        self.of_port[port.id].append((subnet, ip))
        self.changed.add(port.id)
        return True

    def _stop_forwarding(self, port: str, ip: str) -> None:
        """A router translates to the address, whoever has it, so the old owner's traffic would reach the new one."""
        if (port, ip) in self._floats_on:
            self._remove_floating(port, ip)
        for floating in self._floating.pop((port, ip), ()):
            outside = floating.floating_ip_address
            self.routed.discard((floating.router_id, outside))
            idle = made_safe(
                "floatingip", floating.id, port_id=None, fixed_ip_address=None, router_id=None, status="DOWN"
            )
            self.work.note(Topic.LOST, f"Floating IP {outside} is dissociated: port {port} has {ip} no more.", idle)
        unset = dict.fromkeys(("fixed_port_id", "fixed_ip_address", "router_id"))
        self.sql.update("floatingips", {"fixed_port_id": port, "fixed_ip_address": ip}, {**unset, "status": "DOWN"})
        self.sql.delete("portforwardings", {"internal_neutron_port_id": port, "internal_ip_address": ip})

    def _remove_floating(self, port: str, ip: str) -> None:
        """Its row has its own copy of the address, which its router would take from the new owner."""
        self.work.note(Topic.LOST, f"Floating IP {ip} is removed: its port {port} has that address no more.")
        self.routed.discard((self._floats_on.pop((port, ip)), ip))
        attributes = self.sql.select("floatingips", "standard_attr_id", {"floating_port_id": port})
        self.work.script.add(f"SET @attributes = {attributes.sql}")
        self.sql.delete("standardattributes", {"id": Raw("@attributes")})  # Its row and its forwardings follow.

    def free_all_of(self, port: str) -> None:
        for subnet, ip in list(self.of_port[port]):
            self.free(port, subnet, ip)

    def free(self, port: str, subnet: Subnet, ip: str) -> None:
        """`withhold` takes it again, unless it has been released."""
        self._stop_forwarding(port, ip)
        self.of_port[port].remove((subnet, ip))
        self.changed.add(port)
        del self.holders[subnet.id][ip]
        self.sql.delete("ipallocations", {"subnet_id": subnet.id, "ip_address": ip})
        self.sql.delete("ipamallocations", _ipam_key(subnet, ip))

    def withhold(self) -> None:
        singles = self._held_without_a_port()
        for subnet in sorted(self.subnets.values(), key=lambda subnet: subnet.range.num_addresses):
            if subnet.is_stateless or subnet.id in self.networks.deleted:
                continue
            if not subnet.ipam:
                self.work.note(Topic.LOST, f"Subnet {subnet.id} has another allocator: nothing is withheld in it.")
            elif not (self._is_proven(subnet) or self._is_listed_in_ovn(subnet)):
                self.work.change(
                    Topic.RANGES,
                    f"{subnet.range} of network {subnet.network}",
                    withheld("subnet", subnet.id, free_addresses=0),
                )
                self._withhold_range(subnet)
            else:
                if subnet.id in self._withheld_before:
                    self.work.note(Topic.LIFTED, f"range {subnet.range}, but for any addresses listed as withheld")
                for ip in sorted(singles.get(subnet.id, ())):
                    self.work.change(
                        Topic.HELD_ADDRESSES,
                        f"{ip} in network {subnet.network}",
                        withheld("address", f"{subnet.id}/{ip}", is_free=False),
                    )
                    self._take(subnet, ip)
        if self._listed:
            self.work.script.add(f"DROP TEMPORARY TABLE {self.sql.table(OFFSETS)}")

    def _is_proven(self, subnet: Subnet) -> bool:
        evidence = self.work.evidence
        if not (space := evidence.subnets.get(subnet.space)):
            return not evidence.has_blind_spot
        # The store's roll call did not wait for a hypervisor that was left out.
        return bool(space["proof"]) and not (space["proof"] in ("roll-call", "attested") and evidence.left_out)

    def _is_listed_in_ovn(self, subnet: Subnet) -> bool:
        """Return whether the northbound database has every address that neutron gave out there, on any host.

        neutron writes a port into it before any host can use that. A declared registrar is the store's to judge.
        """
        work, space = self.work, self.work.evidence.subnets.get(subnet.space, Fact())
        if not (work.northbound and work.is_all_in_ovn) or space["registrar"] or space.disputed:
            return False
        return subnet.network in work.northbound.networks and subnet.network not in self._unlisted_networks

    @cached_property
    def _unlisted_networks(self) -> set[str]:
        """Those on which a host shows a port or an address that OVN lacks, so that an unseen host may too."""
        evidence, found = self.work.evidence, set()
        listed = self.work.northbound.ports if self.work.northbound else {}
        for port, fact in evidence.ports.items():
            if fact.reported and evidence.is_in_use(fact) and not is_provisioned(port):
                used = [each for each in evidence.addresses_by_port.get(port, ()) if each.claimed]
                known = {each.partition("/")[0] for each in listed[port].addresses} if port in listed else set()
                found |= {evidence.subnets.get(it.subnet, Fact())["network"] for it in used if it.ip not in known}
                found |= set() if port in listed else {fact["network"]}
        return found

    def _held_without_a_port(self) -> dict[str, set[str]]:
        found = defaultdict(set)
        for address in self.work.evidence.addresses:
            for subnet in self._possible_subnets(address):
                # A gateway is in no pool, and a router must be able to take it.
                if address.ip not in self.holders[subnet.id] and address.ip != subnet.gateway and address.ip in subnet:
                    found[subnet.id].add(address.ip)
        for port, held in self.of_port.items() if self.admitted else ():
            server = self.work.servers.get(self.work.evidence.ports.get(port, Fact())["vm"])
            for (subnet, _), ip in product(held, self.admitted.get(server.project, ()) if server else ()):
                if ip not in self.holders[subnet.id] and ip != subnet.gateway and ip in subnet:
                    found[subnet.id].add(ip)
        return found

    def _possible_subnets(self, address: Address) -> Iterable[Subnet]:
        if address.state == "absent":
            return ()
        if address.subnet != ANY_SUBNET:
            return self.networks.subnets.get(address.subnet, ())
        is_placed = any(ip == address.ip for _, ip in self.of_port.get(address.port, ()))
        return () if is_placed else self.subnets.values()

    def _take(self, subnet: Subnet, ip: str) -> None:
        if subnet.ipam:
            self.sql.insert("ipamallocations", {**_ipam_key(subnet, ip), "status": "ALLOCATED"})

    def _withhold_range(self, subnet: Subnet) -> None:
        size = subnet.range.num_addresses
        if subnet.range.version == 6 or size > min(MAX_LISTED_RANGE, MAX_LISTED_IN_ALL - self._listed):
            self.sql.update("ipamsubnets", {"id": subnet.ipam}, {"neutron_subnet_id": unlinked(subnet.id)})
            return
        if not self._listed:
            self._create_offsets()
        self._listed += size
        table, ipam = self.sql.table("ipamallocations"), literal(subnet.ipam)
        address = f"INET_NTOA(INET_ATON({literal(str(subnet.range.network_address))}) + n)"
        self.work.script.add(
            f"INSERT INTO {table} (ipam_subnet_id, ip_address, status) SELECT {ipam}, {address}, 'ALLOCATED' "
            f"FROM {self.sql.table(OFFSETS)} WHERE n < {size} "
            "ON DUPLICATE KEY UPDATE status = 'ALLOCATED'"
        )

    def _create_offsets(self) -> None:
        """The numbers from 0 to 65,535. A temporary table does not end the transaction."""
        digits = " UNION ".join(f"SELECT {digit} AS d" for digit in range(16))
        tables = ", ".join(f"({digits}) AS {alias}" for alias in "abcd")
        offsets = self.sql.table(OFFSETS)
        self.work.script.add(f"CREATE TEMPORARY TABLE {offsets} (n INT PRIMARY KEY)")
        self.work.script.add(f"INSERT INTO {offsets} SELECT a.d * 4096 + b.d * 256 + c.d * 16 + d.d FROM {tables}")


def _ipam_key(subnet: Subnet, ip: str) -> Columns:
    return {"ipam_subnet_id": subnet.ipam, "ip_address": ip}
