"""Whether this store can know that a VM's id is new, although its history may lack a part. See `history.guarantors`.

| The id | Is new |
| --- | --- |
| Is derived from its request | Always, since that request acts only in its own era |
| Is a random UUID | If no history is lost, or once every hypervisor has answered since |
| Is any other | Once every hypervisor has answered for this request |
"""

from itertools import islice
from typing import NamedTuple

from rollcall.model.request_ids import has_derived_vm
from rollcall.model.requests import Provision
from rollcall.replica.facts.history import guarantors, majority
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.world import World

_CALLED = 3  # Guarantors. One answer will do.


class Doubt(NamedTuple):
    """A history may be lost."""

    hosts: tuple[str, ...] = ()  # Their word would rule that out. With none, nothing can.


def _unvouched(world: World, hosts: tuple[str, ...]) -> Doubt | None:
    if (inquiry := world.state.history.inquiry) and len(inquiry.unheard) > inquiry.spared:
        hosts += tuple(sorted(inquiry.unheard))
    if not (found := majority.count(world.tally)).is_asked:
        hosts += found.lacking
    return Doubt(tuple(dict.fromkeys(hosts))) if hosts else None


def searched(world: World) -> int:
    """Returns the last roll call that every hypervisor has answered."""
    return absences.last_proof(world, absences.anywhere(world, "vms"), "vms").round


def of_random_uuids(world: World) -> Doubt | None:
    """Returns why a lost history may have used a caller's random UUID, or None if none can have."""
    history, evidence = world.state.history, world.state.evidence
    if (evidence.lost > evidence.given_up or history.unsearched) and searched(world) <= history.unsearched:
        return Doubt()
    doubt = _unvouched(world, tuple(filter(world.topology.sources.get, history.to_vouch)))
    return doubt if doubt and searched(world) <= history.cold else _unknown_to_the_rest(world)


def _unknown_to_the_rest(world: World) -> Doubt | None:
    """A guarantor that was retired before it vouched may have been the only one to hear that a host was back."""
    history, sources = world.state.history, world.topology.sources
    since = max((min(cold, history.cold) for host, cold in history.to_vouch.items() if host not in sources), default=0)
    if not since or searched(world) > since:
        return None
    windows = absences.anywhere(world, "vms")
    unheard = tuple(
        host
        for host in windows.missing + windows.attested
        if not any(each.last_report and each.last_report.log_index > since for each in sources.get(host, ()))
    )
    return Doubt(unheard) if unheard else None


def unguaranteed(world: World, request: Provision, host: str) -> int:
    """Returns when this host came back, if a guarantor must sync that before it gets the request's VM, or else 0."""
    known, source = world.state.history.guarantors, world.topology.agent(host)
    if not (known and source) or host in known:
        return 0
    since = untold_return(world, host)
    if has_derived_vm(request) or guarantors.has_synced(world, guarantors.back_at(source)):
        return since
    return max(since, guarantors.back_at(source))


def untold_return(world: World, host: str) -> int:
    """Returns when the operator's word on this host was undone, if no guarantor has synced that.

    See `history.suspension`.
    """
    since = world.state.history.returned.get(host, 0)
    return since if since and not guarantors.has_synced(world, since) else 0


def to_call(world: World) -> tuple[str, ...]:
    """Returns a few reachable guarantors, of which one must answer."""
    return tuple(islice((each.host for each in guarantors.agents(world) if each.reachable), _CALLED))
