"""Owners and types. The result alone does not show a wrong one, so each must be the dump's, or one that a VM shows."""

from collections.abc import Iterator
from typing import NamedTuple

from rollcall.backup.openstack import schema
from rollcall.database.mysql.scratch import Scratch
from rollcall.openstack.repair.cinder.volumes import DEFAULT_TYPE
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.work import MARK, Work, is_derived

# By table, the column that names a row, and then the values.
_COLUMNS = {
    schema.Instance.table: ("uuid", "project_id"),
    schema.Subnet.table: ("id", "subnetpool_id"),
    schema.Volume.table: ("id", "project_id", "volume_type_id"),
    schema.Snapshot.table: ("id", "project_id", "status"),
    schema.VolumeNote.table: ("id", "volume_id", "key", "deleted"),
    schema.Attachment.table: ("id", "volume_id", "instance_uuid", "deleted"),
}

Owners = dict[tuple[str, str], dict[str, tuple[str, ...]]]  # By database and table, then by row.


class _Value(NamedTuple):
    about: str
    has: str
    allowed: set[str]


def read_owners(scratch: Scratch) -> Owners:
    return {
        (database, table): {
            row[0]: tuple(row[1:]) for rows in scratch.read_table(database, table, _COLUMNS[table]) for row in rows
        }
        for (database, table), columns in scratch.columns().items()
        if table in _COLUMNS and columns.issuperset(_COLUMNS[table])
    }


def unfounded(work: Work, dumped: Owners, repaired: Owners) -> Iterator[str]:
    projects = {row.uuid: row.project_id for cell in work.databases.all("nova") for row in cell.rows(schema.Instance)}
    for about, has, allowed in (*_of_vms(work, dumped), *_of_cinder(work, dumped, repaired, projects)):
        if has not in allowed:
            shown = " or ".join(sorted(allowed - {""})) or "none"
            yield f"{about} is {has or 'none'}, but the dump and the machines show {shown}"
    yield from _transferred(work, dumped, repaired, projects)


def _of_vms(work: Work, dumped: Owners) -> Iterator[_Value]:
    for cell in work.databases.all("nova"):
        before = dumped.get((cell.name, schema.Instance.table), {})
        for row in cell.current(schema.Instance):
            named = work.evidence.vms.get(row.uuid, Fact())["project"]
            if allowed := {*before.get(row.uuid, ()), *filter(None, [named])}:
                yield _Value(f"VM {row.uuid}: its project", row.project_id, allowed)


def _of_cinder(work: Work, dumped: Owners, repaired: Owners, projects: dict[str, str]) -> Iterator[_Value]:
    cinder = work.databases.one("cinder")
    default = {row.id for row in cinder.current(schema.VolumeType) if row.name == DEFAULT_TYPE}
    volumes = {row.id: row for row in cinder.current(schema.Volume)}
    before = dumped.get((cinder.name, schema.Volume.table), {})
    for row in volumes.values():
        project, *kind = before.get(row.id, ("",))
        holders = (each["vm"] for each in work.evidence.attachments_by_volume.get(row.id, ()) if not each.absent)
        allowed = {project, *(projects[vm] for vm in holders if vm in projects)}
        yield _Value(f"volume {row.id}: its project", row.project_id, allowed)
        yield _Value(f"volume {row.id}: its type", row.volume_type_id, set(kind) or default)
    before, after = (each.get((cinder.name, schema.Snapshot.table), {}) for each in (dumped, repaired))
    for snapshot in cinder.current(schema.Snapshot):
        if volume := volumes.get(snapshot.volume_id):
            allowed = {volume.project_id, *before.get(snapshot.id, ())[:1]}
            yield _Value(f"snapshot {snapshot.id}: its project", after[snapshot.id][0], allowed)


def _transferred(work: Work, dumped: Owners, repaired: Owners, projects: dict[str, str]) -> Iterator[str]:
    """An administrator may attach a volume to another project's VM. If the dump lacks that, it may be a transfer."""
    cinder = work.databases.one("cinder")
    notes = dumped.get((cinder.name, schema.VolumeNote.table), {}).values()
    held = {volume for volume, key, deleted in notes if key == MARK and deleted in ("0", "")}
    held &= {row.id for row in cinder.current(schema.Volume) if row.status == "maintenance"}
    known = {
        (volume, vm)
        for record, (volume, vm, deleted) in dumped.get((cinder.name, schema.Attachment.table), {}).items()
        if deleted in ("0", "") and not (volume in held and is_derived(record))  # An earlier repair's proves nothing.
    }
    snapshots = repaired.get((cinder.name, schema.Snapshot.table), {})
    thawed = {row.volume_id for row in cinder.current(schema.Snapshot) if snapshots[row.id][1] == "available"}
    for row in cinder.current(schema.Volume):
        is_usable = row.project_id and (row.status != "maintenance" or row.id in thawed)
        for each in work.evidence.attachments_by_volume.get(row.id, ()) if is_usable else ():
            project = projects.get(each["vm"], "")
            if each.live and (row.id, each["vm"]) not in known and project not in ("", row.project_id):
                yield f"volume {row.id}: a VM of project {project} has it, and project {row.project_id} could copy it"
