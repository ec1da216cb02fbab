"""VMs whose host cannot see all their ports or attachments, or has only their folder. What the backup or history gives
them is not gone."""

from collections.abc import Iterator
from math import inf
from urllib.parse import quote

import numpy as np

from rollcall.model.ids import folder_mark
from rollcall.model.machine import POLLED
from rollcall.model.made_up import GUESSED
from rollcall.model.rows import AttachmentRow, ExportRow, IpRow, VolumeRow, may_hide_clients
from rollcall.model.tables import Key, Row, row_key, unpack_attributes
from rollcall.replica.columns.column import view
from rollcall.replica.columns.shelves import PARENT_COLUMN
from rollcall.replica.facts.fleet.state import TRACES
from rollcall.replica.facts.fleet.topology import unsure_of
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.facts.rows.reported import CURRENT
from rollcall.replica.rules.verdicts import by_path
from rollcall.replica.rules.world import World

_OLD_MARK = 8  # The length of a folder's mark from an agent of 0.5.0.


def hosts_with_folder(world: World, vm: str) -> tuple[str, ...]:
    """Returns the hosts that see the folder of an unreported VM. nova may have died there while it had no domain."""
    lists, mark = world.topology.folders.by_owner, folder_mark(vm)
    if not (lists and mark) or vm in world.state.operator.abandoned or world.claims.current("vms", (vm,)):
        return ()
    old = mark[:_OLD_MARK]
    found = (hosts for marks, hosts in lists.items() if mark in marks or f"{old} " in marks or marks.endswith(old))
    return tuple(sorted({host for hosts in found for host in hosts}))


def stray_folders(world: World) -> list[str]:
    """Returns the folders' marks that fit no VM of a host, the backup or history.

    Each may be that of a newer VM, in a hard reboot.
    """
    marks = {mark for text in world.topology.folders.by_owner for mark in text.split()}
    for side in (world.claims.columns, world.backup.columns):
        vms = side.values("vms", 0)[0] if marks else []
        for length in set(map(len, marks)):
            marks.difference_update([vm[:length] for vm in vms])
    return sorted(marks)


def hosts_with_strays(world: World) -> set[str]:
    strays, lists = set(stray_folders(world)), world.topology.folders.by_owner
    return {host for marks, hosts in lists.items() if not strays.isdisjoint(marks.split()) for host in hosts}


def vms_with_folder(world: World) -> list[str]:
    """Returns the VMs of the backup or of history for which `hosts_with_folder` names a host."""
    if not (lists := world.topology.folders.by_owner):
        return []
    claims, marks = world.claims, {mark for text in lists for mark in text.split()}
    present, found = view(claims.columns.keys["vms"])[view(claims.status["vms"]) == CURRENT], set[str]()
    for side in (claims.columns, world.backup.columns):
        found.update(side.values("vms", 0, np.flatnonzero(~within(view(side.keys["vms"]), present)))[0])
    found -= world.state.operator.abandoned.keys()
    return sorted(vm for vm in found if (mark := folder_mark(vm)) in marks or mark[:_OLD_MARK] in marks)


def hosts_that_lost(world: World, table: str, key: Key) -> tuple[str, ...]:
    """Returns those that rebooted without a binding of this address, or without an export of this volume."""
    return tuple(sorted(host for host, lost in world.topology.lost_rows.items() if (table, key) in lost))


def hosts_hiding(world: World, table: str, key: Key) -> tuple[str, ...]:
    """Returns the hosts that may have this VM, or a VM with this port, address or attachment, and not report it."""
    if table == "ips" and world.topology.lost_rows and (registrars := hosts_that_lost(world, table, key)):
        return registrars
    if not (world.state.map.unsure_vms or world.topology.folders.by_owner) or table == "volumes":
        return ()
    if table == "vms":
        return hosts_with_folder(world, key[0])
    parents = {key[1]} if table == "attachments" else {row[PARENT_COLUMN[table]] for row in _rows(world, table, key)}
    if table == "ips":
        return tuple(sorted({host for port in parents - {""} for host in hosts_hiding(world, "ports", (port,))}))
    rows = (row for vm in parents for row in world.state.map.unsure_vms.get(vm, ()))
    hosts = {row.host for row in rows if table in unsure_of(row)}
    return tuple(sorted(hosts.union(*(hosts_with_folder(world, vm) for vm in parents))))


def hidden_keys(world: World, table: str) -> Iterator[Key]:
    """Yields every known key of the table for which `hosts_hiding` names a host."""
    if table not in PARENT_COLUMN:
        yield from zip(vms_with_folder(world)) if table == "vms" else ()
        return
    if table == "ips":
        yield from sorted(key for lost in world.topology.lost_rows.values() for its, key in lost if its == table)
        parents = [port for (port,) in hidden_keys(world, "ports")]
    else:
        unsure = world.state.map.unsure_vms.items()
        parents = [vm for vm, rows in unsure if any(table in unsure_of(row) for row in rows)] + vms_with_folder(world)
    for parent in parents:
        rows = [claim.row for claim in world.claims.children_of(table, parent)] + world.backup.children(table, parent)
        yield from (row_key(table, row) for row in rows)


def blind_to(world: World, table: str) -> list[str]:
    """Returns the hosts that answer, but may hold more of this table than they report."""
    topology = world.topology
    return sorted(host for host, tables in topology.unsure.items() if table in tables and topology.answers(host))


def may_have_lost_vms(world: World) -> list[str]:
    """Returns the hosts that a VM may have left unseen, by their last word."""
    return [host for host, tables in world.topology.unsure.items() if "vms" in tables]


def hides_departures(world: World) -> bool:
    """Returns whether a VM may be in the air that nothing holds. What was seen deleted may then have been its copy."""
    return bool(world.state.moves.waits or may_have_lost_vms(world))


def hosts_resting_on(world: World, volume: str) -> list[str]:
    """Returns the hosts where a VM has the volume as a base or a serial, with no attachment.

    Nothing tells where that VM may be going.
    """
    topology = world.topology
    hosts = {host for name in world.claims.names.all(volume) for host in topology.on_bases[quote(name)]}
    hosts |= by_path.hosts_with_serial(world, volume) | by_path.hosts_with_file(world, volume)
    return sorted(host for host in hosts if host in topology.hosts)


def _unexported_since(world: World, volume: VolumeRow, own_client: str) -> float:
    """Returns the log position since which its node has watched it without a break, and seen no other export."""
    node = world.topology.agent(volume.host)
    doubts = set(world.topology.unsure.get(volume.host, ())) - {TRACES}  # Those exports are held by name.
    if may_hide_clients(volume) or not (node and node.reachable) or doubts:
        return inf
    row = world.state.map.reported_hosts.get(node.id)
    if not row or unpack_attributes(row.attributes).get(POLLED):  # An export may fit between two scans.
        return inf
    exports = world.claims.find("exports", (volume.volume,))
    if any(not each.ending and each.row.client != own_client for each in exports):
        return inf
    ends = (each.ending.log_index for each in exports if each.ending)
    return max(node.baseline, node.watched_by, node.resumed, world.claims.notes.horizon, *ends)


def _unwatched_since(world: World, host: str) -> int:
    """Returns the last call before the host's lapse, if it doubts only what has left it since. Otherwise 0."""
    topology = world.topology
    source = topology.agent(host)
    has_others = topology.displaced_tables(host) or (host in topology.hosts and unsure_of(topology.hosts[host].row))
    return source.sure_round if source and not has_others else 0


def may_have_volume(world: World, volume: VolumeRow, own_client: str = "") -> list[str]:
    """Returns the hosts with a disk that could be this volume.

    If only a VM is in doubt, its disks are open on storage that shows who has them, so that counts only against a node
    that lists no clients or may have forgotten them. An image's watch may lapse too, but there the disk has the image's
    name.

    A VM that left a host unseen can have taken only a volume that was exported meanwhile. The export to `own_client` is
    the asking provision's.
    """
    topology = world.topology
    hosts = {host for host, tables in topology.unsure.items() if "attachments" in tables}
    if hosts:
        unexported = _unexported_since(world, volume, own_client)
        hosts = {host for host in hosts if _unwatched_since(world, host) <= unexported}
    about = unpack_attributes(volume.attributes)
    if about.get("exports") in ("unlisted", "volatile"):
        hosts |= {host for host, tables in topology.unsure_guests.by_owner.items() if "attachments" in tables}
    elif image := about.get("source"):
        vms = (row for rows in world.state.map.unsure_vms.values() for row in rows if "attachments" in unsure_of(row))
        hosts |= {vm.host for vm in vms if image in by_path.nameless(vm)}
    return sorted(host for host in hosts if host in topology.hosts and topology.hosts[host].kind != "storage")


def unproven_serial(world: World) -> AttachmentRow | None:
    """Returns a disk that is named only by a serial which no node or backup has as a volume. So it could be any."""
    for mark in sorted(each for each in world.topology.on_bases.by_owner if each.startswith(GUESSED)):
        key = (mark.removeprefix(GUESSED),)
        is_known = world.claims.current("volumes", key) or world.backup.find("volumes", key)
        if not is_known and (claims := world.claims.current("attachments", key)):
            return claims[0].row
    return None


def unseen_users(world: World, table: str, row: Row) -> list[str]:
    """Returns the hosts that may use this export or binding without reporting it, besides those `blind_to` ports."""
    topology = world.topology
    if table == "ips":
        return list(hosts_hiding(world, "ports", (IpRow._make(row).port,)))
    export = ExportRow._make(row)
    clients = topology.hosts_named(export.client)
    return hosts_resting_on(world, export.volume) + [
        host for host in clients if "attachments" in (*topology.unsure.get(host, ()), *topology.unsure_guests[host])
    ]


def _rows(world: World, table: str, key: Key) -> list[Row]:
    return [claim.row for claim in world.claims.find(table, key)] + world.backup.find(table, key)
