"""The operator's word on silent hosts."""

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.replica.columns.hashing import among, hash_text
from rollcall.replica.decide.operator.common import Result, name_some
from rollcall.replica.decide.provision import jobs
from rollcall.replica.facts.fleet import displaced, sessions
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.moves import stays
from rollcall.replica.facts.operator import Chore
from rollcall.replica.facts.proofs import NO_PROOF
from rollcall.replica.facts.rows import second_hand
from rollcall.replica.facts.rows.state import Ending
from rollcall.replica.rules.verdicts.whereabouts import HOST_COLUMN
from rollcall.replica.rules.world import World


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


def _write_off(world: World) -> None:
    """Something may have just moved from these hosts to one that has not said so yet, so all must answer again."""
    world.state.operator.written_off = world.state.fleet.round_wanted = world.state.index


def _excuse(world: World, host: str) -> None:
    world.state.map.excused[host] = world.state.index


def attest(world: World, what: requests.Attest) -> Result:
    hosts = [host for host in _chosen(world, what) if all(map(is_silent, world.topology.sources.get(host, ())))]
    if not hosts:
        raise Refused("None of those hosts is silent, so none can be off.", code="not-silent")
    for host in hosts:
        world.state.operator.attested[host] = True
        world.state.operator.once_attested.add(host)
        _excuse(world, host)
        world.topology.touch(host)
    _write_off(world)
    return f"Attested as off and isolated: {', '.join(hosts)}", len(hosts)


def readmit(world: World, what: requests.Readmit) -> Result:
    hosts = [host for host in _chosen(world, what) if host in world.state.operator.attested]
    if not hosts:
        raise Refused("None of those hosts is attested.", code="not-attested")
    for host in hosts:
        if world.state.operator.attested.pop(host):  # It has not been heard from.
            _excuse(world, host)
        world.topology.touch(host)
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


def retire_some(world: World, hosts: list[str]) -> list[str]:
    """As if the operator had named only these. One that has come back since the decision is spared."""
    state, topology = world.state, world.topology
    hosts = [host for host in hosts if _is_retirable(world, host)]
    vms = _vms_of(world, hosts) if state.moves.itineraries["vms"] else set()
    _note_uncabled(world, [host for host in hosts if all(map(is_silent, topology.sources.get(host, ())))])
    for host in hosts:
        for source in list(filter(is_silent, topology.sources.get(host, ()))):
            _retire_source(world, source)
        if host not in topology.sources:
            state.map.retired[host] = state.index
            _excuse(world, host)
            state.operator.attested.pop(host, None)
            displaced.give_up(world, host)
        topology.locate(host)
    state.fleet.removed_index = state.fleet.changed_index = state.index
    _write_off(world)
    stays.note_retirement(world, vms)
    return hosts


def _note_uncabled(world: World, names: list[str]) -> None:
    """What they showed of their racks' lists of cables stays true without them."""
    topology, noted = world.topology, world.state.map.retired_uncabled
    for host in filter(None, map(topology.hosts.get, names)):
        if (
            host.rack
            and host.kind == "hypervisor"
            and not (topology.cables_of(host) or topology.was_unplugged(host.name))
        ):
            others = (topology.hosts[name] for name in topology.racks.get(host.rack, ()))
            partial = host.reported and any(other.kind == "switch" and other.reported for other in others)
            noted[host.rack] = noted.get(host.rack, False) or bool(partial)


def _vms_of(world: World, hosts: list[str]) -> set[str]:
    """Those that may be lost with them, and perhaps more."""
    if any(source.retired and source.host in hosts for source in world.state.fleet.sources.values()):
        return set(world.state.moves.itineraries["vms"])  # Rows that ended with an earlier agent of theirs count too.
    claims, backup, sources = world.claims, world.backup.columns, world.topology.sources
    own = [source for host in hosts for source in sources.get(host, ())]
    keys = [key for source in own for key in claims.columns.rows("vms", claims.numbers_of("vms", source), 1)]
    if unheard := {hash_text(host) for host in hosts if not any(s.last_report for s in sources.get(host, ()))}:
        keys += backup.rows("vms", among(backup.hashes("vms", HOST_COLUMN["vms"]), unheard), 1)
    return {vm for (vm,) in keys}


def retired(world: World, chore: Chore) -> Result:
    racks = [rack for rack in chore.racks if rack not in world.topology.racks]
    for rack in racks:
        world.state.map.retired_uncabled.pop(rack, None)
    world.topology.retire_racks(racks, world.state.index)
    return f"Retired {', '.join([*chore.done, *(f'rack {rack}' for rack in racks)])}", len(chore.done)


def _retire_source(world: World, source: Source) -> None:
    state, claims = world.state, world.claims
    with second_hand.following(world, source):
        world.topology.remove_source(source)
        if connection := sessions.connection_of(state, source):
            sessions.drop(world, connection, "it was retired")
        source.retired = True
        jobs.abandon_tasks(world, source)
        proven = state.evidence.proofs.get("vms", NO_PROOF).round
        claims.retire(source, Ending(state.index, "retired", source.round, state.at, proven))
