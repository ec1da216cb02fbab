"""Cover: whether a set of agents has, between them, seen one same moment.

An agent's window runs from its baseline to the last call that it answered. One scan each is not a snapshot, since a
VM can move from a host read late to a host read early. Windows that overlap are one, because differences include
whatever came and went. In log positions: everyone has answered a call later than everyone's baseline.
"""

from collections import Counter
from collections.abc import Iterable
from itertools import chain
from typing import NamedTuple

from rollcall.core.ledger.cables import Cables
from rollcall.core.ledger.state import Source, State
from rollcall.core.ledger.topology import Subnet, Topology
from rollcall.model.tables import KINDS
from rollcall.model.views import HostStatus

NEVER = 1 << 62
NO_ROSTER = "the list of hosts (there is no backup or roster)"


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


def join(parts: Iterable[Windows]) -> Windows:
    missing, attested, unfenced, fresh, unheard, baselines, rounds, pending = zip(Windows(), *parts, strict=True)
    names = [tuple(chain.from_iterable(lists)) for lists in (missing, attested, unfenced, fresh, unheard)]
    return Windows(names[0], names[1], names[2], names[3], names[4], max(baselines), min(rounds), sum(pending))


def host_status(sources: list[Source]) -> HostStatus:
    if len(sources) != 1:
        return "clone" if sources else "silent"
    source = sources[0]
    if not source.gateway or source.quiet:
        return "silent"
    return source.trouble_kind or ("covered" if source.covered else "reported" if source.reachable else "connected")


def is_fenced(sources: list[Source]) -> bool:
    """Given that the rebuild does more than observe."""
    return bool(sources) and all(source.reachable and not source.legacy for source in sources)


class Cover:
    """Summaries are kept by rack and kind, so a flapping host costs one rack's worth of work."""

    def __init__(self, state: State, topology: Topology) -> None:
        self._state, self._topology = state, topology
        self._groups: dict[str, dict[str, Windows]] = {}
        self._joined: dict[tuple[str, ...], Windows] = {}
        self._statuses: dict[str, dict[str, int]] = {}
        self._cables = Cables(topology)
        self._awaited: Source | None = None
        topology.dirty_racks.update(topology.racks)

    def host(self, name: str) -> Windows:
        return self.hosts((name,))

    def hosts(self, names: Iterable[str]) -> Windows:
        topology, excused = self._topology, self._state.attested
        missing, attested, unfenced, fresh, unheard = [], [], [], [], []
        baseline, round, pending = 0, NEVER, 0
        for name in names:
            sources = topology.sources.get(name, ())
            source = sources[0] if len(sources) == 1 else None
            if source and source.reachable:
                if source.baseline > baseline:
                    baseline = source.baseline
                if source.round < round:
                    round = source.round
                if source.legacy:
                    unfenced.append(name)
                if not source.counted:
                    fresh.append(name)
                continue
            awaited = source.awaited if source else sum(each.awaited for each in sources)
            pending += awaited
            if excused.get(name):
                attested.append(name)
            elif name not in topology.map.retired:
                missing.append(name)
                if not (source and source.counted):
                    unheard.append(name)
                    if source and awaited:
                        fresh.append(name)
        return Windows((*missing,), (*attested,), (*unfenced,), (*fresh,), (*unheard,), baseline, round, pending)

    def statuses(self) -> Counter[str]:
        """How many hosts have each status, and how many are fenced."""
        self._refresh()
        topology, total = self._topology, Counter[str]()
        for rack, hosts in topology.racks.items():
            if (counts := self._statuses.get(rack)) is None:
                sources = [topology.sources.get(host, []) for host in hosts]
                counts = self._statuses[rack] = dict(Counter(map(host_status, sources)))
                counts["fenced"] = sum(map(is_fenced, sources))
            for status, count in counts.items():
                total[status] += count
        return total

    def racks(self, racks: tuple[str, ...]) -> Windows:
        self._refresh_cables()
        if (found := self._joined.get(key := ("racks", *racks))) is None:
            parts = (windows for rack in racks for windows in self._groups.get(rack, {}).values())
            found = self._joined[key] = join((*parts, self.hosts(self._outsiders(racks))))
        return found

    def _outsiders(self, racks: tuple[str, ...]) -> list[str]:
        """Silent hosts that are on record elsewhere, but may be in one of these racks."""
        topology, cables = self._topology, self._cables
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
            parts = (group[kind] for group in self._groups.values() for kind in kinds if kind in group)
            found = self._joined[key] = join(parts)
        return found

    def everyone(self) -> Windows:
        return self.kinds("", *KINDS)

    def awaits_reports(self) -> bool:
        """Whether anyone is pending. In a storm, one agent that still is spares a recount of every rack."""
        if not (self._awaited and self._awaited.owes_report):
            sources = reversed(self._state.sources.values())
            self._awaited = (
                next((source for source in sources if source.owes_report), None) if self.everyone().pending else None
            )
        return self._awaited is not None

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
        """With no backup or roster, only the cables of a rack's own switch can say who is in it."""
        topology = self._topology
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
        if not topology.dirty_racks:
            return
        for rack in sorted(topology.dirty_racks):
            self._statuses.pop(rack, None)
            by_kind: dict[str, list[str]] = {}
            for host in topology.racks.get(rack, ()):
                by_kind.setdefault(topology.hosts[host].row[1], []).append(host)
            group = {kind: self.hosts(hosts) for kind, hosts in by_kind.items()}
            if group != self._groups.get(rack):
                self._joined.clear()
            self._groups[rack] = group
        topology.dirty_racks.clear()
