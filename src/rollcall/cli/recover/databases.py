"""The steps that depend on the kind of database: writing its repair, and putting that in place."""

import shutil
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

from rollcall.backup.verdict import Verdict, read_verdict
from rollcall.cli import compare, differences, handback, handback_records
from rollcall.cli.common import say
from rollcall.cli.export import how_to_apply
from rollcall.cli.recover import kept
from rollcall.cli.recover.board import Board
from rollcall.cli.recover.operator import Answers, Commands, Run, Word
from rollcall.client import Client
from rollcall.client.rebuild import operator_key
from rollcall.database.applied import require_applied
from rollcall.model.errors import BadInput, Refused, RollcallError
from rollcall.model.requests import DatabaseKind
from rollcall.openstack.ovn.copy import is_being_written

_LOADING = "The dump is loaded into your database server, under other names."
_RESTORING = (
    "You can restore the dump on your database server. "
    "Keep your application stopped, and the daemons of silent hosts away from that server."
)
_EARLY_START = (
    "Unless you have done so, start neutron's API on each of its hosts now, so that it reads OVN meanwhile: "
    "rollcall neutron-gate -- uwsgi --ini FILE"
)

_AS_DUMPED = (
    "keystone and glance are as they were dumped, so each password, role, credential and image share that was revoked "
    "since then works again. Revoke those again, or have `rollcall backup merge` take that from binary logs."
)


def option(name: str, *values: Word | None) -> list[Word]:
    """Returns the words that give an option once for each value that there is."""
    return [f"{name}={value}" for value in values if value not in (None, "")]


class Database(Protocol):
    kind: DatabaseKind
    name: str
    asks_before_closing: bool  # Customers wait for a person from then on.
    northbound: Path | None  # With it, OVN proves which addresses are free.

    def resume(self) -> None:
        """Takes over what another machine has done."""

    def preparing(self, board: Board) -> AbstractContextManager[None]:
        """Returns what is done beside the earlier steps."""

    def once_held(self, board: Board) -> AbstractContextManager[None]:
        """Returns what is done beside those of them that follow the hold."""

    def is_copying(self) -> bool:
        """Returns whether a copy that the repair needs is still being taken. No agent can read its server meanwhile."""

    def is_written(self) -> bool: ...

    def write(self) -> None: ...

    def is_in_place(self) -> bool: ...

    def put_in_place(self) -> None: ...

    def evidence(self) -> list[Word]:
        """Returns the options with which `handback` checks the database."""

    def stand_by(self) -> None: ...


def _warn_of_dark_hosts(client: Client) -> None:
    """Names the hosts whose daemons may be quicker than a warrant while the operator restores the database."""
    if dark := [each.host for each in client.hosts() if each.status in ("silent", "blind")]:
        named = ", ".join(dark[:10]) + f" and {len(dark) - 10:,} more" * (len(dark) > 10)
        say(
            f"First shut these hosts out of your database and control plane, as by a firewall rule: {named}. "
            "If one returns, its daemons run free until they are held, and may destroy VMs.",
            stderr=True,
        )


@dataclass
class Tables:
    """The operator reloads it from the export."""

    client: Client
    commands: Commands
    answers: Answers
    accept: Path | None  # The findings that the operator has signed for.
    northbound: Path | None = None
    _reloaded: str = ""

    kind: DatabaseKind = "tables"
    name = "an export, for you to reload your database from"
    asks_before_closing = True

    def resume(self) -> None:
        """Does nothing, since the export is simply written again."""

    def preparing(self, board: Board) -> AbstractContextManager[None]:
        return nullcontext()

    once_held = preparing

    def is_copying(self) -> bool:
        return False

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
        _warn_of_dark_hosts(self.client)
        reloaded = self.answers.text("reloaded", question, "PATH")
        self._ask_about_the_unknown(Path(reloaded))
        self._reloaded = reloaded

    def _ask_about_the_unknown(self, reloaded: Path) -> None:
        """No reload can mend a finding that is `unknown`. `handback` refuses any other that is not signed for."""
        from rollcall.replica.queries import comparison

        blocks, written = compare.read([reloaded], False, False).blocks, handback.DEFAULT_OUT / differences.FILE
        accepted = differences.read_accepted(self.accept, written) if self.accept else set()
        found = comparison.compare(compare.copy_of_the_ledger(self.client), blocks).differences
        unsigned = differences.unsigned(found, accepted)
        if not unsigned or any(each.change != "unknown" for each in unsigned):
            return
        differences.write(found, written)
        for line in differences.summary(unsigned):
            say(f"  {line}", stderr=True)
        question = (
            f"No report confirms {len(unsigned):,} things, which {written} lists. Silent hosts stay held, but a "
            "daemon that is released may make its machine follow your database. Hand back all the same?"
        )
        if not self.answers.agrees("accept", question, str(len(unsigned))):
            next_step = "Bring the silent hosts back, or work through `rollcall queue`. Then run this again."
            raise Refused("Nothing was released.", code="not-confirmed", next_step=next_step)
        self.accept = handback.DEFAULT_OUT / "accepted.txt"
        differences.write(found, self.accept)

    def evidence(self) -> list[Word]:
        if not self._reloaded:
            self.put_in_place()
        return [*option("--backup", self._reloaded), *option("--accept", self.accept)]

    def stand_by(self) -> None:
        if self._reloaded:
            self.commands.run("standby", *option("--backup", self._reloaded))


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

    asks_before_closing = False

    def resume(self) -> None:
        """Turns to the store's copy of the verdict, if the database shows that repair and not this machine's."""
        self._put_an_earlier_repair_aside()
        own = self.repair
        if self.client.handback().stage in ("open", "releasing") or self.is_in_place():
            return
        self.repair = own.absolute().with_name(f"{own.absolute().name}-from-store")
        if not (kept.fetch(self.client, self.repair) and self.is_in_place()):
            shutil.rmtree(self.repair, ignore_errors=True)
            self.repair = own

    def _put_an_earlier_repair_aside(self) -> None:
        """A second repair needs its lists, so another incident's folder is never written over."""
        try:
            earlier = read_verdict(self.repair, operator_key(self.client.config).public_key()).generation
        except RollcallError:
            return
        if earlier != self.client.status(allow_stale=False).generation:
            aside = self.repair.absolute().with_name(f"{self.repair.absolute().name}-generation-{earlier}")
            try:
                self.repair.rename(aside)
            except OSError as error:
                raise BadInput(f"cannot move the earlier repair to {aside}: {error}", code="write-failed") from error
            say(f"Moved the repair of an earlier generation to {aside}.", stderr=True)

    def preparing(self, board: Board) -> AbstractContextManager[None]:
        return nullcontext()

    once_held = preparing

    def is_copying(self) -> bool:
        return False

    def _verdict(self) -> Verdict:
        return handback.verdict_of(self.client, self.repair)

    def is_written(self) -> bool:
        try:
            self._verdict()
        except Refused:
            return False
        return self.client.handback().stage != "open"

    def _exporting(self) -> list[Word]:
        return ["export", *self.to_export, *option("--dump", *self.dumps), f"--out={self.repair}", "--verify"]

    def _export(self) -> None:
        self.commands.run(*self._exporting())

    def write(self) -> None:
        self._export()
        kept.keep(self.client, self.repair)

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
        if self.is_written():
            kept.keep(self.client, self.repair)  # It may have been written or signed for by hand.
        return option("--repair", self.repair)

    def stand_by(self) -> None:
        """Does nothing, since only the operator can take a new dump."""


@dataclass
class Mapped(_Repaired):
    """The operator restores the dump, and applies the verified script."""

    map: Path
    northbound: Path | None = None
    _is_fresh: bool = False  # The operator may be applying it by now.

    name = "a repair of your dump, through the map"
    kind: DatabaseKind = "map"

    def preparing(self, board: Board) -> AbstractContextManager[None]:
        return board.beside("Do not restore the dump yet. A daemon that is not held would act on it at once.")

    def once_held(self, board: Board) -> AbstractContextManager[None]:
        return board.beside(_RESTORING)

    def is_written(self) -> bool:
        """One that lacks a host which has returned is written again, unless it is applied or was just written."""
        if not super().is_written():
            return False
        returns = self.client.recovery().returned.values()
        return self._is_fresh or max(returns, default=0) <= self._verdict().matched_at or self.is_in_place()

    def write(self) -> None:
        super().write()
        self._is_fresh = True

    def put_in_place(self) -> None:
        advice = how_to_apply(self.map, self._verdict(), self.repair)
        say(advice, stderr=True)
        _warn_of_dark_hosts(self.client)
        if not self.answers.agrees("repair", f"Has {self.repair / 'verified.sql'} been applied to the restored dump?"):
            raise Refused("The repair has not been applied.", code="not-confirmed", next_step=advice)
        self._require_applied()


@dataclass
class OpenStack(_Repaired):
    name = "a repair of OpenStack's databases"
    kind: DatabaseKind = "openstack"
    northbound: Path | None = None
    _beside: ExitStack = field(default_factory=ExitStack)  # The commands that work on the database server.
    _is_loaded: Callable[[], bool] | None = None
    _run_export: Run | None = None

    def _restoring(self) -> list[Word]:
        return ["backup", "restore", *option("--defaults-file", self.defaults_file), *map(Path.absolute, self.dumps)]

    @contextmanager
    def preparing(self, board: Board) -> Iterator[None]:
        """Reads and loads the dump from now on. See journal/repair-from-the-loss-on.md."""
        if self.northbound:
            say(_EARLY_START, bold=True, stderr=True)
        with self._beside:
            if self._has_a_server():
                self._beside.enter_context(board.beside(_LOADING))
                self._is_loaded = self._beside.enter_context(self.commands.beside(*self._restoring(), "--aside"))
            with self._export_ahead() as self._run_export:
                yield

    def is_copying(self) -> bool:
        return self.northbound is not None and is_being_written(self.northbound)

    def _export_ahead(self) -> AbstractContextManager[Run | None]:
        return self.commands.ahead(*self._exporting())

    def _export(self) -> None:
        """Has the script applied aside as soon as it is written, while the same command verifies it."""
        from rollcall.openstack.repair.steps import SCRIPT

        def version() -> object:
            return (path := self.repair / SCRIPT).exists() and path.stat().st_mtime_ns

        def apply_ahead() -> None:
            if self._is_loaded and self._is_loaded() and version() != earlier:
                self._is_loaded = None
                command = self.commands.beside(*self._restoring(), "--aside", f"--repair={self.repair}")
                self._beside.enter_context(command)

        earlier = version()
        return self._run_export(apply_ahead) if self._run_export else super()._export()

    def _has_a_server(self) -> bool:
        from rollcall.database.mysql.aside import databases_aside
        from rollcall.database.mysql.client import operators_server

        try:
            databases_aside(operators_server(self.defaults_file))
        except BadInput:  # The server may be yet to be set up, and only a later step needs it.
            return False
        return True

    def put_in_place(self) -> None:
        question = f"Have you read {self.repair / 'report.txt'}, and are OpenStack's services stopped or behind a gate?"
        if not self.answers.agrees("repair", question):
            raise Refused("The repair has not been applied.", code="not-confirmed")
        self.commands.run_locally(*self._restoring(), f"--repair={self.repair}")

    def stand_by(self) -> None:
        """Says what no repair has undone."""
        say(_AS_DUMPED, bold=True, stderr=True)


@dataclass
class MendedOpenStack(OpenStack):
    """Its repair verifies only with the operator's own SQL or signature, which `export` does not take."""

    to_verify: list[Word] = field(default_factory=list)

    def _export_ahead(self) -> AbstractContextManager[Run | None]:
        return nullcontext()

    def write(self) -> None:
        dumps = option("--dump", *self.dumps)
        self.commands.run("export", *self.to_export, *dumps, f"--out={self.repair}")
        self.commands.run("verify", self.repair.absolute(), *dumps, *self.to_verify)
        kept.keep(self.client, self.repair)
