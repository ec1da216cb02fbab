"""The leader's table of leases. Names are opaque, and a renewal costs no entry: it is confirmed as a read is.

Only an entry ends a lease, so that every ledger ends it at the same place. A read that begins after that entry was
added waits for its commit. So no read shows a lease that has run out, even if no disk can write. The same goes for a
connection whose date has grown too old: see `dates`.
"""

from collections.abc import Callable
from dataclasses import dataclass

from rollcall.model.protocol import leases
from rollcall.model.protocol.gateway import EVERY_CONNECTION
from rollcall.model.protocol.leases import UNNAMED
from rollcall.model.protocol.log import Dates, Opaque, Renewal
from rollcall.replica.log.core.dates import Dated, inherited, shifted
from rollcall.replica.log.core.member import Member
from rollcall.replica.log.core.messages import Kind

# The log must go on growing, or an old copy of it would hold every position that agents remember.
LIST_EVERY_S = 1.0
OVERDUE_S = 2.0  # A shorter silence is listed as none, so that ending it takes no entry.
# A new leader holds reads back for this long at most, sooner than call hosts stale by dates that it only inherited.
PATIENCE_S = 2.0
_A_MOMENT_S = 1e-6


@dataclass(slots=True)
class _Lease:
    since: int  # No entry after this one has left it out.
    until: float | None = None  # Set at the next tick, since the last one may have been long ago.
    doubted: bool = False  # The log may say that it is silent.
    number: int = 0  # The highest of the renewals counted.


class Leases:
    def __init__(self, member: Member, first: int, add: Callable[[Kind, Opaque], int]) -> None:
        self.awaited = 0  # A read that begins now needs this index applied.
        self._member, self._add = member, add
        self._held: dict[str, _Lease] = {}
        self._ended_at = first  # The last entry that may have ended a lease.
        self._inherited: _Lease | None = _Lease(first)  # Stands for all that earlier leaders granted.
        self._took_over = False
        self._wall = self._listed_at = 0.0
        self._counted_to: float | None = None  # The lists so far cover the time until then.
        self._dated: dict[str, Dated] = {}
        self._clocks: dict[int, float] = {}  # As of the last tick.
        self._patient_until = member.now

    def take_over(self) -> None:
        """Counts the time since the last list. It calls every holder silent, so the next leader counts this term."""
        member = self._member
        leaderless_s = 0.0 if member.listed_by is None else member.clock - member.listed_by
        self._took_over, self._listed_at = True, member.clock
        last = leases.decode(member.last_list) or leases.Holders(0, None)
        self._dated, self._clocks = inherited(last, member.boot), last.clocks
        if leaderless_s < leases.RUN_OUT_S:  # Or else every gateway has started again under a new name.
            self._patient_until += PATIENCE_S
        holders = leases.Holders(0, None, {}, _A_MOMENT_S, leaderless_s, dates=last.dates, clocks=last.clocks)
        self.awaited = self._add("member", leases.encode(holders))

    def admits_a_read(self) -> bool:
        """If so, `awaited` covers all that is stale by now."""
        now = self._member.clock
        due = [dated for dated in self._dated.values() if dated.has_unlisted(now)]
        if not all(map(self._is_spared, due)):
            self._list(now)
        return not any(map(self._is_spared, due))

    def renew(self, renewal: Renewal, nonce: bytes) -> int:
        """Returns the index since which this name has held its lease.

        A renewal that a later one has overtaken prolongs nothing. It is still confirmed: its holder counts from when it
        was sent, and the later one has given at least as much.
        """
        lease = self._held.setdefault(renewal.name, _Lease(self._ended_at, doubted=bool(self._inherited)))
        if renewal.number > lease.number:
            lease.number, lease.until, self._wall = renewal.number, None, renewal.at
            dated = self._dated.setdefault(renewal.name, Dated(self._dates_of_the_unnamed()))
            if renewal.nonce == nonce:
                dated.renew(renewal.dates)
            if lease.doubted:  # The next leader would go on counting, so the log must hear of this first.
                lease.doubted, lease.since = False, self._list(self._member.clock)
        if renewal.data:
            self._add("data", renewal.data)
        return lease.since

    def tick(self) -> None:
        member, now = self._member, self._member.clock
        clocks = {peer.boot: peer.hello.clock for peer in member.peers.values() if peer.hello}
        if clocks.keys() - self._clocks.keys():  # A replica that has just started could inherit no date.
            self._listed_at = now - LIST_EVERY_S
        self._clocks = clocks
        self._counted_to = now if self._counted_to is None else self._counted_to
        ended = [name for name, lease in self._held.items() if _has_run_out(lease, now)]
        for name in ended:
            del self._held[name]
        if first_list := bool(self._inherited and _has_run_out(self._inherited, now)):
            self._inherited = None
        if ended or first_list:
            self._dated = {name: each for name, each in self._dated.items() if self._inherited or name in self._held}
            self.awaited = self._ended_at = self._list(now)
        elif (self._held or (self._took_over and self._inherited)) and now >= self._listed_at + LIST_EVERY_S:
            self._list(now)
        else:
            self.admits_a_read()

    def _is_spared(self, dated: Dated) -> bool:
        return dated.is_inherited and self._member.now < self._patient_until

    def _dates_of_the_unnamed(self) -> Dates:
        """Once every holder is known, any other gateway's hosts have yet to scan for their first reports."""
        known = self._dated.get(UNNAMED)
        return known.dates if known else ((self._member.clock, (EVERY_CONNECTION,)),)

    def _list(self, now: float) -> int:
        self._listed_at = now
        names = None if self._inherited else list(self._held)
        silent = dict.fromkeys(self._held, 0.0)
        for name, lease in self._held.items():
            if lease.until is not None and (age := now + leases.RUN_OUT_S - lease.until) > OVERDUE_S:
                silent[name], lease.doubted = age, True
        elapsed = 0.0
        if self._counted_to is not None:
            elapsed, self._counted_to = now - self._counted_to, now
        has_news = False
        for dated in self._dated.values():
            if not self._is_spared(dated):
                has_news |= dated.has_unlisted(now)
                dated.stale = dated.stale_at(now)
        stale = {name: sorted(dated.stale) for name, dated in self._dated.items() if dated.stale}
        dates = {name: dated.dates for name, dated in self._dated.items()} | {UNNAMED: self._dates_of_the_unnamed()}
        dates = {name: shifted(each, -now) for name, each in dates.items()}
        clocks = self._clocks | {self._member.boot: now}
        holders = leases.Holders(self._wall, names, silent, elapsed, 0.0, stale, dates, clocks)
        index = self._add("member", leases.encode(holders))
        self.awaited = index if has_news else self.awaited
        return index


def _has_run_out(lease: _Lease, now: float) -> bool:
    if lease.until is None:
        lease.until = now + leases.RUN_OUT_S
    return now > lease.until
