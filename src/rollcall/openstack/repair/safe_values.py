"""Gives the policy's safe values to what no machine shows, and writes the SQL that puts the dump's values back.

Every repair does it: nothing in a dump shows whether its databases were used after it was made.
"""

from collections.abc import Callable
from typing import Any

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import is_deleted
from rollcall.openstack.repair import policy
from rollcall.openstack.repair.entries import lost, made_safe
from rollcall.openstack.repair.neutron.shares import Shares
from rollcall.openstack.repair.sql import Writer
from rollcall.openstack.repair.work import Topic, Work


def give_safe_values(work: Work) -> None:
    """Comes after the VMs are known, and before their attachments change."""
    undo, shares = work.undo, Shares(work)
    is_unsafe = _tests(shares)
    for service, table, columns, safe in policy.entries():
        if not isinstance(safe, policy.Safe):
            continue
        for database in work.databases.all(service):
            for row in filter(is_unsafe[safe], database.rows(safe.kind)):
                dumped = msgspec.structs.asdict(row)
                key, effect = {name: dumped[name] for name in safe.key if dumped[name]}, safe.effect.format_map(dumped)
                kind, resource = safe.named[0], safe.named[1].format_map(dumped)
                value = bool(safe.value) if isinstance(safe.value, int) else None
                work.change(Topic.SAFE, effect, made_safe(kind, resource, **dict.fromkeys(columns, value)))
                own = {name: dumped[name] for name in safe.short_key} or key
                work.writer(database).update(table, own, dict.fromkeys(columns, safe.value))
                undo.about(f"Undo: {effect}")
                Writer(undo, database.name).update(table, key, {column: dumped[column] for column in columns})
    shares.narrow()
    _note_unset_flags(work)


def _note_unset_flags(work: Work) -> None:
    """Says of each volume that the dump keeps when its VM is deleted that its owner may have changed that since."""
    for cell in work.databases.all("nova"):
        for row in cell.current(schema.BlockDevice):
            if row.volume_id and row.delete_on_termination != "1":
                entry = lost("attachment", f"{row.volume_id}/{row.instance_uuid}", delete_on_termination=False)
                work.state("No machine shows it", entry)


def _tests(shares: Shares) -> dict[policy.Safe, Callable[[Any], object]]:
    """Whether a row of the dump needs the value."""
    return {
        policy.KEEP_VOLUME: lambda row: row.delete_on_termination == "1" and row.volume_id and not is_deleted(row),
        policy.NOT_FORCED_DOWN: lambda row: row.forced_down == "1" and not is_deleted(row),
        policy.NO_TRANSFER: lambda row: not is_deleted(row),
        policy.UNGROUPED: lambda row: row.group_id and not is_deleted(row),
        policy.NO_CONSISTENCY_GROUP: lambda row: row.consistencygroup_id and not is_deleted(row),
        **dict.fromkeys(policy.UNSHARED, shares.may_have_ended),
    }
