"""`rollcall verify`."""

import dataclasses
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from rollcall.cli.common import ConfigOption, JsonOption, connect, print_json, say
from rollcall.cli.export import NorthboundOption


def verify(
    repair: Annotated[
        Path, typer.Argument(exists=True, file_okay=False, help="The folder that `export --format openstack` wrote.")
    ],
    dumps: Annotated[
        list[Path], typer.Option("--dump", metavar="FILE", exists=True, help="A dump that it repairs. Repeat for each.")
    ],
    northbound: NorthboundOption = None,
    mend: Annotated[
        Path | None, typer.Option(metavar="FILE", exists=True, dir_okay=False, help="Your own SQL, to end the repair.")
    ] = None,
    accept: Annotated[
        Path | None,
        typer.Option(metavar="FILE", exists=True, dir_okay=False, help="The lines of differences.txt that you accept."),
    ] = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Try OpenStack's repair on a scratch server, and compare the result with what runs."""
    from rollcall.backup.openstack.repair.steps import VERIFIED
    from rollcall.backup.openstack.verify import steps
    from rollcall.export.archive import Archive

    with tempfile.TemporaryDirectory(prefix="rollcall-export-") as export:
        Archive(connect(config).export()).extract(Path(export))
        verdict = steps.verify(Path(export), dumps, repair, northbound, mend, accept)
    if as_json:
        print_json({"out": str(repair / VERIFIED), **dataclasses.asdict(verdict)})
        return
    but = f", but for the {len(verdict.accepted):,} differences that you accept" if verdict.accepted else ""
    say(f"neutron's records would agree with what runs{but}.")
    for vm in verdict.locked:
        say(f"  Locked, because it differs: {vm}")
    say(f"Apply {repair / VERIFIED}, in place of repair.sql.")
