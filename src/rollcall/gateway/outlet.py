"""Writes to a gateway's agents take turns, so that a word to all of them does not overflow the link.

TCP paces one connection, but not thousands that each send one packet. So each message that comes in lets one go out,
and fewer go while the kernel sees losses. What waits goes with its agent's next ping at the latest, which costs no
packet. See journal/crowds.md.
"""

from collections.abc import Callable
from itertools import islice
from math import ceil

AT_ONCE = 128
REFILL_S = 0.05  # So many go in this time even if nobody answers.
LEAST_PER_S, MOST_PER_S = 500.0, 50_000.0
SAMPLES, RESENT_AFTER_S = 40, 0.3  # TCP sends a lone packet again after 0.2 s.
LOSSY_SHARE, AFTER_LOSS, AFTER_NONE = 0.05, 0.6, 1.25
RECOVERY = 1.1  # Each second in which the rate is not put to the test.


class Outlet:
    def __init__(self, resent: Callable[[int], int], is_held_up: Callable[[int], bool], now: float) -> None:
        """These say how many packets a peer's connection has sent again, and whether it could not send its last."""
        self.waiting: dict[int, bytearray] = {}  # By peer, in turn.
        self.per_s = MOST_PER_S
        self._resent, self._is_held_up = resent, is_held_up
        self._credit = self._allowance = float(AT_ONCE)  # From answers, and from the rate.
        self._at = self._judged_at = now
        self._sent = self._sent_before = 0  # In turn, in this period and the last.
        self._samples: dict[int, int | None] = {}  # By peer, for writes of this period: `resent`, or None if held up.
        self._ripening: dict[int, int | None] = {}  # The same for the last period.
        self._sampled_at = now

    def add(self, peer: int, data: bytearray) -> None:
        if peer in self.waiting:
            self.waiting[peer] += data
        else:
            self.waiting[peer] = data

    def heard(self) -> None:
        self._credit += 1

    def take(self, urgent: list[int], now: float) -> list[tuple[int, bytearray]]:
        """What to write now. All that waits for an `urgent` peer goes out of turn."""
        waiting, elapsed, self._at = self.waiting, now - self._at, now
        due = [(peer, waiting.pop(peer)) for peer in urgent if peer in waiting]
        self._credit = min(max(self._credit - len(due), 0) + elapsed * AT_ONCE / REFILL_S, AT_ONCE)
        self._allowance = min(self._allowance + elapsed * self.per_s, max(self.per_s * REFILL_S, AT_ONCE / 4))
        if in_turn := list(islice(waiting, int(min(self._credit, self._allowance)))):
            due += [(peer, waiting.pop(peer)) for peer in in_turn]
            self._credit, self._allowance = self._credit - len(in_turn), self._allowance - len(in_turn)
            self._sent += len(in_turn)
        return due

    def watch(self, written: list[int], now: float) -> None:
        """Look at a few of the peers that have just been written to."""
        if now >= self._judged_at + RESENT_AFTER_S:
            self._judge(now)
        count = min(int((now - self._sampled_at) / RESENT_AFTER_S * SAMPLES), SAMPLES // 4)
        if written and count and (self._sent or self.per_s < MOST_PER_S):
            self._sampled_at = now
            for peer in written[:: -ceil(len(written) / count)]:  # The last of a burst are the first to be lost.
                self._samples[peer] = None if self._is_held_up(peer) else self._resent(peer)

    def _judge(self, now: float) -> None:
        lost = sum(before is None or self._resent(peer) > before for peer, before in self._ripening.items())
        if lost > max(LOSSY_SHARE * len(self._ripening), 1):
            self.per_s = max(min(self.per_s, self._sent_before / RESENT_AFTER_S) * AFTER_LOSS, LEAST_PER_S)
            self._samples.clear()  # They show the old rate.
        elif self._ripening and self._sent_before >= self.per_s * RESENT_AFTER_S / 2:
            self.per_s = min(self.per_s * AFTER_NONE, MOST_PER_S)
        else:
            self.per_s = min(self.per_s * RECOVERY ** min(now - self._judged_at, 60), MOST_PER_S)
        self._ripening, self._samples, self._judged_at = self._samples, {}, now
        self._sent_before, self._sent = self._sent, 0
