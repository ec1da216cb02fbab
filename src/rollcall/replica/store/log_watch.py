"""Notices that this replica's log process hangs. A status comes only when it changes, so silence proves nothing."""

from msgspec.structs import replace

from rollcall.model.protocol.log import Echo, LogStatus
from rollcall.replica.control.node import Node

MOST_UNANSWERED = 12  # Counted, not timed, so that a stall of the store condemns no log.


class LogWatch:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._unanswered = 0
        self._last_said: LogStatus | None = None  # While the log is silent.

    def ask(self) -> None:
        """Call four times a second."""
        node = self._node
        self._unanswered += 1
        if self._unanswered <= MOST_UNANSWERED:
            node.to_log.append(Echo())
        elif self._last_said is None:
            self._last_said = node.status
            node.on_log(replace(node.status, serving=False, waiting_for="its log process, which does not answer"))

    def hear(self) -> None:
        self._unanswered = 0
        if said := self._last_said:
            self._last_said = None
            self._node.on_log(said)
