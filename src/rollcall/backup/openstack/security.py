"""Security groups. A port keeps the rules that its host enforces, as `machines.network.firewall` reads them."""

import ipaddress
from collections import defaultdict
from typing import NamedTuple

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.addresses import Addresses
from rollcall.backup.openstack.evidence import Fact
from rollcall.backup.openstack.networks import Networks, insert_resource
from rollcall.backup.openstack.work import Topic, Work, derived_id

PROTOCOLS = {"icmp": "1", "tcp": "6", "udp": "17", "ipv6-icmp": "58", "icmpv6": "58", "sctp": "132"}
PROTOCOLS |= {"igmp": "2", "ipip": "4", "gre": "47", "esp": "50", "ah": "51", "ospf": "89", "vrrp": "112", "0": ""}


class Rule(NamedTuple):
    direction: str
    version: str
    protocol: str
    first: str
    last: str
    remote: str  # A range, or @ and a group.

    @property
    def members(self) -> list[str]:
        """Of a group, as an agent lists them."""
        return self.remote[1:].split("+") if self.remote.startswith("@") else []

    def covers(self, other: "Rule") -> bool:
        if self[:2] != other[:2] or self.remote not in ("", other.remote) or self.protocol not in ("", other.protocol):
            return False
        if self.protocol in ("", "1", "58"):  # Nothing, or a type and a code.
            return self.first in ("", other.first) and self.last in ("", other.last)
        low, high = int(self.first or 1), int(self.last or 65535)
        return low <= int(other.first or 1) and int(other.last or 65535) <= high


class Security:
    def __init__(self, work: Work, networks: Networks, addresses: Addresses) -> None:
        self.work, self.sql, self.revision = work, networks.sql, networks.revision
        database = work.databases.one("neutron")
        self._default = {row.project_id: row.security_group_id for row in database.rows(schema.DefaultSecurityGroup)}
        self._projects = {row.id: row.project_id for row in database.rows(schema.SecurityGroup)}
        self._rules: dict[str, set[Rule]] = defaultdict(set)
        for rule in database.rows(schema.SecurityRule):
            self._rules[rule.security_group_id].add(_from_dump(rule))
        self._groups: dict[str, set[str]] = defaultdict(set)  # By port.
        self._at: dict[tuple[str, str], set[str]] = defaultdict(set)  # By project and a member's address.
        for row in database.rows(schema.GroupBinding):
            self._groups[row.port_id].add(group := row.security_group_id)
            if work.evidence.ports.get(row.port_id, Fact()).reported:  # Or its address may have passed to another.
                for _, ip in addresses.of_port.get(row.port_id, ()):
                    self._at[self._projects.get(group, ""), ip].add(group)
        # A port's own flows do not show a group that only other ports' rules name. Theirs list its members.
        self._listed_in: dict[tuple[str, str], set[str]] = defaultdict(set)
        for alike in {
            (fact["firewall"], server.project, frozenset(self._groups.get(port, ())))
            for port, fact in work.evidence.ports.items()
            if fact.reported and (server := work.servers.get(fact["vm"])) and "@" in fact["firewall"]
        }:
            self._learn_members(*alike)

    def _learn_members(self, firewall: str, project: str, own: frozenset[str]) -> None:
        for rule in _parse(firewall):
            if rule.members and (group := self._group_of(rule, project, own)):
                for ip in rule.members:
                    self._listed_in[project, ip].add(group)

    def secure(self, port: str, fact: Fact, project: str) -> bool:
        """For a port that the dump lacks. Returns whether it has the rules that it had."""
        self.sql.insert("portsecuritybindings", {"port_id": port, "port_security_enabled": fact["firewall"] != "off"})
        if fact["firewall"] == "off":
            self.work.note(
                Topic.LOST, f"Port {port} has port security off, since its host filters none of its traffic."
            )
        named = set(fact["security_groups"].split())
        if named and named <= {"none", *self._projects}:
            groups: set[str] | None = named - {"none"}
        else:
            groups = self._groups_for(fact, project, set(), is_new=True)
        fallback = {self._default[project]} if project in self._default else set()
        self._join(port, fallback if groups is None else groups)
        return groups is not None

    def widen(self, port: str, fact: Fact, project: str) -> None:
        """For a port of the dump. A rule that was added since the dump must go on letting traffic pass."""
        own = self._groups.get(port)
        if own and fact["firewall"] == "off":
            self.work.note(Topic.KEEP_STOPPED, f"{fact['host']}: port {port} has no firewall, but has one in the dump")
        elif own:
            self._join(port, (self._groups_for(fact, project, own, is_new=False) or own) - own)

    def _join(self, port: str, groups: set[str]) -> None:
        for group in sorted(groups):
            self.sql.insert("securitygroupportbindings", {"port_id": port, "security_group_id": group})

    def _groups_for(self, fact: Fact, project: str, own: set[str], *, is_new: bool) -> set[str] | None:
        if fact["firewall"] in ("", "none", "off"):
            return set() if fact["firewall"] else None
        addresses = self.work.evidence.addresses_by_port.get(fact["port"], ()) if is_new else ()
        member_of = {group for address in addresses for group in self._listed_in.get((project, address.ip), ())}
        seen = set()
        for rule in _parse(fact["firewall"]):
            if not (members := rule.members):
                seen.add(rule._replace(remote=_range(rule.remote)))
            elif not is_new:
                continue  # Its members are all that we would have to go by, and the port's own groups say more.
            elif group := self._group_of(rule, project, frozenset()):
                seen.add(rule._replace(remote=f"@{group}"))
                member_of |= {group} if "self" in members else set()
            elif "more" in members:
                return None
            else:
                seen |= {rule._replace(remote=_range(member)) for member in members if member != "self"}
        groups = own | {group for group in member_of if self._opens_nothing(group, seen)}
        given = [rule for group in groups for rule in self._rules[group]]
        rest = sorted(rule for rule in seen if not any(each.covers(rule) for each in given))
        return groups | ({self._recovered(project, rest)} if rest else set())

    def _group_of(self, rule: Rule, project: str, own: frozenset[str]) -> str:
        """The one group that has all the members whom the dump knows. Of several, the one that the rule can name."""
        known = [self._at[project, ip] for ip in rule.members if (project, ip) in self._at]
        fitting = set.intersection(*known) if known else set()
        if len(fitting) > 1:
            fitting = {
                group
                for group in fitting
                for holder in own or ([group] if "self" in rule.members else [])
                if rule._replace(remote=f"@{group}") in self._rules[holder]
            }
        return fitting.pop() if len(fitting) == 1 else ""

    def _opens_nothing(self, group: str, seen: set[Rule]) -> bool:
        """A rule on a group leaves no flow for an IP version in which the group has no address."""
        versions = {rule.version for rule in seen if rule.remote.startswith("@")}
        rules = (rule for rule in self._rules[group] if rule.version in versions or not rule.remote.startswith("@"))
        return all(any(each.covers(rule) for each in seen) for rule in rules)

    def _recovered(self, project: str, rules: list[Rule]) -> str:
        """Ports that need the same rules share a group."""
        group = derived_id("security group", project, *map(",".join, rules))
        while group in self._projects and self._rules[group] != set(rules):  # Its owner has changed it since.
            group = derived_id(group)
        if group in self._projects:
            return group
        self._projects[group], self._rules[group] = project, set(rules)
        self.work.change(Topic.ADDED, f"security group {group}, with the rules that a host enforces")
        row = {"id": group, "project_id": project, "name": f"recovered-{group[:8]}", "stateful": 1}
        insert_resource(self.sql, "securitygroups", row, self.revision)
        for rule in rules:
            remote = (
                {"remote_group_id": rule.remote[1:]} if rule.remote[:1] == "@" else {"remote_ip_prefix": rule.remote}
            )
            columns = {"id": derived_id(group, *rule), "project_id": project, "security_group_id": group, **remote}
            columns |= {"direction": rule.direction, "ethertype": f"IPv{rule.version}", "protocol": rule.protocol}
            columns |= {"port_range_min": rule.first, "port_range_max": rule.last}
            filled = {name: value for name, value in columns.items() if value}
            insert_resource(self.sql, "securitygrouprules", filled, self.revision)
        return group


def _parse(firewall: str) -> list[Rule]:
    return [Rule._make(text.split(",")) for text in firewall.split()]


def _from_dump(row: schema.SecurityRule) -> Rule:
    version, protocol = row.ethertype[-1:], PROTOCOLS.get(row.protocol.lower(), row.protocol)
    group = row.remote_group_id or row.remote_address_group_id
    remote = f"@{group}" if group else _range(row.remote_ip_prefix)
    protocol = "58" if (version, protocol) == ("6", "1") else protocol
    return Rule(row.direction, version, protocol, row.port_range_min, row.port_range_max, remote)


def _range(text: str) -> str:
    """Empty for the whole world."""
    network = ipaddress.ip_network(text or "::/0", strict=False)
    return str(network) if network.prefixlen else ""
