"""Who may reach each port and volume, worked out from a listing or from flows. No report excuses a wider answer."""

import ipaddress
import re
from functools import partial
from typing import NamedTuple

from tests.real.oracle.listing import fixed_ips, of_kind

_ANYONE = {4: "0.0.0.0/0", 6: "::/0"}
_ALL_PORTS = range(1 << 16)
_FLOW = re.compile(r"(\S+) (?:passes|admits) \('([78])2', '(ct_state=[^,]+),(\w+)(\S*)'\)")


class Traffic(NamedTuple):
    direction: str
    protocol: str  # Empty for any.
    ports: range
    remote: ipaddress.IPv4Network | ipaddress.IPv6Network
    state: str = ""  # A flow's state of the connection. A rule holds for any.

    def __str__(self):
        return f"{self.direction} {self.protocol or 'any'} {self.ports[0]}-{self.ports[-1]} {self.remote}"

    def is_within(self, others):
        """Whether those, together, pass all of it."""
        spans = [
            each.ports
            for each in others
            if (each.direction, each.remote.version) == (self.direction, self.remote.version)
            and each.protocol in ("", self.protocol)
            and (not each.state or not self.state or each.state == self.state)
            and self.remote.subnet_of(each.remote)
        ]
        reached = self.ports.start
        for span in sorted(spans, key=lambda span: span.start):
            reached = max(reached, span.stop) if span.start <= reached else reached
        return reached >= self.ports.stop


def of_flow(line):
    """The port and the traffic, if this line of `machines.wiring` is one of a firewall's."""
    if not (found := _FLOW.fullmatch(line)):
        return None
    port, table, state, protocol, rest = found.groups()
    match = dict(word.split("=") for word in rest.split(",") if word)
    remote = (match.pop(name, "") for name in ("nw_src", "nw_dst", "ipv6_src", "ipv6_dst"))
    remote = "".join(remote) or _ANYONE[6 if protocol.endswith("6") else 4]
    ports = _ALL_PORTS
    if numbers := match.pop("tp_dst", ""):
        first, mask = (int(each, 0) for each in f"{numbers}/0xffff".split("/")[:2])
        ports = range(first, first + (1 << 16) - mask)
    assert not match, line
    protocol = "" if protocol in ("ip", "ipv6") else protocol.removesuffix("6")
    return port, Traffic("ingress" if table == "8" else "egress", protocol, ports, ipaddress.ip_network(remote), state)


def of_rule(rule, members):
    """`members(group)` gives the addresses that stand for a group."""
    direction, version, protocol, first, last, prefix, group = (word.strip("-") for word in rule.split())
    ports = range(int(first), int(last) + 1) if first else _ALL_PORTS
    remotes = map(ipaddress.ip_network, members(group) if group else [prefix or _ANYONE[int(version[-1])]])
    return {Traffic(direction, protocol, ports, remote) for remote in remotes if remote.version == int(version[-1])}


def passed(listed, port, also=()):
    """What a listing's port passes. The addresses in `also` count as members of every group."""
    groups = listed["port", port]["security_groups"]
    rules = (rule for group in groups for rule in listed["security-group", group]["rules"])
    return {traffic for rule in rules for traffic in of_rule(rule, partial(_members, listed, also=also))}


def _members(listed, group, also=()):
    rows = (row for row in of_kind(listed, "port").values() if group in row["security_groups"])
    return {*also, *(ip for row in rows for ip in addresses(row))}


def addresses(port):
    return fixed_ips(port) | {pair.split()[0] for pair in port["allowed_address_pairs"]}


def nobodys(lost, now):
    """The addresses that only deleted ports have. Nobody can take them while those are kept."""
    taken = {ip for port in of_kind(lost, "port").values() for ip in addresses(port)}
    gone = (row for port, row in of_kind(now, "port").items() if ("port", port) not in lost)
    return {ip for row in gone for ip in fixed_ips(row)} - taken


def flows(lines, port):
    return [found[1] for found in map(of_flow, lines) if found and found[0] == port]


def opened(lost, now, wiring, running, idle=(), dark=(), moving=(), dumped=None):
    """What is open to someone whom the lost records shut out, and whom the port's flows in `wiring` did too.

    Under Open vSwitch, give `dumped`: a port that is not `running` may then send what that listing's rules let it.
    `idle` are VMs that neither run nor can be started by their owners. `dark` are hosts that neutron cannot reach.
    `moving` are the addresses of a call that the loss cut short.
    """
    unused, ports = nobodys(lost, now).union(moving), of_kind(now, "port")
    for port, row in sorted(ports.items()):
        if ("port", port) in lost and row["device_id"] not in idle and lost["port", port]["host_id"] not in dark:
            before = [*passed(lost, port, also=unused), *flows(wiring, port)]
            if dumped and port not in running:
                before += _dumped_egress(dumped, now, port)
            yield from (f"port {port} passes {each}" for each in passed(now, port) if not each.is_within(before))
    # A VM can be booted into any group. One with an unseen member keeps its rules, or that would lose traffic.
    unseen = {group for row in ports.values() if row["host_id"] in dark for group in row["security_groups"]}
    for group, row in sorted(of_kind(now, "security-group").items()):
        old = lost.get(("security-group", group))
        for rule in sorted(row["rules"].keys() - old["rules"].keys()) if old and group not in unseen else ():
            if not dumped or (rule.startswith("ingress") and not rule.endswith(group)):
                yield f"security group {group} has rule {rule}"
    for key in sorted(lost.keys() & now.keys()):
        is_usable = key[0] in ("volume", "snapshot") and now[key]["status"] not in ("maintenance", "backing-up")
        if is_usable and now[key]["project_id"] not in (None, "", lost[key]["project_id"]):
            yield f"{' '.join(key)} is {now[key]['status']} to project {now[key]['project_id']}"


def _dumped_egress(dumped, now, port):
    """A port that the dump lacks gets its project's default group. A rule for a group sends to its present members."""
    row = now["port", port]
    groups = of_kind(dumped, "security-group")
    default = [it for it, its in groups.items() if (its["name"], its["project_id"]) == ("default", row["project_id"])]
    own = {*dumped.get(("port", port), {"security_groups": default})["security_groups"], *row["security_groups"]}
    rules = (rule for group in own & groups.keys() for rule in groups[group]["rules"] if rule.startswith("egress"))
    return [traffic for rule in rules for traffic in of_rule(rule, partial(_members, now))]


def closed(lost, now, wiring, running, moving=()):
    """What running ports pass no more, of what the lost records let them exchange with ranges and with each other.

    Under Open vSwitch it must have been in the port's flows too, which may have forgotten a member before the loss.
    """
    resting = (row for port, row in of_kind(lost, "port").items() if port not in running)
    others = {ipaddress.ip_network(ip) for row in resting for ip in addresses(row)} | {
        *map(ipaddress.ip_network, moving)
    }
    for port in sorted(running):
        after, enforced = passed(now, port), flows(wiring, port)
        shut = (each for each in passed(lost, port) if each.remote not in others and not each.is_within(after))
        yield from (f"port {port} no longer passes {each}" for each in shut if not enforced or each.is_within(enforced))


def rewiring(before, now, lost, unused):
    """How two sets of `machines.wiring`'s lines differ in what they do.

    Hosts' lists of members may have been wrong before the loss, so a flow may change to what the lost records say.
    """

    def is_right(line):
        if not (found := of_flow(line)):
            return False
        port, traffic = found
        if line in now:
            return traffic.is_within([*flows(before, port), *passed(lost, port, also=unused)])
        return traffic.is_within(flows(now, port)) or (" admits " in line and not traffic.is_within(passed(lost, port)))

    return [f"{'gained' if line in now else 'lost'}: {line}" for line in sorted(now ^ before) if not is_right(line)]
