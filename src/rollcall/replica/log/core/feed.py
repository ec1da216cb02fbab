"""The stream of committed entries to the store."""

from collections.abc import Callable
from typing import cast

from rollcall.model.protocol.log import Committed, Entry, Released, Restore, Subscribe, ToStore
from rollcall.replica.log.core.disk import Verify
from rollcall.replica.log.core.member import Member
from rollcall.replica.log.core.messages import Snapshot, term_of


class Feed:
    def __init__(self, member: Member, wanted: Subscribe, path_of: Callable[[Snapshot], str]) -> None:
        self._member, self._path_of = member, path_of
        self.sent = self._applied = wanted.after
        self._told = 0
        self.restoring: Snapshot | None = None  # Its file must stay.
        self._verifying = False

    def on_applied(self, index: int) -> None:
        self._applied = max(self._applied, index)
        if self.restoring and self._applied >= self.restoring.index:
            self.restoring = None

    def take(self) -> list[ToStore]:
        member, log = self._member, self._member.log
        messages: list[ToStore] = []
        if log.snapshot and (self.sent < log.base or self.sent == 0):
            if self.restoring or member.installing or not self._is_verified(log.snapshot):
                return messages
            self.restoring, self.sent, log.verified = log.snapshot, log.snapshot.index, None
            messages.append(Restore(self.sent, self._path_of(log.snapshot)))
        if self._told < member.released:
            self._told = member.released
            messages.append(Released(self._told))
        last = member.commit
        while self.sent < last and not member.installing and self._has_room():
            records = log.batch(self.sent + 1, last)
            if not records:
                break
            numbered = enumerate(records, self.sent + 1)
            # A view is encoded as bytes are, and the store decodes bytes.
            entries = [Entry(index, term_of(r.stamp), r.kind, cast(bytes, r.data)) for index, r in numbered]
            messages.append(Committed(entries))
            self.sent += len(records)
        return messages

    def _is_verified(self, snapshot: Snapshot) -> bool:
        """A file may rot while the log runs, and a store that cannot load it would only ask for it again."""
        log = self._member.log

        def verified(_: None) -> None:
            self._verifying, log.verified = False, snapshot

        if log.verified != snapshot and not self._verifying:
            self._verifying = True
            self._member.jobs.submit(Verify(snapshot), verified)
        return log.verified == snapshot

    def _has_room(self) -> bool:
        return self._member.log.bytes_between(self._applied, self.sent) < self._member.tuning.store_window_bytes
