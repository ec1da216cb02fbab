"""What a disk's path shows beyond the join. Nothing here makes a volume live, but it keeps one from being free."""

import json
from collections import defaultdict
from urllib.parse import quote
from weakref import WeakKeyDictionary

import numpy as np

from rollcall.model.made_up import ANY_FILE, FILE, attribute, reported_id
from rollcall.model.rows import VmRow, VolumeRow
from rollcall.model.tables import Key
from rollcall.replica.facts.backup.joins import is_uuid
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.topology import KIND_CODES
from rollcall.replica.facts.rows import renaming
from rollcall.replica.rules.world import World

_renamed = WeakKeyDictionary[Facts, tuple[object, dict[str, set[Key]]]]()


def applies(facts: Facts) -> bool:
    """Returns whether volumes can be joined by path: the backup is in and gives paths, and agents make up ids."""
    backup = facts.state.backup
    return bool(backup.meets_made_up_ids and backup.is_in and facts.joins.backup.layout and facts.joins.paths)


def user_of_image(facts: Facts, table: str, key: Key) -> VmRow | None:
    """Returns the backup's VM for an unreported volume or attachment, if that VM still has a disk at its path.

    An agent takes a local file for no volume.
    """
    if table not in ("volumes", "attachments") or not (paths := applies(facts) and facts.joins.paths.get(key[0])):
        return None
    vms = (
        claim.row for row in facts.backup.find("attachments", key) for claim in facts.claims.current("vms", (row.vm,))
    )
    # A disk in one of libvirt's pools is listed by its name alone.
    return next(
        (vm for vm in vms if any(f"/{path}".endswith(f"/{name}") for name in nameless(vm) for path in paths)), None
    )


def host_not_listing(facts: Facts, backup: list[VolumeRow]) -> str:
    """Returns a hypervisor that lists no volumes, and so may have as an image a volume that nobody has reported.

    That is the backup's host for it, or any if it names none. Where storage has agents, the backup must give a path: a
    hypervisor's name alone may stand for the storage agent beside it.
    """
    omitting = facts.topology.omitting["volumes"]
    for row in backup if omitting else ():
        if (row.host in omitting or not row.host) and (row.volume in facts.joins.paths or not _has_storage(facts)):
            return row.host or min(omitting)
    return ""


def rivals(facts: Facts, volume: str) -> list[str]:
    """Returns the backup's volumes that a node's image may be, if its path leads to several."""
    joins = facts.joins
    if not (joins.backup.layout and joins.has_paths) or facts.backup.find("volumes", (volume,)):
        return []
    found = (joins.stored(claim.row) for claim in facts.claims.current("volumes", (volume,)))
    return next((ids for ids in found if len(ids) > 1), [])


def unjoined_namesake(facts: Facts, volume: str) -> str:
    """Returns a volume of the backup that no node lists, and that this file of a shared folder may be."""
    joins = facts.joins
    if not (joins.backup.layout and joins.has_paths) or facts.backup.find("volumes", (volume,)):
        return ""
    found = (id for claim in facts.claims.current("volumes", (volume,)) for id, _ in joins.namesakes(claim.row))
    return next((id for id in found if not facts.claims.current("volumes", (id,))), "")


def _has_storage(facts: Facts) -> bool:
    return KIND_CODES["storage"] in facts.topology.kinds


def nameless(vm: VmRow) -> list[str]:
    """Returns the sources of the VM's disks that name no volume. A script may put anything in that attribute."""
    try:
        return [str(disk["source"]) for disk in json.loads(attribute(vm, "disks")) if not disk["volume"]]
    except (ValueError, TypeError, KeyError, RecursionError):
        return []


def hosts_with_serial(world: World, volume: str) -> set[str]:
    """Returns the hosts where a disk has this id as its serial, but was joined by its path.

    It may be a newer volume at the old path.
    """
    if not (is_uuid(volume) and applies(world)) or world.joins.has("volume", volume):
        return set()
    return {
        claim.source.host
        for key in _by_serial(world).get(volume, ())
        for claim in world.claims.find("attachments", key)
        if reported_id("attachments", claim.row, "volume") == volume
        and (not claim.ending or key in world.troubles.found["attachments"])
    }


def hosts_with_file(world: World, volume: str) -> set[str]:
    """Returns where a disk may be this volume's file in a shared folder, and is not known as this volume."""
    files = {attribute(claim.row, FILE) for claim in world.claims.current("volumes", (volume,))} - {""}
    names = [quote(name.rpartition("/")[2]) for name in files] + [ANY_FILE] * bool(files)
    hosts = {host for name in names for host in world.topology.with_file[name]}
    return hosts and hosts - {claim.source.host for claim in world.claims.current("attachments", (volume,))}


def _by_serial(facts: Facts) -> dict[str, set[Key]]:
    claims = facts.claims
    basis = claims.numbering, claims.length("attachments")
    if (known := _renamed.get(facts)) is None or known[0] != basis:
        found = defaultdict[str, set[Key]](set)
        for row in claims.columns.rows("attachments", renaming.marked(claims, "attachments", np.arange(basis[1]))):
            if is_uuid(serial := attribute(row, "reported_volume")):
                found[serial].add(row[:2])
        known = _renamed[facts] = basis, found
    return known[1]
