"""Finding the VMs that may have a trace, without a Python call for each VM that was merely deleted.

`traces` has the rule. It is asked about every suspect but the plain ones, which only the backup names.
"""

from collections.abc import Callable
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.columns.hashing import hash_text
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.rows.chains import Flags, Layer, distinct, under, within
from rollcall.replica.facts.rows.reported import BINDING, CURRENT, ENDED
from rollcall.replica.rules.moves import stopped, traces
from rollcall.replica.rules.moves.departures import NO_CAUSE
from rollcall.replica.rules.world import World

ALL = slice(None)


class Suspects(NamedTuple):
    plain: dict[str, set[str]]  # They have a trace. With each, the subnets where an address of its is on no host.
    others: list[str]


def children(world: World, side: Columns, table: str, parents: Hashes) -> Layer:
    index = world.backup.by_parent(table) if side is world.backup.columns else world.claims.children[table]
    return under(index, parents)


def _only(layer: Layer, wanted: Flags) -> Layer:
    return Layer(layer.at[wanted], layer.rows[wanted])


def _current(world: World, table: str, layer: Layer) -> Layer:
    return _only(layer, view(world.claims.status[table])[layer.rows] == CURRENT)


def bindings(world: World, ports: Hashes) -> Layer:
    found = _current(world, "ips", children(world, world.claims.columns, "ips", ports))
    return _only(found, view(world.claims.role)[found.rows] == BINDING)


def unexplained(world: World, volumes: Hashes) -> Hashes:
    """Returns those of the volumes that have an export for which `traces.is_unexplained` holds.

    The unused ones to a client that goes by its own name are all alike.
    """
    claims, columns, volumes = world.claims, world.claims.columns, distinct(volumes)
    exports = _current(world, "exports", under(columns.index["exports"], volumes)).rows
    used = _current(world, "attachments", under(columns.index["attachments"], volumes)).rows
    exports = exports[~within(columns.hashes("exports", (0, 2), exports), columns.hashes("attachments", (0, 2), used))]
    clients, places = columns.values("exports", 2, exports)
    examples = np.zeros(len(clients), np.int64)
    examples[places] = exports
    alone = np.array([client not in world.topology.hosts for client in clients], np.bool_)[places]
    found = _are_unexplained(world, examples, lambda _: set())[places]
    found[alone] = _are_unexplained(world, exports[alone], cache(partial(traces.attached_on, world)))
    return np.asarray(view(claims.columns.keys["exports"])[exports[found]])


def _are_unexplained(world: World, exports: Numbers, users: Callable[[str], set[str]]) -> Flags:
    found = world.claims.at("exports", exports.tolist())
    return np.array([traces.is_unexplained(world, export, users(export.row.volume)) for export in found], np.bool_)


def attached(world: World, volumes: Hashes) -> Hashes:
    """Returns those of the volumes that some VM has now. It may be a latecomer."""
    columns = world.claims.columns
    used = _current(world, "attachments", under(columns.index["attachments"], distinct(volumes))).rows
    return np.asarray(view(columns.keys["attachments"])[used])


def _with_traces(world: World, side: Columns, vms: Hashes) -> tuple[Flags, Flags]:
    """By the ports and attachments on this side: which have a trace if they lack a cause, and which may have one."""
    sure, doubtful = np.zeros((2, len(vms)), np.bool_)
    owners, rows = children(world, side, "ports", vms)
    ports = view(side.keys["ports"])[rows]
    bound = bindings(world, ports).at
    reported = world.claims.columns.index["ports"].newest(ports[bound]) >= 0
    sure[owners[bound[~reported]]] = doubtful[owners[bound[reported]]] = True
    owners, rows = children(world, side, "attachments", vms)
    volumes = view(side.keys["attachments"])[rows]
    odd = within(volumes, np.fromiter(world.claims.names.hashes, np.uint64))
    odd |= within(volumes, hashed([key[0] for key in world.state.moves.own_exports]))
    sure[owners[within(volumes, unexplained(world, volumes[~odd]))]] = doubtful[owners[odd]] = True
    doubtful[owners[within(volumes, attached(world, volumes))]] = True
    return sure, doubtful


def unreported(world: World, stretch: slice = ALL) -> Numbers:
    """Returns the rows of the backup's VMs that no agent has mentioned, or only with no port, unless it puts them on a
    host that is still to answer."""
    listed, claims = world.backup.columns, world.claims
    vms = view(listed.keys["vms"])[stretch]
    rows = np.flatnonzero((claims.columns.index["vms"].newest(vms) < 0) | (claims.children["ports"].newest(vms) < 0))
    rows += stretch.start or 0
    hosts, places = listed.values("vms", 1, rows)
    retired = world.state.map.retired
    return rows[np.array([host in retired or traces.has_left(world, host) for host in hosts], np.bool_)[places]]


def vanished_lately(world: World) -> set[str]:
    """Returns the VMs that left a host with no cause after some trace holder last answered."""
    numbers = [number for number, ending in traces.unheard_ends(world) if ending.why in NO_CAUSE]
    return {claim.row.vm for claim in world.claims.at("vms", numbers)}


def departed(world: World, stretch: slice = ALL) -> Numbers:
    """Returns the newest row of each VM, if it is not current, and the rows that ended with no cause beside a current
    one."""
    index, status = world.claims.columns.index["vms"], view(world.claims.status["vms"])
    rows = np.flatnonzero(status[stretch] != CURRENT) + (stretch.start or 0)
    newest = index.newest(view(index.keys)[rows])
    copied = rows[(status[newest] == CURRENT) & (status[rows] == ENDED)]
    endings = map(world.claims.notes.endings["vms"].__getitem__, copied.tolist())
    return np.append(rows[newest == rows], copied[np.array([end.why in NO_CAUSE for end in endings], np.bool_)])


def _names(side: Columns, rows: Numbers) -> list[str]:
    return [vm for (vm,) in side.rows("vms", rows, 1)]


def among_departed(world: World, stretch: slice) -> Suspects:
    """Returns the suspects in this stretch of the agents' rows of VMs."""
    claims, rows = world.claims.columns, departed(world, stretch)
    vms = view(claims.keys["vms"])[rows]
    found = (flags for side in (claims, world.backup.columns) for flags in _with_traces(world, side, vms))
    return Suspects({}, _names(claims, rows[np.any([*found], axis=0)]))


def among_unreported(world: World, stretch: slice) -> Suspects:
    """Returns the suspects in this stretch of the backup's VMs."""
    state, listed, rows = world.state, world.backup.columns, unreported(world, stretch)
    vms = view(listed.keys["vms"])[rows]
    sure, doubtful = _with_traces(world, listed, vms)
    for table in ("ports", "attachments"):  # What is reported of a VM takes the place of what the backup gives it.
        known = world.claims.children[table].newest(vms) >= 0
        sure[known], doubtful[known] = False, True
    odd = world.claims.columns.index["vms"].newest(vms) >= 0
    if state.map.retired:  # What was written off with a host has only some kinds of trace.
        odd |= within(listed.hashes("vms", 1, rows), hashed([*state.map.retired]))
    odd |= within(vms, stopped.vms(world))
    doubtful |= sure & odd
    sure &= ~odd
    names = _names(listed, rows[sure])
    told = [vm for vm in names if vm in state.operator.abandoned]
    names = sorted({*names} - {*told})
    return Suspects(_subnets(world, names), told + _names(listed, rows[doubtful & ~sure]))


def hashed(vms: list[str]) -> Hashes:
    return np.fromiter(map(hash_text, vms), np.uint64, len(vms))


def _subnets(world: World, plain: list[str]) -> dict[str, set[str]]:
    claims, listed, found = world.claims, world.backup.columns, {vm: set[str]() for vm in plain}
    owners, rows = children(world, listed, "ports", hashed(plain))
    ports = view(listed.keys["ports"])[rows]
    for side, (at, addresses) in (
        (claims.columns, bindings(world, ports)),
        (listed, children(world, listed, "ips", ports)),
    ):
        holders = _current(world, "ips", under(claims.columns.index["ips"], view(side.keys["ips"])[addresses]))
        unclaimed = np.ones(len(at), np.bool_)
        unclaimed[holders.at[view(claims.role)[holders.rows] < BINDING]] = False
        subnets, places = side.values("ips", 0, addresses[unclaimed])
        for owner, place in {*zip(owners[at[unclaimed]].tolist(), places.tolist(), strict=True)}:
            found[plain[owner]].add(subnets[place])
    return found
