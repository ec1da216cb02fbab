"""The audit log."""

import msgspec

from rollcall.model.protocol.notes import Note
from rollcall.model.views import AuditRecord

MAX_DECISIONS = 100_000
MAX_REFUSALS = 20_000
MAX_PROVISIONS = 20_000
MAX_CHANGES = 10_000


class Audit(msgspec.Struct):
    """Each kind has its own bound, so that a flood of another cannot push decisions out."""

    decisions: list[AuditRecord] = []
    provisions: list[AuditRecord] = []
    refusals: list[AuditRecord] = []
    members: list[AuditRecord] = []
    configuration: int = 0  # The one that the last of `members` tells of.

    def add(self, record: AuditRecord) -> None:
        own = {"decision": (self.decisions, MAX_DECISIONS), "provision": (self.provisions, MAX_PROVISIONS)}
        own["members"] = self.members, MAX_CHANGES
        records, limit = own.get(record.kind, (self.refusals, MAX_REFUSALS))
        records.append(record)
        if len(records) > limit:
            del records[: limit // 10]

    def add_note(self, index: int, note: Note) -> None:
        if note.configuration != self.configuration:
            self.configuration, who = note.configuration, note.who or "the cluster"
            self.add(AuditRecord(index=index, at=note.at, kind="members", who=who, what=note.what, why=note.why))
