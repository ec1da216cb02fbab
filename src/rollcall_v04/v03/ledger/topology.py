"""Which hosts and subnets exist, and where. Agents' rows outrank the operator's, which outrank the backup's."""

from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from rollcall_v04.v03.ledger.state import Map, Source, State
from rollcall_v04.v03.model.tables import Row


class Host(NamedTuple):
    row: Row
    source: str  # agent:HOST, operator, backup or witness

    @property
    def kind(self) -> str:
        return self.row[1]

    @property
    def rack(self) -> str:
        return self.row[2]

    @property
    def reported(self) -> bool:
        return self.source.startswith("agent")


class Subnet(NamedTuple):
    row: Row
    source: str
    racks: tuple[str, ...]  # Empty: any.
    registrar: str
    contradicted: bool  # Agents disagree on its network, range or registrar.

    @property
    def name(self) -> str:
        return self.row[0]


class Topology:
    def __init__(self, state: State) -> None:
        self._state = state
        self.map: Map = state.map
        self.sources: dict[str, list[Source]] = {}
        self.hosts: dict[str, Host] = {}
        self.racks: dict[str, dict[str, None]] = {}  # "" holds hosts with no known rack.
        self.dirty_hosts: dict[str, None] = {}  # For `Cover`, which empties it.
        self.rewired_racks: set[str] = set()  # For `Cables`, likewise.
        self.rewired_all = True
        self.registrars: dict[str, set[int]] = {}  # By subnet: sources whose own report makes them its registrar.
        self.cabled_switches = {switch for switches in self.map.named_hosts.values() for switch in switches}
        self._plugged = Counter[Row]()  # How many current rows give each (switch, host).
        self._subnets: dict[str, Subnet | None] = {}
        self._subnet_names: tuple[str, ...] | None = None
        self._strays: dict[str, int] = {}
        self._empty_racks: tuple[str, ...] | None = None
        for source in state.sources.values():
            if not source.retired:
                self.sources.setdefault(source.host, []).append(source)
        named = [*self.map.backup_hosts, *self.map.roster_hosts, *self.map.named_hosts, *self.map.backup_holders]
        for host in [*self.sources, *named]:
            self.locate(host)
        for rows in self.map.reported_subnets.values():
            for row, reporters in rows.items():
                for reporter in list(reporters):
                    self.report_subnet(state.sources[reporter], row)

    def touch(self, host: str) -> None:
        """Something that cover depends on has changed for this host."""
        self.dirty_hosts[host] = None

    def locate(self, host: str) -> None:
        """Call after any change to what is known of a host."""
        old, new = self.hosts.get(host), self._describe(host)
        self.touch(host)
        if not new or host in self.cabled_switches or new.kind == "switch" or (old and old.kind == "switch"):
            self.rewired_all = True  # The rack that a switch has on record matters too, wherever it is now.
        if old and (not new or new.rack != old.rack):
            self.rewired_racks.add(old.rack)
            del self.racks[old.rack][host], self.hosts[host]
            if not self.racks[old.rack]:
                del self.racks[old.rack]
                self._empty_racks = None
            if old.reported:
                self._strays.clear()
        if new:
            self.hosts[host] = new
            if new.rack not in self.racks:
                self._empty_racks = None
            self.racks.setdefault(new.rack, {})[host] = None
            self.rewired_racks.add(new.rack)

    def _describe(self, host: str) -> Host | None:
        if host in self.map.retired:
            return None
        for source in self.sources.get(host, ()):
            if row := self.map.reported_hosts.get(source.id):
                return Host(row, f"agent:{host}")
        if row := self.map.roster_hosts.get(host):
            return Host(row, "operator")
        if row := self.map.backup_hosts.get(host):
            return Host(row, "backup")
        if host in self.map.backup_holders:
            return Host((host, "", "", "", "", ""), "backup")
        if host in self.sources or host in self.map.named_hosts:
            return Host((host, "", "", "", "", ""), "witness")
        return None

    def witness(self, host: str, switch: str = "") -> None:
        """A named host stays expected even if the witness later forgets it."""
        if not host:
            return
        if host not in self.map.named_hosts:
            self.map.named_hosts[host] = []
            self.locate(host)
        if switch and switch not in self.map.named_hosts[host]:
            self.map.named_hosts[host].append(switch)
            if switch not in self.cabled_switches:
                self.cabled_switches.add(switch)
                self._rewire(switch)
            self._rewire(host)

    def _rewire(self, host: str) -> None:
        if known := self.hosts.get(host):
            self.rewired_racks.add(known.rack)

    def cables(self, host: str) -> list[str]:
        """The switches that led to the host when they last reported. Retiring one unplugs nothing."""
        switches = self.map.named_hosts.get(host, ())
        return [switch for switch in switches if self._plugged[switch, host] or switch in self.map.retired]

    def plug(self, link: Row, change: int) -> None:
        self._plugged[link[:2]] += change
        self._rewire(link[1])

    def replug(self, links: Iterable[Row]) -> None:
        """Start again from these, which are all the current rows."""
        self._plugged, self.rewired_all = Counter(link[:2] for link in links), True

    def report_subnet(self, source: Source, row: Row) -> None:
        rows = self.map.reported_subnets.setdefault(row[0], {})
        if row not in rows:
            rows[row] = set()
            self.forget_subnet(row[0])
        rows[row].add(source.id)
        if row[4] == source.host:
            self.registrars.setdefault(row[0], set()).add(source.id)

    def unreport_subnet(self, source: Source, row: Row, index: int) -> None:
        rows = self.map.reported_subnets.get(row[0], {})
        rows.get(row, set()).discard(source.id)
        if row in rows and not rows[row]:
            del rows[row]
            if not rows:
                del self.map.reported_subnets[row[0]]
        if index >= self.map.former_since.get(row[0], 0):  # An ending that waited in the lobby may be an earlier one.
            self.map.former_subnets[row[0]], self.map.former_since[row[0]] = row, index
        if not any(other[4] == source.host and source.id in by for other, by in rows.items()):
            self.registrars.get(row[0], set()).discard(source.id)
        self.forget_subnet(row[0])

    def binds(self, source: int, subnet: str) -> bool:
        return source in self.registrars.get(subnet, ())

    def forget_subnet(self, name: str) -> None:
        """Call after any change to what is known of a subnet."""
        self._subnets.pop(name, None)
        self._strays.pop(name, None)
        self._empty_racks = self._subnet_names = None

    def count_claims(self, subnet: str, source: int, change: int) -> None:
        claimers = self.map.claimers.setdefault(subnet, {})
        before = claimers.get(source, 0)
        if before + change > 0:
            claimers[source] = before + change
        else:
            claimers.pop(source, None)
        if not before or source not in claimers:
            self._strays.pop(subnet, None)

    def subnet_names(self) -> tuple[str, ...]:
        if self._subnet_names is None:
            known = self.map
            tables = known.reported_subnets, known.former_subnets, known.added_subnets, known.backup_subnets
            self._subnet_names = tuple(sorted(set[str]().union(*tables)))
        return self._subnet_names

    def subnet(self, name: str) -> Subnet | None:
        if (found := self._subnets.get(name)) is None and (found := self._describe_subnet(name)):
            self._subnets[name] = found
        return found

    def _describe_subnet(self, name: str) -> Subnet | None:
        known = self.map
        if reported := known.reported_subnets.get(name):
            rows, source = sorted(reported), "agent"
        elif row := known.former_subnets.get(name):
            rows, source = [row], "agent"
        elif row := known.added_subnets.get(name):
            rows, source = [row], "operator"
        elif row := known.backup_subnets.get(name):
            rows, source = [row], "backup"
        else:
            return None
        racks = {rack for row in rows for rack in row[3].split()} if all(row[3] for row in rows) else ()
        contradicted = len({(row[1], row[2], row[4]) for row in rows}) > 1
        return Subnet(rows[0], source, tuple(sorted(racks)), max(row[4] for row in rows), contradicted)

    def reporters(self, subnet: str) -> list[Source]:
        rows = self.map.reported_subnets.get(subnet, {})
        return [self._state.sources[source] for source in sorted(set().union(*rows.values()))]

    def stray(self, subnet: Subnet) -> Source | None:
        """A source that claims one of the subnet's addresses from outside its reach."""
        if not subnet.racks:
            return None
        sources = self._state.sources
        if subnet.name not in self._strays:
            claimers = self.map.claimers.get(subnet.name, ())
            outside = (s for s in claimers if self.hosts[sources[s].host].rack not in subnet.racks)
            self._strays[subnet.name] = min(outside, default=0)
        return sources.get(self._strays[subnet.name])

    def empty_racks(self) -> tuple[str, ...]:
        """Racks that a subnet reaches, but in which no agent is known."""
        if self._empty_racks is None:
            subnets = filter(None, map(self.subnet, self.subnet_names()))
            named = {rack for subnet in subnets for rack in subnet.racks}
            self._empty_racks = tuple(sorted(named - self.racks.keys() - self.map.retired_racks.keys()))
        return self._empty_racks

    def retire_racks(self, racks: list[str], index: int) -> None:
        self.map.retired_racks |= dict.fromkeys(racks, index)
        self._empty_racks = None

    def agent(self, host: str) -> Source | None:
        """The host's one source. None if it has none, or is cloned."""
        sources = self.sources.get(host, ())
        return sources[0] if len(sources) == 1 else None

    def answers(self, host: str) -> bool:
        source = self.agent(host)
        return bool(source and source.reachable)
