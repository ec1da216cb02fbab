"""The stream of committed entries to the store."""

from collections.abc import Callable
from typing import cast

from rollcall.core.raft.member import Member
from rollcall.core.raft.messages import Snapshot, term_of
from rollcall.protocol.log import Committed, Entry, Restore, ToStore


class Feed:
    def __init__(self, member: Member, after: int, path_of: Callable[[Snapshot], str]) -> None:
        self._member, self._path_of = member, path_of
        self.sent = self._applied = after
        self.restoring: Snapshot | None = None  # Its file must stay.

    def on_applied(self, index: int) -> None:
        self._applied = max(self._applied, index)
        if self.restoring and self._applied >= self.restoring.index:
            self.restoring = None

    def take(self) -> list[ToStore]:
        member, log = self._member, self._member.log
        messages: list[ToStore] = []
        if log.snapshot and (self.sent < log.base or self.sent == 0):
            if self.restoring or member.installing:
                return messages
            self.restoring, self.sent = log.snapshot, log.snapshot.index
            messages.append(Restore(self.sent, self._path_of(log.snapshot)))
        while self.sent < member.commit and not member.installing and self._has_room():
            records = log.batch(self.sent + 1, member.commit)
            if not records:
                break
            numbered = enumerate(records, self.sent + 1)
            # A view is encoded as bytes are, and the store decodes bytes.
            entries = [Entry(index, term_of(r.stamp), r.kind, cast(bytes, r.data)) for index, r in numbered]
            messages.append(Committed(entries))
            self.sent += len(records)
        return messages

    def _has_room(self) -> bool:
        return self._member.log.bytes_between(self._applied, self.sent) < self._member.tuning.store_window_bytes
