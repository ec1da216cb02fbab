"""Security groups, their rules and address groups as OVN has them. It has their ids, but no names or owners."""

from collections import defaultdict

from rollcall.backup.openstack import schema
from rollcall.openstack.ovn import wiring
from rollcall.openstack.repair import entries
from rollcall.openstack.repair.neutron.networks import delete_resource, insert_resource
from rollcall.openstack.repair.neutron.northbound.networks import OvnNetworks
from rollcall.openstack.repair.work import Topic


class Groups:
    def __init__(self, networks: OvnNetworks) -> None:
        self.work, self.sql, self.revision = networks.work, networks.sql, networks.revision
        self.running, self.recorded = networks.running, networks.recorded
        neutron = self.work.databases.one("neutron")
        self._projects = {row.id: row.project_id for row in neutron.rows(schema.SecurityGroup)}

    def add(self) -> None:
        """Comes before any port joins one."""
        members = defaultdict(list)
        for port, wired in self.running.ports.items():
            for group in wired.groups:
                members[group].append(port)
        for group, seen in sorted(self.running.groups.items()):
            if group not in self._projects:
                self._projects[group] = self.running.project_of(members[group])
                self._insert("securitygroups", "Security group", group, stateful=seen.stateful is not False)
            elif seen.unlike(self.recorded.groups[group]):
                self.work.change(Topic.CORRECTED, f"security group {group}, from ovn: stateful")
                self.sql.update("securitygroups", {"id": group}, {"stateful": seen.stateful})
        self._follow_address_groups()
        # A rule is never edited, so the ids show every change.
        for rule in sorted(self.recorded.rules.keys() - self.running.rules.keys()):
            group = self.recorded.rules[rule].group
            self.work.change(Topic.CORRECTED, f"rule {rule} of security group {group} is deleted, from ovn")
            delete_resource(self.sql, "securitygrouprules", rule)
        for rule in sorted(self.running.rules.keys() - self.recorded.rules.keys()):
            self._insert_rule(rule, self.running.rules[rule])

    def remove(self) -> None:
        """Comes when no port will join one any more."""
        for group in sorted(self.recorded.groups.keys() - self.running.groups.keys()):
            self.work.change(Topic.CORRECTED, f"security group {group} is deleted, from ovn")
            self.sql.delete("securitygroupportbindings", {"security_group_id": group})
            delete_resource(self.sql, "securitygroups", group)

    def _follow_address_groups(self) -> None:
        users = defaultdict(set)
        for rule in self.running.rules.values():
            users[rule.remote_address_group].add(self._projects[rule.group])
        for group, seen in sorted(self.running.address_groups.items()):
            if (dumped := self.recorded.address_groups.get(group)) == seen:
                continue
            if dumped:
                self.work.change(Topic.CORRECTED, f"address group {group}, from ovn: addresses")
                self.sql.delete("address_associations", {"address_group_id": group})
            else:
                self._projects[group] = users[group].pop() if len(users[group]) == 1 else ""
                self._insert("address_groups", "Address group", group)
            for address in sorted(seen.addresses):
                self.sql.insert("address_associations", {"address_group_id": group, "address": address})

    def _insert(self, table: str, kind: str, group: str, **more: object) -> None:
        project = self._projects[group]
        named = kind.lower().replace(" ", "-")
        self.work.change(Topic.ADDED, f"{kind.lower()} {group}, from ovn", entries.seen(named, group, exists=True))
        owner = f"is given to project {project}, which alone uses it" if project else "has no owner"
        self.work.note(
            Topic.LOST,
            f"{kind} {group} has lost its name and sharing, and {owner}.",
            entries.lost(named, group, project_id=project),
        )
        row = {"id": group, "project_id": project, "name": f"recovered-{group[:8]}", **more}
        insert_resource(self.sql, table, row, self.revision)

    def _insert_rule(self, rule_id: str, rule: wiring.Rule) -> None:
        self.work.change(Topic.ADDED, f"rule {rule_id} of security group {rule.group}, from ovn")
        row = {"id": rule_id, "project_id": self._projects[rule.group], "security_group_id": rule.group}
        row |= {"direction": rule.direction, "ethertype": f"IPv{rule.version}"}
        optional = {"protocol": rule.protocol, "port_range_min": rule.first, "port_range_max": rule.last}
        optional |= {"remote_ip_prefix": rule.remote_range, "remote_group_id": rule.remote_group}
        optional |= {"remote_address_group_id": rule.remote_address_group}
        row |= {name: value for name, value in optional.items() if value}
        insert_resource(self.sql, "securitygrouprules", row, self.revision)
