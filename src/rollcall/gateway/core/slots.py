"""Permission to send a large report. Waiting costs the gateway nothing: the report stays with its agent."""

BUDGET_BYTES = 32 << 20
# A slot stops holding up the others once it is overdue (its agent may be slow or cut off), but it stays valid.
OVERDUE_AFTER_S = 2.0
MAX_OVERDUE_BYTES = 128 << 20


class Slots:
    def __init__(self) -> None:
        self._waiting: dict[int, int] = {}  # Peer: size, in order of arrival.
        self._granted: dict[int, tuple[int, float]] = {}

    @property
    def wanted(self) -> bool:
        return bool(self._waiting)

    def expects(self, peer: int) -> bool:
        return peer in self._waiting or peer in self._granted

    def ask(self, peer: int, size: int) -> None:
        if peer not in self._granted:
            self._waiting.setdefault(peer, size)

    def release(self, peer: int) -> int:
        """Return the size that it was granted, if any."""
        self._waiting.pop(peer, None)
        return self._granted.pop(peer, (0, 0.0))[0]

    def granted_before(self, when: float) -> list[int]:
        return [peer for peer, (_, at) in self._granted.items() if at < when]

    def grant(self, held_bytes: int, now: float) -> list[tuple[int, int]]:
        """`held_bytes` have arrived and are not yet saved. A report over the whole budget waits for half of it."""
        overdue = sum(size for size, at in self._granted.values() if at + OVERDUE_AFTER_S < now)
        used = held_bytes + sum(size for size, _ in self._granted.values()) - overdue
        grants = []
        for peer, size in self._waiting.items():
            if overdue > MAX_OVERDUE_BYTES or used + min(size, BUDGET_BYTES // 2) > BUDGET_BYTES:
                break
            used += size
            grants.append((peer, size))
        for peer, size in grants:
            del self._waiting[peer]
            self._granted[peer] = (size, now)
        return grants
