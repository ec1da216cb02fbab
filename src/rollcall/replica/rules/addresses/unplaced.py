"""Addresses on a network that nobody can name. They are taken in every subnet.

Those of the backup whose own port still has them there stay reserved, whatever is released.
"""

import numpy as np

from rollcall.model.rows import IpRow
from rollcall.model.tables import ANY_SUBNET, Key
from rollcall.replica.columns.column import Hashes, view
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.facts.rows.reported import CURRENT
from rollcall.replica.rules.world import World


def is_unplaced(world: World, key: Key, backup: list[IpRow]) -> bool:
    """Returns whether the backup's port for this address still has it, on a network that its host cannot name."""
    if not backup or ANY_SUBNET not in world.claims.notes.subnet_numbers:
        return False
    ports = {claim.row.port for claim in world.claims.current("ips", (ANY_SUBNET, key[1]))}
    return any(row.port and row.port in ports for row in backup)


def addresses(world: World) -> Hashes:
    """Returns the hashes of all addresses that have a row under `ANY_SUBNET`, in a report or in the backup."""
    claims, listed = world.claims, world.backup.columns
    if not world.spaces.has_unplaced():
        return np.zeros(0, np.uint64)
    ours = claims.columns.hashes("ips", 1, claims.addresses_in([ANY_SUBNET]))
    return np.append(ours, listed.hashes("ips", 1, listed.scan("ips", 0, ANY_SUBNET)))


def shadowed_keys(world: World) -> set[Key]:
    """Returns the keys, in any subnet, of the addresses that a host reports under `ANY_SUBNET`.

    No release frees those.
    """
    claims = world.claims
    rows = claims.addresses_in([ANY_SUBNET])
    if not len(held := claims.columns.hashes("ips", 1, rows[view(claims.status["ips"])[rows] == CURRENT])):
        return set()
    sides = claims.columns, world.backup.columns
    return {key for side in sides for key in side.rows("ips", np.flatnonzero(within(side.hashes("ips", 1), held)), 2)}


def unplaced_keys(world: World) -> set[Key]:
    claims = world.claims
    rows = claims.at("ips", claims.addresses_in([ANY_SUBNET]).tolist())
    held = (claim.row for claim in rows if not claim.ending)
    return {row[:2] for _, ip, port, *_ in held for row in world.backup.children("ips", port) if row.ip == ip}
