"""A copy from before the rebuild may have a host as retired, and would not wait for it. See `history.suspension`."""

from rollcall.replica.facts.history import majority
from rollcall.replica.rules.grants.checks import Obstacle
from rollcall.replica.rules.world import World


def check(world: World, host: str) -> Obstacle | None:
    """Returns an obstacle for a host that was said to be off or gone, until enough others remember this history.

    Only the last word on each host is kept, so one that was attested may have been retired before.
    """
    known = world.state.map
    if host not in known.excused and world.topology.hosts[host].rack not in known.retired_racks:
        return None
    if (found := majority.count(world.tally)).is_told:
        return None
    message = f"{host} was said to be off or gone, and the rebuild has reached under half of the listed hypervisors"
    next_step = "Choose another host, restore the silent ones, or load a backup without those that are gone for good."
    return Obstacle("host-slow", message, next_step, found.lacking, passing=not world.state.epoch.has_settled)
