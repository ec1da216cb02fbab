"""Loading snapshots. After a restart the newest is loaded while the log process is still checking its files."""

from contextlib import suppress
from pathlib import Path

from rollcall.replica.formats import snapshot
from rollcall.replica.rules.world import World


def _read(path: Path) -> World:
    with path.open("rb") as file:
        return snapshot.read(file)


class Restoring:
    def __init__(self, data: Path) -> None:
        self._unguessed: Path | None = data / "log"
        self._guess: tuple[str, World] | None = None  # A file's name has its index and its checksum.

    def guess(self) -> None:
        """Only the log knows which snapshot counts, if any does."""
        folder, self._unguessed = self._unguessed, None
        if folder and (newest := max(folder.glob("*.snapshot"), default=None)):
            with suppress(OSError, ValueError):
                self._guess = newest.name, _read(newest)

    def forget(self) -> None:
        self._guess = None

    def load(self, path: str) -> World:
        if self._guess and self._guess[0] != Path(path).name:
            self.forget()
        guess, self._guess = self._guess, None
        return guess[1] if guess else _read(Path(path))
