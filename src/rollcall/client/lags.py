"""How long each replica now takes over a point read, so that reads can leave one that lags."""

import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

LAGGING_S = 0.04
REMEMBERED_S = 2.0


class Lags:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._under_way: dict[str, dict[object, float]] = defaultdict(dict)  # Oldest first.
        self._last: dict[str, tuple[float, float]] = {}  # How long the last read took, and when it ended.

    @contextmanager
    def timing(self, server: str) -> Iterator[None]:
        read = object()
        with self._lock:
            self._under_way[server][read] = time.monotonic()
        try:
            yield
        finally:
            with self._lock:
                now = time.monotonic()
                self._last[server] = now - self._under_way[server].pop(read), now

    def failed(self, server: str, now: float) -> None:
        """A quick refusal is not a quick answer."""
        self._last[server] = REMEMBERED_S, now

    def _lag_s(self, server: str, now: float) -> float:
        took_s, at = self._last.get(server, (0.0, 0.0))
        with self._lock:
            oldest = next(iter(self._under_way[server].values()), now)
        return max(now - oldest, took_s if now < at + REMEMBERED_S else 0)

    def choose(self, preferred: str, servers: Sequence[str], now: float) -> str:
        """Another only if it does much better, or has not been tried lately: each move may cost a handshake."""
        if (lag_s := self._lag_s(preferred, now)) < LAGGING_S:
            return preferred
        least_s, best = min((self._lag_s(server, now), server) for server in servers)
        return best if least_s < lag_s / 2 else preferred
