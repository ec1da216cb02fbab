"""Gives the policy's safe values to what no machine shows, and writes the SQL that puts the dump's values back.

Every repair does it: nothing in a dump shows whether its databases were used after it was made.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import Any

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import is_deleted
from rollcall.backup.openstack.repair import policy
from rollcall.backup.openstack.repair.sql import Script, Writer
from rollcall.backup.openstack.repair.work import Topic, Work


def give_safe_values(work: Work) -> Script:
    """Comes after the VMs are known, and before their attachments change. Returns the script that undoes it."""
    undo = Script(is_for_editing=True)
    is_unsafe = _tests(work)
    for service, table, columns, safe in policy.entries():
        if not isinstance(safe, policy.Safe):
            continue
        for database in work.databases.all(service):
            for row in filter(is_unsafe[safe], database.rows(safe.kind)):
                dumped = msgspec.structs.asdict(row)
                key, effect = {name: dumped[name] for name in safe.key if dumped[name]}, safe.effect.format_map(dumped)
                work.change(Topic.SAFE, effect)
                own = {name: dumped[name] for name in safe.short_key} or key
                work.writer(database).update(table, own, dict.fromkeys(columns, safe.value))
                undo.about(f"Undo: {effect}")
                Writer(undo, database.name).update(table, key, {column: dumped[column] for column in columns})
    return undo


def _tests(work: Work) -> dict[policy.Safe, Callable[[Any], object]]:
    """Whether a row of the dump needs the value."""
    neutron = work.databases.one("neutron")
    owners = {row.id: row.project_id for row in neutron.rows(schema.Network)}
    owners |= {row.id: row.project_id for row in neutron.rows(schema.SecurityGroup)}
    users = _users(work)

    def is_unused_share(row: schema.NetworkShare) -> bool:
        """neutron refuses to end a share that is in use, so one of those still stands."""
        guests = users[row.object_id] - {owners.get(row.object_id)}
        is_used = bool(guests) if row.target_project == "*" else row.target_project in guests
        is_withheld = row.target_project == f"withheld-{row.id}"
        return row.action == "access_as_shared" and not is_used and not is_withheld

    return {
        policy.KEEP_VOLUME: lambda row: row.delete_on_termination == "1" and row.volume_id and not is_deleted(row),
        policy.NOT_FORCED_DOWN: lambda row: row.forced_down == "1" and not is_deleted(row),
        policy.NO_TRANSFER: lambda row: not is_deleted(row),
        policy.UNSHARED_NETWORK: is_unused_share,
        policy.UNSHARED_GROUP: is_unused_share,
    }


def _users(work: Work) -> dict[str, set[str]]:
    """By network and by security group, the projects whose VMs are seen to have a port there."""
    users: dict[str, set[str]] = defaultdict(set)
    projects = {}
    for port, fact in work.evidence.ports.items():
        if fact.reported and (server := work.servers.get(fact["vm"])):
            projects[port] = server.project
            users[fact["network"]].add(server.project)
    for row in work.databases.one("neutron").rows(schema.GroupBinding):
        if row.port_id in projects:
            users[row.security_group_id].add(projects[row.port_id])
    return users
