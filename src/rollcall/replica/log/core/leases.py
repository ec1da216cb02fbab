"""The leader's table of leases. Names are opaque, and a renewal costs no entry: it is confirmed as a read is.

Only an entry ends a lease, so that every ledger ends it at the same place. A read that begins after that entry was
added waits for its commit. So no read shows a lease that has run out, even if no disk can write.
"""

from collections.abc import Callable
from dataclasses import dataclass

from rollcall.model.protocol import leases
from rollcall.model.protocol.log import Opaque, Renewal
from rollcall.replica.log.core.member import Member
from rollcall.replica.log.core.messages import Kind

# The log must go on growing, or an old copy of it would hold every position that agents remember.
LIST_EVERY_S = 1.0
OVERDUE_S = 2.0  # A shorter silence is listed as none, so that ending it takes no entry.
_A_MOMENT_S = 1e-6


@dataclass(slots=True)
class _Lease:
    since: int  # No entry after this one has left it out.
    until: float | None = None  # Set at the next tick, since the last one may have been long ago.
    doubted: bool = False  # The log may say that it is silent.
    fallbacks: tuple[tuple[float, bytes], ...] = ()  # Of the latest renewal, and not yet due.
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

    def take_over(self) -> None:
        """Counts the time since the last list. It calls every holder silent, so the next leader counts this term."""
        member = self._member
        gap = 0.0 if member.listed_by is None else member.clock - member.listed_by
        self._took_over, self._listed_at = True, member.clock
        self.awaited = self._add("member", leases.encode(leases.Holders(0, None, {}, _A_MOMENT_S, gap)))

    def renew(self, renewal: Renewal) -> int:
        """Returns the index since which this name has held its lease.

        A renewal that a later one has overtaken prolongs nothing. It is still confirmed: its holder counts from when it
        was sent, and the later one has given at least as much.
        """
        lease = self._held.setdefault(renewal.name, _Lease(self._ended_at, doubted=bool(self._inherited)))
        if not renewal.number or renewal.number > lease.number:
            lease.number = max(lease.number, renewal.number)
            lease.until, lease.fallbacks, self._wall = None, renewal.fallbacks, renewal.at
            if lease.doubted:  # The next leader would go on counting, so the log must hear of this first.
                lease.doubted, lease.since = False, self._list(self._member.clock)
        if renewal.data:
            index = self._add("data", renewal.data)
            self.awaited = index if renewal.awaited else self.awaited
        return lease.since

    def tick(self) -> None:
        now = self._member.clock
        self._counted_to = now if self._counted_to is None else self._counted_to
        ended = [name for name, lease in self._held.items() if _has_run_out(lease, now)]
        for name in ended:
            del self._held[name]
        for lease in self._held.values():
            self._fall_back(lease, now)
        if first_list := bool(self._inherited and _has_run_out(self._inherited, now)):
            self._inherited = None
        if ended or first_list:
            self.awaited = self._ended_at = self._list(now)
        elif (self._held or (self._took_over and self._inherited)) and now >= self._listed_at + LIST_EVERY_S:
            self._list(now)

    def _fall_back(self, lease: _Lease, now: float) -> None:
        if lease.fallbacks and lease.until is not None:
            age = now + leases.RUN_OUT_S - lease.until
            due = [data for after_s, data in lease.fallbacks if age > after_s]
            lease.fallbacks = tuple((after_s, data) for after_s, data in lease.fallbacks if age <= after_s)
            for data in due:
                self.awaited = self._add("data", data)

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
        return self._add("member", leases.encode(leases.Holders(self._wall, names, silent, elapsed)))


def _has_run_out(lease: _Lease, now: float) -> bool:
    if lease.until is None:
        lease.until = now + leases.RUN_OUT_S
    return now > lease.until
