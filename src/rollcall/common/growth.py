"""Noticing cheaply that a collection has changed."""

from collections.abc import Sized


class Mark:
    """Of a collection that only grows until it is replaced whole. Its successor may be of any size."""

    def __init__(self, of: Sized | None = None) -> None:
        self._of, self._size = of, len(of or ())

    def fits(self, now: Sized) -> bool:
        return now is self._of and len(now) == self._size
