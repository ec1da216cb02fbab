"""Saying who works on an item of the queue."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollcall.cli.common import ConfigOption, JsonOption, WhyOption, connect, in_turn, print_json, say
from rollcall.client.calls import SURVEY_S
from rollcall.model.errors import BadInput, Refused
from rollcall.model.requests import MAX_ASSIGNED, Assign, Assignment, QueueQuery
from rollcall.model.views import QueueItem

if TYPE_CHECKING:
    from rollcall.client import Client

SkipOption = Annotated[bool, typer.Option("--skip-refused", help="Name the rows that are refused, and take the rest.")]


def refuse_rows(problems: list[str], skip: bool) -> None:
    if problems and not skip:
        next_step = "Write a new file with `rollcall queue --csv`, or take the other rows with --skip-refused."
        message = f"Rows refused: {len(problems):,}. Nothing was changed."
        raise Refused(message, code="stale-rows", evidence=problems, next_step=next_step)
    for problem in problems:
        say(f"Left out: {problem}", color="yellow", stderr=True)


def all_items(client: "Client") -> dict[str, QueueItem]:
    """By key: the groups, and each item of them."""
    client.timeout_s = SURVEY_S
    return {item.key: item for item in client.queue() + client.queue_page(QueueQuery(limit=100_000)).items}


def assigned_since(line: int, item: QueueItem) -> str:
    note = f", with the note: {item.note}" * bool(item.note)
    return f"line {line}, {item.key}: it has been assigned since, to {item.assignee or 'nobody'}{note}"


def _changed(item: QueueItem, assignee: str | None, note: str | None) -> Assignment:
    return Assignment(
        item=item.key,
        assignee=item.assignee if assignee is None else assignee,
        note=item.note if note is None else note,
    )


def _from_file(file: Path, items: dict[str, QueueItem], skip: bool) -> list[Assignment]:
    """Only what was edited in it, and never over somebody's later edit."""
    from rollcall.cli.worksheet import read, stamp

    found, problems = [], []
    for entry in (entry for entry in read(file) if entry.item in items):  # The others are settled.
        new = _changed(item := items[entry.item], entry.assignee, entry.note)
        now, wanted = stamp(item.assignee, item.note), stamp(new.assignee, new.note)
        if wanted not in (now, entry.exported) and now != entry.exported:
            problems.append(assigned_since(entry.line, item))
        elif wanted not in (now, entry.exported):
            found.append(new)
    refuse_rows(problems, skip)
    return found


def assign(
    keys: Annotated[list[str] | None, typer.Argument(metavar="ITEM...", help="As `rollcall queue` shows them.")] = None,
    to: Annotated[str | None, typer.Option(metavar="NAME", help="Who works on them. '' for nobody.")] = None,
    note: Annotated[str | None, typer.Option(help="Such as 'waiting for the customer'.")] = None,
    csv: Annotated[Path | None, typer.Option(dir_okay=False, help="Take both from a file of `queue --csv`.")] = None,
    skip: SkipOption = False,
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Say who works on items of the queue, and how far they are."""
    if (bool(keys), to is not None or note is not None) != (not csv,) * 2:
        raise BadInput("give items with --to or --note, or else only --csv")
    client = connect(config)
    seen = client.status(allow_stale=False).index
    items = all_items(client)
    if unknown := [key for key in keys or () if key not in items]:
        raise Refused(f"The queue has no item {unknown[0]}.", code="no-such-item", next_step="See `rollcall queue`.")
    wanted = _from_file(csv, items, skip) if csv else [_changed(items[key], to, note) for key in keys or ()]
    parts = [Assign(items=wanted[first : first + MAX_ASSIGNED]) for first in range(0, len(wanted), MAX_ASSIGNED)]
    in_turn(lambda part: client.decide(part, why, after=seen), parts)
    print_json(wanted) if json else say(f"Items assigned or annotated: {len(wanted):,}.")
