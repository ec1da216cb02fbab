"""An export can show that a VM which passes for gone was on its way somewhere else.

A second VM with the same id may pass for its arrival: by a count, or because it left the backup's host unseen. And a
host may be retired just after a VM has left it unreported. Such a VM's binding says nothing, since one that is gone can
leave that behind too. But a volume that only one VM can have is exported only to hosts that it was on or is going to.
"""

from math import inf

from rollcall.model.rows import ExportRow
from rollcall.replica.facts.moves import stays
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.rules.moves import flights, latecomers
from rollcall.replica.rules.world import World

_BEFORE_ANY_CALL = 1


def presumed_gone(world: World, vm: str) -> int:
    """For a VM on no host: the last log position at which it may have got away unnoticed, or 0."""
    found = flights.stays_of(world.state, "vms", vm)
    counted = [stay.left for stay in found if stay.why != "deleted" and not stay.left_by]
    listed = {row.host for row in world.backup.find("vms", (vm,))} if found else set()
    unseen = [_BEFORE_ANY_CALL] if listed - {stay.host for stay in found} else []
    last = max([0, *counted, *unseen, *stays.retired_holders(world, vm).values()])
    return last if last > world.state.operator.abandoned.get(vm, 0) else 0


def exports(world: World, vm: str, volume: str, left: int) -> list[Claim[ExportRow]]:
    """Those that may have stood when it left, to a host on which it has not been since they were made."""
    if latecomers.is_shared(world, volume):
        return []
    itinerary = world.state.moves.itineraries["vms"].get(vm)
    last_on: dict[str, float] = {row.host: 0 for row in world.backup.find("vms", (vm,))}
    last_on |= {stay.host: stay.left or inf for stay in (itinerary.stays if itinerary else ())}

    def leads_on(export: Claim[ExportRow]) -> bool:
        made, hosts = world.claims.provenance("exports", export).after, world.topology.hosts_named(export.row.client)
        return bool(hosts) and made <= left and all(last_on.get(host, -1) < made for host in hosts)

    return list(filter(leads_on, world.claims.current("exports", (volume,))))
