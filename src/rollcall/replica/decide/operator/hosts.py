"""The operator's word on silent hosts."""

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.replica.decide.operator.common import Result, name_some
from rollcall.replica.facts import effects, news
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.fleet import versions
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.operator import Chore
from rollcall.replica.rules.moves import waiting
from rollcall.replica.rules.world import World

MANY_NAMES = 10_000


def refuse_too_many(world: World, id: str, what: requests.OnHosts) -> None:
    """Refuses more names than there are hosts before they are logged, which would hold up every store."""
    known = len(world.topology.hosts) + len(world.topology.map.retired)
    if len(set(what.hosts)) > known and id not in world.state.operator.decided:
        message = f"It names {len(what.hosts):,} hosts, but only {known:,} are known."
        raise Refused(message, code="no-such-host", next_step="See `rollcall hosts`.")


def _chosen(world: World, what: requests.OnHosts) -> list[str]:
    topology = world.topology
    unknown = [f"host {host}" for host in what.hosts if host not in topology.hosts]
    unknown += [f"rack {r}" for r in what.racks if r not in topology.racks and r not in topology.empty_racks()]
    if retired := [host for host in what.hosts if host not in topology.hosts and host in topology.map.retired]:
        raise Refused(f"Already retired: {name_some(retired)}.", code="no-such-host", next_step="Leave those out.")
    if unknown or not (what.hosts or what.racks):
        message = f"Not known: {name_some(unknown)}." if unknown else "Name a host or a rack."
        raise Refused(message, code="no-such-host", next_step="See `rollcall hosts`.")
    hosts = meant(world, what)
    if isinstance(what, requests.Readmit):
        return hosts
    if running := [host for host in hosts if versions.of_turned_away(world.state, host)]:
        message = f"These hosts run, with agents of another version: {name_some(running)}."
        next_step = f"Run a new bundle on each. One that you switch off or revoke is silent after {versions.LASTS_S} s."
        raise Refused(message, code="not-silent", next_step=next_step)
    away = _away(world, what.racks).intersection(hosts).difference(what.hosts)
    hosts = [host for host in hosts if host not in away]
    if away and all(map(topology.answers, hosts)):
        message = f"The only silent hosts there seem to have left, and may run elsewhere: {name_some(sorted(away))}."
        raise Refused(message, code="seem-moved", next_step="See `rollcall hosts`, and name each with --host.")
    return hosts


def _away(world: World, racks: list[str]) -> set[str]:
    """The operator's word on these racks says nothing of a host that seems to stand in none of them."""
    topology, named = world.topology, set(racks)
    absentees = (each for rack in racks for each in world.cover.absentees(rack).items())
    unplugged = (host for host in topology.racks.get("", ()) if not (topology.cables(host) or topology.answers(host)))
    return {host for host, others in absentees if not (others and named.issuperset(others))}.union(unplugged)


def meant(world: World, what: requests.OnHosts) -> list[str]:
    """With a rack go the hosts that are known only from its cables."""
    topology = world.topology
    named = topology.map.named_hosts
    in_racks = {host for rack in what.racks for host in topology.racks.get(rack, ())}
    cabled = [host for host in topology.racks.get("", ()) if named.get(host) and in_racks.issuperset(named[host])]
    return sorted({*what.hosts, *in_racks, *cabled})


def is_silent(source: Source) -> bool:
    return source.stage == "silent"


def attest(world: World, what: requests.Attest, ruling: Ruling) -> Result:
    hosts = [host for host in _chosen(world, what) if all(map(is_silent, world.topology.sources.get(host, ())))]
    if not hosts:
        raise Refused("None of those hosts is silent, so none can be off.", code="not-silent")
    ruling.hosts = news.presence(world, hosts)
    ruling.effects.append(effects.Attested(hosts, waiting.needed(world, hosts)))
    return f"Attested as off and isolated: {', '.join(hosts)}", len(hosts)


def readmit(world: World, what: requests.Readmit, ruling: Ruling) -> Result:
    operator = world.state.operator
    hosts = [host for host in _chosen(world, what) if host in operator.attested or host in operator.barred]
    if not hosts:
        raise Refused("None of those hosts is attested.", code="not-attested")
    ruling.effects.append(effects.Readmitted(hosts))
    return f"Readmitted {', '.join(hosts)}", len(hosts)


def _is_retirable(world: World, host: str) -> bool:
    sources = world.topology.sources.get(host)
    return host in world.topology.hosts and (not sources or any(map(is_silent, sources)))


def retirable(world: World, what: requests.OnHosts) -> list[str]:
    topology = world.topology
    hosts = [h for h in _chosen(world, what) if _is_retirable(world, h)]
    if not hosts and not set(what.racks) & set(topology.empty_racks()):
        raise Refused("Every one of those agents still answers.", code="not-silent", next_step="Stop it first.")
    return hosts


def retire(world: World, what: requests.Retire) -> Chore:
    return Chore("retire", retirable(world, what), racks=what.racks)


def retire_some(world: World, hosts: list[str], ruling: Ruling) -> list[str]:
    """As if the operator had named only these. One that has come back since the decision is spared."""
    sources, hosts = world.topology.sources, [host for host in hosts if _is_retirable(world, host)]
    silent = {host: [source.id for source in sources.get(host, ()) if is_silent(source)] for host in hosts}
    gone = [host for host in hosts if all(map(is_silent, sources.get(host, ())))]
    ruling.hosts = news.presence(world, hosts)
    ruling.effects.append(effects.Retired(silent, _uncabled(world, gone), waiting.needed(world, hosts), tuple(gone)))
    return hosts


def _uncabled(world: World, names: list[str]) -> dict[str, bool]:
    """What they showed of their racks' lists of cables stays true without them."""
    topology, noted = world.topology, dict(world.state.map.retired_uncabled)
    for host in filter(None, map(topology.hosts.get, names)):
        if (
            host.rack
            and host.kind == "hypervisor"
            and not (topology.cables_of(host) or topology.was_unplugged(host.name))
        ):
            others = (topology.hosts[name] for name in topology.racks.get(host.rack, ()))
            partial = host.reported and any(other.kind == "switch" and other.reported for other in others)
            noted[host.rack] = noted.get(host.rack, False) or bool(partial)
    return noted


def retired(world: World, chore: Chore, ruling: Ruling) -> Result:
    racks = [rack for rack in chore.racks if rack not in world.topology.racks]
    ruling.effects.append(effects.RacksRetired(racks))
    return f"Retired {', '.join([*chore.done, *(f'rack {rack}' for rack in racks)])}", len(chore.done)
