"""Telling a backup of another cloud. However old a cloud's own backup is, some of what it names is still there."""

from rollcall_v04.ledger.world import World
from rollcall_v04.model.requests import Rebuild

FEWEST_HOSTS, FEWEST_VMS = 3, 20  # Fewer may all be newer than the backup.
_EXPECTED_MATCHES = 30  # If a sample should hold this many connected hosts, it does not hold none by chance.
_SHOWN = 3


def before_loading(world: World, order: Rebuild) -> list[str]:
    """The evidence, if no agent that has connected is among the hosts that the order lists."""
    listed, count, agents = order.host_sample, order.host_count, world.topology.sources
    telling = len(listed) >= count or len(agents) * len(listed) >= _EXPECTED_MATCHES * count
    if min(len(listed), len(agents)) < FEWEST_HOSTS or not telling or not agents.keys().isdisjoint(listed):
        return []
    return [_apart("hosts", count, listed, len(agents), sorted(agents))]


def _apart(noun: str, listed: int, old: list[str], found: int, new: list[str]) -> str:
    return (
        f"The backup has {listed:,} {noun}, such as {', '.join(old[:_SHOWN])}. "
        f"The fleet has {found:,}, such as {', '.join(new[:_SHOWN])}. None was found in both."
    )
