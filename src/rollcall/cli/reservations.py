"""`rollcall reserve` and `rollcall reservation`."""

from typing import Annotated

import typer

from rollcall.cli import provision
from rollcall.cli.common import ConfigOption, Exit, JsonOption, connect, print_json, print_table, say
from rollcall.model.requests import Provision

app = typer.Typer(help="List and cancel what `reserve` holds.")
_EXITS = {"cancelled": Exit.OK, "created": Exit.OK, "pending": Exit.UNCERTAIN}


def reserve(
    subnet: provision.Subnets,
    vcpus: provision.Size,
    ram_mb: provision.Size,
    vm: provision.Vm = "",
    ip: provision.Ips = None,
    host: provision.Host = "",
    volume: provision.Volumes = None,
    name: str = "",
    project: provision.Project = "",
    volume_project: provision.VolumeProject = "",
    request: provision.RequestId = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Reserve addresses, a host and volumes for a VM that you build yourself."""
    wanted = Provision(
        request=request,
        vm=vm,
        vcpus=vcpus,
        ram_mb=ram_mb,
        ports=provision.ports_of(subnet, ip),
        host=host,
        volumes=tuple(filter(None, volume or ())),
        name=name,
        project=project,
        volume_project=volume_project,
        reserve=True,
    )
    provision.send(wanted, config, json)


@app.command("list")
def list_reservations(config: ConfigOption = None, json: JsonOption = False) -> None:
    """Every reservation that still holds something, oldest first."""
    found = connect(config).reservations()
    if json:
        return print_json(found)
    rows = [
        (each.request, each.state, each.vm, each.host, " ".join([*(port.ip for port in each.ports), *each.volumes]))
        for each in found
    ]
    if not rows:
        return say("No reservations.")
    print_table(("request", "state", "vm", "host", "holds"), rows)


@app.command()
def cancel(
    request: Annotated[str, typer.Argument(help="The id of the request that made it.")],
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Say that nothing more is built on a reservation. What its VM has not taken is freed after a roll call."""
    result = connect(config).cancel(request)
    if json:
        print_json(result)
    else:
        say(result.because)
    raise typer.Exit(_EXITS[result.outcome])
