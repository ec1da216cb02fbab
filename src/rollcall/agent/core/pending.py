"""What this machine may yet do of the orders that it was given. Every session is told, so no restore loses that."""

from collections.abc import Iterable
from itertools import chain
from typing import get_args

from rollcall.agent.core.fence import Fence
from rollcall.agent.core.record import Record
from rollcall.agent.core.rows import Rows
from rollcall.model import blocks
from rollcall.model.machine import Queued, Scan
from rollcall.model.pending import ON_RECORDS, Pending, of_queued
from rollcall.model.signed import Creating
from rollcall.model.tables import Tables

MAX_BROKEN = 256


class PendingSteps:
    def __init__(self, fence: Fence) -> None:
        self._fence = fence
        self._in_hand: dict[str, list[Pending]] = {}  # By order. A later process must take these for uncertain.
        self.uncertain = frozenset(fence.memory.pending if fence.memory else ())
        self.revision = 0  # The memory should soon be on disk up to here.
        self.record = ""  # Its name.
        self.listed_by = ""  # The sources that said at the last scan what the machine has in its queue, if all did.
        self._done_revision = 0
        self._may_queue = True  # A script may hand its order on. libvirt keeps no second copy of one.

    @property
    def to_save(self) -> tuple[Pending, ...]:
        return tuple(sorted({*self.uncertain, *chain(*self._in_hand.values())}))

    def recover(self, record: Record) -> None:
        self.record = record.name
        self.recall(record.steps)

    def recall(self, saved: Iterable[Pending]) -> None:
        self.uncertain = self.uncertain.union(saved)

    def take(self, order: str, pending: list[Pending]) -> None:
        if pending:
            may_repeat = self._may_queue and pending[0].action not in get_args(Creating)
            # An earlier repeat stands for this one too, until the operator says that nothing is queued.
            earlier = [each for each in self.to_save if not each.is_repeat] if may_repeat else []
            self._in_hand[order] = [each.as_repeat(order, earlier) for each in pending]
            self._fence.revision += 1

    def end(self, order: str, *, is_done: bool, is_uncertain: bool) -> None:
        """A repeat stays although it reads done, since the result that shows may be the earlier step's."""
        if pending := self._in_hand.pop(order, None):
            self.recall(each for each in pending if is_uncertain or (is_done and each.is_repeat))
            self.revision = self._fence.revision = self._fence.revision + 1
            # The store passes over a VM that it knows to be made. A stream of binds would put off every report.
            if is_done and pending[0].action not in ("create", *ON_RECORDS):
                self._done_revision = self.revision

    @property
    def outlasts_a_step(self) -> bool:
        """The disk still has one that is done. Should its result be undone, a later process would doubt it for good."""
        return self._fence.synced < self._done_revision

    def add(self, pending: list[Pending]) -> None:
        self.recall(pending)
        self.revision = self._fence.revision = self._fence.revision + 1

    def add_broken(self, parts: Iterable[Pending]) -> None:
        """Their creates add nothing more. A store that sees what is left of one must not take it for finished."""
        kept = sorted((each for each in self.uncertain if each.broken), key=lambda each: each.broken)
        for part in {each.owner: each for each in sorted(parts)}.values():
            kept.append(part.as_broken(kept[-1].broken + 1 if kept else 1))
        self.uncertain -= set(kept[:-MAX_BROKEN])
        self.add(kept[-MAX_BROKEN:])

    def _hear(self, rows: Rows, queued: list[Queued]) -> None:
        """Notes each step of the machine's queue that the record lacks."""
        known = [each for each in self.to_save if not each.broken] if queued else []
        steps = (each for order in queued for each in of_queued(order, f"queued.{self.record}") if _stands(each, rows))
        if new := [each for each in steps if not any(each.is_like(other) for other in known)]:
            self.add(new)

    def review(self, rows: Rows, scan: Scan) -> None:
        """After each good scan. A VM that was deleted gets no further part."""
        self.listed_by = "" if scan.queued is None else scan.sources
        self._hear(rows, scan.queued or [])
        self._may_queue = "overlap" not in rows.says("migrations")
        removed = (row[0] for each in scan.changes if each.why == "deleted" for row in each.removed.get("vms", ()))
        deleted = {vm for vm in removed if not rows.find("vms", 0, vm)} if self.uncertain else set()
        notes = {each for each in self.uncertain if not each.broken}
        over = {each for each in notes if not _stands(each, rows)}
        if unmade := {each for each in notes - over if each.action == "create" and each.vm in deleted}:
            self.add_broken(unmade)
        if over := over | unmade:
            self.uncertain -= over
            self.revision = self._fence.revision = self._fence.revision + 1


def _stands(pending: Pending, rows: Rows) -> bool:
    column = 1 if pending.table == "ips" else 0
    volumes = rows.find("volumes", 0, pending.resource) if pending.action == "export" else ()
    return pending.stands(rows.find(pending.table, column, pending.resource), rows.says("unsure"), volumes)


def for_report(pending: Iterable[Pending]) -> dict[str, list[bytes]]:
    by_action: dict[str, Tables] = {}
    for action, table, row in sorted(pending):
        by_action.setdefault(action, {}).setdefault(table, []).append(row)
    return {action: blocks.encode(tables) for action, tables in by_action.items()}
