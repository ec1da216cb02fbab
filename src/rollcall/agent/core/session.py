"""One session: what its store holds, what it has been told, and what to tell it next."""

from dataclasses import dataclass
from math import inf

import msgspec

from rollcall.agent.core.audit import Audit
from rollcall.agent.core.fence import Admit, Trust
from rollcall.agent.core.inventory import Difference, Inventory
from rollcall.agent.core.pending import for_report
from rollcall.model.pending import Pending
from rollcall.model.protocol.agent import (
    AWAITS_SIGNATURE,
    EMPTY_DIGEST,
    SLOT_BYTES,
    Answer,
    FromAgent,
    Holding,
    Offer,
    Outcome,
    Recall,
    Report,
    Waiting,
    Welcome,
    changes_of_notes,
)
from rollcall.model.tables import Tables

MAX_OUTCOMES = 256  # In one report.
BRIEF_LAPSE_S = 2.0  # On a slow link each renewal may run out before the next comes.
TOO_SLOW = "its messages take longer to arrive than a lease lasts"


@dataclass(frozen=True, slots=True)
class Unsaved:
    report: Report
    version: int


class Session:
    def __init__(self, link: int, welcome: Welcome, admit: Admit, acknowledged: int, in_doubt: bytes | None) -> None:
        self.link = link
        self.number = welcome.session
        self.trust, self.generation, self.store = admit.trust, admit.generation, admit.store
        self.awaits_signature = False
        self.lease_until = -inf
        self.disk_trouble = self._told_unfit = ""
        self.is_slow = False  # It has given up on a command for want of a lease, and has had none since.
        self.lapsed_renewals = 0  # In a row, that had run out when they arrived.
        self.lapses = 0  # How often the lease had long run out when a renewal came.
        self.sequence = 0  # Of the last report built.
        # The store has heard of every step before this one. If it was rolled back, that is less than it acknowledged.
        self.version = acknowledged if welcome.heard is None else min(acknowledged, welcome.heard)
        self.unsaved: Unsaved | None = None
        self.called = 0
        self.outcomes: dict[str, Outcome] = {}  # Shown by the latest scan, and in no report yet.
        self.intent = ""  # For the next report.
        self.creates_from = welcome.session
        self.notes: dict[str, str] = {}  # Those on its disk.
        self._told_notes: dict[str, str] = {}
        self.pending = self._told_pending = frozenset[Pending]()
        self.queue_listed_by = self._told_listing = ""
        self._base = welcome.digest
        self._heard = self.version if welcome.heard is None else welcome.heard
        self._in_doubt = in_doubt
        self._held: Tables | None = None
        self._recalled = False
        self._awaits_slot = False
        self._legacy: list[str] = []
        self._holding = Holding()
        self._whole_since: float | None = None  # The inventory's, at the last report.
        self._called_before_scan: int | None = None  # None until a scan begins within this session.
        self._scanned_round: int | None = None
        self._answered = 0
        self._waited_for = 0
        self._as_of = -inf

    @property
    def obeys(self) -> bool:
        return self.trust is Trust.OBEY

    @property
    def unfit(self) -> str:
        return self.disk_trouble or AWAITS_SIGNATURE * self.awaits_signature or TOO_SLOW * self.is_slow

    @property
    def owes_fitness(self) -> bool:
        return self.unfit != self._told_unfit

    def has_long_lapsed(self, now: float) -> bool:
        return self.lease_until + BRIEF_LAPSE_S <= now

    def renew(self, until: float, now: float) -> None:
        self.lapses += self.has_long_lapsed(now)
        self.lease_until = max(self.lease_until, until)
        self.lapsed_renewals = self.lapsed_renewals + 1 if self.lease_until <= now else 0
        self.is_slow &= self.lapsed_renewals > 0

    def scan_begins(self) -> None:
        self._called_before_scan = self.called

    def scan_ended(self) -> None:
        self._scanned_round = self._called_before_scan

    def as_of(self, inventory: Inventory, seen_at: float, now: float) -> float:
        """Its reports so far hold every change before this time. The inventory holds those before `seen_at`."""
        if self._scanned_round is None:
            return now  # Its baseline has yet to be scanned.
        if not (self.sequence and self._has_untold(inventory)):
            self._as_of = seen_at
        return self._as_of

    def _has_untold(self, inventory: Inventory) -> bool:
        return inventory.version != (self.unsaved or self).version or inventory.legacy != self._legacy

    def is_telling(self, command: str) -> bool:
        sent = self.unsaved.report.outcomes if self.unsaved else ()
        return command in self.outcomes or any(outcome.command == command for outcome in sent)

    def has_saved(self, sequence: int) -> bool:
        return self.sequence - bool(self.unsaved) >= sequence

    @property
    def awaits_held(self) -> bool:
        return self._recalled and self._held is None and not self.sequence

    def hold(self, digest: bytes, rows: Tables) -> None:
        self._base, self._held = digest, rows

    def use_slot(self) -> Report | None:
        granted, self._awaits_slot = self._awaits_slot, False
        return self.unsaved.report if granted and self.unsaved else None

    def saved(self, sequence: int) -> bool:
        if self.unsaved is None or sequence != self.sequence:
            return False
        self._base, self.version = self.unsaved.report.digest, self.unsaved.version
        self.unsaved = None
        return True

    def next_message(self, inventory: Inventory, audit: Audit, now: float) -> FromAgent | None:
        """What the latest scan gives reason to say. It says each thing once."""
        if self.unsaved:
            if self._has_untold(inventory) and self._waited_for < self.sequence:
                self._waited_for = self.sequence
                return Waiting(self.number, self.sequence)
            return None
        if self._scanned_round is None or self.awaits_held:
            return None
        changed = inventory.legacy != self._legacy or inventory.holds.told != self._holding or self.owes_fitness
        changed |= self.notes != self._told_notes or self.pending != self._told_pending
        changed |= self.queue_listed_by != self._told_listing or inventory.whole_since != self._whole_since
        news = self.outcomes or self.intent or changed or (audit.due_at <= now and self.obeys)
        if self.sequence and self.version == inventory.version and not news:
            return self._answer(self._scanned_round)
        difference = inventory.since(self.version) if self.sequence else self._baseline(inventory)
        if difference is None:
            self._recalled = True
            return Recall(self.number)
        if news or difference or not self.sequence:
            return self._report(difference, self._scanned_round, inventory, audit, now)
        self.version = inventory.version
        return self._answer(self._scanned_round)

    def _answer(self, round: int) -> Answer | None:
        if round <= self._answered:
            return None
        self._answered = round
        return Answer(self.number, round)

    def _baseline(self, inventory: Inventory) -> Difference | None:
        if self._held is not None:
            held, self._held = self._held, None
            return inventory.against(held)
        if self._base == EMPTY_DIGEST:
            return inventory.everything()
        version = inventory.locate(self._base, self.version)
        if version not in (None, self.version) and self._base != self._in_doubt:
            version = inventory.locate(self._base, 0)  # The store may have been rolled back to the same rows.
        return None if version is None else inventory.resume(version, self._heard)

    def _report(
        self, difference: Difference, round: int, inventory: Inventory, audit: Audit, now: float
    ) -> Report | Offer:
        heard = inventory.version if self.sequence else self._heard
        watched_s = None if inventory.whole_since == self._whole_since else inventory.watched_s(heard, now)
        self.sequence, self._whole_since = self.sequence + 1, inventory.whole_since
        self._answered, self._legacy, self._told_unfit = round, inventory.legacy, self.unfit
        self._holding = inventory.holds.told
        report = Report(
            self.number,
            self.sequence,
            self._base,
            inventory.digest,
            round,
            difference.added,
            difference.removed,
            difference.departures,
            [self.outcomes.pop(command) for command in list(self.outcomes)[:MAX_OUTCOMES]],
            audit.take() if self.obeys else [],
            self.trust is not Trust.UNPROVEN,
            inventory.legacy,
            inventory.version,
            self._holding,
            self.creates_from,
            self.unfit,
            self.intent,
            inventory.made_up,
            notes=changes_of_notes(self._told_notes, self.notes),
            pending=for_report(self.pending - self._told_pending),
            queue_listed_by=self.queue_listed_by,
            watched_s=watched_s,
        )
        self._told_notes, self._told_pending, self._told_listing = self.notes, self.pending, self.queue_listed_by
        self.unsaved, self.intent = Unsaved(report, inventory.version), ""
        size = len(msgspec.msgpack.encode(report))
        self._awaits_slot = size > SLOT_BYTES
        return Offer(self.number, size) if self._awaits_slot else report
