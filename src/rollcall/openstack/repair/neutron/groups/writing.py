"""Writes a plan for groups: its statements, its lines in the report, and the files that put back what it withholds."""

from collections import defaultdict
from functools import cached_property

from rollcall.openstack.firewall.rules import Rule, peer_of
from rollcall.openstack.repair import entries
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.neutron.addresses import Addresses
from rollcall.openstack.repair.neutron.groups.plan import Doubted, HeldOut, Plan
from rollcall.openstack.repair.neutron.groups.reading import Kind, copy_of, doubted_before
from rollcall.openstack.repair.neutron.networks import delete_resource, insert_resource
from rollcall.openstack.repair.neutron.pairs import Pairs
from rollcall.openstack.repair.sql import Script, Writer
from rollcall.openstack.repair.work import Doubt, Topic, Withheld, Work, derived_id, is_derived

BINDINGS, RULES = "securitygroupportbindings", "securitygrouprules"
_NAMES = {
    Kind.RULES: ("recovered", "with the rules that a host enforces"),
    Kind.PROVISIONAL: ("recovered", "with rules for addresses that a host lists as a group's"),
    Kind.LIST: ("members", "of the ports that a host lists as a group's"),
    Kind.COPY: ("withheld", "a copy for unseen ports"),
}


class Writing:
    def __init__(self, work: Work, addresses: Addresses, pairs: Pairs, plan: Plan) -> None:
        self.work, self.addresses, self.pairs, self.sql, self.plan = work, addresses, pairs, addresses.sql, plan
        self.scene, self.tables, self.dumped = plan.scene, plan.scene.tables, plan.scene.dumped
        # By port, the groups that the database has before these statements. A stand-in is made anew.
        self._before = {port: own for port, own in self.dumped.groups.items() if port not in self.scene.stand_ins}

    def write(self) -> None:
        """Write all of the plan."""
        self._delete_copies()
        self._insert_groups()
        self._withhold_rules()
        self._note_ports()
        self.write_memberships()
        self._note_groups()
        self._guard_addresses()
        for port, pair in sorted(self.plan.unpaired):
            self.pairs.remove(port, pair)
        if self.plan.withholds:
            self._note_pairs()

    def write_memberships(self) -> None:
        """Write how each port's groups differ from the dump's."""
        kept_out = {each.port for each in self.plan.held_out}
        kept_out |= {each.port for each in self.plan.departures if each.port not in self.scene.model.running}
        for port in sorted(self.tables.groups.keys() & self.tables.places.networks.keys()):
            before, after = self._before.get(port, frozenset()), self.tables.groups[port]
            if before != after:
                self.work.script.about(f"The security groups of port {port}")
            for group in sorted(before - after):
                self.sql.delete(BINDINGS, {"port_id": port, "security_group_id": group})
            for group in sorted(after - before):
                self.sql.insert(BINDINGS, {"port_id": port, "security_group_id": group})
            if port in kept_out:
                why = "No host shows it in all the groups that it had"
                self.work.state(why, entries.withheld("port", port, security_groups=sorted(after)))
            elif after != self.dumped.groups.get(port, frozenset()) or port in self.scene.newer:
                entry = entries.lost if port in self.scene.guessed else entries.seen
                self.work.state("Hosts show rules, and no groups", entry("port", port, security_groups=sorted(after)))
            elif port not in self.scene.model.running and self.plan.withholds:
                self.work.state("No host enforces rules for it", entries.dumped("port", port, "security_groups"))

    def _delete_copies(self) -> None:
        for port, group in sorted(self.scene.lifted):
            self.work.note(Topic.LIFTED, f"port {port}'s place in security group {group}")
        deleted = self.dumped.copies.keys() - self.dumped.named
        for copy in sorted(deleted):
            self.work.change(Topic.LIFTED, f"security group {copy}, a copy of {self.dumped.copies[copy]}")
            for rule in sorted(row.id for rows in self.dumped.rows[copy].values() for row in rows):
                delete_resource(self.sql, RULES, rule)
            delete_resource(self.sql, "securitygroups", copy)
        for port, own in self._before.items() if deleted else ():
            self._before[port] = own - deleted

    def _insert_groups(self) -> None:
        revision = self.addresses.networks.revision
        for group, (kind, project, is_stateless) in self.plan.made.items():
            name, what = _NAMES[kind]
            entry = entries.seen("security-group", group, exists=True)
            self.work.change(Topic.ADDED, f"security group {group}, {what}", entry)
            row = {"id": group, "project_id": project, "name": f"{name}-{group[:8]}", "stateful": not is_stateless}
            insert_resource(self.sql, "securitygroups", row, revision)
            for rule in sorted(self.tables.rules[group]):
                remote = "remote_address_group_id" if rule.group in self.tables.ranges else "remote_group_id"
                columns = {"id": derived_id(group, *rule), "project_id": project, "security_group_id": group}
                columns |= {remote: rule.group} if rule.group else {"remote_ip_prefix": rule.remote}
                columns |= {"direction": rule.direction, "ethertype": f"IPv{rule.version}", "protocol": rule.protocol}
                columns |= {"port_range_min": rule.first, "port_range_max": rule.last}
                insert_resource(self.sql, RULES, {name: value for name, value in columns.items() if value}, revision)

    def _withhold_rules(self) -> None:
        """A rule's standard attributes stay, so that it comes back with its id and its description."""
        ids = defaultdict(list)
        for (group, rule), doubted in sorted(self.plan.rules_withheld.items(), key=lambda item: item[0]):
            for row in self.dumped.rows[group][rule]:
                ids[group].append(row.id)
                about = f"Security group {group} lacks its rule {row.id}, {in_words(rule)}: {doubted.value}."
                topic = Topic.LOST if doubted is Doubted.DELETED else Topic.HELD_RULES
                self.work.note(topic, about, entries.withheld("security-group-rule", row.id, exists=False))
                if doubted is not Doubted.DELETED:
                    is_old = doubted is Doubted.DISPUTED or group in self._doubted_groups
                    for script in self._put_back(group, about, is_old=is_old):
                        columns = {name: getattr(row, name) or None for name in row.__struct_fields__}
                        self._insert(script, RULES, columns | {"project_id": self.dumped.projects[group]})
        for group, rules in ids.items():
            self.work.script.about(f"The rules of security group {group} that no host confirms")
            self.sql.delete(RULES, {"id": rules})

    def _hold_out(self, held: HeldOut) -> None:
        port, group = held.port, held.group
        about = (
            f"{self._about(port)} is kept out of security group {group}: no host confirms whom that would admit to it."
        )
        self.work.note(Topic.HELD_RULES, about)
        is_old = port in (self._doubted or ()) or port in self.scene.newer
        for script in self._put_back(group, about, is_old=is_old):
            self._insert(script, BINDINGS, {"port_id": port, "security_group_id": group})
            for instead in sorted(held.instead - self._before.get(port, frozenset())):
                Writer(script, self.sql.database).delete(BINDINGS, {"port_id": port, "security_group_id": instead})

    def _put_back(self, group: str, about: str, *, is_old: bool) -> list[Script]:
        """Return the scripts that are to put it back. What `is_old` has had no check since the first dump.

        Anything else in a database that was repaired before has been confirmed, put back or made since. That is in
        doubt only if this dump is old too, like the safe values, so the script that undoes those has it as well.
        """
        project = self.plan.made[group].project if group in self.plan.made else self.dumped.projects.get(group, "")
        withheld = self.work.withheld.setdefault(project, Withheld([], Script(is_for_editing=True)))
        withheld.lines.append(about)
        scripts = [withheld.script] + [self.work.undo] * (self._doubted is not None and not is_old)
        for script in scripts:
            script.about(about)
        return scripts

    def _insert(self, script: Script, table: str, row: dict[str, object]) -> None:
        """With IGNORE it can be applied twice, and after a group or a port has been deleted."""
        script.add_row("INSERT IGNORE INTO", self.sql.table(table), "", row)

    @cached_property
    def _doubted(self) -> set[str] | None:
        return doubted_before(self.work)

    @cached_property
    def _doubted_groups(self) -> set[str]:
        own = (group for port in self._doubted or () for group in self.dumped.groups.get(port, ()))
        return {self.dumped.copies.get(group, group) for group in own}

    def _about(self, port: str) -> str:
        return f"Port {port}" + (f" of VM {vm}" if (vm := self._vm(port)) else "")

    def _vm(self, port: str) -> str:
        return self.work.evidence.ports.get(port, Fact())["vm"]

    def _note_ports(self) -> None:
        work, plan = self.work, self.plan
        for port, group, rule in plan.departures:
            self._note_departure(port, group, rule)
        for held in plan.held_out:
            self._hold_out(held)
        for port, group in plan.unsure:
            why = f"would admit what security group {group} does in the dump, which no running port confirms"
            work.doubt(self._vm(port), Doubt.LEFTOVER, f"port {port} {why}")
        for port, rule, is_for_a_group in plan.lacking:
            why = f"lacks a firewall rule that it had when its VM stopped ({rule})"
            if is_for_a_group:  # Members come and go while a VM is stopped.
                work.note(Topic.LOST, f"{self._about(port)} {why}.")
            else:
                work.doubt(self._vm(port), Doubt.LEFTOVER, f"port {port} {why}")
        for port, rule in sorted(plan.unnamed):
            why = f"has lost a rule for a group that has no such address ({rule}): nothing tells which"
            work.note(Topic.LOST, f"{self._about(port)} {why}.")
        for port, group in sorted(each for each in plan.recovered if each[1] in self.tables.groups[each[0]]):
            own = sorted(each for each in self.tables.groups[port] if not is_derived(each))
            homes = f". The rules may belong in {' or '.join(own)}" * bool(own)
            work.note(Topic.REGROUPED, f"port {port} of VM {self._vm(port)}, in security group {group}{homes}")
        for group in (group for group, made in plan.made.items() if made.kind is Kind.LIST):
            for port in sorted(self.tables.ports[group] - self.scene.stand_ins):
                work.note(Topic.REGROUPED, f"{self._about(port)} is admitted by such a rule, as a member of {group}")
        for ip in sorted(plan.vacant):
            work.note(Topic.LOST, f"A host lists {ip} in a security group, but no port has it. It gets no rule.")

    def _note_groups(self) -> None:
        """Name the groups whose rules may be other than their owners had them."""
        running, own = self.scene.model.running, self.dumped.projects.keys()
        ports = {port for port, _ in (*self.plan.recovered, *self.plan.unnamed)}
        homes = {group for port in ports for group in self.tables.groups[port]}
        for group in sorted(own & (homes | {each.group for each in self.plan.departures if each.rule})):
            self.work.state("Its members have other rules", entries.dumped("security-group", group, "rules"))
        for group in sorted(own - self.dumped.copies.keys()) if self.plan.withholds else ():
            if running.keys().isdisjoint(self.tables.ports[group]):
                entry = entries.dumped("security-group", group, "rules")
                self.work.note(Topic.UNCONFIRMED, f"the rules of security group {group}", entry)

    def _note_pairs(self) -> None:
        """Say that a port which does not run has the dump's pairs, unless hosts have told otherwise."""
        for port in sorted(self.tables.places.networks.keys() - self.scene.model.running.keys()):
            is_told = ("port", port, "allowed_address_pairs") in self.work.entries
            if not is_told and (self.dumped.is_secured.get(port) or port in self.scene.newer):
                self.work.state("No host enforces them", entries.dumped("port", port, "allowed_address_pairs"))

    def _note_departure(self, port: str, group: str, rule: Rule | None) -> None:
        work, about = self.work, self._about(port)
        if rule:
            why = f"security group {group} has a rule that its host does not enforce ({rule})"
            work.note(Topic.LOST, f"{about} keeps its rules, but leaves a group: {why}.")
        elif port in self.scene.unseen:
            why = "No host has it in that, so it has left, been renumbered or been deleted"
            why += f". It keeps the rules, in security group {copy_of(group)}"
            work.note(Topic.LOST, f"Port {port} is unseen, and is kept out of security group {group}. {why}.")
        elif self.scene.is_of_a_gone_vm(port):
            work.note(Topic.CORRECTED, f"{about} is on no host, and no host lists it in {group}, which it leaves")
        else:
            work.note(Topic.LOST, f"Port {port} leaves security group {group}: no host has it in that.")
            is_read = port in self.scene.model.running or port in self.scene.past
            is_plugged = work.evidence.ports.get(port, Fact()).reported and self._vm(port) in work.servers
            if is_plugged and not is_read and port not in self.scene.newer:
                work.doubt(self._vm(port), Doubt.INEXACT, f"port {port} has changed its security groups")

    def _guard_addresses(self) -> None:
        """A rule for a listed address must not admit whoever gets that address next."""
        for project, ip in sorted(self.plan.admitted):
            holders = [port for port in self.tables.places.holders(project, ip) if port not in self.scene.stand_ins]
            places = {subnet for port in holders for subnet, own in self.addresses.of_port[port] if own == ip}
            if len(places) == 1:
                why = f"a rule of project {project} admits it, as a member of a group that no host names"
                self.addresses.networks.take_from_pools(places.pop(), ip, why)
            elif not holders:
                self.addresses.admitted[project].add(ip)
        self._guard_unmarked()

    def _guard_unmarked(self) -> None:
        """0.5.0 did not mark the rules that it made for members. One may be an owner's, so it stays."""
        tables = self.tables
        for group in sorted(filter(self.dumped.is_ours, self.dumped.projects.keys() - self.dumped.provisional)):
            project = self.dumped.projects[group]
            beside = self.scene.model.rules_of({it for port in tables.ports[group] for it in tables.groups[port]})
            for rule in sorted(each for each in self.dumped.rows[group] if each.remote and not each.group):
                ip = peer_of(rule.remote)
                is_beside_a_list = any(each.group and each.is_part_of([rule]) for each in beside)
                if is_beside_a_list and self.scene.is_vacant(project, ip):
                    self.addresses.admitted[project].add(ip)
                    why = "perhaps for a deleted member. So that is withheld until a repair finds the rule deleted"
                    self.work.note(Topic.LOST, f"Security group {group} admits {ip}, {why}.")


def in_words(rule: Rule) -> str:
    """Return the rule as a report names it."""
    protocol = {"": "all traffic", "1": "ICMP", "6": "TCP", "17": "UDP", "58": "ICMP"}.get(rule.protocol)
    numbers = "-".join(dict.fromkeys(filter(None, (rule.first, rule.last))))
    whom = f"group {rule.group}" if rule.group else rule.remote or "anyone"
    what = " ".join(filter(None, (protocol or f"protocol {rule.protocol}", numbers)))
    return f"for {what} {'from' if rule.direction == 'ingress' else 'to'} {whom} in IPv{rule.version}"
