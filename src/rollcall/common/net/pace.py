"""How fast to take connections, so that a crowd's handshakes leave room on the link for everything else.

Nobody knows what a link carries, so the rate follows the losses that the kernel has seen. Unlike a handshake's
duration, those say nothing of how busy the peer is. See journal/crowds.md.
"""

LEAST_PER_S, MOST_PER_S = 30.0, 1000.0
FIRST_PER_S = 400.0
BURST_S = 0.1
AFTER_LOSS = 0.85


class Pace:
    def __init__(self, now: float) -> None:
        self.per_s = FIRST_PER_S
        self._due_at = now - BURST_S

    def wait_s(self, now: float) -> float:
        return self._due_at - now

    def begin(self, now: float) -> None:
        self._due_at = max(self._due_at, now - BURST_S) + 1 / self.per_s

    def note(self, *, lossy: bool) -> None:
        self.per_s = min(max(self.per_s * AFTER_LOSS if lossy else self.per_s + 1, LEAST_PER_S), MOST_PER_S)
