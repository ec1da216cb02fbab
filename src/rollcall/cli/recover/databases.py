"""The steps that depend on the kind of database: writing its repair, and putting that in place."""

from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from rollcall.backup.verdict import Verdict
from rollcall.cli import handback, handback_records
from rollcall.cli.common import say
from rollcall.cli.export import how_to_apply
from rollcall.cli.recover.operator import Answers, Commands, Word
from rollcall.client import Client
from rollcall.database.applied import require_applied
from rollcall.model.errors import BadInput, Refused


def option(name: str, *values: Word | None) -> list[Word]:
    """Returns the words that give an option once for each value that there is."""
    return [f"{name}={value}" for value in values if value not in (None, "")]


class Database(Protocol):
    name: str
    writing: str  # The titles of its two steps.
    placing: str
    asks_before_closing: bool  # Customers wait for a person from then on.

    def preparing(self) -> AbstractContextManager[None]:
        """Returns what is done beside the earlier steps."""

    def is_written(self) -> bool: ...

    def write(self) -> None: ...

    def is_in_place(self) -> bool: ...

    def put_in_place(self) -> None: ...

    def evidence(self) -> list[Word]:
        """Returns the options with which `handback` checks the database."""

    def stand_by(self) -> None: ...


@dataclass
class Tables:
    """The operator reloads it from the export."""

    client: Client
    commands: Commands
    answers: Answers
    _reloaded: str = ""

    name = "an export, for you to reload your database from"
    writing = "Close provisioning, and export"
    placing = "Reload your database"
    asks_before_closing = True

    def preparing(self) -> AbstractContextManager[None]:
        return nullcontext()

    def is_written(self) -> bool:
        progress = self.client.handback()
        is_here = (
            handback_records.generation_of(handback.DEFAULT_OUT) == self.client.status(allow_stale=False).generation
        )
        return progress.stage == "closed" and is_here

    def write(self) -> None:
        self.commands.run("handback")

    def is_in_place(self) -> bool:
        return bool(self._reloaded)

    def put_in_place(self) -> None:
        question = f"Reload your database from {handback.DEFAULT_OUT / 'export'}, and back it up. Where is that backup?"
        self._reloaded = self.answers.text("reloaded", question, "PATH")

    def evidence(self) -> list[Word]:
        if not self._reloaded:
            self.put_in_place()
        return option("--backup", self._reloaded)

    def stand_by(self) -> None:
        if self._reloaded:
            self.commands.run("standby", *self.evidence())


@dataclass
class _Repaired:
    client: Client
    commands: Commands
    answers: Answers
    dumps: list[Path]
    repair: Path
    defaults_file: Path | None
    database: str
    to_export: list[Word]  # Further options of that command.

    writing = "Close provisioning, and write and verify the repair"
    asks_before_closing = False

    def _verdict(self) -> Verdict:
        return handback.verdict_of(self.client, self.repair)

    def is_written(self) -> bool:
        try:
            self._verdict()
        except Refused:
            return False
        return self.client.handback().stage != "open"

    def write(self) -> None:
        self.commands.run("export", *self.to_export, *option("--dump", *self.dumps), f"--out={self.repair}", "--verify")

    def _require_applied(self) -> None:
        stamp = self._verdict().stamp
        assert stamp
        require_applied(stamp, self.database, self.defaults_file)

    def is_in_place(self) -> bool:
        try:
            self._require_applied()
        except Refused:
            return False
        return True

    def evidence(self) -> list[Word]:
        return option("--repair", self.repair)

    def stand_by(self) -> None:
        """Does nothing, since only the operator can take a new dump."""


@dataclass
class Mapped(_Repaired):
    """The operator restores the dump, and applies the verified script."""

    map: Path

    name = "a repair of your dump, through the map"
    placing = "Restore the dump, and apply the repair"

    def preparing(self) -> AbstractContextManager[None]:
        return nullcontext()

    def put_in_place(self) -> None:
        advice = how_to_apply(self.map, self._verdict(), self.repair)
        say(advice, stderr=True)
        if not self.answers.agrees("repair", "Has that been done?"):
            raise Refused("The repair has not been applied.", code="not-confirmed", next_step=advice)
        self._require_applied()


@dataclass
class OpenStack(_Repaired):
    name = "a repair of OpenStack's databases"
    placing = "Put the repaired databases in place"

    def _restoring(self) -> list[Word]:
        return ["backup", "restore", *option("--defaults-file", self.defaults_file), *map(Path.absolute, self.dumps)]

    def preparing(self) -> AbstractContextManager[None]:
        from rollcall.database.mysql.aside import databases_aside
        from rollcall.database.mysql.client import operators_server

        try:
            is_loaded = bool(databases_aside(operators_server(self.defaults_file)))
        except BadInput:  # The server may be yet to be set up, and only a later step needs it.
            return nullcontext()
        return nullcontext() if is_loaded else self.commands.beside(*self._restoring(), "--aside")

    def put_in_place(self) -> None:
        question = f"Have you read {self.repair / 'report.txt'}, and are OpenStack's services still stopped?"
        if not self.answers.agrees("repair", question):
            raise Refused("The repair has not been applied.", code="not-confirmed")
        self.commands.run_locally(*self._restoring(), f"--repair={self.repair}")
