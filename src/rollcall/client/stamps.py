"""Keeps a release from going on with any database but the one that it began with, as after a second loss."""

import contextlib
import time
from collections.abc import Callable
from concurrent.futures import Executor, Future
from pathlib import Path

from rollcall.client import Client
from rollcall.database import applied
from rollcall.database.applied import Stamp
from rollcall.model import requests
from rollcall.model.errors import BadInput, Refused
from rollcall.model.handback import HandBack

LOOK_EVERY_S = 2.0
IF_LOST_AGAIN = (
    "If the database was lost again, stop your control plane, run `rollcall handback --cancel`, and begin the "
    "recovery anew."
)


class StampWatch:
    def __init__(self, stamps: list[Stamp], database: str, defaults_file: Path | None) -> None:
        self.stamps, self._place = stamps, (database, defaults_file)
        self._look: Future[bool] | None = None
        self._looked_at, self._is_awaited = 0.0, False  # When that began, and whether the store waited for it then.
        self._said = ""

    def are_shown(self) -> bool:
        """Returns whether the database has every stamp. Raises `BadInput` if it cannot be asked."""
        return all(applied.is_shown(stamp, *self._place) for stamp in self.stamps)

    def require(self) -> None:
        """Refuses unless the database has every stamp now."""
        try:
            is_shown, evidence = self.are_shown(), []
        except BadInput as error:
            is_shown, evidence = False, [error.message]
        if not is_shown:
            raise Refused(
                "the database is not shown to be the one that the release began with",
                code="database-differs",
                evidence=evidence,
                next_step=f"Give the same --defaults-file or --database as before. {IF_LOST_AGAIN}",
            )

    def attend(self, client: Client, progress: HandBack, pool: Executor, say: Callable[[str], None]) -> None:
        """Looks in the pool now and then. It tells the store if a stamp has gone, or if a batch waits for them."""
        if self._look and self._look.done():
            look, self._look = self._look, None
            try:
                is_shown, self._said = look.result(), ""
            except BadInput as error:
                if error.message != self._said:
                    say(f"No further batch begins until the database answers: {error.message}")
                self._said = error.message
                return
            if self._is_awaited or not is_shown:
                word = requests.ControlPlaneSays(release=progress.release, stamps="shown" if is_shown else "gone")
                with contextlib.suppress(Refused):  # That release is over.
                    client.decide(word)
        elif self.stamps and not self._look:
            is_newly_awaited = progress.awaits_stamps and not self._is_awaited
            if is_newly_awaited or time.monotonic() >= self._looked_at + LOOK_EVERY_S:
                self._looked_at, self._is_awaited = time.monotonic(), progress.awaits_stamps
                self._look = pool.submit(self.are_shown)
