"""Networks and subnets as OVN has them. A subnet without DHCP shows only in its ports' prefix lengths."""

import dataclasses
import ipaddress
from collections import Counter, defaultdict
from itertools import count

from msgspec.structs import replace

from rollcall.backup.openstack import schema
from rollcall.openstack.ovn import wiring
from rollcall.openstack.ovn.recorded import NO_SERVER, Recorded, of_version
from rollcall.openstack.ovn.running import Running, range_of
from rollcall.openstack.repair import entries
from rollcall.openstack.repair.neutron import ovn
from rollcall.openstack.repair.neutron.networks import Network, Networks, Subnet, delete_resource, insert_resource
from rollcall.openstack.repair.sql import label
from rollcall.openstack.repair.work import Topic, Work, derived_id


class OvnNetworks(Networks):
    def __init__(self, work: Work, revision: int, running: Running, recorded: Recorded) -> None:
        super().__init__(work, revision)
        self.running, self.recorded = running, recorded
        self._numbers = count(1)  # OVN numbers its tunnels itself, so neutron's number only has to be unused.
        self._held = running.held
        self._owners = {  # A network's metadata port has its project.
            wired.network: about.project
            for port, wired in running.ports.items()
            if (about := running.about[port]).owner == wiring.METADATA
        }
        self._default_dns = ovn.default_dns(work)

    def repair(self) -> None:
        # Those of the dump come first, since a newer one may have a segment that they gave up.
        for network in sorted(self.running.networks, key=lambda each: (each not in self.by_id, each)):
            self._follow_network(network, self.running.networks[network])
        ids = self._subnet_ids()
        for network, cidr in sorted(self._held.keys() | ids.keys()):
            self._place_subnet(network, cidr, ids.get((network, cidr), ""))
        for subnet in [subnet for subnets in self.subnets.values() for subnet in subnets]:
            self._follow_dhcp(subnet)
        for adrift in sorted(self.running.adrift - self.recorded.subnets.keys()):
            self.lost.append(ipaddress.ip_network(cidr := self.running.dhcp[adrift].cidr))
            why = "no port uses it, and OVN does not name its network. Create it again"
            self.work.note(
                Topic.LOST,
                f"Subnet {adrift} ({cidr}) is not added: {why}.",
                entries.lost("subnet", adrift, exists=False),
            )
        self.work.script.about("neutron makes anew, in OVN, whatever has a revision that is behind")
        gone = (self.recorded.networks.keys() - self.running.networks.keys()) | (
            self.recorded.ports.keys() - self.running.ports.keys()
        )
        for resource in sorted(gone):
            self.sql.delete("ovn_revision_numbers", {"resource_uuid": resource})

    def delete(self, network: str) -> None:
        """Only when it has no port."""
        subnets = "".join(f", with subnet {each.id}" for each in self.dumped[network])
        self.work.change(Topic.CORRECTED, f"network {network} is deleted{subnets}, from ovn")
        for subnet in self.dumped[network]:
            self._delete_subnet(subnet)
        for segment in self.by_id.pop(network).segments:
            delete_resource(self.sql, "networksegments", segment.id)
            self._release(segment)
        delete_resource(self.sql, "networks", network)

    def _delete_subnet(self, subnet: Subnet) -> None:
        delete_resource(self.sql, "subnets", subnet.id)
        self.sql.delete("ipamsubnets", {"id": subnet.ipam})
        self.subnets[subnet.space].remove(subnet)
        self.deleted.add(subnet.id)

    def _follow_network(self, network: str, wired: wiring.Network) -> None:
        if not (changes := wired.unlike(self.recorded.networks.get(network))):
            return
        if network in self.by_id:
            self.work.change(Topic.CORRECTED, f"network {network}, from ovn: {', '.join(changes)}")
            row, segments = self.by_id[network].row, self.by_id[network].segments
            self.by_id[network] = Network(replace(row, mtu=str(wired.mtu or row.mtu)), segments)
            self.sql.update("networks", {"id": network}, {"mtu": int(wired.mtu or row.mtu)})
        else:
            self._insert_network(network, wired)
        own = self.by_id[network]
        for segment_id, physical, vlan in sorted(wired.segments):
            place = ("vlan" if vlan else "flat", physical, vlan)
            user = self._users.get(place)
            if user == network or (user and not self._vacate(place, network)):
                continue
            if not any(each.id == segment_id for each in own.segments):
                self._give_segment(schema.Segment(segment_id, network, *place))
            elif [(each.network_type, each.physical_network) for each in own.segments] == [place[:2]]:
                self._renumber(own, place)
        if not own.segments and network not in self.recorded.networks:
            place = next(each for number in self._numbers if (each := ("geneve", "", str(number))) not in self._users)
            self._give_segment(schema.Segment(derived_id("segment", network), network, *place))
            self.work.note(
                Topic.LOST,
                f"Network {network} has lost its tunnel's number, which OVN does not use.",
                entries.lost("network", network, segmentation_id=int(place[2])),
            )

    def _insert_network(self, network: str, wired: wiring.Network) -> None:
        project, name, mtu = self._owners.get(network, ""), label(self.running.about[network].name), wired.mtu or 1500
        self.by_id[network] = Network(schema.Network(network, "1", name, project, str(mtu)), [])
        self.work.change(Topic.ADDED, f"network {network}, from ovn", entries.seen("network", network, exists=True))
        self.work.note(
            Topic.LOST,
            f"Network {network} has lost its sharing{'' if project else ' and its owner'}.",
            entries.lost("network", network, project_id=project),
        )
        row = {"id": network, "name": name, "project_id": project, "mtu": mtu, "status": "ACTIVE", "admin_state_up": 1}
        insert_resource(self.sql, "networks", {**row, "vlan_transparent": wired.passes_vlans or None}, self.revision)
        self.sql.insert("networksecuritybindings", {"network_id": network, "port_security_enabled": 1})

    def _give_segment(self, segment: schema.Segment) -> None:
        self.by_id[segment.network_id].segments.append(segment)
        self._users[segment.network_type, segment.physical_network, segment.segmentation_id] = segment.network_id
        self._add_segment(segment)

    def _subnet_ids(self) -> dict[tuple[str, str], str]:
        """By network and range. DHCP's options name no network, so those that no port uses go by their range."""
        dumped = (row for row in self.recorded.subnets.values() if row.id in self.running.dhcp)
        ids = {(row.network_id, range_of(row.cidr)): row.id for row in dumped} | self.running.subnet_ids
        unplaced = self.running.dhcp.keys() - set(ids.values())
        rivals = Counter(self.running.dhcp[subnet].cidr for subnet in unplaced)
        served = defaultdict(list)  # The metadata port has an address only where DHCP is on.
        for network, cidr in self._held.keys() - ids.keys():
            if any(self.running.about[port].owner == wiring.METADATA for port in self._held[network, cidr]):
                served[cidr].append(network)
        for subnet in unplaced:
            if rivals[cidr := self.running.dhcp[subnet].cidr] == len(served[cidr]) == 1:
                ids[served[cidr][0], cidr] = subnet
        return {key: subnet for key, subnet in ids.items() if key[0] in self.by_id}

    def _place_subnet(self, network: str, cidr: str, uuid: str) -> None:
        known = uuid or derived_id("subnet", network, cidr)
        subnet = Subnet(known, network, ipaddress.ip_network(cidr), "", derived_id("ipam", known), is_stateless=True)
        overlapping = [each for each in self.subnets[subnet.space] if each.range.overlaps(subnet.range)]
        if any(each.range == subnet.range and uuid in ("", each.id) for each in overlapping):
            return
        for old in overlapping:
            self.work.change(Topic.CORRECTED, f"subnet {old.id} is deleted, from ovn: subnet {known} has its place")
            self._delete_subnet(old)
        dhcp, mode = self.running.dhcp.get(known), self._ipv6_mode(subnet)
        is_stateless, segment = mode in ("slaac", "dhcpv6-stateless"), self._segment_for(subnet, [])
        subnet = dataclasses.replace(subnet, gateway=self._gateway(subnet), is_stateless=is_stateless, segment=segment)
        self._add_subnet(subnet, mode, has_dhcp=bool(dhcp or mode))
        if not segment and any(each.segment for each in self.dumped[network]):
            self.work.note(Topic.LOST, f"Subnet {known} has no segment. Set its `segment_id`.")

    def _gateway(self, subnet: Subnet) -> str:
        """That of a newer subnet. Failing DHCP and a default route, it is a router's address there."""
        dhcp, key = self.running.dhcp.get(subnet.id), (subnet.network, str(subnet.range))
        if dhcp and dhcp.gateway is not None:
            return dhcp.gateway
        routers = (ip for port, ip in self._held[key].items() if "interface" in self.running.about[port].owner)
        return self.running.gateways.get(key) or min(routers, key=ipaddress.ip_address, default="")

    def _ipv6_mode(self, subnet: Subnet) -> str:
        ports, held = self.running.ports, self._held[subnet.network, str(subnet.range)]
        if subnet.range.version == 4:
            return ""
        is_advertised = any(ports[port].advertises for port in held)
        if dhcp := self.running.dhcp.get(subnet.id):
            return "dhcpv6-stateless" if dhcp.is_stateless else "dhcpv6-stateful" * is_advertised
        follows_macs = all(subnet.derives(ip, ports[port].mac or "") for port, ip in held.items())
        return "slaac" * (is_advertised or follows_macs)

    def _follow_dhcp(self, subnet: Subnet) -> None:
        served, dumped = self.running.dhcp.get(subnet.id), self.recorded.dhcp.get(subnet.id)
        about, key = f"subnet {subnet.id} ({subnet.range})", {"subnet_id": subnet.id}
        gateway = self.running.gateways.get((subnet.network, str(subnet.range)), subnet.gateway)
        if (gateway := gateway if not served or served.gateway is None else served.gateway) != subnet.gateway:
            self._change_gateway(subnet, gateway)
        if dumped and not served:
            self.work.change(Topic.CORRECTED, f"{about}, from ovn: it has DHCP no more, or was deleted")
            self.sql.update("subnets", {"id": subnet.id}, {"enable_dhcp": 0})
            self.settings[subnet.id].has_dhcp = False
        if not served:
            return
        changes = served.unlike(dumped)
        if served.dns == () and self._default_dns is None and not self.settings[subnet.id].dns:
            changes["dns"] = ()  # Its owner may have refused a default since.
        if not changes:
            return
        self._switch_on(subnet)
        self.work.change(Topic.CORRECTED, f"{about}, from ovn: its DNS servers and routes")
        if "dns" in changes:
            self._follow_dns(subnet, list(changes["dns"]))
        if "routes" in changes:
            self.sql.delete("subnetroutes", key)
            self.settings[subnet.id].routes = set(changes["routes"])
            for destination, hop in sorted(changes["routes"]):
                self.sql.insert("subnetroutes", {**key, "destination": destination, "nexthop": hop})

    def _follow_dns(self, subnet: Subnet, served: list[str]) -> None:
        """OVN has the same row for a subnet that names the default servers, and for one that names none."""
        default = None if self._default_dns is None else of_version(self._default_dns, str(subnet.range))
        servers = [] if served == default else served or [NO_SERVER[subnet.range.version]]
        guessed, gets = entries.lost("subnet", subnet.id, dns_nameservers=servers), f"Subnet {subnet.id} gets"
        if not servers:
            self.work.state("Its guests are given neutron's default, which it may also have named itself", guessed)
        elif default is None:
            why = "which may be neutron's default and not its own" if served else "so that DHCP still names none"
            unread = "No agent can read neutron's settings"
            self.work.note(Topic.LOST, f"{gets} DNS server {', '.join(servers)}, {why}. {unread}.", guessed)
        self.settings[subnet.id].dns = servers
        self.sql.delete("dnsnameservers", key := {"subnet_id": subnet.id})
        for order, address in enumerate(servers):
            self.sql.insert("dnsnameservers", {**key, "address": address, "order": order})
