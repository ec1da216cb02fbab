"""Ports' firewalls. A running port keeps the rules that its host enforces, or else that host's agent stays stopped.

This notes what each port's host shows, has `groups` settle them all, and lets the forward model judge the result.
"""

from collections import defaultdict
from collections.abc import Mapping
from functools import cache, partial
from itertools import chain
from typing import NamedTuple

from rollcall.backup.openstack import schema
from rollcall.backup.verdict import Firewalls
from rollcall.model.handback import MOST_MEMBERS
from rollcall.openstack.firewall.model import Model, Recent, Running
from rollcall.openstack.firewall.rules import View, flows_in, version_of
from rollcall.openstack.firewall.tables import Places, Tables, read_places
from rollcall.openstack.repair import entries
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.neutron.addresses import Addresses
from rollcall.openstack.repair.neutron.groups import reading
from rollcall.openstack.repair.neutron.groups.plan import Plan
from rollcall.openstack.repair.neutron.groups.revocations import Revocations
from rollcall.openstack.repair.neutron.groups.settling import admits_outsiders, settle
from rollcall.openstack.repair.neutron.groups.writing import Writing
from rollcall.openstack.repair.neutron.pairs import Pairs, usable
from rollcall.openstack.repair.policy import Driver
from rollcall.openstack.repair.understood import PLAIN_VIFS
from rollcall.openstack.repair.work import Doubt, Server, Topic, Work, is_derived


class _Seen(NamedTuple):
    fact: Fact
    host: str
    project: str


class Security:
    def __init__(self, work: Work, addresses: Addresses, pairs: Pairs) -> None:
        self.work, self.addresses, self.pairs, self.sql = work, addresses, pairs, addresses.sql
        self._dumped = reading.Dumped(work)
        self._revocations = Revocations(work, self._dumped)
        self._read: dict[str, _Seen] = {}  # The ports whose rules are known.
        self._unread: dict[str, _Seen] = {}  # The others, unless they have no firewall.
        self._given: dict[str, frozenset[str]] = {}  # By port, groups that replace the dump's.
        self._newer: set[str] = set()
        self._guessed: dict[str, str] = {}  # Those of them whose groups nothing shows, each with its project.
        self._behind = {server.host for server in work.servers.values() if server.is_behind}

    def secure(self, port: str, fact: Fact, server: Server) -> bool:
        """Note a port that the dump lacks, and return whether its groups or its rules are known."""
        self._newer.add(port)
        self.sql.insert("portsecuritybindings", {"port_id": port, "port_security_enabled": fact["firewall"] != "off"})
        named = frozenset(fact["security_groups"].split())
        if fact["firewall"] == "off":
            why = "since its host filters none of its traffic"
            entry = entries.seen("port", port, port_security_enabled=False)
            self.work.note(Topic.LOST, f"Port {port} has port security off, {why}.", entry)
        if named and named - {"none"} <= self._dumped.projects.keys():
            self._given[port], self._unread[port] = named - {"none"}, _Seen(fact, server.host, server.project)
        elif not fact["firewall"]:
            self._guessed[port] = server.project
            if default := self._dumped.default.get(server.project):
                self._given[port] = frozenset([default])
                if any(admits_outsiders(default, rule) for rule in self._dumped.rows[default]):
                    self.work.doubt(fact["vm"], Doubt.INEXACT, f"not restored: the security groups of port {port}")
            return False
        elif fact["firewall"] != "off":
            self._read[port] = _Seen(fact, server.host, server.project)
        return True

    def keep(self, port: str, fact: Fact, server: Server) -> None:
        """Note a port of the dump."""
        named, own = frozenset(fact["security_groups"].split()), self._dumped.groups.get(port, frozenset())
        seen, is_resting = _Seen(fact, server.host, server.project), not self.work.evidence.is_in_use(fact)
        if fact["firewall"] == "off":
            if own or self._dumped.is_secured.get(port):
                self._hold(port, seen, "has no firewall, but has one in the dump")
            return
        if self._dumped.is_secured.get(port) is False and (fact["firewall"] or named - {"none"}):
            if is_resting:
                self._hold(port, seen, "had a firewall when its VM stopped, but has none in the dump")
                return
            self.sql.update("portsecuritybindings", {"port_id": port}, {"port_security_enabled": 1})
        (self._read if fact["firewall"] else self._unread)[port] = seen
        if not fact["firewall"] and named and (named := named - {"none"}) != own:  # OVN names the groups.
            if is_resting or server.host in self._behind or not fact.live or not named <= self._dumped.projects.keys():
                self._hold(port, seen, f"has other security groups than in the dump: {sorted(named)}")
            else:
                self._given[port] = named

    def compare(self, ports: Mapping[str, schema.Port], stand_ins: set[str]) -> None:
        """Settle all groups. This comes when every port has its addresses, since a rule for a group admits those."""
        work = self.work
        if work.northbound and not (self._read or self._unread or self._given):
            return
        self._read_the_rest(ports)
        running = {
            port: Running(seen.host, self._view(port))
            for port, seen in self._read.items()
            if work.evidence.is_in_use(seen.fact)
        }
        self.pairs.drop_former(list(running))
        scene = self._scene(ports, stand_ins, running)
        if work.is_verifying:  # The rows are judged as they stand.
            Writing(work, self.addresses, self.pairs, Plan(scene)).write_memberships()
            self._tell_the_watch(scene)
        else:
            plan = settle(scene, withholds=Driver.OVS in work.drivers and not work.northbound)
            Writing(work, self.addresses, self.pairs, plan).write()
            self._revocations.write(plan)
        for port, why in scene.model.differences():
            self._hold(port, self._read[port], why, Doubt.INEXACT)
        self._check_the_rest(scene)

    def _tell_the_watch(self, scene: reading.Scene) -> None:
        """Note which flows the verified rows will change, and which members no agent can vouch for."""
        told = self.work.firewalls = Firewalls()
        lag, dropped = cache(scene.model.lag), set[str]()
        told.lagging |= self._revocations.narrowed.keys()
        for port, (_, view) in scene.model.running.items():
            lost, has_news = lag(view, scene.tables.groups[port])
            dropped |= lost
            if has_news or len(lost) > MOST_MEMBERS // 2 or (lost and _has_own_rule(view, lost)):
                told.lagging.add(port)
        places, shown = scene.tables.places, self.work.evidence.addresses_by_port
        for port in (port for port, groups in scene.tables.groups.items() if groups):
            claimed = {each.ip for each in shown.get(port, ()) if each.claimed}
            told.members |= {*places.fixed(port), *places.pairs.get(port, ())} - claimed - dropped

    def _read_the_rest(self, ports: Mapping[str, schema.Port]) -> None:
        """Note the running ports that the repair does not rewrite, such as a trunk's, which get their groups' rules."""
        evidence = self.work.evidence
        for port, fact in evidence.ports.items():
            if fact["firewall"] in ("", "off") or port in self._read or port in self._unread or port not in ports:
                continue
            if fact.reported and evidence.is_in_use(fact) and (groups := self._dumped.groups.get(port)):
                server = self.work.servers.get(fact["vm"])
                host = evidence.hosts.get(fact["host"], Fact())["openstack_host"] or fact["host"]
                project = server.project if server else self._dumped.projects.get(min(groups), "")
                self._read[port] = _Seen(fact, host, project)

    def _view(self, port: str) -> View:
        fact, host, project = self._read[port]
        is_hybrid = bool(fact["exact_pairs"] or fact["unpaired"])
        has_no_ipsets = is_hybrid and "@" not in fact["firewall"] + fact["memberless"]
        own = frozenset(ip for _, ip in self.addresses.of_port.get(port, ()) if has_no_ipsets)
        provisional = self._dumped.provisional_rules[project]
        is_behind = host in self._behind
        view = View(fact["firewall"], fact["memberless"], project, is_hybrid, own, is_behind, provisional)
        return self._revocations.apply(port, fact, host, view)

    def _scene(
        self, ports: Mapping[str, schema.Port], stand_ins: set[str], running: dict[str, Running]
    ) -> reading.Scene:
        work, evidence = self.work, self.work.evidence
        tables = Tables(work.databases.one("neutron"), self._places(ports))
        anew = {} if work.is_verifying else dict.fromkeys(stand_ins, frozenset[str]())
        for port, groups in (anew | self._given).items():
            for group in tables.groups[port]:
                tables.leave(port, group)
            for group in groups:
                tables.join(port, group)
        recent = reading.made_since_the_last_repair(work) if self._behind else Recent(set(), set(), set())
        others = [row for port, row in ports.items() if port not in running and tables.groups.get(port)]
        unread = {port for port, (fact, *_) in self._unread.items() if evidence.is_in_use(fact)}
        unseen = [row for row in others if reading.may_be_running(work, row)]
        return reading.Scene(
            self._dumped,
            Model(tables, running, recent),
            projects={port: seen.project for port, seen in self._read.items()} | self._guessed,
            past={port: self._view(port) for port in self._read if port not in running},
            newer=self._newer,
            guessed=set(self._guessed),
            stand_ins=stand_ins,
            unseen={row.id for row in unseen},
            astray={row.id for row in unseen if reading.has_left_its_host(work, row)},
            gone={row.id for row in others if evidence.ports.get(row.id, Fact()).absent},
            locked={
                row.id
                for row in others
                if not evidence.ports.get(row.id, Fact()).reported and work.is_in_doubt(row.device_id)
            },
            unread=unread,
            stopped={*self._read, *self._unread, *self._guessed} - running.keys() - unread,
            named={port for port, (fact, *_) in self._unread.items() if fact["security_groups"]},
            deleted={row.id for row in others if row.device_id in work.deleted},
            in_use=None if evidence.has_blind_spot or unread else cache(partial(self._in_use, ports)),
        )

    def _places(self, ports: Mapping[str, schema.Port]) -> Places:
        near, of_port = defaultdict(set), self.addresses.of_port
        for port, seen in chain(self._read.items(), self._unread.items()):
            near[seen.project].add(ports[port].network_id)
        if self.work.is_verifying:
            return read_places(self.work.databases.one("neutron"), near)
        networks = {port: row.network_id for port, row in ports.items()}
        subnets = [(subnet.network, subnet.range) for subnet in self.addresses.subnets.values()]
        return Places(networks, lambda port: [ip for _, ip in of_port.get(port, ())], self.pairs.of_port, subnets, near)

    def _in_use(self, ports: Mapping[str, schema.Port]) -> set[str]:
        """Return the addresses that a guest uses or DHCP gives out, though their port does not get them."""
        evidence, found = self.work.evidence, set()
        for port, addresses in evidence.addresses_by_port.items():
            shown = (each for each in addresses if each.claimed or (each.mac and not port and each.state != "absent"))
            found |= {each.ip for each in shown} - {ip for _, ip in self.addresses.of_port.get(port, ())}
        facts = (fact for port, fact in evidence.ports.items() if fact.reported and port not in ports)
        return found.union(*(usable(evidence, fact) for fact in facts))

    def _check_the_rest(self, scene: reading.Scene) -> None:
        """Hold the ports whose traffic the model cannot vouch for, and name those that get rules they lack."""
        for port, seen in self._unread.items():
            has_rules = bool(scene.model.rules_of(scene.tables.groups[port]))
            if self._is_filtered(seen.fact) and (has_rules or not seen.fact["security_groups"]):
                why = "would get the firewall rules of the dump, which may be older: no agent has read those in force"
                self._hold(port, seen, why)
        for port, (_, view) in scene.model.running.items():
            if view.is_behind:
                self._note_newer_rules(scene, port, view)
            elif view.is_hybrid:
                self._check_tracking(scene, port, view)
            if "+more" in view.firewall:
                self._check_cut_lists(scene, port, view)

    def _note_newer_rules(self, scene: reading.Scene, port: str, view: View) -> None:
        for group in sorted(scene.tables.groups[port]):
            for rule in sorted(rule for rule in scene.tables.rules[group] if (group, rule) in scene.model.recent.rules):
                if scene.model.unenforced(view, group, rule):
                    why = f"security group {group} has a rule that its host does not enforce ({rule})"
                    about = f"Port {port} of VM {self._read[port].fact['vm']}"
                    self.work.note(Topic.LOST, f"{about} will pass more than it was seen to: {why}.")

    def _check_tracking(self, scene: reading.Scene, port: str, view: View) -> None:
        """neutron goes by the rules of a port's groups, so an empty group says nothing."""
        for group in sorted(scene.tables.groups[port]):
            if scene.tables.rules[group] and (group in self._dumped.stateless) != view.is_stateless:
                kind = "stateless" if view.is_stateless else "stateful"
                self._hold(port, self._read[port], f"has a {kind} firewall, unlike security group {group} in the dump")

    def _check_cut_lists(self, scene: reading.Scene, port: str, view: View) -> None:
        seen, rules = self._read[port], scene.model.rules_of(scene.tables.groups[port])
        why = "has a rule for a group of which its agent, for want of room, lists only the first members"
        for flow in (each for each in view.flows if each.peers.open_from is not None):
            named = [it for it in rules if it.group and not is_derived(it.group) and it.is_part_of([flow.traffic])]
            newer = (each for each in self._newer if scene.projects.get(each) == view.project)
            unlisted = frozenset(ip for each in newer for ip in scene.tables.places.fixed(each))
            unlisted = unlisted.difference(flow.peers.listed, *(scene.model.admitted(view, it)[1] for it in named))
            if not named:
                self._hold(port, seen, f"{why}, and only those are restored", Doubt.INEXACT)
            elif any(version_of(ip) == flow.traffic.version for ip in unlisted - flow.peers.lacks(unlisted)):
                self._hold(port, seen, f"{why}, and a newer port may be among the rest")
            else:
                self.work.note(Topic.LOST, f"Port {port} of VM {seen.fact['vm']} {why}. The rest stay as in the dump.")

    def _is_filtered(self, fact: Fact) -> bool:
        """Return whether a firewall can be in force: the port is on the switch, and is not cut off."""
        is_on_switch = fact["vif"] in (*PLAIN_VIFS, "vhostuser") and bool(fact["mac"])
        return is_on_switch and self.work.evidence.is_in_use(fact) and fact["cut_off"] != "true"

    def _hold(self, port: str, seen: _Seen, why: str, doubt: Doubt = Doubt.LEFTOVER) -> None:
        """Lock the VM. Its host keeps its rules while the agent there rests."""
        self.work.doubt(seen.fact["vm"], doubt, f"port {port} {why}")
        if self.work.evidence.is_in_use(seen.fact):
            self.work.keep_stopped(f"{seen.host}: port {port} {why}", seen.host)


def _has_own_rule(view: View, peers: set[str]) -> bool:
    """Return whether the host admits one of these by a rule for just that address."""
    return any(not flow.is_list and flow.peers.listed <= peers for flow in flows_in(view.firewall))
