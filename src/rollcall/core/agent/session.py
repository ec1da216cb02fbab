"""One session: what its store holds, what it has been told, and what to tell it next."""

from dataclasses import dataclass
from math import inf

import msgspec

from rollcall.core.agent.audit import Audit
from rollcall.core.agent.fence import Admit, Trust
from rollcall.core.agent.inventory import Difference, Inventory
from rollcall.model.tables import Tables
from rollcall.protocol.agent import EMPTY_DIGEST, SLOT_BYTES, Answer, Offer, Outcome, Recall, Report, Welcome

MAX_OUTCOMES = 256  # In one report.


@dataclass(frozen=True, slots=True)
class Unsaved:
    report: Report
    version: int


class Session:
    def __init__(self, link: int, welcome: Welcome, admit: Admit, acknowledged: int, in_doubt: bytes | None) -> None:
        self.link = link
        self.number = welcome.session
        self.trust, self.generation, self.store = admit.trust, admit.generation, admit.store
        self.lease_until = -inf
        self.lapsed_renewals = 0  # In a row, that had run out when they arrived.
        self.sequence = 0  # Of the last report built.
        # The store has heard of every step before this one. If it was rolled back, that is less than it acknowledged.
        self.version = acknowledged if welcome.heard is None else min(acknowledged, welcome.heard)
        self.unsaved: Unsaved | None = None
        self.called = 0
        self.outcomes: dict[str, Outcome] = {}  # Shown by the latest scan, and in no report yet.
        self._base = welcome.digest
        self._in_doubt = in_doubt
        self._held: Tables | None = None
        self._recalled = False
        self._awaits_slot = False
        self._legacy: list[str] = []
        self._called_before_scan: int | None = None  # None until a scan begins within this session.
        self._scanned_round: int | None = None
        self._answered = 0

    @property
    def obeys(self) -> bool:
        return self.trust is Trust.OBEY

    def renew(self, until: float, now: float) -> None:
        self.lease_until = max(self.lease_until, until)
        self.lapsed_renewals = self.lapsed_renewals + 1 if self.lease_until <= now else 0

    def scan_begins(self) -> None:
        self._called_before_scan = self.called

    def scan_ended(self) -> None:
        self._scanned_round = self._called_before_scan

    def is_telling(self, command: str) -> bool:
        sent = self.unsaved.report.outcomes if self.unsaved else ()
        return command in self.outcomes or any(outcome.command == command for outcome in sent)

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

    def next_message(self, inventory: Inventory, audit: Audit, now: float) -> Report | Offer | Answer | Recall | None:
        """What the latest scan gives reason to say. It says each thing once."""
        if self.unsaved or self._scanned_round is None or self.awaits_held:
            return None
        difference = inventory.since(self.version) if self.sequence else self._baseline(inventory)
        if difference is None:
            self._recalled = True
            return Recall(self.number)
        news = difference or self.outcomes or inventory.legacy != self._legacy or (self.obeys and audit.due_at <= now)
        if news or not self.sequence:
            return self._report(difference, self._scanned_round, inventory, audit)
        self.version = inventory.version
        if self._scanned_round <= self._answered:
            return None
        self._answered = self._scanned_round
        return Answer(self.number, self._answered)

    def _baseline(self, inventory: Inventory) -> Difference | None:
        if self._held is not None:
            held, self._held = self._held, None
            return inventory.against(held)
        if self._base == EMPTY_DIGEST:
            return inventory.everything()
        version = inventory.locate(self._base, self.version)
        if version not in (None, self.version) and self._base != self._in_doubt:
            version = inventory.locate(self._base, 0)  # The store may have been rolled back to the same rows.
        return None if version is None else inventory.since(version)

    def _report(self, difference: Difference, round: int, inventory: Inventory, audit: Audit) -> Report | Offer:
        self.sequence += 1
        self._answered, self._legacy = round, inventory.legacy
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
        )
        self.unsaved = Unsaved(report, inventory.version)
        size = len(msgspec.msgpack.encode(report))
        self._awaits_slot = size > SLOT_BYTES
        return Offer(self.number, size) if self._awaits_slot else report
