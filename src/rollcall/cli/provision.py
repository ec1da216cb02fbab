"""`rollcall provision`."""

from typing import Annotated

import typer

from rollcall.cli.common import ConfigOption, Exit, JsonOption, connect, print_json, print_problem, say
from rollcall.model.commands import for_shell
from rollcall.model.request_ids import vm_for
from rollcall.model.requests import Provision

_EXITS = {"created": Exit.OK, "refused": Exit.REFUSED, "lapsed": Exit.REFUSED, "uncertain": Exit.UNCERTAIN}


def provision(
    subnet: Annotated[str, typer.Option(help="The subnet of its port.")],
    vcpus: Annotated[int, typer.Option(min=1)],
    ram_mb: Annotated[int, typer.Option(min=1)],
    vm: Annotated[str, typer.Option(help="Its id. Default: a UUID that only this request can have.")] = "",
    ip: Annotated[str, typer.Option(help="Its address. Default: any that is proven free.")] = "",
    host: Annotated[str, typer.Option(help="Its hypervisor. Default: any with room and reach.")] = "",
    volume: Annotated[str, typer.Option(help="A volume to attach.")] = "",
    name: str = "",
    project: Annotated[str, typer.Option(help="Its owner. Default: its volume's.")] = "",
    volume_project: Annotated[str, typer.Option(help="The volume's owner, to give it to another project.")] = "",
    request: Annotated[str, typer.Option(help="Its id. Repeating it makes no second VM, and tells the outcome.")] = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Create a VM with a port and an address. Refused if it touches anything unknown."""
    client = connect(config)
    wanted = Provision(
        request=request or client.new_request_id(),
        vm=vm,
        vcpus=vcpus,
        ram_mb=ram_mb,
        subnet=subnet,
        ip=ip,
        host=host,
        volume=volume,
        name=name,
        project=project,
        volume_project=volume_project,
    )
    again = f"To learn the outcome, run it again with {for_shell('--vm', vm_for(wanted), '--request', wanted.request)}"
    try:
        result = client.provision(wanted)
    except KeyboardInterrupt:
        say(again, stderr=True)
        raise
    if json:
        print_json(result)
    elif result.outcome == "created":
        say(f"Created vm {result.vm} on {result.host}, with port {result.port} and address {result.ip}.")
    if problem := result.problem:
        print_problem(problem.code, problem.message, problem.evidence, problem.next_step)
    if result.outcome == "uncertain":
        say(again, stderr=True)
    raise typer.Exit(_EXITS[result.outcome])
