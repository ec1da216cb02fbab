"""An aborted copy counts as a VM that left with no cause, since it may be the only sign of a second VM with its id.

It is forgotten once the VM is known to have run elsewhere from before the copy came until after it went, while no
other host could have had one untold. See journal/bug-deleted-after-an-abort.md.
"""

from functools import cache, partial

from rollcall.model.protocol.agent import Passage
from rollcall.model.travellers import POWER
from rollcall.replica.ledger import flights, stays
from rollcall.replica.ledger.absences import NO_PROOF
from rollcall.replica.ledger.state import SavedReport, Source, Stay
from rollcall.replica.ledger.world import World


def forget_outlasted(world: World, source: Source, saved: SavedReport) -> None:
    """Before the report's passages and rows are taken."""
    state, origin = world.state, saved.origin
    if not state.gateways[source.gateway].connections[source.connection].wary:
        return
    heard, watched_since = min(origin.after, state.proofs.get("vms", NO_PROOF).round), cache(partial(_watched, world))
    by_vm: dict[str, list[Passage]] = {}
    for passage in saved.report.passages:
        if passage.table == "vms":
            by_vm.setdefault(passage.id, []).append(passage)
    for vm, passages in by_vm.items():
        itinerary = state.itineraries["vms"].get(vm)
        # `dormant` is unset on the copies in logs from before this rule.
        copies = [s for s in itinerary.stays if s.why == flights.ABORTED and s.dormant] if itinerary else []
        if itinerary and copies and passages[0].before == "running" and _is_alone(world, source, vm, itinerary.stays):
            since = max(_running_since(world, source, vm), watched_since())
            copies = [s for s in copies if s.host != source.host and since <= s.came_after and s.left < heard]
            itinerary.stays = [stay for stay in itinerary.stays if all(stay is not copy for copy in copies)]
            world.travelled.append(vm)
    if any(each.before == "stopped" and each.after for passages in by_vm.values() for each in passages[1:]):
        world.claims.notes.unshown_stops[source.host] = origin.log_index


def _running_since(world: World, source: Source, vm: str) -> int:
    """The first report from which it has been more than a definition or a copy on this host, without a break."""
    since = world.state.index
    for claim in [claim for claim in world.claims.find("vms", (vm,)) if claim.source is source][::-1]:
        if claim.row[POWER] in ("stopped", "migrating-in") or (claim.ending and claim.ending.log_index < since):
            break
        since = world.claims.provenance("vms", claim).log_index
    return max(since, world.claims.notes.unshown_stops.get(source.host, 0))


def _watched(world: World) -> int:
    """From this log position on, no VM can have come to a hypervisor and left it untold."""
    hosts = (host for host in world.topology.hosts.values() if host.kind in ("hypervisor", ""))
    baselines = (index for host in hosts for index in [source.baseline for source in host.sources] or [0])
    return max([*(index or world.state.index for index in baselines), *world.state.map.retired.values()], default=0)


def _is_alone(world: World, source: Source, vm: str, found: list[Stay]) -> bool:
    """But for aborted copies, it is known only on this host, and on those from which migrations with ids led here."""
    others = [stay for stay in found if stay.why != flights.ABORTED]
    listed = {row[1] for row in world.backup.find("vms", (vm,))} - {"", source.host}
    return (
        all(stay.why == "migrated" and stay.left_by if stay.left else stay.host == source.host for stay in others)
        and not flights.open_flights(others, [source.host])
        and listed <= {stay.host for stay in others}
        and all(claim.source is source for claim in world.claims.current("vms", (vm,)))
        and not stays.retired_holders(world, vm)
    )
