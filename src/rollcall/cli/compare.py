"""`rollcall compare`."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollcall.cli import differences
from rollcall.cli.common import (
    ConfigOption,
    ExactIdsOption,
    Exit,
    JsonOption,
    UncheckedOption,
    connect,
    print_json,
    print_table,
    say,
)
from rollcall.cli.maps import MapOption, converter
from rollcall.cli.resources import Limit
from rollcall.model.errors import Refused, Unavailable
from rollcall.model.views import Difference

if TYPE_CHECKING:
    from rollcall.backup import Backup
    from rollcall.client import Client
    from rollcall.replica.rules.world import World


def copy_of_the_ledger(client: "Client") -> "World":
    from rollcall.replica.store.going_back import load

    try:
        world = load(b"".join(client.snapshot()))
    except ValueError as error:
        raise Unavailable(f"the store's copy broke off: {error}", next_step="Run it again.") from error
    if not world.state.epoch.ordered:
        raise Refused("no agent has been asked to report yet", code="not-rebuilt", next_step="Run `rollcall rebuild`.")
    return world


def read(paths: list[Path], unchecked: bool, exact_ids: bool, map: Path | None = None) -> "Backup":
    from rollcall.backup import read_backup

    backup = read_backup(paths, unchecked=unchecked, exact_ids=exact_ids, converter=converter(map))
    for note in backup.notes:
        say(note, stderr=True)
    return backup


def show(found: Sequence[Difference], limit: int) -> None:
    counts, headings = Counter[tuple[str, str]]((each.kind, each.change) for each in found), differences.FINDINGS
    kinds = dict.fromkeys(kind for kind, _ in counts)
    print_table(["kind", *headings.values()], ([kind, *(f"{counts[kind, by]:,}" for by in headings)] for kind in kinds))
    say()
    rows = ([d.kind, d.id, d.within, d.project, headings[d.change], differences.details(d)] for d in found[:limit])
    print_table(["kind", "id", "within", "project", "finding", "details"], rows)
    if len(found) > limit:
        say(f"{limit:,} of {len(found):,}. `rollcall compare --out FILE` lists them all.", stderr=True)


def compare(
    backup: Annotated[list[Path], typer.Argument(metavar="BACKUP...", help="As for `rebuild --backup`.")],
    map: MapOption = None,
    limit: Limit = 50,
    out: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Write every finding here, as `handback --accept` takes them.")
    ] = None,
    unchecked: UncheckedOption = False,
    exact_ids: ExactIdsOption = False,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Compare a backup of your reloaded database with what runs. Changes nothing. Exits 1 unless all is shown equal."""
    from rollcall.replica.queries import comparison

    client, parts = connect(config), read(backup, unchecked, exact_ids, map).blocks
    found = comparison.compare(copy_of_the_ledger(client), parts)
    if out:
        differences.write(found.differences, out)
    if json:
        listed = found.differences[:limit]
        print_json({"index": found.index, "count": found.count, "totals": found.totals, "differences": listed})
    elif found.count:
        show(found.differences, limit)
    else:
        say(f"The database matches what runs, at log index {found.index:,}.")
    if found.count:
        raise typer.Exit(Exit.FAILED)
