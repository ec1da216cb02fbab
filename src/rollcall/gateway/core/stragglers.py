"""Agents whose answers to pings have lately come late.

While they are many, whatever they share is busy: a machine, a link or this gateway. Another's silence then shows
nothing, and only its date makes it unreachable. A dark rack does not look like this, since it gives no answers at all.
"""

LATE_AFTER_S = 1.0
REMEMBERED_S = 6.0
LEAST, LEAST_SHARE = 4, 0.05


class Stragglers:
    def __init__(self) -> None:
        self._answered_at: dict[int, float] = {}  # By peer, oldest first.

    def note(self, peer: int, pinged_at: float, now: float) -> None:
        if now > pinged_at + LATE_AFTER_S:
            self._answered_at.pop(peer, None)
            self._answered_at[peer] = now

    def tick(self, now: float) -> None:
        if now > next(iter(self._answered_at.values()), now) + REMEMBERED_S:
            self._answered_at = {peer: at for peer, at in self._answered_at.items() if now <= at + REMEMBERED_S}

    def are_many(self, peers: int) -> bool:
        return len(self._answered_at) >= max(LEAST, LEAST_SHARE * peers)
