"""Who the replicas are and which of them vote, and the steps by which that may change. See journal/members.md.

A request only says who is wanted. `following` then goes there a step at a time: a newcomer is a *learner*, with no
vote, until it has caught up; then the old voters and the new must each give a quorum; then the new go on alone.
A replica that is not wanted is a *spare*: it follows the log, and `spares` decides when it takes a voter's place.

A configuration is no entry of the log. It carries the stamp of the leader that made it, and the highest one counts.
"""

from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from itertools import islice

import msgspec
from msgspec.structs import replace

from rollcall.model.commands import command
from rollcall.model.protocol.log import Change
from rollcall.model.protocol.notes import Note
from rollcall.model.replicas import Addresses
from rollcall.model.signed import Admission, Removal, Signed, contents
from rollcall.replica.log.core import quorum

LEAST_VOTERS, MOST_VOTERS, MOST_REPLICAS = 3, 7, 15

Version = tuple[int, int]


class Invalid(Exception):
    """Why a change is refused."""


class Replica(msgspec.Struct, frozen=True):
    number: int
    addresses: Addresses | None = None  # None for the first replicas, whose addresses are in each server.toml.
    zone: str = ""
    admission: Signed | None = None
    removal: Signed | None = None  # It goes as soon as it has no vote.
    lapses: int = 0  # How often it has lately lost its vote by not working.


class Configuration(msgspec.Struct, frozen=True):
    replicas: tuple[Replica, ...]
    voters: frozenset[int]
    wanted: frozenset[int]  # The voters once the change is done. Any other replica that is not removed is a spare.
    outgoing: frozenset[int] = frozenset()  # The voters before, for as long as they must agree too.
    former: tuple[Replica, ...] = ()
    stamp: int = 0
    number: int = 0
    note: Note | None = None  # Of the last step, until the log is known to have it.
    vacancies: int = 0  # Votes of removed replicas, for spares that were not ready then.

    @classmethod
    def first(cls, size: int) -> "Configuration":
        return cls(tuple(map(Replica, range(size))), frozenset(range(size)), frozenset(range(size)))

    @property
    def version(self) -> Version:
        return self.stamp, self.number

    @property
    def numbers(self) -> list[int]:
        return [replica.number for replica in self.replicas]

    @property
    def removed(self) -> list[int]:
        return [replica.number for replica in self.former]

    @property
    def halves(self) -> tuple[frozenset[int], ...]:
        """The sets of voters that must each give a quorum."""
        return (self.voters, self.outgoing) if self.outgoing else (self.voters,)

    @property
    def voting(self) -> frozenset[int]:
        return self.voters | self.outgoing

    @property
    def spares(self) -> frozenset[int]:
        return frozenset(each.number for each in self.replicas if not each.removal) - self.wanted - self.voting

    @property
    def zones(self) -> dict[int, str]:
        return {replica.number: replica.zone for replica in self.replicas}

    @property
    def vital_zone(self) -> str:
        """The zone whose loss would leave no majority of the voters, if there is one."""
        for zone, votes in Counter(filter(None, map(self.zones.get, sorted(self.voters)))).most_common(1):
            if len(self.voters) - votes < quorum.majority(len(self.voters)):
                return zone
        return ""

    @property
    def is_changing(self) -> bool:
        return bool(self.outgoing) or self.voters != self.wanted or any(each.removal for each in self.replicas)

    @property
    def is_the_sites(self) -> bool:
        """A restore made it of the operator's documents. No leader has stamped it, so its version says nothing."""
        return not self.stamp and self.number > 0

    def knows_more_than(self, other: "Configuration") -> bool:
        """Of admissions and removals, which cannot be taken back."""
        return self._events() > other._events()

    def caught_up_with(self, site: "Configuration") -> "Configuration":
        """With the site's changes done. No document tells of later zones, or of which spares have taken a vote.

        The result is the site's, with a version above that of the site's own."""
        if not self.number:
            return site
        own, wanted = {each.number: each for each in (*self.replicas, *self.former)}, set(self.wanted)
        for each in sorted((*site.replicas, *site.former), key=lambda each: each.number):
            if each.admission and each.number not in own:
                said = contents(each.admission, Admission)
                if not said.spare if said.replaces is None else said.replaces in wanted:
                    wanted.add(each.number)
        merged = replace(site, replicas=tuple(own.get(each.number, each) for each in site.replicas))
        staying = sorted(wanted.intersection(site.numbers))
        heirs = merged.best_placed(set(site.numbers) - wanted, staying)
        size = min(max(len(staying), len(self.wanted) + self.vacancies), MOST_VOTERS)
        voters = frozenset([*staying, *heirs][:size])
        return replace(merged, voters=voters, wanted=voters, number=site.number + self.number)

    def _events(self) -> set[tuple[int, str]]:
        everyone = *self.replicas, *self.former
        return {(each.number, "in") for each in everyone} | {(each.number, "out") for each in everyone if each.removal}

    def is_majority(self, numbers: Collection[int]) -> bool:
        return all(len(half.intersection(numbers)) >= quorum.majority(len(half)) for half in self.halves)

    def reached_by_a_majority(self, indexes: Mapping[int, int]) -> int:
        ranked = (sorted((indexes.get(number, 0) for number in half), reverse=True) for half in self.halves)
        return min(each[quorum.majority(len(each)) - 1] for each in ranked)

    def announcements(self) -> Iterator[Signed]:
        """For agents, gateways and clients: the admission of each voter and spare, and a removal once it is done."""
        settled = self.voting | self.spares
        yield from (each.admission for each in self.replicas if each.admission and each.number in settled)
        yield from (each.removal for each in self.former if each.removal)

    def check(self) -> "Configuration":
        numbers = self.numbers + self.removed
        places = [each.addresses.log for each in self.replicas if each.addresses]
        staying = {each.number for each in self.replicas if not each.removal}
        if len(set(numbers)) < len(numbers):
            raise Invalid("a replica's number is never used again, and this one is taken")
        if len(set(places)) < len(places):
            raise Invalid("two replicas would have one address")
        if not (self.voters and self.voting <= set(self.numbers) and self.wanted <= staying):
            raise Invalid("the voters must be among the replicas")
        if len(self.wanted) > MOST_VOTERS or len(self.replicas) > MOST_REPLICAS:
            raise Invalid(f"a cluster has at most {MOST_VOTERS} voters, and {MOST_REPLICAS} replicas in all")
        return self

    def best_placed(self, spares: Collection[int], voters: Collection[int]) -> Iterator[int]:
        """The spares, each from the zone that has the fewest of these voters and of the spares before it."""
        zones, left = self.zones, sorted(spares)
        votes = Counter(zones[number] for number in voters)
        while left:
            left.remove(best := min(left, key=lambda number: votes[zones[number]]))
            votes[zones[best]] += 1
            yield best

    def asked(self, change: Change, ready: Collection[int] = ()) -> "Configuration":
        """With the operator's wishes noted, and the same voters. A request that is repeated changes nothing."""
        wished = self._with_members(change.admissions, change.removals, ready)._with_zones(change.zones, change.after)
        if wished == self:
            return self
        return replace(wished, note=Note(self.number + 1, change.who, "; ".join(self._differences(wished)))).check()

    def _differences(self, wished: "Configuration") -> Iterator[str]:
        before = {each.number: each for each in self.replicas}
        for each in wished.replicas:
            was = before.get(each.number) or Replica(each.number)
            if each.addresses and not was.addresses:
                role = "replica" if each.number in wished.wanted else "spare replica"
                yield f"add {role} {each.number} at {each.addresses.api}"
            if each.zone != was.zone:
                yield f"put replica {each.number} in " + (f"zone {each.zone}" if each.zone else "no zone")
            if each.removal and not was.removal:
                yield f"remove replica {each.number}"

    def _with_zones(self, zones: Mapping[int, str], after: int) -> "Configuration":
        if strangers := zones.keys() - self.numbers:
            raise Invalid(f"there is no replica {min(strangers)}")
        replicas = tuple(replace(each, zone=zones.get(each.number, each.zone)) for each in self.replicas)
        if replicas != self.replicas and after != self.number:
            raise Invalid("the members have changed since this request was made, so make it again")
        return replace(self, replicas=replicas)

    def _with_members(
        self, admissions: Collection[Signed], removals: Collection[Signed], ready: Collection[int]
    ) -> "Configuration":
        """A voter that is removed with no successor leaves its vote to a spare, once that is ready."""
        known = [each.admission.payload for each in (*self.replicas, *self.former) if each.admission]
        admitted = {signed: contents(signed, Admission) for signed in admissions if signed.payload not in known}
        replicas = [*self.replicas, *(Replica(a.replica, a.addresses, a.zone, s) for s, a in admitted.items())]
        going = {contents(signed, Removal).replica: signed for signed in removals}
        if strangers := going.keys() - {each.number for each in (*replicas, *self.former)}:
            raise Invalid(f"there is no replica {min(strangers)}")
        replicas = [replace(each, removal=each.removal or going.get(each.number)) for each in replicas]
        wanted = self.wanted.union(a.replica for a in admitted.values() if a.replaces is None and not a.spare)
        wanted = wanted.union(a.replica for a in admitted.values() if a.replaces in wanted).difference(going)
        wished = replace(self, replicas=tuple(replicas))
        idle = {each.number for each in replicas if not each.removal} - wanted  # With spares that have borrowed a vote.
        heirs = wished.best_placed(idle.intersection(ready), wanted)
        wanted = wanted.union(islice(heirs, max(len(self.wanted) - len(wanted), 0)))
        if len(wanted) < min(LEAST_VOTERS, len(self.wanted)):
            raise Invalid(f"a cluster keeps at least {LEAST_VOTERS} voters, so replace the replica instead")
        self._check_successors(wanted, going)
        vacancies = min(len(self.wanted) + self.vacancies - len(wanted), len(idle - wanted))
        return replace(wished, wanted=wanted, vacancies=max(vacancies, 0))

    def _check_successors(self, wanted: frozenset[int], going: Collection[int]) -> None:
        """A removal cannot be taken back. So a voter whose removal waits for a newcomer loses that one only if the
        request names the voter too."""
        leaving = [r.number for r in self.replicas if r.removal and r.number in self.voters and r.number not in going]
        newcomers = self.wanted - self.voters
        if len(wanted - self.voters) < min(len(leaving), len(newcomers)):
            moving = command("replicas", "replace", str(min(newcomers - wanted)), "--host", "HOST")
            removing = command("replicas", "remove", *map(str, sorted({*leaving, *going})))
            raise Invalid(
                f"replica {leaving[0]} is being removed, and would go with no successor. Name another machine with"
                f" `{moving}`, or do without one: `{removing}`"
            )

    def awaited(self, ready: Collection[int]) -> frozenset[int]:
        """The wanted voters take over once every newcomer is ready, and a majority of them all."""
        unready = self.wanted.difference(ready)
        is_enough = len(self.wanted - unready) >= quorum.majority(len(self.wanted))
        return unready - self.voters if is_enough else unready

    def following(self, ready: Collection[int]) -> "Configuration":
        """The next step, or the same if there is none yet."""
        going = tuple(each for each in self.replicas if each.removal and each.number not in self.voters)
        if self.outgoing or going:
            replicas = tuple(each for each in self.replicas if each not in going)
            return replace(self, replicas=replicas, outgoing=frozenset(), former=self.former + going).check()
        if self.voters != self.wanted and not self.awaited(ready):
            return self._with_voters(self.wanted, "an operator asked")
        return self

    def swapped(self, heirs: Mapping[int, int], why: str) -> "Configuration":
        """Each of these voters gives way to its spare. One that was waiting for a successor only lends it the vote."""
        voters, wanted = (frozenset(heirs.get(n, n) for n in numbers) for numbers in (self.voters, self.wanted))
        return replace(self, wanted=wanted)._with_voters(voters, why)

    def filled(self, spares: Collection[int]) -> "Configuration":
        heirs = list(islice(self.best_placed(spares, self.voters), self.vacancies))
        wished = replace(self, wanted=self.wanted.union(heirs), vacancies=self.vacancies - len(heirs))
        return wished._with_voters(wished.wanted, "a removed replica had left its vote")

    def _with_voters(self, voters: frozenset[int], why: str) -> "Configuration":
        old, new = (", ".join(map(str, sorted(numbers))) for numbers in (self.voters, voters))
        note = Note(self.number + 1, "", f"change the voters from {old} to {new}", why)
        return replace(self, voters=voters, outgoing=self.voters, note=note).check()
