"""Security groups. A port keeps the rules that its host enforces, as `machines.network.firewall` reads them.

A host shows a group only as a list of addresses, so which group a list is, and who has joined or left it, is inferred.
No traffic rests on that: `Security.compare` comes last, and checks all that neutron will pass against what passes.
"""

import ipaddress
from collections import Counter, defaultdict
from collections.abc import Iterable
from functools import cache, cached_property, lru_cache, partial
from itertools import chain, filterfalse, product
from typing import NamedTuple

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.protocols import PROTOCOLS
from rollcall.model.ids import LEAP
from rollcall.model.members import listed_members
from rollcall.model.tables import gathered
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.neutron.addresses import Addresses
from rollcall.openstack.repair.neutron.networks import Networks, Range, delete_resource, insert_resource
from rollcall.openstack.repair.understood import PLAIN_VIFS
from rollcall.openstack.repair.work import MARK as STAND_IN
from rollcall.openstack.repair.work import Doubt, Server, Topic, Work, derived_id, is_derived

_IN_IPTABLES = PROTOCOLS | {"ipip": "94"}  # Neutron hands it the name, which /etc/protocols knows as another protocol.
# For a member whose allowed pair is a `/0`, the Open vSwitch firewall admits only what comes from that member's MAC.
# The unspecified address, which no member has, stands for that.
_FORWARDED = {4: "0.0.0.0", 6: "::"}
_ANY = {4: "0.0.0.0/0", 6: "::/0"}
# The ids of the groups that repairs make follow from these.
_FOR_RULES, _FOR_A_MEMBER, _FOR_A_LIST = "security group", "member", "list"


class Rule(NamedTuple):
    direction: str
    version: str
    protocol: str
    first: str
    last: str
    remote: str  # A range, or @ and a group.

    @property
    def members(self) -> tuple[str, ...]:
        """Of a group, as an agent lists them."""
        return listed_members(self.remote, self.version)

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


ADVERTISEMENTS = Rule("ingress", "6", "58", "134", "", "")  # Neutron admits these from routers without any rule.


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

    def has_gateway(self, ip: Range) -> bool:
        """Whether it admits what the member with that address forwards. A range that has the address does not."""
        is_listed = ip in self.ranges and _network(_FORWARDED[ip.version]) in self.ranges
        return is_listed or _network(_ANY[ip.version]) in self.ranges

    def may_have(self, wanted: Range) -> bool:
        return (self.open_from is not None and int(wanted.network_address) >= self.open_from) or self.has(wanted)


class View(NamedTuple):
    """What a host enforces for a port."""

    firewall: str
    project: str
    is_current: bool  # If not, the dump may be newer: the VM is stopped, or its host may have been isolated.
    is_hybrid: bool  # That firewall ignores a rule's address group, and admits anyone.
    own: frozenset[str]  # Without ipsets, it also leaves the port's own addresses out of a group.

    @property
    def is_stateless(self) -> bool:
        return "stateless" in self.firewall


class Security:
    def __init__(self, work: Work, networks: Networks, addresses: Addresses, leases: dict[str, set[str]]) -> None:
        """`leases` are the addresses that DHCP gives to unseen ports, which those are about to get."""
        self.work, self.addresses, self.sql, self.revision = work, addresses, networks.sql, networks.revision
        database = work.databases.one("neutron")
        self._default = {row.project_id: row.security_group_id for row in database.rows(schema.DefaultSecurityGroup)}
        self._projects = {row.id: row.project_id for row in database.rows(schema.SecurityGroup)}
        self._rules: dict[str, set[Rule]] = defaultdict(set)
        self._rules_in_iptables: dict[str, set[Rule]] = defaultdict(set)
        self._stateless = {row.id for row in database.rows(schema.SecurityGroup) if row.stateful == "0"}
        self._rule_ids: dict[str, set[str]] = defaultdict(set)
        for record in database.rows(schema.SecurityRule):
            self._rules[record.security_group_id].add(_from_dump(record, PROTOCOLS))
            self._rules_in_iptables[record.security_group_id].add(_from_dump(record, _IN_IPTABLES))
            self._rule_ids[record.security_group_id].add(record.id)
        self._unsecured = {
            row.port_id for row in database.rows(schema.PortSecurity) if row.port_security_enabled == "0"
        }
        self._secured = {row.port_id for row in database.rows(schema.PortSecurity)} - self._unsecured
        self._further: dict[str, list[str]] = defaultdict(list)  # A port's pairs, and an address group's ranges.
        self._pairs: dict[str, list[str]] = defaultdict(list)  # By port, as in the dump.
        for pair in database.rows(schema.AddressPair):
            self._further[pair.port_id].append(pair.ip_address)
            self._pairs[pair.port_id].append(pair.ip_address)
        for entry in database.rows(schema.GroupAddress):
            self._further[entry.address_group_id].append(entry.address)
        self._groups: dict[str, set[str]] = defaultdict(set)  # By port.
        self._ports: dict[str, set[str]] = defaultdict(set)  # By group.
        self._shown: dict[str, set[str]] = {}  # A port's addresses, but for those that may have passed to another.
        self._unseen: dict[str, dict[str, set[str]]] = defaultdict(
            dict
        )  # By group and port, what a silent host may use.
        self._at: dict[tuple[str, str], set[str]] = defaultdict(set)  # By project and a member's address.
        self._last_at: dict[tuple[str, str], set[str]] = defaultdict(set)  # The same, for those that no host reports.
        self._lifted: set[tuple[str, str]] = set()  # Each a port and a group.
        stand_ins = {row.id for row in database.rows(schema.Port) if row.device_owner == STAND_IN}  # Made anew.
        bindings = (row for row in database.rows(schema.GroupBinding) if row.port_id not in stand_ins)
        remotes = {rule.group for rules in self._rules.values() for rule in rules if not self._is_a_list(rule.group)}
        memberships = self._lift(bindings)
        # Members' addresses are of use only beside the rules that a host shows. Under OVN none does.
        self._needs_addresses = bool(self._lifted) or any(fact["firewall"] for fact in work.evidence.ports.values())
        for port, group in memberships:
            self._groups[port].add(group)
            self._ports[group].add(port)
            if work.evidence.ports.get(port, Fact()).reported:
                if not self._needs_addresses:
                    continue
                fact = work.evidence.ports[port]
                is_enforced = fact["owned_by"] == "flows" and work.evidence.is_in_use(fact)  # It may be renumbered.
                self._shown[port] = self._claimed(port) if is_enforced else self._in_use(port)
                # Hosts have heard of a group that a repair made only if its owner has since named it in a rule.
                for ip in self._shown[port] if group in remotes or not is_derived(group) else ():
                    self._at[self._projects.get(group, ""), ip].add(group)
            else:  # A host may still list an address that has been released, and that needs no rule.
                held = addresses.of_port.get(port, ())
                for _, ip in () if self._is_a_list(group) else held:
                    self._last_at[self._projects.get(group, ""), ip].add(group)
                self._further[port] += [ip for subnet, ip in held if (subnet.space, ip) in work.evidence.released]
                fact = work.evidence.ports.get(port, Fact())
                if work.evidence.has_blind_spot and fact["vm"] and not fact.absent:
                    given = leases.get(port, set())
                    families = {":" in ip for ip in given}
                    self._unseen[group][port] = given | {ip for _, ip in held if (":" in ip) not in families}
        # The members that forward for anyone, each with its own addresses. Only those tell their lists apart.
        self._gateways = {
            port: {ip for ip in map(_network, own) if any(text == _ANY[ip.version] for text in self._usable(port))}
            for port, own in self._shown.items()
            if any(text.endswith("/0") for text in self._usable(port))
        }
        self._sure_of: dict[tuple[str, str], set[Range]] = {}
        self._newer: dict[str, set[Range]] = defaultdict(set)  # The addresses of newer ports, by project.
        self._members_of: dict[tuple[str, bool], Members] = {}
        self._vacated: set[Range] = set()  # A host may go on listing a renumbered member's old address.
        self._portless: set[Range] = set()  # Listed members that no port has, but an unseen one may.
        self._unheld: set[Range] = set()  # Those, and the ones that can only be pairs.
        self._outlived: dict[tuple[str, Range], set[Rule]] = defaultdict(set)  # Former rules for those, by project.
        self._filtered: list[tuple[str, Fact, Server]] = []  # The ports whose rules are known.
        self._unread: list[tuple[str, Fact, Server]] = []  # The others, unless they have no firewall.
        self._stand_ins: set[str] = set()
        self._resting: set[str] = set()  # Stopped VMs' ports. The dump may be newer than what their agents remember.
        self._behind = {server.host for server in work.servers.values() if server.was_locked}
        self._missed = _made_since_the_last_repair(work) if self._behind else set()
        views = {
            (self._view(fact, server), frozenset(self._groups.get(port, ())))
            for port, fact in work.evidence.ports.items()
            if fact.reported and (server := work.servers.get(fact["vm"])) and "@" in fact["firewall"]
        }
        self._lists = self._lists_in(views)
        # A withheld membership is older than any host's list, so a host that may be behind can tell of it too.
        every = {(view._replace(is_current=True), own) for view, own in views} if self._lifted else set()
        self._all_lists = self._lists_in(every)
        self._drop_former_members()
        self._drop_gone_members(database.rows(schema.AddressPair), views)
        # A port's own flows do not show a group that only other ports' rules name. Theirs list its members.
        self._group_of, self._wider_of = cache(self._find_group), cache(self._wider)
        self._listed_in: dict[tuple[str, str], set[str]] = defaultdict(set)
        for view, own in views:
            for rule in _parse(view.firewall):
                for ip in rule.members if (group := self._group_of(rule, view, own)) else ():
                    self._listed_in[view.project, ip].add(group)
        self._named = {rule.group for rules in self._rules.values() for rule in rules}.union(*self._listed_in.values())

    def _lift(self, rows: Iterable[schema.GroupBinding]) -> list[tuple[str, str]]:
        """Each port and its group, once the memberships that an earlier repair withheld are back."""
        bindings = dict.fromkeys((row.port_id, row.security_group_id) for row in rows)
        copies = {copy: group for group in self._projects if (copy := _copy_of(group)) in self._projects}
        for port, copy in [each for each in bindings if each[1] in copies]:
            self.work.change(Topic.LIFTED, f"port {port}'s place in security group {copies[copy]}")
            self.sql.delete("securitygroupportbindings", {"port_id": port, "security_group_id": copy})
            row = {"port_id": port, "security_group_id": copies[copy]}
            self.sql.insert("securitygroupportbindings", row, unless=row)
            del bindings[port, copy]
            if (port, copies[copy]) not in bindings:  # Else it has been put back by hand.
                self._lifted.add((port, copies[copy]))
            bindings[port, copies[copy]] = None
        # Its owner may have named it in a rule since, which would go with it.
        for copy in sorted(copies.keys() - {rule.group for rules in self._rules.values() for rule in rules}):
            self.work.change(Topic.LIFTED, f"security group {copy}, a copy of {copies[copy]}")
            for rule in sorted(self._rule_ids.pop(copy, ())):
                delete_resource(self.sql, "securitygrouprules", rule)
            delete_resource(self.sql, "securitygroups", copy)
            for known in (self._projects, self._rules, self._rules_in_iptables):
                known.pop(copy, None)
        return list(bindings)

    def _withhold(self, port: str, group: str) -> None:
        """The port keeps the group's rules, in a copy that admits it nowhere. The copy's id tells `_lift` the group."""
        why = "No host has it in that, so it has left, been renumbered or been deleted"
        why += f". It keeps the rules, in security group {_copy_of(group)}"
        self.work.change(Topic.LOST, f"Port {port} is unseen, and is kept out of security group {group}. {why}.")
        if (copy := _copy_of(group)) not in self._projects:
            self._rules[copy] = set(self._rules[group])
            self._insert_group(copy, self._projects[group], "withheld", group in self._stateless)
            for rule in sorted(self._rules[copy]):
                self._insert_rule(derived_id(copy, *rule), copy, rule)
        self._stateless |= {copy} if group in self._stateless else set()
        self._leave(port, {group})
        self._join(port, {copy})

    def _view(self, fact: Fact, server: Server) -> View:
        is_current = fact.live and self.work.evidence.is_in_use(fact) and server.host not in self._behind
        is_hybrid = bool(fact["exact_pairs"] or fact["unpaired"])
        own = self._claimed(fact["port"]) if is_hybrid and "@" not in fact["firewall"] else set()
        return View(fact["firewall"], server.project, is_current, is_hybrid, frozenset(own))

    def _rules_of(self, group: str, view: View) -> set[Rule]:
        """As that host would take them."""
        return (self._rules_in_iptables.get(group) if view.is_hybrid else None) or self._rules[group]

    def _lists_in(self, views: set[tuple[View, frozenset[str]]]) -> dict[str, set[Rule]]:
        """By group, the hosts' rules that stand for rules of the dump which name it."""
        lists: dict[str, set[Rule]] = defaultdict(set)
        for view, own in views:
            for seen in _parse(view.firewall) if view.is_current else ():
                for group in self._likeliest(seen, view, self._named_for(seen, own)):
                    lists[group].add(seen)
                if not own and "self" in seen.members and (group := self._find_group(seen, view, own)):
                    lists[group].add(seen)  # That of a newer port, which is about to join it.
        return lists

    def _named_for(self, seen: Rule, holders: Iterable[str]) -> set[str]:
        """The groups that the holders' rules name for this traffic. A host joins rules for neighbouring ports."""
        rules = (rule for holder in holders for rule in self._rules[holder] if rule.group)
        return {rule.group for rule in rules if rule.protocol == seen.protocol and rule.is_within([seen])}

    def _groups_of_members(self, seen: Rule, view: View) -> list[set[str]]:
        """For each one that the dump has. If hosts report none of those, a group's own list is told by the others."""
        known = [groups for ip in seen.members if (groups := self._at.get((view.project, ip)))]
        if known or "self" not in seen.members:
            return known
        last = ((ip, self._last_at.get((view.project, ip))) for ip in seen.members)
        return [groups for ip, groups in last if groups and ip not in self._taken]

    @cached_property
    def _taken(self) -> set[str]:
        return {each.ip for each in self.work.evidence.addresses if each.claimed}

    def _likeliest(self, seen: Rule, view: View, groups: set[str]) -> set[str]:
        """Of those that share a member with the list, the ones from which the fewest would have joined or left."""
        shared = Counter(chain.from_iterable(self._groups_of_members(seen, view)))
        may_have = _admitted(seen).may_have
        changes = {
            group: sum(not may_have(each) for each in self._sure(group, seen.version)) - shared[group]
            for group in groups & shared.keys()
        }
        return {group for group, count in changes.items() if count == min(changes.values())}

    def _answers(self, group: str, addresses: Iterable[str], port: str = "") -> set[bool]:
        """Whether the group's lists have the addresses, which may be a member's."""
        lists = self._all_lists if (port, group) in self._lifted else self._lists
        asked = product(lists.get(group, ()), map(_network, map(_as_listed, addresses)))
        return {_admitted(rule).may_have(ip) for rule, ip in asked if rule.version == str(ip.version)}

    def _has_left(self, port: str, group: str, addresses: set[str]) -> bool:
        """An empty group has no list. Then an earlier repair's finding stands, unless the port has been renumbered.

        That explains why it was unlisted, and shows no membership. So it returns only if it has the group's rules.
        """
        if answers := self._answers(group, addresses, port):
            return answers == {False}
        held = {ip for _, ip in self.addresses.of_port.get(port, ())}
        return (port, group) in self._lifted and ((bool(held) and held <= addresses) or self._lacks_rules(port, group))

    def _lacks_rules(self, port: str, group: str) -> bool:
        fact = self.work.evidence.ports.get(port, Fact())
        server = self.work.servers.get(fact["vm"]) if fact.reported and fact["firewall"] else None
        return server is not None and bool(self._wider(self._view(fact, server), frozenset([group])))

    def _drop_former_members(self) -> None:
        """A port has left a group if hosts enforce rules for that group, and none of those admits the port."""
        for group in sorted(self._lists.keys() | self._all_lists.keys() | {group for _, group in self._lifted}):
            for port, addresses in sorted(self._unseen[group].items()):
                if self._has_left(port, group, addresses):
                    self._withhold(port, group)
            for port in sorted(self._ports[group] & self._shown.keys()):
                fact = self.work.evidence.ports[port]
                has_left = self._has_left(port, group, self._shown[port])
                if has_left and (server := self.work.servers.get(fact["vm"])):
                    self.work.change(Topic.LOST, f"Port {port} leaves security group {group}: no host has it in that.")
                    self._leave(port, {group})
                    for ip in self._shown[port]:
                        self._at[self._projects.get(group, ""), ip].discard(group)
                    if not fact["firewall"]:
                        self._hold(port, fact, server, "has changed its security groups", Doubt.INEXACT)
        self._sure_of.clear()

    def _drop_gone_members(self, pairs: Iterable[schema.AddressPair], naming: set[tuple[View, frozenset[str]]]) -> None:
        """A port that seems gone is kept, and its addresses are withheld. Anyone may have those of its pairs by now."""
        unlisted: dict[str, set[tuple[str, str]]] = defaultdict(set)  # By group, its ports and their pairs.
        for pair in pairs:
            fact = self.work.evidence.ports.get(pair.port_id, Fact())
            for group in self._groups.get(pair.port_id, ()) if fact.absent and fact["vm"] else ():
                if True not in self._answers(group, [pair.ip_address]):
                    unlisted[group].add((pair.port_id, pair.ip_address))
        views = {
            (self._view(fact, server), group)
            for port, fact in (self.work.evidence.ports.items() if unlisted else ())
            if fact.live and fact["firewall"] not in ("", "off") and (server := self.work.servers.get(fact["vm"]))
            if self.work.evidence.is_in_use(fact)  # A host that is behind can tell too: the port went before the loss.
            for group in self._groups.get(port, ())
        }
        rules = [(view, rule) for view, holder in views for rule in self._rules_of(holder, view)]
        rules += [  # A host's rule that the dump lacks will name its group too.
            (view, seen._replace(remote=f"@{self._find_group(seen, view, own)}"))
            for view, own in (naming if unlisted else ())
            for seen in _parse(view.firewall)
            if view.is_current and seen.members
        ]
        shut_out = {
            (port, rule.group, text)
            for view, rule in rules
            for port, text in unlisted.get(rule.group, ())
            if _shuts_out(view, rule, text)
        }
        for port, group, text in sorted(shut_out):
            if group in self._groups[port]:
                why = f"it seems gone, and a rule for that group would admit its pair for {text} again"
                self.work.change(Topic.LOST, f"Port {port} leaves security group {group}: {why}.")
                self._leave(port, {group})

    def secure(self, port: str, fact: Fact, server: Server) -> bool:
        """For a port that the dump lacks. Returns whether its groups or its rules are known."""
        project = server.project
        self._newer[project] |= set(map(_network, self._claimed(fact["port"])))
        self.sql.insert("portsecuritybindings", {"port_id": port, "port_security_enabled": fact["firewall"] != "off"})
        if fact["firewall"] == "off":
            self.work.note(
                Topic.LOST, f"Port {port} has port security off, since its host filters none of its traffic."
            )
        named = set(fact["security_groups"].split())
        if named and named <= {"none", *self._projects}:
            self._join(port, named - {"none"})
            self._unread.append((port, fact, server))
        elif not fact["firewall"]:
            if project in self._default:
                self._join(port, {self._default_for(fact["port"], project)})
                if self._is_open(self._default[project]):  # Also a stopped VM, which would get its rules as it starts.
                    self.work.doubt(fact["vm"], Doubt.INEXACT, f"not restored: the security groups of port {port}")
            return False
        elif fact["firewall"] != "off":
            self._join(port, self._groups_with(fact["port"], self._view(fact, server)))
            self._filtered.append((port, fact, server))
        return True

    def _default_for(self, port: str, project: str) -> str:
        """If hosts do not list the port in the default group, it gets only its rules, or others would admit it."""
        default = self._default[project]
        if False not in self._answers(default, self._claimed(port)):
            return default
        rules = (rule for rule in self._rules[default] if not rule.group or rule.group in self._projects)
        return self._recovered(project, sorted(rules))

    def keep(self, port: str, fact: Fact, server: Server) -> None:
        """For a port of the dump."""
        named, own = set(fact["security_groups"].split()), self._groups[port]
        if fact["firewall"] == "off":
            if own or port in self._secured:
                self._hold(port, fact, server, "has no firewall, but has one in the dump")
            return
        if is_resting := not self.work.evidence.is_in_use(fact):
            self._resting.add(port)
        if port in self._unsecured and (fact["firewall"] or named - {"none"}):
            if is_resting:
                self._hold(port, fact, server, "had a firewall when its VM stopped, but has none in the dump")
                return
            self.sql.update("portsecuritybindings", {"port_id": port}, {"port_security_enabled": 1})
        (self._filtered if fact["firewall"] else self._unread).append((port, fact, server))
        if not fact["firewall"] and named and (named := named - {"none"}) != own:  # OVN names the groups.
            if is_resting or server.host in self._behind or not fact.live or not named <= self._projects.keys():
                self._hold(port, fact, server, f"has other security groups than in the dump: {sorted(named)}")
            else:
                self._leave(port, own - named)
                self._join(port, named - own)

    def compare(self, stand_ins: list[str]) -> None:
        """Comes when every port has its groups and addresses, since a rule that names a group admits those."""
        self._drop_former_pairs()
        self._enlist(stand_ins)
        self._stand_ins = set(stand_ins)
        self._vacated = self._former_addresses()
        if self.work.evidence.has_blind_spot or any(self.work.evidence.is_in_use(fact) for _, fact, _ in self._unread):
            self._unheld = self._held_by_none(self._listed_members())
            self._portless = self._assignable(self._unheld)
        else:
            self._drop_portless_members()
            self._withhold_admitted()
        for port, fact, server in self._unread:
            if self._is_filtered(fact) and (self._groups[port] or not fact["security_groups"]):
                why = "would get the firewall rules of the dump, which may be older: no agent has read those in force"
                self._hold(port, fact, server, why)
        facts = self.work.evidence.ports.items() if self._needs_addresses else ()
        self._shown |= {port: self._in_use(port) for port, fact in facts if fact.reported}
        self._sure_of.clear()
        self._group_of.cache_clear()
        wider, lacking, is_unsure = cache(self._wider), cache(self._lacking), cache(self._may_lack_newer)
        by_port, memberless = cache(self._by_port), cache(self._memberless)
        doubtful: set[tuple[str, Rule]] = set()
        for port, fact, server in self._filtered:
            self.work.script.about(f"The firewall of port {port}")
            view, own, about = self._view(fact, server), self._groups[port], f"Port {port} of VM {fact['vm']}"
            homes = f". The rules may belong in {' or '.join(sorted(own))}" * bool(own)
            for group, rule in wider(view, frozenset(own)):
                why = f"security group {group} has a rule that its host does not enforce ({','.join(rule)})"
                is_running = fact.live and self.work.evidence.is_in_use(fact)
                if not view.is_current and (not is_running or (group, rule) in self._missed):  # The rule may be newer.
                    self.work.note(Topic.LOST, f"{about} will pass more than it was seen to: {why}.")
                elif group in self._named:  # Other ports' rules would lose a member.
                    self._hold(port, fact, server, f"would pass more than now: {why}")
                else:
                    self._leave(port, {group})
                    self.work.note(Topic.LOST, f"{about} keeps its rules, but leaves a group: {why}.")
            if view.is_current and view.is_hybrid:
                self._check_tracking(port, fact, server, view)
            for group in sorted(filter(self._is_for_addresses, own)) if port not in self._resting else ():
                if lacking(view, frozenset(own - {group})) == ([], True):
                    self.work.change(Topic.CORRECTED, f"port {port} needs security group {group} no more")
                    self._leave(port, {group})
            rules, is_whole = lacking(view, frozenset(own))
            if port in self._resting:
                self._check_past_rules(port, fact, server, rules)
                continue
            rules = by_port(view, frozenset(own), tuple(rules)) if rules else []
            lost, unshown = memberless(fact["memberless"], view, frozenset(own), tuple(rules))
            doubtful.update(unshown)
            for rule in lost:
                why = f"has lost a rule for a group that has no such address ({','.join(rule)}): nothing tells which"
                self.work.note(Topic.LOST, f"{about} {why}.")
            for kind, part in self._apart(rules):
                recovered = self._recovered(server.project, part, is_stateless=view.is_stateless, kind=kind)
                self._join(port, {recovered})
                self.work.note(Topic.REGROUPED, f"port {port} of VM {fact['vm']}, in security group {recovered}{homes}")
            if not is_whole:
                why = "has a rule for an unknown group, of whose members only the first are restored"
                why += ", and no pair for any address" if "/0" in view.firewall else ""
                self._hold(port, fact, server, why, Doubt.INEXACT)
            elif view.is_current and "+more" in view.firewall:
                why = "has a rule for a group of which its agent, for want of room, lists only the first members"
                if is_unsure(view, frozenset(own)):
                    self._hold(port, fact, server, f"{why}, and a newer port may be among the rest")
                else:
                    self.work.note(Topic.LOST, f"{about} {why}. The rest stay as in the dump.")
        for group, rule in sorted(doubtful):
            about = f"a rule of security group {group} for a group that hosts show no member of ({','.join(rule)})"
            self.work.note(Topic.UNCONFIRMED, about)
        self._check_dormant()
        del self._group_of, self._wider_of  # They refer back to us, and would keep all of the repair in memory.

    def _is_for_addresses(self, group: str) -> bool:
        """Whether an earlier repair made all of it, perhaps for members of a group that it could not see."""
        is_ours = is_derived(group) and group not in self._named and all(map(is_derived, self._rule_ids[group]))
        rules = self._rules[group]
        return is_ours and bool(rules) and all(self._is_a_list(it.group) if it.group else it.remote for it in rules)

    def _is_a_list(self, group: str) -> bool:
        """Whether a repair made it only for rules to name. No host's list is taken for it, so it hides no other."""
        return is_derived(group) and group in self._projects and not self._rules.get(group)

    def _by_port(self, view: View, groups: frozenset[str], lacking: tuple[Rule, ...]) -> list[Rule]:
        """The same rules, but they name listed members by a group. One for an address would admit its next owner."""
        needed, seen = set(lacking), _parse(view.firewall)
        plain = {rule._replace(remote=_range(rule.remote)) for rule in seen if not rule.members}
        for rule in (each for each in seen if each.members):
            known = self._ports.get(self._group_of(rule, view, groups), ())
            ports = {port: ranges for port, ranges in self._ports_in(rule, view.project).items() if port not in known}
            replaced = {rule._replace(remote=_range(str(each))) for each in chain(*ports.values())} - plain
            if replaced.isdisjoint(needed):
                continue
            needed -= replaced
            for is_stateless in sorted(set(map(self._is_stateless, ports))):  # neutron lets no port have both kinds.
                alike = {port for port in ports if self._is_stateless(port) == is_stateless}
                group = self._list_of(alike, view.project, is_stateless)
                if not rule.is_within(each for own in groups for each in self._rules[own] if each.group == group):
                    needed.add(rule._replace(remote=f"@{group}"))
        return sorted(needed)

    def _memberless(
        self, text: str, view: View, groups: frozenset[str], added: tuple[Rule, ...]
    ) -> tuple[list[Rule], list[tuple[str, Rule]]]:
        """Of the rules that admit nobody now: the host's that the port will lack, and its groups' that the host lacks.

        No host tells which group such a rule names. The second kind come with the group that has them.
        """
        if not view.is_current:
            return [], []
        shown = _parse(text)
        named = [(group, rule) for group in groups for rule in self._rules_of(group, view) if rule.group]
        idle = [(group, rule) for group, rule in (*named, *product([""], added)) if self._is_idle(rule, view)]

        def is_among(rule: Rule, others: Iterable[Rule]) -> bool:
            return rule.is_within(each for each in others if each.protocol == rule.protocol)

        lost = [rule for rule in shown if not is_among(rule, (each for _, each in idle))]
        return lost, [
            (group, rule) for group, rule in idle if group not in ("", rule.group) and not is_among(rule, shown)
        ]

    def _is_idle(self, rule: Rule, view: View) -> bool:
        """Whether it names a group of which the host lists no member for that traffic."""
        lists = (each for each in _parse(view.firewall) if each.members and each[:3] == rule[:3])
        listed = (_admitted(each).ranges for each in lists if rule.is_within([each]))
        return bool(rule.group) and all(map(self._members(rule.group).ranges.isdisjoint, listed))

    def _ports_in(self, rule: Rule, project: str) -> dict[str, set[Range]]:
        """The project's ports of which the list has all that a group would admit, each with that."""
        listed, found = _admitted(rule).ranges, {}
        for port in {port for ip in rule.members for port in self._holders.get(ip, ()) if self._is_of(port, project)}:
            texts = chain((ip for _, ip in self.addresses.of_port[port]), self._pairs.get(port, ()), self._usable(port))
            ranges = {each for each in map(_network, texts) if str(each.version) == rule.version}
            if all(each.prefixlen and each in listed for each in ranges):
                found[port] = ranges
        return found

    @cached_property
    def _holders(self) -> dict[str, list[str]]:
        """By listed address, the ports that have it, on any network."""
        holders: dict[str, list[str]] = {ip: [] for ip in self.listed()}
        for port, held in self.addresses.of_port.items():
            for ip in (ip for _, ip in held if ip in holders):
                holders[ip].append(port)
        return holders

    @cached_property
    def _networks_in_use(self) -> set[tuple[str, str]]:
        return {(server.project, fact["network"]) for _, fact, server in self._filtered}

    def _is_of(self, port: str, project: str) -> bool:
        """Another project's port may only happen to have a listed address, and could widen the group by a pair."""
        if port in self._stand_ins:
            return any((project, subnet.network) in self._networks_in_use for subnet, _ in self.addresses.of_port[port])
        fact, groups = self.work.evidence.ports.get(port, Fact()), self._groups.get(port, ())
        if fact.reported and (server := self.work.servers.get(fact["vm"])):
            is_filtered = fact["firewall"] not in ("", "off") and not (
                port in self._resting and port in self._unsecured
            )
            return server.project == project and (is_filtered or bool(groups))
        return any(self._projects.get(group) == project for group in groups)

    def _is_stateless(self, port: str) -> bool:
        is_shown = "stateless" in self.work.evidence.ports.get(port, Fact())["firewall"]
        return is_shown or not self._stateless.isdisjoint(self._groups.get(port, ()))

    def _list_of(self, ports: set[str], project: str, is_stateless: bool) -> str:
        """A group with just these members, and no rules. Stand-ins are made anew by each repair, and join it again."""
        group = derived_id(_FOR_A_LIST, project, *sorted(ports))
        while group in self._projects and (
            self._rules[group] or not ports - self._stand_ins <= self._ports[group] <= ports
        ):  # Its owner has changed it since.
            group = derived_id(group)
        if group not in self._projects:
            self.work.change(Topic.ADDED, f"security group {group}, of the ports that a host lists as a group's")
            self._insert_group(group, project, "members", is_stateless)
        for port in sorted(ports - self._ports[group] - self._stand_ins):
            vm = self.work.evidence.ports.get(port, Fact())["vm"]
            about = f"port {port}" + f" of VM {vm}" * bool(vm)
            self.work.note(Topic.REGROUPED, f"{about} is admitted by such a rule, as a member of {group}")
        for port in sorted(ports):
            self._join(port, {group})
        for is_hybrid in (False, True):
            self._members_of.pop((group, is_hybrid), None)
        return group

    def _former_addresses(self) -> set[Range]:
        """Those that a port had before it was renumbered, and that none has now."""
        of_port = self.addresses.of_port
        unclaimed = (each for each in self.work.evidence.addresses if not each.claimed and of_port.get(each.port))
        former = {each.ip for each in unclaimed if each.ip not in self._usable(each.port)}
        return set(map(_network, former.difference(*self.addresses.holders.values())))

    def _apart(self, rules: list[Rule]) -> list[tuple[str, list[Rule]]]:
        """The rules for each member that no port has get a group of their own, whose id tells a later repair so."""
        parts = defaultdict(list)
        for rule in rules:
            member = _network(rule.remote) if rule.remote and not rule.group else None
            kind = _FOR_A_MEMBER if member in self._portless else _FOR_RULES
            parts[rule.remote * (member in self._unheld), kind].append(rule)
        return [(kind, part) for (_, kind), part in sorted(parts.items())]

    def _drop_portless_members(self) -> None:
        """A host may go on listing a deleted member. A rule for its address would admit whoever gets that next."""
        self._vacated |= (listed := self._free(self._listed_members()))
        for text in sorted(str(ip.network_address) for ip in listed):
            self.work.note(Topic.LOST, f"A host lists {text} in a security group, but no port has it. It gets no rule.")
        members = {
            group: min(rules).remote.partition("/")[0]
            for group, project in self._projects.items()
            if is_derived(group) and (rules := sorted(self._rules[group]))
            if group == _group_id(_FOR_A_MEMBER, project, rules, group in self._stateless)
        }
        free = self._free(set(members.values()))
        for group, ip in sorted(members.items()):
            if _network(ip) in free:
                self._outlived[self._projects[group], _network(ip)] |= self._rules[group]
                for port in sorted(self._ports[group]):
                    self.work.change(Topic.LOST, f"Port {port} admits {ip} no more: that member has no port.")
                    self._leave(port, {group})

    def _withhold_admitted(self) -> None:
        """0.5.0 did not mark the rules that it made for members. One may be an owner's, so it stays."""
        homes = defaultdict(set)
        for group in filter(self._is_for_addresses, self._projects):
            beside = set[str]().union(*(self._groups[port] for port in self._ports[group]))
            for rule in (each for each in self._rules[group] if not each.group):
                if _network(rule.remote).num_addresses == 1 and self._named_for(rule, beside):
                    homes[rule.remote.partition("/")[0]].add(group)
        for ip in sorted(str(each.network_address) for each in self._free(set(homes))) if homes else ():
            for group in sorted(homes[ip]):
                self.addresses.admitted[self._projects[group]].add(ip)
                why = "perhaps for a deleted member. So that is withheld until a repair finds the rule deleted"
                self.work.note(Topic.LOST, f"Security group {group} admits {ip}, {why}.")

    def _listed_members(self) -> set[str]:
        views = {(fact["firewall"], frozenset(self._groups[port])) for port, fact, _ in self._filtered}
        lists = (rule.members for text, own in views for rule in _parse(text) if self._lists_ports(rule, own))
        return {ip for _, ip in self._listed_in}.union(*lists)

    def _lists_ports(self, rule: Rule, own: frozenset[str]) -> bool:
        """Any other list of an unknown group may be an address group's."""
        return "self" in rule.members or (bool(rule.members) and any(map(self._is_a_list, self._named_for(rule, own))))

    def _free(self, listed: set[str]) -> set[Range]:
        return self._assignable(self._held_by_none(listed))

    def _held_by_none(self, listed: set[str]) -> set[Range]:
        free = listed.difference(("self", "more"), *self.addresses.holders.values(), *self._pairs.values())
        if free:
            free.difference_update(self._taken, *map(self._usable, self.work.evidence.ports))
        return set(map(_network, free))

    def _assignable(self, members: set[Range]) -> set[Range]:
        ranges = {subnet.range for subnet in self.addresses.subnets.values()}
        return {
            ip
            for ip in members
            if ip.num_addresses == 1 and any(ip.supernet(new_prefix=bits) in ranges for bits in range(ip.prefixlen))
        }

    def _check_dormant(self) -> None:
        """A stopped VM gets its groups' rules as it starts. Only a running member shows that they stand."""
        read: set[str] = set()
        for port, fact, server in self._filtered:
            if self.work.evidence.is_in_use(fact) and (unread := frozenset(self._groups[port] - read)):
                read |= unread - {group for group, _ in self._wider(self._view(fact, server), unread)}
        for port, fact, server in chain(self._filtered, self._unread):
            if self.work.evidence.is_in_use(fact):
                continue
            for group in sorted(self._groups[port] - read):
                is_unread = not fact["firewall"] or server.was_locked  # Its flows are then only the dump's word.
                if self._is_open(group) and (is_unread or self._wider(self._view(fact, server), frozenset([group]))):
                    why = f"would admit what security group {group} does in the dump, which no running port confirms"
                    self.work.doubt(fact["vm"], Doubt.LEFTOVER, f"port {port} {why}")

    def _is_open(self, group: str) -> bool:
        return any(rule.direction == "ingress" and rule.group != group for rule in self._rules[group])

    def _check_tracking(self, port: str, fact: Fact, server: Server, view: View) -> None:
        """Neutron goes by the rules of a port's groups, so an empty group says nothing."""
        for group in sorted(self._groups[port]):
            if self._rules[group] and (group in self._stateless) != view.is_stateless:
                kind = "stateless" if view.is_stateless else "stateful"
                self._hold(port, fact, server, f"has a {kind} firewall, unlike security group {group} in the dump")

    def _check_past_rules(self, port: str, fact: Fact, server: Server, lacking: list[Rule]) -> None:
        """Members come and go while a VM is stopped, so only another kind of traffic is a reason to lock it."""
        for rule in lacking:
            why = f"lacks a firewall rule that it had when its VM stopped ({','.join(rule)})"
            if self._named_for(rule, self._groups[port]):
                self.work.note(Topic.LOST, f"Port {port} of VM {fact['vm']} {why}.")
            else:
                self._hold(port, fact, server, why)

    def _is_filtered(self, fact: Fact) -> bool:
        """Whether a firewall can be in force: the port is on the switch, and is not cut off."""
        is_on_switch = fact["vif"] in (*PLAIN_VIFS, "vhostuser") and bool(fact["mac"])
        return is_on_switch and self.work.evidence.is_in_use(fact) and fact["cut_off"] != "true"

    def _may_lack_newer(self, view: View, groups: frozenset[str]) -> bool:
        """Whether a list that is cut short may go on to a newer port, which neutron will not admit."""
        given = self._given(view, groups)
        return any(
            _admitted(rule).may_have(ip) and not rule.is_within(each for each, its in given if its.has(ip))
            for rule, ip in product(_parse(view.firewall), self._newer[view.project])
            if rule.remote.endswith("+more") and rule.version == str(ip.version)
        )

    def listed(self) -> set[str]:
        """The addresses that hosts admit as members of some group."""
        rules = chain.from_iterable(map(_parse, {fact["firewall"] for _, fact, _ in self._filtered}))
        return {ip for _, ip in self._listed_in}.union(*(rule.members for rule in rules))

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

    def _drop_former_pairs(self) -> None:
        """Or neutron would let the port send from those addresses again, and its groups' members would admit them."""
        for port, pairs in sorted(self._pairs.items()):
            fact = self.work.evidence.ports.get(port, Fact())
            for pair in sorted({each for each in pairs if self._has_given_up(port, fact, each)}):
                if fact["unpaired"]:  # Its pairs cannot be read whole.
                    why = f"port {port} seems to have its pair for {pair} no more"
                    self.work.doubt(fact["vm"], Doubt.LEFTOVER, why)
                    continue
                self.work.change(Topic.LOST, f"Port {port} loses its pair for {pair}: hosts have that no more.")
                self.sql.delete("allowedaddresspairs", {"port_id": port, "ip_address": pair})
                for kept in (pairs, self._further[port]):
                    kept[:] = [each for each in kept if each != pair]
        self._members_of.clear()

    def _has_given_up(self, port: str, fact: Fact, pair: str) -> bool:
        """A running port's own host tells. Of any other, those tell that list it as a group's member."""
        if (wanted := _network(pair)).is_link_local or wanted.is_multicast or wanted.is_loopback:
            return False
        if fact.reported and self.work.evidence.is_in_use(fact):
            is_read = fact.live and fact["firewall"] not in ("", "off")
            return is_read and not Members(self._usable(port)).has(wanted)
        own = [ip for _, ip in self.addresses.of_port.get(port, ())]
        groups = self._groups.get(port, ())
        return any(True in self._answers(each, own) and self._answers(each, [pair]) == {False} for each in groups)

    def _usable(self, port: str) -> set[str]:
        """What its host lets the port send from. The repair gives it each, as an address or as a pair."""
        fact = self.work.evidence.ports.get(port, Fact())
        entries = chain(gathered(fact, "unclaimed"), gathered(fact, "allowed_ranges"))
        shown = {each.partition(",")[0] for each in entries if not each.endswith(",metadata")}
        return shown | self._claimed(port) if fact.reported and fact["firewall"] else set()

    def _in_use(self, port: str) -> set[str]:
        return {ip for _, ip in self.addresses.of_port.get(port, ())} & self._claimed(port)

    def _claimed(self, port: str) -> set[str]:
        return {each.ip for each in self.work.evidence.addresses_by_port.get(port, ()) if each.claimed}

    def _hold(self, port: str, fact: Fact, server: Server, why: str, doubt: Doubt = Doubt.LEFTOVER) -> None:
        """The host keeps its rules while its agent rests."""
        self.work.doubt(fact["vm"], doubt, f"port {port} {why}")
        if self.work.evidence.is_in_use(fact):
            self.work.keep_stopped(f"{server.host}: port {port} {why}", server.host)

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
        own = (rule for rule in _parse(view.firewall) if rule.remote.startswith("@self"))
        groups |= {self._group_of(rule, view, frozenset()) for rule in own} - {""}
        groups = {group for group in groups if False not in self._answers(group, self._claimed(port))}
        return groups - {group for group, _ in self._wider_of(view, frozenset(groups))}

    def _wider(self, view: View, groups: frozenset[str]) -> list[tuple[str, Rule]]:
        """The groups that pass something which the host does not, each with such a rule."""
        seen = [(rule, _admitted(rule)) for rule in (*_parse(view.firewall), ADVERTISEMENTS)]
        own = set(map(_network, view.own))

        def is_enforced(rule: Rule) -> bool:
            for port in self._gateways.keys() & self._ports.get(rule.group, ()) if view.is_current else ():
                for ip in self._gateways[port] if port in self._pairs and not view.is_hybrid else ():
                    passing = (each for each, its in seen if its.has_gateway(ip) or its.open_from is not None)
                    if str(ip.version) == rule.version and not rule.is_within(passing):
                        return False
            remotes = self._sure(rule.group, rule.version) - own if rule.group else _admitted(rule).ranges
            if not (are_sure := bool(remotes)) and view.is_current:  # One of these would show that the rule is there.
                unseen = map(_network, chain(*self._unseen[rule.group].values()))
                remotes = {each for each in unseen if str(each.version) == rule.version}
            enforced = (rule.is_within(each for each, its in seen if its.may_have(remote)) for remote in remotes)
            return not remotes or (all if view.is_current and are_sure else any)(enforced)  # A group may have grown.

        def unenforced(group: str) -> Rule | None:
            rules = filterfalse(
                is_enforced, sorted(self._rules_of(group, view), key=lambda it: ((group, it) in self._missed, it))
            )
            return next((rule for rule in rules if not (rule.group == group and self._is_forgetful(view, rule))), None)

        return sorted((group, rule) for group in groups if (rule := unenforced(group)))

    def _is_forgetful(self, view: View, rule: Rule) -> bool:
        """Whether a host has a group's rule for its own members, and only lacks some that another host lists.

        Since 2025.1, neutron's agent drops a port that leaves its host from every group's list.
        """
        members = self._sure(rule.group, rule.version)
        lists = (each for each in self._lists.get(rule.group, ()) if "self" in each.members and rule.is_within([each]))
        whole = [ranges for each in lists if members <= (ranges := _admitted(each).ranges)]
        own = (_admitted(each).ranges for each in _parse(view.firewall) if each.members and rule.is_within([each]))
        return "@self" in view.firewall and any(part < ranges for part in own for ranges in whole)

    def _lacking(self, view: View, groups: frozenset[str]) -> tuple[list[Rule], bool]:
        """The rules that the port needs besides its groups', and whether those are all."""
        given = self._given(view, groups)
        needed, is_whole = set[Rule](), True
        for rule in _parse(view.firewall):
            listed = _admitted(rule).ranges
            rest = {remote for remote in listed if not rule.is_within(each for each, its in given if its.has(remote))}
            rest = {ip for ip in rest if not rule.is_within(self._outlived.get((view.project, ip), ()))}
            forwarded = listed & {_network(_FORWARDED[int(rule.version)])}
            gateways = listed & set[Range]().union(*self._gateways.values()) if forwarded and rule.members else ()
            unmet = [ip for ip in gateways if not rule.is_within(each for each, its in given if its.has_gateway(ip))]
            rest |= forwarded if unmet else set()
            group = self._group_of(rule, view, groups) if rest else ""
            rest -= self._vacated if rest and (group or self._lists_ports(rule, groups)) else set()
            is_named = bool(group) and rule.is_within(each for each, _ in given if each.group == group)
            if group and not is_named and self._has_pair_beyond(group, rule, view):
                group = ""  # Each listed member gets a rule of its own.
            if group:
                if not is_named:
                    needed.add(rule._replace(remote=f"@{group}"))
                members = self._members(group, is_hybrid=view.is_hybrid)
                rest = set(filterfalse(members.has, rest))
                rest |= set() if all(map(members.has_gateway, unmet)) else forwarded
            elif rest and "more" in rule.members:
                is_whole = False
            if rest and forwarded and rule.members:
                is_whole &= bool(group) and not forwarded & rest  # Only a rule for its group admits just that.
                rest -= forwarded
            needed |= {rule._replace(remote=_range(str(remote))) for remote in rest}
        return sorted(needed), is_whole

    def _has_pair_beyond(self, group: str, rule: Rule, view: View) -> bool:
        """Whether a rule for the group would admit a member's pair that the host does not."""
        ports = self._ports.get(group, set()) & self._pairs.keys()
        return any(_shuts_out(view, rule, text) for port in ports for text in self._pairs[port])

    def _given(self, view: View, groups: Iterable[str]) -> list[tuple[Rule, Members]]:
        """The groups' rules, each with whom the host will admit for it."""
        rules = [rule for group in groups for rule in self._rules_of(group, view)]
        if view.is_hybrid:
            rules = [
                rule._replace(remote="") if rule.group and rule.group not in self._projects else rule for rule in rules
            ]
        members = partial(self._members, is_hybrid=view.is_hybrid)
        return [(rule, members(rule.group) if rule.group else _admitted(rule)) for rule in rules]

    def _sure(self, group: str, version: str) -> set[Range]:
        """What a host must list for a group: an address group's ranges, or the ports' addresses that are in use."""
        if (group, version) not in self._sure_of:
            shown = (ip for port in self._ports.get(group, ()) for ip in self._shown.get(port, ()))
            ranges = map(_network, chain(shown, map(_as_listed, self._further.get(group, ()))))
            self._sure_of[group, version] = {each for each in ranges if str(each.version) == version}
        return self._sure_of[group, version]

    def _members(self, group: str, *, is_hybrid: bool = False) -> Members:
        """All that neutron will admit for a group."""
        if (group, is_hybrid) not in self._members_of:
            ports = self._ports.get(group, set())
            texts = [ip for port in ports for _, ip in self.addresses.of_port.get(port, ())]
            pairs = [text for port in ports for text in (*self._further.get(port, ()), *self._usable(port))]
            texts += pairs if is_hybrid else map(_as_listed, pairs)
            self._members_of[group, is_hybrid] = Members(chain(texts, self._further.get(group, ())))
        return self._members_of[group, is_hybrid]

    def _find_group(self, rule: Rule, view: View, own: frozenset[str]) -> str:
        """The one group that a list stands for. Unless a rule names it, it has just the members whom the dump knows."""
        known = self._groups_of_members(rule, view)
        common, touched = set.intersection(*known) if known else set(), set[str]().union(*known)
        named = self._named_for(rule, own)
        if "self" in rule.members:
            # What a host has left of its own group's list may happen to be just another group's members.
            forgetful = [each for each in named & own if self._is_forgetful(view, rule._replace(remote=f"@{each}"))]
            if len(forgetful) == 1 and sum(each[:5] == rule[:5] for each in _parse(view.firewall) if each.members) == 1:
                return forgetful[0]
            named |= {group for group in touched if group in self._named_for(rule, [group])}
        may_have = _admitted(rule).may_have
        fitting = {group for group in common | (named & touched) if all(map(may_have, self._sure(group, rule.version)))}
        fitting |= set() if view.is_current else named & common  # It may have grown since.
        fitting = self._likeliest(rule, view, fitting)
        if len(fitting) > 1:
            fitting &= named
        return fitting.pop() if len(fitting) == 1 else ""

    def _recovered(self, project: str, rules: list[Rule], *, is_stateless: bool = False, kind: str = _FOR_RULES) -> str:
        """Ports that need the same rules share a group."""
        group = _group_id(kind, project, rules, is_stateless)
        while group in self._projects and self._rules[group] != set(rules):  # Its owner has changed it since.
            group = derived_id(group)
        if group in self._projects:
            return group
        self._rules[group] = set(rules)
        self.work.change(Topic.ADDED, f"security group {group}, with the rules that a host enforces")
        self._insert_group(group, project, "recovered", is_stateless)
        for rule in rules:
            self._insert_rule(derived_id(group, *rule), group, rule)
        return group

    def _insert_group(self, group: str, project: str, kind: str, is_stateless: bool) -> None:
        self._projects[group] = project
        row = {"id": group, "project_id": project, "name": f"{kind}-{group[:8]}", "stateful": not is_stateless}
        insert_resource(self.sql, "securitygroups", row, self.revision)

    def _insert_rule(self, rule_id: str, group: str, rule: Rule) -> None:
        kind = "remote_group_id" if rule.group in self._projects else "remote_address_group_id"
        remote = {kind: rule.group} if rule.group else {"remote_ip_prefix": rule.remote}
        columns = {"id": rule_id, "project_id": self._projects[group], "security_group_id": group, **remote}
        columns |= {"direction": rule.direction, "ethertype": f"IPv{rule.version}", "protocol": rule.protocol}
        columns |= {"port_range_min": rule.first, "port_range_max": rule.last}
        filled = {name: value for name, value in columns.items() if value}
        insert_resource(self.sql, "securitygrouprules", filled, self.revision)


def _made_since_the_last_repair(work: Work) -> set[tuple[str, Rule]]:
    """Each rule with its group. These alone can be news to a host that has been isolated."""
    neutron = work.databases.one("neutron")
    older = {row.id for row in neutron.rows(schema.Standard) if int(row.revision_number) >= LEAP * work.leaps}
    rules = (row for row in neutron.rows(schema.SecurityRule) if row.standard_attr_id not in older)
    return {(row.security_group_id, _from_dump(row, names)) for row in rules for names in (PROTOCOLS, _IN_IPTABLES)}


def _group_id(kind: str, project: str, rules: list[Rule], is_stateless: bool) -> str:
    return derived_id(kind, project, *map(",".join, rules), *["stateless"] * is_stateless)


def _copy_of(group: str) -> str:
    return derived_id("withheld", group)


def _shuts_out(view: View, rule: Rule, pair: str) -> bool:
    """Whether the host refuses a pair some of the rule's kind of traffic."""
    wanted = _network(_as_listed(pair))
    passing = (
        each for each in _parse(view.firewall) if each.version == rule.version and _admitted(each).may_have(wanted)
    )
    return str(wanted.version) == rule.version and not rule.is_within(passing)


def _parse(firewall: str) -> list[Rule]:
    return [Rule._make(text.split(",")) for text in firewall.split() if text not in ("none", "off", "stateless")]


@lru_cache(maxsize=4096)
def _admitted(rule: Rule) -> Members:
    """For a rule as an agent gives it, or one that names no group."""
    texts = set(map(_as_listed, set(rule.members) - {"self", "more"}))
    texts = texts or {rule.remote or ("::/0" if rule.version == "6" else "0.0.0.0/0")}
    return Members(texts, has_more="more" in rule.members)


def _as_listed(member: str) -> str:
    return _FORWARDED[6 if ":" in member else 4] if member.endswith("/0") else member


def _network(text: str) -> Range:
    return ipaddress.ip_network(text, strict=False)


def _from_dump(row: schema.SecurityRule, protocols: dict[str, str]) -> Rule:
    version, protocol = row.ethertype[-1:], protocols.get(row.protocol.lower(), row.protocol)
    group = row.remote_group_id or row.remote_address_group_id
    remote = f"@{group}" if group else _range(row.remote_ip_prefix)
    protocol = "58" if (version, protocol) == ("6", "1") else protocol
    return Rule(row.direction, version, protocol, row.port_range_min, row.port_range_max, remote)


def _range(text: str) -> str:
    """Empty for the whole world."""
    network = _network(text or "::/0")
    return str(network) if network.prefixlen else ""
