"""When a spare takes a voter's place. See journal/spares.md.

A swap is a change of members like any other, so safety depends on nothing here.
"""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

from msgspec.structs import replace

from rollcall.replica.log.core import roll
from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.core.member import Member

_MOST_DOUBLINGS = 7


@dataclass(slots=True)
class _Health:
    out_s: float = 0.0  # How long it has not worked. 0 while it does.
    steady_s: float = 0.0  # How long it has worked, or had before that.


class Spares:
    """Every replica keeps the times, so that an election does not begin them anew."""

    def __init__(self, member: Member) -> None:
        self._member, self._watched_at = member, member.now
        self._health: dict[int, _Health] = {}
        self.is_due = False  # Whether `swap` had anything to do at the last heartbeat.

    def watch(self) -> None:
        """Time without a quorum counts against nobody, since nobody can rejoin in it."""
        member = self._member
        passed_s, self._watched_at = member.now - self._watched_at, member.now
        if not (member.configuration.spares and member.has_quorum):
            self.is_due = False
            return
        self._health = {number: self._health.get(number) or _Health() for number in member.configuration.numbers}
        working = roll.wholly_working(member)
        for number, health in self._health.items():
            if number not in working:
                health.out_s += passed_s
            elif health.out_s:
                health.out_s = health.steady_s = 0.0
            else:
                health.steady_s += passed_s
        self.is_due = self.swap(roll.ready(member)) is not None

    def swap(self, ready: Collection[int]) -> Configuration | None:
        now, working = self._member.configuration, roll.wholly_working(self._member)
        if now.outgoing or not (spares := now.spares.intersection(ready, self._health)):
            return None
        dead_after = self._member.tuning.dead_after
        if dead := sorted(n for n in now.voters - working if self._health.get(n, _Health()).out_s >= dead_after):
            return self._replace(dead[: len(spares)], spares, now.voters & working)
        if now.is_changing or not now.voters <= working:
            return None
        return now.filled(spares) if now.vacancies else self._spread(spares)

    def _replace(self, dead: list[int], spares: frozenset[int], working: frozenset[int]) -> Configuration:
        now, tuning = self._member.configuration, self._member.tuning
        why = f"{roll.names(dead)} did not work for {tuning.dead_after:g} s"
        swapped = now.swapped(dict(zip(dead, now.best_placed(spares, working), strict=False)), why)
        forgiven = {n for n in dead if self._health[n].steady_s > 2 * self._back_off_s(_MOST_DOUBLINGS + 1)}
        replicas = (
            replace(each, lapses=1 if each.number in forgiven else each.lapses + 1) if each.number in dead else each
            for each in now.replicas
        )
        return replace(swapped, replicas=tuple(replicas))

    def _spread(self, spares: frozenset[int]) -> Configuration | None:
        """One vote leaves a zone whose loss would stop the store. Each such swap evens the zones out, so they end."""
        now = self._member.configuration
        if not (crowded := now.vital_zone):
            return None
        zones, lapses = now.zones, {each.number: each.lapses for each in now.replicas}
        votes = Counter(filter(None, map(zones.get, now.voters)))
        steady = [number for number in spares if self._health[number].steady_s >= self._back_off_s(lapses[number])]
        spare = next(now.best_placed([number for number in steady if zones[number]], now.voters), None)
        if spare is None or votes[zones[spare]] + 1 >= votes[crowded]:
            return None
        voter = max(number for number in now.voters if zones[number] == crowded and number != self._member.id)
        return now.swapped({voter: spare}, f"zone {crowded} had {votes[crowded]} of {len(now.voters)} votes")

    def _back_off_s(self, lapses: int) -> float:
        return self._member.tuning.steady_for * (1 << min(max(lapses - 1, 0), _MOST_DOUBLINGS))
