"""Finding the VMs on no host whose trace holders have never answered, without a Python call for each."""

import numpy as np

from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.columns.shelves import PARENT_COLUMN
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.rules.moves import suspects, traces
from rollcall.replica.rules.world import World


def child_rows(world: World, side: Columns, table: str, parents: Hashes) -> Numbers:
    return suspects.children(world, side, table, parents).rows


def _ids(side: Columns, table: str, rows: Numbers) -> set[str]:
    return set(side.values(table, PARENT_COLUMN[table], rows)[0])


def vms(world: World) -> set[str]:
    """Returns the VMs on no host that may have had a volume or an address of a host that has never answered."""
    if not (unheard := traces.unheard_trace_holders(world)):
        return set()
    claims, listed, found = world.claims.columns, world.backup.columns, set[str]()
    subnets = filter(None, map(world.topology.subnet, world.topology.subnet_names()))
    bound = suspects.hashed([subnet.name for subnet in subnets if subnet.registrar in unheard])
    storage = any(traces.may_store(world, host) for host in unheard)
    sources = (source for host in unheard for source in world.topology.sources.get(host, ()))
    theirs = [world.claims.numbers_of("volumes", source) for source in sources if storage and source.last_report]
    ended = np.array(list(world.claims.notes.endings["volumes"]), np.int64)
    doubtful = view(claims.keys["volumes"])[np.concatenate([ended, *theirs])]
    gone = np.append(
        view(listed.keys["vms"])[suspects.unreported(world)], view(claims.keys["vms"])[suspects.departed(world)]
    )
    for side in (claims, listed):
        attachments = child_rows(world, side, "attachments", gone if storage else gone[:0])
        volumes = view(side.keys["attachments"])[attachments]
        unseen = (claims.index["volumes"].newest(volumes) < 0) | within(volumes, doubtful)
        found |= _ids(side, "attachments", attachments[unseen])
        ports = child_rows(world, side, "ports", gone if len(bound) else gone[:0])
        keys = view(side.keys["ports"])[ports]
        for source in (claims, listed):
            addresses = child_rows(world, source, "ips", keys)
            addresses = addresses[within(source.hashes("ips", 0, addresses), bound)]
            found |= _ids(side, "ports", ports[within(keys, source.hashes("ips", 2, addresses))])
    return found
