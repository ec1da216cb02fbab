"""The one rule for removing a binding: no host could be holding its address, under any subnet's id, by any kind of row.

Every plan asks it at the draft, and again before the step. So its answer must not depend on when it is asked.
"""

from collections.abc import Iterable, Iterator

from rollcall.model.rows import IpRow, SubnetRow
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.fleet.topology import unsure_of
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.rules.addresses import unseen
from rollcall.replica.rules.moves.departures import went_along
from rollcall.replica.rules.world import World


def against_leftover(world: World, binding: IpRow) -> str:
    """Returns why this leftover binding must stay, or an empty text."""
    return _objection(world, binding, mentions(world, binding))


def must_stay(world: World, binding: IpRow) -> bool:
    """Returns whether there is anything `against_leftover`. One holder of thousands is enough."""
    rows = []
    for claim in _mentioned(world, binding):
        if claim.role != "binding":
            if not claim.ending:
                return True
            rows.append(claim)
    return bool(_objection(world, binding, _in_order(rows)))


def against_duplicate(
    world: World, binding: IpRow, kept: Iterable[IpRow], unassigned: Iterable[Claim[IpRow]] = ()
) -> str:
    """Returns why a binding in a conflict must stay, or an empty text.

    The side that is `kept` has the address, and earlier steps take it from the others.
    """
    staying = {row.port for row in kept} - {binding.port}
    going = {(claim.source.id, claim.row[:3]) for claim in unassigned}

    def is_excused(claim: Claim[IpRow]) -> bool:
        is_kept = claim.row.port in staying and (claim.role == "claim" or bool(claim.row.port))
        return is_kept or (claim.source.id, claim.row[:3]) in going or _is_hearsay(world, claim)

    return _objection(world, binding, [claim for claim in mentions(world, binding) if not is_excused(claim)])


def mentions(world: World, binding: IpRow) -> list[Claim[IpRow]]:
    """Returns the claims and witnesses that may be of the binding's address, ended ones too.

    Its own port's count on any network.
    """
    return _in_order(claim for claim in _mentioned(world, binding) if claim.role != "binding")


def _in_order(rows: Iterable[Claim[IpRow]]) -> list[Claim[IpRow]]:
    by_number = {claim.number: claim for claim in rows}
    return [by_number[number] for number in sorted(by_number)]


def _mentioned(world: World, binding: IpRow) -> Iterator[Claim[IpRow]]:
    claims, spaces, (name, ip, port) = world.claims, world.spaces, binding[:3]
    subnet = subnet_of(world, binding)
    yield from claims.find("ips", (name, ip)) + spaces.elsewhere((name, ip))
    for other in spaces.likely_holders(subnet, ip):
        rows = (claim for claim in claims.find("ips", (other, ip)) if claim.role != "binding")
        yield from (claim for claim in rows if spaces.may_share(subnet, other, [claim], []))
    yield from world.held_astray.find(spaces.networks(subnet), ip)
    if port:
        yield from (claim for claim in claims.children_of("ips", port) + claims.held_for(port) if claim.row.ip == ip)


def _objection(world: World, binding: IpRow, rows: list[Claim[IpRow]]) -> str:
    ip, port = binding[1:3]
    for claim in rows:
        if not claim.ending:
            where = f" on port {claim.row.port}" * bool(claim.row.port) + f" under subnet {claim.row.subnet}"
            return f"{claim.source.host} {'has' if claim.role == 'claim' else 'may have'} {ip}{where}"
    for claim in rows:
        if _is_in_flight(world, claim, rows):
            return f"port {claim.row.port} left {claim.source.host} with {ip}, and is on its way to a host"
    if (port,) in world.troubles_of("ports", (port,)).found["ports"]:
        return f"port {port} is in conflict, or may be on its way to a host"
    networks = world.spaces.networks(subnet_of(world, binding)) if world.state.backup.meets_made_up_ids else ()
    if hosts := _blind_hosts(world, binding) or unseen.hosts_that_may_use(world, binding, networks):
        return f"{min(hosts)} cannot see whether it has {ip}"
    return ""


def subnet_of(world: World, binding: IpRow) -> Subnet:
    """Returns the binding's subnet. One that nobody describes may be on any network."""
    name, anything = binding.subnet, "::/0" if ":" in binding.ip else "0.0.0.0/0"
    return world.topology.subnet(name) or Subnet(SubnetRow(name, "", anything, "", "", ""), "", (), "", False)


def _is_hearsay(world: World, claim: Claim[IpRow]) -> bool:
    """A second DHCP server's copy of a record is a witness too. Its host runs no VM, and lacks the port."""
    host = world.topology.hosts.get(claim.source.host)
    if claim.role != "witness" or not host or host.kind != "switch":
        return False
    return all(port.source is not claim.source for port in world.claims.find("ports", claim.row[2:3]))


def _is_in_flight(world: World, claim: Claim[IpRow], rows: list[Claim[IpRow]]) -> bool:
    port = claim.row[2:3]
    if claim not in went_along([each for each in rows if each.row[:3] == claim.row[:3]]):
        troubles = world.troubles_of("ips", key := claim.row[:2])  # It may have been detached only from a copy.
        return port in troubles.flying["ports"] and getattr(troubles.found["ips"].get(key), "reason", "") == "moving"
    troubles = world.troubles_of("ports", port)
    return port in troubles.flying["ports"] or getattr(troubles.found["ports"].get(port), "reason", "") == "moving"


def _blind_hosts(world: World, binding: IpRow) -> set[str]:
    """Those that may have the address and not report it: the port's own, or with no such port, any in reach."""
    topology = world.topology
    if not (topology.unsure or world.state.map.unsure_vms):
        return set()
    blind = {host for host, tables in topology.unsure.items() if "ips" in tables}
    if ports := world.claims.current("ports", binding[2:3]):
        vms = (row for port in ports for row in world.state.map.unsure_vms.get(port.row.vm, ()))
        return {port.source.host for port in ports} & blind | {row[1] for row in vms if "ips" in unsure_of(row)}
    blind = {host for host in blind if topology.hosts[host].kind == "hypervisor" and topology.answers(host)}
    if blind and (subnet := subnet_of(world, binding)).row.network:
        subnets = [subnet, *(topology.subnet(each.name) for each in world.spaces.neighbours(subnet))]
        blind &= {host for each in subnets for host in world.cover.reach(each).missing}
    return blind
