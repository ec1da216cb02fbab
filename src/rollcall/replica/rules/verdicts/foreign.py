"""Telling a backup of another cloud. However old a cloud's own backup is, some of what it names is still there."""

import math

from rollcall.model.requests import Rebuild
from rollcall.replica.rules.world import World

FEWEST_HOSTS, FEWEST_VMS = 3, 20  # Fewer may all be newer than the backup.
SAMPLED_VMS = 200
_EXPECTED_MATCHES = 30  # If a sample should hold this many connected hosts, it does not hold none by chance.
_SHOWN = 3


def before_loading(world: World, order: Rebuild) -> list[str]:
    """Returns the evidence that the order's backup is another cloud's, going by its samples of hosts and VMs."""
    return _other_hosts(world, order) or _other_vms(world, order)


def _other_vms(world: World, order: Rebuild) -> list[str]:
    """The evidence, if it would replace a good backup, and shares no VM with that or with the reports."""
    sample, sides = order.vm_sample, (world.claims, world.backup)
    side = max(world.claims.columns, world.backup.columns, key=lambda each: len(each.keys["vms"]))
    if not (sample and world.state.backup.id) or (len(side.keys["vms"]) < FEWEST_VMS and _may_all_be_new(world)):
        return []
    if any(each.find("vms", (vm,)) for vm in sample for each in sides) or once_reported(world):
        return []
    ours = [row[0] for row in side.rows("vms", slice(_SHOWN))]
    return [_apart("VMs", order.rows.get("vms", len(sample)), sample, len(side.keys["vms"]), ours)]


def _may_all_be_new(world: World) -> bool:
    """Of a small cloud's VMs. For a standby, those of the last backup must be known to have left their hosts."""
    if not world.state.standby.arrivals:
        return True
    listed = world.backup.columns.rows("vms", slice(FEWEST_VMS), 2)
    return all(host in world.topology.sources and not world.claims.current("vms", (vm,)) for vm, host in listed if host)


def _other_hosts(world: World, order: Rebuild) -> list[str]:
    """The evidence, if no agent that has connected is among the hosts that the order lists."""
    listed, count, agents = order.host_sample, order.host_count, world.topology.sources
    telling = len(listed) >= count or len(agents) * len(listed) >= _EXPECTED_MATCHES * count
    if min(len(listed), len(agents)) < FEWEST_HOSTS or not telling or not agents.keys().isdisjoint(listed):
        return []
    return [_apart("hosts", count, listed, len(agents), sorted(agents))]


def once_reported(world: World) -> list[str]:
    """Returns the evidence, if the reports have no VM and no subnet in common with the backup.

    Hosts' names can coincide.
    """
    state, known, agents = world.state, world.state.map, world.topology.sources
    if not _is_in_question(world) or world.cover.awaits_reports():
        return []
    running, listed = (len(side.columns.keys["vms"]) for side in (world.claims, world.backup))
    has_hosts = min(len(agents), len(known.backup_hosts)) >= FEWEST_HOSTS
    other_hosts = has_hosts and agents.keys().isdisjoint(known.backup_hosts)
    has_vms = min(running - len(state.requests.created), listed) >= FEWEST_VMS  # Our own are in no backup.
    if not (other_hosts or has_vms) or (vms := _unlisted_vms(world)) is None:
        return []
    evidence = []
    if other_hosts:
        evidence.append(_apart("hosts", len(known.backup_hosts), list(known.backup_hosts), len(agents), sorted(agents)))
    if has_vms:
        old = [row[0] for row in world.backup.columns.rows("vms", slice(_SHOWN))]
        evidence.append(_apart("VMs", listed, old, running, vms))
    return evidence


def is_unchecked(world: World) -> bool:
    """Returns whether nothing ties the backup to this cloud.

    Reports are still to come, or it has VMs or subnets and none is here.
    """
    is_early = world.cover.awaits_reports() or not world.topology.sources or bool(world.cover.everyone().unheard)
    return (is_early or not is_bare(world)) and _is_in_question(world) and _unlisted_vms(world) is not None


def is_bare(world: World) -> bool:
    """Returns whether the backup has no VM or subnet that a report could bear out, and no operator vouches for it."""
    return not (world.state.map.backup_subnets or len(world.backup.columns.keys["vms"])) and _is_in_question(world)


def _is_in_question(world: World) -> bool:
    state, known = world.state, world.state.map
    if not state.backup.id or state.backup.id == state.backup.trusted or not state.backup.is_in:
        return False
    return known.reported_subnets.keys().isdisjoint(known.backup_subnets)


def _unlisted_vms(world: World) -> list[str] | None:
    """A sample of the reported VMs, or None if the backup has one of them."""
    running, vms = len(world.claims.columns.keys["vms"]), []
    for number in range(0, running, math.ceil(running / SAMPLED_VMS) or 1):
        vms.append(world.claims.columns.row("vms", number)[0])
        if world.backup.find("vms", (vms[-1],)):
            return None
    return None if any(pair.shared & {"MAC", "UUID"} for pair in world.lookalikes.pairs()) else vms


def _apart(noun: str, listed: int, old: list[str], found: int, new: list[str]) -> str:
    return (
        f"The backup has {listed:,} {noun}, such as {', '.join(old[:_SHOWN])}. "
        f"The fleet has {found:,}, such as {', '.join(new[:_SHOWN])}. None was found in both."
    )
