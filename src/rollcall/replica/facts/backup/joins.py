"""Which of the backup's ids stands for one that a source made up.

Only what is certain is joined: a VM by its domain's UUID, a port by its VM and MAC, a volume by its path, and a subnet
by its network and range, each if exactly one fits. The operator's word comes first. Of reports, only the subnets
play a part. It does not matter which side came first: a row gets the same ids whenever it is told.

Where the backup lacks a VM or a card, its reservation gives the port's id, and the VM's name and project.
"""

import re
import weakref
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import cached_property, lru_cache, partial
from urllib.parse import unquote

import numpy as np

from rollcall.model.ids import mac_for, subnet_id
from rollcall.model.made_up import (
    CARD,
    FILE,
    ID_COLUMNS,
    MADE_UP,
    MAX_RAM,
    UNNAMED_DISKS,
    as_requested,
    as_sold,
    attribute,
    card_id,
    digits,
    made_up_columns,
    renamed,
    reported_id,
    sure_of_disks,
)
from rollcall.model.rows import SubnetRow, VmRow, VolumeRow
from rollcall.model.tables import ANY_SUBNET, COLUMNS, Row, gathered, unpack_attributes
from rollcall.replica.columns.column import Hashes
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.fleet.described import Described
from rollcall.replica.facts.requests.state import Given

Matches = dict[str, dict[str, str]]  # By column and made-up id: the backup's id, or "" if it has none.
_UUID_COLUMNS = re.compile(r"(vm|domain|libvirt)?[ _-]?uuid|reported_vm", re.IGNORECASE)
PATH_COLUMNS = re.compile(r"path|(attribute_)?source", re.IGNORECASE)  # An export has a `source` of its own.
_HEX = re.compile("[0-9a-f]{32}")
_ALL = slice(None)
_RECENT = 4096  # Ids. A report names each several times.


def domain_uuids(vm: Row) -> list[str]:
    """Returns what a row of the backup gives as its domain's UUID, in a column of its own."""
    return [digits(text) for text in _cells(vm, _UUID_COLUMNS)]


def paths_of(row: Row) -> list[str]:
    """Returns where a row of a volume or an attachment says that its data is."""
    return _cells(row, PATH_COLUMNS)


def is_uuid(text: str) -> bool:
    return bool(_HEX.fullmatch(digits(text)))


def _cells(row: Row, headers: re.Pattern[str]) -> list[str]:
    return [text for name, text in unpack_attributes(row[-1]).items() if headers.fullmatch(name)]


def _unique(pairs: Iterable[tuple[str, str]]) -> dict[str, str]:
    """By key, the one id that has it, or "" if several do."""
    found: dict[str, str] = {}
    for key, id in pairs:
        if found.setdefault(key, id) != id:
            found[key] = ""
    return found


class Joins:
    """For one backup, and the operator's matches and subnets. Each index is built when a row first needs it."""

    def __init__(
        self,
        backup: Columns,
        matches: Matches,
        given: dict[str, list[Given]],
        added: Iterable[SubnetRow],
        described: Described,
    ) -> None:
        self.backup, self._matches, self._given = backup, matches, given
        self._described = described
        self._added = {row.subnet: row for row in added}
        self._ids: dict[str, set[str]] = {}
        own = weakref.proxy(self)  # The store freezes its objects, so a cycle would keep a replaced backup for good.
        self.vm, self.port = lru_cache(_RECENT)(partial(Joins._vm, own)), lru_cache(_RECENT)(partial(Joins._port, own))

    def has(self, column: str, id: str) -> bool:
        """Returns whether the backup has a VM, port, subnet or volume with this id."""
        if column not in self._ids:
            self._ids[column] = set(self.backup.values(f"{column}s", 0)[0])
        return id in self._ids[column]

    def has_true(self, column: str, id: str) -> bool:
        """Returns whether the backup has this id as the cloud's own."""
        return self.has(column, id) and id not in self.made_up.get(column, ())

    @cached_property
    def made_up(self) -> dict[str, set[str]]:
        """Returns, by column, the ids that the backup has only because it is an export of agents' rows."""
        found = {}
        for column in ("vm", "port"):
            texts, places = self.backup.values(table := f"{column}s", len(COLUMNS[table]))
            marked = np.array([column in made_up_columns((text,)) for text in texts], np.bool_)[places]
            rows = self.backup.rows(table, np.flatnonzero(marked))
            found[column] = {row[0] for row in rows if reported_id(table, row, column) == row[0]}
        return found

    @cached_property
    def made_up_keys(self) -> dict[str, Hashes]:
        return {column: hash_keys(list(zip(ids))) for column, ids in self.made_up.items()}

    def is_matched(self, column: str, key: str) -> bool:
        """Returns whether the operator has had the last word on this made-up id."""
        id = self._matches.get(column, {}).get(key)
        return id is not None and (not id or self.has(column, id))

    def _vm(self, id: str) -> str:
        return self._joined("vm", id, id) or self._by_uuid.get(digits(id)) or id

    def _port(self, id: str, card: str = "") -> str:
        vm, _, mac = (card := card or id).rpartition("-")
        listed = self._joined("port", id, card) or self._by_card.get(f"{self.vm(vm)}-{mac}")
        return listed or self._reserved_port(vm, card) or id

    def _reserved_port(self, vm: str, card: str) -> str:
        ports = (port for each in self._given.get(vm, ()) for _, _, port in each.ports)
        return next((port for port in ports if card_id(vm, mac_for(port)) == card), "")

    def _requested(self, vm: Row) -> Row:
        given, *rivals = self._given[vm[0]]
        if rivals or not made_up_columns(vm) or self.has("vm", vm[0]):
            return vm
        said, lacking = {"name": given.name, "project": given.project}, blanks.lacking("vms", vm)
        values = {column: value for column, value in said.items() if value and column in lacking}
        return as_requested(vm, values) if values else vm

    def subnet(self, id: str, ip: str) -> str:
        """Returns the subnet to keep this address under, given the id that its host made up.

        An address that fits only other networks' ranges is on one that its host cannot name.
        """
        if id not in self._ranges and self.has("subnet", id):
            return id
        if not (found := {name for spans, name in self._ranges.get(id, ()) if ranges.holds(spans, ip)}):
            return self._described.other_subnet(id, ip) or (ANY_SUBNET if ranges.holds(self._all_ranges, ip) else id)
        return found.pop() if len(found) == 1 else id

    def shared_ids(self) -> set[str]:
        """Returns the subnets under which an address may be kept, if its network has several or an added one."""
        members = ({name for _, name in network} for network in self._ranges.values())
        shared = zip(self._ranges, members, strict=True)
        found = ({ANY_SUBNET, id, *names} for id, names in shared if len(names) > 1 or names & self._added.keys())
        return set[str]().union(*found)

    def _joined(self, column: str, id: str, key: str) -> str:
        """By the operator's word, or because the id was right after all. Empty if neither."""
        if self._matches and self.is_matched(column, key):
            return self._matches[column][key] or id
        return id if self.has_true(column, id) else ""

    def row(self, table: str, row: Row) -> Row:
        """Returns an agent's row under the backup's ids."""
        places, ids = ID_COLUMNS.get(table, {}), {}
        for column in made_up_columns(row):
            if column in places and (id := row[places[column]]) and (joined := self._id(column, id, row)) != id:
                ids[column] = joined
        if UNNAMED_DISKS in row[-1] and MADE_UP in row[-1] and "attachments" in attribute(row, "unsure").split():
            paths = gathered(unpack_attributes(row[-1]), UNNAMED_DISKS)
            row = sure_of_disks(row) if paths and all(self._by_path.get(unquote(path)) for path in paths) else row
        if table == "vms" and MAX_RAM in row[-1] and MADE_UP in row[-1]:
            sizes = (VmRow._make(old).ram_mb for old in self.backup.find("vms", (ids.get("vm", row[0]),)))
            row = as_sold(row, max(sizes, default=""))
        if ids:
            return renamed(table, row, ids)
        return self._requested(row) if table == "vms" and row[0] in self._given else row

    def _id(self, column: str, id: str, row: Row) -> str:
        if column == "port":
            return self.port(id, attribute(row, CARD))
        if column == "subnet":
            joined = self.subnet(id, row[COLUMNS["ips"].index("ip")])
            # What a host holds for no port is on the network of its device, whatever ranges others have.
            return joined if joined != ANY_SUBNET or row[COLUMNS["ips"].index("port")] else id
        if column == "volume":
            return id if self.has(column, id) else self._by_path.get(attribute(row, "source")) or id
        return self.vm(id)

    @cached_property
    def _by_uuid(self) -> dict[str, str]:
        def pairs() -> Iterator[tuple[str, str]]:
            for row in self.backup.rows("vms", _ALL):
                uuids = domain_uuids(row) or [digits(row[0])] * is_uuid(row[0])
                yield from ((uuid, row[0]) for uuid in uuids)

        return _unique(pairs())

    @cached_property
    def _by_card(self) -> dict[str, str]:
        ports = self.backup.rows("ports", _ALL, len(COLUMNS["ports"]))
        return _unique((card_id(vm, mac), port) for port, _, vm, _, mac in ports if vm and mac)

    def stored(self, row: VolumeRow) -> list[str]:
        """Returns the backup's ids that a node's volume may have. If the node gives no path, the volume's id may be
        one, or the last part of one that the backup puts on that node. Of several rows with one path, only that node's
        count if it has any."""
        paths = paths_of(row)
        found = next(filter(None, map(self._at_path.get, paths or [row.volume])), [])
        if not found and attribute(row, FILE):  # A shared folder may be mounted elsewhere than its node has it.
            found = [each for each in self.namesakes(row) if each[1] == row.host]
        elif not (found or paths):
            found = self._by_image.get((row.host, row.volume), [])
        return sorted({id for id, host in found if host in ("", row.host)} or {id for id, _ in found})

    def namesakes(self, row: VolumeRow) -> list[tuple[str, str]]:
        """Returns the backup's volumes, with their hosts, whose paths end as this one's does in its shared folder."""
        name = attribute(row, FILE)
        paths = self._by_last_part.get(name.rpartition("/")[2], ()) if name else ()
        return [each for path in paths if f"/{path}".endswith(f"/{name}") for each in self._at_path[path]]

    @cached_property
    def _by_last_part(self) -> dict[str, list[str]]:
        found = defaultdict(list)
        for path in self._at_path:
            found[path.rpartition("/")[2]].append(path)
        return dict(found)

    @cached_property
    def _at_path(self) -> dict[str, list[tuple[str, str]]]:
        """By path, each volume with its host, which is blank if the backup gives none."""
        hosts, found = {row[0]: row[1] for row in self.backup.rows("volumes", _ALL, 2)}, defaultdict(list)
        for volume, paths in self.paths.items():
            for path in paths:
                found[path].append((volume, hosts.get(volume, "")))
        return dict(found)

    @cached_property
    def sharing_a_path(self) -> set[str]:
        """Returns the volumes whose path another has too, where they may be on one host."""
        found = set[str]()
        for volumes in map(set, self._at_path.values() if self.backup.layout and self.has_paths else ()):
            hosts = Counter(host for _, host in volumes)
            found.update(id for id, host in volumes if len(volumes) > 1 and (hosts[host] > 1 or hosts[""]))
        return found

    @cached_property
    def _by_image(self) -> dict[tuple[str, str], list[tuple[str, str]]]:
        """Likewise, by the host and the path's last part."""
        found = defaultdict(list)
        for path, volumes in self._at_path.items():
            for volume, host in volumes:
                found[host, path.rpartition("/")[2]].append((volume, host))
        return dict(found)

    @cached_property
    def has_paths(self) -> bool:
        """Returns whether any volume of the backup may have a path.

        This reads each distinct set of attributes, and no row.
        """
        texts = (
            text for table in ("volumes", "attachments") for text in self.backup.values(table, len(COLUMNS[table]))[0]
        )
        return any(map(PATH_COLUMNS.search, texts))

    @cached_property
    def paths(self) -> dict[str, list[str]]:
        """Returns the paths of each volume of the backup that has any."""
        found = defaultdict(list)
        for row in (row for table in ("volumes", "attachments") for row in self.backup.rows(table, _ALL)):
            for path in paths_of(row):
                found[row[0]].append(path)
        return dict(found)

    @cached_property
    def with_paths(self) -> Hashes:
        return hash_keys(list(zip(self.paths)))

    @cached_property
    def _by_path(self) -> dict[str, str]:
        return _unique((path, volume) for volume, paths in self.paths.items() for path in paths)

    @cached_property
    def _ranges(self) -> dict[str, list[tuple[list[range], str]]]:
        """By the id that a hypervisor gives all of a network's addresses of one IP version."""
        found = defaultdict(list)
        listed = {row[0]: SubnetRow._make(row) for row in self.backup.rows("subnets", _ALL)}
        for row in (listed | self._added).values():
            if row.network and row.cidr:
                found[subnet_id(row.network, row.cidr)].append((ranges.extent(row), row.subnet))
        return dict(found)

    @cached_property
    def _all_ranges(self) -> list[range]:
        listed = (spans for network in self._ranges.values() for spans, name in network if name not in self._added)
        return ranges.united(span for spans in listed for span in spans)
