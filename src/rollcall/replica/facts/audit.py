"""The audit log."""

import msgspec

from rollcall.model.views import AuditRecord

MAX_DECISIONS = 100_000
MAX_REFUSALS = 20_000
MAX_PROVISIONS = 20_000


class Audit(msgspec.Struct):
    """Refusals and provisions have their own bounds, so that a flood of them cannot push decisions out."""

    decisions: list[AuditRecord] = []
    provisions: list[AuditRecord] = []
    refusals: list[AuditRecord] = []

    def add(self, record: AuditRecord) -> None:
        own = {"decision": (self.decisions, MAX_DECISIONS), "provision": (self.provisions, MAX_PROVISIONS)}
        records, limit = own.get(record.kind, (self.refusals, MAX_REFUSALS))
        records.append(record)
        if len(records) > limit:
            del records[: limit // 10]
