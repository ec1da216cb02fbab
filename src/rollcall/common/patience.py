"""File work that an event loop may wait for, but not for ever."""

from collections.abc import Callable
from threading import Thread

_WAIT_S = 1.0


class Patience:
    """A folder that hangs costs its user one wait. Until that work has ended, `run` does nothing."""

    def __init__(self) -> None:
        self._thread: Thread | None = None

    def run(self, work: Callable[[], object]) -> None:
        if not (self._thread and self._thread.is_alive()):
            self._thread = Thread(target=work, daemon=True)
            self._thread.start()
            self._thread.join(_WAIT_S)
