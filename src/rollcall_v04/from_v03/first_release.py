"""0.1.0 let a retirement end any migration, and 0.2.0 did not. Nothing in a log says which of them wrote it.

A later grant can: its writer chose an address that was free by its own rules. So if 0.2.0's rules void a grant and
leave its request waiting, the log is replayed by 0.1.0's, and those stand if they explain more.
"""

from io import BytesIO

from rollcall_v04.model.protocol import log
from rollcall_v04.v03.ledger import snapshot
from rollcall_v04.v03.ledger.apply import apply
from rollcall_v04.v03.ledger.world import Effects, World


def as_written(world: World, start: bytes, entries: list[log.Entry]) -> World:
    """`world` is what 0.2.0 makes of these entries. They follow the snapshot `start`, unless that is empty."""
    if not (unexplained := _unexplained(world)):
        return world
    other = snapshot.read(BytesIO(start)) if start else World()
    other.state.first_release = True
    for entry in entries:
        apply(other, entry)
        other.effects = Effects()
    return other if _unexplained(other) < unexplained else world


def _unexplained(world: World) -> set[str]:
    """The VMs for which a grant was logged, but does not stand."""
    return {vm for vm, job in world.state.jobs.items() if job.tries and not job.orders}
