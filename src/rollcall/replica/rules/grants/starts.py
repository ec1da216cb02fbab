"""When a stopped VM may be started: no other copy runs, and no other VM uses its volumes or its addresses.

The agent that starts it sees only its own machine, so every hypervisor must say so. One that is attested as off runs
nothing, but whatever it last reported still counts.
"""

from collections.abc import Iterator

from rollcall.model.actions import is_link_down, subject
from rollcall.model.made_up import attribute
from rollcall.model.rows import AttachmentRow, IpRow, VmRow
from rollcall.model.tables import Row, Tables
from rollcall.replica.facts.fleet import pending
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.rules.conflicts.troubles import is_shared, power_of
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.cover.cover import Windows, join
from rollcall.replica.rules.grants import proofs
from rollcall.replica.rules.moves import traces
from rollcall.replica.rules.verdicts import left_out
from rollcall.replica.rules.world import World


def _written(rows: Tables) -> list[AttachmentRow]:
    attached = map(AttachmentRow._make, rows.get("attachments", ()))
    return [row for row in attached if not (attribute(row, "readonly") == "true" or _is_base(row))]


def _is_base(attachment: AttachmentRow) -> bool:
    return "backing-store" in attribute(attachment, "features")


def _connected(rows: Tables) -> list[IpRow]:
    """The addresses that the start puts into use."""
    down = {port[0] for port in rows.get("ports", ()) if is_link_down(port)}
    return [address for address in map(IpRow._make, rows.get("ips", ())) if address.port not in down]


def at_stake(world: World, rows: Tables) -> set[str]:
    """The names that two starts under way may not share."""
    volumes = (name for row in _written(rows) for name in world.claims.names.all(row.volume))
    return {*volumes, *(address.ip for address in _connected(rows)), *(row[0] for row in rows.get("vms", ()))}


def windows(world: World, rows: Tables) -> Windows:
    """Who must answer first."""
    volumes = [row.volume for row in _written(rows)]
    tables = ["vms", *["attachments"] * bool(volumes), *["ips"] * bool(_connected(rows))]
    fleet = join(world.cover.anywhere("hypervisor", table=table) for table in tables)
    nodes = {claim.source.host for volume in volumes for claim in world.claims.current("volumes", (volume,))}
    return join([fleet._replace(attested=()), world.cover.hosts(sorted(nodes), table="hosts")._replace(unfenced=())])


def starting_a_rival(world: World, rows: Tables) -> str:
    """A host that has another start in hand. Its outcome will show."""
    names = at_stake(world, rows)
    for source in world.state.fleet.sources.values():
        if any(task.order.action == "start" and names & at_stake(world, task.order.rows) for task in source.tasks):
            return source.host
    return ""


def objection(world: World, rows: Tables) -> str:
    """`rows` are those of the copy that is to start."""
    return next(_objections(world, rows), "")


def _objections(world: World, rows: Tables) -> Iterator[str]:
    for vm in map(VmRow._make, rows.get("vms", ())):
        for copy in world.claims.current("vms", (vm.vm,)):
            if len(world.topology.sources[copy.source.host]) > 1:
                yield f"two machines report as {copy.source.host}"
            if copy.source.host != vm.host and (state := _activity(world, copy, vm.vm)):
                yield f"its copy on {copy.source.host} {state}"
        if _may_be_between_hosts(world, vm.vm):
            yield "a copy of it may be on its way to another host"
        if vm.vm in world.state.requests.jobs:
            yield "a provision of it is under way"
        if "attachments" in attribute(vm, "unsure").split():
            yield f"{vm.host} cannot see which volumes it has"
        for attachment in _written(rows):
            yield from _other_writers(world, vm, attachment.volume)
        subnets = _on_their_networks(world, {address.subnet for address in _connected(rows)})
        for address in _connected(rows):
            yield from _other_users(world, vm, address, subnets[address.subnet])
    yield from _uncertain_starts(world, rows)
    if hosts := absences.anywhere(world, "vms").unfenced:
        yield f"an old management daemon on {hosts[0]} may be about to start a copy"


def _activity(world: World, claim: Claim, vm: str) -> str:
    """Of this VM on the claim's host. Empty only if it is known to be stopped."""
    if not claim.source.reachable:
        return "may be running, since that host does not answer"
    powers = {power_of(copy) for copy in world.claims.current("vms", (vm,)) if copy.source is claim.source}
    return "" if powers == {"stopped"} else f"is {min(powers - {'stopped'}, default='') or 'in an unknown state'}"


def _may_be_between_hosts(world: World, vm: str) -> bool:
    return bool(traces.travels(world, "vms", vm).in_the_air())


def _other_writers(world: World, vm: VmRow, volume: str) -> Iterator[str]:
    if proofs.volume_kind(world, volume) == "multi":
        return
    key, topology = world.claims.names.own("volumes", (volume,)), world.topology
    for claim in world.claims.find("attachments", key):
        other, host = claim.row.vm, claim.source.host
        if _may_be_between_hosts(world, other):
            yield f"VM {other} may be on its way to another host, with volume {volume}"
        if not claim.ending and (other, host) != (vm.vm, vm.host) and (state := _activity(world, claim, other)):
            yield f"VM {other} on {host} has volume {volume}, and {state}"
    for export in world.claims.current("exports", key):
        if export.row.client != export.row.host and not any(
            map(topology.agent, topology.hosts_named(export.row.client))
        ):
            yield f"volume {volume} is served to {export.row.client}, which has no agent"
    if holder := left_out.holder(world, world.backup.find("volumes", key)):
        yield f"the backup holds volume {volume} for {holder}, which may have no agent"
    if world.reserved.volumes.get(volume):
        yield f"volume {volume} is being given to another VM"
    if blind := sorted(host for host, tables in topology.unsure_guests.by_owner.items() if "attachments" in tables):
        yield f"{blind[0]} cannot see whether one of its VMs has volume {volume}"


def _on_their_networks(world: World, names: set[str]) -> dict[str, list[str]]:
    """For each subnet, itself and those under whose ids a row that has ended may name the same address."""
    networks = {
        each.name: each.row.network for each in map(world.topology.subnet, world.topology.subnet_names()) if each
    }
    return {
        name: sorted(
            {name, *(other for other, network in networks.items() if network and network == networks.get(name))}
        )
        for name in names
    }


def _other_users(world: World, vm: VmRow, address: IpRow, subnets: list[str]) -> Iterator[str]:
    listed = world.backup.find("ips", address[:2])
    found = [claim for subnet in subnets for claim in world.claims.find("ips", (subnet, address.ip))]
    for claim in found + world.spaces.elsewhere(address[:2]):
        if claim.role != "claim" or (is_shared(claim.row, listed) and is_shared(address, listed)):
            continue
        for port in (port for port in world.claims.find("ports", (claim.row.port,)) if port.row.vm != vm.vm):
            if port.row.vm and _may_be_between_hosts(world, port.row.vm):
                yield f"VM {port.row.vm} may be on its way to another host, with its address {address.ip}"
            if not (claim.ending or port.ending or is_link_down(port.row)) and _activity(world, port, port.row.vm):
                yield f"port {port.row.port} on {port.source.host} may be using its address {address.ip}"


def _uncertain_starts(world: World, rows: Tables) -> Iterator[str]:
    names, own = at_stake(world, rows), {row[:2] for row in rows.get("vms", ())}
    for each in pending.creates(world):
        if each.row[1 if each.table == "ips" else 0] in names:
            yield f"an earlier request may yet create VM {each.vm}, unless you `abandon` that"
    for source in (source for source in world.state.fleet.sources.values() if source.pending):
        for action, _, vm in pending.of(world, source):
            if action == "start" and vm[:2] not in own and names & at_stake(world, _as_it_is_now(world, source, vm)):
                yield f"an earlier plan may yet start VM {vm[0]} on {source.host}"


def _as_it_is_now(world: World, source: Source, vm: Row) -> Tables:
    def find(table: str, column: int, value: str) -> list[Row]:
        found = world.claims.children_of(table, value) if column else world.claims.find(table, (value,))
        return [claim.row for claim in found if claim.source is source and not claim.ending]

    return subject("start", {"vms": [vm]}, find)
