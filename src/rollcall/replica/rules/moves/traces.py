"""Gone needs a cause, or no trace.

A VM that nobody saw deleted may be between two hosts for as long as a registrar binds an address to its port, or a
storage node serves its volume to a host that has not attached it (or see `latecomers`).
It and all that it had then stay unknown.
A registrar or storage node that has not answered since the VM left may have such a trace, so the VM waits for it.
"""

from collections.abc import Callable, Collection, Iterator, Sequence

from rollcall.model.rows import AttachmentRow, ExportRow, VmRow
from rollcall.model.tables import Key, Row, row_key
from rollcall.replica.columns.shelves import PARENT_COLUMN
from rollcall.replica.facts.fleet.retirements import has_reported
from rollcall.replica.facts.fleet.state import TRACES
from rollcall.replica.facts.rows.claim import Claim, last_mention
from rollcall.replica.facts.rows.state import Ending
from rollcall.replica.rules.addresses import unseen
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.cover.cables import UNLISTED
from rollcall.replica.rules.moves import latecomers, stopped
from rollcall.replica.rules.moves.departures import Leaving, Travels, went_along
from rollcall.replica.rules.world import World

_NO_VMS = ("switch", "storage")


def holder(world: World, table: str, key: Key, rows: list[Claim], backup: Sequence[Row]) -> str:
    """Returns the VM that may yet turn up with this unclaimed resource, or that it is, or an empty text."""
    suspects = (vm for vm in _users(world, table, key, rows, backup) if of(world, vm) or _goes_along(world, table, vm))
    return next((vm for vm in suspects if key in belongings(world, vm)[table]), "")


def _goes_along(world: World, table: str, vm: str) -> bool:
    return table != "vms" and is_flying(world, vm)


def _users(world: World, table: str, key: Key, rows: list[Claim], backup: Sequence[Row]) -> list[str]:
    if table == "vms":
        return [key[0]] if rows or backup else []
    if table not in PARENT_COLUMN:
        return []
    named = [claim.row for claim in rows if claim.role != "binding" or not claim.ending] + list(backup)
    parents = {row[PARENT_COLUMN[table]] for row in named} - {""}
    return sorted({vm for port in parents for vm in owners(world, port)} if table == "ips" else parents)


def unheard_trace_holders(world: World) -> set[str]:
    """Returns the hosts that could have a trace, and have never answered or are unsure of their rows."""
    windows = world.cover.kinds("", *_NO_VMS)
    silent = {host for host in windows.unheard + windows.attested if not absences.has_answered(world, host)}
    return silent | _unsure(world)


def _unsure(world: World) -> set[str]:
    """Trace holders that may hold more traces than they report. None of their answers counts."""
    hosts, hidden = world.topology.hosts, {"switch": {"ips", TRACES}, "storage": {"volumes", "attachments", TRACES}}
    return {host for host, tables in world.topology.unsure.items() if set(tables) & hidden.get(hosts[host].kind, set())}


def _is_unlisted(world: World) -> bool:
    """With neither backup nor roster, there may be a storage node that nothing names."""
    return not (world.state.operator.roster or world.state.map.backup_hosts)


def heard_until(world: World) -> int:
    """Returns the last call that every possible trace holder has answered, or 0 if one is unsure or may be unknown."""
    if _unsure(world) or _is_unlisted(world):
        return 0
    windows = world.cover.kinds("", *_NO_VMS)
    return min([windows.round, *(last_call(world, host) for host in windows.missing + windows.attested)])


def unheard_ends(world: World) -> Iterator[tuple[int, Ending]]:
    """Yields the VMs' rows, by number, that ended or ceased to be held after some trace holder last answered."""
    heard, endings = heard_until(world), world.claims.notes.endings["vms"]
    return ((number, end) for number, end in endings.items() if (end.held or end.log_index) >= heard)


def last_call(world: World, host: str) -> int:
    """Returns the last roll call that any source of this host has answered, or 0."""
    return max((source.round for source in world.topology.sources.get(host, ())), default=0)


def is_in_doubt(ending: Ending) -> bool:
    """Returns whether a VM whose row ended so may live on."""
    return ending.why not in ("deleted", "changed", "retired")


def awaited(world: World, table: str, key: Key, rows: list[Claim], backup: Sequence[Row]) -> tuple[str, ...]:
    """Returns the hosts that may have a trace of this unclaimed resource's VM, and have not answered since it left."""
    heard = world.cover.kinds("", *_NO_VMS).whole(world.state.fleet.removed_index) and not _unsure(world)
    for vm in () if heard and not _is_unlisted(world) else _users(world, table, key, rows, backup):
        if (hosts := holders_to_ask(world, vm)) and key in belongings(world, vm)[table]:
            return hosts
    return ()


def holders_to_ask(world: World, vm: str) -> tuple[str, ...]:
    """Returns the VM's registrars and storage nodes that have answered no call since it left, if nobody saw it deleted.

    An earlier report may be older than the binding or the export.
    """
    if not _left_with_no_cause(world, vm):
        return ()
    had, claims, windows = belongings(world, vm), world.claims, world.cover.kinds("", *_NO_VMS)
    left = last_mention([c for c in claims.find("vms", (vm,)) if c.ending and is_in_doubt(c.ending)])
    hosts = {subnet.registrar for name, _ in had["ips"] if (subnet := world.topology.subnet(name))}
    if left and not all(world.topology.subnet(name) for name, _ in had["ips"]):  # Any switch may be its registrar.
        hosts.update(name for name, host in world.topology.hosts.items() if host.kind == "switch")
    for volume, _ in had["attachments"]:
        hosts.update([claim.source.host for claim in claims.current("volumes", (volume,))] or _storage(world, left))
    unsure = hosts & _unsure(world)
    if left and _is_unlisted(world) and not all(claims.current("volumes", key[:1]) for key in had["attachments"]):
        unsure.add(UNLISTED)
    if not left:
        hosts.intersection_update(windows.unheard + windows.attested)
    return tuple(sorted(unsure | {host for host in hosts if not _has_answered(world, host, left)}))


def _has_answered(world: World, host: str, after: int) -> bool:
    """A registrar that is also a hypervisor is awaited as that."""
    known = world.topology.hosts.get(host)
    excused = not known or known.kind == "hypervisor" or host in world.topology.map.retired
    return excused or last_call(world, host) > after


def _storage(world: World, after: int) -> Collection[str]:
    """The nodes that may not have answered since. A volume that none reports may have moved to any of them."""
    windows = world.cover.kinds("", "storage")
    heard = (not after or windows.round > after) and not _unsure(world)
    return [h for h in (windows.missing + windows.attested if heard else world.topology.hosts) if may_store(world, h)]


def may_store(world: World, host: str) -> bool:
    """Returns whether the host may be a storage node.

    An agent that has connected, and that nothing describes, may be a storage node's.
    """
    known = world.topology.hosts.get(host)
    return bool(known and (known.kind == "storage" or (not known.kind and host in world.topology.sources)))


def describe(world: World, vm: str) -> str:
    if is_flying(world, vm):
        return f"VM {vm} has left a host, and may be on its way to another"
    if not _left_with_no_cause(world, vm):
        return f"a volume of VM {vm} is exported to a host where it was never seen to arrive, so it may be on its way"
    return f"nobody saw VM {vm} deleted, and it still has a binding or an export, so it may be between hosts"


def travels(world: World, table: str, name: str) -> Travels:
    return Travels(world.state, world.claims, table, name, world.claims.find(table, (name,)))


def is_flying(world: World, vm: str) -> bool:
    """Returns whether the VM is in the air: it is held, or was never seen after a migration."""
    return (vm,) in world.troubles_of("vms", (vm,)).flying["vms"]


def owners(world: World, port: str) -> set[str]:
    """Returns every VM that a report or the backup has given this port to."""
    rows = [claim.row for claim in world.claims.find("ports", (port,))] + world.backup.find("ports", (port,))
    return {row.vm for row in rows if row.vm}


def of(world: World, vm: str, exports: Callable[[str, Leaving], list[Claim]] | None = None) -> list[Claim]:
    """Returns the bindings and exports that keep a VM from being absent. `exports` may remember `exports_for`."""
    if not (left := _left_with_no_cause(world, vm)):
        return []
    claims, had = world.claims, _devices(world, vm)
    ports = [port for (port,) in had["ports"] if not claims.current("ports", (port,))]
    found: list[Claim] = [binding for port in ports for binding in claims.bindings_to(port, searched_until(world))]
    for volume, _ in had["attachments"]:
        found += exports(volume, left) if exports else exports_for(world, volume, left)
    return found


def searched_until(world: World) -> int:
    """Returns the last call that the hypervisors have answered.

    A binding that ended later is still a trace, since its VM may have arrived just before, on a host that has yet to
    say so.
    """
    return max(world.proofs.of("vms").round, world.cover.kinds("", "hypervisor").round)


def awaiting_exports(world: World, volume: str, left: Leaving) -> list[Claim[ExportRow]]:
    """Returns the volume's exports that no attachment explains, or only a latecomer's."""
    return unexplained_exports(world, volume) + latecomers.exports(world, volume, left)


def exports_for(world: World, volume: str, left: Leaving) -> list[Claim[ExportRow]]:
    """Returns the volume's exports that may await a VM which left at this moment."""
    return [export for export in awaiting_exports(world, volume, left) if not is_made_later(world, export, left)]


def is_made_later(world: World, export: Claim[ExportRow], left: Leaving) -> bool:
    """Returns whether the store made the export for another VM, which was asked for only after this one had left."""
    return left.told < world.state.moves.own_exports.get((export.row.volume, export.row.client), 0)


def explaining(world: World, volume: str) -> set[int]:
    """Returns the numbers of the attachments without which one of the volume's former VMs could have a trace."""
    rows = [claim.row for claim in world.claims.find("attachments", (volume,)) if claim.ending]
    vms = {row.vm for row in rows + world.backup.find("attachments", (volume,))}
    moments = {left for vm in vms if (left := _left_with_no_cause(world, vm))}
    return {claim.number for left in moments for claim in latecomers.needed(world, volume, left)}


def unexplained_exports(world: World, volume: str) -> list[Claim[ExportRow]]:
    exports = world.claims.current("exports", (volume,))
    users = attached_on(world, volume) if exports else set()
    return [export for export in exports if is_unexplained(world, export, users)]


def is_unexplained(world: World, export: Claim[ExportRow], users: set[str] | None = None) -> bool:
    """Returns whether the export may await a VM: its client could hold one, and reports no attachment of the volume."""
    (volume,), client = world.claims.names.own("volumes", export.row[:1]), export.row.client
    hosts = world.topology.hosts_named(client)
    if not hosts:  # It is retired, and what it held is written off. That is not so of a VM that it had seen leave.
        ends = {c.ending.why for c in world.claims.find("attachments", (volume,)) if c.ending and c.row.host == client}
        return "" in ends and "retired" not in ends
    if all(world.topology.hosts[host].kind in _NO_VMS for host in hosts):
        return False
    return (attached_on(world, volume) if users is None else users).isdisjoint(hosts)


def attached_on(world: World, volume: str) -> set[str]:
    return {claim.row.host for claim in world.claims.current("attachments", (volume,))}


def has_left(world: World, host: str) -> bool:
    """Returns whether an unreported VM is known not to be on the host that the backup names, even if that is silent or
    retired now."""
    if host in world.state.map.retired:
        return has_reported(world, host)
    return not host or any(source.reachable or source.round for source in world.topology.sources.get(host, ()))


def _left_with_no_cause(world: World, vm: str) -> Leaving | None:
    """If a host has it, that may be a forgotten copy. This matters only to what the copy lacks."""
    rows = world.claims.find("vms", (vm,))
    holders = [claim.source.host for claim in rows if not claim.ending]
    if not holders and stopped.has_not_run_since(world, vm):
        return None
    if vm in world.state.moves.traced or any(claim.ending and claim.ending.why != "changed" for claim in rows):
        left = _in_common(travels(world, "vms", vm).vanished())
    else:
        left = Leaving() if _left_unseen(world, vm, rows, holders) else None
    return left if left and not is_flying(world, vm) and (not holders or _lacks_any(world, vm)) else None


def _in_common(ends: list[Leaving]) -> Leaving | None:
    if len(ends) < 2:
        return ends[0] if ends else None
    return Leaving(min(end.after for end in ends), max(end.told for end in ends))


def _left_unseen(world: World, vm: str, rows: list[Claim[VmRow]], holders: list[str]) -> bool:
    """What a silent host may hold is unknown for that reason, and what a retired one held is written off."""
    if vm in world.state.operator.abandoned or (rows and not holders):
        return False
    if holders and any(world.claims.children_of(table, vm) for table in ("ports", "attachments")):
        return False  # What is reported of it has taken the place of what the backup gives it.
    return any(row.host not in holders and has_left(world, row.host) for row in world.backup.find("vms", (vm,)))


def _lacks_any(world: World, vm: str) -> bool:
    had = belongings(world, vm)
    return not all(_is_claimed(world, table, key) for table in PARENT_COLUMN for key in had[table])


def _is_claimed(world: World, table: str, key: Key) -> bool:
    """An address may be bound under one subnet's id, and claimed under that of another which overlaps it."""
    rows = world.claims.current(table, key) + (world.spaces.rivals(key) if table == "ips" else [])
    return any(claim.role == "claim" for claim in rows)


def _devices(world: World, vm: str) -> dict[str, list[Key]]:
    """The ports and attachments that it left with. If none was ever reported, those that the backup gives it."""
    reported = {table: world.claims.children_of(table, vm) for table in ("ports", "attachments")}
    if not any(reported.values()):
        return {table: [row_key(table, row) for row in world.backup.children(table, vm)] for table in reported}
    return {table: _keys(world, vm, table, rows) for table, rows in reported.items()}


def _keys(world: World, vm: str, table: str, rows: list[Claim]) -> list[Key]:
    def departures(_: Claim[AttachmentRow]) -> list[Leaving]:
        return (own := travels(world, "vms", vm)).in_the_air() + own.vanished()

    by_key: dict[Key, list[Claim]] = {}
    for claim in rows:
        by_key.setdefault(row_key(table, claim.row), []).append(claim)
    return [key for key, own in by_key.items() if went_along(own, departures)]


def belongings(world: World, vm: str) -> dict[str, list[Key]]:
    """Returns, by table, the keys of the VM, its ports and attachments, and every address that is bound to one of those
    ports or was on it."""
    had, claims, addresses = _devices(world, vm), world.claims, []
    for (port,) in had["ports"]:
        reported = claims.children_of("ips", port)
        is_whole = reported and not any(unseen.hides_addresses(claim.row) for claim in claims.find("ports", (port,)))
        listed = [] if is_whole else world.backup.children("ips", port)
        addresses += _keys(world, vm, "ips", reported + claims.held_for(port)) + [row[:2] for row in listed]
        addresses += [binding.row[:2] for binding in claims.bindings_to(port)]
    return had | {"ips": addresses, "vms": [(vm,)]}
