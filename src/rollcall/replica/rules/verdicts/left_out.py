"""What the backup holds for VMs that no agent will see: shelved ones, and those of a host that was skipped.

No roll call can show that such a VM has let go of anything. If it is reported after all, its own rows say what it has.
"""

from collections.abc import Sequence

from rollcall.model.tables import Key, Row
from rollcall.replica.facts.backup.held import held_rows
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.rules.moves import stopped
from rollcall.replica.rules.world import World


def holder(world: World, listed: Sequence[Row]) -> str:
    """Returns an unreported VM for which one of these rows of the backup is held, or an empty text."""
    vms = (vm for row in listed for vm in ranges.listed(row, "held_for"))
    return next((vm for vm in vms if not world.claims.current("vms", (vm,))), "")


def addresses(world: World) -> list[Key]:
    """Returns those that only a release by name frees, a stopped VM's included."""
    return [row[:2] for row in held_rows(world.backup.columns) if holder(world, [row])] + stopped.keys(world, "ips")
