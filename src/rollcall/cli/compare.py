"""`rollcall compare`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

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
from rollcall.cli.resources import Limit, pairs
from rollcall.model.errors import Refused, Unavailable
from rollcall.model.views import Difference

if TYPE_CHECKING:
    from rollcall.backup import Backup
    from rollcall.client import Client
    from rollcall.replica.queries.comparison import Comparison
    from rollcall.replica.rules.world import World

_HEADINGS = {"created": "only runs", "gone": "only in database", "changed": "differs", "unknown": "unknown"}


def copy_of_the_ledger(client: "Client") -> "World":
    from rollcall.replica.store.going_back import load

    try:
        world = load(b"".join(client.snapshot()))
    except ValueError as error:
        raise Unavailable(f"the store's copy broke off: {error}", next_step="Run it again.") from error
    if not world.state.epoch.ordered:
        raise Refused("no agent has been asked to report yet", code="not-rebuilt", next_step="Run `rollcall rebuild`.")
    return world


def read(paths: list[Path], unchecked: bool, exact_ids: bool) -> "Backup":
    from rollcall.backup import read_backup

    backup = read_backup(paths, unchecked=unchecked, exact_ids=exact_ids)
    for note in backup.notes:
        say(note, stderr=True)
    return backup


def _details(each: Difference) -> str:
    if each.change == "changed":
        sides = ((name, was or "(none)", each.after.get(name) or "(none)") for name, was in each.before.items())
        return "; ".join(f"{name}: {was} in the database, {now} on the machine" for name, was, now in sides)
    fields = each.after or each.before
    return fields.get("why") or pairs({name: value for name, value in fields.items() if value not in (each.id, "")})


def show(found: "Comparison", limit: int) -> None:
    if not found.count:
        return say(f"The database matches what runs, at log index {found.index:,}.")
    totals = ([kind, *(f"{by.get(change, 0):,}" for change in _HEADINGS)] for kind, by in found.totals.items())
    print_table(["kind", *_HEADINGS.values()], totals)
    say()
    rows = ([d.kind, d.id, d.within, d.project, _HEADINGS[d.change], _details(d)] for d in found.differences[:limit])
    print_table(["kind", "id", "within", "project", "finding", "details"], rows)
    if found.count > limit:
        say(f"{limit:,} of {found.count:,}. Raise `rollcall compare --limit` for more.", stderr=True)
    return None


def compare(
    backup: Annotated[list[Path], typer.Argument(metavar="BACKUP...", help="As for `rebuild --backup`.")],
    limit: Limit = 50,
    unchecked: UncheckedOption = False,
    exact_ids: ExactIdsOption = False,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Compare a backup of your reloaded database with what runs. Changes nothing. Exits 1 unless all is shown equal."""
    from rollcall.replica.queries import comparison

    client, parts = connect(config), read(backup, unchecked, exact_ids).blocks
    found = comparison.compare(copy_of_the_ledger(client), parts)
    if json:
        listed = found.differences[:limit]
        print_json({"index": found.index, "count": found.count, "totals": found.totals, "differences": listed})
    else:
        show(found, limit)
    if found.count:
        raise typer.Exit(Exit.FAILED)
