"""The gateway's side towards the store: which replica to use, its own lease, and getting batches applied."""

from math import inf
from random import Random
from typing import Literal, NamedTuple

from rollcall.core.gateway.effects import DialStore, Effect, Knock, ProbeStore, Submit
from rollcall.core.gateway.outbox import Outbox
from rollcall.core.gateway.reach import Reach
from rollcall.model.signed import Signed
from rollcall.protocol.agent import Position
from rollcall.protocol.gateway import LEASE_S, RENEW_EVERY_S, Attach, Feed, Renew

MOVE_AFTER_S, LONGEST_MOVE_AFTER_S = 1.5, 2.5  # The longer one once every store has been tried: they are all busy.
SLOWEST_BYTES_PER_S = 20 << 20  # A renewal queues behind batches, so large ones buy the store more time.
REDIAL_PAUSE_S = 0.05
EAGER_RENEW_S = 0.2  # While there is no leader or no lease, so that the first of either is noticed at once.
RESEND_AFTER_S, LONGEST_RESEND_AFTER_S = 1.0, 4.0
HOME_AFTER_S, LONGEST_HOME_AFTER_S = 3.0, 60.0
REPLAYING_AFTER_S, LONGEST_REPLAY_S = 1.0, 60.0
CUT_OFF_AFTER_S = 2.5  # An election is over by then.


class _Doubt(NamedTuple):
    """Batches up to `sequence` went to an earlier store, and `renewal` is the first to the present one."""

    renewal: int
    sequence: int


class Uplink:
    def __init__(self, stores: list[str], random: Random, effects: list[Effect], now: float) -> None:
        self.connected = False
        self._stores, self._random, self._effects = stores, random, effects
        self._store = 0
        self._moves = 0  # Since the last progress.
        self._dial_at = inf
        self._dial_reason = ""
        self._doubt: _Doubt | None = None
        self._heard_at = now  # From the store in use, or when it was dialled.
        self._knock: Literal["", "sent", "answered"] = ""  # At that store, since it was dialled.
        self._home_at, self._home_after_s = inf, HOME_AFTER_S
        self._on_trial = False  # It left a store that worked, to try the first one again.
        self.start_again(now, "starting")

    def start_again(self, now: float, reason: str) -> None:
        """Take a new id, and forget everything under the old one."""
        self.id = f"{self._random.getrandbits(96):024x}"
        self.outbox = Outbox(self.id)
        self.position, self.term = Position(), 0
        self.generation: Signed | None = None
        self.registered = False
        self.lease_until = now + LEASE_S  # Until it is registered, only the time left to get there.
        self.progress_at = self._started_at = now
        self._renewals: dict[int, float] = {}  # Unconfirmed ones, and when each was sent.
        self._renewal = 0
        self._doubt = None
        self._renewed_at = self._confirmed_sent_at = -inf
        self._batches_at, self._resend_after_s = now, RESEND_AFTER_S
        self._leaderless = False
        self.reach = Reach(self._stores, self._effects)
        self._dial(now, reason)

    @property
    def can_send(self) -> bool:
        return self.connected and self.registered and self.outbox.can_send

    def is_cut_off(self, now: float) -> bool:
        """It is on the small side of a partition: a store here has no quorum, and most cannot be reached."""
        outnumbered = self._leaderless and 2 * len(self.reach.silent) > len(self._stores)
        return outnumbered and now >= self.reach.stalled_since + CUT_OFF_AFTER_S

    def on_connected(self, now: float) -> None:
        self.connected, self._leaderless, self._heard_at = True, False, now
        self._effects.append(Submit(Attach(self.id, self.position.index)))
        self._renew(now)
        # What the last store took may still be on its way through a slow log, which copies would only slow further.
        # This renewal queues behind it, so what is not applied by then is lost.
        in_flight = self.outbox.in_flight
        self._doubt = _Doubt(self._renewal, in_flight[-1].sequence) if in_flight else None
        if self.outbox.owes_warning:
            self._resend(now)

    def on_lost(self, now: float) -> None:
        self.connected, self._waiting_since = False, inf
        self._choose_next()
        self._dial_at, self._dial_reason = now + REDIAL_PAUSE_S * (self._moves > 1), "the connection failed"

    def on_no_quorum(self, now: float) -> None:
        self._leaderless, self._heard_at = True, now
        if self._on_trial:
            self._choose_next()
            self._dial(now, "the first store has no quorum")

    def on_probed(self, now: float) -> None:
        if self._store and not self._moves:
            self._store, self._on_trial = 0, True
            self._dial(now, "the first store is back")

    def on_knock_answered(self, address: str) -> None:
        self.reach.on_answer(address)
        if self._knock and address == self._stores[self._store]:
            self._knock = "answered"

    def on_feed(self, feed: Feed, now: float) -> None:
        # Proposals are dropped when the leader changes, and while there is none.
        dropped = feed.term != self.term or self._leaderless
        advanced = feed.position.index > self.position.index
        self.position, self.term, self.generation = feed.position, feed.term, feed.generation
        self._leaderless = False
        self.outbox.share(feed.gateways)
        if self.outbox.acknowledge(feed.sequence):
            self._batches_at, self._resend_after_s, advanced = now, RESEND_AFTER_S, True
        if self._confirm(feed.renewed, now) or advanced:
            self._made_progress(now)
        if dropped and self.registered:
            if self._renewals:
                self._renew(now)
            self._resend(now)
        elif self._doubt and feed.renewed >= self._doubt.renewal and feed.sequence < self._doubt.sequence:
            self._resend(now)

    def excuse(self, seconds: float) -> None:
        """The gateway itself was held up, so the store's answer may be waiting unread."""
        self._waiting_since += seconds

    def tick(self, now: float) -> None:
        self.outbox.tick()
        if self.registered:
            self.reach.tick(self._waiting_since, now)
        elif now < self._started_at + LONGEST_REPLAY_S:
            self._await_replay(now)
        patience_s = MOVE_AFTER_S if self._moves < len(self._stores) else LONGEST_MOVE_AFTER_S
        patience_s += self.outbox.sent_bytes / SLOWEST_BYTES_PER_S
        if self._dial_at <= now:
            self._dial(now, self._dial_reason)
        elif now - self._waiting_since > patience_s:
            self._choose_next()
            self._dial(now, "no progress")
        elif self.connected:
            eager = self._leaderless or not self.registered
            if now - self._renewed_at >= (EAGER_RENEW_S if eager else RENEW_EVERY_S):
                self._renew(now)
            if self.registered and (warnings := self.outbox.overtake(now)):
                self._effects.append(Submit(warnings))
            # A later renewal got through and the batches did not, so they are more likely lost than slow. A store that
            # lags by more than a lease confirms none, and a warning cannot wait to find out.
            lost = self._confirmed_sent_at > self._batches_at or (now >= self.lease_until and self.outbox.owes_warning)
            if lost and now - self._batches_at > self._resend_after_s:
                if self.outbox.in_flight:
                    self._resend_after_s = min(2 * self._resend_after_s, LONGEST_RESEND_AFTER_S)
                self._resend(now)
            if self._store and self._home_at <= now:
                self._home_at = now + self._home_after_s
                self._effects.append(ProbeStore(self._stores[0]))

    def flush(self, now: float) -> None:
        while self.can_send:
            if not self.outbox.in_flight:
                self._batches_at = now
            self._effects.append(Submit(self.outbox.next_batch()))
            self._waiting_since = min(self._waiting_since, now)

    def _await_replay(self, now: float) -> None:
        """A store with no leader says so, again and again. One that takes the call and says nothing is working through
        its log. One whose machine takes a knock, while the handshake waits, is loading its snapshot.

        Before the first lease no agent has a session to lose, and dropping them would only repeat every handshake.
        """
        if self._dial_at < inf or now <= self._heard_at + REPLAYING_AFTER_S:
            return
        if self.connected or (self._knock == "answered" and not self._leaderless):
            self.progress_at, self._leaderless = now, False
        elif not self._knock:
            self._knock = "sent"
            self._effects.append(Knock(self._stores[self._store]))

    def _renew(self, now: float) -> None:
        self._renewal += 1
        self._renewals = {number: at for number, at in self._renewals.items() if at + LEASE_S > now}
        self._renewals[self._renewal] = self._renewed_at = now
        self._waiting_since = min(self._waiting_since, now)
        self._effects.append(Submit(Renew(self.id, self._renewal, self.position)))

    def _confirm(self, renewed: int, now: float) -> bool:
        if (sent_at := self._renewals.get(renewed)) is None:
            return False
        self.outbox.pace(now - sent_at)
        self.registered, self._confirmed_sent_at, self.lease_until = True, sent_at, sent_at + LEASE_S
        self._renewals = {number: at for number, at in self._renewals.items() if number > renewed}
        return True

    def _resend(self, now: float) -> None:
        self._batches_at, self._doubt = now, None
        self._effects += map(Submit, self.outbox.in_flight)

    def _made_progress(self, now: float) -> None:
        self.progress_at = now
        self._waiting_since = now if self._renewals or self.outbox.in_flight else inf
        if self._store == 0:
            self._home_after_s = HOME_AFTER_S
        self._moves, self._on_trial = 0, False
        self.reach = Reach(self._stores, self._effects)

    def _choose_next(self) -> None:
        if self._on_trial:
            self._on_trial, self._home_after_s = False, min(2 * self._home_after_s, LONGEST_HOME_AFTER_S)
        in_turn = [(self._store + step + 1) % len(self._stores) for step in range(len(self._stores))]
        self._store = next((store for store in in_turn if self._stores[store] not in self.reach.silent), in_turn[0])
        self._moves += 1

    def _dial(self, now: float, reason: str) -> None:
        self.connected, self._dial_at, self._waiting_since = False, inf, now
        self._heard_at, self._knock = now, ""
        self._home_at = now + self._home_after_s
        self._effects.append(DialStore(self._stores[self._store], reason))
