"""The agent's state machine. Call an input method, then perform `take_effects()` in order; call `tick` at `wake_at`."""

from math import inf
from random import Random

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from msgspec.structs import replace

from rollcall.agent.core import lookout
from rollcall.agent.core.audit import Audit
from rollcall.agent.core.commands import Commands
from rollcall.agent.core.effects import Act, Effect, HangUp, Look, Now, Save, Send, StopDialling
from rollcall.agent.core.fence import Admit, AskAgain, Decline, Fence, Trust
from rollcall.agent.core.inventory import Inventory
from rollcall.agent.core.line import Line
from rollcall.agent.core.memory import Memory
from rollcall.agent.core.orders import Approvals
from rollcall.agent.core.session import Session
from rollcall.agent.core.warrants import Warrants
from rollcall.model import blocks
from rollcall.model.errors import BadInput
from rollcall.model.machine import Scan
from rollcall.model.protocol import agent as wire
from rollcall.model.protocol.gateway import LEASE_S
from rollcall.model.signed import Signed, key_mark

TICK_S = 1.0
TICK_SLACK_S = 0.1  # So that a ping comes first, if one is coming, and the driver can tick then.
REST_S = TICK_S + TICK_SLACK_S
TIDY_EVERY_S = 10.0  # While it rests, only this often is a tick a whole one.
UNASKED_AFTER_S = 2.2  # A scan that moves the date further than a crowd's pings would is told at once.
SCAN_DEADLINE_S = 5.0
ACT_DEADLINE_S = 30.0
SAVE_DEADLINE_S = 15.0
RETRY_AFTER_S = 0.5
PROBE_DISK_S = 2.0
SAVE_EVERY_S = 60.0
AUDIT_SPREADS = 20  # A zombie visits everyone, and their reports of it reach a gateway at some 100 a second.


class AgentCore:
    def __init__(
        self, host: str, boot: str, memory: Memory | None, operator: Ed25519PublicKey, random: Random, now: Now
    ) -> None:
        self.host, self.boot = host, boot
        self.place = ""  # The driver's, for each `Hello`.
        self.keyed_at = 0  # Likewise.
        self.fence = Fence(memory, operator)
        self._owed_revision = 0  # Of the memory. A call has asked for it to be synced.
        self.inventory = Inventory()
        self.lines: dict[int, Line] = {}
        self.blind = ""  # Why, if it is.
        self.scan_deadline_s = SCAN_DEADLINE_S
        self._random = random
        self._effects: list[Effect] = []
        self._audit, self._audit_share = Audit(), AUDIT_SPREADS * random.random()
        approvals = Approvals(host, boot, operator, self.fence.revocable)
        self._commands = Commands(host, self.fence, approvals, self._audit, self._effects)
        self.pending = self._commands.pending
        self._warrants = Warrants(host, self.fence, self._effects)
        self._lookout = lookout.Lookout()
        self._links = self._attempts = 0
        self._ticked_at = self._tidied_at = now.steady
        self._scan_at = now.steady
        self._scans = 0
        self._needs_whole = True
        self._must_reread = False
        self._busy = False  # With a `Look` or an `Act`,
        self._busy_since = now.steady  # since then.
        self._seen_at = now.steady  # The inventory holds every change before then.
        self._scanned_s = 0.0  # How long the last scan took, with the rest after it.
        self._excused_s = 0.0  # So much of being busy adds nothing to its date's age.
        self._hung_at, self._hung_reason = inf, ""
        self._saving: int | None = None
        self._saving_notes: dict[str, str] = {}
        self._notes_revision = 0
        self._save_at = now.steady + SAVE_EVERY_S * random.uniform(0.5, 1.0)
        self._save_retry_at, self._save_hung_at = -inf, inf
        self._disk_trouble = ""
        self.acknowledged = 0  # The version of the inventory that the store it obeys has saved.

    def take_effects(self) -> list[Effect]:
        effects = self._effects.copy()
        self._effects.clear()
        return effects

    @property
    def wake_at(self) -> float:
        at = min(self._ticked_at + REST_S, self._hung_at, self._scan_at if self._may_scan else inf)
        for line in self.lines.values():
            at = min(at, line.wake_at)
        return at

    def add_link(self, addresses: list[str], now: Now) -> int:
        line = self.lines[self._links] = Line(self._links, addresses, self._random, now.steady)
        self._links += 1
        self._proceed(now)
        return line.number

    def remove_link(self, link: int, now: Now) -> None:
        if line := self.lines.pop(link, None):
            self._stop_dialling(line)
            self._warrants.hear(link, None)
            self._hang_up(line, "the link was removed", now)

    def tick(self, now: Now) -> None:
        # After a pause of its own, what the gateway sent meanwhile is still unread.
        overslept = now.steady - self._ticked_at > 1.5 * TICK_S
        if self._commands.approvals.revocable:
            self._commands.age_hold(now.steady - self._ticked_at, now)
        self._ticked_at = now.steady
        first = self.lines.get(0)
        if first and not overslept and first.silent_at > now.steady and self._is_idle(first, now.steady):
            return
        self._tidied_at = now.steady
        for line in self.lines.values():
            if overslept:
                line.silent_at = max(line.silent_at, now.steady + TICK_S / 2)
            if line.silent_at <= now.steady and line.doubted:
                self._hang_up(line, "the gateway is silent", now)
            elif line.silent_at <= now.steady:
                line.doubt(now.steady)
            elif line.leave_at <= now.steady and len(line.addresses) > 1:
                self._hang_up(line, "its store was declined", now)
            elif line.leave_at <= now.steady:
                line.leave_at, line.hello_at = inf, now.steady
            elif line.scout_at <= now.steady and (dial := line.scout(now.steady)):
                self._effects.append(dial)
        if self._hung_at <= now.steady:
            self._hung_at = inf
            self._go_blind(self._hung_reason, now)
        if self._save_hung_at <= now.steady:  # At every tick, for commands that were on their way.
            self._cannot_save(f"a save has taken over {SAVE_DEADLINE_S:g} s", now)
        self._forget(now)
        self._proceed(now)

    def rest(self, link: int, ping: wire.Ping, now: Now) -> bool:
        """A short cut for `received` and `tick`, when nothing else is due before the next tick.

        If it says True there are no effects: send `pong`, and tick in `REST_S`.
        """
        line = self.lines[link]
        if ping.stamp > now.steady or ping.warrant or not self._is_idle(line, now.steady):
            return False
        line.pinged(ping, now.steady)
        self._ticked_at = now.steady
        if (session := line.session) and session.number == ping.session and session.obeys:
            self._renew(session, ping, now)
        return True

    def pong(self, link: int, now: Now) -> wire.Pong:
        line = self.lines[link]
        line.answered_as_of = self.as_of(line, now)
        return wire.Pong(now.steady, line.gateways_clock.least_at(line.answered_as_of))

    def as_of(self, line: Line, now: Now) -> float:
        """A scan or an action adds nothing to a date's age, up to its deadline. A scan may have read the machine as it
        began, so the last one and this one share one deadline."""
        seen_at = self._seen_at + (min(now.steady - self._busy_since, self._excused_s) if self._busy else 0.0)
        if line.session:
            return line.session.as_of(self.inventory, seen_at, now.steady)
        return now.steady if line.hello_at == inf else -inf  # Until its `Hello`, the last session seems to stand.

    def machine_unchanged(self, unnoticed_s: float, now: Now) -> None:
        """The collector says that no scan is due, as it may for so long after a change."""
        if not self._busy:
            self._seen_at = max(self._seen_at, now.steady - unnoticed_s)

    def machine_changed(self, now: Now) -> None:
        """The collector says that a scan is due."""
        if not self.blind:
            self._scan_at = now.steady
            self._proceed(now)

    def namesake_obeyed(self, signed: Signed | None, now: Now) -> bool:
        """Another installation of this host has. If that is later than all it knew, each store is judged anew."""
        if is_later := self.fence.recall_from_kernel(signed):
            self._judge_anew(now)
        return is_later

    def key_replaced(self, operator: Ed25519PublicKey, ended: list[Ed25519PublicKey], now: Now) -> None:
        if operator != self.fence.operator:
            self._commands.approvals = Approvals(self.host, self.boot, operator)
        self.fence.trust(operator, ended)
        self._warrants.judge_anew()
        self._judge_anew(now)

    def _judge_anew(self, now: Now) -> None:
        for line in self.lines.values():
            if line.is_up:
                self._ask_again(line, now)
        self._proceed(now)

    def connected(self, link: int, peer: str, now: Now, address: str = "") -> None:
        line = self.lines[link]
        self._end_session(line, now)
        line.up(peer, now.steady, address)
        if link == 0:  # Both might now lead to one store.
            self.remove_link(lookout.LINK, now)
        self._hello(line, now)

    def dial_failed(self, link: int, now: Now, *, stalled: bool = False) -> None:
        """`stalled`: the gateway accepted it, but the handshake timed out."""
        self.lines[link].dial_failed(stalled, now.steady)

    def disconnected(self, link: int, now: Now) -> None:
        line = self.lines[link]
        self._end_session(line, now)
        line.down(now.steady)

    def receiving(self, link: int, now: Now) -> None:
        """At least part of a message has arrived, so the gateway is not silent."""
        if not (line := self.lines[link]).is_scouting:
            self._stop_dialling(line)
        line.heard(now.steady)

    def received(self, link: int, message: wire.ToAgent, now: Now) -> None:
        self.receiving(link, now)
        line = self.lines[link]
        match message:
            case wire.Ping():
                self._ping(line, message, now)
                if not self._warrants.hear(link, message.warrant):
                    return None
            case wire.Welcome():
                self._welcome(line, message, now)
            case wire.Command():
                self._commands.receive(link, line.peer, line.session, message, now)
            case wire.Challenge():
                self._send(line, wire.ChallengeReply(message.challenge))
            case wire.Reset():
                self._ask_again(line, now, at_fault=bool(message.error))
            case _ if line.session and line.session.number == message.session:
                self._in_session(line, line.session, message, now)
        return self._proceed(now)

    def saved(self, now: Now, error: str = "") -> None:
        revision, self._saving, self._save_hung_at = self._saving, None, inf
        if error:
            self._save_retry_at, self._save_at = now.steady + RETRY_AFTER_S, now.steady + PROBE_DISK_S
            self._cannot_save(error, now)
            if not self.fence.generation_synced:
                self._go_blind(f"cannot save the new generation: {error}", now)
        elif revision is not None:
            self.fence.synced, self.fence.synced_notes = revision, self._saving_notes
            if revision >= self._owed_revision:  # Once it is fit, its answers pass for synced.
                self._disk_trouble = ""
            elif self._disk_trouble:
                self._save_at = now.steady
        self._proceed(now)

    def _cannot_save(self, why: str, now: Now) -> None:
        self._disk_trouble = f"it cannot save its state file: {why[:200]}"
        self._commands.fail_unsynced(f"cannot-save: {why}", now)

    def scanned(self, scan: Scan, now: Now) -> None:
        late, self._scanned_s = self._hung_at == inf, now.steady - self._busy_since + scan.rests_s
        self._busy, self._hung_at, self._seen_at = False, inf, now.steady
        # Even a scan that proves nothing is applied: the collector's next one may be a difference from it.
        self.inventory.apply(scan, now.steady)
        self._commands.watch(scan)
        self._warrants.note_scan(may_run=bool(scan.legacy))
        self._forget(now)
        self._needs_whole &= scan.whole is None
        if late:
            self._go_blind(self._hung_reason, now)
        elif self._needs_whole:
            self._go_blind("the collector gave a difference where a whole scan was needed", now)
        elif not self.inventory.rows.find("hosts", 0, self.host):
            self._go_blind("the scan does not show this host itself", now)
        else:
            self._saw(scan, now)
        self._proceed(now)
        for line in self.lines.values():
            if line.session and not line.doubted and self.as_of(line, now) > line.answered_as_of + UNASKED_AFTER_S:
                self._send(line, self.pong(line.number, now))
                line.answered_as_of = inf  # Once for each ping, or one that cannot hear would never fall silent.

    def scan_failed(self, reason: str, now: Now, *, goes_on: bool = False) -> None:
        self._busy, self._hung_at, self._needs_whole = False, inf, True
        self.inventory.is_watching = False
        self._warrants.note_scan(may_run=True)
        self._go_blind(reason or "the scan failed", now)
        self._scan_at = now.steady if goes_on else self._scan_at
        self._proceed(now)

    def acted(self, now: Now, error: str = "", *, certain: bool = True) -> None:
        """`certain` is false if the actuator raised anything but `ActionFailed`."""
        self._busy, self._hung_at, self._scan_at = False, inf, now.steady
        self._seen_at += now.steady - self._busy_since
        if not self._warrants.end_hold(error):
            self._commands.acted(error, certain)
        self._proceed(now)

    def called_off(self, reason: str, now: Now) -> None:
        """In place of `acted`, if the actuator was never asked."""
        self._busy, self._hung_at, self._scan_at = False, inf, now.steady
        if not self._warrants.end_hold(reason):
            self._commands.call_off(reason, now)
        self._proceed(now)

    def _is_idle(self, line: Line, now: float) -> bool:
        """It has only this line, and nothing to do before the next tick."""
        scan_at = self._scan_at if self._scan_at == inf or self._may_scan else inf
        due_at = min(self._hung_at, scan_at, line.dial_at, line.hello_at, line.leave_at, self._audit.due_at)
        due_at = min(due_at, self.inventory.holds.due_at, line.scout_at)
        if self._warrants.in_force:
            return False
        if self._disk_trouble or self._save_hung_at <= now + REST_S or (line.session and line.session.owes_fitness):
            return False
        if len(self.lines) > 1 or line.doubted or due_at <= now + REST_S or self._tidied_at + TIDY_EVERY_S <= now:
            return False
        may_save = self._save_at <= now or self._save_retry_at >= self._tidied_at
        return not may_save or self.fence.synced == self.fence.revision

    def _ping(self, line: Line, ping: wire.Ping, now: Now) -> None:
        line.pinged(ping, now.steady)
        self._send(line, self.pong(line.number, now))
        session = line.session
        if not (session and session.obeys and session.number == ping.session):
            return
        if ping.stamp > now.steady:  # A new connection makes the gateway forget the stamps from before.
            self._hang_up(line, "this machine's clock has stood still", now)
        else:
            self._renew(session, ping, now)

    def _renew(self, session: Session, ping: wire.Ping, now: Now) -> None:
        session.renew(ping.stamp + min(ping.lease_s, LEASE_S), now.steady)
        self.fence.advance(ping.term, ping.position)
        self._audit.extra_s = self._audit_share * self.lines[session.link].spread_s

    def _welcome(self, line: Line, welcome: wire.Welcome, now: Now) -> None:
        if not line.attempt or welcome.attempt != line.attempt or welcome.session <= line.welcomed:
            return
        line.welcomed = welcome.session
        self._end_session(line, now)
        match self.fence.judge(welcome, line.asked, now.unix):
            case Decline(code):
                self._send(line, self.fence.declining(welcome, code, line.asked))
                line.declined(now.steady)
            case Admit(is_astray=True) if line.number == lookout.LINK:
                self._send(line, self.fence.declining(welcome, "other-store", line.asked))
            case _ if line.number == lookout.LINK:
                self._change_over(line.home, now)
            case AskAgain():
                self._ask_again(line, now)
            case Admit() as admit:
                self._admit(line, welcome, admit, now)

    def _change_over(self, address: str, now: Now) -> None:
        self.remove_link(lookout.LINK, now)
        self._stop_dialling(first := self.lines[0])
        self._hang_up(first, "a store that it had left has a generation now", now)
        first.go_to(address, now.steady)

    def _look_back(self, first: Line, admit: Admit, now: Now) -> None:
        left = self._lookout.admitted(first.home, self.fence.generation, is_astray=admit.is_astray)
        if not left:
            self.remove_link(lookout.LINK, now)
        elif lookout.LINK not in self.lines:
            self.lines[lookout.LINK] = Line(lookout.LINK, left, self._random, now.steady)

    def _admit(self, line: Line, welcome: wire.Welcome, admit: Admit, now: Now) -> None:
        # A new generation may be how a store goes on after a rollback, in which it lost what it had acknowledged.
        store, generation, version = line.acknowledged
        same = (store, generation) == (admit.store, admit.generation)
        session = Session(line.number, welcome, admit, version if same else 0, line.in_doubt)
        if session.obeys:
            self._await_a_traceless_vm(now)
            self.fence.adopt(admit, welcome)
            session.awaits_signature = not self.fence.vouch(now)
            if not self.fence.synced:  # The last process may have answered a call that it could not sync.
                self._owed_revision = self.fence.revision
            for other in self.lines.values():
                if other.session and other.session.store == admit.store:
                    self._end_session(other, now)
                elif other.session and other.session.trust is not Trust.OBSERVER:
                    self._ask_again(other, now)
            self._commands.begin(session)
        line.session, line.leave_at = session, inf
        self._note_reread(line, welcome.reread)
        line.admitted(now.steady, is_astray=admit.is_astray)
        if line.number == 0:
            self._look_back(line, admit, now)
        self._scan_at = now.steady

    def _in_session(
        self,
        line: Line,
        session: Session,
        message: wire.Saved | wire.Call | wire.Slot | wire.Held | wire.Keep,
        now: Now,
    ) -> None:
        told = session.unsaved.report.outcomes if session.unsaved else []
        match message:
            case wire.Call() if message.round > session.called:
                session.called, self._scan_at = message.round, now.steady
                self._note_reread(line, message.reread)
                if message.position and session.obeys:
                    self.fence.advance(0, message.position)
                    self._owed_revision = self.fence.revision
            case wire.Saved() if session.saved(message.sequence):
                line.acknowledged = (session.store, session.generation, session.version)
                line.in_doubt = None
                line.made_progress()
                if session.obeys:
                    self.inventory.drop_prepared()
                    self._commands.told(told)
            case wire.Keep():  # A store that has returned to standby is not obeyed, but has notes to drop.
                if self.fence.keep({name: note for name, note in message.notes.items() if session.obeys or not note}):
                    self._notes_revision = self.fence.revision
            case wire.Slot() if report := session.use_slot():
                self._send(line, report)
            case wire.Held() if session.awaits_held:
                try:
                    session.hold(message.digest, blocks.decode(message.blocks))
                except (BadInput, LookupError, TypeError, ValueError) as error:
                    self._hang_up(line, f"the rows that the store holds are damaged: {error}", now)

    def _note_reread(self, line: Line, round: int) -> None:
        self._must_reread |= round != line.reread
        line.reread = round

    def _await_a_traceless_vm(self, now: Now) -> None:
        self.inventory.holds.doubt(now.steady, now.steady - self._commands.left_no_trace_at)

    def _saw(self, scan: Scan, now: Now) -> None:
        was_blind, self.blind = self.blind, ""
        if self._commands.settle(self.inventory.rows, now):
            self._await_a_traceless_vm(now)
        self.pending.review(self.inventory.rows, scan)
        for line in self.lines.values():
            session = line.session
            if was_blind and line.is_up:
                line.ask_later(now.steady)
            elif session and scan.lost_events and session.sequence:
                self._ask_again(line, now)
            elif session:
                session.scan_ended()
        self._scans += 1
        if self._scans == 1 and not any(line.session for line in self.lines.values()):
            self.inventory.prepare()
        if act := self._commands.start_next(self.inventory.rows, now):
            self._warrants.note_action(act.action)
            self._occupy(act, ACT_DEADLINE_S, f"the action {act.action}", now)

    def _go_blind(self, reason: str, now: Now) -> None:
        self.blind = reason[:500]
        self._scan_at = now.steady + RETRY_AFTER_S * self._random.uniform(1.0, 2.0)
        for line in self.lines.values():
            self._end_session(line, now)
            if line.attempt:
                line.attempt = 0
                self._send(line, wire.Blinded(self.blind))

    def _hello(self, line: Line, now: Now) -> None:
        self._attempts += 1
        memory = self.fence.memory
        line.attempt, line.asked, line.welcomed, line.hello_at = self._attempts, memory, 0, inf
        index, mark = (memory.position.index, memory.position.mark) if memory else (0, b"")
        generation, store = self.fence.generation, self.fence.signed_for
        key, unix = key_mark(self.fence.operator), max(int(now.unix), 1)
        rest = self.place, store, key, unix, mark, self.keyed_at, self.pending.record
        self._send(line, wire.Hello(self.host, self.boot, line.attempt, generation, index, *rest))
        self._send(line, wire.Pong(now.steady))
        if self.blind:  # It wants no session, but the operator should learn why.
            line.attempt = 0
            self._send(line, wire.Blinded(self.blind))

    def _ask_again(self, line: Line, now: Now, *, at_fault: bool = False) -> None:
        self._end_session(line, now)
        line.ask_later(now.steady, at_fault=at_fault)

    def _end_session(self, line: Line, now: Now) -> None:
        if line.session:
            if line.session.unsaved:
                line.in_doubt = line.session.unsaved.report.digest
            self._commands.end(line.session, now)
            line.session = None

    def _hang_up(self, line: Line, reason: str, now: Now) -> None:
        self._effects.append(HangUp(line.number, reason))
        self._end_session(line, now)
        line.down(now.steady)

    def _stop_dialling(self, line: Line) -> None:
        if line.is_dialling:
            line.is_dialling = line.is_scouting = False
            self._effects.append(StopDialling(line.number))

    def _forget(self, now: Now) -> None:
        reporting = [line for line in self.lines.values() if line.session and line.session.sequence]
        for line in reporting:
            if line.session and line.session.obeys:
                self.acknowledged = line.session.version
        self.inventory.forget(self.acknowledged, now.steady)
        for line in reporting:
            if (session := line.session) and (session.unsaved or session).version < self.inventory.oldest:
                self._ask_again(line, now)

    @property
    def _may_scan(self) -> bool:
        return not self._busy and self.fence.generation_synced and not self._owes_a_save

    @property
    def _owes_a_save(self) -> bool:
        return self.fence.synced < self._owed_revision and not self._disk_trouble

    def _proceed(self, now: Now) -> None:
        """Start whatever has become possible."""
        if self._warrants.in_force and not self._busy and self._warrants.begin_hold(now.steady):
            self._commands.approvals.forget_hold()
            self._occupy(Act("hold", {}), ACT_DEADLINE_S, "the action hold", now)
        self._commands.prepare_create(self.inventory.rows, now)
        may_tell = self._disk_trouble or not self.pending.outlasts_a_step
        for line in self.lines.values():
            if line.session:
                line.session.disk_trouble, line.session.notes = self._disk_trouble, self.fence.synced_notes
                line.session.pending, line.session.queue_listed_by = self.pending.uncertain, self.pending.listed_by
            if line.dial_at <= now.steady:
                self._effects.append(line.dial(now.steady))
            elif line.hello_at <= now.steady:
                self._hello(line, now)
            elif (
                may_tell
                and line.session
                and (message := line.session.next_message(self.inventory, self._audit, now.steady))
            ):
                self._send(line, message)
        self._save_if_due(now)
        if self._may_scan and (self._scan_at <= now.steady or self._commands.needs_scan):
            self._scan_at = inf
            self._commands.scan_begins()
            for line in self.lines.values():
                if line.session:
                    self.as_of(line, now)  # It stays at this if the scan finds news that must wait.
                    line.session.scan_begins()
            self._occupy(Look(self._must_reread), self.scan_deadline_s, "the scan", now)
            self._must_reread = False

    def _save_if_due(self, now: Now) -> None:
        fence = self.fence
        if fence.memory is None or fence.synced == fence.revision or self._saving is not None:
            return
        wanted = not fence.generation_synced or self._commands.needs_save or self._save_at <= now.steady
        wanted |= fence.synced < self._notes_revision
        if (wanted or self._owes_a_save) and self._save_retry_at <= now.steady:
            self._saving, self._save_at = fence.revision, now.steady + SAVE_EVERY_S * self._random.uniform(0.5, 1.0)
            # A new generation's save gives no report until it ends, and the store has a deadline for that.
            self._save_hung_at = now.steady + SAVE_DEADLINE_S if fence.generation_synced else inf
            self._saving_notes = dict(fence.memory.notes)
            self._effects.append(Save(replace(fence.memory, pending=self.pending.to_save), self._commands.creating))

    def _occupy(self, effect: Effect, deadline_s: float, name: str, now: Now) -> None:
        self._busy, self._busy_since, self._hung_at = True, now.steady, now.steady + deadline_s
        self._excused_s = max(deadline_s - self._scanned_s, 0.0) if isinstance(effect, Look) else inf
        self._hung_reason = f"{name} has taken over {deadline_s:g} s"
        self._effects.append(effect)

    def _send(self, line: Line, message: wire.FromAgent) -> None:
        self._effects.append(Send(line.number, message))
