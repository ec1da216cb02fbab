"""Items on their way into the log: queued, then sent in numbered batches, and kept until they are applied."""

from collections import deque
from dataclasses import dataclass
from math import inf

from rollcall.protocol.gateway import Answered, Batch, Item, Quiet

BATCH_BYTES = 512 << 10
ITEM_BYTES = 128  # What any item is taken to weigh, beside its report.
# An idle gateway sends at once. A busy one waits for an acknowledgement, so its batches grow with the load.
PARTIAL_WINDOW = 2
# Behind bulk it waits only for its next tick: its store may be merging far behind the leader's, which awaits the rest.
TICKED_WINDOW = 64
# What all gateways have sent waits in the store ahead of a renewal, and must pass well within a lease.
SHARED_WINDOW_BYTES = 40 << 20
LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES = 1 << 20, 4 << 20
SLOW_RENEWAL_S, MOST_HALVINGS = 1.5, 3
OVERTAKE_AFTER_S = 0.5


@dataclass(frozen=True, slots=True)
class _Sent:
    batch: Batch
    size: int  # 0 for one that overtook the queue, which counts towards no mark and no window.


class Outbox:
    def __init__(self, gateway: str) -> None:
        self.added = 0  # Items ever added. An item's *mark* is this count just after adding it.
        self.applied = 0  # Items up to this mark are in the ledger.
        self.size = 0  # Bytes not yet applied.
        self.answers: dict[int, int] = {}  # Connection: the latest round that it answered.
        self._owing: dict[int, set[int]] = {}  # By round called since the last tick: who has yet to answer it.
        self._answers_due = False
        self._gateway = gateway
        self._sequence = 0
        self._queue: deque[tuple[Item, int]] = deque()
        self._sent: deque[_Sent] = deque()
        self.sent_bytes = 0
        self._window_bytes = LEAST_WINDOW_BYTES
        self._halvings = 0
        self._ticked = False  # Since the last batch.
        self._taken = 0  # Items up to this mark have left the queue.
        self._warnings: dict[int, int] = {}  # Mark: connection. Those that `overtake` has yet to see.
        self._older_warnings: dict[int, int] = {}  # Those that it saw last time.
        self._last_warning, self._overtaken_at = 0, -inf

    @property
    def in_flight(self) -> list[Batch]:
        return [sent.batch for sent in self._sent]

    @property
    def owes_warning(self) -> bool:
        return self._last_warning > self.applied

    @property
    def can_send(self) -> bool:
        news = self._queue or (self.answers and self._answers_due)
        if not news or self.sent_bytes >= self._window_bytes >> self._halvings:
            return False
        window = TICKED_WINDOW if self._ticked and self.sent_bytes >= BATCH_BYTES else PARTIAL_WINDOW
        return sum(sent.size > 0 for sent in self._sent) < window or self.size - self.sent_bytes >= BATCH_BYTES

    def share(self, gateways: int) -> None:
        """A store that does not say how many there are says 0."""
        share = SHARED_WINDOW_BYTES // gateways if gateways else 0
        self._window_bytes = min(max(share, LEAST_WINDOW_BYTES), MOST_WINDOW_BYTES)

    def pace(self, renewal_s: float) -> None:
        """A renewal took this long. What slow machines can merge within a lease is less."""
        if renewal_s > SLOW_RENEWAL_S:
            self._halvings = min(self._halvings + 1, MOST_HALVINGS)
        elif renewal_s < SLOW_RENEWAL_S / 3:
            self._halvings = max(self._halvings - 1, 0)

    def tick(self) -> None:
        self._ticked = self._answers_due = True
        self._owing.clear()

    def note_call(self, connection: int, round: int) -> None:
        self._owing.setdefault(round, set()).add(connection)

    def note_answer(self, connection: int, round: int) -> None:
        """A round is of use once it is whole. So its answers wait for the last of them, or for the next tick."""
        self._answers_due |= round not in self._owing
        for called in [called for called in self._owing if called <= round]:
            self._owing[called].discard(connection)
            if not self._owing[called]:
                del self._owing[called]
                self._answers_due = True

    def add(self, item: Item, report_bytes: int = 0) -> int:
        self._queue.append((item, report_bytes + ITEM_BYTES))
        self.size += report_bytes + ITEM_BYTES
        self.added += 1
        return self.added

    def warn(self, connection: int) -> None:
        """The item just added means that the store must stop vouching for this connection's host."""
        self._warnings[self.added], self._last_warning = connection, self.added

    def overtake(self, now: float) -> Batch | None:
        """Renewals pass the queue and the window, so warnings that wait there must too. Each is followed in turn."""
        if now < self._overtaken_at + OVERTAKE_AFTER_S:
            return None
        stuck = {connection for mark, connection in self._older_warnings.items() if mark > self._taken}
        self._older_warnings, self._warnings, self._overtaken_at = self._warnings, {}, now
        if not stuck:
            return None
        self._sequence += 1
        batch = Batch(self._gateway, self._sequence, [Quiet(connection, True) for connection in sorted(stuck)])
        self._sent.append(_Sent(batch, 0))
        return batch

    def next_batch(self) -> Batch:
        rounds: dict[int, list[int]] = {}
        for connection, round in self.answers.items():
            rounds.setdefault(round, []).append(connection)
        self.answers.clear()
        self._answers_due = False
        for round, connections in rounds.items():
            self.add(Answered(round, connections))
        items: list[Item] = []
        size = 0
        while self._queue and size < BATCH_BYTES:
            item, weight = self._queue.popleft()
            items.append(item)
            size += weight
        self._sequence += 1
        self._taken += len(items)
        self._ticked = False
        batch = Batch(self._gateway, self._sequence, items)
        self._sent.append(_Sent(batch, size))
        self.sent_bytes += size
        return batch

    def acknowledge(self, sequence: int) -> bool:
        """Whether that was news."""
        before = self.applied
        while self._sent and self._sent[0].batch.sequence <= sequence:
            sent = self._sent.popleft()
            self.applied += len(sent.batch.items) if sent.size else 0
            self.size -= sent.size
            self.sent_bytes -= sent.size
        return self.applied > before
