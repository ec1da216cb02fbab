"""Freeing reserved addresses."""

from collections.abc import Set
from itertools import filterfalse

from rollcall.model import requests
from rollcall.model.addresses import canonical_ip
from rollcall.model.commands import command
from rollcall.model.errors import Refused
from rollcall.model.tables import ANY_SUBNET, Key
from rollcall.replica.decide.operator.common import Result, need_rebuild
from rollcall.replica.facts import effects
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.operator import Chore, Release
from rollcall.replica.facts.proofs import NO_PROOF
from rollcall.replica.rules.addresses import unplaced, unseen
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.moves import traced, traces
from rollcall.replica.rules.verdicts import left_out, unsure, verdicts
from rollcall.replica.rules.world import World


def _release(world: World, name: str) -> Release | None:
    """None if no address of the subnet can read as reserved."""
    state, subnet = world.state, world.topology.subnet(name)
    reach = world.cover.reach(subnet)
    if not (reach.whole() or (subnet and verdicts.trusted_registrar(world, subnet))):
        return None
    earlier = state.operator.releases.get(name, Release(0, NO_PROOF, 0))
    proof = max(earlier.proof, absences.last_proof(world, reach, "ips", name))
    answered = proof.round if unsure.hides_departures(world) else min(reach.round, state.index)
    return Release(state.index, proof, max(min(earlier.round, earlier.index), answered))


def release_addresses(world: World, what: requests.Release, ruling: Ruling) -> Result | Chore:
    need_rebuild(world)
    state = world.state
    if what.ips:
        keys = [(what.subnet, canonical_ip(ip)) for ip in what.ips]
        for key in keys:
            if world.spaces.is_gateway(key):
                raise Refused(f"{key[1]} is a gateway, and is never given out.", code="gateway")
            verdict, rows = verdicts.judge(world, "ips", key), world.claims.find("ips", key)
            if verdict.state != "reserved":
                raise Refused(f"{key[1]} is {verdict.state}, not reserved: {verdict.because}.", code="not-reserved")
            if unplaced.is_unplaced(world, key, verdict.backup) or unseen.is_still_kept(world, rows, verdict.backup):
                raise Refused(f"{key[1]} stays reserved: {verdict.because}.", code="still-held")
            if verdicts.in_any_subnet(world, key) and not verdicts.is_held(world, key, rows, verdict.backup):
                next_step = f"See `{command('explain', 'ip', key[1], '--subnet', ANY_SUBNET)}`."
                raise Refused(f"{key[1]} stays reserved: {verdict.because}.", code="still-held", next_step=next_step)
            if bound := world.claims.current("ips", key):
                message = f"{bound[0].source.host} still has a record of {key[1]}."
                raise Refused(message, code="still-bound", next_step="Run `rollcall plan leftovers`.")
            if hosts := traces.awaited(world, "ips", key, rows, verdict.backup):
                message = f"Nobody saw the VM that had {key[1]} deleted, and {hosts[0]} may have a trace of it."
                raise Refused(message, code="still-held", next_step="See `rollcall queue`.")
        ruling.names = [ip for _, ip in keys]
        ruling.effects.append(effects.AddressesReleased(what.subnet, ruling.names, state.index))
        return f"Released {', '.join(ruling.names)} in subnet {what.subnet}", len(keys)
    if not what.subnet:
        undescribed = sorted(filterfalse(world.topology.subnet, world.spaces.named()))
        return Chore("release", [*world.topology.subnet_names(), *undescribed])
    if not (world.topology.subnet(what.subnet) or what.subnet in world.spaces.named()):
        raise Refused(f"No subnet {what.subnet} is known.", code="subnet-unknown")
    if not _release(world, what.subnet):
        message = f"Silent or attested hosts could hold the unclaimed addresses of subnet {what.subnet}."
        raise Refused(message, code="subnet-blocked", next_step="See `rollcall queue`.")
    return Chore("release", [what.subnet])


def _spare(world: World, subnets: Set[str]) -> list[Key]:
    """What a flight, a trace or a doubt holds now needs a release of its own once that has ended."""
    moving = (key for key, trouble in world.troubles.found["ips"].named.items() if not trouble.sources)
    held = {*traced.addresses(world, subnets), *moving}
    held.update(unsure.hidden_keys(world, "ips"), unplaced.unplaced_keys(world), left_out.addresses(world))
    return sorted(key for key in held if key[0] in subnets and not world.claims.current("ips", key))


def release_some(world: World, names: list[str], ruling: Ruling) -> list[str]:
    releases = {name: release for name in names if world.state.reports_count and (release := _release(world, name))}
    if releases:
        everyone = world.cover.everyone()
        silent = everyone.missing + everyone.attested + everyone.fresh
        unheard = [host for host in silent if not absences.has_answered(world, host)]
        ruling.effects.append(effects.SubnetsReleased(releases, _spare(world, releases.keys()), unheard))
    return list(releases)


def released(world: World, chore: Chore, ruling: Ruling) -> Result:
    names = chore.done
    return f"Released the unbound reserved addresses of {len(names)} subnets: {', '.join(names)}", len(names)
