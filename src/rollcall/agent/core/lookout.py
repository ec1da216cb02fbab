"""Watching an observer that the agent has left for its own store. It may be that store's successor, and sign later."""

LINK = -1  # A Hello stands there, but the agent takes no session.


class Lookout:
    def __init__(self) -> None:
        self._observers: set[str] = set()
        self._generation = 0  # The agent's, when it met them.

    def admitted(self, address: str, generation: int, *, is_astray: bool) -> list[str]:
        """Returns the addresses to watch while the agent is at this one."""
        if generation > self._generation or (address in self._observers and not is_astray):
            self._observers, self._generation = set(), generation
        if is_astray:
            self._observers.add(address)
        return [] if is_astray else sorted(self._observers)
