"""Commands from arrival to outcome. They run one at a time: fsync, scan, guards, act, scan.

A create's intent is on disk before it runs, and its outcome follows. So a later process can say what became of it.
The store must save the intent too. It then checks the grant again, and knows of the create whatever befalls this disk.
What an action may change is on disk before it runs too. See `pending` and `permits`.
"""

from contextlib import suppress
from dataclasses import dataclass
from math import inf

import msgspec

from rollcall.agent.core.audit import Audit
from rollcall.agent.core.effects import Act, Effect, Judged, Now
from rollcall.agent.core.fence import Fence, Trust
from rollcall.agent.core.memory import MAX_CREATES, MAX_ID_BYTES
from rollcall.agent.core.orders import Approvals, check_creating, for_actuator, is_creating, to_add
from rollcall.agent.core.outcomes import Attempt, concerned
from rollcall.agent.core.pending import PendingSteps
from rollcall.agent.core.permits import Permits
from rollcall.agent.core.rows import Rows
from rollcall.agent.core.session import TOO_SLOW, Session
from rollcall.model.errors import RollcallError
from rollcall.model.machine import NO_TRACE, UNCERTAIN, Scan
from rollcall.model.pending import of_create
from rollcall.model.protocol.agent import Command, Order, Outcome, Rejection
from rollcall.model.signed import ON_DAEMONS, RELEASING, is_permit

MAX_WAITING = 1024
REMEMBERED_OUTCOMES = 16_384
MAX_REASON = 500
MAX_LAPSED_RENEWALS = 8  # They come once a second.
_UNKNOWN = f"{UNCERTAIN}its agent began the create, and has no record of how that ended"
_NOT_MADE = "failed: it made nothing"


@dataclass(slots=True)
class _Job:
    command: Command
    sender: str
    session: Session
    revision: int  # The memory must be on disk up to here first.
    scanned: bool = False  # A scan has begun since it arrived.
    noted: bool = False  # Its intent is in the memory.
    told_in: int = 0  # The report that takes its intent to the store,
    lapses: int = 0  # and the session's `lapses` at that time.
    foreseen: bool = False  # Of a create that has had leave: `pending` has been told.
    attempt: Attempt | None = None

    @property
    def lacks_leave(self) -> bool:
        """The store's leave does not outlast the lease: after a pause it may be any age."""
        has_leave = self.told_in and self.lapses == self.session.lapses and self.session.has_saved(self.told_in)
        return self.command.order.action == "create" and not has_leave


class Commands:
    def __init__(self, host: str, fence: Fence, approvals: Approvals, audit: Audit, effects: list[Effect]) -> None:
        self._host, self._fence, self.approvals, self._audit, self._effects = host, fence, approvals, audit, effects
        self._permits = Permits(host, fence)
        self.pending = PendingSteps(fence)
        self._session: Session | None = None  # The one that it obeys.
        self._store = ""
        self._waiting: dict[str, _Job] = {}
        self._running: _Job | None = None
        self._done: dict[str, int] = {}  # Order id: a hash of what it asked. For as long as the store is the same.
        self._failed: dict[str, Outcome] = {}  # For this session only: a later one may ask again.
        self._untold: dict[str, Outcome] = {}  # Done or uncertain, and not saved when its session ended.
        self._outcome_revision = 0  # The memory should soon be on disk up to here.
        self.left_no_trace_at = (
            -inf
        )  # When a create last broke off so. A later session's store may not wait for its VM.

    @property
    def needs_save(self) -> bool:
        synced, due = self._fence.synced, max(self._outcome_revision, self.pending.revision)
        return due > synced or any(job.revision > synced for job in self._waiting.values())

    @property
    def needs_scan(self) -> bool:
        first = next(iter(self._waiting.values()), None)
        return first is not None and first.revision <= self._fence.synced and not first.lacks_leave

    @property
    def creating(self) -> str:
        """The VM whose create is next, if neither this order nor an earlier one has been given leave."""
        job = next(iter(self._waiting.values()), None)
        return job.command.order.resource if job and job.noted and not (job.told_in or job.command.order.again) else ""

    def prepare_create(self, rows: Rows, now: Now) -> None:
        """Only the create that is next, since a crash leaves in doubt each one whose intent the store has."""
        while not self._running and (job := next(iter(self._waiting.values()), None)) and job.lacks_leave:
            is_hopeless = job.session.lapsed_renewals or job.session.has_long_lapsed(now.steady)
            if job.revision > self._fence.synced or not (is_hopeless and self._lapses(job, now)):
                self._ask_leave(job)
                return
        if (job := next(iter(self._waiting.values()), None)) and job.noted and not (job.lacks_leave or job.foreseen):
            self._foresee_create(job, rows)

    def _foresee_create(self, job: _Job, rows: Rows) -> None:
        """A script may hand its order on, and end. libvirt's create ends with its program, which is waited for."""
        job.foreseen = True
        with suppress(RollcallError):  # `start_next` will say why.
            if "overlap" not in rows.says("migrations"):
                self.pending.take(job.command.order.id, of_create(to_add(job.command.order, self._host)))
                job.revision = self._fence.revision

    def _ask_leave(self, job: _Job) -> None:
        id, session = job.command.order.id, job.session
        if not job.noted and len(self._fence.creates.keys() - {id}) < MAX_CREATES:
            self._fence.note_create(id, made=False)
            job.noted, job.revision = True, self._fence.revision
        elif job.noted and job.revision <= self._fence.synced and (not job.told_in or job.lapses != session.lapses):
            session.intent, job.told_in, job.lapses, job.scanned = id, session.sequence + 1, session.lapses, False

    def told(self, outcomes: list[Outcome]) -> None:
        """The store has saved them."""
        under_way = {job.command.order.id for job in (self._running, *self._waiting.values()) if job and job.noted}
        for outcome in outcomes:
            if outcome.command not in under_way:
                self._fence.forget_create(outcome.command)

    def begin(self, session: Session) -> None:
        if session.store != self._store:
            self._done.clear()
            self._untold.clear()
        self._session, self._store = session, session.store
        running = self._running.command.order.id if self._running else None  # It ends before the baseline's scan.
        noted = {id: made for id, made in self._fence.creates.items() if id != running}
        session.outcomes = {
            id: Outcome(id, bool(made), {True: "", False: _UNKNOWN, None: _NOT_MADE}[made])
            for id, made in noted.items()
        } | self._untold
        session.creates_from, self._untold = (
            self._fence.memory.creates_from if self._fence.memory else session.number,
            {},
        )

    def end(self, session: Session, now: Now) -> None:
        """Abort what has not started. What has started ends before the next scan, and so before the next baseline."""
        if session is not self._session:
            return
        self._session = None
        for job in self._waiting.values():
            self._reject(session.link, job.sender, job.command, "no-session", now)
            self._record(job, None)
        self._waiting.clear()
        self._failed.clear()
        sent = session.unsaved.report if session.unsaved else None
        for outcome in (*(sent.outcomes if sent else ()), *session.outcomes.values()):
            is_create = outcome.command in self._fence.creates  # The memory tells of those.
            if outcome.done or (outcome.reason.startswith(UNCERTAIN) and not is_create):
                self._untold[outcome.command] = outcome
        for rejection in sent.rejections if sent else ():
            self._audit.add(rejection, now.steady)

    def receive(self, link: int, sender: str, session: Session | None, command: Command, now: Now) -> None:
        order = command.order
        objection = self._objection(session, command, now)
        if objection == "no-lease" and session and self._can_give_up(session, order):
            session.is_slow = True
            return self._refuse(_Job(command, sender, session, 0), f"no-lease: {TOO_SLOW}", now)
        if objection or session is None:
            return self._reject(link, sender, command, objection, now)
        self._fence.advance(command.term, command.position)
        if waiting := self._waiting.get(order.id):
            waiting.command, waiting.revision = command, self._revision_for(waiting, command)
        elif self._running and self._running.command.order.id == order.id:
            pass
        elif self._done.get(order.id) == _fingerprint(order):
            self._effects.append(Judged(link, order, True, "already done"))
            self._tell_again(session, Outcome(order.id, True))
        elif failed := self._failed.get(order.id):
            self._effects.append(Judged(link, order, False, failed.reason))
            self._tell_again(session, failed)
        elif order.action == "create" and len(msgspec.json.encode(order.id)) > MAX_ID_BYTES:
            self._refuse(_Job(command, sender, session, 0), "bad-order: its id is too long to remember", now)
        elif len(self._waiting) >= MAX_WAITING:
            self._reject(link, sender, command, "busy", now)
        else:
            self.pending.take(order.id, self.approvals.foresee(order))
            self._permits.foresee(order)
            if order.action in RELEASING:
                self._fence.note_release()
            self._waiting[order.id] = _Job(command, sender, session, self._fence.revision)
        return None

    def fail_unsynced(self, reason: str, now: Now) -> None:
        for job in [job for job in self._waiting.values() if job.revision > self._fence.synced]:
            del self._waiting[job.command.order.id]
            self._refuse(job, reason, now)

    def scan_begins(self) -> None:
        for job in self._waiting.values():
            job.scanned = not job.lacks_leave

    def start_next(self, rows: Rows, now: Now) -> Act | None:
        """Judge waiting commands against the scan that has just ended, up to the first one that needs the actuator."""
        while self.needs_scan and (job := next(iter(self._waiting.values()))).scanned:
            order = job.command.order
            if self._lapses(job, now):
                continue
            del self._waiting[order.id]
            is_over = False
            try:
                if is_creating(order):
                    given = check_creating(order, self._host, rows)
                elif order.approval and is_permit(order.approval):
                    is_over = not self._permits.spend(
                        order.approval, order.action, self._store, job.session.generation, rows, now.unix
                    )
                    given = {}
                    self.approvals.forget_hold()
                else:
                    given = self.approvals.spend(order, job.session.generation, rows, now.unix)
            except RollcallError as error:
                self._refuse(job, f"{error.code}: {error.message}", now)
                continue
            if given or (order.action in ON_DAEMONS and not is_over):
                self._running, job.attempt = job, Attempt(order, given, concerned(order, given, rows))
                return Act(order.action, for_actuator(order, given, rows))
            self._effects.append(Judged(job.session.link, order, True, "already done"))
            self._conclude(job, Outcome(order.id, True))
        return None

    def _lapses(self, job: _Job, now: Now) -> bool:
        """Drops it if the lease has run out, or the term risen, while it waited."""
        if objection := self._objection(job.session, job.command, now):
            del self._waiting[job.command.order.id]
            self._reject(job.session.link, job.sender, job.command, objection, now)
            self._record(job, None)
        return bool(objection)

    def acted(self, error: str, certain: bool) -> None:
        if (job := self._running) and (attempt := job.attempt):
            error = (f"failed: {error}" if error and not error.startswith(UNCERTAIN) else error)[:MAX_REASON]
            attempt.error, attempt.certain = error, certain
            self._effects.append(Judged(job.session.link, job.command.order, True, error))

    def call_off(self, reason: str, now: Now) -> None:
        job, self._running = self._running, None
        if job:
            job.attempt = None
            self._reject(job.session.link, job.sender, job.command, reason, now)
            self._record(job, None)

    def watch(self, scan: Scan) -> None:
        """Every scan, even one that proves nothing else."""
        self._permits.legacy = scan.legacy
        if self._running and self._running.attempt:
            self._running.attempt.watch(scan)

    def settle(self, rows: Rows, now: Now) -> bool:
        """Give the last action its outcome, now that a scan shows its result. True if it has outlasted its session."""
        self._note_hold()
        job, self._running = self._running, None
        if job and job.attempt:
            outcome, order = job.attempt.outcome(rows), job.command.order
            if order.action == "create" and _may_yet_act(outcome):
                self.pending.add(of_create(order.rows))
            if outcome.reason.startswith(NO_TRACE):
                self.left_no_trace_at = now.steady
                self.pending.add_broken(of_create(order.rows))
            self._conclude(job, outcome)
        return bool(job and job.session is not self._session)

    def age_hold(self, seconds: float, now: Now) -> None:
        """A hold stays revocable for as long as the agent is cut off, paused or down."""
        if self._session and not self._session.has_long_lapsed(now.steady):
            self.approvals.age(seconds)
            self._note_hold()

    def _note_hold(self) -> None:
        if self._fence.note_revocable(self.approvals.revocable):
            self._outcome_revision = self._fence.revision

    def _objection(self, session: Session | None, command: Command, now: Now) -> str:
        memory = self._fence.memory
        if memory and command.generation < memory.generation:
            return "older-generation"
        if session is None or session.number != command.session:
            return "no-session"
        if memory is None or session is not self._session or session.awaits_signature:
            return "observing" if session.trust is Trust.OBSERVER else "stale-signature"
        if command.generation != memory.generation:
            return "wrong-generation"
        if command.term < memory.term:
            return "older-term"
        return "" if now.steady < session.lease_until else "no-lease"

    def _can_give_up(self, session: Session, order: Order) -> bool:
        """With no lease in prospect, a refusal frees what the order reserved. Only if it has never been started."""
        running = self._running and self._running.command.order.id == order.id
        known = running or any(order.id in record for record in (self._waiting, self._done, self._failed))
        return session.lapsed_renewals >= MAX_LAPSED_RENEWALS and not known

    def _revision_for(self, waiting: _Job, repeat: Command) -> int:
        """A repeat waits for a further fsync only if it brings a new term, or a slow disk would starve it."""
        return self._fence.revision if repeat.term > waiting.command.term else waiting.revision

    def _reject(self, link: int, sender: str, command: Command, reason: str, now: Now) -> None:
        order = command.order
        self._effects.append(Judged(link, order, False, reason))
        self._audit.add(
            Rejection(now.unix, sender, command.generation, order.action, order.resource, reason), now.steady
        )

    def _refuse(self, job: _Job, reason: str, now: Now) -> None:
        self._reject(job.session.link, job.sender, job.command, reason, now)
        self._conclude(job, Outcome(job.command.order.id, False, reason[:MAX_REASON]))

    def _conclude(self, job: _Job, outcome: Outcome) -> None:
        self._record(job, outcome)
        lasts = outcome.done or outcome.reason.startswith(UNCERTAIN)
        if job.session.store != self._store or not (lasts or job.session is self._session):
            return
        if outcome.done:
            self._done[outcome.command] = _fingerprint(job.command.order)
        else:
            self._failed[outcome.command] = outcome
        for record in (self._done, self._failed):
            if len(record) > REMEMBERED_OUTCOMES:
                del record[next(iter(record))]
        (self._session.outcomes if self._session else self._untold)[outcome.command] = outcome

    def _record(self, job: _Job, outcome: Outcome | None) -> None:
        """Replace its intent by what is known now. None: it never ran."""
        id, is_uncertain = job.command.order.id, bool(outcome and outcome.reason.startswith(UNCERTAIN))
        self.pending.end(id, is_done=bool(outcome and outcome.done), is_uncertain=_may_yet_act(outcome))
        self._permits.end(id, has_run=job.attempt is not None)
        if not job.noted or id not in self._fence.creates or is_uncertain:
            return
        self._fence.note_create(id, made=True if outcome and outcome.done else None)
        self._outcome_revision = self._fence.revision

    def _tell_again(self, session: Session, outcome: Outcome) -> None:
        if not session.is_telling(outcome.command):
            session.outcomes[outcome.command] = outcome


def _may_yet_act(outcome: Outcome | None) -> bool:
    return bool(outcome and outcome.reason.startswith(UNCERTAIN) and not outcome.reason.startswith(NO_TRACE))


def _fingerprint(order: Order) -> int:
    rows = frozenset((table, row) for table, found in order.rows.items() for row in found)
    return hash((order.action, order.resource, rows))
