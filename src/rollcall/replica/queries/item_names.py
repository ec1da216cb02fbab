"""Short names for an item, for tickets and spreadsheets. Each begins with a letter, so none passes for a number."""

from hashlib import sha256

import msgspec

from rollcall.replica.queries import readings
from rollcall.replica.queries.conflicts import Cause
from rollcall.replica.rules.grants import grounds
from rollcall.replica.rules.world import World


def _digest(value: object) -> str:
    return sha256(msgspec.json.encode(value)).hexdigest()[:12]


def key(id: str) -> str:
    return f"q{_digest(id)}"


def version(*facts: object) -> str:
    return f"v{_digest(facts)}"


def id_of(cause: Cause) -> str:
    return readings.item_id(cause.table, cause.key, "moving" if cause.like == "moves" else "conflict")


def version_of(world: World, cause: Cause) -> str:
    """It changes when a side comes, goes, moves, stops or starts, has its link cut, or passes to another VM."""
    facts: list[object] = [id_of(cause)]
    for name, claims in cause.sides.items():
        facts += name, sorted((claim.role, claim.row[:-1]) for claim in claims)
        for row in sorted(claim.row for claim in claims) if cause.table in ("ips", "ports") else ():
            vms = sorted(port.row.vm for port in world.claims.current("ports", (row.port,)))
            facts += vms, grounds.is_cut_off(world, cause.table, row)
    return version(*facts)
