"""What has left this host within the last `gap_s`, and so may be on no host. See docs/evidence.md, rule 4."""

from math import inf

from rollcall.model.machine import FREEING, Change, Scan
from rollcall.model.protocol.agent import MAX_HOLDS, Hold, Holding
from rollcall.model.tables import Tables
from rollcall.model.travellers import Traveller, travellers

KEEP_LANDINGS_S = 60.0  # Beyond `gap_s`, since a live migration's source lets go after the landing.


class Holds:
    def __init__(self) -> None:
        self.told = Holding()
        self.due_at = inf  # When that next changes by itself.
        self.acknowledged = 0  # A store has saved the steps before this one.
        self._gap_s, self._gap_is_assumed = 0.0, False
        self._holds: list[tuple[float, Hold]] = []  # Each with the time at which it ends.
        self._landings: list[tuple[float, Hold]] = []
        self._arriving: dict[Traveller, str] = {}  # Each with its migration's id.
        self._sure_at = -inf

    @property
    def first_step(self) -> float:
        """The journal needs its steps from this one on, since they have the rows that are held."""
        return self._holds[0][1].number if self._holds else inf

    def begin(self, scan: Scan, now: float, was_watching: bool) -> None:
        """Before a scan's changes."""
        self._gap_s, self._gap_is_assumed = scan.gap_s, scan.gap_is_assumed
        if scan.lost_events or scan.unwatched or not was_watching:
            self.doubt(now, 0 if scan.lost_events else scan.recalls_s)

    def renew(self, change: Change, step: int, now: float) -> None:
        """For a change that may have happened again, and that is no step of the journal's."""
        added, until = travellers(change.added), now + self._gap_s - change.age_s
        for thing, power in travellers(change.removed).items():
            if until > now and _may_live_on(change, power, added.get(thing)):
                new = Hold(*thing, change.migration, step)
                if places := [at for at, (_, hold) in enumerate(self._holds) if hold[:3] == new[:3]]:
                    ends_at, hold = self._holds[places[-1]]
                    self._holds[places[-1]] = max(ends_at, until), hold
                else:
                    self._holds.append((until, new))

    def doubt(self, now: float, ago_s: float = 0) -> None:
        """Something may have left so long ago, of which it knows nothing."""
        if ago_s < self._gap_s:
            self._sure_at = max(self._sure_at, now + self._gap_s - ago_s)

    def follow(self, change: Change, known: Tables, step: int, now: float) -> None:
        """`known` are those of its removed rows that an earlier step or scan has shown."""
        removed, added, until = travellers(change.removed), travellers(change.added), now + self._gap_s - change.age_s
        for thing, power in removed.items():
            if until > now and _may_live_on(change, power, added.get(thing)):
                self._holds.append((until, Hold(*thing, change.migration, step)))
                if thing not in travellers(known) and not change.removed.get("ports"):
                    self.doubt(now)  # Nothing says which addresses went with it.
        arriving = {thing: self._arriving.pop(thing, "") for thing in removed}
        for thing, power in () if change.why else added.items():
            if migration := change.migration or arriving.get(thing, ""):
                if power == "migrating-in":  # It may yet be aborted.
                    self._arriving[thing] = migration
                else:  # One that has stopped may be only the definition of one that was, so it ends no hold.
                    has_landed = change.migration or power != "stopped"
                    self._landings.append((until if has_landed else now, Hold(*thing, migration, step)))

    def expire(self, now: float) -> None:
        if sum(until > now for until, _ in self._holds) > MAX_HOLDS:
            self.doubt(now)
        self._holds = [each for each in self._holds if each[0] > now][-MAX_HOLDS:]
        self._landings = [
            (until, came)
            for until, came in self._landings
            if until + KEEP_LANDINGS_S > now or came.number >= self.acknowledged
        ][-MAX_HOLDS:]
        is_unsure = now < self._sure_at
        ends = [until for until, _ in self._holds + self._landings if until > now] + [self._sure_at] * is_unsure
        self.due_at = min(ends, default=inf)
        landings = [came for until, came in self._landings if until > now]
        earlier = [came for until, came in self._landings if until <= now]
        holds = [hold for _, hold in self._holds]
        self.told = Holding(self._gap_s, is_unsure, holds, landings, earlier, self._gap_is_assumed)


def _may_live_on(change: Change, before: str, after: str | None) -> bool:
    """A VM that migrates may leave its definition behind."""
    if after is None:
        return change.why not in FREEING
    return after == "stopped" and (change.why == "migrated" or before == "migrating-out")
