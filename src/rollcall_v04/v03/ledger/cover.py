"""Cover: whether a set of agents has, between them, seen one same moment.

An agent's window runs from its baseline to the last call that it answered. One scan each is not a snapshot, since a
VM can move from a host read late to a host read early. Windows that overlap are one, because differences include
whatever came and went. In log positions: everyone has answered a call later than everyone's baseline.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import chain, compress
from typing import NamedTuple

from rollcall_v04.v03.ledger import first_rules
from rollcall_v04.v03.ledger.cables import Cables
from rollcall_v04.v03.ledger.state import State
from rollcall_v04.v03.ledger.topology import Subnet, Topology
from rollcall_v04.v03.model.tables import KINDS

NEVER = 1 << 62
NO_ROSTER = "the list of hosts (there is no backup or roster)"
IN_LOBBY = "hosts whose reports are still being merged"


class Windows(NamedTuple):
    """What a set of hosts has shown."""

    missing: tuple[str, ...] = ()  # Not reachable, and not attested.
    attested: tuple[str, ...] = ()
    unfenced: tuple[str, ...] = ()  # Reachable, but an old daemon could act there.
    fresh: tuple[str, ...] = ()  # Connected, but not yet covered once in this generation.
    unheard: tuple[str, ...] = ()  # Missing, and never covered in this generation.
    baseline: int = 0  # The latest among the reachable.
    round: int = NEVER  # The earliest among the reachable.
    pending: int = 0  # How many are connected and can see, but have yet to report.

    def answered(self, after: int = 0) -> bool:
        return self.round > max(self.baseline, after)

    def covered(self, after: int = 0) -> bool:
        return not self.missing and self.answered(after)

    def whole(self, after: int = 0) -> bool:
        """Covered, with nobody excused."""
        return self.covered(after) and not self.attested


_NOBODY = Windows()
_UNKNOWN = ("", "", _NOBODY)
_LISTS = Windows._fields.index("baseline")  # The fields before it are lists of names.


def join(parts: Iterable[Windows]) -> Windows:
    *lists, baselines, rounds, pending = zip(_NOBODY, *parts, strict=True)
    names = [tuple(chain.from_iterable(each)) if any(each) else () for each in lists]
    return Windows._make((*names, max(baselines), min(rounds), sum(pending)))


class _Least:
    """The least of many numbers. Each is `at_most` until it is replaced."""

    def __init__(self, at_most: int) -> None:
        self._counts, self._least = {at_most: NEVER}, at_most

    def replace(self, old: int, new: int) -> None:
        counts = self._counts
        counts[new] = counts.get(new, 0) + 1
        counts[old] -= 1
        if not counts[old]:
            del counts[old]
        if new < self._least:
            self._least = new

    def get(self) -> int:
        if self._least not in self._counts:
            self._least = min(self._counts)
        return self._least


class _Tally:
    """The `join` of many hosts' windows, kept up to date one host at a time."""

    def __init__(self) -> None:
        self._names: list[dict[str, None]] = [{} for _ in range(_LISTS)]
        self._baselines, self._rounds, self.pending = _Least(0), _Least(NEVER), 0  # Baselines are negated.
        self._joined: Windows | None = None

    def replace(self, host: str, old: Windows, new: Windows) -> None:
        if (before := old[:_LISTS]) != (after := new[:_LISTS]):
            for names in compress(self._names, before):
                del names[host]
            for names in compress(self._names, after):
                names[host] = None
        if old.baseline != new.baseline:
            self._baselines.replace(-old.baseline, -new.baseline)
        self._rounds.replace(old.round, new.round)
        self.pending += new.pending - old.pending
        self._joined = None

    def joined(self) -> Windows:
        if self._joined is None:
            numbers = -self._baselines.get(), self._rounds.get(), self.pending
            self._joined = Windows._make((*map(tuple, self._names), *numbers))
        return self._joined


class Cover:
    """A host that changes or answers costs the same in a fleet of any size. A rack is joined only when asked for."""

    def __init__(self, state: State, topology: Topology) -> None:
        self._state, self._topology = state, topology
        self._counted: dict[str, tuple[str, str, Windows]] = {}  # By host: its kind, its rack and its own windows.
        self._kinds = defaultdict[str, _Tally](_Tally)
        self._racks: dict[str, Windows] = {}
        self._joined: dict[tuple[object, ...], Windows] = {}
        self._statuses: dict[str, tuple[str, ...]] = {}  # By host: where it is counted in `_status_counts`.
        self._status_counts = Counter[str]()
        self._unsure_statuses: set[str] = set()
        self._cables = Cables(topology)
        topology.dirty_hosts.update(dict.fromkeys(topology.hosts))

    def host(self, name: str) -> Windows:
        sources = self._topology.sources.get(name, ())
        source, named = sources[0] if len(sources) == 1 else None, (name,)
        if source and source.reachable:
            unfenced, fresh = named if source.legacy else (), () if source.counted else named
            return Windows((), (), unfenced, fresh, (), source.baseline, source.round)
        pending = sum(each.owes_report for each in sources)
        if self._state.attested.get(name):
            return Windows(attested=named, pending=pending)
        if name in self._topology.map.retired:
            return Windows(pending=pending)
        unheard = () if source and source.counted else named
        return Windows(named, fresh=unheard if source and source.awaited else (), unheard=unheard, pending=pending)

    def hosts(self, names: Iterable[str]) -> Windows:
        return join(map(self.host, names))

    def racks(self, racks: tuple[str, ...]) -> Windows:
        self._refresh_cables()
        if (found := self._joined.get(key := ("racks", self._state.rules, *racks))) is None:
            found = self._joined[key] = join((*map(self._rack, racks), *map(self.host, self._outsiders(racks))))
        return found

    def _rack(self, rack: str) -> Windows:
        if (found := self._racks.get(rack)) is None:
            hosts = self._topology.racks.get(rack, ())
            found = self._racks[rack] = join([self._counted[host][2] for host in hosts])
        return found

    def _outsiders(self, racks: tuple[str, ...]) -> list[str]:
        """Silent hosts that are on record elsewhere, but may be in one of these racks."""
        topology, cables = self._topology, self._cables
        if self._state.first_rules:
            silent = self.everyone().missing + self.everyone().attested
            hosts = {host for host in silent if first_rules.moved_to(topology, host).intersection(racks)}
        else:
            hosts = {host for rack in racks for host in cables.cabled_into(rack)}
            if cables.uncabled() and any(map(self._could_hide, racks)):
                hosts.update(cables.uncabled())
        return sorted(host for host in hosts if not topology.answers(host) and topology.hosts[host].rack not in racks)

    def _could_hide(self, rack: str) -> bool:
        """An operator who attests a whole rack speaks for whatever stands in it."""
        hosts = self._topology.racks.get(rack) if rack else None
        return bool(hosts and not self._cables.shows_everyone(rack) and not all(map(self._state.attested.get, hosts)))

    def outsiders(self, subnet: Subnet) -> tuple[str, ...]:
        """Those that the subnet waits for although its reach does not hold their rack."""
        self._refresh_cables()
        return self.hosts(self._outsiders(subnet.racks)).missing

    def misplacement(self, host: str) -> str:
        """Why the host, while it is silent, is awaited outside its rack as well. Empty if it is not."""
        self._refresh_cables()
        return self._cables.describe(host)

    def kinds(self, *kinds: str) -> Windows:
        """All known hosts of these kinds. The kind "" holds those that have never said."""
        self._refresh()
        if (found := self._joined.get(key := ("kinds", *kinds))) is None:
            found = self._joined[key] = join([self._kinds[kind].joined() for kind in kinds])
        return found

    def everyone(self) -> Windows:
        return self.kinds("", *KINDS)

    def anywhere(self, *kinds: str) -> Windows:
        """Whoever could hold a thing that lives on these kinds of host, including hosts that we cannot name."""
        state, switches = self._state, self.kinds("switch")
        gaps = [f"rack {rack} (no agent known)" for rack in self._topology.empty_racks()]
        if not state.roster and not self._topology.map.backup_hosts:
            gaps.append(NO_ROSTER)
        if "switch" not in kinds:
            gaps += switches.unheard  # Its cables may lead to hosts that nothing else names.
        if not state.warm:
            gaps += switches.fresh + self.kinds("storage").fresh
        windows = self._since_write_off(self.kinds("", *kinds))
        return windows._replace(missing=(*windows.missing, *gaps)) if gaps else windows

    def reach(self, subnet: Subnet | None) -> Windows:
        """Whoever could hold one of the subnet's addresses."""
        topology = self._topology
        if not subnet or not self.trusts_reach(subnet):
            windows = self.anywhere(*KINDS)
        else:
            windows = self._since_write_off(self.racks(("", *subnet.racks)))
            empty = [r for r in subnet.racks if r not in topology.racks and r not in topology.map.retired_racks]
            gaps = [f"rack {rack} (no agent known)" for rack in empty]
            gaps += self.unlisted(subnet.racks)
            if not self._state.warm:
                gaps += self.kinds("switch", "storage").fresh
            if gaps:
                windows = windows._replace(missing=(*windows.missing, *gaps))
        return join((windows, self.host(subnet.registrar))) if subnet and subnet.registrar else windows

    def unlisted(self, racks: tuple[str, ...]) -> tuple[str, ...]:
        """Why these racks may hold hosts besides those known to be in them.

        A report in the lobby may say that its host has moved here. With no backup or roster, only the cables of a
        rack's own switch can say who is in it.
        """
        topology = self._topology
        if self._state.lobby and not self._state.warm:
            return (IN_LOBBY,)
        if self._state.roster or topology.map.backup_hosts:
            return ()
        cabled = all(not topology.cabled_switches.isdisjoint(topology.racks.get(rack, ())) for rack in racks)
        return () if cabled else (NO_ROSTER,)

    def _since_write_off(self, windows: Windows) -> Windows:
        index = self._state.written_off
        return windows._replace(baseline=index) if index > windows.baseline else windows

    def trusts_reach(self, subnet: Subnet) -> bool:
        narrow = subnet.racks and subnet.name not in self._state.untrusted_reaches
        return bool(narrow) and not self._topology.stray(subnet)

    def _refresh_cables(self) -> None:
        self._refresh()
        if self._cables.refresh():
            self._joined.clear()

    def _refresh(self) -> None:
        topology = self._topology
        if not topology.dirty_hosts:
            return
        for host in topology.dirty_hosts:
            old, known = self._counted.get(host, _UNKNOWN), topology.hosts.get(host)
            new = (known.row[1], known.row[2], self.host(host)) if known else _UNKNOWN
            if new == old:
                continue
            (old_kind, old_rack, before), (kind, rack, after) = old, new
            if kind != old_kind:
                self._kinds[old_kind].replace(host, before, _NOBODY)
                before = _NOBODY
            self._kinds[kind].replace(host, before, after)
            self._counted[host] = new
            self._racks.pop(old_rack, None)
            self._racks.pop(rack, None)
            self._joined.clear()
        self._unsure_statuses.update(topology.dirty_hosts)
        topology.dirty_hosts.clear()
