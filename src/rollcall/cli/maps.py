"""`rollcall map`, and the options with which other commands take a map. These commands need no store."""

import tempfile
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import replace

from rollcall.cli.common import JsonOption, print_json, say
from rollcall.model.errors import BadInput, Refused

if TYPE_CHECKING:
    from rollcall.backup.read import Converter
    from rollcall.client import Client
    from rollcall.model.requests import NoteTrial

app = typer.Typer(no_args_is_help=True)
MapOption = Annotated[
    Path | None,
    typer.Option("--map", metavar="FILE", exists=True, dir_okay=False, help="Of your own database, for its dump."),
]
EarlierOption = Annotated[
    Path | None,
    typer.Option(metavar="FILE", exists=True, help="map: an older dump, to compare with what your application wrote."),
]
JudgeOption = Annotated[
    Path | None,
    typer.Option(metavar="PROGRAM", exists=True, dir_okay=False, help="map: says what your application would do."),
]
DumpArgument = Annotated[Path, typer.Argument(metavar="DUMP", exists=True, help="Of your own database.")]


def converter(map: Path | None) -> "Converter | None":
    """Returns what turns a dump into a backup's tables, if there is a map."""
    if not map:
        return None
    from rollcall.maps.mapfile import read_map
    from rollcall.maps.reading import convert

    return partial(convert, read_map(map))


def repairs(map: Path) -> bool:
    """Returns whether the map can write a repair, and does not only read."""
    from rollcall.maps.mapfile import read_map

    return bool(read_map(map).all("repair"))


def try_map(client: "Client", map: Path, dumps: list[Path], earlier: Path | None, judge: Path | None) -> "NoteTrial":
    """Returns how a rehearsal against the store's forecast has ended. Whatever would stop the real repair fails it."""
    from rollcall.client.standby import trial_note
    from rollcall.export.archive import Archive
    from rollcall.maps.mapfile import read_map
    from rollcall.maps.reading import only_dump
    from rollcall.maps.rehearsal import rehearse

    dump = only_dump(dumps)
    with tempfile.TemporaryDirectory(prefix="rollcall-forecast-") as scratch:
        Archive(client.forecast()).extract(Path(scratch))
        try:
            passed = rehearse(read_map(map), dump, Path(scratch), earlier, judge)
        except (BadInput, Refused) as error:
            return trial_note(False, error.message, error.evidence)
    summary = "the repair verifies" + ", but some of it is unproven" * bool(passed.unproven)
    return replace(trial_note(True, summary, passed.unproven, has_gaps=bool(passed.unproven)), took_s=passed.took_s)


@app.callback()
def maps() -> None:
    """Write a map, with which Rollcall reads and repairs your own database."""


@app.command()
def draft(
    dump: DumpArgument,
    database: Annotated[str, typer.Option(metavar="NAME", help="If the dump has several.")] = "",
) -> None:
    """Print a first map, guessed from a dump, with each table's required columns, counters and triggers."""
    from rollcall.maps.draft import draft

    print(*draft(dump, database), sep="\n")


@app.command()
def check(
    map: Annotated[Path, typer.Argument(metavar="MAP", exists=True, dir_okay=False)],
    dump: DumpArgument,
    earlier: EarlierOption = None,
    judge: JudgeOption = None,
    as_json: JsonOption = False,
) -> None:
    """Try a map on a dump alone, with every check of `readiness` that needs no machine."""
    from rollcall.maps.mapfile import read_map
    from rollcall.maps.rehearsal import rehearse

    passed = rehearse(read_map(map), dump, None, earlier, judge)
    if as_json:
        return print_json(passed)
    say(f"Read {', '.join(f'{table} {count:,}' for table, count in passed.rows.items())}.")
    for line in passed.shown:
        say(line)
    for line in passed.unproven:
        say(line, color="yellow")
