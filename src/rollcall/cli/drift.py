"""`rollcall drift`."""

from typing import Annotated

import typer

from rollcall.cli.common import ConfigOption, JsonOption, WhyOption, connect, print_json, print_table, say
from rollcall.cli.overview import counts
from rollcall.client import Client
from rollcall.model import requests
from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput, Refused
from rollcall.model.requests import MAX_DIFFERENCES, Cause
from rollcall.model.standby import DriftItem, DriftQuery, Standing

app = typer.Typer(help="Where a standby's backup and the machines differ.")
CauseOption = Annotated[Cause | None, typer.Option(help="Only differences of this cause.")]
Ids = Annotated[list[str] | None, typer.Argument(metavar="ID...", help="As `drift list` shows them.")]
AllOption = Annotated[bool, typer.Option("--all", help="All of them, or all of --cause.")]


@app.command("list")
def list_drift(
    standing: Annotated[
        Standing, typer.Option("--only", help="recent: those that may only be newer than the backup.")
    ] = "lasting",
    cause: CauseOption = None,
    limit: Annotated[int, typer.Option(min=0, max=100_000)] = 1000,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """List the differences that the backup should have known of."""
    found = connect(config).drift(DriftQuery(standing=standing, cause=cause or "", limit=limit))
    if json:
        return print_json(found)
    if found.items:
        rows = ([i.cause, i.kind, i.id, i.within, i.host, i.project, i.detail, i.who, i.why] for i in found.items)
        print_table(["cause", "kind", "id", "within", "host", "project", "detail", "who", "why"], rows)
    if found.total > len(found.items):
        say(f"And {found.total - len(found.items):,} more. Raise --limit.")
    lasting = counts({str(cause): count for cause, count in found.lasting.items()})
    say(f"Lasting: {lasting}. Recent: {found.recent:,}. Set aside: {found.aside:,}.")


def _spellings(id: str) -> set[str]:
    try:
        return {id, canonical_ip(id)}
    except BadInput:
        return {id}


def _chosen(
    client: Client, ids: list[str], everything: bool, cause: Cause | None, standings: tuple[Standing, ...]
) -> list[requests.DriftRef]:
    if bool(ids) == everything:
        raise BadInput("name some ids, or give --all")
    items: list[DriftItem] = []
    for standing in standings:
        items += client.drift(DriftQuery(standing=standing, cause=cause or "", limit=100_000)).items
    known, wanted = {item.id for item in items}, set[str]().union(*map(_spellings, ids))
    unknown = [id for id in ids if known.isdisjoint(_spellings(id))]
    if unknown or not items:
        message = f"There is no such difference{': ' * bool(unknown)}{', '.join(unknown[:20])}. Nothing was changed."
        raise Refused(message, code="no-such-drift", next_step="See `rollcall drift list`, and its --only.")
    if len(items := [item for item in items if everything or item.id in wanted]) > MAX_DIFFERENCES:
        raise BadInput(f"at most {MAX_DIFFERENCES:,} differences can be set aside", next_step="Check the backup.")
    return [requests.DriftRef(cause=i.cause, kind=i.kind, id=i.id, within=i.within) for i in items]


def _decide(client: Client, what: requests.Act, why: str, json: bool) -> None:
    decided = client.decide(what, why)
    return print_json(decided) if json else say(decided.summary)


@app.command("set-aside")
def set_aside(
    why: WhyOption,
    ids: Ids = None,
    everything: AllOption = False,
    cause: CauseOption = None,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Stop counting known differences. A rebuild still heeds them."""
    client = connect(config)
    chosen = _chosen(client, ids or [], everything, cause, ("lasting",) if everything else ("lasting", "recent"))
    _decide(client, requests.SetAside(differences=chosen), why, json)


@app.command("take-back")
def take_back(
    ids: Ids = None,
    everything: AllOption = False,
    cause: CauseOption = None,
    why: WhyOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Count differences again that were set aside."""
    client = connect(config)
    _decide(client, requests.TakeBack(differences=_chosen(client, ids or [], everything, cause, ("aside",))), why, json)
