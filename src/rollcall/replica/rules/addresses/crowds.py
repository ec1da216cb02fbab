"""The subnets that may share a network with another only because one of the two states none, in groups of one range.

A subnet that nobody describes may have any range. The groups follow what changes: a subnet is *stirred* by whatever
could move it to another group, and only those that are stirred are looked at again, when somebody next asks. So an
answer is the same as that of a replica which has never been asked before.
"""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator

import numpy as np

from rollcall.model.made_up import made_up_columns
from rollcall.replica.columns.column import Numbers, view
from rollcall.replica.columns.hashing import BLANK
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.backup.rows import Backup
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.fleet.topology import Topology
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import BINDING, WITNESS
from rollcall.replica.rules.addresses import crossings

Extent = tuple[range, ...]
Networks = Callable[[str, int], tuple[str, ...]]  # Those that a subnet's ports and rows show, for one IP version.
Crowd = tuple[Hashable, Extent, set[str]]  # Its key, its range and its subnets.


def _true_versions(columns: Columns, rows: Numbers) -> set[tuple[str, int]]:
    """Returns the subnets and IP versions of these addresses. An id that a host made up stands for a network, and not
    for a subnet that may be anywhere, so those rows do not count."""
    texts, places = columns.values("ips", columns.matrix("ips").shape[1] - 1, rows)
    rows = rows[np.array(["subnet" not in made_up_columns((text,)) for text in texts], np.bool_)[places]]
    names, subnets = columns.values("ips", 0, rows)
    return {(names[number], version) for number, version in crossings.versions(columns, rows, subnets)}


class _Groups:
    """Names, each in any number of groups."""

    def __init__(self) -> None:
        self.members = defaultdict[Hashable, set[str]](set)
        self._keys: dict[str, list[Hashable]] = {}

    def __getitem__(self, key: Hashable) -> set[str]:
        return self.members.get(key) or set()

    def move(self, name: str, keys: list[Hashable]) -> None:
        for key in self._keys.pop(name, ()):
            self.members[key].discard(name)
            if not self.members[key]:
                del self.members[key]
        for key in keys:
            self.members[key].add(name)
        if keys:
            self._keys[name] = keys


class Crowds:
    """For one backup and one numbering of the rows. `loose` has the subnets that state no network."""

    def __init__(self, topology: Topology, claims: Claims, backup: Backup, loose: set[str], networks: Networks) -> None:
        self._topology, self._claims, self._backup = topology, claims, backup
        self._loose, self._networks = loose, networks
        self._stirred: set[str] = set()
        self._undescribed = _Groups()  # By IP version, and whether a port shows a network.
        self._listed: set[tuple[str, int]] | None = None  # The subnets and IP versions of the backup's addresses.
        self._reported: set[tuple[str, int]] = set()  # Likewise of any row that an agent has had, as far as looked at:
        self._screened = claims.length("ips")  # these rows,
        self._watched = bytearray()  # in the subnets whose numbers are marked here.
        self._described = _Groups()  # By range, and the loose ones also by range and network. "": none shows.
        self._ranges = ranges.Extents[Extent]({})
        self._unranged: set[str] | None = None  # Described ones that were stirred. None: all.

    def stir(self, names: Iterable[str]) -> None:
        """Notes that these may have become loose or ceased to be, or that an address or port of theirs has changed."""
        self._stirred.update(names)

    def stir_rows(self, rows: Numbers) -> None:
        """Stirs the subnets of these addresses."""
        self._stir_for_versions(rows)
        self.stir(self._loose.intersection(crossings.subnets_of(self._claims, rows)))

    def of(self, subnet: Subnet) -> Iterator[Crowd]:
        """Yields the groups that may be on this subnet's network."""
        self._follow()
        version = ranges.version(subnet.row.cidr)
        whole, anywhere = (ranges.WHOLE[version],), self._undescribed[version, False]
        yield ("anywhere", version), whole, anywhere
        if self._topology.catalogue.all_state_a_network():
            return
        self._follow_ranges()
        ours = (subnet.row.network,) if subnet.row.network else self._networks(subnet.name, version)
        for extent in set(self._ranges.meeting(ranges.extent(subnet.row))):
            keys: list[Hashable] = [(extent, network) for network in ("", *ours)] if ours else [extent]
            yield from ((key, extent, self._described[key]) for key in keys)
        if not ours:
            yield version, whole, self._undescribed[version, True]

    def _follow(self) -> None:
        self._stirred |= self._topology.restated
        self._topology.restated.clear()
        self._regroup()  # First, since most bindings come with their subnet's description, and then need no look.
        self._screen()
        self._regroup()

    def _regroup(self) -> None:
        topology, stirred = self._topology, self._stirred
        if not stirred:
            return
        if self._unranged is not None:
            self._unranged |= stirred
        undescribed = {name for name in stirred & self._loose if not topology.subnet(name)}
        self._watch(undescribed)
        for name in stirred:
            self._undescribed.move(name, list(self._groups_of(name)) if name in undescribed else [])
        stirred.clear()

    def _screen(self) -> None:
        """Stirs the subnets to which new rows may have brought an IP version. A port's claim that does is `telling`."""
        claims, first, self._screened = self._claims, self._screened, self._claims.length("ips")
        if first < self._screened and True in self._watched:
            portless = view(claims.parent["ips"])[first:] == np.uint64(BLANK)
            self._stir_for_versions(first + np.flatnonzero(portless | (view(claims.role)[first:] == BINDING)))

    def _stir_for_versions(self, rows: Numbers) -> None:
        watched = np.append(np.frombuffer(self._watched, np.bool_), False)
        for name, version in self._note_versions(rows[watched.take(view(self._claims.subnet)[rows], mode="clip")]):
            if name not in self._undescribed[version, True] and name not in self._undescribed[version, False]:
                self._stirred.add(name)

    def _watch(self, undescribed: set[str]) -> None:
        """Marks those of the stirred that nobody describes, and looks at the rows that they already have."""
        numbers, watched, new = self._claims.notes.subnet_numbers, self._watched, []
        watched.extend(bytes(len(numbers) - len(watched)))
        for name in filter(numbers.__contains__, self._stirred):
            if name in undescribed and not watched[numbers[name]]:
                new.append(name)
            watched[numbers[name]] = name in undescribed
        self._note_versions(self._claims.addresses_in(new))

    def _note_versions(self, rows: Numbers) -> list[tuple[str, int]]:
        claims = self._claims
        pairs = crossings.versions(claims.columns, rows, view(claims.subnet)[rows])
        self._reported.update(found := [(claims.subnet_names[number], version) for number, version in pairs])
        return found

    def _groups_of(self, name: str) -> Iterator[Hashable]:
        for version in ranges.WHOLE:
            if (is_shown := bool(self._networks(name, version))) or self._has_version(name, version):
                yield version, is_shown

    def _has_version(self, name: str, version: int) -> bool:
        """Returns whether the backup, a current claim or a current binding has an address of this version in it."""
        claims, backup = self._claims, self._backup
        if self._listed is None:
            self._listed = _true_versions(backup.columns, backup.telling)
        if (name, version) in self._listed or (name, version) not in self._reported:
            return (name, version) in self._listed
        rows = crossings.rows_in(claims, [name])
        return (name, version) in _true_versions(claims.columns, rows[view(claims.role)[rows] != WITNESS])

    def _follow_ranges(self) -> None:
        for name in self._topology.subnet_names() if self._unranged is None else self._unranged:
            keys: list[Hashable] = []
            if subnet := self._topology.subnet(name):
                keys.append(extent := tuple(ranges.extent(subnet.row)))
                self._ranges.add(extent, list(extent))  # One that no subnet has any more only leads to empty groups.
                if not subnet.row.network:
                    keys += [(extent, on) for on in self._networks(name, ranges.version(subnet.row.cidr)) or ("",)]
            self._described.move(name, keys)
        self._unranged = set()
