"""`rollcall report`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollcall.cli.common import ConfigOption, JsonOption, connect, print_json, say
from rollcall.model.errors import BadInput
from rollcall.model.handback import Account, Accounts

if TYPE_CHECKING:
    from rollcall.client import Client

DEFAULT_OUT = Path("report.html")


def report(
    out: Annotated[Path, typer.Option("--out", metavar="FILE", help="Where to write it.")] = DEFAULT_OUT,
    project: Annotated[str, typer.Option(help="Write this customer's report instead.")] = "",
    customers: Annotated[
        Path | None, typer.Option(metavar="FOLDER", help="Write one for each customer who is concerned instead.")
    ] = None,
    repair: Annotated[
        list[Path] | None,
        typer.Option(metavar="FOLDER", help="Tell customers of the security rules that this repair withheld."),
    ] = None,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Write the recovery report, one HTML file: what was found, what changed, what is unknown, what was decided."""
    from rollcall.backup.withheld import read_withheld
    from rollcall.cli.recovery_report import customers as pages
    from rollcall.cli.recovery_report import write

    if customers and (project or out != DEFAULT_OUT):
        raise BadInput("--customers goes with neither --project nor --out")
    if repair and not (customers or project):
        raise BadInput("--repair goes with --customers or --project")
    withheld = read_withheld(*repair or ())
    if customers:
        from rollcall.cli.compare import copy_of_the_ledger
        from rollcall.replica.queries.accounts import accounts

        pages.write_all(told := accounts(copy_of_the_ledger(connect(config))), customers, withheld)
        out, index = customers, told.index
    elif project:
        told = _account(connect(config), project, is_known=project in withheld)
        pages.write(told.accounts[0], bool(told.deeds_dropped), out, withheld.get(project, ()))
        index = told.index
    else:
        index = write(connect(config), out)
    if json:
        print_json({"out": out, "index": index})
    else:
        say(f"Wrote {out}, at log index {index:,}.")


def _account(client: "Client", project: str, *, is_known: bool) -> Accounts:
    """Return what the store has for the project. One that a repair knows may have no VM and no volume."""
    try:
        return client.account(project)
    except BadInput:
        if not is_known:
            raise
        empty = Account(project=project, changes=[], deeds=[])
        return Accounts(index=client.status(allow_stale=False).index, accounts=[empty], deeds_dropped=0)
