"""Bindings, exports and reserved addresses that nothing running holds any more."""

import numpy as np
from numpy.typing import NDArray

from rollcall.core.ledger import verdicts
from rollcall.core.ledger.column import Hashes, Numbers, view
from rollcall.core.ledger.hashing import BLANK
from rollcall.core.ledger.index import Index
from rollcall.core.ledger.reported import BINDING, CURRENT, Claim
from rollcall.core.ledger.world import World
from rollcall.core.queries import census


def _records(world: World, addresses: census.Census) -> tuple[Numbers, NDArray[np.bool_]]:
    """Among reserved addresses: the current records, and for each address whether it has one."""
    rows = addresses.claim[addresses.label == census.RESERVED]
    recorded = rows >= 0
    recorded[recorded] = view(world.claims.status["ips"])[rows[recorded]] == CURRENT
    return rows[recorded], recorded


def releasable(world: World, addresses: census.Census) -> int:
    return int(np.count_nonzero(~_records(world, addresses)[1]))


def bindings(world: World, addresses: census.Census) -> list[Claim]:
    """Those to a port that no longer exists. A reservation, or a binding to a live port, is somebody's intent."""
    claims = world.claims
    rows = _records(world, addresses)[0]
    rows = rows[(view(claims.role)[rows] == BINDING) & (view(claims.parent["ips"])[rows] != np.uint64(BLANK))]
    return [
        binding
        for binding in claims.at("ips", rows.tolist())
        if binding.source.reachable
        and binding.row[:2] not in world.reserved.addresses
        and verdicts.judge(world, "ports", (binding.row[2],)).state == "absent"
    ]


def exports(world: World) -> list[Claim]:
    """Those to a client that has answered a roll call since, without the volume attached."""
    (_, attached), (rows, exported) = _volume_and_client(world, "attachments"), _volume_and_client(world, "exports")
    unused = world.claims.at("exports", rows[Index.of(attached).newest(exported) < 0].tolist())
    return [export for export in unused if _is_left_over(world, export)]


def _volume_and_client(world: World, table: str) -> tuple[Numbers, Hashes]:
    columns, rows = world.claims.columns, np.flatnonzero(view(world.claims.status[table]) == CURRENT)
    return rows, columns.hashes(table, (0, 2), rows)


def _is_left_over(world: World, export: Claim) -> bool:
    volume, _, client, _ = export.row
    known, attachments = world.topology.hosts.get(client), world.claims.find("attachments", (volume,))
    if not known or known.kind != "hypervisor" or volume in world.reserved.volumes or not export.source.reachable:
        return False
    if any(claim.row[:2] in world.troubles.found["attachments"] for claim in attachments):
        return False
    return world.cover.host(client).whole(verdicts.last_mention(attachments))
