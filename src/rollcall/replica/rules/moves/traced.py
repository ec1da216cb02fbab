"""For a census or a release: all that traces, open flights and unheard trace holders keep from being absent."""

from collections.abc import Iterator, Set
from dataclasses import dataclass
from weakref import WeakKeyDictionary

import numpy as np

from rollcall.model.tables import Key
from rollcall.replica.columns.column import Hashes, view
from rollcall.replica.columns.hashing import hash_texts
from rollcall.replica.facts.rows.chains import Flags, within
from rollcall.replica.rules.moves import suspects, traces, tracker, unheard
from rollcall.replica.rules.moves.unheard import child_rows
from rollcall.replica.rules.world import World

_TABLES = ("vms", "ports", "ips", "attachments")


@dataclass(slots=True)
class Traced:
    vms: list[str]
    subnets: set[str]  # Where an address of theirs, or of a VM in flight, is on no host.
    held: dict[str, Hashes]  # By table: the keys of all those VMs, and of all that they had. See `Tracker`.
    awaited: dict[str, Hashes]  # The same for VMs whose trace holders have yet to answer,
    kept: set[Key]  # and their addresses.

    def holds(self, table: str, keys: Hashes) -> Flags:
        return within(keys, self.held.get(table, keys[:0]))

    def awaits(self, table: str, keys: Hashes) -> Flags:
        return within(keys, self.awaited.get(table, keys[:0]))


_known: WeakKeyDictionary[World, tuple[int, Traced]] = WeakKeyDictionary()


def find(world: World) -> Traced:
    """Returns all that traces hold at this log position. It is worked out once for each."""
    if world not in _known or _known[world][0] != world.state.index:
        _known[world] = world.state.index, _search(world)
    return _known[world][1]


def addresses(world: World, subnets: Set[str]) -> Iterator[Key]:
    """Yields the addresses that traced VMs hold in these subnets and no host has, and perhaps others.

    Flights are left to `troubles`.
    """
    yield from find(world).kept
    for vm in tracker.up_to_date(world).with_addresses_in(subnets):
        yield from traces.belongings(world, vm)["ips"]


def _search(world: World) -> Traced:
    if not world.state.reports_count:
        return Traced([], set(), {}, {}, set())
    found = tracker.up_to_date(world)
    held, awaited = _of_the_backup(world, suspects.hashed([*found.plain])), {}
    flying = (vm for (vm,) in world.troubles.flying["vms"])
    had = [traces.belongings(world, vm) for vm in (*found.vms - found.plain, *found.awaiting, *flying)]
    unseen = unheard.vms(world) | _left_lately(world)
    waiting = [traces.belongings(world, vm) for vm in unseen if traces.holders_to_ask(world, vm)]
    for table in _TABLES:
        ours, awaited[table] = (
            np.array([hash_texts(key) for each in those for key in each[table]], np.uint64) for those in (had, waiting)
        )
        held[table] = np.append(held[table], ours)
    kept = {key for each in waiting for key in each["ips"]}
    return Traced(sorted(found.vms), set(found.subnets), held, awaited, kept)


def _of_the_backup(world: World, vms: Hashes) -> dict[str, Hashes]:
    claims, listed = world.claims.columns, world.backup.columns
    ports = view(listed.keys["ports"])[child_rows(world, listed, "ports", vms)]
    attachments = listed.hashes("attachments", (0, 1), child_rows(world, listed, "attachments", vms))
    addresses = view(listed.keys["ips"])[child_rows(world, listed, "ips", ports)]
    bound = view(claims.keys["ips"])[suspects.bindings(world, ports).rows]
    return {"vms": vms, "ports": ports, "attachments": attachments, "ips": np.append(addresses, bound)}


def _left_lately(world: World) -> set[str]:
    """The VMs that left a host, other than by deletion, after some trace holder last answered."""
    numbers = [number for number, ending in traces.unheard_ends(world) if traces.is_in_doubt(ending)]
    return {claim.row.vm for claim in world.claims.at("vms", numbers)}
