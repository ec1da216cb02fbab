"""The audit log. Its older records are kept compressed, in batches of one kind."""

import heapq
import zlib
from collections.abc import Iterator
from itertools import islice, takewhile
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from rollcall.model.protocol.notes import Note
from rollcall.model.views import AuditRecord

# How many are kept uncompressed.
MAX_DECISIONS = 100_000
MAX_REFUSALS = 20_000
MAX_PROVISIONS = 20_000
MAX_CHANGES = 10_000
BATCH = 1000  # So that packing one is a short step.


class Batch(msgspec.Struct, frozen=True, array_like=True):
    first: int  # Its oldest record's place in the log.
    packed: bytes

    @staticmethod
    def of(records: list[AuditRecord]) -> "Batch":
        return Batch(records[0].index, zlib.compress(msgspec.msgpack.encode(records), 1))

    def records(self) -> list[AuditRecord]:
        return msgspec.msgpack.decode(zlib.decompress(self.packed), type=list[AuditRecord])


class Audit(msgspec.Struct):
    decisions: list[AuditRecord] = []
    provisions: list[AuditRecord] = []
    refusals: list[AuditRecord] = []
    members: list[AuditRecord] = []
    configuration: int = 0  # The one that the last of `members` tells of.
    older: dict[str, list[Batch]] = {}  # By kind.

    def add(self, record: AuditRecord) -> None:
        own = {"decision": (self.decisions, MAX_DECISIONS), "provision": (self.provisions, MAX_PROVISIONS)}
        own["members"] = self.members, MAX_CHANGES
        records, limit = own.get(record.kind, (self.refusals, MAX_REFUSALS))
        records.append(record)
        if len(records) > limit:
            self._pack(records[: (count := min(limit // 10, BATCH))])
            del records[:count]

    def _pack(self, records: list[AuditRecord]) -> None:
        for kind in sorted({record.kind for record in records}):
            own = [record for record in records if record.kind == kind]
            if kind == "turned-away":  # Anyone who can reach a port causes these, and must not fill the store.
                count = sum(record.count for record in own)
                own = [replace(own[-1], who="earlier callers", what="Only their number is kept", why="", count=count)]
            self.older.setdefault(kind, []).append(Batch.of(own))

    def add_note(self, index: int, note: Note) -> None:
        if note.configuration != self.configuration:
            self.configuration, who = note.configuration, note.who or "the cluster"
            self.add(AuditRecord(index=index, at=note.at, kind="members", who=who, what=note.what, why=note.why))

    def newest(self, kind: str, limit: int, until: int) -> list[AuditRecord]:
        """Returns the last `limit` records up to that place in the log, oldest first. An empty `kind` means all."""
        return list(islice(self._back_from(kind, until), limit))[::-1]

    def page(self, kind: str, limit: int, until: int) -> list[AuditRecord]:
        """Returns what `newest` does, but one entry's records may be more than the limit.

        So it has all of those at `until` and the one before them, from whose place the next page goes on.
        """
        there = sum(1 for _ in takewhile(lambda each: each.index == until, self._back_from(kind, until)))
        return self.newest(kind, max(limit, there + 1), until)

    def _back_from(self, kind: str, until: int) -> Iterator[AuditRecord]:
        runs: list[Iterator[AuditRecord]] = [
            *map(reversed, (self.provisions, self.refusals, self.members, self.decisions)),
            *(self._unpacked(each, until) for each in sorted(self.older) if kind in ("", each)),
        ]
        wanted = ((each for each in run if kind in ("", each.kind) and each.index <= until) for run in runs)
        return iter(heapq.merge(*wanted, key=attrgetter("index"), reverse=True))

    def _unpacked(self, kind: str, until: int) -> Iterator[AuditRecord]:
        for batch in reversed(self.older[kind]):
            if batch.first <= until:
                yield from reversed(batch.records())
