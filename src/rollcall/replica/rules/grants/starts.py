"""When a stopped VM may be started: no other copy runs, and no other VM uses its volumes or its addresses.

The agent that starts it sees only its own machine, so every hypervisor must say so. One that is attested as off runs
nothing, but whatever it last reported still counts.
"""

from collections.abc import Iterator

from rollcall.model.actions import subject
from rollcall.model.made_up import attribute
from rollcall.model.rows import AttachmentRow, IpRow, PortRow, VmRow
from rollcall.model.tables import Row, Tables
from rollcall.replica.facts.fleet import pending
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.rules.addresses import unbinding
from rollcall.replica.rules.conflicts import volume_kinds
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.cover.cover import Windows, join
from rollcall.replica.rules.grants import forgotten, holders, records
from rollcall.replica.rules.world import World


def _written(rows: Tables) -> list[AttachmentRow]:
    attached = map(AttachmentRow._make, rows.get("attachments", ()))
    return list(filter(volume_kinds.writes, attached))


def _connected(world: World, rows: Tables) -> list[IpRow]:
    """The addresses that the start may put into use."""
    down = {port[0] for port in rows.get("ports", ()) if holders.stays_down(world, PortRow._make(port))}
    up = [PortRow._make(port) for port in rows.get("ports", ()) if port[0] not in down]
    shown = [address for address in map(IpRow._make, rows.get("ips", ())) if address.port not in down]
    return shown + [address for port in up for address in holders.unseen_addresses(world, port)]


def at_stake(world: World, rows: Tables) -> set[str]:
    """Returns the VM, volumes and addresses of this start, which no other start under way may share."""
    volumes = (name for row in _written(rows) for name in world.claims.names.all(row.volume))
    return {*volumes, *(address.ip for address in _connected(world, rows)), *(row[0] for row in rows.get("vms", ()))}


def windows(world: World, rows: Tables) -> Windows:
    """Returns the windows of all who must answer before this start."""
    volumes = [row.volume for row in _written(rows)]
    tables = ["vms", *["attachments"] * bool(volumes), *["ports", "ips"] * bool(_connected(world, rows))]
    fleet, nodes = [world.cover.anywhere("hypervisor", table=table) for table in tables], set[str]()
    for key in (world.claims.names.own("volumes", (volume,)) for volume in volumes):
        served = [claim.source.host for claim in world.claims.current("volumes", key)]
        nodes.update(served or absences.unheard_holders(world, "volumes", world.backup.find("volumes", key)))
        fleet += [] if served else [absences.anywhere(world, "volumes")]
    named = world.cover.hosts(sorted(nodes), table="hosts")
    return join([join(fleet)._replace(attested=()), named._replace(unfenced=())])


def starting_a_rival(world: World, rows: Tables) -> str:
    """Returns a host that has in hand another start with the same things at stake, or an empty text.

    Its outcome will show.
    """
    names = at_stake(world, rows)
    for source in world.state.fleet.sources.values():
        starting = (pending.renamed(world, task.order.rows) for task in source.tasks if task.order.action == "start")
        if any(names & at_stake(world, each) for each in starting):
            return source.host
    return ""


def objection(world: World, rows: Tables) -> str:
    """Returns why the VM may not be started, or an empty text. `rows` are those of the copy that is to start."""
    return next(_objections(world, rows), "")


def _objections(world: World, rows: Tables) -> Iterator[str]:
    for vm in map(VmRow._make, rows.get("vms", ())):
        yield from _to_the_vm(world, vm)
        for volume, *_ in rows.get("attachments", ()):
            if action := records.against_volume(world, volume, vm.host, ("unexport",)):
                yield f"{records.objection(action)}, unless you `abandon` that"
        others = [holders.of_volume(world, row.volume, vm.vm) for row in _written(rows)]
        others += [holders.of_address(world, address, vm.vm) for address in _connected(world, rows)]
        yield from (holder.why for found in others for holder in found if not holder.is_idle)
    for address in _connected(world, rows) if pending.on_records(world, "ips") else ():
        if action := records.against_address(world, unbinding.subnet_of(world, address), address.ip, address.port):
            yield f"{records.objection(action)}, unless you `abandon` that"
    yield from _uncertain_starts(world, rows)
    if world.state.history.forgetful:
        yield from _forgotten_steps(world, rows)
    if hosts := absences.anywhere(world, "vms").unfenced:
        yield f"an old management daemon on {hosts[0]} may be about to start a copy"


def _to_the_vm(world: World, vm: VmRow) -> Iterator[str]:
    copies = world.claims.current("vms", (vm.vm,))
    has_twin = sum(copy.source.host == vm.host for copy in copies) > 1
    for copy in copies:
        if len(world.topology.sources[copy.source.host]) > 1:
            yield f"two machines report as {copy.source.host}"
        if (copy.source.host != vm.host or has_twin) and (state := holders.activity(world, copy, vm.vm)):
            yield f"its copy on {copy.source.host} {state}"
    if holders.may_be_between_hosts(world, vm.vm):
        yield "a copy of it may be on its way to another host"
    if vm.vm in world.state.requests.jobs:
        yield "a provision of it is under way"
    if any(each.vm == vm.vm for each in pending.creates(world, "vms")):
        yield holders.may_yet_be_made(vm.vm)
    if "attachments" in attribute(vm, "unsure").split():
        yield f"{vm.host} cannot see which volumes it has"
    if attribute(vm, "saved") == "true":
        yield (
            "it is suspended, and would resume its saved memory over disks that may have been written since. "
            f"On {vm.host}, drop that memory with `virsh managedsave-remove`, or resume it by hand"
        )


def _uncertain_starts(world: World, rows: Tables) -> Iterator[str]:
    names, own = at_stake(world, rows), {row[:2] for row in rows.get("vms", ())}
    for source in (source for source in world.state.fleet.sources.values() if source.pending):
        for action, _, vm in pending.of(world, source):
            if action == "start" and vm[:2] not in own and names & at_stake(world, _as_it_is_now(world, source, vm)):
                yield f"an earlier plan may yet start VM {vm[0]} on {source.host}"


def _forgotten_steps(world: World, rows: Tables) -> Iterator[str]:
    names, own = at_stake(world, rows), {row[:2] for row in rows.get("vms", ())}
    for host in sorted(world.state.history.forgetful):
        for source in world.topology.sources.get(host, ()):
            for vm in sorted(world.claims.rows_of(source).get("vms", ())):
                if vm[:2] not in own and (shared := names & at_stake(world, _as_it_is_now(world, source, vm))):
                    yield forgotten.objection(host, f"put {min(shared)} into use there")


def _as_it_is_now(world: World, source: Source, vm: Row) -> Tables:
    def find(table: str, column: int, value: str) -> list[Row]:
        found = world.claims.children_of(table, value) if column else world.claims.find(table, (value,))
        return [claim.row for claim in found if claim.source is source and not claim.ending]

    return subject("start", {"vms": [vm]}, find)
