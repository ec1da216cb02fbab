"""Cover: whether a set of agents has, between them, seen one same moment.

An agent's window runs from its baseline to the last call that it answered. One scan each is not a snapshot, since a
VM can move from a host read late to a host read early. Windows that overlap are one, because differences include
whatever came and went. In log positions: everyone has answered a call later than everyone's baseline.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from itertools import chain
from typing import Any, NamedTuple

from rollcall.model.commands import command
from rollcall.model.ids import as_uuid
from rollcall.model.tables import ANY_NETWORK, KINDS
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.fleet.topology import LOCATED_AT_ONCE, Topology
from rollcall.replica.facts.moves.state import Wait
from rollcall.replica.facts.state import State
from rollcall.replica.rules.cover.cables import MOST_NAMED, STORM, UNLISTED, Cables, roster_counts
from rollcall.replica.rules.cover.claimants import PAIRS_PER_STEP, Claimants
from rollcall.replica.rules.cover.roll import LISTED, NEVER, UNFENCED, Part, Roll

HOSTS_PER_STEP = 800  # About 10 ms.
STORM_HOSTS = 1000


class Windows(NamedTuple):
    """What a set of hosts has shown."""

    missing: tuple[str, ...] = ()  # Not reachable, and not attested; or unsure of what is asked for.
    attested: tuple[str, ...] = ()
    unfenced: tuple[str, ...] = ()  # Reachable, but an old daemon could act there.
    fresh: tuple[str, ...] = ()  # Connected, but not yet covered once in this generation.
    unheard: tuple[str, ...] = ()  # Missing, and never covered in this generation.
    baseline: int = 0  # The latest among the reachable.
    round: int = NEVER  # The earliest among the reachable.

    def answered(self, after: int = 0) -> bool:
        """Returns whether all who are reachable have answered a call later than every baseline, and than `after`."""
        return self.round > max(self.baseline, after)

    def covered(self, after: int = 0) -> bool:
        """Returns whether nobody is missing, and all have `answered`. Attested hosts are excused."""
        return not self.missing and self.answered(after)

    def whole(self, after: int = 0) -> bool:
        """Returns whether they are covered, with nobody excused."""
        return self.covered(after) and not self.attested


_NOBODY = Windows()


class Progress(NamedTuple):
    """The numbers of `Windows`, without the names."""

    baseline: int
    round: int
    unfenced: int

    def answered(self, after: int = 0) -> bool:
        return self.round > max(self.baseline, after)


def join(parts: Iterable[Windows]) -> Windows:
    """Returns the windows of all these sets of hosts together."""
    *lists, baselines, rounds = zip(_NOBODY, *parts, strict=True)
    return Windows._make((*map(_chained, lists), max(baselines), min(rounds)))


def _chained(lists: Iterable[tuple[str, ...]]) -> tuple[str, ...]:
    """A lone list is not copied: every subnet may share one of half the fleet."""
    found = list(filter(None, lists))
    return found[0] if len(found) == 1 else tuple(chain.from_iterable(found))


class _Group(NamedTuple):
    """Windows but for their round, which changes with every answer, and the parts of the roll that give it."""

    windows: Windows
    parts: tuple[Part, ...] = ()

    def lacking(self, holes: list[str]) -> "_Group":
        if not holes:
            return self
        return _Group(self.windows._replace(missing=tuple(dict.fromkeys((*self.windows.missing, *holes)))), self.parts)

    def timing(self) -> "_Group":
        """They must answer the roll call, but hold nothing."""
        return _Group(Windows(baseline=self.windows.baseline), self.parts)


_IN_STORM = _Group(Windows(missing=(STORM,), fresh=(STORM,), unheard=(STORM,)))


def _of(part: Part) -> _Group:
    return _Group(Windows._make((*part.lists, part.baseline, NEVER)), (part,))


def _together(*groups: _Group) -> _Group:
    if len(groups) == 1:
        return groups[0]
    return _Group(join([group.windows for group in groups]), tuple([part for each in groups for part in each.parts]))


def _neutron_network(subnet: Subnet | None) -> str:
    """Return the subnet's network, if that is surely known by neutron's id."""
    network = subnet.row.network if subnet and not subnet.contradicted else ""
    return network if network == as_uuid(network) else ""


def unknown_rack(rack: str) -> str:
    """Returns the name under which a rack with no known agent counts as a missing host."""
    return f"rack {rack} (no agent known)"


def departed_from(host: str, wait: Wait) -> str:
    """Returns the name under which the wait after a write-off counts as a missing host."""
    return f"whatever left {host} in its last {wait.gap_s:g} s"


class Cover:
    """Hosts are joined only when asked for, and an answer to a roll call spoils nothing but the round."""

    def __init__(self, state: State, topology: Topology, claimants: Claimants) -> None:
        self._state, self._topology, self._claimants = state, topology, claimants
        self._roll, self._cables = Roll(state, topology), Cables(state, topology)
        self._racks: dict[str, dict[str, _Group]] = {}  # By rack and table.
        self._groups: dict[tuple[Any, ...], _Group] = {}  # By the method that makes each, and its arguments.
        self._joined: dict[tuple[Any, ...], Windows] = {}  # Likewise.
        self._remedies: dict[tuple[object, ...], tuple[tuple[str, ...], tuple[str, str]]] = {}
        self._premises: tuple[object, ...] = ()
        self._storm = False  # When the cables were last brought up to date.

    def in_storm(self) -> bool:
        """Returns whether over `STORM_HOSTS` hosts owe a report, before the rebuild has settled.

        Meanwhile nothing counts as covered, and no cable is traced.
        """
        return not self._state.epoch.has_settled and self.roll().owing > STORM_HOSTS

    def _group(self, *key: Any) -> _Group:
        if (found := self._groups.get(key)) is None:
            found = self._groups[key] = key[0](self, *key[1:])
        return found

    def _windows(self, *key: Any) -> Windows:
        if (found := self._joined.get(key)) is None:
            windows, parts = self._group(*key)
            found = self._joined[key] = Windows._make((*windows[:-1], min(map(Part.earliest, parts), default=NEVER)))
        return found

    def host(self, name: str, table: str = "") -> Windows:
        """Returns one host's windows.

        Here and below, a host that is unsure of `table` counts as missing. With no table, one unsure of any.
        """
        windows = self._own(name)
        return windows._replace(missing=(name,)) if self._is_unsure(name, table) else windows

    def _is_unsure(self, name: str, table: str) -> bool:
        """A port that one of its VMs hides may be any port, with any address."""
        tables = self._topology.unsure.get(name)
        is_hidden = table in ("ports", "ips") and "ips" in self._topology.unsure_guests[name]
        return bool(is_hidden or (tables and (not table or table in tables))) and self._topology.answers(name)

    def _own(self, name: str) -> Windows:
        sources, named = self._topology.sources.get(name, []), (name,)
        if len(sources) == 1 and (source := sources[0]).reachable:
            unfenced, fresh = named if source.legacy else (), () if source.counted else named
            return Windows((), (), unfenced, fresh, (), source.baseline, source.round)
        marks = self._roll.marks(name, sources)
        return Windows._make((*[named if marks & mark else () for mark in LISTED], 0, NEVER))

    def hosts(self, names: Iterable[str], table: str = "") -> Windows:
        """Returns the windows of these hosts together."""
        return join(self.host(name, table) for name in names)

    def statuses(self) -> Counter[str]:
        """Returns how many hosts have each status, and how many are fenced."""
        return self.roll().statuses()

    def racks(self, racks: tuple[str, ...], table: str = "") -> Windows:
        """Returns the windows of the hosts that are known to be in these racks, or may be."""
        self._refresh_cables()
        return self._windows(Cover._in_racks, racks, table)

    def _in_racks(self, racks: tuple[str, ...], table: str) -> _Group:
        if self._storm:
            return _IN_STORM
        strangers = [_of(self._roll.part(hosts))] if (hosts := self._cables.strangers(racks)) else []
        visitors = [self._among(hosts, table)] if (hosts := self._cables.visitors(racks)) else []
        return _together(*[self._rack(rack, table) for rack in racks], *strangers, *visitors)

    def _among(self, hosts: list[str], table: str) -> _Group:
        doubts = self._topology.unsure or self._topology.unsure_guests.by_owner
        unsure = [host for host in hosts if self._is_unsure(host, table)] if doubts else []
        return _of(self._roll.part(hosts)).lacking(unsure)

    def _rack(self, rack: str, table: str) -> _Group:
        if (found := self._racks.setdefault(rack, {}).get(table)) is None:
            hosts = list(self._topology.racks.get(rack, ()))
            if not rack:
                hosts = [h for h in hosts if self._topology.answers(h) or not self._cables.is_beside_hypervisors(h)]
            found = self._racks[rack][table] = self._among(hosts, table)
        return found

    def rack(self, rack: str) -> Windows:
        """Returns the windows of all who must answer for the rack to be complete."""
        self._refresh_cables()
        return self._windows(Cover._whole_rack, rack)

    def _whole_rack(self, rack: str) -> _Group:
        return self._within((rack,), self._cables.unbounded, "")

    def _within(self, racks: tuple[str, ...], adrift: Callable[[], list[str]], table: str) -> _Group:
        """These racks with the proof that they hold nobody else, and hosts that count in all alike."""
        if self._storm:
            return _IN_STORM
        groups = [self._group(Cover._in_racks, racks, table)]
        if others := adrift():  # They are silent, so they have no round.
            present = {*groups[0].windows.missing, *groups[0].windows.attested}
            groups.append(_Group(self.hosts(host for host in others if host not in present)))
        if switches := self._witnesses(racks):
            groups.append(_of(self._roll.part(switches)).timing())
        holes = self._cables.holes(racks) + [UNLISTED] * self._state.history.retired_in_doubt
        return _together(*groups).lacking(holes)

    def _witnesses(self, racks: tuple[str, ...]) -> list[str]:
        """The switches on whose cables it rests that the racks hold nobody else. They too must answer a roll call."""
        return (
            []
            if roster_counts(self._state) or self._storm
            else [switch for rack in racks for switch in self._cables.switches(rack)]
        )

    def members(self, subnet: Subnet) -> tuple[str, ...] | None:
        """Returns the hosts to call for the subnet's reach, or None for everyone."""
        if not self.trusts_reach(subnet):
            return None
        self._refresh_cables()
        racks = ("", *subnet.racks)
        hosts = (host for rack in racks for host in self._topology.racks.get(rack, ()))
        visitors = [] if self._storm else self._cables.visitors(racks)
        return tuple(dict.fromkeys((*hosts, *visitors, *self._witnesses(racks), subnet.registrar)))

    def remedy(self, subnet: Subnet) -> tuple[str, str]:
        """Returns what a refusal should add if more than silence in its racks blocks the subnet, and the next step."""
        missing, key = self.reach(subnet).missing, (subnet.racks, subnet.registrar, subnet.source)
        if key not in self._remedies or self._remedies[key][0] is not missing:
            self._remedies[key] = missing, self._remedy(subnet, missing)
        return self._remedies[key][1]

    def _remedy(self, subnet: Subnet, missing: tuple[str, ...]) -> tuple[str, str]:
        if UNLISTED in missing[-MOST_NAMED:]:
            step = "Check `rollcall hosts`, then run `rollcall roster confirm`."
            return ". Nothing proves the list of hosts whole", step + " Restore or attest the rest." * (
                len(missing) > 1
            )
        if set(self.waits()).issuperset(missing):
            return "", "Try again once that time has passed since `attest` or `retire`."
        if self.lacks_witness(subnet) and (port := self._topology.needs_witness.get(missing[-1])):
            return f". {missing[-1]} cannot see whether port {port[:100]} has gained an address", (
                "Run a `dnsmasq` or `ovn` agent for the subnet's network, or add a range (`rollcall subnet add`)."
            )
        if subnet.source == "backup" and subnet.racks:
            return ". Only the backup states its reach, so it may have been stretched to any rack", ""
        for name in sorted(missing[-MOST_NAMED:]):  # What is out of the ordinary comes last.
            if self._is_unsure(name, "ips"):
                return f". {name} cannot see all its addresses", "See `rollcall queue`."
            host = self._topology.hosts.get(name)
            if host and subnet.racks and host.rack not in subnet.racks and (why := self.misplacement(name)):
                return f". One is {name}: {why}", (
                    f"Restore {name}, give its rack with `rollcall roster confirm FILE`, or if it is gone for good, "
                    f"run `{command('retire', '--host', name)}`."
                )
        return "", ""

    def misplacement(self, host: str) -> str:
        """Returns why the host, while it is silent, is awaited outside its rack as well. Empty if it is not."""
        self._refresh_cables()
        return "" if self._storm else self._cables.describe(host)

    def rival_racks(self, host: str) -> dict[str, str]:
        """Returns where the host is said to be other than in its rack on record, each with who says so."""
        self._refresh_cables()
        return {} if self._storm else self._cables.rival_racks(host)

    def absentees(self, rack: str) -> dict[str, list[str]]:
        """Returns what `Cables.absentees` does: the rack's silent hosts that seem to have left it.

        A decision may rest on it, so it is exact even in a storm.
        """
        self._refresh_cables()
        if self._storm:
            self._cables.resume()
            self._cables.refresh()
        return self._cables.absentees(rack)

    def disputed(self) -> list[str]:
        """Returns the hypervisors that answer, and whose rack is in dispute."""
        self._refresh_cables()
        return [] if self._storm else self._cables.disputed()

    def unlisted_racks(self) -> dict[str, str]:
        """Returns the racks that only a roster or more cables can account for, each with the reason."""
        self._refresh_cables()
        return {} if self._storm else self._cables.unlisted()

    def kinds(self, *kinds: str) -> Windows:
        """Returns the windows of all known hosts of these kinds. The kind "" holds those that have never said."""
        self._refresh()
        return self._windows(Cover._of_kinds, *kinds)

    def _of_kinds(self, *kinds: str) -> _Group:
        if len(kinds) == 1:
            return _of(self._roll.kind(kinds[0]))
        return _together(*[self._group(Cover._of_kinds, kind) for kind in kinds])

    def hosts_whole(self) -> bool:
        """Returns whether every rack is accounted for.

        One that is attested as off, with its switch, is only excused.
        """
        self._refresh_cables()
        return not self._fleet_holes() and (roster_counts(self._state) or not self.kinds("switch").attested)

    def _fleet_holes(self) -> list[str]:
        """With neither backup nor roster, whole racks may be unheard of."""
        state = self._state
        holes = [*map(unknown_rack, self._topology.empty_racks()), *([STORM] if self._storm else self._cables.holes())]
        return holes + [UNLISTED] * (
            state.history.retired_in_doubt or not (roster_counts(state) or state.map.backup_hosts)
        )

    def everyone(self) -> Windows:
        """Returns the windows of all known hosts."""
        return self.kinds("", *KINDS)

    def progress(self) -> Progress:
        """Returns how far all known hosts have come, in numbers.

        Unlike `everyone`, it costs nothing more when many hosts are silent.
        """
        self._refresh()
        return Progress(*self._roll.extremes(), self._roll.count(UNFENCED))

    def roll(self) -> Roll:
        self._refresh()
        return self._roll

    def awaits_reports(self) -> bool:
        """Returns whether a connected agent still owes its baseline, or its first answer after a silence."""
        return bool(self.roll().owing)

    def anywhere(self, *kinds: str, table: str = "") -> Windows:
        """Returns the windows of all who could hold a thing that lives on these kinds of host.

        That includes hosts that we cannot name.
        """
        self._refresh_cables()
        return self._windows(Cover._anywhere, kinds, table)

    def _anywhere(self, kinds: tuple[str, ...], table: str) -> _Group:
        if self._storm:
            return _IN_STORM
        found, (switches, parts) = self._group(Cover._of_kinds, "", *kinds), self._group(Cover._of_kinds, "switch")
        if "switch" not in kinds and not roster_counts(self._state):  # The list of hosts rests on their cables.
            found = _together(found, _Group(Windows(attested=switches.attested, baseline=switches.baseline), parts))
        doubters = sorted({*self._topology.unsure, *self._topology.unsure_guests.by_owner})
        unsure = [host for host in doubters if self._is_unsure(host, table)]
        return self._finished(found, [*unsure, *(self.waits() if table != "volumes" else ()), *self._fleet_holes()])

    def reach(self, subnet: Subnet | None) -> Windows:
        """Returns the windows of all who could hold one of the subnet's addresses.

        Subnets of one reach and registrar share the answer.
        """
        self._refresh_cables()
        racks = subnet.racks if subnet and self.trusts_reach(subnet) else ()
        known = self._topology.hosts.get(registrar := subnet.registrar if subnet else "")
        outsider = "" if known and (not racks or known.rack in racks) else registrar
        if self.lacks_witness(subnet):
            return self._windows(Cover._unwitnessed, racks, outsider, _neutron_network(subnet))
        return self._windows(Cover._reach, racks, outsider)

    def lacks_witness(self, subnet: Subnet | None) -> bool:
        """Returns whether no agent lists the subnet's addresses, while some host cannot see all those of a port that
        may be on its network.

        A subnet with no name stands for all that are like it, on any network, so it lacks one only if they all do.
        """
        doubted = self._topology.unwitnessed
        if not (doubted.by_owner and subnet):
            return bool(doubted.by_owner)
        if not self._is_unlisted(subnet):
            return False
        network = _neutron_network(subnet)
        return bool(doubted[ANY_NETWORK] or (subnet.name and (not network or doubted[network])))

    def any_lacks_witness(self) -> bool:
        """Returns whether some subnet `lacks_witness`. Only those that no agent lists are looked at one by one."""
        groups = self._topology.catalogue.alike() if self._topology.needs_witness else ()
        names = (name for sample, names in groups if self._is_unlisted(sample) for name in names)
        return any(map(self.lacks_witness, map(self._topology.subnet, names)))

    def _is_unlisted(self, subnet: Subnet) -> bool:
        known = self._topology.map
        is_dropped = subnet.name in known.former_subnets and not known.reported_subnets.get(subnet.name)
        return is_dropped or known.is_outdated(subnet.name) or subnet.source in ("", "backup")

    def _unwitnessed(self, racks: tuple[str, ...], outsider: str, network: str) -> _Group:
        topology = self._topology
        near = {*topology.unwitnessed[ANY_NETWORK], *topology.unwitnessed[network]}
        hosts = sorted(filter(topology.answers, near if network else topology.needs_witness))
        return self._group(Cover._reach, racks, outsider).lacking(hosts)

    def _reach(self, racks: tuple[str, ...], outsider: str) -> _Group:
        """With a registrar that stands outside them, if any."""
        if outsider:
            registrar = _Group(self.host(outsider, "ips"), (self._roll.part([outsider]),))
            return _together(self._group(Cover._reach, racks, ""), registrar)
        if not racks:
            return self._group(Cover._anywhere, KINDS, "ips")
        topology = self._topology
        empty = [unknown_rack(r) for r in racks if r not in topology.racks and r not in topology.map.retired_racks]
        return self._finished(self._within(("", *racks), self._cables.lost, "ips"), self.waits(racks) + empty)

    def waits(self, racks: tuple[str, ...] = ()) -> list[str]:
        """Returns the names of the waits after write-offs in these racks, or in any if none is given.

        They count as hosts that have not answered.
        """
        waits = self._state.moves.waits.items()
        return [departed_from(host, wait) for host, wait in waits if not racks or wait.rack in ("", *racks)]

    def _finished(self, group: _Group, holes: list[str]) -> _Group:
        """Witnesses that are about to answer for the first time may yet name someone."""
        state = self._state
        fresh = (
            ()
            if state.epoch.has_settled
            else self._group(Cover._of_kinds, "switch", "storage").windows.fresh[:MOST_NAMED]
        )
        if state.recall_from > group.windows.baseline:
            group = _Group(group.windows._replace(baseline=state.recall_from), group.parts)
        return group.lacking([*holes, *fresh])

    def trusts_reach(self, subnet: Subnet) -> bool:
        """Returns whether the subnet's addresses can be in use only in the racks of its reach.

        A reach that only the backup states may have been stretched since.
        """
        narrow = (
            subnet.racks
            and subnet.source != "backup"
            and not self._state.map.is_outdated(subnet.name)
            and subnet.name not in self._state.evidence.untrusted_reaches
        )
        return bool(narrow) and not self._claimants.stray(subnet)

    @property
    def behind(self) -> bool:
        """Returns whether the next question would take longer than a step should."""
        topology = self._topology
        hosts = len(topology.dirty_hosts) + len(topology.rewired) + len(topology.catalogue.stale)
        return hosts > 2 * HOSTS_PER_STEP or bool(topology.unlocated) or self._claimants.backlog > 2 * PAIRS_PER_STEP

    def keep_up(self) -> None:
        """Takes in small changes, so that little is left for the question that ends a storm.

        Call it after each entry.
        """
        if not self.behind:
            self._note_storm()
        if not self.behind:
            self._cables.recount(NEVER, self._storm)
            self._topology.catalogue.refresh()
            if self._claimants.backlog > PAIRS_PER_STEP:
                self._claimants.catch_up()

    def prepare(self) -> bool:
        """Does one step of what the next question would have to wait for. Returns whether any is left."""
        topology = self._topology
        if topology.unlocated:
            topology.catch_up(LOCATED_AT_ONCE)
            self._take_in(4 * HOSTS_PER_STEP)  # While they are in the processor's cache.
            return True
        if self._roll.is_stale:
            self._take_in(4 * HOSTS_PER_STEP)
            return True
        self._note_storm()
        if len(topology.rewired) > HOSTS_PER_STEP:
            self._cables.recount(HOSTS_PER_STEP, self._storm)
        elif topology.catalogue.stale:
            topology.catalogue.refresh(2 * HOSTS_PER_STEP)
        elif self._claimants.backlog:
            self._claimants.catch_up(PAIRS_PER_STEP)
        else:
            self._refresh_cables()
            return False
        return True

    def _note_storm(self) -> None:
        self._refresh()
        was, self._storm = self._storm, self.in_storm()
        if was and not self._storm:
            self._cables.resume()

    def _refresh_cables(self) -> None:
        state, topology = self._state, self._topology
        storm = not state.epoch.has_settled and self._roll.owing > STORM_HOSTS
        if topology.unlocated or self._roll.is_stale or storm != self._storm:
            self._note_storm()
        listed = roster_counts(state), not state.map.backup_hosts, state.history.retired_in_doubt
        premises = (listed, state.epoch.has_settled, self._storm, state.recall_from, topology.reach_changes)
        if (not self._storm and self._cables.refresh()) or premises != self._premises:
            self._premises = premises
            self._racks.pop("", None)
            self._remedies.clear()
            self._groups.clear()
            self._joined.clear()

    def _refresh(self) -> None:
        if self._topology.unlocated:
            self._topology.catch_up()
        if self._roll.is_stale:
            self._take_in(NEVER)

    def _take_in(self, most: int) -> None:
        self._joined.clear()
        if racks := self._roll.refresh(most):
            self._groups.clear()
            for rack in racks:
                self._racks.pop(rack, None)
