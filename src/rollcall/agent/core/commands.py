"""Commands from arrival to outcome. They run one at a time: fsync, scan, guards, act, scan."""

from dataclasses import dataclass, field

from rollcall.agent.core.audit import Audit
from rollcall.agent.core.effects import Act, Effect, Judged, Now
from rollcall.agent.core.fence import Fence, Trust
from rollcall.agent.core.orders import Approvals, check_creating, is_creating
from rollcall.agent.core.rows import Rows, count
from rollcall.agent.core.session import Session
from rollcall.model.errors import RollcallError
from rollcall.model.machine import UNCERTAIN
from rollcall.model.protocol.agent import Command, Order, Outcome, Rejection
from rollcall.model.tables import Tables

MAX_WAITING = 1024
REMEMBERED_OUTCOMES = 16_384
MAX_REASON = 500
MAX_LAPSED_RENEWALS = 8  # They come once a second.


@dataclass(slots=True)
class _Job:
    command: Command
    sender: str
    session: Session
    revision: int  # The memory must be on disk up to here first.
    scanned: bool = False  # A scan has begun since it arrived.
    rows: Tables = field(default_factory=dict)  # What the actuator was given.
    outcome: Outcome | None = None  # After acting, None leaves it to the next scan.
    error: str = ""


class Commands:
    def __init__(self, host: str, fence: Fence, approvals: Approvals, audit: Audit, effects: list[Effect]) -> None:
        self._host, self._fence, self._approvals, self._audit, self._effects = host, fence, approvals, audit, effects
        self._session: Session | None = None  # The one that it obeys.
        self._store = ""
        self._waiting: dict[str, _Job] = {}
        self._running: _Job | None = None
        self._done: dict[str, int] = {}  # Order id: a hash of what it asked. For as long as the store is the same.
        self._failed: dict[str, Outcome] = {}  # For this session only: a later one may ask again.
        self._untold: dict[str, Outcome] = {}  # Done, but the session ended before the store had saved that.

    @property
    def needs_save(self) -> bool:
        return any(job.revision > self._fence.synced for job in self._waiting.values())

    @property
    def needs_scan(self) -> bool:
        first = next(iter(self._waiting.values()), None)
        return first is not None and first.revision <= self._fence.synced

    def begin(self, session: Session) -> None:
        if session.store != self._store:
            self._done.clear()
            self._untold.clear()
        self._session, self._store = session, session.store
        session.outcomes, self._untold = self._untold, {}

    def end(self, session: Session, now: Now) -> None:
        """Abort what has not started. What has started ends before the next scan, and so before the next baseline."""
        if session is not self._session:
            return
        self._session = None
        for job in self._waiting.values():
            self._reject(session.link, job.sender, job.command, "no-session", now)
        self._waiting.clear()
        self._failed.clear()
        sent = session.unsaved.report if session.unsaved else None
        for outcome in (*(sent.outcomes if sent else ()), *session.outcomes.values()):
            if outcome.done:
                self._untold[outcome.command] = outcome
        for rejection in sent.rejections if sent else ():
            self._audit.add(rejection, now.steady)

    def receive(self, link: int, sender: str, session: Session | None, command: Command, now: Now) -> None:
        order = command.order
        objection = self._objection(session, command, now)
        if objection == "no-lease" and session and self._can_give_up(session, order):
            reason = "no-lease: its messages take longer to arrive than a lease lasts"
            return self._refuse(_Job(command, sender, session, 0), reason, now)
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
        elif len(self._waiting) >= MAX_WAITING:
            self._reject(link, sender, command, "busy", now)
        else:
            self._waiting[order.id] = _Job(command, sender, session, self._fence.revision)
        return None

    def fail_unsynced(self, reason: str, now: Now) -> None:
        for job in [job for job in self._waiting.values() if job.revision > self._fence.synced]:
            del self._waiting[job.command.order.id]
            self._refuse(job, reason, now)

    def scan_begins(self) -> None:
        for job in self._waiting.values():
            job.scanned = True

    def start_next(self, rows: Rows, now: Now) -> Act | None:
        """Judge waiting commands against the scan that has just ended, up to the first one that needs the actuator."""
        while self.needs_scan and (job := next(iter(self._waiting.values()))).scanned:
            order = job.command.order
            del self._waiting[order.id]
            # The lease may have run out, or the term risen, while it waited.
            if objection := self._objection(job.session, job.command, now):
                self._reject(job.session.link, job.sender, job.command, objection, now)
                continue
            try:
                if is_creating(order):
                    job.rows = check_creating(order, self._host, rows)
                else:
                    job.rows = self._approvals.spend(order, job.session.generation, rows, now.unix)
            except RollcallError as error:
                self._refuse(job, f"{error.code}: {error.message}", now)
                continue
            if job.rows or order.action in ("hold", "unhold"):
                self._running = job
                return Act(order.action, job.rows)
            self._effects.append(Judged(job.session.link, order, True, "already done"))
            self._conclude(job, Outcome(order.id, True))
        return None

    def acted(self, error: str, certain: bool) -> None:
        if job := self._running:
            order = job.command.order
            job.error = (f"failed: {error}" if error and not error.startswith(UNCERTAIN) else error)[:MAX_REASON]
            job.outcome = Outcome(order.id, not error, job.error) if certain else None
            self._effects.append(Judged(job.session.link, order, True, job.error))

    def settle(self, rows: Rows) -> Session | None:
        """Give the last action its outcome, now that a scan shows its result.

        One that broke off half way has no true outcome. Its session is returned, to be ended: a baseline settles it.
        """
        job, self._running = self._running, None
        if job is None:
            return None
        outcome = job.outcome or _deduce(job, rows)
        if outcome is None:
            return job.session
        self._conclude(job, outcome)
        return None

    def _objection(self, session: Session | None, command: Command, now: Now) -> str:
        memory = self._fence.memory
        if memory and command.generation < memory.generation:
            return "older-generation"
        if session is None or session.number != command.session:
            return "no-session"
        if memory is None or session is not self._session:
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
        if job.session.store != self._store or not (outcome.done or job.session is self._session):
            return
        if outcome.done:
            self._done[outcome.command] = _fingerprint(job.command.order)
        else:
            self._failed[outcome.command] = outcome
        for record in (self._done, self._failed):
            if len(record) > REMEMBERED_OUTCOMES:
                del record[next(iter(record))]
        (self._session.outcomes if self._session else self._untold)[outcome.command] = outcome

    def _tell_again(self, session: Session, outcome: Outcome) -> None:
        if not session.is_telling(outcome.command):
            session.outcomes[outcome.command] = outcome


def _fingerprint(order: Order) -> int:
    rows = frozenset((table, row) for table, found in order.rows.items() for row in found)
    return hash((order.action, order.resource, rows))


def _deduce(job: _Job, rows: Rows) -> Outcome | None:
    """The actuator raised something unexpected, so only the scan can tell what happened."""
    order, total = job.command.order, count(job.rows)
    present = sum(rows.has(table, row) for table, found in job.rows.items() for row in found)
    if not total or 0 < present < total:
        return None
    done = bool(present) == is_creating(order)
    return Outcome(order.id, done, "" if done else job.error)
