"""The gateway's state machine.

Call `tick` every `TICK_S`. After any input, perform `take_effects()` in order, and if `has_work`, call `work` on the
next turn of the loop: whatever arrives meanwhile shares a batch.
"""

from collections import Counter, deque
from collections.abc import Callable
from random import Random

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from rollcall.gateway.core import receipts
from rollcall.gateway.core.backlog import Backlog
from rollcall.gateway.core.checks import check_message, check_report
from rollcall.gateway.core.door import Door
from rollcall.gateway.core.effects import Accept, Drop, Effect, Limit, Submit
from rollcall.gateway.core.peer import REPEAT_AFTER_S, Arrival, Peer, Visit
from rollcall.gateway.core.rates import BYTES_PER_POINT, HELLO_POINTS, MESSAGE_POINTS, Rates
from rollcall.gateway.core.slots import Slots
from rollcall.gateway.core.stragglers import Stragglers
from rollcall.gateway.core.uplink import Uplink
from rollcall.model.errors import BadInput
from rollcall.model.protocol import agent as wire
from rollcall.model.protocol import gateway as store
from rollcall.model.signed import Signed

TICK_S = 0.05
PAUSE_S = 0.5  # A longer gap between ticks is the gateway's own pause, for which nobody else is blamed.
DROP_AFTER_S = 90.0  # Of silence, or of holding a slot. An agent whose messages are merely late must get through.
MAX_UNAPPLIED = 32  # Items of one peer.
MAX_BACKLOG = 200_000  # Items of all peers. Beyond it new connections are refused.
WORK_BYTES = 512 << 10  # Of reports checked in one turn. Heartbeats and renewals get their turn in between.
CROWD = 64  # With this many agents it skips every other ping. Some of them still learn the log's position each second.
MAX_FETCHES = 16
FETCH_AGAIN_AFTER_S = 5.0
ANSWER_WITHIN_S = 2.7  # Of a ping. In a crowd, half of a silence may be the wait for that ping.
SLOW_AFTER_S = 7.0  # An agent whose answers are this old is pinged three times a second, unless there is a crowd.
RETURN_WITHIN_S = 9.25  # A quiet host is taken back only with a younger date, or it would be stale again at once.

_TOO_FAST = "it sends faster than the rate limit allows"
_POINTS: dict[type, int] = {wire.Hello: HELLO_POINTS}
_SPOKES = round(wire.PING_EVERY_S / TICK_S)


class GatewayCore:
    def __init__(self, stores: list[str], operator: Ed25519PublicKey, random: Random, now: float) -> None:
        # It takes agents at once, so that after a restart their handshakes overlap with the election.
        self._effects: list[Effect] = [Accept(True)]
        self.accepting, self._operator = True, operator
        self.ended_keys: list[Ed25519PublicKey] = []
        self.keys_named: Callable[[Signed], list[Ed25519PublicKey]] = lambda _: []  # By a word of the site's root.
        self.uplink = Uplink(stores, random, self._effects, now)
        self.uplink.dates = self._dates
        self.peers: dict[int, Peer] = {}
        self.troubles: Counter[str] = Counter()  # What has befallen agents, until the driver has logged and cleared it.
        self._by_connection: dict[int, Peer] = {}
        self._connections = 0
        self._round = 0
        self._slots, self._backlog, self._door = Slots(), Backlog(), Door(now)
        self._rates, self._stragglers = Rates(now), Stragglers()
        self._arrivals: dict[int, Arrival] = {}  # By peer, in turn.
        self._recalls: dict[int, store.Fetch] = {}  # By peer, oldest first. Only the first few are asked for.
        self._fetching: dict[int, float] = {}  # Those few, and when.
        self._wheel: deque[dict[int, Peer]] = deque({} for _ in range(_SPOKES))  # Spreads pings over the second.
        self._spokes = list(self._wheel)
        self._ticked_at = self._turned_at = now
        self._clock = 0.0  # Time during which the gateway was listening.

    def take_effects(self) -> list[Effect]:
        effects = self._effects.copy()
        self._effects.clear()
        return effects

    @property
    def has_work(self) -> bool:
        return bool(self._arrivals) or self.uplink.can_send

    def work(self, now: float) -> None:
        budget = WORK_BYTES
        while self._arrivals and budget > 0:
            peer = next(iter(self._arrivals))
            known = self.peers[peer]
            spent = self._check_further(known, self._arrivals.pop(peer), budget)
            self._rates.spend(known.host, spent / BYTES_PER_POINT, now)
            budget -= spent
        self.uplink.flush(now)
        if self._door.waiting:
            self._grant(now)

    def tick(self, now: float) -> None:
        gap, self._ticked_at = now - self._ticked_at, now
        self._clock += min(gap, PAUSE_S)
        self.uplink.excuse(max(gap - PAUSE_S, 0.0))
        self._check_lease(now)
        self.uplink.tick(now)
        self.uplink.crowd = len(self.peers) * (len(self.peers) >= CROWD)
        self._rates.tick(now)
        self._stragglers.tick(now)
        self._turned_at = max(self._turned_at, now - wire.PING_EVERY_S)
        while self._turned_at + TICK_S <= now + 1e-6:
            self._turned_at += TICK_S
            self._wheel.rotate()
            for peer in list(self._wheel[0].values()):
                peer.skips &= gap <= PAUSE_S  # Or it may leave before the next ping.
                self._look_after(peer, now)
            if not self.uplink.crowd:
                self._ping_the_slow(now)
        for late in self._slots.granted_before(now - DROP_AFTER_S):
            self._drop(self.peers[late], "it did not use its slot")
        self._fetching = {peer: at for peer, at in self._fetching.items() if at + FETCH_AGAIN_AFTER_S > self._clock}
        self._fetch()
        self._grant(now)

    def agent_connected(self, peer: int, role: str, name: str, serial: str, now: float) -> None:
        """`peer` is any number that is not in use. The rest is from the certificate."""
        outbox = self.uplink.outbox
        if not self.accepting or outbox.added - outbox.applied > MAX_BACKLOG or self._rates.is_barred(name, now):
            self._effects.append(Drop(peer, ""))
        elif role != "agent":
            reason = f"a certificate of role {role or 'unknown'} cannot report"
            outbox.add(store.Turned(name, reason))
            self._effects.append(Drop(peer, reason))
        else:
            known = Peer(peer, name, serial, self.uplink, self._effects, self._clock)
            self.peers[peer] = self._spokes[peer % _SPOKES][peer] = known
            known.ping(now, skips=self.uplink.crowd > 0)

    def agent_lost(self, peer: int, error: str = "") -> None:
        """`error` says why, if the driver closed it for a malformed or oversized frame."""
        if known := self.peers.get(peer):
            if error:
                self.uplink.outbox.add(store.Turned(known.host, error[:500], known.serial))
            self.troubles["closed" if known.visit else "closed_unused"] += 1
            self._remove(known)

    def from_agent(self, peer: int, message: wire.FromAgent, now: float) -> None:
        if (known := self.peers.get(peer)) is None:
            return
        if known.owes_pong and isinstance(message, wire.Pong):
            known.owes_pong = False  # The gateway asked for it, so it costs no points.
            if not known.quiet:
                self._stragglers.note(peer, known.pinged_at, now)
        elif not self._rates.admit(known.host, _POINTS.get(type(message), MESSAGE_POINTS), now):
            self._log(known, store.Turned(known.host, _TOO_FAST))
            self._drop(known, _TOO_FAST)
            return
        known.heard_at = self._clock
        if isinstance(message, wire.Pong) and known.visit and message.as_of is not None:
            known.visit.as_of = min(max(known.visit.as_of, message.as_of), now)
        if known.quiet and not (self._is_behind(known) or self._is_late(known, now)):
            self._set_quiet(known, False)
            known.call(self._round)
        if isinstance(message, wire.Pong):
            self._pong(known, message, now)
            return
        try:
            self._dispatch(known, message, now)
        except BadInput as error:
            self._turn_away(known, error)
        if len(known.marks) > MAX_UNAPPLIED:
            self._drop(known, "it says more than the store can save")

    def store_connected(self, now: float) -> None:
        self.uplink.on_connected(now)
        self._fetching.clear()
        self._fetch()

    def store_lost(self, now: float) -> None:
        self.uplink.on_lost(now)
        self.uplink.tick(now)

    def probed(self, now: float) -> None:
        self.uplink.on_probed(now)

    def knock_answered(self, address: str) -> None:
        self.uplink.on_knock_answered(address)

    def from_store(self, message: store.ToGateway, now: float) -> None:
        self._check_lease(now)
        match message:
            case _ if not self.uplink.connected:
                pass  # From a store that it has just decided to leave.
            case store.Feed() if message.gateway == self.uplink.id:
                self._feed(message, now)
            case store.Fetched():
                self._fetched(message)
            case store.Renewed():
                self.uplink.on_renewed(message, now)
            case store.Pending():
                self.uplink.on_pending(now)
            case store.NoQuorum():
                self.uplink.on_no_quorum()

    def _pong(self, peer: Peer, pong: wire.Pong, now: float) -> None:
        # After a silence the last stamp gave no lease, and the agent should not wait a second for one that does.
        before = peer.clock.shown
        peer.clock.note(pong.stamp, now)
        if peer.clock.shown > before + wire.QUIET_AFTER_S and peer.visit and peer.visit.session:
            peer.ping(now, skips=peer.skips)

    def _dispatch(self, peer: Peer, message: wire.FromAgent, now: float) -> None:
        visit = peer.visit
        match message:
            case wire.Hello():
                self._hello(peer, message)
            case wire.Report():
                self._report(peer, message)
            case _ if visit is None:
                pass
            case wire.Answer() if message.session == visit.session and 0 < message.round <= visit.called:
                answers = self.uplink.outbox.answers
                answers[visit.connection] = max(message.round, answers.get(visit.connection, 0))
                self.uplink.outbox.note_answer(visit.connection, message.round)
            case wire.Offer() if message.session == visit.session != 0 and visit.received == visit.saved:
                if not 0 < message.size <= wire.MAX_REPORT_BYTES:
                    raise BadInput(f"a report of {message.size} bytes is over the limit of {wire.MAX_REPORT_BYTES}")
                visit.note_report(visit.saved > 0, self._clock)
                self._door.answered(peer.id)
                self._slots.ask(peer.id, message.size)
                self._grant(now)
            case wire.Waiting() if message.session == visit.session and message.sequence > visit.saved:
                if not visit.has_news:
                    visit.offered_at, visit.has_news = self._clock, True
            case wire.Recall() if message.session == visit.session != 0 and not visit.recalled:
                visit.recalled = True
                self._recalls[peer.id] = store.Fetch(visit.connection, visit.session)
                self._fetch()
            case wire.Blinded() | wire.Declined() | wire.ChallengeReply():
                check_message(message)
                said = self._judged(message, visit) if isinstance(message, wire.Declined) else message
                self._log(peer, store.Said(visit.connection, said))
                if isinstance(message, wire.Blinded):
                    self._withdraw(visit)
                declined = isinstance(message, wire.Declined) and message.session == visit.session
                if declined or isinstance(message, wire.Blinded):
                    visit.session = 0
                    self._abandon_report(peer)

    def _hello(self, peer: Peer, hello: wire.Hello) -> None:
        if hello.host != peer.host:
            raise BadInput(f"{peer.host} said that it is {hello.host[:200]}", code="wrong-identity")
        check_message(hello)
        if peer.visit and hello.attempt <= peer.visit.attempt:
            return
        self._close_visit(peer)
        self._connections += 1
        opened = store.Opened(self._connections, hello, peer.serial)
        mark = self._log(peer, opened)
        peer.visit = Visit(self._connections, hello.attempt, mark, hello.index)
        self._by_connection[self._connections] = peer
        if peer.quiet:  # The store takes a new connection for a prompt one.
            self._set_quiet(peer, True)

    def _judged(self, declined: wire.Declined, visit: Visit) -> wire.Declined:
        """With the verdict in place of the evidence. A store with no generation gave no receipts, and asks for none."""
        secret = self.uplink.secret
        believed = (
            not visit.generation
            or receipts.shows_lost_position(declined, visit.index, visit.nonce, secret)
            or receipts.shows_later_generation(declined, visit.generation, self._operator, self._other_keys(declined))
        )
        return wire.Declined(declined.session, declined.code, declined.generation, unproven=not believed)

    def _other_keys(self, declined: wire.Declined) -> list[Ed25519PublicKey]:
        """Returns the site's earlier and later keys. This gateway's files may be from before they changed."""
        return self.ended_keys + (self.keys_named(declined.succession) if declined.succession else [])

    def _report(self, peer: Peer, report: wire.Report) -> None:
        visit = peer.visit
        if not (visit and report.session == visit.session != 0) or 0 < report.sequence <= visit.received:
            return
        if report.sequence != visit.saved + 1:
            raise BadInput(f"report {report.sequence} came when {visit.saved} was the last one saved")
        if not 0 <= report.round <= visit.called:
            raise BadInput(f"the report answers round {report.round}, which was not called")
        visit.received = report.sequence
        self.uplink.outbox.note_answer(visit.connection, report.round)
        if size := self._slots.release(peer.id):
            self._effects.append(Limit(peer.id, wire.SLOT_BYTES))
        else:
            size = len(msgspec.msgpack.encode(report))
            changes = report.base != report.digest or report.departures
            has_news = bool(changes or report.outcomes or report.legacy != visit.legacy)
            visit.note_report(has_news and visit.saved > 0, self._clock)
        visit.legacy = report.legacy
        self._door.answered(peer.id)
        if not self._backlog.defers(peer.id, arrival := Arrival(report, size, check_report(report, peer.host))):
            self._arrivals[peer.id] = arrival
        self._arrivals |= self._backlog.admit()

    def _check_further(self, peer: Peer, arrival: Arrival, budget: int) -> int:
        """Return what it cost. A report that is not finished goes to the back of the queue."""
        spent = 0
        try:
            for cost in arrival.steps:
                spent += cost
                if spent > budget:
                    self._arrivals[peer.id] = arrival
                    return spent
        except BadInput as error:
            self._turn_away(peer, error)
            return budget
        if peer.visit:
            self._log(peer, store.Said(peer.visit.connection, arrival.report), arrival.size)
        return spent

    def _grant(self, now: float) -> None:
        self._arrivals |= self._backlog.admit()
        if not (self._slots.wanted or self._door.waiting):
            return
        arrivals = [*self._arrivals.values(), *(arrival for arrival, _ in self._backlog.waiting.values())]
        held = self.uplink.outbox.size + sum(arrival.size for arrival in arrivals)
        for peer, standing in self._door.admit(held - self.uplink.outbox.window_bytes, now):
            if visit := self.peers[peer].visit:
                self.peers[peer].update(visit, standing, self._round, now)
        for peer, size in self._slots.grant(held, now):
            if visit := self.peers[peer].visit:
                self._effects.append(Limit(peer, max(size, wire.SLOT_BYTES)))
                self.peers[peer].tell(wire.Slot(visit.session))

    def _fetch(self) -> None:
        for peer, fetch in self._recalls.items():
            if len(self._fetching) >= MAX_FETCHES or not self.uplink.connected:
                break
            if peer not in self._fetching:
                self._fetching[peer] = self._clock
                self._effects.append(Submit(fetch))

    def _fetched(self, fetched: store.Fetched) -> None:
        peer = self._by_connection.get(fetched.connection)
        if peer and self._recalls.get(peer.id) == store.Fetch(fetched.connection, fetched.held.session):
            peer.tell(fetched.held)
            del self._recalls[peer.id]
            self._fetching.pop(peer.id, None)
            self._fetch()

    def _feed(self, feed: store.Feed, now: float) -> None:
        uplink = self.uplink
        if feed.expired:
            for peer in self.peers.values():
                self._reset(peer)
            self._start_again(now, "the store has expired this gateway")
            return
        if feed.position.index < uplink.position.index:
            return
        new_term = feed.term > uplink.term
        uplink.on_feed(feed, now)
        self._door.gateways = feed.gateways or 1
        if uplink.takes_agents(now) and not self.accepting:
            self._accept(True)
        new_round, self._round = feed.round > self._round, max(feed.round, self._round)
        for standing in feed.standings:
            if known := self._by_connection.get(standing.connection):
                self._stand(known, standing, now)
        if feed.whole:
            self._reset_unlisted({standing.connection for standing in feed.standings})
        if new_round or new_term:
            for peer in self.peers.values():
                peer.call(self._round)
                if new_term:
                    peer.command(now, sent_before=now - 1e-6)
        if new_term:
            self._fetching.clear()
        self._grant(now)

    def _stand(self, peer: Peer, standing: store.Standing, now: float) -> None:
        if standing.ended and standing.barred:
            self._forget_visit(peer)
            peer.tell(wire.Reset(standing.ended))
            self._drop(peer, standing.ended)
        elif standing.ended:
            self._reset(peer)
        elif visit := peer.visit:
            peer.pass_warrant(visit, standing.warrant, now)
            if standing.quiet and not peer.quiet and visit.quiet_mark <= self.uplink.outbox.applied:
                self.troubles["stale"] += 1
                peer.quiet = True  # So its next message takes that back.
            if standing.session != visit.session:
                self._abandon_report(peer)
            if standing.session > visit.welcomed and standing.digest == wire.EMPTY_DIGEST and not standing.challenge:
                visit.session, self._door.waiting[peer.id] = 0, standing
                return
            self._door.waiting.pop(peer.id, None)
            peer.update(visit, standing, self._round, now)
            if visit.saved >= visit.received:
                self._backlog.release(peer.id)

    def _reset_unlisted(self, listed: set[int]) -> None:
        for connection, peer in list(self._by_connection.items()):
            if connection not in listed and peer.visit and peer.visit.opened_mark <= self.uplink.outbox.applied:
                self._reset(peer)

    def _look_after(self, peer: Peer, now: float) -> None:
        silence_s = self._clock - peer.heard_at
        if silence_s > DROP_AFTER_S:
            self._drop(peer, f"it has been silent for {DROP_AFTER_S:g} s")
            return
        is_overdue = silence_s > wire.QUIET_AFTER_S and now > peer.pinged_at + ANSWER_WITHIN_S
        silent = is_overdue and not self._stragglers.are_many(len(self.peers))
        if not peer.quiet and (silent or self._is_behind(peer)):
            self.troubles["silent" if silent else "unsaved"] += 1
            self._set_quiet(peer, True)
        if peer.skips:
            peer.skip_ping(now)
        else:
            peer.ping(now, skips=self.uplink.crowd > 0 and not (peer.visit and peer.visit.orders))
        if peer.visit and peer.visit.orders:
            peer.command(now, sent_before=now - REPEAT_AFTER_S)
        peer.repeat_notes()

    def _ping_the_slow(self, now: float) -> None:
        """The wait for the next ping adds to a date's age, and they have little time to spare."""
        for peer in (*self._wheel[_SPOKES // 3].values(), *self._wheel[2 * _SPOKES // 3].values()):
            if not peer.quiet and peer.visit and peer.visit.session and now > peer.visit.as_of + SLOW_AFTER_S:
                peer.ping(now)

    def _dates(self) -> dict[int, float]:
        visits = (peer.visit for peer in self._by_connection.values() if not peer.quiet)
        return {visit.connection: visit.date for visit in visits if visit and visit.session}

    def _is_late(self, peer: Peer, now: float) -> bool:
        return peer.visit is not None and now > peer.visit.date + RETURN_WITHIN_S

    def _owes_news(self, peer: Peer, visit: Visit) -> bool:
        return bool(visit.session and visit.has_news) and (visit.received > visit.saved or self._slots.expects(peer.id))

    def _is_behind(self, peer: Peer) -> bool:
        """Its news has gone unsaved for so long that the store must stop vouching for what it has.

        That includes news whose saving a lagging store has yet to confirm. Nobody vouches for a host before its
        baseline, but such a store may have saved that too, so what waits behind one counts. Refused commands do not.
        """
        if not (visit := peer.visit) or self._clock <= visit.offered_at + wire.QUIET_AFTER_S:
            return False
        vouched = visit.saved or (visit.received and self.uplink.store_lags(self._ticked_at))
        return bool(vouched) and self._owes_news(peer, visit)

    def _set_quiet(self, peer: Peer, quiet: bool) -> None:
        peer.quiet = quiet
        if peer.visit:
            peer.visit.quiet_mark = self._log(peer, store.Quiet(peer.visit.connection, quiet))
            if quiet:
                self._withdraw(peer.visit)
            elif peer.visit.session:
                self.uplink.outbox.reinstate(peer.visit.connection)

    def _withdraw(self, visit: Visit) -> None:
        if visit.received:
            self.uplink.outbox.withdraw(visit.connection, visit.date, self._ticked_at)

    def _check_lease(self, now: float) -> None:
        """Agents are dropped once no leader has confirmed a renewal for a lease period. A slow store never does that.

        One that is cut off, or behind a slow link, does not wait for that, since others need its agents. To them and to
        the store this is the same as its being killed, which is safe at any moment.
        """
        early = "cut off from most stores" if self.uplink.is_cut_off(now) else "a slow link" * self.uplink.hands_over
        if early or self.uplink.has_lost_lease(now):
            if self.accepting:
                self._accept(False)
            for peer in list(self.peers.values()):
                self._drop(peer, "")
            self._start_again(now, early or "no lease")

    def _start_again(self, now: float, reason: str) -> None:
        self._round = 0
        for peer in self.peers.values():
            peer.marks.clear()
        self.uplink.start_again(now, reason)

    def _accept(self, accepting: bool) -> None:
        self.accepting = accepting
        self._effects.append(Accept(accepting))

    def _log(self, peer: Peer, item: store.Item, report_bytes: int = 0) -> int:
        outbox = self.uplink.outbox
        mark = outbox.add(item, report_bytes)
        peer.marks = [*(earlier for earlier in peer.marks if earlier > outbox.applied), mark]
        return mark

    def _turn_away(self, peer: Peer, error: BadInput) -> None:
        reason = error.message[:500]
        self._log(peer, store.Turned(peer.host, reason))
        self._close_visit(peer)
        peer.tell(wire.Reset(reason))

    def _reset(self, peer: Peer) -> None:
        """For a connection that the store has dropped already."""
        self._forget_visit(peer)
        peer.tell(wire.Reset())

    def _drop(self, peer: Peer, reason: str) -> None:
        self.troubles["dropped"] += 1
        self._remove(peer)
        self._effects.append(Drop(peer.id, reason))

    def _remove(self, peer: Peer) -> None:
        self._close_visit(peer)
        del self.peers[peer.id], self._spokes[peer.id % _SPOKES][peer.id]

    def _close_visit(self, peer: Peer) -> None:
        if peer.visit:
            self._log(peer, store.Closed(peer.visit.connection))
            self._withdraw(peer.visit)
        self._forget_visit(peer)

    def _forget_visit(self, peer: Peer) -> None:
        self._abandon_report(peer)
        self._door.waiting.pop(peer.id, None)
        if peer.visit:
            del self._by_connection[peer.visit.connection]
            self.uplink.outbox.answers.pop(peer.visit.connection, None)
            peer.visit = None

    def _abandon_report(self, peer: Peer) -> None:
        """The frame limit stays as it is, because the report may be on its way."""
        self._door.answered(peer.id)
        self._slots.release(peer.id)
        self._backlog.release(peer.id)
        self._arrivals.pop(peer.id, None)
        self._recalls.pop(peer.id, None)
        self._fetching.pop(peer.id, None)
