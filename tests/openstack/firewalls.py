"""A simulation of neutron's security groups under Open vSwitch, which shares no code with the repair or its model.

tests/real/cloud/test_groups_at_the_edges.py checks it against real flows.
"""

import copy
import uuid
from dataclasses import dataclass, field
from functools import cache
from ipaddress import ip_network
from typing import NamedTuple

HOSTS, PROJECTS = ("hv1", "hv2", "hv3"), ("ann", "bob")
CIDR, POOL = "10.0.0.0/27", [f"10.0.0.{n}" for n in range(2, 31)]
PAIRS, PREFIXES = ("10.8.0.1", "10.8.0.2", "10.9.0.0/28"), ("192.0.2.0/24", "192.0.2.0/25", "10.0.0.0/29")
SERVICES = (("", 0, 0), ("6", 0, 0), ("6", 22, 22), ("6", 80, 80), ("6", 81, 81), ("6", 80, 90), ("17", 53, 53))
# Between them, these tell any two of those apart.
PACKETS = (("6", 22), ("6", 80), ("6", 81), ("6", 90), ("6", 443), ("17", 53), ("17", 54))
PEERS = (*POOL, "10.8.0.1", "10.8.0.2", "10.9.0.5", "192.0.2.1", "192.0.2.200", "203.0.113.1")


class Rule(NamedTuple):
    direction: str
    protocol: str
    first: int  # 0 for any.
    last: int
    remote: str  # Empty for anyone, a range, or @ and a group.
    version: str = "4"


@dataclass
class Group:
    project: str
    rules: dict[str, Rule] = field(default_factory=dict)  # By id.


@dataclass
class Port:
    project: str
    ips: list[str]
    groups: set[str]
    host: str = ""  # Empty for a spare port.
    is_running: bool = False
    pairs: set[str] = field(default_factory=set)


@cache
def covered(remote):
    return frozenset(peer for peer in PEERS if not remote or ip_network(peer).subnet_of(ip_network(remote)))


@dataclass
class Neutron:
    groups: dict[str, Group] = field(default_factory=dict)
    ports: dict[str, Port] = field(default_factory=dict)
    lagging: dict[tuple[str, str], set[str]] = field(default_factory=dict)  # By host and group, a list that is off.

    def members(self, group, host=""):
        """As that host lists them. With none, as the database has them."""
        if (host, group) in self.lagging:
            return self.lagging[host, group]
        return {peer for port in self.ports.values() if group in port.groups for peer in (*port.ips, *port.pairs)}

    def rules(self, groups):
        return {rule for group in groups for rule in self.groups[group].rules.values()}

    def passed(self, rules, host=""):
        """Each direction, packet and peer that the rules let through."""
        return {
            (rule.direction, packet, peer)
            for rule in rules
            if rule.version == "4"
            for packet in PACKETS
            if rule.protocol in ("", packet[0]) and (not rule.first or rule.first <= packet[1] <= rule.last)
            for remote in (self.members(rule.remote[1:], host) if rule.remote.startswith("@") else [rule.remote])
            for peer in covered(remote)
        }

    def reported_without_ipsets(self, port):
        """The same under iptables, which then has a rule for each member but the port itself."""
        words = {
            f"{rule.direction},{rule.version},{rule.protocol},{rule.first or ''},{rule.last or ''},{remote}"
            for rule in self.rules(port.groups)
            if rule.version == "4"
            for remote in (self.members(rule.remote[1:]) - {*port.ips} if rule.remote[:1] == "@" else [rule.remote])
        }
        return " ".join(sorted(words)) or "none", ""

    def reported(self, port):
        """The port's `firewall` and `memberless`, as an agent reads them from its flows."""
        spans, rules = {}, self.rules(port.groups)
        split = {(it.direction, it.version, it.protocol) for it in rules if it.remote.startswith("@") and it.first}
        for rule in rules:
            span = rule.first, rule.last
            remote = rule.remote.removesuffix("/32")
            if remote.startswith("@"):
                listed = [it for it in self.members(remote[1:], port.host) if (":" in it) == (rule.version == "6")]
                is_own = not {*port.ips, *port.pairs}.isdisjoint(listed)
                remote = "@" + "+".join(["self"] * is_own + sorted(listed, key=ip_network))
                if not rule.first and (rule.direction, rule.version, rule.protocol) in split:
                    span = 1, 65535  # The agent cuts all rules for groups at the ends of each one's ports.
            spans.setdefault((rule.direction, rule.version, rule.protocol, remote), []).append(span)
        words = set()
        for (*traffic, remote), found in spans.items():
            joined = []
            for first, last in sorted(found):
                if joined and joined[-1][0] and first <= joined[-1][1] + 1:
                    joined[-1][1] = max(last, joined[-1][1])
                else:
                    joined.append([first, last])
            words |= {",".join((*traffic, str(first or ""), str(last or ""), remote)) for first, last in joined}
        idle = {word for word in words if word.endswith("@")}
        return " ".join(sorted(words - idle)) or "none", " ".join(sorted(idle))


class Tenants:
    """Random calls of neutron's API. With `lags`, hosts' lists go wrong as real ones do."""

    def __init__(self, random, cloud, *, lags):
        self.random, self.cloud, self.lags = random, cloud, lags
        self.frozen = set()  # The ports on hosts that are cut off, and those hosts.
        self.pool = list(POOL)

    def begin(self):
        for project in PROJECTS:
            default = self.new_group(project)
            for version in "46":
                self.cloud.groups[default].rules[self.new_id()] = Rule("ingress", "", 0, 0, f"@{default}", version)
        for call in [self.add_group] * 3 + [self.add_rule] * 6 + [self.add_port] * 8:
            call()
        self.work(4)

    def work(self, count):
        calls = [self.add_rule, self.add_port, self.regroup, self.delete_rule] * 2
        calls += [self.add_group, self.delete_group, self.delete_port, self.renumber, self.pair, self.switch, self.move]
        for _ in range(count):
            before = copy.deepcopy(self.cloud) if self.lags else None
            (call := self.random.choice(calls))()
            if before and call != self.move:
                self._follow(before)

    def _follow(self, before):
        """A change of a group's members makes each host read them anew, but a host may keep one that has gone."""
        for group in self.cloud.groups.keys() & before.groups.keys():
            now = self.cloud.members(group)
            for host in HOSTS if now != before.members(group) else ():
                self.cloud.lagging.pop((host, group), None)
                if self.random.random() < 0.15:
                    self.cloud.lagging[host, group] = now | before.members(group, host)

    def new_id(self):
        return str(uuid.UUID(int=self.random.getrandbits(128), version=4))

    def new_group(self, project):
        self.cloud.groups[group := self.new_id()] = Group(project, {self.new_id(): Rule("egress", "", 0, 0, "")})
        return group

    def _project(self):
        return self.random.choices(PROJECTS, (4, 1))[0]

    def _groups(self, project):
        """Its own, and now and then those that the other project shares."""
        is_shared = self.random.random() < 0.05
        return [group for group, its in self.cloud.groups.items() if is_shared or its.project == project]

    def _port(self):
        ports = [port for name, port in self.cloud.ports.items() if name not in self.frozen]
        return self.random.choice(ports) if ports else Port(PROJECTS[0], [], set())

    def _address(self):
        taken = {ip for port in self.cloud.ports.values() for ip in port.ips}
        return self.random.choice([ip for ip in self.pool if ip not in taken])

    def _host(self):
        return self.random.choice([host for host in HOSTS if host not in self.frozen])

    def _some_groups(self, project):
        groups = self._groups(project)
        return set(self.random.choices(groups, [3] + [1] * (len(groups) - 1), k=self.random.choice((1, 1, 2))))

    def add_group(self):
        self.new_group(self._project())

    def delete_group(self):
        group = self.random.choice(list(self.cloud.groups))
        is_default = group == next(
            it for it, its in self.cloud.groups.items() if its.project == self.cloud.groups[group].project
        )
        if not is_default and not any(group in port.groups for port in self.cloud.ports.values()):
            del self.cloud.groups[group]
            for other in self.cloud.groups.values():
                other.rules = {name: rule for name, rule in other.rules.items() if rule.remote != f"@{group}"}

    def add_rule(self):
        groups = self._groups(self._project())
        group, other = self.random.choices(groups, k=2)
        remote = self.random.choice(("", self.random.choice(PREFIXES), f"@{other}", f"@{other}", f"@{group}"))
        rule = Rule(self.random.choices(("ingress", "egress"), (5, 1))[0], *self.random.choice(SERVICES), remote)
        if rule not in self.cloud.groups[group].rules.values():
            self.cloud.groups[group].rules[self.new_id()] = rule

    def delete_rule(self):
        if rules := self.random.choice(list(self.cloud.groups.values())).rules:
            del rules[self.random.choice(list(rules))]

    def add_port(self):
        project, host = self._project(), self._host() * (self.random.random() < 0.9)
        port = Port(project, [self._address()], self._some_groups(project), host, bool(host))
        self.cloud.ports[self.new_id()] = port

    def delete_port(self):
        port = self._port()
        self.cloud.ports = {name: each for name, each in self.cloud.ports.items() if each is not port}

    def regroup(self):
        port = self._port()
        port.groups = self._some_groups(port.project) | (port.groups if self.random.random() < 0.4 else set())

    def renumber(self):
        self._port().ips = [self._address()]

    def pair(self):
        self._port().pairs ^= {self.random.choice(PAIRS)}

    def switch(self):
        port = self._port()
        port.is_running = bool(port.host) and not port.is_running

    def move(self):
        """Since 2025.1, the host that a port leaves may drop it from its lists. The one that it comes to reads them."""
        if (port := self._port()).is_running:
            for group in port.groups if self.lags else ():
                self.cloud.lagging[port.host, group] = self.cloud.members(group, port.host) - {*port.ips, *port.pairs}
            port.host = self._host()
            self.cloud.lagging = {key: it for key, it in self.cloud.lagging.items() if key[0] != port.host}
