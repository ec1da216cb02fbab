"""Ports' allowed address pairs, as they stand while a repair is written."""

from collections import defaultdict
from functools import cached_property
from itertools import chain

from rollcall.backup.openstack import schema
from rollcall.model.tables import gathered
from rollcall.openstack.firewall.rules import flows_in, peer_of, peers_of, range_of
from rollcall.openstack.firewall.tables import read_pairs
from rollcall.openstack.repair import entries
from rollcall.openstack.repair.evidence import Evidence, Fact
from rollcall.openstack.repair.neutron.addresses import Addresses
from rollcall.openstack.repair.work import Doubt, Topic, Work


class Pairs:
    def __init__(self, work: Work, addresses: Addresses) -> None:
        self.work, self.addresses, self.sql = work, addresses, addresses.sql
        neutron = work.databases.one("neutron")
        self.of_port = read_pairs(neutron)
        self._dumped = {port: set(pairs) for port, pairs in self.of_port.items()}
        self._spelt: dict[str, set[str]] = defaultdict(set)  # By port, as neutron has them.
        for row in neutron.rows(schema.AddressPair):
            self._spelt[row.port_id].add(row.ip_address)

    def add(self, port: str, mac: str, ip: str) -> None:
        """Let the port send from an address or a range."""
        row = {"port_id": port, "mac_address": mac, "ip_address": ip}
        self.sql.insert("allowedaddresspairs", row, unless=row)
        self.of_port[port].add(peer_of(ip))
        self._spelt[port].add(ip)
        self.work.state("Its host lets it use these", self._entry(port))

    def remove(self, port: str, pair: str) -> None:
        """Delete a pair, however neutron spells it."""
        spellings = {each for each in self._spelt[port] if peer_of(each) == pair}
        self._spelt[port] -= spellings
        self.of_port[port].discard(pair)
        about = f"Port {port} loses its pair for {min(spellings)}: hosts have that no more."
        self.work.change(Topic.LOST, about, self._entry(port))
        for spelling in sorted(spellings):
            self.sql.delete("allowedaddresspairs", {"port_id": port, "ip_address": spelling})

    def _entry(self, port: str) -> list[entries.Entry]:
        return entries.seen("port", port, allowed_address_pairs=sorted(self._spelt[port]))

    def drop_former(self, running: list[str]) -> None:
        """Delete the pairs that these ports' hosts refuse, or neutron would let them send from those again."""
        evidence = self.work.evidence
        for port in sorted(port for port in running if port in self._dumped and evidence.ports.get(port, Fact()).live):
            fact, dumped = evidence.ports[port], frozenset(filter(is_in_flows, self._dumped[port]))
            shown = frozenset(map(peer_of, usable(evidence, fact)))
            for pair in sorted(peers_of(shown).lacks(dumped)):
                if fact["unpaired"]:  # Its pairs cannot be read whole.
                    why = f"port {port} seems to have its pair for {pair} no more"
                    self.work.doubt(fact["vm"], Doubt.LEFTOVER, why)
                else:
                    self.remove(port, pair)

    def is_listed(self, row: schema.Port, pair: str) -> bool | None:
        """Return whether running ports admit a stopped member's pair, or None if they cannot tell."""
        fact, peer = self.work.evidence.ports.get(row.id, Fact()), peer_of(pair)
        if (server := self.work.servers.get(fact["vm"])) is None:
            return None
        own = {ip for _, ip in self.addresses.of_port[row.id] if (":" in ip) == (":" in peer)}
        flows = (flow for text in self._firewalls[server.project] for flow in flows_in(text) if flow.is_list)
        answers = {peer in flow.peers.listed for flow in flows if not own.isdisjoint(flow.peers.listed)}
        if answers == {True} and self._users[row.network_id, peer] - {row.id}:  # It may be listed for that one.
            return None
        return answers.pop() if len(answers) == 1 else None

    @cached_property
    def _firewalls(self) -> dict[str, set[str]]:
        """By project, the rules of running ports on hosts that cannot be behind."""
        work, found = self.work, defaultdict(set)
        behind = {server.host for server in work.servers.values() if server.is_behind}
        for fact in work.evidence.ports.values():
            server = work.servers.get(fact["vm"])
            if server and fact.live and work.evidence.is_in_use(fact) and server.host not in behind:
                found[server.project].add(fact["firewall"])
        return found

    @cached_property
    def _users(self) -> dict[tuple[str, str], set[str]]:
        """By network and address, the ports that have it or may use it. One that only DHCP knows has no name."""
        evidence, found = self.work.evidence, defaultdict(set)
        for port, fact in evidence.ports.items():
            for each in chain(_further(fact), self._dumped.get(port, ())):
                found[fact["network"], peer_of(each)].add(port)
        for address in (each for each in evidence.addresses if each.state != "absent"):
            found[evidence.subnets.get(address.subnet, Fact())["network"], address.ip].add(address.port)
        return found


def usable(evidence: Evidence, fact: Fact) -> set[str]:
    """Return what its host lets the port send from. The repair gives it each, as an address or as a pair."""
    return _further(fact) | {each.ip for each in evidence.addresses_by_port.get(fact["port"], ()) if each.claimed}


def _further(fact: Fact) -> set[str]:
    shown = chain(gathered(fact, "unclaimed"), gathered(fact, "allowed_ranges"))
    return {each.partition(",")[0] for each in shown if not each.endswith(",metadata")}


def is_in_flows(pair: str) -> bool:
    """Return whether a host would show the pair."""
    return not ((found := range_of(pair)).is_link_local or found.is_multicast or found.is_loopback)
