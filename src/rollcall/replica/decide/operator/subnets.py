"""Subnets of which the store is the only allocator."""

from rollcall.model import requests
from rollcall.model.addresses import canonical_ip
from rollcall.model.commands import command
from rollcall.model.errors import BadInput, Refused
from rollcall.model.rows import SubnetRow
from rollcall.model.tables import ANY_SUBNET, make_row
from rollcall.replica.decide.operator.common import Result, name_some, need_rebuild
from rollcall.replica.facts import effects
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.fleet.catalogue import Subnet, racks_in
from rollcall.replica.facts.operator import Chore
from rollcall.replica.rules.grants import checks
from rollcall.replica.rules.world import World


def seal(world: World, what: requests.Seal, ruling: Ruling) -> Result | Chore:
    """Named subnets are sealed all or none, so in one step."""
    need_rebuild(world)
    if not what.subnets:
        return Chore("seal", list(world.topology.subnet_names()))
    for name in (names := list(dict.fromkeys(what.subnets))):
        if not (subnet := world.topology.subnet(name)):
            raise Refused(f"No subnet {name} is known.", code="subnet-unknown")
        if not isinstance(proof := _proof(world, subnet), str):
            evidence = proof.problem().evidence
            raise Refused(f"{proof.message}.", code=proof.code, evidence=evidence, next_step=proof.next_step)
    ruling.effects.append(effects.Sealed(names))
    return _summary(names)


def _proof(world: World, subnet: Subnet) -> str | checks.Obstacle:
    """Another allocator may have given out an address just before the operator stopped it."""
    return checks.cover_proof(world, subnet, world.state.fleet.seal_call - 1)


def seal_some(world: World, names: list[str], ruling: Ruling) -> list[str]:
    subnets = filter(None, map(world.topology.subnet, names if world.state.reports_count else ()))
    proven = [subnet.name for subnet in subnets if isinstance(_proof(world, subnet), str)]
    ruling.effects.append(effects.Sealed(proven))
    return proven


def sealed(world: World, chore: Chore, ruling: Ruling) -> Result:
    """A new generation may have come between two slices, and undone the earlier ones."""
    names = [name for name in chore.done if name in world.state.operator.sealed]
    if not (left := [name for name in chore.items if name not in world.state.operator.sealed]):
        return _summary(names)
    proof = _proof(world, subnet) if (subnet := world.topology.subnet(left[0])) else ""
    why = (
        f"{proof.message}. `{command('seal', left[0])}` says more"
        if isinstance(proof, checks.Obstacle)
        else "Try again"
    )
    if not names:
        return f"Nothing was sealed. {why}", 0
    return f"Sealed {len(names)} subnets, but not {len(left)}: {name_some(left)}. {why}", len(names)


def _summary(names: list[str]) -> Result:
    return f"Sealed {len(names)} subnets: {', '.join(names) or 'none is known'}", len(names)


def _check_within(row: SubnetRow) -> None:
    for word in ranges.listed(row, "gateway_ip"):
        canonical_ip(word)
    for word in ranges.listed(row, "allocation_pools"):
        if not (pool := ranges.pool(word)) or ranges.without([pool], ranges.extent(row)):
            raise BadInput(f"{word!r} is not a pool of {row.cidr}.", next_step="Write it as FIRST-LAST.")


def _has_its_addresses(world: World, row: SubnetRow) -> bool:
    """Its range has every address that is reported under its id."""
    claims, extent = world.claims, ranges.extent(row)
    return row.subnet != ANY_SUBNET and all(
        each.ending or ranges.holds(extent, each.row.ip)
        for each in claims.at("ips", claims.addresses_in([row.subnet]).tolist())
    )


def add_subnet(world: World, what: requests.AddSubnet, ruling: Ruling) -> Result:
    """If addresses name its id, as after a restore that lost it, its range is not new. So it gets no seal."""
    need_rebuild(world)
    topology = world.topology
    fields = {"subnet": what.subnet, "network": what.network, "cidr": what.cidr, "racks": " ".join(what.racks)}
    attributes = {"gateway_ip": " ".join(what.gateways), "allocation_pools": " ".join(what.pools)}
    if is_used := what.subnet in world.claims.notes.subnet_numbers:
        attributes[checks.USED_BEFORE] = "true"
    row = SubnetRow._make(make_row("subnets", fields | attributes))
    if topology.subnet(what.subnet) or (is_used and not _has_its_addresses(world, row)):
        raise Refused(f"Subnet id {what.subnet} is in use.", code="subnet-exists", next_step="Choose another id.")
    if unknown := [rack for rack in what.racks if rack not in topology.racks]:
        raise Refused(f"No agent is known in rack {unknown[0]}.", code="no-such-host")
    spaced = [rack for rack in topology.racks if rack.split() != [rack]]
    if others := racks_in(row.racks, topology.racks, spaced).difference(what.racks) if what.racks else None:
        message = f"Spaces part a subnet's racks, so {row.racks!r} would also reach rack {min(others)!r}."
        raise BadInput(message, next_step="Give the rack a name with no space.")
    new = ranges.parse_range(row.cidr)
    if not ranges.without([ranges.span(row.cidr)], [ranges.MAPPED]):
        raise BadInput(f"{what.cidr} holds only IPv4-mapped addresses.", next_step="Write it as an IPv4 range.")
    _check_within(row)
    for other in filter(None, map(topology.subnet, topology.subnet_names())):
        if other.row.network == what.network and ranges.common(ranges.extent(other.row), ranges.extent(row)):
            old = " ".join(ranges.listed(other.row, "cidrs")) or other.row.cidr
            message = f"{new} overlaps {old}, subnet {other.name} of the same network."
            raise Refused(message, code="subnet-overlaps", next_step="Choose another range.")
    ruling.addresses, ruling.networks = [row.cidr], [row.network]
    ruling.effects.append(effects.SubnetAdded(row))
    summary = f"Added subnet {what.subnet}, {new}, to network {what.network}"
    if is_used:
        return f"{summary}. It has been used before, so it is not sealed", 1
    ruling.effects.append(effects.Sealed([row.subnet]))
    return summary, 1
