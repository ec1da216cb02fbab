"""The roll: for each expected host, what it has shown, as three numbers in arrays. `Cover` joins them.

A host that changes or answers costs about a microsecond, in a fleet of any size.
"""

from array import array
from collections import Counter
from collections.abc import Iterable
from typing import get_args

import numpy as np
from numpy.typing import NDArray

from rollcall.model.protocol.agent import AWAITS_SIGNATURE
from rollcall.model.tables import Row
from rollcall.model.views import HostStatus
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.fleet.host import Host, take_first
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.fleet.topology import KIND_CODES, Topology
from rollcall.replica.facts.state import State

NEVER = 1 << 62

# A host's code is the sum of its marks, and its status above them. `Windows` says what the first five mean.
LISTED = MISSING, ATTESTED, UNFENCED, FRESH, UNHEARD = 1, 2, 4, 8, 16
OWING = 32  # It is connected and can see, but has yet to report.
LOST = 64  # It is missing, and has reported before.
FENCED = 128
_ANY_LIST, _STATUS_SHIFT = sum(LISTED), 8
_STATUSES: tuple[str, ...] = ("", *get_args(HostStatus))
_STATUS_CODES = {status: number << _STATUS_SHIFT for number, status in enumerate(_STATUSES)}
_COVERED, _REPORTED = _STATUS_CODES["covered"], _STATUS_CODES["reported"]
_OTHER_BITS = (1 << _STATUS_SHIFT) - 1 - FRESH
_STATUS_BITS = 0xFFFF >> _STATUS_SHIFT << _STATUS_SHIFT
_COVERED_BITS = _STATUS_BITS | FRESH
_NEWCOMER = MISSING | UNHEARD | FRESH | OWING | _STATUS_CODES["connected"]  # Nearly every host, before the storm.
ANSWERING = "hundreds of hosts that are about to answer a roll call"
_MOST_FRESH = 200  # More are not named: each batch of answers to the first roll call would list them again.
_FEW = 150  # Hosts. Below this a loop is quicker than numpy's calls.

Plain = tuple[str, int, int, int, Row]  # A host's kind and VMs, the vcpus and RAM that those leave, and its row.
Lists = tuple[tuple[str, ...], ...]
_Named = dict[int, tuple[bytes, tuple[str, ...]]]  # By mark: the places that have it, and their names.
_NO_LISTS: Lists = ((),) * len(LISTED)


def host_status(sources: list[Source]) -> HostStatus:
    if len(sources) != 1:
        return "clone" if sources else "silent"
    stage, lapse = sources[0].stage, sources[0].lapse
    if stage == "lapsed" or stage == "owing":
        return lapse.kind if lapse and not lapse.past else "blind" if sources[0].overdue else "connected"
    return stage


def is_fenced(sources: list[Source]) -> bool:
    """Returns whether all these sources answer, and no old daemon runs free there.

    It assumes that the rebuild does more than observe.
    """
    return bool(sources) and all(source.reachable and not source.legacy for source in sources)


def _awaits_signature(source: Source) -> bool:
    """Returns whether it takes commands only after `epoch renew`, given that the rebuild does more than observe."""
    return source.unfit == AWAITS_SIGNATURE if source.unfit else not source.obeys


def _view(column: "array[int]") -> NDArray[np.int64]:
    """An array cannot grow while this exists."""
    return np.frombuffer(column, column.typecode)


class Part:
    """Some hosts of the roll. Until one of them changes in more than its round, only `earliest` is worked out anew."""

    __slots__ = ("_earliest", "_last", "_places", "_roll", "baseline", "lists")

    def __init__(self, roll: "Roll", places: list[int] | NDArray[np.intp], named: _Named | None = None) -> None:
        """`named` is kept from the last part of the same hosts, so that only the lists that have changed are made."""
        self._roll, self._last, self._earliest, self.lists = roll, 0, -1, _NO_LISTS
        name, codes = roll.names.__getitem__, roll.codes
        if isinstance(places, list) and len(places) < _FEW:
            self.baseline = max(map(roll.baselines.__getitem__, places), default=0)
            if listed := [place for place in places if codes[place] & _ANY_LIST]:
                self.lists = tuple(tuple([name(place) for place in listed if codes[place] & mark]) for mark in LISTED)
        else:
            places, named = np.asarray(places), {} if named is None else named
            self.baseline, marks = int(_view(roll.baselines)[places].max(initial=0)), _view(codes)[places]
            for mark in LISTED:
                some = places[marks & mark > 0]
                if mark == FRESH and len(some) > _MOST_FRESH:
                    named[mark] = b"?", (ANSWERING,)
                elif (key := some.tobytes()) != named.get(mark, (None,))[0]:
                    named[mark] = key, tuple(map(name, some.tolist()))
            self.lists = tuple(named[mark][1] for mark in LISTED)
        self._places = places

    def earliest(self) -> int:
        """Returns the last call that all of them who are reachable have answered."""
        rounds, places = self._roll.rounds, self._places
        if not len(places):
            return NEVER
        if rounds[self._last] != self._earliest:  # Rounds only rise, so it stands until the last to answer does again.
            if isinstance(places, list):
                self._last = min(places, key=rounds.__getitem__)
            else:
                self._last = int(places[_view(rounds)[places].argmin()])
            self._earliest = rounds[self._last]
        return self._earliest


class Roll:
    def __init__(self, state: State, topology: Topology) -> None:
        self._state, self._topology = state, topology
        self.names = topology.names  # By place. A host keeps its place, with code 0 while it is not expected.
        self.racks, self._kinds = topology.host_racks, topology.kinds
        self.plain: list[Plain | None] = []  # Of those that answer and obey, with nothing to remark on.
        self.codes, self.baselines, self.rounds = array("H"), array("q"), array("q")  # Unreachable: 0 and NEVER.
        self.owing = 0  # How many are marked so.
        self.unsigned: set[str] = set()  # Those that answer, and would obey only a fresh signature.
        self._named: dict[str, _Named] = {}  # By kind.
        self._laggards: dict[str, int] = {}  # By kind: one that `has_answered` found wanting, to be looked at first.
        self._in_full: set[str] = set()  # The kinds in which it found none, until any host next changes.
        self._counts = [0] * (len(_STATUSES) << _STATUS_SHIFT)  # By code,
        self._seen = {0}  # of which only these few have occurred.
        self._extremes: tuple[int, int, int] | None = None  # The latest baseline; the earliest round and its place.

    def marks(self, name: str, sources: list[Source]) -> int:
        """Returns the marks of a host that is not reachable."""
        source = sources[0] if len(sources) == 1 else None
        if self._state.operator.attested.get(name):
            return ATTESTED
        if name in self._topology.map.retired:
            return 0
        if source and source.counted:
            return MISSING
        return MISSING | UNHEARD | FRESH if source and source.stage == "owing" else MISSING | UNHEARD

    def _unreachable_code(self, name: str, sources: list[Source]) -> int:
        source = sources[0] if len(sources) == 1 else None
        if (
            source
            and source.gateway
            and not (
                source.last_report or source.quiet or source.lapse or source.overdue or self._state.operator.attested
            )
        ):
            return _NEWCOMER
        code = self.marks(name, sources) | _STATUS_CODES[host_status(sources)]
        if any(each.stage == "owing" for each in sources):
            code |= OWING
        if code & MISSING and source and source.last_report:
            code |= LOST
        return code | FENCED if len(sources) > 1 and is_fenced(sources) else code

    @property
    def is_stale(self) -> bool:
        topology = self._topology
        return bool(topology.dirty_hosts or topology.answered or len(self.codes) < len(self.names))

    def refresh(self, most: int = NEVER) -> set[str]:
        """Takes in this many of the hosts that were touched. Returns the racks in which more than rounds changed."""
        topology, counts, plain = self._topology, self._counts, self.plain
        codes, baselines, rounds = self.codes, self.baselines, self.rounds
        racks, topology.dirty_racks = topology.dirty_racks, set()
        if new := len(self.names) - len(codes):
            plain += [None] * new
            codes.extend([0] * new)
            baselines.extend([0] * new)
            rounds.extend([NEVER] * new)
            counts[0] += new
        if topology.answered:
            self._take_answers(racks)
        for host in take_first(topology.dirty_hosts, most):
            place, sources = host.place, host.sources
            if host.expected and len(sources) == 1 and (source := sources[0]).reachable:
                baseline, round, host.answers = source.baseline, source.round, True
                code = (_COVERED if round > baseline else _REPORTED) | (UNFENCED if source.legacy else FENCED)
                if not source.counted:
                    code |= FRESH
                plain[place] = self._plain(host, source)
                (self.unsigned.add if _awaits_signature(source) else self.unsigned.discard)(host.name)
            else:
                self.unsigned.discard(host.name)
                plain[place], baseline, round, host.answers = None, 0, NEVER, False
                code = self._unreachable_code(host.name, sources) if host.expected else 0
            if changed := code ^ (old := codes[place]):
                counts[old] -= 1
                counts[code] += 1
                self._seen.add(code)
                codes[place] = code
                if changed & OWING:
                    self.owing += 1 if code & OWING else -1
                if changed & (MISSING | ATTESTED):
                    topology.rewired[host] = None
            if changed & _ANY_LIST or baseline != baselines[place] or round < rounds[place]:
                baselines[place] = baseline
                racks.add(host.rack)
            rounds[place] = round
        if racks:
            self._extremes, self._in_full = None, set()
        return racks

    def _take_answers(self, racks: set[str]) -> None:
        """Adds the racks of hosts that are covered for the first time."""
        topology, codes, baselines, rounds = self._topology, self.codes, self.baselines, self.rounds
        answered, topology.answered, dirty, counts = topology.answered, {}, topology.dirty_hosts, self._counts
        for host in answered:
            if host in dirty or not (baseline := baselines[place := host.place]):
                dirty[host] = None
                continue
            round = rounds[place] = host.sources[0].round
            if (old := codes[place]) & _COVERED_BITS != _COVERED and round > baseline:
                code = codes[place] = old & _OTHER_BITS | _COVERED
                counts[old] -= 1
                counts[code] += 1
                self._seen.add(code)
                if old & FRESH:
                    racks.add(host.rack)

    def _plain(self, host: Host, source: Source) -> Plain | None:
        row = host.row
        if source.legacy or not source.obeys or "unsure" in row.attributes or not host.reported:
            return None
        vms, vcpus, ram = self._topology.map.usage.get(source.id, (0, 0, 0))
        if host.kind != "hypervisor":
            return host.kind, vms, 0, 0, row
        if blanks.lacking("hosts", row):  # Its room depends on the backup.
            return None
        return "hypervisor", vms, int(row.vcpus or 0) - vcpus, int(row.ram_mb or 0) - ram, row

    def part(self, hosts: Iterable[str]) -> Part:
        """Returns the part of the roll that has these hosts. Those that are not expected count for nothing."""
        return Part(self, [host.place for host in self._topology.records(hosts)])

    def _places_of(self, kind: str) -> NDArray[np.intp]:
        return np.flatnonzero(_view(self._kinds) == KIND_CODES[kind])

    def kind(self, kind: str) -> Part:
        return Part(self, self._places_of(kind), self._named.setdefault(kind, {}))

    def of_kind(self, kind: str) -> list[str]:
        return list(map(self.names.__getitem__, self._places_of(kind).tolist()))

    def has_answered(self, kind: str) -> bool:
        """Returns whether all of this kind are reachable, and have answered a call since their own baselines."""
        if kind in self._in_full:
            return True
        code, place = KIND_CODES[kind], self._laggards.get(kind)
        if place is not None and self._kinds[place] == code and self.codes[place] & _STATUS_BITS != _COVERED:
            return False
        if not (lagging := (_view(self._kinds) == code) & (_view(self.codes) & _STATUS_BITS != _COVERED)).any():
            self._in_full.add(kind)
            return True
        self._laggards[kind] = int(lagging.argmax())
        return False

    def count(self, mark: int) -> int:
        return sum([self._counts[code] for code in self._seen if code & mark])

    def marked(self, mark: int) -> list[str]:
        return list(map(self.names.__getitem__, np.flatnonzero(_view(self.codes) & mark).tolist()))

    def each_status(self) -> list[HostStatus]:
        """Returns every host's status, by its place."""
        statuses: list[HostStatus] = np.array(_STATUSES, object)[_view(self.codes) >> _STATUS_SHIFT].tolist()
        return statuses

    def statuses(self) -> Counter[str]:
        found = Counter(fenced=self.count(FENCED))
        for code in sorted(self._seen - {0}):
            found[_STATUSES[code >> _STATUS_SHIFT]] += self._counts[code]
        return +found

    def extremes(self) -> tuple[int, int]:
        """Returns the latest baseline and the earliest round of all who are reachable."""
        if not self.names:
            return 0, NEVER
        if not self._extremes or self.rounds[self._extremes[2]] != self._extremes[1]:
            place = int(_view(self.rounds).argmin())
            self._extremes = int(_view(self.baselines).max()), self.rounds[place], place
        return self._extremes[:2]
