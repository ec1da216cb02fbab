"""Which hosts and subnets exist, and where. Agents' rows outrank the operator's, which outrank the backup's.

It never reads the columns. Rows reach it through `take`, `take_back`, `take_backup` and `replug`, and it owns all that
is derived from them here. `Roll`, `Cables` and `Claimants` follow it by the lists of changes that it leaves for them.
"""

import sys
from array import array
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import chain, filterfalse

from rollcall.model.doubts import ANYTHING, HIDES
from rollcall.model.ids import as_uuid
from rollcall.model.machine import REREADING, SERVER_ROLE, TUNNEL_ENDS, UNWITNESSED
from rollcall.model.made_up import FILES
from rollcall.model.rows import HostRow, LinkRow, SubnetRow, VmRow
from rollcall.model.tables import (
    ANY_NETWORK,
    KINDS,
    Key,
    Row,
    gathered,
    make_row,
    pack_attributes,
    row_fields,
    unpack_attributes,
)
from rollcall.replica.facts.backup.contradictions import safer_host, safer_subnet
from rollcall.replica.facts.bounded import remember
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.fleet.catalogue import Catalogue, Subnet, describe
from rollcall.replica.facts.fleet.host import Host, KnownFrom, take_first
from rollcall.replica.facts.fleet.names import Names, Pairs
from rollcall.replica.facts.fleet.state import TRACES, Map, Source
from rollcall.replica.facts.rows.summary import Summary, decode_subnets
from rollcall.replica.facts.state import State

KIND_CODES = {kind: number for number, kind in enumerate(("", *KINDS), 1)}  # 0: not expected.
_MOST_ALIKE, _MOST_ALIKE_BYTES = 10_000, 4096
LOCATED_AT_ONCE = 2500  # Hosts of the backup: about 15 ms.
_DOUBTS = "unsure", "needs_witness", UNWITNESSED, "bases", "unfiltered", "omits"  # Attributes of a host.


def unsure_of(row: Row) -> list[str]:
    """Returns the tables of which a host or a VM may have more than is reported. What is hidden hides its parts too."""
    named = unpack_attributes(row[-1]).get("unsure", "").split() if "unsure" in row[-1] else []
    return list(dict.fromkeys(chain(*(HIDES.get(word, ANYTHING) for word in named))))


def _doubts(row: HostRow | None) -> set[tuple[str, str]]:
    attributes = unpack_attributes(row.attributes) if row else {}
    return {(name, word) for name in _DOUBTS if name in attributes for word in gathered(attributes, name)}


def _has_just_started(host: Host) -> bool:
    return bool(host.sources) and host.sources[0].holding.is_unsure


def _with_pools(row: SubnetRow, earlier: SubnetRow | None) -> SubnetRow:
    """Most agents cannot see a subnet's allocation pools, so a row that names none does not end them."""
    if not earlier or earlier.cidr != row.cidr or ranges.pools(row) is not None or ranges.pools(earlier) is None:
        return row
    pools = {"allocation_pools": " ".join(ranges.listed(earlier, "allocation_pools"))}
    return SubnetRow._make(make_row("subnets", row_fields("subnets", row) | pools))


def _restated(row: SubnetRow, listed: SubnetRow) -> SubnetRow:
    """A newer backup's description, with the row's attributes. Pools go if it has its own, or has left them outside."""
    attributes = unpack_attributes(row.attributes) | {"cidrs": " ".join(ranges.listed(listed, "cidrs"))}
    if ranges.pools(listed) is not None or not ranges.common(ranges.pools(row) or [], ranges.extent(listed)):
        attributes.pop("allocation_pools", None)
    return listed._replace(attributes=pack_attributes(attributes))


def _is_cable(link: LinkRow) -> bool:
    """Any other link only makes its peer expected."""
    return not (link.attributes and unpack_attributes(link.attributes).get("via"))


def _is_spaced(rack: str) -> bool:
    return rack.split() not in ([], [rack])


class Topology:
    def __init__(self, state: State) -> None:
        self._state = state
        self.map: Map = state.map
        self.sources: dict[str, list[Source]] = {}
        self._hosts: dict[str, Host] = {}  # Those that are expected.
        self._racks: dict[str, dict[str, None]] = {}
        self._records: dict[str, Host] = {}
        self.host_of: list[Host] = [Host("", 0)] * (max(state.fleet.sources, default=0) + 1)  # By source.
        self.places: list[Host] = []  # Every record, and by the same places:
        self.names: list[str] = []
        self.host_racks: list[str] = []
        self.kinds = array("B")
        self.unlocated: dict[str, None] = {}  # Names in a large backup, of which `locate` has yet to hear.
        self.dirty_hosts: dict[Host, None] = {}  # For `Roll`, which empties it,
        self.dirty_racks: set[str] = set()  # as it does the racks of hosts whose row or doubts changed,
        self.answered: dict[Host, None] = {}  # and the hosts of which only a round has changed.
        self.rewired: dict[Host, None] = {}  # For `Cables`, likewise.
        self.registrars: dict[str, set[int]] = {}  # By subnet: sources whose own report makes them its registrar.
        self.lost_rows: dict[str, set[tuple[str, Key]]] = {}  # By host: the addresses and exported volumes of `TRACES`.
        self.unsure: dict[str, list[str]] = {}  # By host: the tables of which it may hold more than it reports.
        self.needs_witness: dict[str, str] = {}  # By host: a port that may have addresses which it cannot see.
        self.on_bases = Pairs()  # By id: the hosts where a VM rests on an image that may have it.
        self.unfiltered = Pairs()  # By network, or `*`: the hosts where a guest may use an address that nothing names.
        self.omitting = Pairs()  # By each word of `omits`, such as `cables`: the hosts that do not list them all.
        self.unjoined: set[str] = set()  # Subnets that this entry has changed. See `renaming.rejoin_described`.
        self.with_file = Pairs()  # By a file's name: the hosts where a VM's disk has it.
        self.leasing = Pairs()  # By `NETWORK/FIRST-LAST`: the hypervisors that lease those addresses to any card.
        self.rereading = Pairs()  # By how many of its readings a host has yet to take again.
        self.folders = Pairs()  # By a whole list of VMs' folders on shared storage: the hosts that report it.
        self.unsure_guests = Pairs()  # By host: the tables of which one of its VMs may have more.
        self.unwitnessed = Pairs()  # By neutron's network, or `*`: the hosts that have such a port there.
        self._unwitnessed_on: dict[str, set[str]] = {}  # The same, by host.
        self.reach_changes = 0  # Rises whenever `empty_racks` or `needs_witness` may have changed.
        self.relistings = 0  # Rises whenever the backup's or the roster's list of hosts changes.
        self._names = Names()
        self._spaced_racks: set[str] = set()
        self.plugged = Pairs()  # By switch: the names that it has a cable to now.
        self._tunnel_ends = Names()  # Of each chassis, by OVN's present word.
        known = self.map
        tables = known.reported_subnets, known.former_subnets, known.added_subnets, known.backup_subnets
        self.catalogue = Catalogue(partial(describe, known, self._racks, self._spaced_racks), chain(*tables))
        self.rack_names, self._rack_numbers = [""], {"": 0}  # Of all that there have been.
        self.source_racks = array("I", [0]) * len(self.host_of)  # Those numbers, by source.
        self.rehoused: set[int] = set()  # For `Claimants`, which empties it: sources that have changed racks,
        self.rereached: set[str] = set()  # and subnets whose reach may have changed.
        self.restated: set[str] = set()  # For `Crowds`, which empties it: subnets whose rows have changed.
        # By a report's rows of subnets, packed: who reports each, and the registrars that they name.
        self._alike: dict[bytes, tuple[tuple[set[int], ...], tuple[str, ...]]] = {}
        self._empty_racks: tuple[str, ...] | None = None
        self._listed_servers: set[str] | None = None
        for source in state.fleet.sources.values():
            host = self.host_of[source.id] = self.record(source.host)
            if not source.retired:
                self.sources.setdefault(source.host, host.sources).append(source)
        for row in self.map.reported_hosts.values():
            self._names.count(row, 1)
        for source in chain.from_iterable(self.sources.values()):
            self._count_lists(self.map.reported_hosts.get(source.id), 1)
        for vm in chain.from_iterable(self.map.unsure_vms.values()):
            self._count_guest(vm, 1)
        self._spaced_racks.update(filter(_is_spaced, self.map.retired_racks))
        named = [*self.map.backup_hosts, *self.map.roster_hosts, *self.map.named_hosts, *self.map.backup_holders]
        for name in dict.fromkeys([*self.sources, *named, *self.map.observed_hosts]):
            self._locate(self.record(name))
        self.rehoused.clear()
        for rows in self.map.reported_subnets.values():
            for subnet, reporters in rows.items():
                for reporter in list(reporters):
                    self._report_subnet(state.fleet.sources[reporter], subnet)

    @property
    def hosts(self) -> dict[str, Host]:
        """Returns the hosts that are expected, by name."""
        if self.unlocated:
            self.catch_up()
        return self._hosts

    @property
    def racks(self) -> dict[str, dict[str, None]]:
        """Returns the names of each rack's hosts. "" holds hosts with no known rack."""
        if self.unlocated:
            self.catch_up()
        return self._racks

    def catch_up(self, most: int = sys.maxsize) -> None:
        """Locates so many of the backup's hosts. Nothing else may change before all are."""
        for name in take_first(self.unlocated, most):
            host = self._records.get(name) or self.record(name)
            if not (host.reported and host.rack):  # Or the backup adds nothing.
                self._locate_with_aliases(host)

    def record(self, name: str) -> Host:
        """Returns the record for this name, and makes it if there is none."""
        if not (host := self._records.get(name)):
            host = self._records[name] = Host(name, len(self.places))
            self.places.append(host)
            self.names.append(name)
            self.host_racks.append("")
            self.kinds.append(0)
        return host

    def records(self, names: Iterable[str]) -> Iterator[Host]:
        return filter(None, map(self._records.get, names))

    def add_source(self, source: Source) -> None:
        """Adds a source to its host. It must have the next id."""
        host, added = self.record(source.host), source.id + 1 - len(self.host_of)
        self.sources.setdefault(source.host, host.sources).append(source)
        self.host_of += [host] * added
        self.source_racks.extend([self._rack_numbers[host.rack]] * added)

    def remove_source(self, source: Source) -> None:
        (peers := self.sources[source.host]).remove(source)
        if not peers:
            del self.sources[source.host]
        self._count_lists(self.map.reported_hosts.get(source.id), -1)

    def touch(self, name: str) -> None:
        """Notes that something on which cover depends has changed for this host."""
        self.dirty_hosts[self.record(name)] = None

    def touch_source(self, source: Source) -> None:
        self.dirty_hosts[self.host_of[source.id]] = None

    def take(self, source: Source, summary: Summary, current: bool = True) -> list[SubnetRow]:
        """Takes in what a report's new rows say of hosts, cables, usage and subnets.

        If they are not `current`, they came and went between two reports.

        Returns the rows of subnets that are new, or that make the source a registrar.
        """
        for link in summary.links:
            self._link(link, int(current))
        if summary.clients:
            for client in filterfalse(self.map.named_hosts.__contains__, summary.clients):
                self.witness(client)
        if not current:
            return []
        for row in summary.hosts:
            before = self.map.reported_hosts.get(source.id)
            self._report_host(source, row)
            if row.attributes and _doubts(row) - _doubts(before):
                self.note_doubt(source)
        if summary.vms:
            self._use(source, summary.vms, summary.vcpus, summary.ram_mb)
        for vm in summary.unsure_vms:
            if tables := unsure_of(vm):
                if any(table not in self.unsure_guests[vm.host] for table in tables):
                    self.note_doubt(source)
                self._doubt_vm(vm, 1)
        return self._report_subnets(source, bytes(summary.subnets))

    def note_doubt(self, source: Source) -> None:
        """Notes that the source has told of something that it cannot see. That voids pending rulings on its rack."""
        self._state.news.doubts[self.host_of[source.id].rack] = self._state.index

    def take_back(self, source: Source, table: str, row: Row) -> None:
        """Undoes what `take` did for a row that has now ended."""
        if table == "subnets":
            self._unreport_subnet(source, SubnetRow._make(row))
        elif table == "links":
            self._link(LinkRow._make(row), -1)
        elif table == "vms":
            *_, vcpus, ram_mb, _power, _attributes = row
            self._use(source, -1, -int(vcpus or 0), -int(ram_mb or 0))
            if unsure_of(row):
                self._doubt_vm(VmRow._make(row), -1)

    def take_backup(self, hosts: list[HostRow], holders: list[str], subnets: list[SubnetRow]) -> None:
        """Takes in the hosts and subnets of some of the backup's parts.

        `holders` are the hosts that its other rows name.
        """
        known, listed, self._listed_servers = self.map, [row.host for row in hosts], None
        self.relistings += 1
        for host in hosts:
            if (earlier := known.backup_hosts.setdefault(host.host, host)) != host:
                known.backup_hosts[host.host] = safer_host(earlier, host)
        unlisted = dict.fromkeys(filter(None, filterfalse(known.backup_hosts.__contains__, holders)))
        known.backup_holders |= unlisted
        self.unlocated |= dict.fromkeys(listed) | unlisted
        if self._spaced_racks or any(map(_is_spaced, {row.rack for row in hosts})):  # They change how a reach is read.
            self.catch_up()
        for row in subnets:
            known.backup_subnets[row.subnet] = safer_subnet(known.backup_subnets.get(row.subnet, row), row)
            self.forget_subnet(row.subnet)

    def drop_backup(self) -> None:
        known = self.map
        hosts, subnets = [*known.backup_hosts, *known.backup_holders], known.backup_subnets
        known.backup_hosts, known.backup_holders, known.backup_subnets, self._listed_servers = {}, {}, {}, None
        self.relistings += 1
        for host in hosts:
            self.locate(host)
        for subnet in subnets:
            self.forget_subnet(subnet)

    def listed_servers(self) -> set[str]:
        """Returns the hosts on which the backup has neutron's server."""
        if self._listed_servers is None:
            rows = (row for row in self.map.backup_hosts.values() if SERVER_ROLE in row.attributes)
            roles = {row.host: unpack_attributes(row.attributes).get("roles", "").split() for row in rows}
            self._listed_servers = {host for host, own in roles.items() if SERVER_ROLE in own}
        return self._listed_servers

    def _use(self, source: Source, vms: int, vcpus: int, ram: int) -> None:
        """VMs have come or, with negative amounts, gone."""
        used = self.map.usage.get(source.id)
        self.map.usage[source.id] = (used[0] + vms, used[1] + vcpus, used[2] + ram) if used else (vms, vcpus, ram)
        self.touch_source(source)

    def _report_host(self, source: Source, row: HostRow) -> None:
        reported, host = self.map.reported_hosts, self.host_of[source.id]
        old, reported[source.id] = reported.get(source.id), row
        if not (row.attributes or (old and old.attributes)):
            self._locate_with_aliases(host)
            return
        self._count_lists(old, -1)
        self._count_lists(row, 1)
        names = (self._names.count(old, -1) if old else []) + self._names.count(row, 1)
        self._locate_with_aliases(host)
        self._locate_named(names)

    def _count_lists(self, row: HostRow | None, change: int) -> None:
        lists = {
            "bases": self.on_bases,
            FILES: self.with_file,
            "unfiltered": self.unfiltered,
            "omits": self.omitting,
            "dhcp_ranges": self.leasing,
            REREADING: self.rereading,
        }
        for name, pairs in lists.items():
            if row and name in row.attributes:
                for word in gathered(unpack_attributes(row.attributes), name):
                    pairs.count(word, row.host, change)
        if row and "folders" in row.attributes and (marks := gathered(unpack_attributes(row.attributes), "folders")):
            self.folders.count(" ".join(marks), row.host, change)

    def locate(self, name: str) -> None:
        """Works out again whether a host is expected, and its rack and kind.

        Call it after any change to what is known of it.
        """
        self._locate_with_aliases(self.record(name))

    def _locate_with_aliases(self, host: Host) -> None:
        self._locate(host)
        if self._names.of_host.by_owner:
            self._locate_named(self._names.of_host[host.name])

    def _locate(self, host: Host) -> None:
        row, host.known_from = self._describe(host)
        self.dirty_hosts[host] = self.rewired[host] = None
        if self._names.hosts.by_owner:
            self._rewire(host)
        if not (row and host.expected and row.rack == host.rack):
            self._move(host, row)
        if not (row and host.expected and row.kind == host.kind):
            host.kind, self.kinds[host.place] = (sys.intern(row.kind), KIND_CODES[row.kind]) if row else ("", 0)
        host.row, host.expected, host.reported = row or host.row, bool(row), host.known_from == "agent"
        self.dirty_racks.add(host.rack)
        if (
            (row and row.attributes)
            or self.unsure
            or self.needs_witness
            or self.map.displaced
            or _has_just_started(host)
        ):
            self._note_attributes(host.name, host, row.attributes if row else "")
        if self._tunnel_ends.hosts.by_owner and not self._tunnel_ends.hosts[host.name]:
            self._locate_named(self._tunnel_ends.of_host[host.name])

    def _locate_named(self, names: Iterable[str]) -> None:
        """Locates those of these names that a witness has given."""
        for name in filter(self.map.named_hosts.__contains__, names):
            self._locate(self.record(name))

    def displaced_tables(self, name: str) -> list[str]:
        """Returns the tables of which a machine that reported under this name before may have more rows."""
        return [table for record in self.map.displaced.get(name, ()) for table in record.tables]

    def told_doubts(self, name: str) -> list[str]:
        """Returns the tables of which the host's own agent says that it may hold more."""
        host = self.hosts[name]
        return [*unsure_of(host.row), *(HIDES["vms"] if _has_just_started(host) else ())]

    def redoubt(self, name: str) -> None:
        """Works out again which tables the host is unsure of. Call it after a change to its doubts."""
        self.locate(name)
        self.reach_changes += 1

    def _note_attributes(self, name: str, host: Host, attributes: str) -> None:
        own = unsure_of(host.row) if attributes else []
        own += HIDES["vms"] if _has_just_started(host) else ()
        if host.reported and (tables := list(dict.fromkeys([*own, *self.displaced_tables(name)]))):
            self.unsure[name] = tables
        else:
            self.unsure.pop(name, None)
        if TRACES in self.unsure.get(name, ()):
            awaited = (each for record in self.map.displaced[name] for each in record.awaited)
            self.lost_rows[name] = {(table, key[: 2 if table == "ips" else 1]) for table, key in awaited}
        else:
            self.lost_rows.pop(name, None)
        if "needs_witness" in attributes or name in self.needs_witness:
            self._note_unwitnessed(name, unpack_attributes(attributes))

    def _note_unwitnessed(self, name: str, attributes: dict[str, str]) -> None:
        """A network that is not named by neutron's id may be any, since a backup may call it otherwise."""
        before, networks = self._unwitnessed_on.pop(name, set()), set()
        if port := attributes.get("needs_witness"):
            words = gathered(attributes, UNWITNESSED) or [ANY_NETWORK]
            networks = {word if word == as_uuid(word) else ANY_NETWORK for word in words}
            self.needs_witness[name], self._unwitnessed_on[name] = port, networks
        else:
            self.needs_witness.pop(name, None)
        for network in before ^ networks:
            self.unwitnessed.count(network, name, 1 if network in networks else -1)
            self.reach_changes += 1

    def _move(self, host: Host, row: HostRow | None) -> None:
        name, racks = host.name, self._racks
        if host.expected:
            del racks[host.rack][name]
            self.dirty_racks.add(host.rack)
            if not racks[host.rack]:
                del racks[host.rack]
                self._rack_changed(host.rack)
        if not row:
            self._hosts.pop(name, None)
            host.rack = self.host_racks[host.place] = ""
            return
        if not host.expected:
            self._hosts[name] = host
        if (number := self._rack_numbers.setdefault(row.rack, len(self.rack_names))) == len(self.rack_names):
            self.rack_names.append(row.rack)
        rack = host.rack = self.host_racks[host.place] = self.rack_names[number]
        if rack not in racks:
            racks[rack] = {}
            self._rack_changed(rack)
        racks[rack][name] = None
        for source in host.sources:
            self.source_racks[source.id] = number
            if source.last_report:
                self.rehoused.add(source.id)

    def _rack_changed(self, rack: str) -> None:
        """It has come to be known, or ceased to be."""
        self._empty_racks = None
        self.reach_changes += 1
        if self._spaced_racks or _is_spaced(rack):
            self._spaced_racks.update(filter(_is_spaced, [rack]))
            self._spaced_racks &= self._racks.keys() | self.map.retired_racks.keys()
            self.catalogue.forget_all()
            self.rereached.update(self.catalogue.stale)

    def _describe(self, host: Host) -> tuple[HostRow | None, KnownFrom]:
        """With no row if it is not expected."""
        known, name = self.map, host.name
        if known.retired and name in known.retired:
            return None, "witness"
        for source in host.sources:
            if row := known.reported_hosts.get(source.id):
                return row if row.rack else row._replace(rack=self._rack_on_record(name)), "agent"
        if row := known.roster_hosts.get(name):
            return row, "operator"
        if row := known.backup_hosts.get(name):
            return row, "backup"
        if row := known.observed_hosts.get(name):
            return row, "operator"
        if name in known.backup_holders:
            return HostRow(name), "backup"
        if host.sources or (
            name in known.named_hosts and not any(self._meant(name)) and not self._is_of_an_unheard_chassis(name)
        ):
            return HostRow(name), "witness"
        return None, "witness"

    def _rack_on_record(self, name: str) -> str:
        rows = self.map.listed(name)
        return next((row.rack for row in rows if row.rack), "")

    def own_rack(self, host: Host) -> str:
        """Returns the rack that the host's agent has named, or an empty text."""
        rows = (self.map.reported_hosts.get(source.id) for source in host.sources)
        return next((row.rack for row in rows if row), "")

    def _meant(self, name: str) -> Iterator[str]:
        """The hosts that this is another name of. They must be known by more than a witness's word."""
        known = self.map
        lists = self.sources, known.roster_hosts, known.backup_hosts, known.observed_hosts, known.backup_holders
        return (host for host in self._names.hosts[name] if any(host in each for each in (*lists, known.retired)))

    def _is_of_an_unheard_chassis(self, name: str) -> bool:
        """Returns whether it is the tunnel's end of a chassis that has never reported, and is awaited by its own name.

        Once that reports, only its agent's aliases count, since the agent may be of another role on that machine."""
        ends = self._tunnel_ends
        chassis = (each for each in ends.hosts[name] if not (ends.hosts[each] or any(self._meant(each))))
        return any(self.record(each).known_from != "agent" for each in chassis)

    def _count_ends(self, link: LinkRow, change: int) -> None:
        if change and TUNNEL_ENDS in link.attributes:
            ends = gathered(unpack_attributes(link.attributes), TUNNEL_ENDS)
            self._locate_named(self._tunnel_ends.count_pairs([(end, link.peer) for end in ends], change))

    def hosts_named(self, name: str) -> list[str]:
        """Returns the expected hosts that a witness may mean by this name. Retired ones are left out."""
        return [name] if name in self.hosts else sorted(host for host in self._meant(name) if host in self.hosts)

    def witness(self, name: str) -> None:
        """Expects a host that another host's row names.

        A name stays expected even if the witness later forgets it, until it turns out to be a known host's.
        """
        if name and name not in self.map.named_hosts:
            self.map.named_hosts[name] = []
            if not (host := self.record(name)).expected:  # Any other word on a host outranks a witness's.
                self._locate(host)

    def other_names(self, host: str) -> list[str]:
        return list(self._names.of_host[host])

    def forget_names(self, names: list[str]) -> None:
        """Forgets that witnesses have given these names. No current row may have any of them."""
        for name in names:
            self.rewired |= dict.fromkeys(map(self.record, self.map.named_hosts.pop(name, ())))
            self.locate(name)

    def _link(self, link: LinkRow, change: int) -> None:
        """A row of links has come (1), ended (-1), or come and gone between two reports (0)."""
        self.witness(peer := link.peer)
        self._count_ends(link, change)
        if peer and _is_cable(link):
            switch, host = self.record(link.host), self.record(peer)
            if switch.name not in (switches := self.map.named_hosts[peer]):
                switches.append(switch.name)
            self.plugged.count(switch.name, host.name, change)
            for name in (peer, *self._names.hosts[peer]) if change >= 0 and self.map.pulled_before_roster else ():
                if switch.name in (pulled := self.map.pulled_before_roster.get(name, [])):
                    pulled.remove(switch.name)
            self._plug(host, switches)
            self.rewired[switch] = None
            self._rewire(host)

    def _plug(self, host: Host, switches: list[str]) -> None:
        host.plugged = tuple(sorted([switch for switch in switches if host.name in self.plugged[switch]]))

    def replug(self, links: Iterable[Row]) -> None:
        """Works out the present cables and tunnels' ends anew, from all the current rows of links."""
        old, self.plugged, self._tunnel_ends = self.plugged, Pairs(), Names()
        for link in map(LinkRow._make, links):
            self._count_ends(link, 1)
            if link.peer and _is_cable(link):
                self.plugged.count(link.host, link.peer, 1)
        if old.by_owner != self.plugged.by_owner:
            for name, switches in self.map.named_hosts.items():
                self._plug(self.record(name), switches)
            self.rewired |= dict.fromkeys(self.hosts.values())

    def _rewire(self, host: Host) -> None:
        self.rewired[host] = None
        if host.name in self._names.hosts.by_owner and self.map.named_hosts.get(host.name):
            self.rewired |= dict.fromkeys(map(self.record, self._names.hosts[host.name]))

    def _all_cables(self, host: str) -> list[Row]:
        """Past and present. A name that several hosts share proves nothing of any."""
        named, names = self.map.named_hosts, [host]
        if aliases := self._names.of_host[host]:
            names += [name for name in aliases if name not in self.hosts and len(self._names.hosts[name]) == 1]
        return [(switch, name) for name in names for switch in named.get(name, ())]

    def cables(self, name: str) -> tuple[str, ...]:
        """Returns the switches that led to the host when they last reported."""
        return self.cables_of(host) if (host := self._records.get(name)) else ()

    def cables_of(self, host: Host) -> tuple[str, ...]:
        if not (self._names.of_host.by_owner and host.name in self._names.of_host.by_owner):
            return host.plugged
        return tuple(sorted({switch for switch, name in self._all_cables(host.name) if name in self.plugged[switch]}))

    def pulled_from(self, host: str) -> list[str]:
        """Returns the switches that led to the host, and no longer do."""
        if not self.map.named_hosts.get(host) and host not in self._names.of_host.by_owner:
            return []
        return [switch for switch, name in self._all_cables(host) if name not in self.plugged[switch]]

    def was_unplugged(self, host: str) -> bool:
        return bool(self.pulled_from(host))

    def has_left_roster_rack(self, name: str) -> bool:
        """Returns whether the host has lost its last cable since a roster gave its rack."""
        earlier = self.map.pulled_before_roster.get(name)
        return earlier is not None and not self.cables(name) and not set(self.pulled_from(name)) <= set(earlier)

    def _doubt_vm(self, row: VmRow, change: int) -> None:
        """A row of vms that is unsure of something has come (1) or ended (-1)."""
        rows = self.map.unsure_vms.setdefault(row.vm, [])
        if change > 0:
            rows.append(row)
        elif row in rows:
            rows.remove(row)
        else:
            change = 0
        if not rows:
            del self.map.unsure_vms[row.vm]
        self._count_guest(row, change)
        self.touch(row.host)
        self.dirty_racks.add(self.record(row.host).rack)

    def _count_guest(self, row: VmRow, change: int) -> None:
        for table in unsure_of(row):
            self.unsure_guests.count(row.host, table, change)

    def _report_subnets(self, source: Source, packed: bytes) -> list[SubnetRow]:
        """A rack's hypervisors all say the same, so what they say is read once."""
        if (alike := self._alike.get(packed)) and source.host not in alike[1]:
            for reporters in alike[0]:
                reporters.add(source.id)
            return []
        rows = decode_subnets(packed)
        news = [row for row in rows if self._report_subnet(source, row)]
        for row in news:
            if row.registrar != source.host:
                self.witness(row.registrar)
        if not news and len(packed) < _MOST_ALIKE_BYTES:
            known = self.map.reported_subnets
            found = (
                tuple([known[row.subnet][row] for row in rows]),
                tuple({row.registrar for row in rows if row.registrar}),
            )
            remember(self._alike, packed, found, _MOST_ALIKE)
        return news

    def _report_subnet(self, source: Source, row: SubnetRow) -> bool:
        """Returns whether it is more than one further voice."""
        is_new = False
        try:
            self.map.reported_subnets[row.subnet][row].add(source.id)
        except KeyError:
            self.map.reported_subnets.setdefault(row.subnet, {})[row] = {source.id}
            self.forget_subnet(row.subnet)
            is_new, self._state.news.subnets[row] = True, self._state.index
        if row.registrar == source.host:
            self.registrars.setdefault(row.subnet, set()).add(source.id)
        return is_new or row.registrar == source.host

    def _unreport_subnet(self, source: Source, row: SubnetRow) -> None:
        rows = self.map.reported_subnets.get(row.subnet, {})
        rows.get(row, set()).discard(source.id)
        if row in rows and not rows[row]:
            del rows[row]
            self._alike.clear()
            if not rows:
                del self.map.reported_subnets[row.subnet]
        self.map.former_subnets[row.subnet] = _with_pools(row, self.map.former_subnets.get(row.subnet))
        if gateways := set(ranges.gateways(row)):
            self.map.former_gateways.setdefault(row.subnet, set()).update(gateways)
        if not any(other.registrar == source.host and source.id in by for other, by in rows.items()):
            self.registrars.get(row.subnet, set()).discard(source.id)
        self.forget_subnet(row.subnet)

    def drop_former(self, subnets: list[str], gateways: list[str]) -> None:
        for name in subnets:
            self.map.former_subnets.pop(name, None)
            if (added := self.map.added_subnets.pop(name, None)) and (own := set(ranges.gateways(added))):
                self.map.former_gateways.setdefault(name, set()).update(own)
            self.forget_subnet(name)
        for name in gateways:
            self.map.former_gateways.pop(name, None)

    def restate_former(self, subnets: tuple[str, ...]) -> None:
        for name in subnets:
            for table in (self.map.former_subnets, self.map.added_subnets):
                if name in table and (listed := self.map.backup_subnets.get(name)):
                    table[name] = _restated(table[name], listed)
            self.forget_subnet(name)

    def binds(self, source: int, subnet: str) -> bool:
        """Returns whether this source's own report makes it the subnet's registrar."""
        return source in self.registrars.get(subnet, ())

    def forget_subnet(self, name: str) -> None:
        """Marks all that is derived from a subnet as stale. Call it after any change to what is known of the subnet."""
        self.catalogue.stale.add(name)
        self.rereached.add(name)
        self.restated.add(name)
        self.unjoined.add(name)
        self._empty_racks = None
        self.reach_changes += 1

    def subnet_names(self) -> tuple[str, ...]:
        return self.catalogue.names()

    def subnet(self, name: str) -> Subnet | None:
        return self.catalogue.get(name)

    def reporters(self, subnet: str) -> list[Source]:
        rows = self.map.reported_subnets.get(subnet, {})
        return [self._state.fleet.sources[source] for source in sorted(set().union(*rows.values()))]

    def empty_racks(self) -> tuple[str, ...]:
        """Returns the racks that a subnet reaches, but in which no agent is known."""
        if self._empty_racks is None:
            reached = set(self.catalogue.reached_racks())
            self._empty_racks = tuple(sorted(reached - self.racks.keys() - self.map.retired_racks.keys()))
        return self._empty_racks

    def retire_racks(self, racks: list[str], index: int) -> None:
        self.map.retired_racks |= dict.fromkeys(racks, index)
        for rack in racks:
            self._rack_changed(rack)

    def expect_racks(self, racks: list[str]) -> None:
        for rack in racks:
            self.map.retired_racks.pop(rack, None)
            self._rack_changed(rack)

    def agent(self, host: str) -> Source | None:
        """Returns the host's one source, or None if it has none or is cloned."""
        sources = self.sources.get(host, ())
        return sources[0] if len(sources) == 1 else None

    def answers(self, host: str) -> bool:
        """Returns whether the host has just one source, and that is reachable."""
        sources = self.sources.get(host, ())
        return len(sources) == 1 and sources[0].reachable
