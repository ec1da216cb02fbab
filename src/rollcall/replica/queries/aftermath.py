"""What an incident's reports say once the cloud has been handed back, and the store proves nothing any more."""

from collections.abc import Iterator
from contextlib import contextmanager

from rollcall.replica.ledger import rehearsal
from rollcall.replica.rules.world import World


@contextmanager
def with_the_incidents_proofs(world: World) -> Iterator[None]:
    """Lets what the incident showed to be gone count as gone, until the next backup. It belongs in a forked child."""
    state, proofs = world.state, world.proofs
    if not (state.is_handed_back and proofs.handed_back):
        yield
        return
    world.proofs = proofs.handed_back
    try:
        with rehearsal.counting_reports(world):
            yield
    finally:
        world.proofs = proofs
