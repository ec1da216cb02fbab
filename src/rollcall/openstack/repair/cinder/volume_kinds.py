"""Whether cinder may give a volume to several VMs. Its owner can change that by retyping it while it is detached."""

from rollcall.backup.openstack import schema
from rollcall.openstack.repair.entries import dumped, made_safe, seen
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.sql import Writer
from rollcall.openstack.repair.understood import NOT_ITS_DISKS
from rollcall.openstack.repair.work import Topic, Work

SINGLE, MULTI = "single-attach", "multi-attach"


def named(*, is_multi: bool) -> str:
    return MULTI if is_multi else SINGLE


def of_row(volume: schema.Volume) -> str:
    return named(is_multi=volume.multiattach == "1")


def of_disk(attachment: Fact) -> str:
    """nova marks every disk of a multi-attach volume, and no other."""
    return named(is_multi=attachment["shareable"] == "true")


def shown(work: Work, volume: str) -> str:
    """By nova's domains, or empty if none has it. One that counts on having it alone outranks the others."""
    holders = (each for each in work.evidence.attachments_by_volume.get(volume, ()) if each["vm"] in work.servers)
    kinds = {of_disk(each) for each in holders if each.reported and NOT_ITS_DISKS.isdisjoint(each["features"].split())}
    return named(is_multi=kinds == {MULTI}) if kinds else ""


def repair(work: Work, sql: Writer, row: schema.Volume, *, is_used: bool) -> None:
    """`is_used` if a record keeps it for anyone. Several such VMs would each cache a volume that is called single."""
    kind, key = shown(work, row.id), {"id": row.id}
    if kind and kind != of_row(row):
        work.change(Topic.CORRECTED, f"volume {row.id} is {kind}", seen("volume", row.id, multiattach=kind == MULTI))
        sql.update("volumes", key, {"multiattach": kind == MULTI})
        if row.project_id:  # Otherwise an earlier repair added it, and has said so.
            work.note(
                Topic.LOST,
                f"Volume {row.id} has been made {kind}, but keeps its former type.",
                dumped("volume", row.id, "volume_type"),
            )
    elif not kind and of_row(row) == MULTI and is_used:
        work.note(Topic.UNCONFIRMED, f"that volume {row.id} is {MULTI}", dumped("volume", row.id, "multiattach"))
    elif not kind and of_row(row) == MULTI:
        about = f"volume {row.id} is {SINGLE}, since no VM shows that it is still {MULTI}"
        work.change(Topic.SAFE, about, made_safe("volume", row.id, multiattach=False))
        sql.update("volumes", key, {"multiattach": False})
        work.undo.about(about)
        Writer(work.undo, sql.database).update("volumes", key | {"attach_status": "detached"}, {"multiattach": True})
