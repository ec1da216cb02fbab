"""`rollcall verify`."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from rollcall.cli.common import ConfigOption, JsonOption, connect, find_config, print_json, say
from rollcall.cli.export import NorthboundOption, exporting, say_verdict
from rollcall.common.config import ClientConfig, load
from rollcall.model.errors import BadInput


def verify(
    repair: Annotated[
        Path, typer.Argument(exists=True, file_okay=False, help="The folder that `export --format openstack` wrote.")
    ],
    dumps: Annotated[
        list[Path] | None,
        typer.Option("--dump", metavar="FILE", exists=True, help="A dump that it repairs. Repeat for each."),
    ] = None,
    northbound: NorthboundOption = None,
    mend: Annotated[
        Path | None, typer.Option(metavar="FILE", exists=True, dir_okay=False, help="Your own SQL, to end the repair.")
    ] = None,
    accept: Annotated[
        Path | None,
        typer.Option(metavar="FILE", exists=True, dir_okay=False, help="Sign for these lines of differences.txt."),
    ] = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Try OpenStack's repair on a scratch server, and compare the result with what runs."""
    from rollcall.client.handback import closed_for_a_repair
    from rollcall.client.rebuild import operator_key
    from rollcall.openstack.repair.steps import VERIFIED
    from rollcall.openstack.verify import steps
    from rollcall.openstack.verify.rehearsal import rehearsing

    key = operator_key(load(find_config(config), ClientConfig))
    if dumps:
        client = connect(config)
        with (
            closed_for_a_repair(client) as acted,
            exporting(client, northbound) as take_export,
            rehearsing(dumps) as rehearsal,
        ):
            verdict = steps.verify_on(rehearsal, take_export, repair, key, northbound, mend, accept, acted)
    elif accept and not (mend or northbound):
        verdict = steps.sign_for(repair, key, accept)
    else:
        raise BadInput("give --dump FILE for each dump. Only --accept works without one, on a verified repair")
    if as_json:
        print_json({"out": str(repair / VERIFIED), **msgspec.structs.asdict(verdict)})
        return
    say_verdict(verdict, repair)
    if dumps:
        say(f"Next: `rollcall backup restore` of the dump, with {repair} as its --repair.")
