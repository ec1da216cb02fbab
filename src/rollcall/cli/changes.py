"""The feed of changes to VMs."""

import os
import stat
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from rollcall.cli.common import ConfigOption, connect, say
from rollcall.client.calls import SURVEY_S
from rollcall.common import disk
from rollcall.common.display import clock
from rollcall.model.commands import command
from rollcall.model.errors import BadInput, Unavailable
from rollcall.model.feed import FeedQuery, VmChange

POLL_S = 1.0


def _line(change: VmChange) -> str:
    said = {"project": change.project, "name": change.name, "power": change.power, "hosts": ",".join(change.hosts)}
    said["ips"] = ",".join(address.ip for address in change.addresses)
    fields = " ".join(f"{name}={value}" for name, value in said.items() if value)
    return f"{change.index}  {clock(change.at)}  {change.state:7}  {change.vm}  {fields}"


def _prepare_output() -> None:
    """Refuses an output that could lose a page after its cursor is saved, and ends a line that a crash has cut."""
    found, path = os.fstat(sys.stdout.fileno()), Path(f"/proc/self/fd/{sys.stdout.fileno()}")
    if not stat.S_ISREG(found.st_mode):
        raise BadInput(
            "with --cursor-file the output must be a file: a reader that dies would lose what waits in its pipe",
            next_step="Append to a file with >>. Or have the reader save each page's `cursor`, for --cursor.",
        )
    if found.st_nlink:
        disk.sync_upwards(path.resolve().parent)
    with suppress(OSError), path.open("rb") as earlier:  # A supervisor may have opened it for us.
        if os.pread(earlier.fileno(), 1, max(found.st_size - 1, 0)) not in (b"", b"\n"):
            os.write(sys.stdout.fileno(), b"\n")
    # Under PYTHONUNBUFFERED a write that a full disk cuts short would pass for a whole one.
    sys.stdout = open(sys.stdout.fileno(), "w", encoding=sys.stdout.encoding, closefd=False)  # noqa: SIM115


def _save(path: Path, cursor: str) -> None:
    """Saves the cursor, once all that was printed before it is on disk."""
    os.fsync(sys.stdout.fileno())
    (fresh := path.with_name(f"{path.name}.new")).write_text(f"{cursor}\n")
    disk.sync(fresh)
    fresh.replace(path)


def changes(
    cursor: Annotated[str, typer.Option(help="Go on from here. With none, every VM is listed first.")] = "",
    cursor_file: Annotated[
        Path | None,
        typer.Option(dir_okay=False, help="Keep the cursor in it, page by page. The output must go to a file."),
    ] = None,
    follow: Annotated[bool, typer.Option("--follow", "-f", help="Wait for more, also through an outage.")] = False,
    config: ConfigOption = None,
    json: Annotated[bool, typer.Option("--json", help="Print each page as one line of JSON.")] = False,
) -> None:
    """Print what has happened to VMs, in order, with their projects and addresses."""
    if cursor and cursor_file:
        raise BadInput("give --cursor or --cursor-file, not both")
    if cursor_file:
        _prepare_output()
    if cursor_file and cursor_file.exists():
        cursor = cursor_file.read_text("utf-8", "replace").strip()[:101]
    client = connect(config)
    if not follow:  # Without a quorum, this gives up sooner.
        client.status(allow_stale=False)
    client.timeout_s = SURVEY_S
    while True:
        try:
            page = client.changes(FeedQuery(cursor=cursor))
        except Unavailable as error:
            if not follow:
                raise
            say(f"{error.code}: {error.message}", color="yellow", stderr=True)
            time.sleep(POLL_S)
            continue
        if json and (page.changes or page.listing or not (follow or page.more)):
            sys.stdout.buffer.write(msgspec.json.encode(page) + b"\n")
        for change in () if json else page.changes:
            say(_line(change))
        sys.stdout.flush()
        if cursor_file and page.cursor != cursor:
            _save(cursor_file, page.cursor)
        cursor = page.cursor
        if not (page.more or follow):
            break
        time.sleep(0 if page.more else POLL_S)
    if not (json or cursor_file):
        say(f"Next: {command('changes', '--cursor', cursor)}", stderr=True)
