"""Whether anyone claims a subnet's addresses from outside its reach.

A host has addresses in dozens of subnets, so pairs of the two are only ever handled as arrays. They are reduced to the
racks from which each subnet has been claimed. That list only grows, and the rows have the last word: they are looked
at when one of its racks lies outside the reach.
"""

from math import inf

import numpy as np
from numpy.typing import NDArray

from rollcall.replica.columns.column import view
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.fleet.topology import Topology
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import BINDING, CLAIM, CURRENT, UNBOUND
from rollcall.replica.facts.state import State

PAIRS_PER_STEP = 50_000  # About 3 ms.
_FEW_SOURCES = 50  # Looking up the rows of this many takes as long as a pass over all.
_LOW = np.uint64(0xFFFFFFFF)


class Claimants:
    """Subnets go by their numbers here."""

    def __init__(self, state: State, topology: Topology, claims: Claims) -> None:
        self._state, self._topology, self._claims = state, topology, claims
        self._racks = np.zeros(0, np.uint64)  # Sorted. Each is a subnet, and in the low half a rack.
        self._suspects: dict[int, tuple[str, ...]] = {}  # Those with a rack outside their reach, and that reach.
        self._strays: dict[int, int] = {}  # The first source that claims from there.
        self._unjudged: set[int] = set()  # Their entries in those two may be out of date.

    def stray(self, subnet: Subnet) -> Source | None:
        """Returns the first source that claims one of the subnet's addresses from outside its reach."""
        self.catch_up()
        if (number := self._claims.notes.subnet_numbers.get(subnet.name)) is None:
            return None
        if number in self._unjudged:
            self._judge(number, subnet.racks)
        return self._state.fleet.sources.get(self._strays.get(number, 0))

    def strays(self) -> list[tuple[str, Source]]:
        """Returns every subnet that is claimed from outside its reach, with the first source that does so."""
        self.catch_up()
        names = self._claims.subnet_names
        for number in list(self._unjudged):
            self._judge(number, subnet.racks if (subnet := self._topology.subnet(names[number])) else ())
        return [(names[number], self._state.fleet.sources[source]) for number, source in sorted(self._strays.items())]

    @property
    def backlog(self) -> int:
        return len(self._claims.claimed) // 8 + len(self._claims.unclaimed)

    def catch_up(self, most: int = 0) -> None:
        """Takes in what has changed, and so many of the new claims. With 0, it takes them all."""
        topology, claims = self._topology, self._claims
        if topology.unlocated:
            topology.catch_up()
        if topology.rereached:
            numbers = map(claims.notes.subnet_numbers.get, topology.rereached)
            self._unjudged.update(number for number in numbers if number is not None)
            topology.rereached.clear()
        if claims.unclaimed:
            self._unjudged.update(subnet for subnet, source in claims.unclaimed if self._strays.get(subnet) == source)
            claims.unclaimed.clear()
        if topology.rehoused:
            self._rehouse(topology.rehoused)
            topology.rehoused.clear()
        if claims.claimed:
            first = max(0, len(claims.claimed) - 8 * most) if most else 0
            self._take(np.frombuffer(claims.claimed[first:], np.uint64))
            del claims.claimed[first:]

    def _rehouse(self, sources: set[int]) -> None:
        claims = self._claims
        self._unjudged.update(subnet for subnet, source in self._strays.items() if source in sources)
        if len(sources) > _FEW_SOURCES:
            return claims.note_all_claims()
        for source in sources:
            rows = claims.numbers_of("ips", self._state.fleet.sources[source])
            claims.note_claims(rows[view(claims.role)[rows] < BINDING])
        return None

    def _take(self, pairs: NDArray[np.uint64]) -> None:
        sources, subnets = (pairs & _LOW).astype(np.intp), pairs >> np.uint64(32)
        racks = np.frombuffer(self._topology.source_racks, np.uint32)[sources]
        if self._suspects:
            names, chosen = self._topology.rack_names, np.isin(subnets.astype(np.intp), list(self._suspects))
            for subnet, source, rack in zip(
                *(each[chosen].tolist() for each in (subnets, sources, racks)), strict=True
            ):
                if source < self._strays.get(subnet, inf) and names[rack] not in self._suspects[subnet]:
                    self._unjudged.add(subnet)
        found = _distinct(np.sort(pairs & ~_LOW | racks))
        places = self._racks.searchsorted(found)
        new = self._racks.take(places, mode="clip") != found if len(self._racks) else np.ones(len(found), np.bool_)
        if new.any():
            self._racks = np.insert(self._racks, places[new], found[new])
            self._unjudged.update(set(_distinct(found[new] >> np.uint64(32)).tolist()).difference(self._suspects))

    def _judge(self, number: int, reach: tuple[str, ...]) -> None:
        """No racks means any."""
        self._unjudged.discard(number)
        self._suspects.pop(number, None)
        self._strays.pop(number, None)
        if not reach:
            return
        claims, names, racks = self._claims, self._topology.rack_names, self._topology.source_racks
        first, end = self._racks.searchsorted(np.array([number << 32, number + 1 << 32], np.uint64)).tolist()
        if not (outside := set(map(names.__getitem__, (self._racks[first:end] & _LOW).tolist())).difference(reach)):
            return
        self._suspects[number] = reach
        rows = claims.addresses_in([claims.subnet_names[number]], roles=(CLAIM, UNBOUND))
        sources = np.unique(view(claims.source["ips"])[rows[view(claims.status["ips"])[rows] == CURRENT]]).tolist()
        if stray := next((source for source in sources if names[racks[source]] in outside), 0):
            self._strays[number] = stray


def _distinct(ordered: NDArray[np.uint64]) -> NDArray[np.uint64]:
    return np.asarray(ordered[np.append(True, ordered[1:] != ordered[:-1])])
