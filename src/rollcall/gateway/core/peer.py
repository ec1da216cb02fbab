"""What the gateway knows of one agent's connection, and how a standing becomes messages to that agent."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from math import inf

from rollcall.gateway.core.effects import Effect, Tell
from rollcall.gateway.core.receipts import with_receipt
from rollcall.gateway.core.uplink import Uplink
from rollcall.model.clocks import RemoteClock
from rollcall.model.protocol.agent import (
    PING_EVERY_S,
    Call,
    Challenge,
    Command,
    Keep,
    Order,
    Ping,
    Position,
    Report,
    Saved,
    ToAgent,
    Welcome,
)
from rollcall.model.protocol.gateway import Standing
from rollcall.model.signed import Generation, Signed, contents

LEASE_SHARE = 0.95  # Of what is left of the gateway's lease. The rest allows for clocks that run at different rates.
REPEAT_AFTER_S = 0.5
COMMAND_LEASE_S = 1.0  # With less left, as after an election, a ping goes ahead of a command.


@dataclass(slots=True)
class Arrival:
    """A report that is being checked."""

    report: Report
    size: int
    steps: Iterator[int]


@dataclass(slots=True)
class Visit:
    """What began with one Hello. The store knows it by its connection number."""

    connection: int
    attempt: int
    opened_mark: int
    index: int  # Of the position that the agent remembered,
    nonce: bytes = b""  # and the nonce that the store has there.
    generation: int = 0  # Of the latest session granted,
    welcomed: int = 0  # and its number.
    session: int = 0  # The same, until the agent declines it or goes blind.
    received: int = 0  # Sequences of reports in that session.
    saved: int = 0
    as_of: float = -inf  # The reports received hold every change before then,
    saved_as_of: float = inf  # and those saved, while one with changes is not.
    offered_at: float = 0.0  # When the gateway first heard of the report that is not yet saved.
    has_news: bool = False  # That report, or what waits behind it, changes what the store has of this host.
    legacy: list[str] = field(default_factory=list)
    quiet_mark: int = 0  # Of the last `Quiet`, whichever it said.
    called: int = 0
    own_round: int = 0
    synced_from: int = 0  # The last `Feed.sync_from` that a call of this session passed on.
    challenge: int = 0
    recalled: bool = False
    orders: list[Order] = field(default_factory=list)
    commanded_at: dict[str, float] = field(default_factory=dict)
    notes: dict[str, str] = field(default_factory=dict)
    warrant: Signed | None = None

    @property
    def date(self) -> float:
        """The store holds every change on this host before then."""
        return min(self.as_of, self.saved_as_of) if self.session else self.as_of

    def note_report(self, has_news: bool, clock: float) -> None:
        self.offered_at, self.has_news = clock, has_news
        if has_news:
            self.saved_as_of = self.date


class Peer:
    __slots__ = (
        "_effects",
        "_uplink",
        "clock",
        "heard_at",
        "host",
        "id",
        "leased_until",
        "marks",
        "owes_pong",
        "pinged_at",
        "quiet",
        "serial",
        "skips",
        "visit",
    )

    def __init__(self, id: int, host: str, serial: str, uplink: Uplink, effects: list[Effect], clock: float) -> None:
        self.id, self.host, self.serial = id, host, serial
        self.heard_at = clock
        self.quiet = False
        self.owes_pong = False
        self.pinged_at = 0.0  # Since when it has owed one.
        self.skips = False
        self.leased_until = -inf
        self.clock = RemoteClock()
        self.visit: Visit | None = None
        self.marks: list[int] = []  # Of its items that may not be applied yet.
        self._uplink, self._effects = uplink, effects

    def tell(self, message: ToAgent) -> None:
        self._effects.append(Tell(self.id, message))

    def ping(self, now: float, *, skips: bool = False) -> None:
        """With `skips`, it is told that the next is left out. Congestion changes nothing, or it would feed itself."""
        uplink, visit = self._uplink, self.visit
        self.pinged_at = self.pinged_at if self.owes_pong else now
        self.owes_pong, self.skips = True, skips
        lease_s, warrant = (uplink.lease_until - now) * LEASE_SHARE, visit.warrant if visit else None
        if visit and visit.session and self.clock.shown > -inf and uplink.registered and lease_s > 0:
            stamped_at = min(now, self.clock.read_at + PING_EVERY_S)  # So the lease of a mute agent runs out.
            stamp, self.leased_until = self.clock.least_at(stamped_at), stamped_at + lease_s
            position = with_receipt(uplink.lease.position, visit.generation, uplink.secret)
            ping = Ping(visit.session, stamp, lease_s, uplink.term, position, skips, uplink.crowd, now, warrant)
        else:
            ping = Ping(0, 0.0, 0.0, uplink.term, uplink.position, skips, uplink.crowd, now, warrant)
        self._effects.append(Tell(self.id, ping))

    def pass_warrant(self, visit: Visit, warrant: Signed | None, now: float) -> None:
        """Tells of a new or ended warrant at once, since the host's daemons may be about to reach the control plane."""
        if warrant != visit.warrant:
            visit.warrant = warrant
            self.ping(now, skips=self.skips)

    def _top_up_lease(self, now: float) -> None:
        if self.leased_until < now + COMMAND_LEASE_S:
            self.ping(now, skips=self.skips)

    def skip_ping(self, now: float) -> None:
        self.skips = False
        if not (self.owes_pong or self.quiet):
            self.clock.note(-inf, now)  # So the next lease is as long as if it had been asked.

    def update(self, visit: Visit, standing: Standing, round: int, now: float) -> None:
        uplink = self._uplink
        if standing.session > visit.welcomed:
            visit.welcomed = visit.session = standing.session
            visit.received = visit.saved = visit.called = visit.synced_from = 0
            # Its baseline will be from a later scan. But a quiet agent must first show that it is prompt again.
            visit.as_of, visit.saved_as_of = visit.as_of if self.quiet else now, inf
            visit.recalled, visit.nonce = False, standing.nonce
            visit.generation = contents(uplink.generation, Generation).number if uplink.generation else 0
            visit.commanded_at.clear()
            self.tell(
                Welcome(
                    visit.attempt,
                    visit.session,
                    uplink.generation,
                    uplink.term,
                    standing.nonce,
                    with_receipt(uplink.position, visit.generation, uplink.secret),
                    standing.digest,
                    standing.heard,
                    uplink.reread,
                )
            )
            self.leased_until = -inf
            if not uplink.crowd:  # In a storm, its lease can wait for the next ping or the first command.
                self.ping(now)
        if standing.challenge and standing.challenge != visit.challenge:
            self.tell(Challenge(standing.challenge))
        visit.challenge = standing.challenge
        if standing.session != visit.session or not visit.session:
            visit.session = 0
            return
        if standing.saved > visit.saved:
            visit.saved, visit.saved_as_of = standing.saved, inf
            if standing.orders:  # This may be the leave that a create waits for.
                self._top_up_lease(now)
            self.tell(Saved(visit.session, visit.saved))
        visit.own_round, visit.orders = standing.round, standing.orders
        visit.commanded_at = {order.id: visit.commanded_at.get(order.id, -inf) for order in visit.orders}
        sent, visit.notes = visit.notes, standing.notes
        if visit.notes and (new := {name: note for name, note in visit.notes.items() if sent.get(name) != note}):
            self.tell(Keep(visit.session, new))
        self.call(round)
        self.command(now, sent_before=-inf)

    def repeat_notes(self) -> None:
        if (visit := self.visit) and visit.notes and visit.session and not self.quiet:
            self.tell(Keep(visit.session, visit.notes))

    def call(self, round: int) -> None:
        """A quiet agent gets only the latest call, once it speaks again."""
        if (visit := self.visit) and visit.session and not self.quiet:
            round = max(round, visit.own_round)
            if round > max(visit.called, visit.session):
                visit.called = round
                self._uplink.outbox.note_call(visit.connection, round)
                self.tell(Call(visit.session, round, self._to_sync(visit), self._uplink.reread))

    def _to_sync(self, visit: Visit) -> Position | None:
        if (uplink := self._uplink).sync_from <= visit.synced_from:
            return None
        visit.synced_from = uplink.sync_from
        return with_receipt(uplink.position, visit.generation, uplink.secret)

    def command(self, now: float, sent_before: float) -> None:
        visit, uplink = self.visit, self._uplink
        if not (visit and visit.session and visit.orders and uplink.generation) or self.quiet:
            return
        for order in visit.orders:
            if visit.commanded_at[order.id] <= sent_before:
                visit.commanded_at[order.id] = now
                self._top_up_lease(now)
                generation = contents(uplink.generation, Generation).number
                position = with_receipt(uplink.position, visit.generation, uplink.secret)
                self.tell(Command(visit.session, generation, uplink.term, position, order))
