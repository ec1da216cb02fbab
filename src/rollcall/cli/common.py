"""What every command shares: options, exit codes, the client, and output that shows users' text as plain text.

A command raises `RollcallError` to fail: `rollcall.cli.main` prints it and picks the exit code.
"""

import os
import sys
from collections.abc import Callable, Iterable, Sequence
from enum import IntEnum
from functools import cache
from itertools import compress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import msgspec
import typer

from rollcall.common.display import plain
from rollcall.model.errors import BadInput, Forbidden, Refused, RollcallError, Unavailable

if TYPE_CHECKING:
    from rich.console import Console

    from rollcall.client import Client


Part = TypeVar("Part")
Done = TypeVar("Done")


class Exit(IntEnum):
    OK = 0
    FAILED = 1  # Also a check or a drill that found something wrong.
    BAD_INPUT = 2
    REFUSED = 3
    FORBIDDEN = 4
    UNAVAILABLE = 5
    UNCERTAIN = 6
    INTERRUPTED = 130


DEFAULT_SITE = Path("rollcall-site")

ConfigOption = Annotated[
    Path | None,
    typer.Option("--config", "-c", envvar="ROLLCALL_CONFIG", metavar="FILE", help="The client's config file."),
]
SiteOption = Annotated[
    Path, typer.Option("--site", envvar="ROLLCALL_SITE", metavar="DIR", help="The folder that `init` wrote.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON, for scripts.")]
WhyOption = Annotated[str, typer.Option("--why", metavar="TEXT", help="Your reason, for the audit log.")]
UncheckedOption = Annotated[
    bool, typer.Option("--unchecked", help="Take an export with no manifest, or dumps that seem to lack rows.")
]
ExactIdsOption = Annotated[bool, typer.Option("--exact-ids", help="Spaces around an id in a file are a part of it.")]


def in_turn(step: Callable[[Part], Done], parts: Sequence[Part]) -> list[Done]:
    """For a command of several decisions. Once one is saved, a failure must not pass for "nothing was changed"."""
    done = list[Done]()
    try:
        for part in parts:
            done.append(step(part))
    except RollcallError as error:
        if not done:
            raise
        message = f"Only the first {len(done):,} of {len(parts):,} decisions were saved. {error.message}"
        raise RollcallError(message, code=error.code, evidence=error.evidence, next_step=error.next_step) from None
    return done


def exit_code(error: RollcallError) -> Exit:
    if error.code == "uncertain":
        return Exit.UNCERTAIN
    codes = {BadInput: Exit.BAD_INPUT, Refused: Exit.REFUSED, Forbidden: Exit.FORBIDDEN, Unavailable: Exit.UNAVAILABLE}
    return next((code for kind, code in codes.items() if isinstance(error, kind)), Exit.FAILED)


def find_config(given: Path | None) -> Path:
    if given is not None:
        return given
    home = Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config")
    usual = [
        DEFAULT_SITE / "clients/operate/client.toml",
        home / "rollcall/client.toml",
        Path("/etc/rollcall/client.toml"),
    ]
    if found := next(filter(os.path.exists, usual), None):
        return found
    raise BadInput(
        f"no client config: looked for {', '.join(map(str, usual))}",
        next_step="Pass --config FILE or set ROLLCALL_CONFIG. `rollcall init` writes one for each role.",
    )


def connect(config: Path | None) -> "Client":
    """The client for the value of a `ConfigOption`."""
    from rollcall.client import Client

    return Client.from_file(find_config(config))


@cache
def console(*, stderr: bool = False) -> "Console":
    """It reads no markup. Pass users' text through `plain` first."""
    from rich.console import Console

    width = None if (sys.stderr if stderr else sys.stdout).isatty() else 10_000  # Never fold a line in a pipe.
    return Console(stderr=stderr, markup=False, emoji=False, highlight=False, width=width)


def _no_color() -> bool:
    return bool(os.environ.get("NO_COLOR"))


def say(text: str = "", *, color: str | None = None, bold: bool = False, stderr: bool = False) -> None:
    """Print one line."""
    typer.secho(plain(text), fg=color, bold=bold or None, err=stderr, color=False if _no_color() else None)


def print_json(value: Any) -> None:
    data = msgspec.json.encode(value, enc_hook=str)
    sys.stdout.buffer.write(msgspec.json.format(data) + b"\n")
    sys.stdout.buffer.flush()


_COLORS = {
    **dict.fromkeys(("live", "complete", "covered", "ok", "created", "settled", "done"), "green"),
    **dict.fromkeys(("unknown", "open", "reserved", "warning", "uncertain", "silent", "blind"), "yellow"),
    **dict.fromkeys(("blocked", "failed", "refused", "clone", "declined", "rolled-back"), "red"),
}


def color_of(state: str) -> str | None:
    return _COLORS.get(state)


def print_table(
    headers: Sequence[str],
    rows: Iterable[Sequence[object]],
    *,
    stderr: bool = False,
    width: int | None = None,
    needed: int = 0,
) -> list[str]:
    """Prints columns, with no wrapping: ids stay whole for copying. rich's tables take seconds for thousands of rows.

    After the first `needed`, it leaves out each column that would go beyond `width`, and returns their headers."""
    from rich.cells import cell_len

    lines = [[header.upper() for header in headers], *([plain(cell) for cell in row] for row in rows)]
    used, widths, left_out = list[bool](), list[int](), list[str]()
    for at, column in enumerate(zip(*lines, strict=True)):
        own, is_filled = max(map(cell_len, column)), any(column[1:]) or not lines[1:]
        fits = width is None or at < needed or sum(widths) + 2 * len(widths) + own <= width
        used.append(is_filled and fits)
        widths += [own] * used[-1]
        left_out += [headers[at]] * (is_filled and not fits)
    lines = [list(compress(line, used)) for line in lines]
    colored = sys.stdout.isatty() and not _no_color()

    def pad(cell: str, width: int) -> str:
        shown = typer.style(cell, fg=_COLORS[cell]) if colored and cell in _COLORS else cell
        return shown + " " * (width - cell_len(cell))

    typer.echo("\n".join("  ".join(map(pad, line, widths)).rstrip() for line in lines), err=stderr)
    return left_out


def print_problem(code: str, message: str, evidence: Sequence[str] = (), next_step: str = "") -> None:
    say(f"{code}: {message}", color="red", stderr=True)
    for line in evidence:
        say(f"  {line}", stderr=True)
    if next_step:
        say(f"Next: {next_step}", stderr=True)
