"""The gateway's side towards the store: which replica to use, renewing its lease, and getting batches applied.

Renewals have a connection of their own, and wait for no disk and no ledger. So their silence means a fault and never
load. A batch is sent again only once a probe that followed it has been applied without it.
"""

from collections.abc import Callable
from math import inf
from random import Random
from typing import NamedTuple

from rollcall.gateway.core.dating import dates_for
from rollcall.gateway.core.effects import DialStore, Effect, ProbeStore, Submit
from rollcall.gateway.core.lease import Lease
from rollcall.gateway.core.outbox import Outbox
from rollcall.gateway.core.reach import Reach
from rollcall.gateway.core.throughput import Throughput
from rollcall.model.protocol.agent import LAST_RESORT_AFTER_S, QUIET_AFTER_S, Position
from rollcall.model.protocol.gateway import LEASE_S, RENEW_EVERY_S, Attach, Batch, Feed, Probe, Renew, Renewed
from rollcall.model.signed import Signed

MOVE_AFTER_S, LONGEST_MOVE_AFTER_S = 1.5, 2.5  # With no confirmation. The longer one once every store has been tried.
CONGESTED_MOVE_AFTER_S = 4.0  # The same, from a replica that answers and hears its leader. Another would do no better.
STUCK_AFTER_S = 10.0  # With confirmations, but no feed.
UNAPPLIED_AFTER_S = 30.0  # With feeds that are up to date, but no batch or probe applied.
REDIAL_PAUSE_S = 0.05
EAGER_RENEW_S = 0.2  # While anything is overdue, so that a new leader or a slow store is noticed at once.
AGEING_AFTER_S = 5.5  # It is as eager while the leader has a date this old.
PROBE_AFTER_S = 0.5
HOME_EVERY_S = 3.0
SLOW_LINK_S = 1.0  # For a batch to reach a sound replica.
HAND_OVER_FOR_S, HAND_OVER_EVERY_S = 10.0, 300.0  # Its agents may have no other gateway.
CUT_OFF_AFTER_S = 2.5  # An election is over by then.


class _Doubt(NamedTuple):
    """Batches up to `sequence` went ahead of the probe numbered `probe`, and of every later one."""

    probe: int
    sequence: int


class Uplink:
    def __init__(self, stores: list[str], random: Random, effects: list[Effect], now: float) -> None:
        self.connected = False
        self.crowd = 0  # How many agents depend on it, if they are many.
        self.dates: Callable[[], dict[int, float]] = dict  # By connection, of those that may be reachable.
        self._stores, self._random, self._effects = stores, random, effects
        self.former: list[str] = []  # Configured addresses that replicas have left.
        self._store = 0  # Its place among the stores, and then those.
        self._found_at = now
        self._moves = 0  # Since the last confirmation at a sound store.
        self._dial_at = self._home_at = inf
        self._dial_reason = ""
        self._pending_at = -inf
        self._home_is_slow = False
        self._handed_over_at = -inf
        self._numbers = 0  # Of renewals and probes. A late answer from before `start_again` matches none.
        self.start_again(now, "starting")

    def start_again(self, now: float, reason: str) -> None:
        """Take a new id, and forget everything under the old one."""
        self.id = f"{self._random.getrandbits(96):024x}"
        self.outbox = Outbox(self.id)
        self.lease, self._throughput = Lease(now), Throughput()
        self.position, self.term = Position(), 0  # Of the latest feed.
        self.generation: Signed | None = None
        self.secret, self.sync_from, self.reread = b"", 0, 0
        self.registered = False
        self.hands_over = False  # It shares a slow link with its first store, so its agents are better off elsewhere.
        self._leaderless = False
        self._was_congested = False  # That is the last word since a confirmation.
        self._doubt: _Doubt | None = None
        self._in_transit: list[tuple[int, float]] = []  # Batches that the front may not have yet, and since when.
        self._probed = 0
        self._oldest = inf  # Of the dates in the last renewal.
        self._applied_at = self._probed_at = now
        self._holding = False  # Batches are likely to have been lost, and later ones would be void.
        self.reach = Reach(self._stores, self._effects)
        self._dial(now, reason)

    @property
    def lease_until(self) -> float:
        return self.lease.until

    @property
    def _address(self) -> str:
        return [*self._stores, *self.former][self._store]

    @property
    def can_send(self) -> bool:
        return self.connected and self.registered and not self._holding and self.outbox.can_send

    def takes_agents(self, now: float) -> bool:
        return self.registered and now >= self._handed_over_at + HAND_OVER_FOR_S

    def store_lags(self, now: float) -> bool:
        """Other stores may long have applied what this one has yet to confirm."""
        return now >= self.lease.until or self._store_is_behind(now)

    def has_lost_lease(self, now: float) -> bool:
        """Under congestion the leader may be counting renewals whose answers are late. A feed will say if it is not."""
        return now >= self.lease.counted_until + LEASE_S * self._was_congested

    def is_cut_off(self, now: float) -> bool:
        """It is on the small side of a partition: a store here has no quorum, and most cannot be reached."""
        outnumbered = self._leaderless and 2 * len(self.reach.silent) > len(self._stores)
        return outnumbered and now >= self.reach.stalled_since + CUT_OFF_AFTER_S

    def follow(self, stores: list[str], former: list[str], now: float) -> None:
        """The cluster's members have changed."""
        in_use, self._stores, self.former = self._address, stores, former
        self.reach = Reach(stores, self._effects)
        self._store = stores.index(in_use) if in_use in stores else 0
        if in_use not in stores:
            self._dial(now, "its replica was removed")

    def on_connected(self, now: float) -> None:
        self.connected, self._leaderless = True, False
        self._effects.append(Submit(Attach(self.id, self.position.index)))
        self._renew(now)
        self._suspect_loss(now)

    def on_lost(self, now: float) -> None:
        self.connected, self.lease.waiting_since = False, inf
        self._choose_next(now)
        self._dial_at, self._dial_reason = now + REDIAL_PAUSE_S * (self._moves > 1), "the connection failed"

    def on_no_quorum(self) -> None:
        self._leaderless, self._pending_at, self._was_congested = True, -inf, False

    def on_pending(self, now: float) -> None:
        self._pending_at, self._was_congested = now, True

    def on_probed(self, now: float) -> None:
        if self._store and not self._moves:
            self._store = 0
            self._dial(now, "the first store is well again")

    def on_knock_answered(self, address: str) -> None:
        self.reach.on_answer(address)

    def on_renewed(self, renewed: Renewed, now: float) -> None:
        nonce = self.lease.nonce
        if (sent_at := self.lease.on_renewed(renewed, now)) is None:
            return
        if nonce != self.lease.nonce:  # Only now can it give dates by this leader's clock.
            self._renew(now)
        if self._leaderless:  # Proposals are dropped while there is no leader.
            self._suspect_loss(now)
        self._was_congested, self._found_at = False, now
        self._leaderless, self.reach = False, Reach(self._stores, self._effects)
        if not self._store:
            self._home_is_slow = renewed.slow
        if not renewed.slow:
            self._moves = 0
            self._watch_link(renewed.taken, sent_at, now)
        elif self._moves < len(self._stores) - 1:
            self._move(now, "it is much slower than the others")
        elif now > self._dialled_at + STUCK_AFTER_S:  # It can use no other, but that may have changed.
            self._moves = 0

    def on_feed(self, feed: Feed, now: float) -> None:
        new_term = feed.term != self.term
        self.position, self.term, self.generation = feed.position, feed.term, feed.generation
        self.registered, self._fed_at, self.secret = True, now, feed.secret
        self.sync_from, self.reread = feed.sync_from, feed.reread
        self.lease.on_feed(feed.position)
        unapplied = self.outbox.sent_bytes
        if self.outbox.acknowledge(feed.sequence) or feed.probed > self._probed or self._store_is_behind(now):
            self._applied_at = now
        self._probed = feed.probed
        self._throughput.on_applied(feed.sequence, unapplied - self.outbox.sent_bytes, now)
        self.outbox.share(feed.gateways, self._throughput.bytes_per_s)
        if new_term:
            self._suspect_loss(now)
            self._renew(now)
        elif self._doubt and (feed.sequence >= self._doubt.sequence or feed.probed >= self._doubt.probe):
            if feed.sequence < self._doubt.sequence:
                for batch in self.outbox.in_flight:
                    self._submit(batch, now)
            self._doubt, self._holding = None, False

    def excuse(self, seconds: float) -> None:
        """The gateway itself was held up, so the store's answer may be waiting unread."""
        self.lease.waiting_since += seconds
        self._fed_at += seconds
        self._applied_at += seconds

    def tick(self, now: float) -> None:
        self.outbox.tick()
        if self.registered:
            self.reach.tick(self.lease.waiting_since, now)
        patience_s = MOVE_AFTER_S if self._moves < len(self._stores) else LONGEST_MOVE_AFTER_S
        if self._is_congested(now):
            patience_s = CONGESTED_MOVE_AFTER_S
        if self._dial_at <= now:
            self._dial(now, self._dial_reason)
        elif now - self.lease.waiting_since > patience_s:
            self._move(now, "no renewal is confirmed")
        elif self.connected and self._is_stuck(now):
            self._move(now, "no progress")
        elif self.connected:
            self._keep_up(now)

    def flush(self, now: float) -> None:
        while self.can_send:
            if not self.outbox.sent_bytes:
                self._applied_at = now
            self._submit(self.outbox.next_batch(), now)
            self._throughput.on_sent(self.outbox.sequence, now)

    def _watch_link(self, taken: int, asked_at: float, now: float) -> None:
        since = next((at for sequence, at in self._in_transit if sequence > taken), inf)
        if self._home_is_slow and asked_at > since + SLOW_LINK_S and now > self._handed_over_at + HAND_OVER_EVERY_S:
            self.hands_over, self._handed_over_at = True, now
        self._in_transit = [(sequence, at) for sequence, at in self._in_transit if sequence > taken]

    def _submit(self, batch: Batch, now: float) -> None:
        self._in_transit.append((batch.sequence, now))
        self._effects.append(Submit(batch))

    def _is_congested(self, now: float) -> bool:
        return now < self._pending_at + MOVE_AFTER_S

    def _store_is_behind(self, now: float) -> bool:
        return now >= self.lease.lags_since + QUIET_AFTER_S

    def _is_stuck(self, now: float) -> bool:
        """The log grows each second, and every store that applies it says so. A new gateway has nothing to move for."""
        due = min(self._fed_at + STUCK_AFTER_S, self._applied_at + UNAPPLIED_AFTER_S if self.outbox.sent_bytes else inf)
        return self.registered and now > due

    def _keep_up(self, now: float) -> None:
        overdue = self.outbox.sent_bytes and now >= self._applied_at + PROBE_AFTER_S
        unconfirmed = self.lease.waiting_since < inf or not self.lease.matches_feed
        ageing = now > min([self._oldest, *self.outbox.withdrawn(now).values()]) + AGEING_AFTER_S
        eager = overdue or unconfirmed or self._leaderless or ageing
        if now - self.lease.sent_at >= (EAGER_RENEW_S if eager else RENEW_EVERY_S):
            self._renew(now)
        if (overdue or self._holding) and now >= self._probed_at + PROBE_AFTER_S:
            self._probe(now)
        if self._store and self._home_at <= now:
            self._home_at = now + HOME_EVERY_S
            self._effects.append(ProbeStore(self._stores[0], self._renewal(now, logged=False)))

    def _renew(self, now: float) -> None:
        """The ledger sees the first ones, which register the gateway, and any to a leader that no feed has shown."""
        renew = self._renewal(now, logged=not self.lease.matches_feed)
        self.lease.on_sent(renew.number, now)
        self._effects.append(Submit(renew))

    def _renewal(self, now: float, *, logged: bool) -> Renew:
        connections = self.dates() | self.outbox.withdrawn(now)
        self._numbers, self._oldest = self._numbers + 1, min(connections.values(), default=inf)
        dates = dates_for(self.lease.leaders_clock, connections, now)
        return Renew(self.id, self._numbers, self.position, logged, dates, self.lease.nonce)

    def _suspect_loss(self, now: float) -> None:
        """What was sent may still be on its way through the log, which copies would only slow."""
        self._in_transit = []
        self._doubt, self._holding = None, bool(self.outbox.sent_bytes)
        if self._holding:
            self._probe(now)

    def _probe(self, now: float) -> None:
        self._numbers, self._probed_at = self._numbers + 1, now
        self._doubt = self._doubt or _Doubt(self._numbers, self.outbox.sequence)
        self._effects.append(Submit(Probe(self.id, self._numbers)))

    def _move(self, now: float, reason: str) -> None:
        self._choose_next(now)
        self._dial(now, reason)

    def _choose_next(self, now: float) -> None:
        stores = self._stores + self.former * (now > self._found_at + LAST_RESORT_AFTER_S)
        in_turn = [(self._store + step + 1) % len(stores) for step in range(len(stores))]
        self._store = next((store for store in in_turn if stores[store] not in self.reach.silent), in_turn[0])
        self._moves += 1

    def _dial(self, now: float, reason: str) -> None:
        self.connected, self._dial_at = False, inf
        self.lease.waiting_since = self._dialled_at = self._fed_at = self._applied_at = now
        self._home_at, self._pending_at = now + HOME_EVERY_S, -inf
        self._effects.append(DialStore(self._address, reason))
