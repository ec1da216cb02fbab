"""`rollcall readiness`."""

import tempfile
import time
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from rollcall.cli.common import ConfigOption, Exit, JsonOption, color_of, connect, print_json, say
from rollcall.cli.export import NorthboundOption
from rollcall.cli.maps import EarlierOption, JudgeOption, MapOption, try_map
from rollcall.model.errors import BadInput
from rollcall.model.standby import Bounds, Readiness

_USUAL = Bounds()


def _file(help: str) -> typer.models.OptionInfo:
    option: typer.models.OptionInfo = typer.Option(metavar="FILE", exists=True, dir_okay=False, help=help)
    return option


def readiness(
    min_percent: Annotated[
        float, typer.Option(min=0, max=100, help="Fail if less of the VMs would be recovered.")
    ] = _USUAL.min_percent,
    max_blocked: Annotated[int, typer.Option(min=0, help="Fail if more subnets would block.")] = _USUAL.max_blocked,
    max_age_hours: Annotated[float, typer.Option(help="Fail if the backup is older.")] = _USUAL.max_age_hours,
    provision: Annotated[
        bool, typer.Option(help="Fail if new VMs would have no disk. Turn it off if you only reserve.")
    ] = _USUAL.provisions,
    daemons: Annotated[
        bool, typer.Option(help="Expect an old daemon on each hypervisor. Turn it off if yours have none.")
    ] = _USUAL.daemons,
    dumps: Annotated[
        list[Path] | None,
        typer.Option("--dump", metavar="FILE", exists=True, help="First try its repair. For OpenStack, repeatable."),
    ] = None,
    map: MapOption = None,
    earlier: EarlierOption = None,
    judge: JudgeOption = None,
    northbound: NorthboundOption = None,
    isolated: Annotated[list[str] | None, typer.Option(metavar="HOST", help="openstack: as for `export`.")] = None,
    mend: Annotated[Path | None, _file("openstack: as for `verify`.")] = None,
    accept: Annotated[Path | None, _file("openstack: as for `verify`.")] = None,
    out: Annotated[
        Path | None,
        typer.Option(metavar="DIR", file_okay=False, help="openstack: keep its report and differences."),
    ] = None,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """What if the database were lost now? Exits with 1 if a check fails. It changes nothing in the cloud."""
    if not dumps and (northbound or isolated or mend or accept or out):
        raise BadInput("--northbound, --isolated, --mend, --accept and --out go with --dump")
    if (map and (not dumps or northbound or isolated or mend or accept or out)) or (not map and (earlier or judge)):
        raise BadInput("--map goes with --dump and none of OpenStack's options, and --earlier and --judge with --map")
    client = connect(config)
    if map and dumps:
        client.decide(try_map(client, map, dumps, earlier, judge))
    elif dumps:
        from rollcall.export.archive import Archive
        from rollcall.openstack.trial import try_repair

        with tempfile.TemporaryDirectory(prefix="rollcall-forecast-") as scratch:
            began = time.monotonic()
            Archive(client.forecast()).extract(Path(scratch))
            note = try_repair(
                Path(scratch), dumps, northbound=northbound, isolated=isolated or (), mend=mend, accept=accept, out=out
            )
        client.decide(replace(note, took_s=time.monotonic() - began) if note.verified else note)
    bounds = Bounds(min_percent=min_percent, max_blocked=max_blocked, max_age_hours=max_age_hours)
    found = client.readiness(replace(bounds, provisions=provision, daemons=daemons))
    if json:
        print_json(found)
    else:
        _print(found)
    raise typer.Exit(Exit.OK if found.ready else Exit.FAILED)


def _print(found: Readiness) -> None:
    warnings = ", ".join(check.name for check in found.checks if check.result == "warning")
    if found.ready and warnings:
        say(f"Ready to rebuild, with warnings: {warnings}.", bold=True, color="yellow")
    else:
        say("Ready." if found.ready else "Not ready.", bold=True, color="green" if found.ready else "red")
    for check in found.checks:
        say(f"{check.name:11}{check.result:9}{check.detail}", color=color_of(check.result))
        for line in check.evidence:
            say(f"{'':22}{line}")
    for line in found.outlook.lines:
        say(line)
    say(f"If the database is lost, `rollcall recover` runs: {', then '.join(found.forecast.steps)}")
