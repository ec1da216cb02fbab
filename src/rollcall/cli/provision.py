"""`rollcall provision`."""

from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from rollcall.cli.common import ConfigOption, Exit, JsonOption, connect, print_json, print_problem, print_table, say
from rollcall.model.builds import MAX_PAYLOAD
from rollcall.model.commands import for_shell
from rollcall.model.errors import BadInput
from rollcall.model.request_ids import canonical, check, vm_for
from rollcall.model.requests import Port, Provision

_EXITS = {"created": Exit.OK, "reserved": Exit.OK, "uncertain": Exit.UNCERTAIN}
_ANY = "any"

Subnets = Annotated[list[str], typer.Option(help="The subnet of a port. Repeat it for more.")]
Size = Annotated[int, typer.Option(min=1)]
Vm = Annotated[str, typer.Option(help="Its id. Default: a UUID that only this request can have.")]
Ips = Annotated[list[str] | None, typer.Option(help=f"An address or `{_ANY}`, once for each --subnet. Default: any.")]
Host = Annotated[str, typer.Option(help="Its hypervisor. Default: any with room and reach.")]
Volumes = Annotated[list[str] | None, typer.Option(help="A volume to attach. Repeat it for more.")]
Project = Annotated[str, typer.Option(help="Its owner. Default: its volumes'.")]
VolumeProject = Annotated[str, typer.Option(help="The volumes' owner, to give them to another project.")]
RequestId = Annotated[str, typer.Option(help="From `rollcall request-id`, to repeat it safely. Default: a new one.")]


def provision(
    subnet: Subnets,
    vcpus: Size,
    ram_mb: Size,
    vm: Vm = "",
    ip: Ips = None,
    host: Host = "",
    volume: Volumes = None,
    name: str = "",
    project: Project = "",
    volume_project: VolumeProject = "",
    template: Annotated[str, typer.Option(help="The name of a domain template on the hypervisor.")] = "",
    image: Annotated[str, typer.Option(help="The name of an image on the hypervisor, for its root disk.")] = "",
    root_gb: Annotated[int, typer.Option(min=0, help="The size of its root disk. Default: its image's.")] = 0,
    payload: Annotated[Path | None, typer.Option(help="A text file for the hypervisor's `act` script.")] = None,
    request: RequestId = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Create a VM with all its ports and volumes, or nothing. Refused if it touches anything unknown."""
    wanted = Provision(
        request=request,
        vm=vm,
        vcpus=vcpus,
        ram_mb=ram_mb,
        ports=ports_of(subnet, ip),
        host=host,
        volumes=tuple(filter(None, volume or ())),
        name=name,
        project=project,
        volume_project=volume_project,
        template=template,
        image=image,
        root_gb=root_gb,
        payload=_read_payload(payload) if payload else "",
    )
    send(wanted, config, json)


def request_id(config: ConfigOption = None) -> None:
    """Print a new id for `provision` or `reserve`, to save before you send the request."""
    say(connect(config).new_request_id())


def ports_of(subnets: list[str], ips: list[str] | None) -> tuple[Port, ...]:
    if ips and len(ips) != len(subnets):
        raise BadInput(f"Give --ip once for each --subnet, or not at all. `--ip {_ANY}` leaves one to Rollcall.")
    pairs = zip(subnets, ips or [_ANY] * len(subnets), strict=True)
    return tuple(Port(subnet=subnet, ip="" if ip == _ANY else ip) for subnet, ip in pairs)


def _read_payload(path: Path) -> str:
    try:
        with path.open(encoding="utf-8", newline="") as file:
            text = file.read(MAX_PAYLOAD + 1)
    except (OSError, UnicodeError) as error:
        raise BadInput(f"Cannot read {path} as text: {error}") from error
    if len(text) > MAX_PAYLOAD:
        raise BadInput(f"A payload may have {MAX_PAYLOAD:,} characters at most.")
    return text


def send(wanted: Provision, config: Path | None, json: bool) -> None:
    check(wanted)
    client = connect(config)
    wanted = replace(canonical(wanted), request=wanted.request or client.new_request_id())
    again = f"To learn the outcome, run it again with {for_shell('--vm', vm_for(wanted), '--request', wanted.request)}"
    try:
        result = client.provision(wanted)
    except KeyboardInterrupt:
        say(again, stderr=True)
        raise
    if json:
        print_json(result)
    elif wanted.reserve and result.outcome in ("reserved", "created"):
        say(f"{result.outcome.capitalize()} vm {result.vm} on {result.host}, by request {result.request}.")
        print_table(("port", "subnet", "address", "mac"), [(p.port, p.subnet, p.ip, p.mac) for p in result.ports])
    elif result.outcome == "created":
        say(f"Created vm {result.vm} on {result.host}, with port {result.port} and address {result.ip}.")
        for port in result.ports[1:]:
            say(f"It also has port {port.port} and address {port.ip}.")
    if problem := result.problem:
        print_problem(problem.code, problem.message, problem.evidence, problem.next_step)
    if result.outcome == "uncertain":
        say(again, stderr=True)
    raise typer.Exit(_EXITS.get(result.outcome, Exit.REFUSED))
