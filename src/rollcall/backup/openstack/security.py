"""Security groups. A port keeps the rules that its host enforces, as `machines.network.firewall` reads them."""

import ipaddress
from collections import defaultdict
from collections.abc import Iterable
from functools import cache, lru_cache
from heapq import nsmallest
from itertools import chain, filterfalse, product
from typing import NamedTuple

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.addresses import Addresses
from rollcall.backup.openstack.evidence import Fact
from rollcall.backup.openstack.networks import Networks, Range, insert_resource
from rollcall.backup.openstack.work import Doubt, Server, Topic, Work, derived_id
from rollcall.model.tables import gathered

PROTOCOLS = {"icmp": "1", "tcp": "6", "udp": "17", "ipv6-icmp": "58", "icmpv6": "58", "sctp": "132"}
PROTOCOLS |= {"igmp": "2", "ipip": "4", "gre": "47", "esp": "50", "ah": "51", "ospf": "89", "vrrp": "112", "0": ""}
PROTOCOLS |= {"egp": "8", "dccp": "33", "rsvp": "46", "pgm": "113", "udplite": "136", "hopopt": "", "ip": ""}
PROTOCOLS |= {"ipv6-encap": "41", "ipv6-route": "43", "ipv6-frag": "44", "ipv6-nonxt": "59", "ipv6-opts": "60"}
LISTED = 16  # How many of a group's members an agent lists.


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

    @property
    def group(self) -> str:
        """Of a rule in the database."""
        return self.remote[1:] if self.remote.startswith("@") else ""

    def is_within(self, others: Iterable["Rule"]) -> bool:
        """Whether they pass all of its kind of traffic between them, whatever their remotes are."""
        alike = [each for each in others if each[:2] == self[:2] and each.protocol in ("", self.protocol)]
        if self.protocol in ("", "1", "58"):  # Nothing, or a type and a code.
            return any(each.first in ("", self.first) and each.last in ("", self.last) for each in alike)
        needed = int(self.first or 1)
        for low, high in sorted((int(each.first or 1), int(each.last or 65535)) for each in alike):
            needed = max(needed, high + 1) if low <= needed else needed
        return needed > int(self.last or 65535)


class Members:
    """The ranges that a rule admits. If a host lists only the lowest, any higher one may be among the rest."""

    def __init__(self, texts: Iterable[str], *, has_more: bool = False) -> None:
        self.ranges = set(map(_network, texts))
        self.wide = [each for each in self.ranges if each.num_addresses > 1]
        self.open_from = max(int(each.network_address) for each in self.ranges) if has_more else None

    def has(self, wanted: Range) -> bool:
        size = wanted.num_addresses
        return wanted in self.ranges or any(
            each.version == wanted.version and each.num_addresses >= size and wanted.network_address in each
            for each in self.wide
        )

    def may_have(self, wanted: Range) -> bool:
        return (self.open_from is not None and int(wanted.network_address) >= self.open_from) or self.has(wanted)


class View(NamedTuple):
    """What a host enforces for a port."""

    firewall: str
    project: str
    is_current: bool  # If not, the dump may be newer: the VM is stopped, or its host may have been isolated.


class Security:
    def __init__(self, work: Work, networks: Networks, addresses: Addresses) -> None:
        self.work, self.addresses, self.sql, self.revision = work, addresses, networks.sql, networks.revision
        database = work.databases.one("neutron")
        self._default = {row.project_id: row.security_group_id for row in database.rows(schema.DefaultSecurityGroup)}
        self._projects = {row.id: row.project_id for row in database.rows(schema.SecurityGroup)}
        self._rules: dict[str, set[Rule]] = defaultdict(set)
        for record in database.rows(schema.SecurityRule):
            self._rules[record.security_group_id].add(_from_dump(record))
        self._unsecured = {
            row.port_id for row in database.rows(schema.PortSecurity) if row.port_security_enabled == "0"
        }
        self._secured = {row.port_id for row in database.rows(schema.PortSecurity)} - self._unsecured
        self._further: dict[str, list[str]] = defaultdict(list)  # A port's pairs, and an address group's ranges.
        for pair in database.rows(schema.AddressPair):
            self._further[pair.port_id].append(pair.ip_address)
        for entry in database.rows(schema.GroupAddress):
            self._further[entry.address_group_id].append(entry.address)
        self._groups: dict[str, set[str]] = defaultdict(set)  # By port.
        self._ports: dict[str, set[str]] = defaultdict(set)  # By group.
        self._shown: dict[str, set[str]] = {}  # A port's addresses, but for those that may have passed to another.
        self._at: dict[tuple[str, str], set[str]] = defaultdict(set)  # By project and a member's address.
        for row in database.rows(schema.GroupBinding):
            self._groups[port := row.port_id].add(group := row.security_group_id)
            self._ports[group].add(port)
            if work.evidence.ports.get(port, Fact()).reported:
                seen = self._claimed(port)
                self._shown[port] = {ip for _, ip in addresses.of_port.get(port, ()) if ip in seen}
                for ip in self._shown[port]:
                    self._at[self._projects.get(group, ""), ip].add(group)
            else:  # A host may still list an address that has been released, and that needs no rule.
                held = addresses.of_port.get(port, ())
                self._further[port] += [ip for subnet, ip in held if (subnet.space, ip) in work.evidence.released]
        self._lowest_of: dict[tuple[str, str], list[Range]] = {}
        self._members_of: dict[str, Members] = {}
        self._filtered: list[tuple[str, Fact, Server]] = []  # The ports whose rules are known.
        self._behind = {server.host for server in work.servers.values() if server.was_locked}
        views = {
            (self._view(fact, server), frozenset(self._groups.get(port, ())))
            for port, fact in work.evidence.ports.items()
            if fact.reported and (server := work.servers.get(fact["vm"])) and "@" in fact["firewall"]
        }
        self._drop_former_members(views)
        # A port's own flows do not show a group that only other ports' rules name. Theirs list its members.
        self._listed_in: dict[tuple[str, str], set[str]] = defaultdict(set)
        for view, own in views:
            for rule in _parse(view.firewall):
                for ip in rule.members if (group := self._group_of(rule, view, own)) else ():
                    self._listed_in[view.project, ip].add(group)
        self._named = {rule.group for rules in self._rules.values() for rule in rules}.union(*self._listed_in.values())

    def _view(self, fact: Fact, server: Server) -> View:
        is_current = fact.live and self.work.evidence.is_in_use(fact) and server.host not in self._behind
        return View(fact["firewall"], server.project, is_current)

    def _drop_former_members(self, views: set[tuple[View, frozenset[str]]]) -> None:
        """A port has left a group if hosts enforce rules for that group, and none of those admits the port."""
        lists: dict[str, set[Rule]] = defaultdict(set)
        for view, own in views:
            naming = [rule for holder in own for rule in self._rules[holder] if rule.group and view.is_current]
            for given, seen in product(naming, _parse(view.firewall)):
                groups = (self._at.get((view.project, ip), ()) for ip in seen.members)
                if given[:5] == seen[:5] and any(given.group in each for each in groups):
                    lists[given.group].add(seen)
        for group, rules in sorted(lists.items()):
            for port in sorted(self._ports[group] & self._shown.keys()):
                asked = product(rules, map(_network, self._shown[port]))
                answers = {_admitted(rule).may_have(ip) for rule, ip in asked if rule.version == str(ip.version)}
                fact = self.work.evidence.ports[port]
                if answers == {False} and (server := self.work.servers.get(fact["vm"])):
                    self.work.change(Topic.LOST, f"Port {port} leaves security group {group}: no host has it in that.")
                    self._leave(port, {group})
                    for ip in self._shown[port]:
                        self._at[self._projects.get(group, ""), ip].discard(group)
                    if not fact["firewall"]:
                        self._hold(port, fact, server, "has changed its security groups", Doubt.INEXACT)

    def secure(self, port: str, fact: Fact, server: Server) -> bool:
        """For a port that the dump lacks. Returns whether its groups or its rules are known."""
        project = server.project
        self.sql.insert("portsecuritybindings", {"port_id": port, "port_security_enabled": fact["firewall"] != "off"})
        if fact["firewall"] == "off":
            self.work.note(
                Topic.LOST, f"Port {port} has port security off, since its host filters none of its traffic."
            )
        named = set(fact["security_groups"].split())
        if named and named <= {"none", *self._projects}:
            self._join(port, named - {"none"})
        elif not fact["firewall"]:
            self._join(port, {self._default[project]} if project in self._default else set())
            return False
        elif fact["firewall"] != "off":
            self._join(port, self._groups_with(fact["port"], self._view(fact, server)))
            self._filtered.append((port, fact, server))
        return True

    def keep(self, port: str, fact: Fact, server: Server) -> None:
        """For a port of the dump."""
        named, own = set(fact["security_groups"].split()), self._groups[port]
        if fact["firewall"] == "off":
            if own or port in self._secured:
                self._hold(port, fact, server, "has no firewall, but has one in the dump")
            return
        if port in self._unsecured and (fact["firewall"] or named - {"none"}):
            self.sql.update("portsecuritybindings", {"port_id": port}, {"port_security_enabled": 1})
        if fact["firewall"]:
            self._filtered.append((port, fact, server))
        elif named and (named := named - {"none"}) != own:  # OVN names the groups, and its rules are not read.
            if server.host in self._behind or not fact.live or not named <= self._projects.keys():
                self._hold(port, fact, server, f"has other security groups than in the dump: {sorted(named)}")
            else:
                self._leave(port, own - named)
                self._join(port, named - own)

    def compare(self, stand_ins: list[str]) -> None:
        """Comes when every port has its groups and addresses, since a rule that names a group admits those."""
        self._enlist(stand_ins)
        wider, lacking = cache(self._wider), cache(self._lacking)
        for port, fact, server in self._filtered:
            self.work.script.about(f"The firewall of port {port}")
            view, own, about = self._view(fact, server), self._groups[port], f"Port {port} of VM {fact['vm']}"
            for group, rule in wider(view, frozenset(own)):
                why = f"security group {group} has a rule that its host does not enforce ({','.join(rule)})"
                if not view.is_current:  # The rule may be the newer of the two.
                    self.work.note(Topic.LOST, f"{about} will pass more than it was seen to: {why}.")
                elif group in self._named:  # Other ports' rules would lose a member.
                    self._hold(port, fact, server, f"would pass more than now: {why}")
                else:
                    self._leave(port, {group})
                    self.work.note(Topic.LOST, f"{about} keeps its rules, but leaves a group: {why}.")
            if view.is_current and port in self._further:
                self._check_pairs(port, fact)
            rules, is_whole = lacking(view, frozenset(own))
            if rules:
                self._join(port, {self._recovered(server.project, rules)})
            if not is_whole:
                why = "has a rule for an unknown group, of whose members only the first are restored"
                self._hold(port, fact, server, why, Doubt.INEXACT)

    def _enlist(self, stand_ins: list[str]) -> None:
        """A stand-in takes its guest's place in the groups that list it, so that others go on admitting the guest."""
        lacking: dict[str, set[str]] = defaultdict(set)
        for (_, ip), groups in self._listed_in.items() if stand_ins else ():
            if ip not in ("self", "more"):
                lacking[ip] |= {group for group in groups if not self._members(group).has(_network(ip))}
        for port in stand_ins:
            if listing := [lacking[ip] for _, ip in self.addresses.of_port.get(port, ())]:
                self.work.script.about(f"The security groups of stand-in port {port}")
                self._join(port, set.intersection(*listing))
        self._members_of.clear()

    def _check_pairs(self, port: str, fact: Fact) -> None:
        seen = Members(self._usable(port))
        for pair in map(_network, self._further[port]):
            if not (seen.has(pair) or pair.is_link_local or pair.is_multicast or pair.is_loopback):
                self.work.doubt(fact["vm"], Doubt.LEFTOVER, f"port {port} seems to have its pair for {pair} no more")

    def _usable(self, port: str) -> set[str]:
        """What its host lets the port send from. The repair gives it each, as an address or as a pair."""
        fact = self.work.evidence.ports.get(port, Fact())
        entries = chain(gathered(fact, "unclaimed"), gathered(fact, "allowed_ranges"))
        shown = {each.partition(",")[0] for each in entries if not each.endswith(",metadata")}
        return shown | self._claimed(port) if fact.reported and fact["firewall"] else set()

    def _claimed(self, port: str) -> set[str]:
        return {each.ip for each in self.work.evidence.addresses_by_port.get(port, ()) if each.claimed}

    def _hold(self, port: str, fact: Fact, server: Server, why: str, doubt: Doubt = Doubt.LEFTOVER) -> None:
        """The host keeps its rules while its agent rests."""
        self.work.doubt(fact["vm"], doubt, f"port {port} {why}")
        if self.work.evidence.is_in_use(fact):
            self.work.note(Topic.KEEP_STOPPED, f"{server.host}: port {port} {why}")

    def _join(self, port: str, groups: set[str]) -> None:
        for group in sorted(groups - self._groups[port]):
            self.sql.insert("securitygroupportbindings", {"port_id": port, "security_group_id": group})
            self._groups[port].add(group)
            self._ports[group].add(port)

    def _leave(self, port: str, groups: set[str]) -> None:
        for group in sorted(groups):
            self.sql.delete("securitygroupportbindings", {"port_id": port, "security_group_id": group})
            self._groups[port].remove(group)
            self._ports[group].remove(port)

    def _groups_with(self, port: str, view: View) -> set[str]:
        """The groups of the dump that list a newer port as a member, and give it no rule that it lacks."""
        addresses = self.work.evidence.addresses_by_port.get(port, ())
        groups = {group for address in addresses for group in self._listed_in.get((view.project, address.ip), ())}
        own = (rule for rule in _parse(view.firewall) if "self" in rule.members)
        groups |= {self._group_of(rule, view, frozenset()) for rule in own} - {""}
        return groups - {group for group, _ in self._wider(view, frozenset(groups))}

    def _wider(self, view: View, groups: frozenset[str]) -> list[tuple[str, Rule]]:
        """The groups that pass something which the host does not, each with such a rule."""
        seen = [(rule, _admitted(rule)) for rule in _parse(view.firewall)]

        def is_enforced(rule: Rule) -> bool:
            remotes = self._lowest(rule.group, rule.version) if rule.group else _admitted(rule).ranges
            enforced = (rule.is_within(each for each, its in seen if its.may_have(remote)) for remote in remotes)
            return not remotes or (all if view.is_current else any)(enforced)  # A group may have grown since.

        found = ((group, next(filterfalse(is_enforced, sorted(self._rules[group])), None)) for group in sorted(groups))
        return [(group, rule) for group, rule in found if rule]

    def _lacking(self, view: View, groups: frozenset[str]) -> tuple[list[Rule], bool]:
        """The rules that the port needs besides its groups', and whether those are all."""
        rules = (rule for group in groups for rule in self._rules[group])
        given = [(rule, self._members(rule.group) if rule.group else _admitted(rule)) for rule in rules]
        needed, is_whole = set[Rule](), True
        for rule in _parse(view.firewall):
            listed = _admitted(rule).ranges
            rest = {remote for remote in listed if not rule.is_within(each for each, its in given if its.has(remote))}
            if rest and (group := self._group_of(rule, view, groups)):
                if not rule.is_within(each for each, _ in given if each.group == group):
                    needed.add(rule._replace(remote=f"@{group}"))
                rest = set(filterfalse(self._members(group).has, rest))
            elif rest and "more" in rule.members:
                is_whole = False
            needed |= {rule._replace(remote=_range(str(remote))) for remote in rest}
        return sorted(needed), is_whole

    def _lowest(self, group: str, version: str) -> list[Range]:
        """The members in the dump that are surely in use, as many as a host lists and one more."""
        if (group, version) not in self._lowest_of:
            shown = (_network(ip) for port in self._ports.get(group, ()) for ip in self._shown.get(port, ()))
            ranges = (each for each in shown if str(each.version) == version)
            self._lowest_of[group, version] = nsmallest(LISTED + 1, ranges, key=lambda each: int(each.network_address))
        return self._lowest_of[group, version]

    def _members(self, group: str) -> Members:
        """All that neutron will admit for a group."""
        if group not in self._members_of:
            ports = self._ports.get(group, set())
            texts = [ip for port in ports for _, ip in self.addresses.of_port.get(port, ())]
            texts += [text for each in (group, *ports) for text in self._further.get(each, ())]
            self._members_of[group] = Members(chain(texts, *map(self._usable, ports)))
        return self._members_of[group]

    def _group_of(self, rule: Rule, view: View, own: frozenset[str]) -> str:
        """The one group with just those of the members whom the dump knows. Of several, the one that it can name."""
        known = [self._at[view.project, ip] for ip in rule.members if (view.project, ip) in self._at]
        fitting = set.intersection(*known) if known else set()
        named = {
            group
            for group in fitting
            for holder in own or ([group] if "self" in rule.members else [])
            if rule._replace(remote=f"@{group}") in self._rules[holder]
        }
        fitting = {group for group in fitting if all(map(_admitted(rule).may_have, self._lowest(group, rule.version)))}
        fitting |= set() if view.is_current else named  # It may have grown since.
        if len(fitting) > 1:
            fitting &= named
        return fitting.pop() if len(fitting) == 1 else ""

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
    return [Rule._make(text.split(",")) for text in firewall.split() if text not in ("none", "off")]


@lru_cache(maxsize=4096)
def _admitted(rule: Rule) -> Members:
    """For a rule as an agent gives it, or one that names no group."""
    texts = set(rule.members) - {"self", "more"} or {rule.remote or ("::/0" if rule.version == "6" else "0.0.0.0/0")}
    return Members(texts, has_more="more" in rule.members)


def _network(text: str) -> Range:
    return ipaddress.ip_network(text, strict=False)


def _from_dump(row: schema.SecurityRule) -> Rule:
    version, protocol = row.ethertype[-1:], PROTOCOLS.get(row.protocol.lower(), row.protocol)
    group = row.remote_group_id or row.remote_address_group_id
    remote = f"@{group}" if group else _range(row.remote_ip_prefix)
    protocol = "58" if (version, protocol) == ("6", "1") else protocol
    return Rule(row.direction, version, protocol, row.port_range_min, row.port_range_max, remote)


def _range(text: str) -> str:
    """Empty for the whole world."""
    network = _network(text or "::/0")
    return str(network) if network.prefixlen else ""
