"""Bindings, exports and reserved addresses that nothing running holds any more."""

from collections.abc import Callable, Iterator
from functools import cache, partial

import numpy as np
from numpy.typing import NDArray

from rollcall.model.rows import ExportRow, IpRow
from rollcall.model.tables import Row
from rollcall.replica.columns.column import Numbers, view
from rollcall.replica.columns.hashing import BLANK, hash_keys, hash_texts
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.facts.rows.claim import Claim, last_mention
from rollcall.replica.facts.rows.reported import BINDING, CURRENT
from rollcall.replica.queries import census
from rollcall.replica.queries.lookups import Lookups
from rollcall.replica.rules.addresses import unbinding, unplaced, unseen
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.grants.grounds import Promised, is_open_to_all
from rollcall.replica.rules.grants.holders import blind_to_guests
from rollcall.replica.rules.moves import stopped, traced, traces
from rollcall.replica.rules.verdicts import left_out, unsure, verdicts
from rollcall.replica.rules.world import World

_FEW_HOLDERS = 20


def _records(world: World, addresses: census.Census) -> tuple[Numbers, NDArray[np.bool_]]:
    """Among reserved addresses: the current records, and for each address whether it has one."""
    rows = addresses.claim[addresses.label == census.RESERVED]
    recorded = rows >= 0
    recorded[recorded] = view(world.claims.status["ips"])[rows[recorded]] == CURRENT
    return rows[recorded], recorded


def releasable(world: World, addresses: census.Census) -> int:
    lasting = {*world.spaces.gateway_keys(), *unplaced.unplaced_keys(world), *traced.find(world).kept}
    lasting.update(unplaced.shadowed_keys(world), left_out.addresses(world))
    keys = addresses.only(addresses.label == census.RESERVED).hashes(world, (0, 1))[~_records(world, addresses)[1]]
    return int(np.count_nonzero(~(within(keys, hash_keys(list(lasting))) | unseen.are_still_kept(world, keys))))


def bindings(world: World, addresses: census.Census) -> list[Claim[IpRow]]:
    """Those to a port that no longer exists. A reservation, or a binding to a live port, is somebody's intent."""
    claims, rows, promised = world.claims, _records(world, addresses)[0], Promised(world)
    rows = rows[(view(claims.role)[rows] == BINDING) & (view(claims.parent["ips"])[rows] != np.uint64(BLANK))]
    with world.spaces.unchanging():
        return [
            binding
            for binding in claims.at("ips", _to_absent_ports(world, rows).tolist())
            if binding.source.reachable
            and not (
                promised.binding(binding.row) or _is_held(world, binding) or world.spaces.is_gateway(binding.row[:2])
            )
        ]


def _is_held(world: World, binding: Claim[IpRow]) -> bool:
    """As a virtual IP is, with no port, under this subnet's id or another."""
    return unbinding.must_stay(world, binding.row)


def _to_absent_ports(world: World, bindings: Numbers) -> Numbers:
    """A port that nothing else names has no entry in the census. One of those is judged for all."""
    if not len(bindings):
        return bindings
    found, ports = census.take(world, "ports"), view(world.claims.parent["ips"])[bindings]
    keys = found.hashes(world, 0)
    absent = within(ports, keys[found.label == census.ABSENT])
    troubled = world.troubles.found["ports"].hashes()
    if len(unnamed := np.flatnonzero(~within(ports, np.append(keys, troubled)))):
        port = world.claims.columns.row("ips", int(bindings[unnamed[0]]))[2]
        absent[unnamed] = verdicts.judge(world, "ports", (port,)).state == "absent"
    return bindings[absent]


def exports(rows: Lookups) -> list[Claim[ExportRow]]:
    """Those to a client that has answered a roll call since, without the volume attached."""
    world, by_volume = rows.world, dict[str, list[Claim]]()
    by_client, by_all = cache(partial(_answered, world)), cache(partial(_all_answered, world))

    def answered(export: Claim[ExportRow], after: int = 0) -> bool:
        return by_all(after) if is_open_to_all(world, export.row) else by_client(export.row.client, after)

    absent = cache(lambda: set(census.take(world, "attachments", census.ABSENT).hashes(world, (0, 1)).tolist()))
    promised = Promised(world)
    for export in world.claims.unused_exports():
        if export.source.reachable and answered(export) and not promised.volume(export.row.volume):
            by_volume.setdefault(export.row.volume, []).append(export)
    for table in ("attachments", "volumes"):
        rows.fetch(table, ((volume,) for volume in by_volume))
    found, travelling = [], {*traced.find(world).vms, *(vm for (vm,) in world.troubles.flying["vms"])}
    for volume, unused in by_volume.items():
        if _is_at_rest(rows, volume, travelling, absent):
            attachments = rows.find("attachments", (volume,))
            users = {claim.source.host for claim in attachments if not claim.ending}
            since = last_mention(attachments)
            for export in unused:
                clients = users if is_open_to_all(world, export.row) else world.topology.hosts_named(export.row.client)
                if users.isdisjoint(clients) and answered(export, since):
                    found.append(export)
    return found


def _answered(world: World, client: str, after: int = 0) -> bool:
    """Whether it is a fenced hypervisor that sees all its attachments, and has answered a call after this log position.
    What a retired one had is written off."""
    topology, hosts = world.topology, world.topology.hosts_named(client)
    if not hosts:
        return client in topology.map.retired
    if any(topology.hosts[host].kind != "hypervisor" for host in hosts):
        return False
    sure = not any("attachments" in topology.unsure_guests[host] for host in hosts)
    windows = world.cover.hosts(hosts, table="attachments")
    return sure and windows.whole(after) and not windows.unfenced


def _all_answered(world: World, after: int) -> bool:
    windows = absences.anywhere(world, "attachments")
    return windows.whole(after) and not (windows.unfenced or blind_to_guests(world))


def _is_at_rest(rows: Lookups, volume: str, travelling: set[str], absent: Callable[[], set[int]]) -> bool:
    """Whether nothing that had the volume may yet turn up with it."""
    world, attachments = rows.world, rows.find("attachments", (volume,))
    if follows_clients(rows, volume) or unsure.hosts_resting_on(world, volume):
        return False
    (volume,) = world.claims.names.own("volumes", (volume,))
    if any((volume, claim.row.vm) in world.troubles.found["attachments"] for claim in attachments):
        return False
    holders = {row[:2] for row in [claim.row for claim in attachments] + world.backup.find("attachments", (volume,))}
    if any(vm in travelling or stopped.has_not_run_since(world, vm) for _, vm in holders):
        return False
    attached = {claim.row[:2]: claim for claim in attachments if not claim.ending}
    if not all(claim.source.reachable and not claim.source.legacy for claim in attached.values()):
        return False
    former = holders - attached.keys()
    if len(former) > _FEW_HOLDERS:  # Judging each would go through the rows of all.
        former = {key for key in former if hash_texts(key) not in absent()}
    return not any(verdicts.judge(world, "attachments", key).waiting_for for key in former)


def nowhere(world: World) -> Iterator[str]:
    """The VMs that only their traces keep from being absent."""
    hypervisors = absences.anywhere(world, "vms")
    if hypervisors.whole() and not hypervisors.unfenced:
        for vm in traced.find(world).vms:
            if hypervisors.whole(last_mention(world.claims.find("vms", (vm,)))):
                yield vm


def removable_traces(rows: Lookups) -> Iterator[tuple[Claim, str]]:
    """Each once, with its VM. An export that a latecomer uses is not among them."""
    world, seen, volumes = rows.world, set[Row](), set[str]()

    def once(volume: str, _: object) -> list[Claim[ExportRow]]:
        found = [] if volume in volumes else traces.unexplained_exports(world, volume)
        volumes.add(volume)
        return found

    def is_removable(trace: Claim) -> bool:
        if promised.binding(trace.row) if trace.role == "binding" else promised.volume(trace.row.volume):
            return False
        if trace.role == "binding":
            return not (blind or _is_held(world, trace) or unsure.unseen_users(world, "ips", trace.row))
        return not (follows_clients(rows, trace.row.volume) or unsure.unseen_users(world, "exports", trace.row))

    blind, promised = unsure.blind_to(world, "ports"), Promised(world)
    for vm in nowhere(world):
        for trace in traces.of(world, vm, once):
            if trace.source.reachable and is_removable(trace) and not trace.ending and trace.row not in seen:
                seen.add(trace.row)
                yield trace, vm


def follows_clients(rows: Lookups, volume: str) -> bool:
    """Its exports are only a list of who has it open, so none can be removed."""
    return any(verdicts.shows_open_clients_only(claim.row) for claim in rows.current("volumes", (volume,)))
