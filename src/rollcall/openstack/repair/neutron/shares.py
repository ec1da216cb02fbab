"""Which of the dump's shares still stand. neutron refuses to end one only if a project would lose what it uses."""

from collections import defaultdict

from rollcall.backup.openstack import schema
from rollcall.openstack.ovn import records
from rollcall.openstack.repair.entries import made_safe
from rollcall.openstack.repair.sql import Writer
from rollcall.openstack.repair.work import Topic, Work, derived_id

EVERYONE, SHARED, EXTERNAL = "*", "access_as_shared", "access_as_external"


class Shares:
    def __init__(self, work: Work) -> None:
        self.work, self.neutron = work, work.databases.one("neutron")
        self._owners = {row.id: row.project_id for row in self.neutron.rows(schema.Network)}
        self._owners |= {row.id: row.project_id for row in self.neutron.rows(schema.SecurityGroup)}
        self._users: dict[tuple[str, str], set[str]] = defaultdict(set)  # By object and action.
        self._find_guests()
        self._find_routers()

    def may_have_ended(self, row: schema.NetworkShare) -> bool:
        """One with everyone may have given way to one with each user."""
        return row.target_project not in (f"withheld-{row.id}", *self._users[row.object_id, row.action])

    def narrow(self) -> None:
        """Each project that is seen to use what was shared with everyone gets a share of its own."""
        sql, undo = self.work.writer(self.neutron), Writer(self.work.undo, self.neutron.name)
        for kind in (schema.NetworkShare, schema.GroupShare):
            rows = list(self.neutron.rows(kind))
            ids = {row.id for row in rows}
            known = {(row.object_id, row.action, row.target_project) for row in rows}
            for row in (row for row in rows if row.target_project == EVERYONE):
                for project in sorted(self._users[row.object_id, row.action] - {self._owners.get(row.object_id), ""}):
                    if (row.object_id, row.action, project) in known:
                        continue
                    key = derived_id(row.id, project)
                    while key in ids:  # An earlier repair has withheld it.
                        key = derived_id(key)
                    effect = f"{row.object_id} is shared with project {project}, which uses it"
                    self.work.change(Topic.SAFE, effect, made_safe("share", key, exists=True, target_project=project))
                    share = {"id": key, "object_id": row.object_id, "project_id": row.project_id}
                    sql.insert(kind.table, share | {"action": row.action, "target_project": project})
                    self.work.undo.about(f"Undo: {effect}")
                    undo.delete(kind.table, {"id": key})

    def _find_guests(self) -> None:
        work, projects = self.work, {}
        for port, fact in work.evidence.ports.items():
            if fact.reported and (server := work.servers.get(fact["vm"])):
                projects[port] = server.project
                self._users[fact["network"], SHARED].add(server.project)
        for row in self.neutron.rows(schema.GroupBinding) if not work.northbound else ():
            if row.port_id in projects:
                self._users[row.security_group_id, SHARED].add(projects[row.port_id])
        if running := work.northbound:
            uses = {(wired.network, wired.groups, running.about[port].project) for port, wired in running.ports.items()}
            for network, groups, project in uses:
                for used in (network, *groups):
                    self._users[used, SHARED].add(project)

    def _find_routers(self) -> None:
        """Without OVN, `compare_routers` names a router whose gateway is not as in the dump."""
        dumped = {row.id: row for row in self.neutron.rows(records.Router)}
        if running := self.work.northbound:
            for router, wired in running.routers.items():
                if wired.gateway:
                    project = dumped[router].project_id if router in dumped else running.about[router].project
                    self._users[running.ports[wired.gateway].network, EXTERNAL].add(project)
            return
        gateways = {row.gw_port_id: row.project_id for row in dumped.values()}
        for port in self.neutron.rows(schema.Port) if gateways else ():
            if port.id in gateways:
                self._users[port.network_id, EXTERNAL].add(gateways[port.id])
