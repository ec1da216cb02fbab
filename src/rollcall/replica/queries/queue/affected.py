"""The customers whom an item affects."""

from collections.abc import Collection, Iterable

import numpy as np

from rollcall.model.views import QueueItem
from rollcall.replica.columns.column import view
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.facts.rows.reported import CURRENT
from rollcall.replica.rules.customers import Owners
from rollcall.replica.rules.world import World


def owning(world: World, item: QueueItem, ids: Iterable[str], kind: str = "vm") -> QueueItem:
    """Adds the owners of these VMs, ports or volumes to the item."""
    owners = Owners(world)
    item.projects = sorted({*item.projects, *(owners.of(kind, id) for id in ids)} - {""})
    return item


def by_hosts(world: World, hosts: Collection[str]) -> dict[str, set[str]]:
    """For each, those of the VMs that it last reported, and of the backup's there that no host reports."""
    found: dict[str, set[str]] = {host: set() for host in hosts}
    if not found:
        return found
    reported, listed, owners = world.claims.columns, world.backup.columns, Owners(world)
    current, wanted = np.flatnonzero(view(world.claims.status["vms"]) == CURRENT), hash_keys(list(zip(found)))
    unclaimed = np.flatnonzero(~within(view(listed.keys["vms"]), view(reported.keys["vms"])[current]))
    for side, rows in ((reported, current), (listed, unclaimed)):
        for vm, host, _, project in side.rows("vms", rows[within(side.hashes("vms", 1, rows), wanted)], 4):
            if project := project or owners.of("vm", vm):
                found[host].add(project)
    return found
