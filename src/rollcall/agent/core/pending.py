"""What this machine may yet do of the steps that it was given. Every session is told, so no restore loses that."""

from collections.abc import Iterable
from itertools import chain

from rollcall.agent.core.fence import Fence
from rollcall.agent.core.rows import Rows
from rollcall.model import blocks
from rollcall.model.machine import Change
from rollcall.model.pending import Pending
from rollcall.model.tables import Tables


class PendingSteps:
    def __init__(self, fence: Fence) -> None:
        self._fence = fence
        self._in_hand: dict[str, list[Pending]] = {}  # By order. A later process must take these for uncertain.
        self.uncertain = frozenset(fence.memory.pending if fence.memory else ())
        self.revision = 0  # The memory should soon be on disk up to here.
        self._done_revision = 0

    @property
    def to_save(self) -> tuple[Pending, ...]:
        return tuple(sorted({*self.uncertain, *chain(*self._in_hand.values())}))

    def recall(self, saved: Iterable[Pending]) -> None:
        self.uncertain = self.uncertain.union(saved)

    def take(self, order: str, pending: list[Pending]) -> None:
        if pending:
            self._in_hand[order] = pending
            self._fence.revision += 1

    def end(self, order: str, *, is_done: bool, is_uncertain: bool) -> None:
        if pending := self._in_hand.pop(order, None):
            self.recall(pending * is_uncertain)
            self.revision = self._fence.revision = self._fence.revision + 1
            if is_done and pending[0].action != "create":  # The store passes over a VM that it knows to be made.
                self._done_revision = self.revision

    @property
    def outlasts_a_step(self) -> bool:
        """The disk still has one that is done. Should its result be undone, a later process would doubt it for good."""
        return self._fence.synced < self._done_revision

    def add(self, pending: list[Pending]) -> None:
        self.recall(pending)
        self.revision = self._fence.revision = self._fence.revision + 1

    def review(self, rows: Rows, changes: list[Change]) -> None:
        """After each good scan. A VM that was deleted gets no further part."""
        removed = (row[0] for each in changes if each.why == "deleted" for row in each.removed.get("vms", ()))
        deleted = {vm for vm in removed if not rows.find("vms", 0, vm)} if self.uncertain else set()
        over = {each for each in self.uncertain if each.action == "create" and each.vm in deleted}
        if over := over | {each for each in self.uncertain if not _stands(each, rows)}:
            self.uncertain -= over
            self.revision = self._fence.revision = self._fence.revision + 1


def _stands(pending: Pending, rows: Rows) -> bool:
    column = 1 if pending.table == "ips" else 0
    return pending.stands(rows.find(pending.table, column, pending.row[column]), rows.says("unsure"))


def for_report(pending: Iterable[Pending]) -> dict[str, list[bytes]]:
    by_action: dict[str, Tables] = {}
    for action, table, row in sorted(pending):
        by_action.setdefault(action, {}).setdefault(table, []).append(row)
    return {action: blocks.encode(tables) for action, tables in by_action.items()}
