"""An attachment that came only after a VM had left does not explain that VM's export.

One export serves every VM on its client. So it may have been made for a VM that is still on its way, although another
VM has attached the volume there since. journal/flights.md has the reasons for each condition.
"""

from rollcall.model.rows import AttachmentRow, ExportRow
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.rules.conflicts import volume_kinds
from rollcall.replica.rules.moves.departures import Leaving
from rollcall.replica.rules.world import World


def exports(world: World, volume: str, left: Leaving) -> list[Claim[ExportRow]]:
    """Returns the exports that may have been made for the VM, and whose client has the volume attached for latecomers
    only."""
    found = _old_exports(world, volume, left)
    rows = world.claims.find("attachments", (volume,)) if found else []
    if not (users := {claim.row.host for claim in rows if not claim.ending}):
        return []
    if (earlier := _earlier(world, volume, rows, left)) and not is_shared(world, volume):
        return []  # Another VM has had it meanwhile, so it did not go along.
    explained = {claim.row.host for claim in earlier}
    clients = ((export, world.topology.hosts_named(export.row.client)) for export in found)
    return [export for export, hosts in clients if not users.isdisjoint(hosts) and explained.isdisjoint(hosts)]


def needed(world: World, volume: str, left: Leaving) -> list[Claim]:
    """Returns the attachments that keep an export from passing for the VM's, also once they have ended."""
    rows = world.claims.find("attachments", (volume,)) if _old_exports(world, volume, left) else []
    return _earlier(world, volume, rows, left)


def _old_exports(world: World, volume: str, left: Leaving) -> list[Claim[ExportRow]]:
    """A volume is exported before its VM leaves. So not those that a node lacked at a call after that."""
    found = world.claims.current("exports", (volume,))
    return [export for export in found if world.claims.provenance("exports", export).after <= left.told]


def is_shared(world: World, volume: str) -> bool:
    """Returns whether the volume is shared by several VMs, or may be."""
    known = [claim.row for claim in world.claims.current("volumes", (volume,))]
    shared = world.troubles_of("volumes", (volume,)).shared_volumes
    return any(volume_kinds.told_by_node([row]) != "single" for row in known) or not known or volume in shared


def _earlier(world: World, volume: str, rows: list[Claim[AttachmentRow]], left: Leaving) -> list[Claim[AttachmentRow]]:
    """The attachments that came before the VM left, and last until now or until it was proven to be on no host."""
    current = {claim.row[1:3] for claim in rows if not claim.ending}
    shared = is_shared(world, volume)

    def lasts(claim: Claim[AttachmentRow]) -> bool:
        if not claim.ending or (claim.ending.why == "changed" and claim.row[1:3] in current):
            return True
        return (claim.ending.proven if shared else claim.ending.after) > left.told

    return [claim for claim in rows if lasts(claim) and _came_before(world, claim, left)]


def _came_before(world: World, attachment: Claim[AttachmentRow], left: Leaving) -> bool:
    """Nobody saw those in a host's first report begin. They count, unless that report came only afterwards."""
    origin = world.claims.provenance("attachments", attachment)
    if not left.told:
        return origin.first
    ordered = origin.first or attachment.source.host == left.host
    return origin.log_index < (left.told if ordered else left.after)
