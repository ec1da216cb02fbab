"""Items on their way into the log: queued, then sent in numbered batches, and kept until they are applied."""

from collections import deque
from dataclasses import dataclass
from math import inf

from rollcall.model.protocol.gateway import Answered, Batch, Item

BATCH_BYTES = 512 << 10
ITEM_BYTES = 128  # What any item is taken to weigh, beside its report.
# An idle gateway sends at once. A busy one waits for an acknowledgement, so its batches grow with the load.
PARTIAL_WINDOW = 2
# Behind bulk it waits only for its next tick: its store may be merging far behind the leader's, which awaits the rest.
TICKED_WINDOW = 64
# A provision may wait behind all that is on its way, so a gateway's window is a time at its own rate.
# Under about a second, the stores stand idle: see journal/the-storm-on-many-machines.md.
WINDOW_S = 1.2
LEAST_SHARED_BYTES, MOST_SHARED_BYTES = 24 << 20, 48 << 20  # By all gateways. More would crowd out the backup.
LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES = BATCH_BYTES, 8 << 20
HELD_UP_AFTER_S = 0.3


@dataclass(frozen=True, slots=True)
class _Sent:
    batch: Batch
    size: int


@dataclass(frozen=True, slots=True)
class _Withdrawal:
    mark: int
    at: float
    date: float


class Outbox:
    def __init__(self, gateway: str) -> None:
        self.added = 0  # Items ever added. An item's *mark* is this count just after adding it.
        self.applied = 0  # Items up to this mark are in the ledger.
        self.size = 0  # Bytes not yet applied.
        self.answers: dict[int, int] = {}  # Connection: the latest round that it answered.
        self._owing: dict[int, set[int]] = {}  # By round called since the last tick: who has yet to answer it.
        self._answers_due = False
        self._gateway = gateway
        self.sequence = 0
        self._queue: deque[tuple[Item, int]] = deque()
        self._sent: deque[_Sent] = deque()
        self.sent_bytes = 0
        self.window_bytes = LEAST_WINDOW_BYTES
        self._ticked = False  # Since the last batch.
        self._withdrawn: dict[int, _Withdrawal] = {}  # By connection, until that is applied.

    @property
    def in_flight(self) -> list[Batch]:
        return [sent.batch for sent in self._sent]

    @property
    def can_send(self) -> bool:
        news = self._queue or (self.answers and self._answers_due)
        if not news or self.sent_bytes >= self.window_bytes:
            return False
        window = TICKED_WINDOW if self._ticked and self.sent_bytes >= BATCH_BYTES else PARTIAL_WINDOW
        return len(self._sent) < window or self.size - self.sent_bytes >= BATCH_BYTES

    def share(self, gateways: int, bytes_per_s: float) -> None:
        """A store that does not say how many there are says 0."""
        shared = min(max(gateways * bytes_per_s * WINDOW_S, LEAST_SHARED_BYTES), MOST_SHARED_BYTES)
        share = int(shared / gateways) if gateways else 0
        self.window_bytes = min(max(share, LEAST_WINDOW_BYTES), MOST_WINDOW_BYTES)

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

    def withdraw(self, connection: int, date: float, now: float) -> None:
        """The item just added makes this connection's host unreachable. Until it is applied, the date still counts."""
        self._withdrawn[connection] = _Withdrawal(self.added, now, date)

    def reinstate(self, connection: int) -> None:
        self._withdrawn.pop(connection, None)

    def withdrawn(self, now: float) -> dict[int, float]:
        """With their dates. Renewals pass the queue, so one that is held up there is dated as stale at once."""
        return {n: each.date if now < each.at + HELD_UP_AFTER_S else -inf for n, each in self._withdrawn.items()}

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
        self.sequence += 1
        self._ticked = False
        batch = Batch(self._gateway, self.sequence, items)
        self._sent.append(_Sent(batch, size))
        self.sent_bytes += size
        return batch

    def acknowledge(self, sequence: int) -> bool:
        """Whether that was news."""
        before = self.applied
        while self._sent and self._sent[0].batch.sequence <= sequence:
            sent = self._sent.popleft()
            self.applied += len(sent.batch.items)
            self.size -= sent.size
            self.sent_bytes -= sent.size
        self._withdrawn = {number: each for number, each in self._withdrawn.items() if each.mark > self.applied}
        return self.applied > before
