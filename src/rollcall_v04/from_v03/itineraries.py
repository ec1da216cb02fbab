"""A released ledger kept no stays. Its rows show them, as far as history reaches."""

import numpy as np

from rollcall_v04.ledger.column import view
from rollcall_v04.ledger.reported import ENDED, Claim
from rollcall_v04.ledger.state import Itinerary, Stay
from rollcall_v04.ledger.world import World
from rollcall_v04.model.travellers import POWER


def derive(world: World) -> None:
    """Call once every row is added."""
    claims = world.claims
    for table in ("vms", "ports"):
        ended = claims.at(table, np.flatnonzero(view(claims.status[table]) == ENDED).tolist())
        for name in dict.fromkeys(claim.row[0] for claim in ended if table == "vms" or not claim.row[2]):
            if stays := _stays(world, table, claims.find(table, (name,))):
                world.state.itineraries[table][name] = Itinerary(stays)
                claims.touch(table, (name,))


def _stays(world: World, table: str, rows: list[Claim]) -> list[Stay]:
    """Every state that a VM passed through in the report of its departure ended with that departure's cause."""
    stays, unbroken = [], dict[str, Stay]()
    last = {(claim.source.host, claim.ending): claim for claim in rows}
    for claim in rows:
        host, ending, power = claim.source.host, claim.ending, claim.row[POWER] if table == "vms" else ""
        if host not in unbroken:
            # A first report does not say whether the host saw it come, unless it was still coming.
            seen = world.claims.provenance(table, claim).sequence > 1 or power == "migrating-in"
            stays.append(unbroken.setdefault(host, Stay(host, seen=seen)))
        stay = unbroken[host]
        stay.landed |= power != "migrating-in"
        stay.ran |= power != "stopped"
        if ending and ending.why not in ("changed", "retired") and last[host, ending] is claim:
            stay.left, stay.after, stay.why = ending.log_index, ending.after, ending.why
            del unbroken[host]
    return stays
