"""Whether a VM that no host has reported may be between two hosts with a volume that is exported to none.

Only the hypervisor that it left can tell of that VM, and only one with a `gap_s` lets it be on no host. The volume was
exported to that hypervisor first. So its node either showed that export, or did not tell of all its exports then.
See journal/bugs/export-between-two-scans.md.
"""

from typing import NamedTuple

from rollcall.model.machine import POLLED
from rollcall.model.made_up import attribute
from rollcall.model.rows import VolumeRow
from rollcall.replica.facts import clock
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.rules.cover.cover import departed_from
from rollcall.replica.rules.moves import traces
from rollcall.replica.rules.world import World

_TICK_S = 1.0  # By so much the store's clock may misjudge an age.


class Doubt(NamedTuple):
    because: str
    silent: tuple[str, ...] = ()  # It lasts until these are back, or are written off and waited out.
    call: tuple[str, ...] | None = ()  # Or else until these have answered a call; None: everyone.
    after: int = 0  # That call must be later than this.


def doubt(world: World, volume: VolumeRow, asked: int) -> Doubt | None:
    """Returns why a request that came at this log position cannot have the volume yet, if it cannot."""
    node, waited = world.topology.agent(volume.host), world.state.moves.waited
    if not (node and (_longest_gap_s(world) or waited)):
        return None
    if found := _by_an_ended_export(world, volume.volume) or _by_an_untold_export(world, node, asked):
        return found
    if node.round <= waited:  # What was in the air may have landed only just now.
        return Doubt(f"{node.host} has not answered since a wait for migrations ended", call=(node.host,), after=waited)
    return None


def _longest_gap_s(world: World) -> float:
    return max([*world.gaps_s, *(wait.gap_s for wait in world.state.moves.waits.values())], default=0)


def _gap_s(world: World, name: str) -> float:
    """Returns the host's own, or the fleet's largest if it never reported."""
    if (host := world.topology.hosts.get(name)) and host.kind not in ("hypervisor", ""):
        return 0
    told = [source.holding.gap_s for source in world.topology.sources.get(name, ()) if source.last_report]
    return max(told) if told else _longest_gap_s(world)


def _by_an_ended_export(world: World, volume: str) -> Doubt | None:
    waits, ends = world.state.moves.waits, dict[str, int]()
    for export in world.claims.find("exports", (volume,)):
        if export.ending:  # A retired host has lost its other names, so an unknown one may be any of theirs.
            hosts = world.topology.hosts_named(export.row.client) or waits.keys() - world.topology.hosts.keys()
            ends |= {host: max(ends.get(host, 0), export.ending.log_index) for host in hosts}
    unheard = sorted(host for host, end in ends.items() if traces.last_call(world, host) <= end)
    awaited = [host for host in unheard if host not in waits and _gap_s(world, host)]
    windows = world.cover.hosts(awaited)
    if silent := (*windows.missing, *(departed_from(host, waits[host]) for host in unheard if host in waits)):
        return Doubt("it was exported to a host that has not answered since", silent)
    if awaited := [host for host in awaited if host not in windows.attested]:
        because = f"it was exported to {awaited[0]}, which has not answered a roll call since"
        return Doubt(because, call=tuple(awaited), after=max(ends[host] for host in awaited))
    return None


def _by_an_untold_export(world: World, node: Source, asked: int) -> Doubt | None:
    state, longest_s = world.state, _longest_gap_s(world)
    if attribute(world.topology.hosts[node.host].row, POLLED):
        because, since, watched_s = f"the script of {node.host} prints no `changes`", asked, 0.0
    else:
        because = f"{node.host} has not watched its exports for a whole `gap_s`"
        since = max(node.baseline, node.watched_by)
        watched_s = node.watched_s + max(clock.age_s(state, since) - clock.age_s(state, asked) - _TICK_S, 0)
    if watched_s >= longest_s:
        return None
    windows = world.cover.anywhere("hypervisor", table="attachments")
    unheard = (host for host in windows.missing if traces.last_call(world, host) <= since)
    if silent := tuple(host for host in unheard if _gap_s(world, host) > watched_s):
        return Doubt(f"{because}, and a host has not answered", silent)
    if windows.round <= since:
        return Doubt(f"{because}, and not every hypervisor has answered a roll call", call=None, after=since)
    return None
