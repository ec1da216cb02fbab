"""`rollcall rebuild`."""

import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollcall.cli.common import (
    ConfigOption,
    ExactIdsOption,
    JsonOption,
    UncheckedOption,
    WhyOption,
    connect,
    console,
    print_json,
    say,
)
from rollcall.cli.maps import MapOption, converter
from rollcall.cli.overview import counts, print_status, with_scopes
from rollcall.client import rebuild as procedure
from rollcall.common.display import plain
from rollcall.model.errors import BadInput, Refused
from rollcall.model.requests import RollCall
from rollcall.model.views import Status

if TYPE_CHECKING:
    from rollcall.backup import Backup

LINE_EVERY_S = 2

Timeout = Annotated[float | None, typer.Option(min=0, help="Stop waiting after this many seconds.")]
BackupOption = Annotated[
    list[Path] | None,
    typer.Option("--backup", "--dump", metavar="PATH", help="The backup's folder or file. Repeatable."),
]


def _stages(status: Status) -> dict[str, tuple[int, int]]:
    hosts = status.hosts
    expected, covered = hosts.get("expected", 0), hosts.get("covered", 0)
    return {
        "backup parts": (status.backup_parts - len(status.backup_missing), status.backup_parts),
        "reported": (hosts.get("reported", 0) + covered, expected),
        "fenced": (hosts.get("fenced", 0), expected),
        "covered": (covered, expected),
    }


def _waiting(status: Status) -> str:
    return f"No quorum: {status.replica.waiting_for or 'electing a leader'}" if status.stale else ""


@contextmanager
def _bars() -> Iterator[procedure.OnStatus]:
    from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn

    columns = TextColumn("{task.description}"), BarColumn(), MofNCompleteColumn()
    with Progress(*columns, console=console(stderr=True), transient=True) as bars:
        tasks, said = {}, {""}

        def show(status: Status) -> None:
            for name, (done, total) in _stages(status).items():
                if name not in tasks:
                    tasks[name] = bars.add_task(name)
                bars.update(tasks[name], completed=done, total=total)
            if (waiting := _waiting(status)) not in said:
                said.add(waiting)
                bars.console.print(plain(waiting))

        yield show


@contextmanager
def _lines() -> Iterator[procedure.OnStatus]:
    due = 0.0

    def show(status: Status) -> None:
        nonlocal due
        if time.monotonic() >= due:
            due = time.monotonic() + LINE_EVERY_S
            stages = ", ".join(f"{name} {done:,}/{total:,}" for name, (done, total) in _stages(status).items())
            say(_waiting(status) or stages, stderr=True)

    yield show


def tell_read(backup: "Backup") -> None:
    for line in (f"Read the backup: {counts(backup.rows)}.", *backup.notes):
        say(line, stderr=True)


def rebuild(
    backup: BackupOption = None,
    map: MapOption = None,
    roster: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="A hosts.csv that lists every host. With --observe it is not confirmed."),
    ] = None,
    observe: Annotated[bool, typer.Option("--observe", help="Only look: fence nobody, and open nothing.")] = False,
    replace: Annotated[
        bool, typer.Option("--replace-backup", help="Drop the store's backup, for the one given or for none.")
    ] = False,
    trust: Annotated[
        bool, typer.Option("--trust-backup", help="Take the backup although it seems to be of another cloud.")
    ] = False,
    unchecked: UncheckedOption = False,
    exact_ids: ExactIdsOption = False,
    timeout: Timeout = None,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Fence the fleet, collect its reports, merge the backup, and wait until it is settled. Safe to run again.

    A standby has its backup already.
    """
    if map and not backup:
        raise BadInput("--map goes with --dump")
    began, client = time.monotonic(), connect(config)
    hosts = procedure.read_roster(roster, unchecked=unchecked, exact_ids=exact_ids) if roster else None
    terms = procedure.Terms(hosts, observe, replace, trust, unchecked, exact_ids, converter(map))
    procedure.read_and_order(client, backup or [], terms, tell_read)
    with _bars() if sys.stderr.isatty() else _lines() as show:
        status = procedure.wait_settled(client, timeout_s=timeout, on_status=show)
    seconds, status = time.monotonic() - began, with_scopes(client, procedure.check_backup(status))
    if json:
        return print_json(status)
    say(f"Settled in {seconds:.1f} s.", bold=True)
    print_status(status)
    if status.phase == "observing":
        say("Nothing was fenced, so nothing is proven gone: what was deleted since the backup reads unknown.")
        if roster:
            say("The roster is not confirmed. Check it against `rollcall hosts`, and give it to the real rebuild too.")
        say("Next: look at `rollcall diff` and `rollcall queue`, then rebuild without --observe.")
    else:
        say("Next: rollcall queue")


def call(timeout: Timeout = None, why: WhyOption = "", config: ConfigOption = None, json: JsonOption = False) -> None:
    """Have every reachable agent read its whole machine again, and wait for the answers."""
    client = connect(config)
    if (before := client.status()).phase == "empty" or before.backup_missing:
        message = "agents answer roll calls once a rebuild is ordered and its backup is in."
        raise Refused(message, code="not-rebuilt", next_step="Run `rollcall rebuild`, with --observe to only look.")
    called = client.decide(RollCall(), why).index
    status = procedure.wait_settled(client, timeout_s=timeout, answered=called)
    if json:
        print_json(status)
    else:
        say(f"All reachable agents answered. {'Some rows' if status.changed_index > called else 'Nothing'} changed.")
