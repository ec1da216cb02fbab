"""One thing under several keys: an address in overlapping subnets, or a volume with a backend's id."""

from rollcall.model.tables import Key, row_key
from rollcall.replica.ledger import ranges, verdicts
from rollcall.replica.ledger.world import World


def locate(world: World, table: str, key: Key) -> Key:
    """The key that answers a question about this one. An address is not absent while another subnet's id has it."""
    subnet = world.topology.subnet(key[0]) if table == "ips" else None
    if not subnet:
        return world.claims.names.own(table, key)
    near = world.spaces.possible_neighbours(subnet)
    others = [(each.name, key[1]) for each in near if ranges.holds(each.spans, key[1])]
    if not others:
        return key
    if holders := [
        claim for claim in world.claims.current("ips", key) + world.spaces.rivals(key) if claim.role == "claim"
    ]:
        return holders[0].row[:2]
    states = {other: verdicts.judge(world, "ips", other).state for other in (key, *others)}
    if states[key] != "absent":
        return key
    return next((other for state in ("unknown", "reserved") for other in others if states[other] == state), key)


def renamed_keys(world: World, table: str) -> list[Key]:
    """What may have rows under another id, so that a census must take each alone."""
    volumes = [(volume,) for volume in world.claims.names.groups]
    if table == "attachments":
        rows = [claim.row for key in volumes for claim in world.claims.find(table, key)]
        return [row_key(table, row) for row in rows + [row for key in volumes for row in world.backup.find(table, key)]]
    return list(volumes) if table == "volumes" else []
