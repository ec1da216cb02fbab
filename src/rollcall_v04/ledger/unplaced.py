"""Addresses on a network that nobody can name. They are taken in every subnet.

Those of the backup whose own port still has them there stay reserved, whatever is released.
"""

from rollcall_v04.ledger.world import World
from rollcall_v04.model.tables import ANY_SUBNET, Key, Row


def is_unplaced(world: World, key: Key, backup: list[Row]) -> bool:
    if not backup or ANY_SUBNET not in world.claims.notes.subnet_numbers:
        return False
    ports = {claim.row[2] for claim in world.claims.current("ips", (ANY_SUBNET, key[1]))}
    return any(row[2] and row[2] in ports for row in backup)


def unplaced_keys(world: World) -> set[Key]:
    claims = world.claims
    rows = claims.at("ips", claims.addresses_in([ANY_SUBNET]).tolist())
    held = (claim.row for claim in rows if not claim.ending)
    return {row[:2] for _, ip, port, *_ in held for row in world.backup.children("ips", port) if row[1] == ip}
