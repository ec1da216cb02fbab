"""Who, other than a given VM, may hold an address or a volume.

A start asks this, and so does the repeat of a reservation whose VM is defined. A grant needs more: that nothing at all
names the thing. tests/ledger/test_hazards.py crosses every hazard with every action.
"""

from collections.abc import Iterator
from typing import NamedTuple

from rollcall.model.actions import is_link_down
from rollcall.model.made_up import attribute
from rollcall.model.rows import IpRow, PortRow
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.facts.fleet import pending
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.fleet.topology import unsure_of
from rollcall.replica.facts.rows import cards
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.rules.addresses import unbinding, unseen
from rollcall.replica.rules.conflicts import volume_kinds
from rollcall.replica.rules.conflicts.troubles import is_shared, power_of
from rollcall.replica.rules.moves import traces
from rollcall.replica.rules.verdicts import left_out, unsure
from rollcall.replica.rules.world import World

_DHCP_ROLES = ("leased", "reserved")  # Each host of a libvirt network lists these, wherever their guests are.


class Holder(NamedTuple):
    why: str
    is_idle: bool = False  # It has the thing, but is known not to be using it.


def activity(world: World, claim: Claim, vm: str) -> str:
    """Returns what this VM is doing on the claim's host, in words. That is empty only if it is known to be stopped."""
    if not claim.source.reachable:
        return "may be running, since that host does not answer"
    powers = {power_of(copy) for copy in world.claims.current("vms", (vm,)) if copy.source is claim.source}
    return "" if powers == {"stopped"} else f"is {min(powers - {'stopped'}, default='') or 'in an unknown state'}"


def may_be_between_hosts(world: World, vm: str) -> bool:
    return bool(traces.travels(world, "vms", vm).in_the_air())


def stays_down(world: World, port: PortRow) -> bool:
    """Returns whether the port's link is down, and no step that was sent may yet bring it up."""
    sources = world.topology.sources.get(port.host, ()) if is_link_down(port) else ()
    orders = (task.order for source in sources for task in source.tasks if task.order.action == "link-up")
    rising = [world.joins.row("ports", row) for order in orders for row in order.rows.get("ports", ())]
    rising += [each.row for source in sources for each in pending.of(world, source) if each.action == "link-up"]
    is_sure = port.host not in world.state.history.forgetful
    return is_link_down(port) and is_sure and all(row[0] != port.port for row in rising)


def volume_kind(world: World, volume: str) -> volume_kinds.Kind:
    """Returns whether the volume is for a `single` VM or is `multi`-attach, or else `unknown`.

    A silent host's disks do not count, since it may have let go of the volume, which may then have been retyped.
    """
    key = world.claims.names.own("volumes", (volume,))
    served = [claim.row for claim in world.claims.current("volumes", key)]
    attached = [claim.row for claim in world.claims.current("attachments", key) if claim.source.reachable]
    word = world.state.operator.volume_kinds.get(key[0])
    return volume_kinds.kind(served, attached, world.backup.find("volumes", key), word)


def blind_to_guests(world: World) -> list[str]:
    """Returns the hosts that have a VM whose attachments they cannot all see."""
    return sorted(host for host, tables in world.topology.unsure_guests.by_owner.items() if "attachments" in tables)


def of_volume(world: World, volume: str, vm: str) -> Iterator[Holder]:
    """Yields whatever may hold the volume, other than this VM."""
    key, topology = world.claims.names.own("volumes", (volume,)), world.topology
    others = [claim for claim in world.claims.find("attachments", key) if claim.row.vm != vm]
    for host in unsure.hosts_resting_on(world, key[0]):
        yield Holder(f"a disk of a VM on {host} rests on volume {volume}")
    if volume_kind(world, volume) == "multi":
        return
    for claim in others:
        other, host = claim.row.vm, claim.source.host
        if may_be_between_hosts(world, other):
            yield Holder(f"VM {other} may be on its way to another host, with volume {volume}")
        if not claim.ending and volume_kinds.is_base(claim.row):  # A write spoils the disk of a stopped VM as well.
            yield Holder(f"a disk of VM {other} on {host} rests on volume {volume}")
        elif not claim.ending:
            state = activity(world, claim, other)
            yield Holder(f"VM {other} on {host} has volume {volume}, and {state or 'is stopped'}", not state)
    for export in (claim.row for claim in world.claims.current("exports", key)):
        if export.client != export.host and not any(map(topology.agent, topology.hosts_named(export.client))):
            yield Holder(f"volume {volume} is served to {export.client}, which has no agent")
    if holder := left_out.holder(world, world.backup.find("volumes", key)):
        yield Holder(f"the backup holds volume {volume} for {holder}, which may have no agent")
    if any(each.request.vm != vm for each in world.reserved.volumes.get(volume, ())):
        yield Holder(f"volume {volume} is being given to another VM")
    for each in pending.creates(world, "attachments"):
        if each.vm != vm and each.row[0] in world.claims.names.all(volume):
            yield Holder(may_yet_be_made(each.vm))
    for host in blind_to_guests(world):
        yield Holder(f"{host} cannot see whether one of its VMs has volume {volume}")


def may_yet_be_made(vm: str) -> str:
    return f"an earlier request may yet create VM {vm}, unless you `abandon` that"


def may_be_kin(world: World, subnet: Subnet, name: str) -> bool:
    """Returns whether what is promised in the subnet of this name is promised here too.

    A lost history may have added that.
    """
    if name == subnet.name or not world.topology.subnet(name) or name in world.spaces.mates(subnet):
        return True
    return any(each.name == name for each in world.spaces.neighbours(subnet))


def of_address(world: World, address: IpRow, vm: str) -> Iterator[Holder]:
    """Yields whatever may hold the address, other than this VM. `address` is the row that gives it to this VM."""
    ip, listed, subnet = address.ip, _listed(world, address), unbinding.subnet_of(world, address)
    bindings = [claim for claim in world.claims.current("ips", address[:2]) if claim.role == "binding"]
    for claim in unbinding.mentions(world, address) + bindings:
        if _is_rival(address, claim.row, listed):
            yield from _by_report(world, claim, address, vm)
    for port in world.claims.current("ports", (address.port,)):  # The port itself may have gone to another VM.
        if port.row.vm not in ("", vm):
            yield from _through(world, port, ip, vm)
    for row in listed:
        for port in _hiding_for(world, row.port) if _is_rival(address, row, listed) else ():
            yield from _through(world, port, ip, vm)
    if (holder := left_out.holder(world, listed)) and not is_shared(address, listed):
        yield Holder(f"the backup holds {ip} for {holder}, which may have no agent")
    for name in world.reserved.subnets.get(ip, ()):
        if may_be_kin(world, subnet, name) and any(
            each.request.vm != vm for each in world.reserved.addresses[name, ip]
        ):
            yield Holder(f"its address {ip} is being given to another VM")
    for each in pending.creates(world, "ips"):
        if each.vm != vm and each.row[1] == ip:
            yield Holder(may_yet_be_made(each.vm))


def _listed(world: World, address: IpRow) -> list[IpRow]:
    """The backup's rows of it, under any subnet's id."""
    subnet, spaces = unbinding.subnet_of(world, address), world.spaces
    others = (row for name in spaces.namers(subnet, address.ip) for row in world.backup.find("ips", (name, address.ip)))
    near = [row for row in others if spaces.may_share(subnet, row.subnet, [], [row])]
    return world.backup.find("ips", address[:2]) + near


def _is_pair(row: IpRow) -> bool:
    """Its port may send from it, as each member of a failover group may from their virtual address."""
    return attribute(row, "seen") == "flows"


def _is_rival(own: IpRow, other: IpRow, listed: list[IpRow]) -> bool:
    are_shared = (is_shared(own, listed) and is_shared(other, listed)) or (_is_pair(own) and _is_pair(other))
    return not (are_shared or (own.port and own.port == other.port))


def _by_report(world: World, claim: Claim[IpRow], own: IpRow, vm: str) -> Iterator[Holder]:
    row, is_record = claim.row, claim.role == "binding"
    ports = world.claims.find("ports", (row.port,)) or _with_mac(world, cards.named(row.attributes))
    ports = [*ports, *(each for port in ports[-1:] for each in unseen.under_other_ids(world, port))]
    for port in ports:
        if not is_record or _hides_addresses(world, port):
            yield from _through(world, port, row.ip, vm, has_it=not claim.ending or _hides_addresses(world, port))
    if not (ports or claim.ending or is_record or _is_pair(own) or attribute(row, "role") in _DHCP_ROLES):
        yield Holder(f"{claim.source.host} reports its address {row.ip} as taken")


def _with_mac(world: World, mac: str) -> list[Claim[PortRow]]:
    found = world.macs.find("ports", hash_keys([(mac,), (mac.upper(),)])).rows.tolist() if mac else []
    return world.claims.at("ports", sorted(found))


def _hides_addresses(world: World, port: Claim[PortRow]) -> bool:
    doubts = (table for row in world.state.map.unsure_vms.get(port.row.vm, ()) for table in unsure_of(row))
    return unseen.hides_addresses(port.row) or not {"ports", "ips"}.isdisjoint(doubts)


def _hiding_for(world: World, listed_port: str) -> list[Claim[PortRow]]:
    """The cards that may have the addresses of this port of the backup unseen. If none has its id, any of its VM's."""
    ports = world.claims.find("ports", (listed_port,))
    if all(port.ending for port in ports):
        ports = [
            port for vm in sorted(traces.owners(world, listed_port)) for port in world.claims.children_of("ports", vm)
        ]
    return [port for port in ports if _hides_addresses(world, port)]


def _through(world: World, port: Claim[PortRow], ip: str, vm: str, *, has_it: bool = True) -> Iterator[Holder]:
    name, other = port.row.port, port.row.vm
    if other == vm:
        return
    if traces.travels(world, "vms" if other else "ports", other or name).in_the_air():
        who = f"VM {other}" if other else f"port {name}"
        yield Holder(f"{who} may be on its way to another host, with its address {ip}")
    if has_it and not port.ending:
        is_idle = stays_down(world, port.row) or not activity(world, port, other)
        yield Holder(
            f"port {name} on {port.source.host} {'has' if is_idle else 'may be using'} its address {ip}", is_idle
        )


def unseen_addresses(world: World, port: PortRow) -> list[IpRow]:
    """Returns the addresses that this card may have although its host does not show them: by the backup, history, or
    another host."""
    claims = world.claims
    if not any(_hides_addresses(world, each) for each in claims.current("ports", (port.port,))):
        return []
    unmatched = [row.port for row in world.backup.children("ports", port.vm) if not claims.current("ports", row[:1])]
    rows = [row for name in (port.port, *unmatched) for row in world.backup.children("ips", name)]
    leases = world.macs.find("ips", hash_keys([(port.mac.lower(),)])).rows.tolist() if port.mac else []
    told = claims.claimed_or_held_for(port.port) + claims.bindings_to(port.port) + claims.at("ips", sorted(leases))
    return rows + [claim.row for claim in told]
