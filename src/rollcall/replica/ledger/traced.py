"""For a census or a release: all that traces, open flights and unheard witnesses keep from being absent."""

from collections.abc import Iterator, Set
from dataclasses import dataclass
from weakref import WeakKeyDictionary

import numpy as np

from rollcall.model.tables import Key
from rollcall.replica.ledger import suspects, traces, tracker
from rollcall.replica.ledger.chains import Flags, within
from rollcall.replica.ledger.column import Hashes, Numbers, view
from rollcall.replica.ledger.columns import PARENT_COLUMN, Columns
from rollcall.replica.ledger.hashing import hash_texts
from rollcall.replica.ledger.world import World

_TABLES = ("vms", "ports", "ips", "attachments")


@dataclass(slots=True)
class Traced:
    vms: list[str]
    subnets: set[str]  # Where an address of theirs, or of a VM in flight, is on no host.
    held: dict[str, Hashes]  # By table: the keys of all those VMs, and of all that they had. See `Tracker`.
    awaited: dict[str, Hashes]  # The same for VMs whose witnesses have yet to answer,
    kept: set[Key]  # and their addresses.

    def holds(self, table: str, keys: Hashes) -> Flags:
        return within(keys, self.held.get(table, keys[:0]))

    def awaits(self, table: str, keys: Hashes) -> Flags:
        return within(keys, self.awaited.get(table, keys[:0]))


_known: WeakKeyDictionary[World, tuple[int, Traced]] = WeakKeyDictionary()


def find(world: World) -> Traced:
    if world not in _known or _known[world][0] != world.state.index:
        _known[world] = world.state.index, _search(world)
    return _known[world][1]


def addresses(world: World, subnets: Set[str]) -> Iterator[Key]:
    """All that they hold in these subnets and no host has, among others. Flights are left to `troubles`."""
    yield from find(world).kept
    for vm in tracker.up_to_date(world).with_addresses_in(subnets):
        yield from traces.belongings(world, vm)["ips"]


def _search(world: World) -> Traced:
    if not world.state.reports_count:
        return Traced([], set(), {}, {}, set())
    found = tracker.up_to_date(world)
    held, awaited = _of_the_backup(world, suspects.hashed([*found.plain])), {}
    flying = (vm for (vm,) in world.troubles.flying["vms"])
    had = [traces.belongings(world, vm) for vm in (*found.vms - found.plain, *found.unwitnessed, *flying)]
    unseen = _unwitnessed(world) | _left_lately(world)
    waiting = [traces.belongings(world, vm) for vm in unseen if traces.witnesses_of(world, vm)]
    for table in _TABLES:
        ours, awaited[table] = (
            np.array([hash_texts(key) for each in those for key in each[table]], np.uint64) for those in (had, waiting)
        )
        held[table] = np.append(held[table], ours)
    kept = {key for each in waiting for key in each["ips"]}
    return Traced(sorted(found.vms), set(found.subnets), held, awaited, kept)


def _children(world: World, side: Columns, table: str, parents: Hashes) -> Numbers:
    return suspects.children(world, side, table, parents).rows


def _ids(side: Columns, table: str, rows: Numbers) -> set[str]:
    return set(side.values(table, PARENT_COLUMN[table], rows)[0])


def _of_the_backup(world: World, vms: Hashes) -> dict[str, Hashes]:
    claims, listed = world.claims.columns, world.backup.columns
    ports = view(listed.keys["ports"])[_children(world, listed, "ports", vms)]
    attachments = listed.hashes("attachments", (0, 1), _children(world, listed, "attachments", vms))
    addresses = view(listed.keys["ips"])[_children(world, listed, "ips", ports)]
    bound = view(claims.keys["ips"])[suspects.bindings(world, ports).rows]
    return {"vms": vms, "ports": ports, "attachments": attachments, "ips": np.append(addresses, bound)}


def _left_lately(world: World) -> set[str]:
    """The VMs that left a host, other than by deletion, after some witness last answered."""
    heard, endings = traces.heard_until(world), world.claims.notes.endings["vms"]
    numbers = [n for n, ending in endings.items() if ending.log_index >= heard and traces.is_in_doubt(ending)]
    return {claim.row[0] for claim in world.claims.at("vms", numbers)}


def _unwitnessed(world: World) -> set[str]:
    """The VMs on no host that may have had a volume or an address of a host that has never answered."""
    if not (unheard := traces.unheard_witnesses(world)):
        return set()
    claims, listed, found = world.claims.columns, world.backup.columns, set[str]()
    subnets = filter(None, map(world.topology.subnet, world.topology.subnet_names()))
    bound = suspects.hashed([subnet.name for subnet in subnets if subnet.registrar in unheard])
    storage = any(traces.may_store(world, host) for host in unheard)
    sources = (source for host in unheard for source in world.topology.sources.get(host, ()))
    theirs = [world.claims.numbers_of("volumes", source) for source in sources if storage and source.last_report]
    ended = np.array(list(world.claims.notes.endings["volumes"]), np.int64)
    doubtful = view(claims.keys["volumes"])[np.concatenate([ended, *theirs])]
    vms = np.append(
        view(listed.keys["vms"])[suspects.unreported(world)], view(claims.keys["vms"])[suspects.departed(world)]
    )
    for side in (claims, listed):
        attachments = _children(world, side, "attachments", vms if storage else vms[:0])
        volumes = view(side.keys["attachments"])[attachments]
        unseen = (claims.index["volumes"].newest(volumes) < 0) | within(volumes, doubtful)
        found |= _ids(side, "attachments", attachments[unseen])
        ports = _children(world, side, "ports", vms if len(bound) else vms[:0])
        keys = view(side.keys["ports"])[ports]
        for source in (claims, listed):
            addresses = _children(world, source, "ips", keys)
            addresses = addresses[within(source.hashes("ips", 0, addresses), bound)]
            found |= _ids(side, "ports", ports[within(keys, source.hashes("ips", 2, addresses))])
    return found
