"""VMs whose host cannot see all their ports or attachments. What the backup or history gives them is not gone."""

from collections.abc import Iterator
from urllib.parse import quote

from rollcall.model.rows import ExportRow, IpRow, VolumeRow
from rollcall.model.tables import Key, Row, row_key, unpack_attributes
from rollcall.replica.columns.shelves import PARENT_COLUMN
from rollcall.replica.facts.fleet.topology import unsure_of
from rollcall.replica.rules.verdicts import by_path
from rollcall.replica.rules.world import World


def hosts_hiding(world: World, table: str, key: Key) -> tuple[str, ...]:
    """The hosts of VMs that may have this port, address or attachment without its being reported."""
    if not world.state.map.unsure_vms or table not in PARENT_COLUMN:
        return ()
    parents = {key[1]} if table == "attachments" else {row[PARENT_COLUMN[table]] for row in _rows(world, table, key)}
    if table == "ips":
        return tuple(sorted({host for port in parents - {""} for host in hosts_hiding(world, "ports", (port,))}))
    rows = (row for vm in parents for row in world.state.map.unsure_vms.get(vm, ()))
    return tuple(sorted({row.host for row in rows if table in unsure_of(row)}))


def hidden_keys(world: World, table: str) -> Iterator[Key]:
    """Every key of the table for which `hosts_hiding` names a host."""
    if table == "ips":
        parents = [port for (port,) in hidden_keys(world, "ports")]
    else:
        unsure = world.state.map.unsure_vms.items() if table in PARENT_COLUMN else ()
        parents = [vm for vm, rows in unsure if any(table in unsure_of(row) for row in rows)]
    for parent in parents:
        rows = [claim.row for claim in world.claims.children_of(table, parent)] + world.backup.children(table, parent)
        yield from (row_key(table, row) for row in rows)


def blind_to(world: World, table: str) -> list[str]:
    """The hosts that answer, but may hold more of this table than they report."""
    topology = world.topology
    return sorted(host for host, tables in topology.unsure.items() if table in tables and topology.answers(host))


def hosts_resting_on(world: World, volume: str) -> list[str]:
    """Those where a VM has it as a base or a serial, with no attachment. Nothing tells where that VM may be going."""
    topology = world.topology
    hosts = {host for name in world.claims.names.all(volume) for host in topology.on_bases[quote(name)]}
    hosts |= by_path.hosts_with_serial(world, volume)
    return sorted(host for host in hosts if host in topology.hosts)


def may_have_volume(world: World, volume: VolumeRow) -> list[str]:
    """The hosts with a disk that could be this volume. If only a VM is in doubt, its disks are open on storage that
    shows who has them, so that counts only against a node that lists no clients."""
    topology = world.topology
    hosts = {host for host, tables in topology.unsure.items() if "attachments" in tables}
    if unpack_attributes(volume.attributes).get("exports") == "unlisted":
        hosts |= {host for host, tables in topology.unsure_guests.by_owner.items() if "attachments" in tables}
    return sorted(host for host in hosts if host in topology.hosts and topology.hosts[host].kind != "storage")


def unseen_users(world: World, table: str, row: Row) -> list[str]:
    """The hosts that may use this export or binding without reporting it, besides those `blind_to` ports."""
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
